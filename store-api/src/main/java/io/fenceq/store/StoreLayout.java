package io.fenceq.store;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The shape of a cluster, fixed at its creation.
 *
 * @param clusterId random; distinguishes this cluster's nodes from another's
 * @param groupByShard for each shard, the index of the store group that holds it
 */
public record StoreLayout(long clusterId, int groupCount, List<Integer> groupByShard) {
    /** Assigns the shards to the groups in turn. */
    public static StoreLayout createRoundRobin(long clusterId, int groupCount, int shardCount) {
        return new StoreLayout(
                clusterId,
                groupCount,
                IntStream.range(0, shardCount)
                        .mapToObj(shard -> shard % groupCount)
                        .toList());
    }

    public int getShardCount() {
        return groupByShard.size();
    }

    public int getGroup(int shard) {
        return groupByShard.get(shard);
    }
}
