package io.fenceq.core.shard.request;

import io.fenceq.core.call.NewTask;
import io.fenceq.core.common.StepKey;
import io.fenceq.core.format.RowDigest;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.shard.RequestOperation;
import io.fenceq.core.shard.partition.QueuePartition;
import io.fenceq.core.shard.row.DeduplicationRow;
import io.fenceq.core.shard.row.TaskRow;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Predecessor;
import io.fenceq.protocol.v1.Problem;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the task that an enqueue names in {@code after} is committed. A task that has been decided but not yet
 * committed counts too, because a shard's commits are applied in their order. See journal/predecessor-check.md.
 */
final class PredecessorCheck {
    final QueuePartition partition;

    private final RequestOperation operation;
    private final Predecessor predecessor;
    private final RowDigest keyRow;
    private final TaskRow task;

    private final OrderingKeyComparison comparison;

    private @Nullable DeduplicationRow discardedTaskKey;

    /** Requires the predecessor's rows. {@code successor} has {@code index} in its request, and the ordering key {@code keyRow}. */
    PredecessorCheck(RequestOperation operation, NewTask successor, int index, RowDigest keyRow) {
        this.operation = operation;
        this.keyRow = keyRow;
        predecessor = successor.options.getAfter();
        long queueId = operation.request.getPredecessorQueueIdsCount() == 0
                ? successor.queueId
                : operation.request.getPredecessorQueueIds(index);
        partition = operation.requirePartition(queueId);
        task = operation.requireNewTask(
                partition,
                getRowKeys().digestKey(queueId, predecessor.getTaskKeyBytes().toByteArray()));
        comparison = new OrderingKeyComparison(operation, task, keyRow);
    }

    /** Call before each decision, once the predecessor's row is loaded. */
    void requireOrderingKey() {
        if (hasNamedTask()) comparison.requireHistoryEntry();
    }

    /** Call before each decision, because the partition may have discarded its first task key meanwhile. */
    void requireDiscardedTaskKey() {
        if (discardedTaskKey != null || !partition.hasDiscardedTaskKeys()) return;
        discardedTaskKey = operation.requireDeduplication(
                getRowKeys().forDiscardedTaskKey(partition.getQueueId(), predecessor.getTaskKey()));
    }

    RowDigest getTaskDigest() {
        return task.digest;
    }

    boolean isCommitted() {
        if (task.exists()) return hasNamedTask() && comparison.isMatch();
        return discardedTaskKey != null && discardedTaskKey.isWindowOpen() && wasDiscarded();
    }

    private boolean wasDiscarded() {
        return discardedTaskKey != null
                && discardedTaskKey.record.hasContentDigest()
                && (!discardedTaskKey.record.hasKeyRow()
                        || discardedTaskKey.record.getKeyRow().equals(keyRow.toRowKey(RowKeys.KEY)))
                && matches(task, keyRow, discardedTaskKey.record.getContentDigest(), /* callId= */ 0);
    }

    /** Returns whether the predecessor was committed and has expired within the grace period. Its ordering key is unknown by then. */
    boolean hasExpired() {
        return !task.exists() && ((task.isRetired() && hasNamedTask()) || wasDiscarded());
    }

    /** Compares all but the ordering key, which neither a digest nor a call ID proves: the caller may know those of any task. */
    private boolean hasNamedTask() {
        return matches(task, keyRow, task.record.contentDigest, task.record.getFullEnqueueCallId());
    }

    /** Returns whether the enqueue that the arguments describe is the predecessor. */
    boolean matches(TaskRow otherTask, @Nullable RowDigest otherKeyRow, long contentDigest, long callId) {
        return otherTask.digest.equals(task.digest)
                && keyRow.equals(otherKeyRow)
                && (!predecessor.hasContentDigest() || predecessor.getContentDigest() == contentDigest)
                && (predecessor.getCallId() == 0 || predecessor.getCallId() == callId);
    }

    /** Returns the refusal of the successor. No enqueue can create a task with a step's task key, so no retry would find one. */
    Problem describeAbsence() {
        String field = "after.taskKey=" + predecessor.getTaskKey();
        StepKey step = StepKey.parse(partition.getQueueName(), predecessor.getTaskKey());
        if (step != null)
            return Problems.create(
                    ErrorCode.INVALID_ARGUMENT,
                    field + " names a next step; name its first step instead: queue=" + step.originQueue()
                            + ", taskKey=" + step.originTaskKey());
        return Problems.create(
                ErrorCode.PREDECESSOR_MISSING,
                field
                        + (task.exists()
                                ? " has another orderingKey, contentDigest or callId"
                                : " is not committed, or has expired,")
                        + " in queue=" + partition.getQueueName());
    }

    private RowKeys getRowKeys() {
        return operation.shard.resources.rowKeys;
    }
}
