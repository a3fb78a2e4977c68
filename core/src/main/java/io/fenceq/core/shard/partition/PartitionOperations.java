package io.fenceq.core.shard.partition;

import io.fenceq.core.format.IndexEntry;
import io.fenceq.core.ratelimit.PartitionLimiter.Permit;
import io.fenceq.core.shard.row.TaskRow;
import org.jspecify.annotations.Nullable;

/** Starts the operations that a partition needs on its shard. */
public interface PartitionOperations {
    /** An operation that leases one task. The task stays ready until it has ended. */
    interface PendingLease {
        IndexEntry getPointer();

        boolean isEnded();
    }

    /** Returns whether the shard has been loaded, and is not closed. */
    boolean isShardOpen();

    /** Returns the first of the partition's tasks in the state WAITING that have no row in its index, or null. */
    @Nullable
    TaskRow findFirstCombinedWaitingTask(long queueId);

    /** Starts to lease the task of {@code pointer}, which was taken from the ready index. */
    PendingLease startLease(QueuePartition partition, IndexEntry pointer, LeaseGrant grant, @Nullable Permit permit);

    /** Reads the partition of {@code queueId}, and then runs {@code onLoaded} unless the shard has closed. */
    void startLoad(long queueId, Runnable onLoaded);

    /** A partition can record events at any time, so it is not loaded before this holds for its group. */
    boolean isFeedLoaded(long groupId);

    /** Reads a feed that is not loaded. Returns the action that cancels the read. */
    Runnable loadFeed(long groupId, Runnable onLoaded);

    void startScan(QueuePartition partition, ReadyScan scan);

    /** Starts a pass of {@link SharedDelay} over the partition's delayed tasks. */
    void startRescheduling(QueuePartition partition, int passNumber);
}
