package io.fenceq.broker.runtime;

import com.google.common.primitives.Doubles;

/**
 * Lengthens a thread's batch interval in proportion to a high request rate. CPU is then the limit rather than latency, and an
 * iteration's wake-ups and system calls cost as much as dozens of requests. See journal/event-loop-pacing.md.
 */
final class LoadPacing {
    private static final long PERIOD_NANOS = 50_000_000;
    /** Up to this rate, the interval is the configured one. */
    private static final double BASE_REQUESTS_PER_SECOND = 20_000;

    private static final double MAX_FACTOR = Integer.getInteger("maxPacing", 6);

    private long periodStartNanos;
    private long periodStartCount;
    private double factor = 1;

    /** Returns the factor of the interval. {@code requestCount} is the total at {@code nowNanos}. */
    double updateFactor(long nowNanos, long requestCount) {
        long elapsedNanos = nowNanos - periodStartNanos;
        if (elapsedNanos >= 0 && elapsedNanos < PERIOD_NANOS) return factor;
        double requestsPerSecond = 1e9 * (double) (requestCount - periodStartCount) / (double) elapsedNanos;
        factor = Doubles.constrainToRange(requestsPerSecond / BASE_REQUESTS_PER_SECOND, 1, MAX_FACTOR);
        periodStartNanos = nowNanos;
        periodStartCount = requestCount;
        return factor;
    }
}
