package io.fenceq.core.gateway;

/** Measures by how much a client's frame took longer to arrive than the fastest one of its stream. */
final class StreamDelay {
    /** The client's clock may be slower than the broker's by one part in this many. */
    private static final double CLOCK_RATE_TOLERANCE_DIVISOR = 100;

    private final long acceptTimeMillis;
    private double minOffsetMillis = Double.POSITIVE_INFINITY;

    StreamDelay(long acceptTimeMillis) {
        this.acceptTimeMillis = acceptTimeMillis;
    }

    /** Returns the frame's delay, or 0 if it has no {@code clientTimeMillis}. */
    long recordFrame(long clientTimeMillis, long brokerTimeMillis) {
        if (clientTimeMillis == 0) return 0;
        // An SDK sends its first frame as soon as the stream is accepted.
        if (Double.isInfinite(minOffsetMillis))
            minOffsetMillis = computeOffsetMillis(clientTimeMillis, acceptTimeMillis);
        double offsetMillis = computeOffsetMillis(clientTimeMillis, brokerTimeMillis);
        minOffsetMillis = Math.min(minOffsetMillis, offsetMillis);
        return (long) (offsetMillis - minOffsetMillis);
    }

    private static double computeOffsetMillis(long clientTimeMillis, long brokerTimeMillis) {
        return (double) brokerTimeMillis * (1 - 1 / CLOCK_RATE_TOLERANCE_DIVISOR) - (double) clientTimeMillis;
    }
}
