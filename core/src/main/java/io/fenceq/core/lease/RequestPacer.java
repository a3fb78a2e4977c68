package io.fenceq.core.lease;

import static io.fenceq.core.common.Context.SECOND;

import com.google.common.primitives.Longs;

/**
 * Spaces the requests of one pipeline in time. A request costs wake-ups, system calls and, for a write, an fsync on every
 * replica, whatever its size. Spacing bounds that cost without making an operation wait for an earlier request's
 * round trip, as a fixed window would. See journal/request-pacing.md.
 */
final class RequestPacer {
    /** A near store gets two requests per commit latency from a broker, and at least one per this interval. */
    private static final long NEAR_INTERVAL_NANOS = 1_000_000;

    /** With a distant store, an operation waits at most this fraction of the round trip. */
    private static final int MAX_REQUESTS_PER_ROUND_TRIP = 32;

    /** After a pause, this many requests leave without spacing, so a light load and the serial reads of a takeover are not delayed. */
    private static final int BURST_REQUESTS = 16;

    private static final long LATENCY_PERIOD_NANOS = SECOND;

    private long nextNanos;

    // The lowest latencies of this period and the previous one. They reflect distance, and not a queue at the store.
    private long periodEndNanos;
    private long minLatencyNanos;
    private long previousMinLatencyNanos;

    /** The {@code threadCount} owners of a broker share its rate, but each may send once per {@code latencyNanos}. */
    long computeIntervalNanos(long latencyNanos, int threadCount) {
        long nearIntervalNanos = Math.min(latencyNanos, threadCount * Math.min(latencyNanos / 2, NEAR_INTERVAL_NANOS));
        return Math.max(nearIntervalNanos, getRoundTripNanos() / MAX_REQUESTS_PER_ROUND_TRIP);
    }

    /** Returns the number of requests that are in flight at this pace if the store does not queue them. */
    int countRequestsPerRoundTrip() {
        return (int) (getRoundTripNanos() / computeIntervalNanos(Long.MAX_VALUE, 1));
    }

    void recordLatency(long nowNanos, long latencyNanos) {
        if (nowNanos >= periodEndNanos) {
            periodEndNanos = nowNanos + LATENCY_PERIOD_NANOS;
            previousMinLatencyNanos = minLatencyNanos;
            minLatencyNanos = latencyNanos;
        }
        minLatencyNanos = Math.min(minLatencyNanos, latencyNanos);
    }

    /** Returns the time from which the next request may leave. */
    long getNextNanos() {
        return nextNanos;
    }

    /**
     * A request that leaves early delays only the next one.
     *
     * @param allowsBurst false if few more requests may be in flight. A burst would use up those, its answers would arrive
     *     together, and the pipeline would alternate between bursts and gaps.
     */
    void recordRequest(long nowNanos, long intervalNanos, boolean allowsBurst) {
        long burstNanos = allowsBurst ? (BURST_REQUESTS - 1) * intervalNanos : 0;
        nextNanos = Longs.constrainToRange(nextNanos, nowNanos - burstNanos, nowNanos) + intervalNanos;
    }

    long getRoundTripNanos() {
        return Math.min(minLatencyNanos, previousMinLatencyNanos);
    }
}
