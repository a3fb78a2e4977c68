package io.fenceq.core.gateway.routing;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.fenceq.core.common.GroupSplits;
import io.fenceq.core.common.Labels;
import io.fenceq.core.proto.LazyQueue;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.core.proto.ShardRequest;
import io.fenceq.core.proto.ShardResponse;
import io.fenceq.protocol.Partitioning;
import io.fenceq.protocol.wire.FieldWriter;
import io.fenceq.store.DataLossMarker;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The fields of a queue that say where its tasks are. Only a split changes them, and owners then refuse the earlier route. */
public record QueueRoute(
        String name,
        long queueId,
        long groupId,
        int firstShard,
        int partitionCount,
        List<Integer> earlierPartitionCounts,
        int shardCount,
        @Nullable LazyQueue lazyQueue) {
    /** {@code queue} is in {@code response}, which is from the catalog. */
    public static QueueRoute of(QueueDescriptor queue, int shardCount, ShardResponse response) {
        var group = queue.getGroup();
        return new QueueRoute(
                queue.getName(),
                queue.getQueueId(),
                group.getGroupId(),
                group.getFirstShard(),
                group.getPartitionCount(),
                List.copyOf(group.getEarlierPartitionCountsList()),
                shardCount,
                queue.getHasLazyPartitions() ? createLazyQueue(queue, response) : null);
    }

    private static LazyQueue createLazyQueue(QueueDescriptor queue, ShardResponse response) {
        Set<Long> historyIds = new LinkedHashSet<>(response.getSeenHistoryIdsList());
        if (response.getHistoryId() != DataLossMarker.NO_HISTORY_ID) historyIds.add(response.getHistoryId());
        return LazyQueue.newBuilder()
                .setQueueId(queue.getQueueId())
                .setEncodedQueue(Labels.createPartitionCopy(queue).toByteString())
                .addAllHistoryIds(historyIds)
                .build();
    }

    /** Names this queue in {@code request}, with what its owner needs to load or create the partition. */
    @CanIgnoreReturnValue
    public ShardRequest.Builder addQueueTo(ShardRequest.Builder request) {
        if (lazyQueue != null) request.addLazyQueues(lazyQueue);
        return request.addQueueIds(queueId).setGroupId(groupId).setSplitCount(countSplits());
    }

    /** Like {@link #addQueueTo}, for the queue of a task's predecessor. */
    public void addPredecessorQueueTo(ShardRequest.Builder request) {
        if (lazyQueue != null) request.addLazyQueues(lazyQueue);
        request.addPredecessorQueueIds(queueId);
    }

    /** Like {@link #addQueueTo}, for an encoded request. */
    void writeQueueTo(FieldWriter request) {
        int lengthOffset = request.beginMessage(ShardRequest.QUEUE_IDS_FIELD_NUMBER);
        request.writeRawVarint(queueId);
        request.endMessage(lengthOffset);
        request.writeVarint(ShardRequest.GROUP_ID_FIELD_NUMBER, groupId);
        request.writeVarint(ShardRequest.SPLIT_COUNT_FIELD_NUMBER, countSplits());
        if (lazyQueue != null) request.writeMessage(ShardRequest.LAZY_QUEUES_FIELD_NUMBER, lazyQueue);
    }

    public static BitSet listShards(List<QueueRoute> routes) {
        var shards = new BitSet();
        for (QueueRoute route : routes) {
            for (int partition = 0; partition < route.partitionCount; partition++)
                shards.set(route.getShard(partition));
        }
        return shards;
    }

    public int countSplits() {
        return earlierPartitionCounts.size();
    }

    /** Returns the partitions that can have rows of {@code key}, oldest first. */
    public List<Integer> listLineage(String key) {
        return GroupSplits.listLineage(Partitioning.getPartition(key, partitionCount), earlierPartitionCounts);
    }

    public int getShard(int partition) {
        return (firstShard + partition) % shardCount;
    }

    /** Returns the shard of an ordering key, or of the task key of a task without one. The hash must never change. */
    public int getShard(String key) {
        return getShard(Partitioning.getPartition(key, partitionCount));
    }
}
