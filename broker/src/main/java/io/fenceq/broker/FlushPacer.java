package io.fenceq.broker;

/**
 * Delays the core's next flush in proportion to the frames that it has sent to other brokers.
 *
 * <p>With many brokers each link carries few messages, so immediate flushes would send one packet per message. With few
 * links, or under a light load, nothing is delayed. See journal/scale.md.
 */
final class FlushPacer {
    private static final long FRAME_NANOS_PER_LINK = 4_000;
    private static final long MAX_FRAME_NANOS = 250_000;
    private static final long BURST_NANOS = 5_000_000;
    private static final long MAX_DELAY_NANOS = 5_000_000;

    private int linkCount;
    private int frameCount;
    private long nextFlushNanos;

    void addLinks(int delta) {
        linkCount += delta;
    }

    void recordFrame() {
        frameCount++;
    }

    void recordFlush(long nowNanos) {
        long costNanos = frameCount * Math.min(MAX_FRAME_NANOS, linkCount * FRAME_NANOS_PER_LINK);
        nextFlushNanos =
                Math.min(Math.max(nextFlushNanos, nowNanos - BURST_NANOS) + costNanos, nowNanos + MAX_DELAY_NANOS);
        frameCount = 0;
    }

    long getNextFlushNanos() {
        return nextFlushNanos;
    }
}
