package io.fenceq.core.shard.partition;

import io.fenceq.core.shard.row.CombinedTasks;
import io.fenceq.core.shard.row.TaskRow;
import io.fenceq.protocol.v1.TaskState;

/** Tells the tasks that wait briefly from those of a lasting backlog, which get their ordinary rows at once. */
public final class BacklogDetector {
    /** A partition without leases that has more tasks than this is taken for a backlog that is being filled. */
    private static final int MAX_UNCONSUMED_TASK_COUNT = 16;

    private BacklogDetector() {}

    /** Returns whether the new {@code task} of {@code partition} may well be leased within {@link CombinedTasks#MAX_WAIT_MILLIS}. */
    public static boolean expectsLease(QueuePartition partition, TaskRow task) {
        // A combined task prevents the eviction of its partition.
        if (partition.partitions.resources.partitionBudget.isExceeded()) return false;
        long firstReadyNanos = partition.readyTasks.getFirstReadyNanos();
        if (firstReadyNanos != ReadyTasks.UNKNOWN_READY_TIME
                && ReadyTasks.computeAgeMillis(
                                firstReadyNanos, partition.getStorage().context.getNanos())
                        >= CombinedTasks.MAX_WAIT_MILLIS) return false;
        // A wrong guess costs more memory for a large body, and saves a smaller share of the task's cost.
        return task.hasInlineBody()
                || partition.countTasks(TaskState.LEASED) > 0
                || partition.countTasks(TaskState.READY) + partition.countTasks(TaskState.WAITING)
                        <= MAX_UNCONSUMED_TASK_COUNT;
    }
}
