package io.fenceq.client;

import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Problem;

/**
 * An enqueue was rejected because an earlier one with its ordering key failed. Repeat the failed and the rejected
 * calls in their order, or call {@link FenceqClient#resumeOrderingKey}.
 */
public final class OrderingKeySuspendedException extends FenceqException {
    private static final long serialVersionUID = 1;

    private OrderingKeySuspendedException(String detail, boolean mayBeApplied) {
        super(Problem.newBuilder()
                .setCode(mayBeApplied ? ErrorCode.OUTCOME_UNKNOWN : ErrorCode.UNAVAILABLE)
                .setDetail(detail)
                .build());
    }

    static OrderingKeySuspendedException create(TaskPosition marker, boolean mayBeApplied) {
        PendingEnqueue.TaskId failedTask = marker.taskId;
        String remedy =
                marker.requiresResume ? "call resumeOrderingKey" : "enqueue that task again or call resumeOrderingKey";
        return new OrderingKeySuspendedException(
                "orderingKey '" + failedTask.orderingKey()
                        + "' is suspended because the enqueue of taskKey '" + failedTask.taskKey() + "' to queue '"
                        + failedTask.queue() + "' failed; " + remedy,
                mayBeApplied);
    }

    static OrderingKeySuspendedException createForAllKeys(boolean mayBeApplied) {
        return new OrderingKeySuspendedException(
                "all ordering keys are suspended because more than " + KeySequencer.MAX_MARKERS
                        + " failed enqueues are unresolved; call resumeAllOrderingKeys",
                mayBeApplied);
    }
}
