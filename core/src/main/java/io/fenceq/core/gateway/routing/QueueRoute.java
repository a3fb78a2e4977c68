package io.fenceq.core.gateway.routing;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.fenceq.core.common.Labels;
import io.fenceq.core.proto.LazyQueue;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.core.proto.ShardRequest;
import io.fenceq.protocol.Partitioning;
import io.fenceq.store.LeaseRecord;
import org.jspecify.annotations.Nullable;

/** The immutable fields of a queue, which say where its tasks are. */
public record QueueRoute(
        String name,
        long queueId,
        long groupId,
        int firstShard,
        int partitionCount,
        int shardCount,
        @Nullable LazyQueue lazyQueue) {
    /** {@code readMillis} is a wall time before the catalog returned {@code queue}. */
    public static QueueRoute of(QueueDescriptor queue, int shardCount, long readMillis) {
        var group = queue.getGroup();
        return new QueueRoute(
                queue.getName(),
                queue.getQueueId(),
                group.getGroupId(),
                group.getFirstShard(),
                group.getPartitionCount(),
                shardCount,
                queue.getHasLazyPartitions() ? createLazyQueue(queue, readMillis) : null);
    }

    private static LazyQueue createLazyQueue(QueueDescriptor queue, long readMillis) {
        return LazyQueue.newBuilder()
                .setQueueId(queue.getQueueId())
                .setEncodedQueue(Labels.createPartitionCopy(queue).toByteString())
                .setReadEpoch(LeaseRecord.deriveEpochFromClock(readMillis))
                .build();
    }

    /** Names this queue in {@code request}, with what its owner needs to load or create the partition. */
    @CanIgnoreReturnValue
    public ShardRequest.Builder addQueueTo(ShardRequest.Builder request) {
        if (lazyQueue != null) request.addLazyQueues(lazyQueue);
        return request.addQueueIds(queueId).setGroupId(groupId);
    }

    public int getShard(int partition) {
        return (firstShard + partition) % shardCount;
    }

    /** Returns the shard of an ordering key, or of the task key of a task without one. The hash must never change. */
    public int getShard(String key) {
        return getShard(Partitioning.getPartition(key, partitionCount));
    }
}
