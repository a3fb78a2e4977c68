package io.fenceq.core.shard.partition;

import io.fenceq.core.format.IndexEntry;
import io.fenceq.core.shard.row.KeyRow;
import io.fenceq.core.shard.row.TaskRow;
import io.fenceq.core.shard.storage.PagedIndex;

/**
 * A ready task inherits only a priority above that of its queue. So after that has fallen, one pass lets each ready task of the
 * partition inherit from its successors again. A new owner repeats an unfinished pass.
 */
final class InheritanceUpdate {
    private final QueuePartition partition;
    private final ReadyIndex allTasks;
    private boolean isStarted;

    InheritanceUpdate(QueuePartition partition, ReadyIndex allTasks) {
        this.partition = partition;
        this.allTasks = allTasks;
    }

    void startIfPending() {
        if (isStarted || !allTasks.canScan()) return;
        isStarted = true;
        scanPage(allTasks.findMinPosition());
    }

    private void scanPage(IndexEntry position) {
        allTasks.scanPage(
                position,
                pointer -> true,
                /* includesKeys= */ true,
                (tasks, nextPosition) -> {
                    if (!partition.readyTasks.isCurrentUpdate(this)) return;
                    for (TaskRow task : tasks) {
                        KeyRow key = task.findKeyRow();
                        if (key != null) partition.readyTasks.raisePriority(task, key.getMaxSuccessorPriority());
                    }
                    if (nextPosition.equals(PagedIndex.END)) partition.readyTasks.finishUpdate();
                    else scanPage(nextPosition);
                });
    }
}
