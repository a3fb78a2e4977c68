package io.fenceq.cli.output;

import io.fenceq.protocol.v1.Partition;
import io.fenceq.protocol.v1.Queue;
import io.fenceq.protocol.v1.QueueSettings;
import io.fenceq.protocol.v1.RateLimit;
import io.fenceq.protocol.v1.TaskCounts;
import java.io.PrintWriter;
import java.util.List;
import java.util.TreeMap;

/** Prints queues for people. */
public final class QueueView {
    private QueueView() {}

    public static void printQueues(PrintWriter output, List<Queue> queues) {
        Table table = new Table(
                "QUEUE",
                "GROUP",
                "STATUS",
                "WAITING",
                "READY",
                "LEASED",
                "DELAYED",
                "SCHEDULED",
                "BLOCKED",
                "DEAD",
                "COMPLETED");
        for (Queue queue : queues) {
            TaskCounts counts = queue.getCounts();
            table.addRow(
                    queue.getQueue(),
                    queue.getOrderingGroup(),
                    formatStatus(queue.getSettings().getPaused()),
                    counts.getWaiting(),
                    counts.getReady(),
                    counts.getLeased(),
                    counts.getDelayed(),
                    counts.getScheduled(),
                    counts.getBlocked(),
                    counts.getDeadLettered(),
                    counts.getCompleted());
        }
        table.printTo(output);
    }

    public static void printQueue(PrintWriter output, Queue queue) {
        QueueSettings settings = queue.getSettings();
        long retentionMillis = settings.getTaskKeyRetentionMillis();
        Table table = new Table()
                .addRow("Queue", queue.getQueue())
                .addRow("Ordering group", queue.getOrderingGroup())
                .addRow("Status", formatStatus(settings.getPaused()))
                .addRow("Tasks", formatCounts(queue.getCounts()))
                .addRow("Lease", Durations.formatExact(settings.getLeaseMillis()))
                .addRow("Max attempts", settings.getMaxAttempts() == 0 ? "no limit" : settings.getMaxAttempts())
                .addRow(
                        "Retry backoff",
                        Durations.formatExact(settings.getRetryInitialMillis()) + " to "
                                + Durations.formatExact(settings.getRetryMaxMillis()))
                .addRow("Final failure", settings.getDeadLetter() ? "dead-letters the task" : "blocks the ordering key")
                .addRow("Key retention", retentionMillis < 0 ? "forever" : Durations.formatExact(retentionMillis))
                .addRow(
                        "Rate limit",
                        settings.getMaxDispatchPerSecond() == 0
                                ? "no limit"
                                : settings.getMaxDispatchPerSecond() + "/s");
        if (settings.getPriority() > 0) table.addRow("Priority", settings.getPriority());
        if (settings.getMaxLeased() > 0) table.addRow("Max leased", settings.getMaxLeased());
        if (!settings.getRateLimit().isEmpty()) table.addRow("Shared rate limit", settings.getRateLimit());
        new TreeMap<>(queue.getLabelsMap()).forEach((name, value) -> table.addRow("Label", name + "=" + value));
        table.printTo(output);

        Table partitions = new Table("PARTITION", "SHARD", "OWNER", "EPOCH", "ACK WATERMARK", "READ WATERMARK");
        for (int index = 0; index < queue.getPartitionsCount(); index++) {
            Partition partition = queue.getPartitions(index);
            partitions.addRow(
                    index,
                    partition.getShard(),
                    partition.getOwner(),
                    partition.getEpoch(),
                    partition.getAckWatermark(),
                    partition.getReadWatermark());
        }
        output.println();
        partitions.printTo(output);
    }

    public static void printRateLimits(PrintWriter output, List<RateLimit> limits) {
        Table table = new Table("RATE LIMIT", "MAX LEASED", "PER SECOND", "QUEUES");
        for (RateLimit limit : limits) {
            table.addRow(
                    limit.getRateLimit(),
                    limit.getMaxLeased() == 0 ? "" : limit.getMaxLeased(),
                    limit.getMaxDispatchPerSecond() == 0 ? "" : limit.getMaxDispatchPerSecond(),
                    limit.getQueueCount());
        }
        table.printTo(output);
    }

    static String formatStatus(boolean isPaused) {
        return isPaused ? "paused" : "active";
    }

    static String formatCounts(TaskCounts counts) {
        return "%d waiting, %d ready, %d leased, %d delayed, %d blocked, %d dead-lettered, %d completed, %d cancelled"
                        .formatted(
                                counts.getWaiting(),
                                counts.getReady(),
                                counts.getLeased(),
                                counts.getDelayed(),
                                counts.getBlocked(),
                                counts.getDeadLettered(),
                                counts.getCompleted(),
                                counts.getCancelled())
                + (counts.getScheduled() == 0 ? "" : ", " + counts.getScheduled() + " scheduled")
                + (counts.getContinued() == 0 ? "" : ", " + counts.getContinued() + " continued in other queues");
    }
}
