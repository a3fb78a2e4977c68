package io.fenceq.core.shard.partition;

/** What the partitions of a shard tell their broker. */
public interface PartitionListener {
    /** The queue is being deleted or has been split, so its subscribers may need other shards. */
    void onRouteOutdated(QueuePartition partition);

    /** The partition has left memory. */
    void onPartitionRemoved(QueuePartition partition);

    /** Returns whether dispatch is about to use the partition, which must therefore stay in memory. */
    boolean isPartitionInDemand(QueuePartition partition);

    /** {@link ReadyTasks#isDispatchable} may have changed, or an index page has arrived. */
    void onTasksReady(QueuePartition partition);
}
