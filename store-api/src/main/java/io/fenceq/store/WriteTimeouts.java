package io.fenceq.store;

/**
 * Fault injection: a fraction of the write requests ends with an unknown outcome after {@code timeoutMillis}. One third
 * of them is applied at once, one third never, and one third up to {@link #MAX_LATENESS_MILLIS} after the timeout.
 *
 * <p>It exercises the lease protocol against a real store. It is off by default because it adds latency; turn it on
 * for tests and benchmarks only. See journal/transport.md.
 *
 * @param rate from 0 to 1
 */
public record WriteTimeouts(double rate, long timeoutMillis) {
    public static final WriteTimeouts NONE = new WriteTimeouts(0, 0);
    public static final long MAX_LATENESS_MILLIS = 2_000;
    private static final long MAX_TIMEOUT_MILLIS = 60_000;

    public WriteTimeouts {
        if (!(rate >= 0 && rate <= 1)) {
            throw new IllegalArgumentException("the store timeout rate must be 0 to 1: " + rate);
        }
        if (timeoutMillis < 0 || timeoutMillis > MAX_TIMEOUT_MILLIS) {
            throw new IllegalArgumentException(
                    "the store timeout must be 0 to " + MAX_TIMEOUT_MILLIS + " ms: " + timeoutMillis);
        }
    }
}
