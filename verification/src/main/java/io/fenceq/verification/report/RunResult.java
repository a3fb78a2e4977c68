package io.fenceq.verification.report;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.fenceq.verification.history.ViolationType;
import io.fenceq.verification.workload.Workload;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of a run of one or more generators.
 *
 * @param workload the share of one generator
 * @param backlog descriptions of a few tasks that were unfinished after the drain
 * @param serverCpuSeconds in the measured interval, if known
 */
public record RunResult(
        Workload workload,
        int generatorCount,
        double measuredSeconds,
        Map<Counter, Long> counts,
        Map<Latency, Histogram> histograms,
        Map<ViolationType, Long> violationCounts,
        List<String> violations,
        List<String> backlog,
        @Nullable Double serverCpuSeconds,
        @Nullable Double generatorCpuSeconds,
        @Nullable Percentiles fdatasyncMillis,
        List<TimelineSecond> timeline) {

    private static final double MIN_COMPLETED_FRACTION = 0.98;

    /** In a stalled second, tasks are unfinished, and at most this fraction of the sent number is completed. */
    private static final double MAX_STALLED_FRACTION = 0.1;

    private static final int MAX_RECOVERY_SECONDS = 30;

    public long getCount(Counter counter) {
        return counts.getOrDefault(counter, 0L);
    }

    public long getViolationCount() {
        return violationCounts.values().stream().mapToLong(Long::longValue).sum();
    }

    Histogram getHistogram(Latency latency) {
        return requireNonNull(histograms.get(latency));
    }

    public Percentiles getPercentiles(Latency latency) {
        return Percentiles.of(getHistogram(latency));
    }

    public double getCompletedPerSecond() {
        return measuredSeconds == 0 ? 0 : getCount(Counter.MEASURED_COMPLETED) / measuredSeconds;
    }

    /** True if nearly all offered load was completed. Waiting for a predecessor is not part of the dispatch latency. */
    public boolean hasKeptUp() {
        long offeredCount = getHistogram(Latency.SEND_LAG).getTotalCount();
        return getFailures().isEmpty() && getCount(Counter.MEASURED_COMPLETED) >= MIN_COMPLETED_FRACTION * offeredCount;
    }

    double getStealCores() {
        return measuredSeconds == 0 ? 0 : (double) getCount(Counter.MEASURED_STEAL_MILLIS) / 1e3 / measuredSeconds;
    }

    double getWaitedFraction() {
        long taskCount = getHistogram(Latency.DISPATCH).getTotalCount();
        return getCount(Counter.MEASURED_WAITED) / (double) Math.max(1, taskCount);
    }

    /** The longest time after the warm-up for which a task could have run and was not delivered. */
    double getLongestStallMillis() {
        return getPercentiles(Latency.DISPATCH).max();
    }

    @Nullable
    Double getMicrosPerTask(@Nullable Double cpuSeconds) {
        long taskCount = getCount(Counter.MEASURED_COMPLETED);
        return cpuSeconds == null || taskCount == 0 ? null : cpuSeconds * 1e6 / taskCount;
    }

    /** Returns the reasons why the run failed; none if it passed. */
    public List<String> getFailures() {
        List<String> failures = new ArrayList<>(getCorrectnessFailures());
        if (getCount(Counter.FAILED_ENQUEUE) > 0) {
            failures.add(getCount(Counter.FAILED_ENQUEUE) + " of " + getCount(Counter.SENT) + " enqueues failed");
        }
        long stallSeconds = countLongestStallSeconds();
        // The tasks of a crashed worker wait for their leases.
        long maxStallSeconds = MAX_RECOVERY_SECONDS + workload.queues().leaseMillis() / 1000;
        if (stallSeconds > maxStallSeconds) {
            failures.add("completions stalled for " + stallSeconds + " s without an injected fault; the limit is "
                    + maxStallSeconds + " s");
        }
        long waitSeconds = countLongestWaitSeconds();
        if (waitSeconds > maxStallSeconds) {
            failures.add("a runnable task waited for " + waitSeconds + " s without an injected fault; the limit is "
                    + maxStallSeconds + " s");
        }
        return failures;
    }

    /** Shows the stall of a single shard, which the totals hide. */
    private long countLongestWaitSeconds() {
        long longestSeconds = 0;
        for (TimelineSecond end : timeline) {
            double startSecond = end.second() - end.dispatchMaxMillis() / 1000;
            long waitSeconds = timeline.stream()
                    .filter(second -> second.second() - 1 >= startSecond && second.second() <= end.second())
                    .filter(second -> !second.hasFault())
                    .count();
            longestSeconds = Math.max(longestSeconds, waitSeconds);
        }
        return longestSeconds;
    }

    /** Stalled seconds with a fault neither count nor end a stall, so frequent faults cannot hide one. */
    private long countLongestStallSeconds() {
        long unfinishedCount = 0;
        long stallSeconds = 0;
        long longestSeconds = 0;
        for (TimelineSecond second : timeline) {
            unfinishedCount += second.sentCount() - second.failedEnqueueCount() - second.completedCount();
            if (unfinishedCount <= 0 || second.completedCount() > MAX_STALLED_FRACTION * (double) second.sentCount()) {
                stallSeconds = 0;
            } else if (!second.hasFault()) {
                longestSeconds = Math.max(longestSeconds, ++stallSeconds);
            }
        }
        return longestSeconds;
    }

    /** Returns the failures other than failed enqueues and stalls, which a load above the capacity causes too. */
    public List<String> getCorrectnessFailures() {
        List<String> failures = new ArrayList<>();
        if (getViolationCount() > 0) {
            failures.add(getViolationCount() + " violations of the guarantees: " + new TreeMap<>(violationCounts));
        }
        if (getCount(Counter.COMPLETED) == 0) {
            failures.add("no task was completed");
        }
        long pendingCount = getCount(Counter.SENT) - getCount(Counter.ACKNOWLEDGED) - getCount(Counter.FAILED_ENQUEUE);
        if (getCount(Counter.BACKLOG) > 0 || getCount(Counter.UNDRAINED_QUEUE) > 0 || pendingCount > 0) {
            failures.add("not drained within " + workload.drainTimeoutSeconds() + " s: " + getCount(Counter.BACKLOG)
                    + " unfinished tasks, " + pendingCount + " unanswered enqueues, "
                    + getCount(Counter.UNDRAINED_QUEUE) + " queues whose watermarks differ");
        }
        if (getCount(Counter.UNFINISHED_OPERATION) > 0) {
            failures.add(getCount(Counter.UNFINISHED_OPERATION) + " operations of the operator did not end within "
                    + workload.drainTimeoutSeconds() + " s");
        }
        if (workload.requiresStoreTimeouts() && getCount(Counter.STORE_TIMEOUT) == 0) {
            failures.add("workload " + workload.name() + " requires store timeouts, but none occurred;"
                    + " start the cluster with --store-timeout-rate 0.005");
        }
        return failures;
    }

    public RunResult withFdatasyncMillis(Percentiles percentiles) {
        return new RunResult(
                workload,
                generatorCount,
                measuredSeconds,
                counts,
                histograms,
                violationCounts,
                violations,
                backlog,
                serverCpuSeconds,
                generatorCpuSeconds,
                percentiles,
                timeline);
    }

    /** Combines the results of generators that ran the same workload against one cluster at the same time. */
    public RunResult mergeWith(RunResult other) {
        checkArgument(
                workload.equals(other.workload), "cannot merge different workloads: %s, %s", workload, other.workload);
        Map<Counter, Long> mergedCounts = new EnumMap<>(Counter.class);
        for (Counter counter : Counter.values()) {
            long count = getCount(counter);
            long otherCount = other.getCount(counter);
            mergedCounts.put(counter, counter.isClusterWide() ? Math.max(count, otherCount) : count + otherCount);
        }
        Map<Latency, Histogram> mergedHistograms = new EnumMap<>(Latency.class);
        for (Latency latency : Latency.values()) {
            Histogram histogram = Latency.createHistogram();
            histogram.add(getHistogram(latency));
            histogram.add(other.getHistogram(latency));
            mergedHistograms.put(latency, histogram);
        }
        Map<ViolationType, Long> mergedViolationCounts = new TreeMap<>(violationCounts);
        other.violationCounts.forEach((type, count) -> mergedViolationCounts.merge(type, count, Long::sum));
        Map<Integer, TimelineSecond> seconds = new TreeMap<>();
        for (TimelineSecond second : concatenateLists(timeline, other.timeline)) {
            seconds.merge(second.second(), second, TimelineSecond::mergeWith);
        }
        return new RunResult(
                workload,
                generatorCount + other.generatorCount,
                Math.max(measuredSeconds, other.measuredSeconds),
                mergedCounts,
                mergedHistograms,
                mergedViolationCounts,
                concatenateLists(violations, other.violations),
                concatenateLists(backlog, other.backlog),
                mergeNullable(serverCpuSeconds, other.serverCpuSeconds, Math::max),
                mergeNullable(generatorCpuSeconds, other.generatorCpuSeconds, Double::sum),
                mergeNullable(fdatasyncMillis, other.fdatasyncMillis, (a, b) -> a.p99() >= b.p99() ? a : b),
                List.copyOf(seconds.values()));
    }

    private static <T> List<T> concatenateLists(List<T> first, List<T> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }

    private static <T> @Nullable T mergeNullable(@Nullable T first, @Nullable T second, BinaryOperator<T> merger) {
        return first == null ? second : second == null ? first : merger.apply(first, second);
    }
}
