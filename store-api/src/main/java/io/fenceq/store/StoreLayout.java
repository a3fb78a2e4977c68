package io.fenceq.store;

import java.util.List;

/**
 * The shape of a cluster, fixed at its creation.
 *
 * @param clusterId random; distinguishes this cluster's nodes from another's
 * @param groupByShard for each shard, the index of the store group that holds it
 */
public record StoreLayout(long clusterId, int groupCount, List<Integer> groupByShard) {
    public int getShardCount() {
        return groupByShard.size();
    }

    public int getGroup(int shard) {
        return groupByShard.get(shard);
    }
}
