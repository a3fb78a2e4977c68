package io.fenceq.core.monitoring;

import com.google.common.base.Ascii;
import io.fenceq.core.proto.Departure;
import io.fenceq.core.proto.OwnerReport;
import io.fenceq.protocol.v1.BrokerInfo;
import io.fenceq.protocol.v1.Cluster;
import io.fenceq.protocol.v1.LostBroker;
import io.fenceq.protocol.v1.StoreReplica;
import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Decides the health of a cluster, for all tools that show it. */
public final class ClusterHealth {
    private ClusterHealth() {}

    /** Adds the lost brokers, the faults and the health to {@code cluster}, which has its brokers and replicas. */
    public static void assessHealth(Cluster.Builder cluster, Collection<OwnerReport> reports) {
        int stalledGroupCount = countStalledGroups(reports);
        if (stalledGroupCount > 0) {
            cluster.addFaults("the store confirmed no commit or answered no read within " + StoreCheck.TIMEOUT_SECONDS
                    + " s in " + stalledGroupCount + " of its groups");
        }
        // During a hand-over, two owners can report one shard.
        int servingCount = Math.min(
                cluster.getShardCount(),
                reports.stream().mapToInt(OwnerReport::getServingShardCount).sum());
        cluster.setServingShardCount(servingCount);
        if (servingCount < cluster.getShardCount())
            cluster.addFaults((cluster.getShardCount() - servingCount) + " of " + cluster.getShardCount()
                    + " shards are not serving");
        cluster.addAllLostBrokers(findLostBrokers(cluster, reports));
        for (LostBroker broker : cluster.getLostBrokersList())
            cluster.addFaults("broker " + broker.getName() + " is lost");
        for (BrokerInfo broker : cluster.getBrokersList()) {
            if (broker.getStatus() == BrokerInfo.Status.UNREACHABLE)
                cluster.addFaults("broker " + broker.getName() + " is unreachable");
            if (broker.getStatus() == BrokerInfo.Status.SLOW)
                cluster.addFaults("broker " + broker.getName() + " is slow (" + broker.getSlowReason() + ")");
        }
        for (StoreReplica replica : cluster.getReplicasList()) {
            if (!replica.getSlowReason().isEmpty())
                cluster.addFaults("store replica " + replica.getName() + " is slow (" + replica.getSlowReason() + ")");
            if (replica.getRole() == StoreReplica.Role.LEADER || replica.getRole() == StoreReplica.Role.FOLLOWER)
                continue;
            String name = replica.getName().isEmpty() ? replica.getAddress() : replica.getName();
            cluster.addFaults("store replica " + name + " is "
                    + Ascii.toLowerCase(replica.getRole().name()) + describeCopy(replica));
        }
        if (stalledGroupCount > 0 || servingCount == 0) cluster.setHealth(Cluster.Health.UNAVAILABLE);
        else cluster.setHealth(cluster.getFaultsCount() > 0 ? Cluster.Health.DEGRADED : Cluster.Health.HEALTHY);
    }

    private static String describeCopy(StoreReplica replica) {
        return replica.getCheckpointBytes() == 0
                ? ""
                : " (copied " + (replica.getCopiedBytes() >> 20) + " of " + (replica.getCheckpointBytes() >> 20)
                        + " MiB)";
    }

    /** A group that commits for any owner is available: the others are cut off from it. */
    private static int countStalledGroups(Collection<OwnerReport> reports) {
        Set<Integer> groups = new HashSet<>();
        for (OwnerReport report : reports) groups.addAll(report.getStalledGroupsList());
        for (OwnerReport report : reports) report.getCommittingGroupsList().forEach(groups::remove);
        return groups.size();
    }

    /** An owner that started later has seen no departure, and one that was paused may have missed the draining. */
    private static Collection<LostBroker> findLostBrokers(Cluster.Builder cluster, Collection<OwnerReport> reports) {
        Map<String, LostBroker> brokersByName = new TreeMap<>();
        Set<String> explainedNames = new HashSet<>();
        for (BrokerInfo member : cluster.getBrokersList()) explainedNames.add(member.getName());
        for (OwnerReport report : reports) {
            for (Departure departure : report.getDeparturesList()) {
                String name = departure.getBroker().getName();
                if (departure.getWasDraining()) explainedNames.add(name);
                else brokersByName.put(name, departure.getBroker());
            }
        }
        brokersByName.keySet().removeAll(explainedNames);
        return brokersByName.values();
    }
}
