package io.fenceq.client.connection;

/**
 * Spaces a producer's frames while all of its enqueues queue somewhere. A frame per enqueue would add to that queue,
 * because a packet costs the network and the broker more than a task does. See journal/scale.md.
 */
final class FramePacer {
    private static final long MAX_INTERVAL_MILLIS = 5;
    private static final long WINDOW_MILLIS = 100;

    /** The latency that distance explains. */
    private long minLatencyMillis = Long.MAX_VALUE;

    private long windowMinLatencyMillis = Long.MAX_VALUE;
    private long windowEndMillis = Long.MIN_VALUE;
    private long intervalMillis;
    private long nextFrameMillis = Long.MIN_VALUE;

    /** The interval is half of the delay that even the fastest enqueue of a window had. */
    void recordEnqueueLatency(long nowMillis, long latencyMillis) {
        minLatencyMillis = Math.min(minLatencyMillis, latencyMillis);
        windowMinLatencyMillis = Math.min(windowMinLatencyMillis, latencyMillis);
        if (nowMillis < windowEndMillis) return;
        intervalMillis = Math.min(MAX_INTERVAL_MILLIS, (windowMinLatencyMillis - minLatencyMillis) / 2);
        windowMinLatencyMillis = Long.MAX_VALUE;
        windowEndMillis = nowMillis + WINDOW_MILLIS;
    }

    void recordFrame(long nowMillis) {
        nextFrameMillis = nowMillis + intervalMillis;
    }

    long getDelayMillis(long nowMillis) {
        return nextFrameMillis > nowMillis ? nextFrameMillis - nowMillis : 0;
    }
}
