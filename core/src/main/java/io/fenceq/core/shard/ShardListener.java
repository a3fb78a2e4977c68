package io.fenceq.core.shard;

import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.core.proto.SessionNotice;
import io.fenceq.core.shard.partition.PartitionListener;
import io.fenceq.core.shard.partition.QueuePartition;
import io.fenceq.protocol.v1.TaskState;
import org.jspecify.annotations.Nullable;

/** What a shard tells its broker. */
public interface ShardListener extends PartitionListener {
    /** The shard has loaded its partitions and accepts requests. */
    void onOpened(Shard shard);

    /** Another owner has taken the shard, which is now closed. */
    void onFenced(Shard shard);

    /** A lease has joined the open batch. {@code lateState} is that in which a recent enqueue has stored its task, if any. */
    void onTaskLeased(QueuePartition partition, @Nullable TaskState lateState);

    /** A committed lease whose hand-out may have been lost. */
    void onLeaseNotice(QueuePartition partition, SessionNotice notice);

    /** The catalog has added {@code queue}, or further partitions of it, to its open batch. */
    void onQueueCreated(QueueDescriptor queue);
}
