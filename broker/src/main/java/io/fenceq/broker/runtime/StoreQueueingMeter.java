package io.fenceq.broker.runtime;

import com.google.common.math.Quantiles;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Measures how much longer a typical write takes than the fastest one to its store group. That excess shows contention
 * for CPUs or for the network, and does not depend on the store's distance.
 */
public final class StoreQueueingMeter {
    static final long PERIOD_NANOS = 500_000_000;

    private final Map<Integer, List<Long>> latenciesByGroup = new HashMap<>();
    private long periodStartNanos;
    private volatile long queueingNanos;

    /** May be called on any thread. */
    synchronized void recordWrite(int group, long startNanos, long endNanos) {
        latenciesByGroup.computeIfAbsent(group, unused -> new ArrayList<>()).add(endNanos - startNanos);
        if (endNanos - periodStartNanos < PERIOD_NANOS) return;
        periodStartNanos = endNanos;
        List<Long> excesses = new ArrayList<>();
        for (List<Long> latencies : latenciesByGroup.values()) {
            long minNanos = latencies.stream().min(Long::compare).orElseThrow();
            for (long nanos : latencies) excesses.add(nanos - minNanos);
        }
        latenciesByGroup.clear();
        queueingNanos = (long) Quantiles.median().compute(excesses);
    }

    /** Returns the median excess of the last period. May be called on any thread. */
    public long getQueueingNanos() {
        return queueingNanos;
    }
}
