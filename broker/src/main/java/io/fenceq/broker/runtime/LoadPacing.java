package io.fenceq.broker.runtime;

import com.google.common.primitives.Longs;

/**
 * Gives a thread a batch interval that grows with a high request rate. CPU is then the limit rather than latency, and an
 * iteration's wake-ups and system calls cost as much as dozens of requests. See journal/event-loop-pacing.md.
 */
final class LoadPacing {
    static final long PERIOD_NANOS = 50_000_000;
    static final long MAX_INTERVAL_NANOS = 4_000_000;

    /** Up to this rate, the interval is 0. */
    private static final double UNPACED_REQUESTS_PER_SECOND = 30_000;

    private static final double FULLY_PACED_REQUESTS_PER_SECOND = 210_000;

    private long periodStartNanos;
    private long periodStartCount;
    private long intervalNanos;

    /** Returns the interval in nanoseconds. {@code requestCount} is the total at {@code nowNanos}. */
    long updateInterval(long nowNanos, long requestCount) {
        long elapsedNanos = nowNanos - periodStartNanos;
        if (elapsedNanos >= 0 && elapsedNanos < PERIOD_NANOS) return intervalNanos;
        double requestsPerSecond = 1e9 * (double) (requestCount - periodStartCount) / (double) elapsedNanos;
        double fraction = (requestsPerSecond - UNPACED_REQUESTS_PER_SECOND)
                / (FULLY_PACED_REQUESTS_PER_SECOND - UNPACED_REQUESTS_PER_SECOND);
        intervalNanos = Longs.constrainToRange((long) (fraction * MAX_INTERVAL_NANOS), 0, MAX_INTERVAL_NANOS);
        periodStartNanos = nowNanos;
        periodStartCount = requestCount;
        return intervalNanos;
    }
}
