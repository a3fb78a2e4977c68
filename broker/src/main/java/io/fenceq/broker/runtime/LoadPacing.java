package io.fenceq.broker.runtime;

import com.google.common.primitives.Doubles;
import java.util.function.LongSupplier;

/**
 * Gives a thread a batch interval that grows with a high request rate, and with the queueing of a busy thread's store
 * writes. CPU is then the limit rather than latency, and an iteration's wake-ups and system calls cost as much as dozens of
 * requests. See journal/event-loop-pacing.md and journal/peak.md.
 */
final class LoadPacing {
    static final long PERIOD_NANOS = 50_000_000;
    static final long MAX_INTERVAL_NANOS = 4_000_000;

    /** Up to this rate, the interval is 0. */
    private static final double UNPACED_REQUESTS_PER_SECOND = 24_000;

    /** From this rate on, the interval is at least half of its maximum, and an iteration has 64 requests. */
    private static final double HALF_PACED_REQUESTS_PER_SECOND = 32_000;

    /** From this rate on, the interval rises further. */
    private static final double HIGH_REQUESTS_PER_SECOND = 120_000;

    private static final double FULLY_PACED_REQUESTS_PER_SECOND = 210_000;

    /** The interval is the queueing beyond this, so it never adds more delay than a write already has. */
    private static final double UNPACED_QUEUEING_NANOS = 2_000_000;

    /** A thread that uses less of a core has little to save. */
    private static final double UNPACED_UTILIZATION = 0.1;

    private static final double FULLY_PACED_UTILIZATION = 0.25;

    private final LongSupplier cpuNanos;
    private final LongSupplier queueingNanos;
    private long periodStartNanos;
    private long periodStartCount;
    private long periodStartCpuNanos;
    private long intervalNanos;

    /** {@code cpuNanos} is the thread's CPU time, and {@code queueingNanos} that of {@link StoreQueueingMeter}. */
    LoadPacing(LongSupplier cpuNanos, LongSupplier queueingNanos) {
        this.cpuNanos = cpuNanos;
        this.queueingNanos = queueingNanos;
    }

    /** Returns the interval in nanoseconds. {@code requestCount} is the total at {@code nowNanos}. */
    long updateInterval(long nowNanos, long requestCount) {
        long elapsedNanos = nowNanos - periodStartNanos;
        if (elapsedNanos >= 0 && elapsedNanos < PERIOD_NANOS) return intervalNanos;
        double requestsPerSecond = 1e9 * (double) (requestCount - periodStartCount) / (double) elapsedNanos;
        long usedCpuNanos = cpuNanos.getAsLong() - periodStartCpuNanos;
        double rateFraction = (computeFraction(
                                requestsPerSecond, UNPACED_REQUESTS_PER_SECOND, HALF_PACED_REQUESTS_PER_SECOND)
                        + computeFraction(requestsPerSecond, HIGH_REQUESTS_PER_SECOND, FULLY_PACED_REQUESTS_PER_SECOND))
                / 2;
        double queueingFraction = computeFraction(
                        (double) queueingNanos.getAsLong(),
                        UNPACED_QUEUEING_NANOS,
                        UNPACED_QUEUEING_NANOS + MAX_INTERVAL_NANOS)
                * computeFraction(
                        (double) usedCpuNanos / (double) elapsedNanos, UNPACED_UTILIZATION, FULLY_PACED_UTILIZATION);
        intervalNanos = (long) (Math.max(rateFraction, queueingFraction) * MAX_INTERVAL_NANOS);
        periodStartNanos = nowNanos;
        periodStartCount = requestCount;
        periodStartCpuNanos += usedCpuNanos;
        return intervalNanos;
    }

    /** Returns 0 up to {@code low}, and 1 from {@code high} on. */
    private static double computeFraction(double value, double low, double high) {
        return Doubles.constrainToRange((value - low) / (high - low), 0, 1);
    }
}
