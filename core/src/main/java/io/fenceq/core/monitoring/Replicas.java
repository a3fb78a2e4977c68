package io.fenceq.core.monitoring;

import io.fenceq.protocol.v1.StoreReplica;
import io.fenceq.protocol.v1.StoreReplicaSet;
import io.fenceq.store.ReplicaStatus;
import io.fenceq.store.ShardMove;
import io.fenceq.store.StoreLayout;
import java.util.Comparator;
import java.util.List;

/** Converts the statuses of the store's replicas to the messages that clients see. */
public final class Replicas {
    private Replicas() {}

    public static List<StoreReplica> describeReplicas(List<ReplicaStatus> statuses) {
        return statuses.stream()
                .sorted(Comparator.comparing(ReplicaStatus::address))
                .map(status -> StoreReplica.newBuilder()
                        .setName(status.name())
                        .setAddress(status.address())
                        .setRole(StoreReplica.Role.valueOf(status.role().name()))
                        .setAppliedIndex(status.appliedIndex())
                        .setLagEntries(status.lagEntries())
                        .setDiskFreeBytes(status.diskFreeBytes())
                        .setDiskTotalBytes(status.diskTotalBytes())
                        .setCopiedBytes(status.copiedBytes())
                        .setCheckpointBytes(status.checkpointBytes())
                        .setSlowReason(status.slowReason())
                        .build())
                .toList();
    }

    public static List<StoreReplicaSet> describeSets(StoreLayout layout) {
        return layout.sets().stream()
                .map(set -> StoreReplicaSet.newBuilder()
                        .setIndex(set.index())
                        .setShardCount(layout.countShards(set.index()))
                        .setIncomingShardCount(layout.countMoves(set.index(), ShardMove::target))
                        .setOutgoingShardCount(layout.countMoves(set.index(), ShardMove::source))
                        .setLeaving(set.isLeaving())
                        .build())
                .toList();
    }
}
