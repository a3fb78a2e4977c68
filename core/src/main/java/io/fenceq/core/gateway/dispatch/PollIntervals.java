package io.fenceq.core.gateway.dispatch;

import com.google.common.cache.CacheBuilder;
import java.util.List;
import java.util.Map;

/** Measures the interval between polls whose pool has expired in between. All gateways of a broker share it, on any thread. */
public final class PollIntervals {
    private static final int MAX_POOL_COUNT = 10_000;

    /** A collision only makes a pool stay longer. */
    private final Map<Integer, Long> lastPollNanosBySelectorsHash = CacheBuilder.newBuilder()
            .maximumSize(MAX_POOL_COUNT)
            .<Integer, Long>build()
            .asMap();

    void recordExpiry(List<String> selectors, long lastPollClockNanos) {
        lastPollNanosBySelectorsHash.put(selectors.hashCode(), lastPollClockNanos);
    }

    /** Returns the time since the last poll of an expired pool of {@code selectors}, once, or 0 if there is none. */
    long takeIntervalNanos(List<String> selectors, long clockNanos) {
        Long lastPollNanos = lastPollNanosBySelectorsHash.remove(selectors.hashCode());
        return lastPollNanos == null ? 0 : clockNanos - lastPollNanos;
    }
}
