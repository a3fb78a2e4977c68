package io.fenceq.core.gateway;

import io.fenceq.core.monitoring.ActivityHistory;
import io.fenceq.core.monitoring.BacklogSum;
import io.fenceq.core.monitoring.Replicas;
import io.fenceq.core.proto.OwnerReport;
import io.fenceq.core.proto.ShardRequest;
import io.fenceq.protocol.v1.BrokerInfo;
import io.fenceq.protocol.v1.Cluster;
import io.fenceq.protocol.v1.GetClusterRequest;
import io.fenceq.protocol.v1.Response;
import io.fenceq.store.Member;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Describes the whole cluster from one report per broker. A broker that does not answer is left out of the sums. */
final class ClusterRequests {
    private final Router router;

    ClusterRequests(Router router) {
        this.router = router;
    }

    void getCluster(Call call, GetClusterRequest query) {
        // The router addresses shards, so each broker is reached through one of its own.
        List<Integer> shards = groupShardsByOwner().values().stream()
                .map(assigned -> assigned.get(0))
                .toList();
        Steps.<Integer, Optional<OwnerReport>>runAll(
                shards,
                (shard, onReport) -> router.send(
                        call.createPart(failure -> onReport.accept(Optional.empty())),
                        ShardRequest.newBuilder().setShard(shard).setDescribeOwner(query),
                        response -> onReport.accept(Optional.of(response.getOwnerReport()))),
                reports -> {
                    // A broker answers twice if it took over the shard of one that has failed meanwhile.
                    Map<String, OwnerReport> reportsByName = new TreeMap<>();
                    reports.stream().flatMap(Optional::stream).forEach(r -> reportsByName.put(r.getName(), r));
                    call.reply(Response.newBuilder().setGetCluster(describeCluster(reportsByName)));
                });
    }

    private Cluster.Builder describeCluster(Map<String, OwnerReport> reportsByName) {
        var reports = reportsByName.values();
        Cluster.Builder cluster = Cluster.newBuilder()
                .setShardCount(router.context.layout.getShardCount())
                .setBacklog(BacklogSum.sumBacklogs(
                        reports.stream().map(OwnerReport::getBacklog).toList()))
                .addAllReplicas(Replicas.describeReplicas(router.membership.getReplicas()))
                .addAllActivity(ActivityHistory.createSamples(reports.stream()
                        .flatMap(report -> report.getActivityList().stream())
                        .toList()));
        Map<String, List<Integer>> shardsByOwner = groupShardsByOwner();
        List<Member> members = new ArrayList<>(router.membership.getView().members());
        members.sort(Comparator.comparing(Member::name));
        for (Member member : members) {
            BrokerInfo.Builder broker = BrokerInfo.newBuilder()
                    .setName(member.name())
                    .setAddress(member.httpAddress())
                    .setDraining(member.isDraining())
                    .setAssignedShardCount(
                            shardsByOwner.getOrDefault(member.name(), List.of()).size());
            OwnerReport report = reportsByName.get(member.name());
            if (report != null)
                broker.setOwnedShardCount(report.getOwnedShardCount()).setUptimeMillis(report.getUptimeMillis());
            cluster.addBrokers(broker);
        }
        return cluster;
    }

    private Map<String, List<Integer>> groupShardsByOwner() {
        Map<String, List<Integer>> shardsByOwner = new TreeMap<>();
        for (int shard = 0; shard < router.context.layout.getShardCount(); shard++) {
            Member owner = router.membership.getOwner(shard);
            if (owner != null)
                shardsByOwner
                        .computeIfAbsent(owner.name(), name -> new ArrayList<>())
                        .add(shard);
        }
        return shardsByOwner;
    }
}
