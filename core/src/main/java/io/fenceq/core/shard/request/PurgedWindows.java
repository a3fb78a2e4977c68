package io.fenceq.core.shard.request;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.proto.TaskSelection;
import io.fenceq.core.shard.operation.Operation;
import io.fenceq.core.shard.row.DeduplicationRow;
import io.fenceq.core.shard.row.TaskRow;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a partition's latest purge means for its deduplication windows. The window of a purged task ends, because
 * nothing would stand for a discarded enqueue. That of a task that was completed or cancelled otherwise stays open, because an
 * enqueue would repeat it.
 */
final class PurgedWindows {
    private final Operation operation;
    private final RowKeys rowKeys;
    private final long queueId;
    private final DeduplicationRow purge;

    /** Requires the row of the latest purge. */
    PurgedWindows(Operation operation, RowKeys rowKeys, long queueId) {
        this.operation = operation;
        this.rowKeys = rowKeys;
        this.queueId = queueId;
        purge = operation.requireDeduplication(rowKeys.forLatestPurge(queueId));
    }

    /**
     * Requires the task of {@code window} if that precedes the purge, and returns null otherwise. Both rows are loaded. The
     * operation must not be waiting for the task when it calls the other methods.
     */
    @CanIgnoreReturnValue
    @Nullable
    TaskRow requireTask(DeduplicationRow window) {
        return window.isWindowOpen() && window.record.getTaskId() < purge.record.getTaskId()
                ? operation.requireTask(rowKeys.forTask(queueId, window.record.getTaskKey()))
                : null;
    }

    /** A task whose key has expired counts as purged: a repeat is permitted, and a loss is not. */
    boolean isEndedByPurge(DeduplicationRow window) {
        TaskRow task = requireTask(window);
        return task != null
                && (!task.exists()
                        || task.record.getFirstTaskId() != window.record.getTaskId()
                        || task.record.isPurged);
    }

    /** Returns whether the purge has selected the task of {@code window}, and has not reached it yet. */
    boolean isAwaitingPurge(DeduplicationRow window) {
        TaskRow task = requireTask(window);
        return task != null
                && !task.isRetired()
                && TaskSelections.includesTask(
                        TaskSelection.newBuilder()
                                .setQueueId(queueId)
                                .setSnapshotId(purge.record.getTaskId())
                                .build(),
                        task.record);
    }
}
