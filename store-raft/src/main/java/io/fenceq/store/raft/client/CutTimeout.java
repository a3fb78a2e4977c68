package io.fenceq.store.raft.client;

import io.fenceq.store.raft.rpc.Messages;

/** How long the leaders may pause for a cut. It stays near their round trip, but grows while no cut fits into it. */
final class CutTimeout {
    /** A pause may last this much longer than the shortest round trip to the farthest leader. */
    private static final long MARGIN_MILLIS = 20;

    /** A follower tries ten times a second. */
    private static final int FAILURES_PER_DOUBLING = 10;

    /** With this many, the margin exceeds the longest pause. */
    private static final int MAX_DOUBLING_COUNT = 5;

    private long minRoundTripMillis = Messages.MAX_CUT_PAUSE_MILLIS;
    private long lastRoundTripMillis;
    private int failureCount;

    long getMillis() {
        long marginMillis = MARGIN_MILLIS << (failureCount / FAILURES_PER_DOUBLING);
        return Math.min(Messages.MAX_CUT_PAUSE_MILLIS, minRoundTripMillis + marginMillis);
    }

    void recordRoundTrip(long roundTripMillis) {
        lastRoundTripMillis = roundTripMillis;
        minRoundTripMillis = Math.min(minRoundTripMillis, roundTripMillis);
    }

    void recordFailure() {
        failureCount = Math.min(failureCount + 1, MAX_DOUBLING_COUNT * FAILURES_PER_DOUBLING);
    }

    /** If the cut needed a larger margin, the latency has risen, and the earlier round trips no longer count. */
    void recordCut() {
        if (failureCount >= FAILURES_PER_DOUBLING) minRoundTripMillis = lastRoundTripMillis;
        failureCount = 0;
    }
}
