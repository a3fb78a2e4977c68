package io.fenceq.core.gateway.dispatch;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import io.fenceq.core.proto.HandOut;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.ServerFrame;
import io.fenceq.protocol.wire.FieldReader;
import io.fenceq.protocol.wire.FieldWriter;

/** A cursor over the {@code HandOut} messages of a frame. Their tasks stay encoded. */
public final class HandOutReader {
    long pullId;
    int shard;
    long tenureEpoch;
    long waitedNanos;
    long leaseMillis;
    int taskLength;

    private final FieldReader input;
    private int taskOffset;

    HandOutReader(FieldReader input) {
        this.input = input;
    }

    public LeasedTask parseTask() {
        return new FieldReader(input.getArray(), taskOffset, taskLength).parseFrom(taskOffset, LeasedTask.parser());
    }

    /** Writes the task as a field of a {@code ServerFrame}. An empty {@code idempotencyKey} is omitted. */
    public void writeTask(FieldWriter frame, long workerDeadlineMillis, ByteString idempotencyKey) {
        int addedBytes = CodedOutputStream.computeInt64Size(
                LeasedTask.WORKER_DEADLINE_MILLIS_FIELD_NUMBER, workerDeadlineMillis);
        if (!idempotencyKey.isEmpty())
            addedBytes += CodedOutputStream.computeBytesSize(LeasedTask.IDEMPOTENCY_KEY_FIELD_NUMBER, idempotencyKey);
        frame.writeLength(ServerFrame.TASKS_FIELD_NUMBER, taskLength + addedBytes);
        frame.writeRawBytes(input.getArray(), taskOffset, taskLength);
        frame.writePresentVarint(LeasedTask.WORKER_DEADLINE_MILLIS_FIELD_NUMBER, workerDeadlineMillis);
        frame.writeBytes(LeasedTask.IDEMPOTENCY_KEY_FIELD_NUMBER, idempotencyKey);
    }

    /** Returns false after the last hand-out. */
    boolean readNext() {
        if (!input.hasRemaining()) return false;
        pullId = tenureEpoch = waitedNanos = leaseMillis = shard = taskLength = 0;
        int outerEndOffset = input.enterDelimitedMessage();
        while (input.hasRemaining()) {
            switch (input.readFieldNumber()) {
                case HandOut.PULL_ID_FIELD_NUMBER -> pullId = input.readVarint();
                case HandOut.SHARD_FIELD_NUMBER -> shard = (int) input.readVarint();
                case HandOut.TENURE_EPOCH_FIELD_NUMBER -> tenureEpoch = input.readVarint();
                case HandOut.WAITED_NANOS_FIELD_NUMBER -> waitedNanos = input.readVarint();
                case HandOut.TASK_FIELD_NUMBER -> readTask();
                default -> input.skipValue();
            }
        }
        input.exitMessage(outerEndOffset);
        return true;
    }

    private void readTask() {
        int outerEndOffset = input.enterMessage();
        taskOffset = input.getPosition();
        taskLength = input.getRemainingBytes();
        while (leaseMillis == 0 && input.hasRemaining()) {
            if (input.readFieldNumber() == LeasedTask.LEASE_MILLIS_FIELD_NUMBER) leaseMillis = input.readVarint();
            else input.skipValue();
        }
        input.exitMessage(outerEndOffset);
    }
}
