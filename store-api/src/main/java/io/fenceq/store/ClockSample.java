package io.fenceq.store;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

/** A reading of a store's wall clock, which arrived at {@code receivedNanos} of {@link System#nanoTime}. */
public record ClockSample(long wallMillis, long receivedNanos) {
    public long getAgeMillis() {
        return NANOSECONDS.toMillis(System.nanoTime() - receivedNanos);
    }

    /** Returns the current time of the store's clock, without reading this process's wall clock. */
    public long estimateWallMillis() {
        return wallMillis + getAgeMillis();
    }
}
