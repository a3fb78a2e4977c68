package io.fenceq.verification.history;

/** Relates durations that a server measures to the checker's clock. */
public final class ServerTime {
    /** Allows for servers that count whole milliseconds. */
    private static final long ROUNDING_TOLERANCE_NANOS = 3_000_000;

    /** Allows for a server's clock that runs 1% faster than the checker's. */
    private static final long MIN_NANOS_PER_SERVER_MILLI = 990_000;

    private ServerTime() {}

    /** Returns the earliest time at which a server's timer of {@code millis}, set after {@code nanos}, can fire. */
    public static long addMillis(long nanos, long millis) {
        return nanos + millis * MIN_NANOS_PER_SERVER_MILLI - ROUNDING_TOLERANCE_NANOS;
    }
}
