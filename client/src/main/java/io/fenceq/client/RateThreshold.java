package io.fenceq.client;

/** Tells whether the rate of some events has reached a threshold in the latest complete window. */
final class RateThreshold {
    /** Long enough that a burst, or a random cluster of events at half the threshold, does not reach it. */
    static final long WINDOW_MILLIS = 50;

    private final int minEventsPerMillisecond;
    private long windowStartMillis;
    private long windowEventCount;
    private boolean isReached;

    RateThreshold(int minEventsPerMillisecond, long nowMillis) {
        this.minEventsPerMillisecond = minEventsPerMillisecond;
        this.windowStartMillis = nowMillis;
    }

    /** Counts {@code eventCount} events, and returns whether the threshold is reached. */
    boolean recordEvents(int eventCount, long nowMillis) {
        long elapsedMillis = nowMillis - windowStartMillis;
        if (elapsedMillis >= WINDOW_MILLIS) {
            isReached = windowEventCount >= minEventsPerMillisecond * elapsedMillis;
            windowStartMillis = nowMillis;
            windowEventCount = 0;
        }
        windowEventCount += eventCount;
        return isReached;
    }
}
