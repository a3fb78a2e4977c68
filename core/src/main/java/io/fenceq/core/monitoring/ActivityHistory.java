package io.fenceq.core.monitoring;

import static io.fenceq.core.common.Context.MILLISECOND;

import com.google.common.primitives.Longs;
import io.fenceq.core.common.Context;
import io.fenceq.core.common.Timers;
import io.fenceq.core.metrics.CoreMetrics;
import io.fenceq.core.metrics.CoreMetrics.Counter;
import io.fenceq.core.metrics.CoreMetrics.Latency;
import io.fenceq.core.metrics.LatencyHistogram;
import io.fenceq.core.proto.ActivityCounts;
import io.fenceq.protocol.v1.ActivitySample;
import java.util.ArrayDeque;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** One broker's recent throughput and latency, so that a dashboard has a chart from its first request on. */
public final class ActivityHistory {
    public static final int MAX_SECONDS = 600;

    /** Intervals end at multiples of this length on the wall clock, so that those of all brokers coincide. */
    private static final long INTERVAL_MILLIS = 2_000;

    /** The heap size of one {@link ActivityCounts}, with its two histograms. */
    private static final int INTERVAL_BYTES = 256 + 2 * 2 * Long.BYTES * LatencyHistogram.BUCKET_COUNT;

    private final Context context;
    private final Timers.Timer timer;
    private final ArrayDeque<ActivityCounts> intervals = new ArrayDeque<>();
    private ActivityCounts previousTotals;

    public ActivityHistory(Context context) {
        this.context = context;
        previousTotals = readTotals(context.metrics);
        timer = context.timers.create(this::endInterval);
        timer.scheduleWithin((INTERVAL_MILLIS - Math.floorMod(context.getWallMillis(), INTERVAL_MILLIS)) * MILLISECOND);
    }

    public List<ActivityCounts> listIntervals(int historySeconds) {
        long skippedCount = Math.max(0, intervals.size() - historySeconds * 1_000L / INTERVAL_MILLIS);
        return intervals.stream().skip(skippedCount).toList();
    }

    /** Returns the highest heap size of a copy of {@link #listIntervals}. */
    public static long estimateBytes(int historySeconds) {
        return historySeconds * 1_000L / INTERVAL_MILLIS * INTERVAL_BYTES;
    }

    /** Adds up the {@code intervals} of all brokers that end at the same time. */
    public static List<ActivitySample> createSamples(List<ActivityCounts> intervals) {
        return intervals.stream()
                .collect(Collectors.groupingBy(ActivityCounts::getTime, TreeMap::new, Collectors.toList()))
                .values()
                .stream()
                .map(ActivityHistory::createSample)
                .toList();
    }

    private static ActivitySample createSample(List<ActivityCounts> intervals) {
        ActivitySample.Builder sample = ActivitySample.newBuilder()
                .setTime(intervals.get(0).getTime())
                .setEnqueuedPerSecond(sumRates(intervals, ActivityCounts::getEnqueuedCount))
                .setCompletedPerSecond(sumRates(intervals, ActivityCounts::getCompletedCount))
                .setFailedPerSecond(sumRates(intervals, ActivityCounts::getFailedCount));
        long[] dispatchCounts = sumBuckets(intervals, ActivityCounts::getDispatchLatencyCountsList);
        LatencyHistogram.estimateQuantileMillis(dispatchCounts, 0.5).ifPresent(sample::setDispatchP50Millis);
        LatencyHistogram.estimateQuantileMillis(dispatchCounts, 0.99).ifPresent(sample::setDispatchP99Millis);
        long[] enqueueCounts = sumBuckets(intervals, ActivityCounts::getEnqueueLatencyCountsList);
        LatencyHistogram.estimateQuantileMillis(enqueueCounts, 0.5).ifPresent(sample::setEnqueueP50Millis);
        LatencyHistogram.estimateQuantileMillis(enqueueCounts, 0.99).ifPresent(sample::setEnqueueP99Millis);
        return sample.build();
    }

    private static double sumRates(List<ActivityCounts> intervals, ToLongFunction<ActivityCounts> getCount) {
        return (double) intervals.stream().mapToLong(getCount).sum() * 1e3 / INTERVAL_MILLIS;
    }

    private static long[] sumBuckets(List<ActivityCounts> intervals, Function<ActivityCounts, List<Long>> getCounts) {
        long[] sums = new long[LatencyHistogram.BUCKET_COUNT];
        for (ActivityCounts interval : intervals) {
            List<Long> counts = getCounts.apply(interval);
            for (int bucket = 0; bucket < counts.size(); bucket++) sums[bucket] += counts.get(bucket);
        }
        return sums;
    }

    private void endInterval() {
        long nowMillis = context.getWallMillis();
        // The nearest boundary, because the timer runs on the monotonic clock and can be early on the wall clock.
        long endMillis = Math.floorDiv(nowMillis + INTERVAL_MILLIS / 2, INTERVAL_MILLIS) * INTERVAL_MILLIS;
        ActivityCounts totals = readTotals(context.metrics);
        if (intervals.size() == MAX_SECONDS * 1_000 / INTERVAL_MILLIS) intervals.remove();
        intervals.add(ActivityCounts.newBuilder()
                .setTime(endMillis)
                .setEnqueuedCount(totals.getEnqueuedCount() - previousTotals.getEnqueuedCount())
                .setCompletedCount(totals.getCompletedCount() - previousTotals.getCompletedCount())
                .setFailedCount(totals.getFailedCount() - previousTotals.getFailedCount())
                .addAllDispatchLatencyCounts(subtractBuckets(totals, ActivityCounts::getDispatchLatencyCountsList))
                .addAllEnqueueLatencyCounts(subtractBuckets(totals, ActivityCounts::getEnqueueLatencyCountsList))
                .build());
        previousTotals = totals;
        timer.scheduleWithin((endMillis + INTERVAL_MILLIS - nowMillis) * MILLISECOND);
    }

    private List<Long> subtractBuckets(ActivityCounts totals, Function<ActivityCounts, List<Long>> getCounts) {
        return IntStream.range(0, LatencyHistogram.BUCKET_COUNT)
                .mapToObj(i -> getCounts.apply(totals).get(i)
                        - getCounts.apply(previousTotals).get(i))
                .toList();
    }

    private static ActivityCounts readTotals(CoreMetrics metrics) {
        return ActivityCounts.newBuilder()
                .setEnqueuedCount(metrics.get(Counter.ENQUEUED_TASKS))
                .setCompletedCount(metrics.get(Counter.COMPLETED_TASKS))
                .setFailedCount(metrics.get(Counter.FAILED_ATTEMPTS) + metrics.get(Counter.EXPIRED_LEASES))
                .addAllDispatchLatencyCounts(
                        Longs.asList(metrics.getHistogram(Latency.DISPATCH).getCounts()))
                .addAllEnqueueLatencyCounts(
                        Longs.asList(metrics.getHistogram(Latency.ENQUEUE).getCounts()))
                .build();
    }
}
