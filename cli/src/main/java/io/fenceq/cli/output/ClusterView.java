package io.fenceq.cli.output;

import io.fenceq.protocol.v1.ActivitySample;
import io.fenceq.protocol.v1.Backlog;
import io.fenceq.protocol.v1.BrokerInfo;
import io.fenceq.protocol.v1.Cluster;
import io.fenceq.protocol.v1.LostBroker;
import io.fenceq.protocol.v1.QueueBacklog;
import io.fenceq.protocol.v1.StoreReplica;
import io.fenceq.protocol.v1.StoreReplicaSet;
import io.fenceq.protocol.v1.TaskCounts;
import java.io.PrintWriter;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/** Prints the state of a cluster for people. */
public final class ClusterView {
    private static final int MAX_SHOWN_QUEUES = 10;
    /** Fewer failures of one task are routine, and do not raise its queue in the list. */
    private static final int PERSISTENT_FAILURE_COUNT = 5;

    private static final Comparator<QueueBacklog> URGENCY = Comparator.<QueueBacklog>comparingLong(
                    queue -> queue.getCounts().getBlocked())
            .thenComparing(queue -> queue.getRecentFailureCount() >= PERSISTENT_FAILURE_COUNT)
            .thenComparingLong(QueueBacklog::getOldestReadyMillis)
            .reversed();

    private ClusterView() {}

    public static void printCluster(PrintWriter output, Cluster cluster) {
        String faults = String.join("; ", cluster.getFaultsList());
        Backlog backlog = cluster.getBacklog();
        Table summary = new Table()
                .addRow("Health", faults.isEmpty() ? "ok" : cluster.getHealth() + ": " + faults)
                .addRow(
                        "Size",
                        cluster.getShardCount() + " shards, " + backlog.getPartitionCount() + " queue partitions")
                .addRow(
                        "Tasks",
                        (backlog.getPartial() ? "INCOMPLETE: " : "") + QueueView.formatCounts(backlog.getCounts()))
                .addRow("Oldest ready", formatOldestReady(backlog));
        // The last sample can lack the brokers whose clocks are behind.
        if (cluster.getActivityCount() > 1) addActivity(summary, cluster.getActivity(cluster.getActivityCount() - 2));
        summary.printTo(output);
        printBrokers(output, cluster.getBrokersList(), cluster.getLostBrokersList());
        if (cluster.getReplicaSetsCount() > 1) printReplicaSets(output, cluster.getReplicaSetsList());
        if (cluster.getReplicasCount() > 0) printReplicas(output, cluster.getReplicasList());
        if (backlog.getTopQueuesCount() > 0) printTopQueues(output, backlog.getTopQueuesList());
    }

    private static String formatOldestReady(Backlog backlog) {
        long pausedCount = backlog.getPausedReadyCount();
        String age = backlog.getCounts().getReady() > pausedCount
                ? Durations.formatElapsed(backlog.getOldestReadyMillis())
                : "none";
        return pausedCount == 0 ? age : age + ", apart from " + pausedCount + " in paused queues";
    }

    private static void addActivity(Table summary, ActivitySample sample) {
        summary.addRow(
                "Per second",
                String.format(
                        Locale.ROOT,
                        "%.0f enqueued, %.0f completed, %.0f failed",
                        sample.getEnqueuedPerSecond(),
                        sample.getCompletedPerSecond(),
                        sample.getFailedPerSecond()));
        if (!sample.hasDispatchP50Millis()) return;
        summary.addRow(
                "Dispatch",
                String.format(
                        Locale.ROOT,
                        "p50 %.1f ms, p99 %.1f ms",
                        sample.getDispatchP50Millis(),
                        sample.getDispatchP99Millis()));
    }

    private static void printBrokers(PrintWriter output, List<BrokerInfo> brokers, List<LostBroker> lostBrokers) {
        Table table = new Table("BROKER", "ADDRESS", "STATUS", "OWNED SHARDS", "ASSIGNED", "UPTIME");
        for (BrokerInfo broker : brokers) {
            table.addRow(
                    broker.getName(),
                    broker.getAddress(),
                    TaskView.formatConstant(broker.getStatus()),
                    broker.getOwnedShardCount(),
                    broker.getAssignedShardCount(),
                    broker.hasUptimeMillis() ? Durations.formatElapsed(broker.getUptimeMillis()) : "");
        }
        for (LostBroker broker : lostBrokers) {
            String status = "lost " + Durations.formatElapsed(broker.getElapsedMillis()) + " ago";
            table.addRow(broker.getName(), broker.getAddress(), status, 0, 0, "");
        }
        output.println();
        table.printTo(output);
    }

    private static void printReplicaSets(PrintWriter output, List<StoreReplicaSet> sets) {
        Table table = new Table("REPLICA SET", "STATUS", "SHARDS", "INCOMING", "OUTGOING");
        for (StoreReplicaSet set : sets) {
            table.addRow(
                    set.getIndex(),
                    set.getLeaving() ? "leaving" : "active",
                    set.getShardCount(),
                    set.getIncomingShardCount(),
                    set.getOutgoingShardCount());
        }
        output.println();
        table.printTo(output);
    }

    private static void printReplicas(PrintWriter output, List<StoreReplica> replicas) {
        Table table = new Table("REPLICA", "ADDRESS", "ROLE", "LAG ENTRIES", "FREE DISK");
        for (StoreReplica replica : replicas) {
            boolean isKnown = replica.getRole() != StoreReplica.Role.UNREACHABLE;
            table.addRow(
                    replica.getName(),
                    replica.getAddress(),
                    TaskView.formatConstant(replica.getRole()),
                    isKnown ? replica.getLagEntries() : "",
                    isKnown
                            ? (replica.getDiskFreeBytes() >> 30) + " of " + (replica.getDiskTotalBytes() >> 30) + " GiB"
                            : "");
        }
        output.println();
        table.printTo(output);
    }

    private static void printTopQueues(PrintWriter output, List<QueueBacklog> queues) {
        output.println();
        printBacklogs(
                output,
                queues.stream()
                        .sorted(Comparator.comparingInt(QueueBacklog::getRank))
                        .limit(MAX_SHOWN_QUEUES)
                        .sorted(URGENCY)
                        .toList());
    }

    public static void printBacklogs(PrintWriter output, List<QueueBacklog> queues) {
        Table table = new Table(
                "TOP QUEUE",
                "STATUS",
                "BLOCKED",
                "DEAD",
                "READY",
                "WAITING",
                "OLDEST READY",
                "OLDEST HELD",
                "MOST FAILURES");
        for (QueueBacklog queue : queues) {
            TaskCounts counts = queue.getCounts();
            table.addRow(
                    queue.getQueue(),
                    QueueView.formatStatus(queue.getPaused()),
                    counts.getBlocked(),
                    counts.getDeadLettered(),
                    counts.getReady(),
                    counts.getWaiting(),
                    counts.getReady() == 0 ? "" : Durations.formatElapsed(queue.getOldestReadyMillis()),
                    queue.getOldestHeldMillis() == 0 ? "" : Durations.formatElapsed(queue.getOldestHeldMillis()),
                    queue.getRecentFailureCount());
        }
        table.printTo(output);
    }
}
