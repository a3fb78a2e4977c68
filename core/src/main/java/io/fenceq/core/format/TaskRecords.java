package io.fenceq.core.format;

import com.google.protobuf.CodedInputStream;
import io.fenceq.core.proto.TaskRecord;
import io.fenceq.protocol.v1.TaskEvent;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.protocol.wire.FieldWriter;
import java.io.IOException;

/**
 * Encodes the value of a task's row, which is a {@link TaskRecord}. Nearly every retained task completed at its first attempt,
 * and gets a packed form instead: a zero byte, with which no Protobuf message begins, the fields that vary, without tags, and
 * then any further fields with their tags.
 */
public final class TaskRecords {
    private static final byte PACKED_PREFIX = 0;

    private TaskRecords() {}

    public static TaskRecord parseRecord(byte[] value) {
        if (value[0] != PACKED_PREFIX) return RowValues.parseValue(TaskRecord.parser(), value);
        CodedInputStream input = CodedInputStream.newInstance(value, 1, value.length - 1);
        try {
            TaskRecord.Builder record = TaskRecord.newBuilder()
                    .setState(TaskState.COMPLETED)
                    .setOutcome(TaskRecord.Outcome.COMPLETED)
                    .setAttempt(1)
                    .setTaskId(input.readUInt64())
                    .setContentDigest(input.readFixed64())
                    .setEnqueueCallId(input.readFixed32())
                    .setCompletionCallId(input.readFixed32())
                    .setDeadlineMillis(input.readInt64());
            long leasedAt = input.readInt64();
            record.addHistoryBuilder()
                    .setType(TaskEvent.Type.LEASED)
                    .setAttempt(1)
                    .setTime(leasedAt)
                    .setActor(input.readString());
            record.addHistoryBuilder()
                    .setType(TaskEvent.Type.COMPLETED)
                    .setAttempt(1)
                    .setTime(leasedAt + input.readInt64());
            return record.mergeFrom(input).build();
        } catch (IOException e) {
            throw new IllegalStateException("the store returned a corrupt task row of " + value.length + " bytes", e);
        }
    }

    /** Returns the value that a broker would store. */
    public static byte[] encodeRecord(TaskRecord record) {
        var output = new FieldWriter();
        writeRecord(new MutableTaskRecord(record), output);
        return output.toByteArray();
    }

    public static void writeRecord(MutableTaskRecord record, FieldWriter output) {
        if (!isPackable(record)) {
            record.writeTo(output);
            return;
        }
        output.writeRawByte(PACKED_PREFIX);
        output.writeRawVarint(record.taskId);
        output.writeRawFixed64(record.contentDigest);
        output.writeRawFixed32(record.enqueueCallId);
        output.writeRawFixed32(record.completionCallId);
        output.writeRawVarint(record.deadlineMillis);
        record.history.writePacked(output);
        record.writeUnpackedFields(output);
    }

    private static boolean isPackable(MutableTaskRecord record) {
        return record.state == TaskState.COMPLETED && record.attempt == 1 && record.history.isPackable();
    }
}
