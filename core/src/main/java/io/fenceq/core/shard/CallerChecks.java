package io.fenceq.core.shard;

import com.google.common.collect.Lists;
import io.fenceq.core.common.Selectors;
import io.fenceq.core.proto.Continuation;
import io.fenceq.core.proto.GroupRecord;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.core.shard.partition.QueuePartition;
import io.fenceq.core.shard.row.TaskRow;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.TaskEvent;
import io.fenceq.protocol.v1.TaskStatus;
import java.time.Duration;
import java.util.List;

/** The permission checks that only the owner can make. Each check returns false after it has failed the operation. */
public final class CallerChecks {
    /** The longest lease. */
    private static final long MAX_RECEIPT_DELAY_MILLIS = Duration.ofHours(12).toMillis();

    private CallerChecks() {}

    /** No request can change a completed or cancelled task, or read its payload. */
    public static boolean checkTask(RequestOperation operation, TaskRow task) {
        if (!operation.request.hasCaller()
                || !task.exists()
                || task.isRetired()
                || canReach(operation, operation.shard.getPartition(task))) {
            return true;
        }
        return denyOperation(operation, "does not cover the current queue of the task");
    }

    /**
     * Returns whether the caller covers no queue that {@code task} has been in, and so must not learn that it exists. The
     * result is meaningless if the operation is waiting afterwards.
     */
    public static boolean isForeignTask(RequestOperation operation, TaskRow task, long receiptTaskId) {
        long originQueueId = task.isRetired() ? task.record.retiredQueueId : task.record.getOriginQueueId();
        if (!operation.request.hasCaller()) return false;
        if (task.record.continuations.stream().anyMatch(step -> canReach(operation, step.getQueue()))) return false;
        if (originQueueId == 0)
            return !canReach(operation, Selectors.forPrefix("")) && !mayBeLateReceipt(operation, task, receiptTaskId);
        QueuePartition origin = task.isRetired()
                ? operation.requirePartition(originQueueId)
                : operation.shard.partitions.getOriginPartition(task);
        return operation.isWaiting() || !origin.exists() || !canReach(operation, origin);
    }

    /** A task that finished under 0.4.0 has neither its queue nor its secret, but its workers need their answers. */
    private static boolean mayBeLateReceipt(RequestOperation operation, TaskRow task, long receiptTaskId) {
        List<TaskEvent> events = task.record.history.toList();
        long finishMillis = events.isEmpty() ? 0 : events.get(events.size() - 1).getTime();
        return receiptTaskId == task.record.taskId
                && operation.shard.context.getWallMillis() - finishMillis <= MAX_RECEIPT_DELAY_MILLIS;
    }

    public static boolean checkFirstStep(RequestOperation operation, QueuePartition origin) {
        return !operation.request.hasCaller()
                || canReach(operation, origin)
                || denyOperation(operation, "does not cover the first queue of the task");
    }

    public static boolean coversLastStep(RequestOperation operation, TaskRow task, QueuePartition origin) {
        List<Continuation> steps = task.record.continuations;
        return !operation.request.hasCaller()
                || canReach(
                        operation,
                        steps.isEmpty()
                                ? origin.getQueueName()
                                : steps.get(steps.size() - 1).getQueue());
    }

    /** Returns {@code status} without the actors and details of the events of steps beyond the caller's scope. */
    public static TaskStatus hideForeignSteps(
            RequestOperation operation, TaskRow task, QueuePartition origin, TaskStatus status) {
        List<Continuation> continuations = task.record.continuations;
        if (!operation.request.hasCaller() || continuations.isEmpty()) return status;
        TaskStatus.Builder visibleStatus = status.toBuilder();
        // Only the newest events are kept, so steps are counted from the last. A CONTINUED event ends its step.
        int stepIndex = continuations.size();
        for (TaskEvent.Builder event : Lists.reverse(visibleStatus.getHistoryBuilderList())) {
            if (event.getType() == TaskEvent.Type.CONTINUED) stepIndex--;
            String queue = stepIndex == 0
                    ? origin.getQueueName()
                    : continuations.get(stepIndex - 1).getQueue();
            if (!canReach(operation, queue)) event.clearActor().clearDetail();
        }
        return visibleStatus.build();
    }

    /** Covers the queues that have received a task here since the {@code GroupAccessOperation} of the request. */
    public static boolean checkWholeGroup(RequestOperation operation, QueuePartition partition) {
        if (!operation.request.hasCaller()) return true;
        var group = partition.getDescriptor().getGroup();
        if (operation
                .shard
                .partitions
                .evicted
                .listQueues()
                .anyMatch(queue -> queue.groupId == group.getGroupId() && !canReach(operation, queue.name))) {
            denyGroup(operation, group);
            return false;
        }
        for (QueuePartition other : operation.shard.getPartitions()) {
            QueueDescriptor queue = other.getDescriptor();
            if (queue.getGroup().getGroupId() == group.getGroupId() && !canReach(operation, other)) {
                denyGroup(operation, group);
                return false;
            }
        }
        return true;
    }

    public static void denyGroup(RequestOperation operation, GroupRecord group) {
        denyOperation(operation, "does not cover all queues of orderingGroup=" + group.getName());
    }

    private static boolean canReach(RequestOperation operation, QueuePartition partition) {
        return canReach(operation, partition.getQueueName());
    }

    private static boolean canReach(RequestOperation operation, String queue) {
        return Selectors.includesSelector(operation.request.getCaller().getSelectorsList(), queue);
    }

    private static boolean denyOperation(RequestOperation operation, String reason) {
        operation.failAfterCommit(
                ErrorCode.PERMISSION_DENIED,
                "token " + operation.request.getCaller().getName() + " " + reason);
        return false;
    }
}
