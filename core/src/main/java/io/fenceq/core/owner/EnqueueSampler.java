package io.fenceq.core.owner;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import io.fenceq.core.call.ShardCall;
import io.fenceq.core.monitoring.HotPartition;
import io.fenceq.core.shard.Shard;
import io.fenceq.core.shard.partition.QueuePartition;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Finds the partition that keeps an owner busy, from one enqueue of each of the latest frames. */
final class EnqueueSampler {
    private static final int SAMPLE_COUNT = 256;

    private record Target(int shard, long groupId) {}

    private final int[] shards = new int[SAMPLE_COUNT];
    /** 0 in an unused slot. */
    private final long[] groupIds = new long[SAMPLE_COUNT];

    private final long[] queueIds = new long[SAMPLE_COUNT];
    private int nextIndex;

    void sampleFrame(List<ShardCall> calls) {
        if (calls.isEmpty()) return;
        ShardCall call = calls.get(calls.size() / 2);
        if (!call.isEnqueue()) return;
        shards[nextIndex] = call.shard;
        groupIds[nextIndex] = call.groupId;
        queueIds[nextIndex] = call.getFirstQueueId();
        nextIndex = (nextIndex + 1) % SAMPLE_COUNT;
    }

    /** Discards the samples. Returns null if they name no partition that is in memory. */
    @Nullable
    HotPartition takeHotPartition(double threadUtilization, IntFunction<@Nullable Shard> findShard) {
        ListMultimap<Target, Long> queueIdsByTarget =
                MultimapBuilder.linkedHashKeys().arrayListValues().build();
        for (int index = 0; index < SAMPLE_COUNT; index++) {
            if (groupIds[index] != 0) queueIdsByTarget.put(new Target(shards[index], groupIds[index]), queueIds[index]);
        }
        Arrays.fill(groupIds, 0);
        Target target = queueIdsByTarget.keySet().stream()
                .max(Comparator.comparingInt(key -> queueIdsByTarget.get(key).size()))
                .orElse(null);
        Shard shard = target == null ? null : findShard.apply(target.shard());
        if (shard == null) return null;
        List<Long> sampledQueueIds = queueIdsByTarget.get(target);
        for (long queueId : sampledQueueIds) {
            QueuePartition partition = shard.partitions.findPartition(queueId);
            if (partition == null || !partition.exists()) continue;
            return new HotPartition(
                    partition.getDescriptor().getGroup().getName(),
                    partition.getPartitionCount(),
                    threadUtilization * sampledQueueIds.size() / queueIdsByTarget.size());
        }
        return null;
    }
}
