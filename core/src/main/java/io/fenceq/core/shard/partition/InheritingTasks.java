package io.fenceq.core.shard.partition;

import io.fenceq.core.common.PriorityShare;
import io.fenceq.core.format.Priorities;
import io.fenceq.core.format.RowKeys;

/**
 * The ready tasks of one partition for which a successor with a higher priority waits. They are leased first, and give the
 * partition their priority meanwhile. See journal/priorities.md.
 */
final class InheritingTasks {
    final ReadyIndex index;
    final PriorityShare share = new PriorityShare();

    InheritingTasks(QueuePartition partition) {
        index = new ReadyIndex(partition, RowKeys.INHERITING_READY);
    }

    /** Returns the priority of the first task that is not taken, or an upper bound while that is not in memory. */
    int getPriority() {
        return index.isEmpty()
                ? 0
                : Priorities.fromRank(index.getEntries().getMinPosition().dueMillis());
    }
}
