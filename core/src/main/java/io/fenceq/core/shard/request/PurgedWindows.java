package io.fenceq.core.shard.request;

import io.fenceq.core.format.RowKeys;
import io.fenceq.core.proto.TaskSelection;
import io.fenceq.core.shard.operation.Operation;
import io.fenceq.core.shard.row.DeduplicationRow;
import io.fenceq.core.shard.row.TaskRow;
import org.jspecify.annotations.Nullable;

/**
 * Decides what purges mean for the deduplication windows of a partition. The window of a purged task ends, because nothing would
 * stand for a discarded enqueue. That of a task that was completed or cancelled otherwise stays open, because an enqueue would
 * repeat it. The task decides, because the purge can be that of any queue in which it has had a step.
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

    /** Requires what the other methods read for {@code window}, which is loaded and open. They need an operation that is not waiting. */
    void requireRows(DeduplicationRow window) {
        TaskRow task = requireTask(window);
        if (task != null && !task.isRetired()) requireSelection(task);
    }

    /** A task whose key has expired counts as purged if a purge may have cancelled it: a repeat is permitted, and a loss is not. */
    boolean isEndedByPurge(DeduplicationRow window) {
        TaskRow task = requireTask(window);
        boolean precedesPurge =
                window.record.getTaskId() < Math.max(purge.record.getTaskId(), purge.record.getPurgedStepIdLimit());
        // Release 0.5.0 recorded no purge of a later step, and also set isPurged in a cancellation of all waiting
        // tasks.
        return task == null ? precedesPurge : task.record.isPurged && (precedesPurge || task.record.getStep() > 1);
    }

    /** Returns whether a purge has selected the task of {@code window}, and has not reached it yet. */
    boolean isAwaitingPurge(DeduplicationRow window) {
        TaskRow task = requireTask(window);
        return task != null && !task.isRetired() && TaskSelections.includesTask(requireSelection(task), task.record);
    }

    /** Returns null if the task is not loaded yet, or its key has expired. */
    private @Nullable TaskRow requireTask(DeduplicationRow window) {
        TaskRow task = operation.requireTask(rowKeys.forTask(queueId, window.record.getTaskKey()));
        return task.exists() && task.record.getFirstTaskId() == window.record.getTaskId() ? task : null;
    }

    /** Returns the selection of the latest purge of the queue that has the current step of {@code task}. */
    private TaskSelection requireSelection(TaskRow task) {
        DeduplicationRow stepPurge = task.record.queueId == queueId
                ? purge
                : operation.requireDeduplication(rowKeys.forLatestPurge(task.record.queueId));
        return TaskSelection.newBuilder()
                .setQueueId(task.record.queueId)
                .setSnapshotId(stepPurge.record.getTaskId())
                .build();
    }
}
