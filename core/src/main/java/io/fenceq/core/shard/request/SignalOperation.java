package io.fenceq.core.shard.request;

import io.fenceq.core.call.ShardCall;
import io.fenceq.core.format.SignalRecords;
import io.fenceq.core.metrics.CoreMetrics.Counter;
import io.fenceq.core.proto.ReceivedSignal;
import io.fenceq.core.proto.TaskSignals;
import io.fenceq.core.shard.Shard;
import io.fenceq.core.shard.partition.QueuePartition;
import io.fenceq.core.shard.row.TaskRow;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.SendSignalRequest;
import io.fenceq.protocol.v1.SendSignalResponse;
import java.util.List;

/** Gives a task a signal, or recognizes a repeated one. */
final class SignalOperation extends TaskKeyOperation {
    private final SendSignalRequest signal;

    SignalOperation(Shard shard, ShardCall call) {
        super(
                shard,
                call,
                call.request.getRequest().getSendSignal().getQueue(),
                call.request.getRequest().getSendSignal().getTaskKey(),
                call.request.getRequest().getSendSignal().getOrderingKey());
        signal = request.getRequest().getSendSignal();
    }

    @Override
    void runOnTask(QueuePartition partition, TaskRow task) {
        TaskSignals signals = task.record.signals;
        ReceivedSignal earlier = SignalRecords.findReceived(signals, signal.getName());
        long contentDigest = shard.resources.rowKeys.digestContent("", signal.getPayload());
        if (earlier != null && earlier.getContentDigest() == contentDigest) {
            replyWithSignal(earlier, !isOwnEffect(earlier.getCallId(), call.callId));
        } else if (earlier != null) {
            failAfterCommit(
                    ErrorCode.TASK_STATE_CONFLICT,
                    "taskKey=" + taskKey + " has the signal name=" + signal.getName() + " with another payload");
        } else if (task.isRetired()) {
            failAfterCommit(
                    ErrorCode.TASK_STATE_CONFLICT,
                    "taskKey=" + taskKey + " is " + task.getState() + ", so no step can receive the signal");
        } else if (shard.tenure.isStoreSpaceCritical()) {
            shard.context.metrics.increment(Counter.OVERLOADED_REQUESTS);
            failAfterCommit(
                    ErrorCode.OVERLOADED, "the store's disk is too full for the signal name=" + signal.getName());
        } else if (checkLimits(SignalRecords.listReceived(signals))) {
            var received = ReceivedSignal.newBuilder()
                    .setName(signal.getName())
                    .setPayload(signal.getPayload())
                    .setContentDigest(contentDigest)
                    .setCallId(call.callId)
                    .setIsLate(SignalRecords.isLate(signals, signal.getName()))
                    .build();
            shard.lifecycle.addSignal(this, task, received);
            if (!isWaiting()) replyWithSignal(received, false);
        }
    }

    /** Fails the operation, and returns false, if the task has no room for the signal. */
    private boolean checkLimits(List<ReceivedSignal> received) {
        int byteCount = signal.getPayload().size()
                + received.stream().mapToInt(other -> other.getPayload().size()).sum();
        if (received.size() < SignalRecords.MAX_COUNT && byteCount <= SignalRecords.MAX_PAYLOAD_BYTES) return true;
        failAfterCommit(
                ErrorCode.PAYLOAD_TOO_LARGE,
                "taskKey=" + taskKey + " would have " + (received.size() + 1) + " signals of " + byteCount
                        + " bytes; the limits are " + SignalRecords.MAX_COUNT + " and "
                        + SignalRecords.MAX_PAYLOAD_BYTES);
        return false;
    }

    private void replyWithSignal(ReceivedSignal received, boolean isDuplicate) {
        var result = SendSignalResponse.newBuilder().setDuplicate(isDuplicate);
        replyAfterCommit(Response.newBuilder().setSendSignal(received.getIsLate() ? result.setLate(true) : result));
    }
}
