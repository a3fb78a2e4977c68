package io.fenceq.verification.load;

import io.fenceq.client.FenceqClient;
import io.fenceq.protocol.v1.Request;
import io.fenceq.verification.workload.Workload;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Splits the ordering groups of a run, and reports how the load spreads. Thread-safe. */
@SuppressWarnings(
        "FutureReturnValueIgnored") // A split records its own outcome, and scheduled actions end with their executor.
final class GroupSplitter {
    /** The times after a scheduled split at which the spread is reported. */
    private static final List<Integer> REPORT_SECONDS = List.of(0, 1, 2, 3, 5, 10, 20, 30, 60);

    private final RunContext context;
    private final FenceqClient client;
    private final Consumer<String> events;
    private final Workload.Queues queues;
    private final AtomicLongArray taskCountsByPartition;
    private final long[] reportedTaskCounts;
    /** By the index of a group's first queue. */
    private final Map<Integer, Integer> requestedCountsByQueue = new HashMap<>();

    private final AtomicInteger splitCount = new AtomicInteger();

    GroupSplitter(RunContext context, FenceqClient client, Consumer<String> events) {
        this.context = context;
        this.client = client;
        this.events = events;
        queues = context.workload().queues();
        taskCountsByPartition = context.checker().allowSplits(queues.maxPartitionCount());
        reportedTaskCounts = new long[queues.maxPartitionCount()];
    }

    /** Splits every group to {@code queues.maxPartitionCount} at {@code queues.splitAfterSeconds}, unless that is 0. */
    void scheduleSplits(ScheduledExecutorService executor) {
        if (queues.splitAfterSeconds() == 0) return;
        for (int seconds : REPORT_SECONDS)
            executor.schedule(() -> reportSpread(seconds), queues.splitAfterSeconds() + seconds, TimeUnit.SECONDS);
        executor.schedule(
                () -> {
                    for (int queueIndex = 0; queueIndex < queues.count(); queueIndex += queues.countPerGroup())
                        splitGroup(queueIndex, queues.maxPartitionCount());
                },
                queues.splitAfterSeconds(),
                TimeUnit.SECONDS);
    }

    /** Multiplies the partition count of one group by the smallest possible factor, and does not wait for the result. */
    synchronized void splitRandomGroup(RandomGenerator random) {
        int groupCount = queues.count() / queues.countPerGroup();
        // The first groups are the busiest.
        int queueIndex = random.nextInt(1 + random.nextInt(groupCount)) * queues.countPerGroup();
        int count = requestedCountsByQueue.getOrDefault(queueIndex, queues.partitionCount());
        IntStream.rangeClosed(count + 1, queues.maxPartitionCount())
                .filter(next -> next % count == 0 && queues.maxPartitionCount() % next == 0)
                .findFirst()
                .ifPresent(next -> {
                    requestedCountsByQueue.put(queueIndex, next);
                    splitGroup(queueIndex, next);
                });
    }

    int getSplitCount() {
        return splitCount.get();
    }

    private void splitGroup(int queueIndex, int partitionCount) {
        String group = context.codec().getGroupName(queueIndex);
        Request.Builder request = Request.newBuilder();
        request.getUpdateGroupBuilder().setGroup(group).setPartitionCount(partitionCount);
        for (int offset = 0; offset < queues.countPerGroup(); offset++)
            context.checker().recordSplitRequested(queueIndex + offset, partitionCount);
        long startNanos = System.nanoTime();
        client.callAsync(request.build()).whenComplete((response, error) -> {
            if (error == null) {
                splitCount.incrementAndGet();
                events.accept("split " + group + " into " + partitionCount + " partitions, answered after "
                        + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos) + " ms");
            } else if (!isOvertaken(queueIndex, partitionCount)) {
                context.checkRetryable(error, "UpdateGroup");
            }
        });
    }

    /** A split is refused if a later one is applied first. */
    private synchronized boolean isOvertaken(int queueIndex, int partitionCount) {
        return requestedCountsByQueue.getOrDefault(queueIndex, 0) > partitionCount;
    }

    private void reportSpread(int seconds) {
        var counts = new LongSummaryStatistics();
        for (int partition = 0; partition < reportedTaskCounts.length; partition++) {
            long count = taskCountsByPartition.get(partition) - reportedTaskCounts[partition];
            reportedTaskCounts[partition] += count;
            counts.accept(count);
        }
        if (seconds == 0 || counts.getSum() == 0) return;
        events.accept(String.format(
                Locale.ROOT,
                "%d s after the split, the busiest partition has %.1f%% of the tasks since the last report",
                seconds,
                100.0 * (double) counts.getMax() / (double) counts.getSum()));
    }
}
