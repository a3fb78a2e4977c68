package io.fenceq.store.raft.rpc;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryUsage;
import java.util.function.Supplier;

/**
 * Estimates how long this broker may pause without having failed. The removal of a busy broker moves its shards twice, and
 * overloads the others meanwhile. So a broker that has been late, or that is about to run a full garbage collection, asks for
 * a longer timeout, and all others keep the short one. See journal/peak.md.
 */
public final class PauseForecast {
    /** A longer delay was a failure, and predicts nothing. */
    private static final int MAX_EXTRA_TIMEOUT_MILLIS = 3_000;

    /** With 500,000 queues, a full collection took 0.3 to 1 s. */
    private static final int FULL_COLLECTION_MILLIS = 1_000;

    /** A delay counts until the end of the next period. */
    private static final long PERIOD_MILLIS = 10_000;

    /** The shortest timeout covers six times this delay. */
    private static final long TOLERATED_DELAY_MILLIS = 60;

    /** A heartbeat meets only a part of a pause, and an overload's pauses vary. */
    private static final int DELAY_FACTOR = 6;

    /** A full collection is due once the old generation has no space for this many of the recent promotions. */
    private static final int MIN_FREE_PROMOTIONS = 3;

    private final Supplier<MemoryUsage> oldGeneration;
    private boolean hasSentHeartbeat;
    private long lastHeartbeatMillis;
    private long periodStartMillis;
    private long maxDelayMillis;
    private long previousMaxDelayMillis;
    private long oldBytes;

    /** The growth of the old generation in a recent young collection. It rises at once, and falls gradually. */
    private long promotedBytes;

    private boolean isFullCollectionDue;

    public PauseForecast(Supplier<MemoryUsage> oldGeneration) {
        this.oldGeneration = oldGeneration;
        oldBytes = oldGeneration.get().getUsed();
    }

    /** Other collectors than the parallel one avoid full collections, so their old generation counts as unlimited. */
    public static Supplier<MemoryUsage> findOldGeneration() {
        for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
            if (pool.getName().equals("PS Old Gen")) return pool::getUsage;
        }
        return () -> new MemoryUsage(0, 0, 0, Long.MAX_VALUE);
    }

    /** The heartbeat at {@code nowMillis} was due at most {@code intervalMillis} after the previous one. */
    public void recordHeartbeat(long nowMillis, long intervalMillis) {
        if (!hasSentHeartbeat || nowMillis - periodStartMillis >= PERIOD_MILLIS) {
            periodStartMillis = nowMillis;
            previousMaxDelayMillis = maxDelayMillis;
            maxDelayMillis = 0;
        }
        long delayMillis = hasSentHeartbeat ? nowMillis - lastHeartbeatMillis - intervalMillis : 0;
        if (delayMillis <= MAX_EXTRA_TIMEOUT_MILLIS) maxDelayMillis = Math.max(maxDelayMillis, delayMillis);
        hasSentHeartbeat = true;
        lastHeartbeatMillis = nowMillis;

        MemoryUsage usage = oldGeneration.get();
        if (usage.getUsed() > oldBytes) promotedBytes = Math.max(usage.getUsed() - oldBytes, promotedBytes * 3 / 4);
        oldBytes = usage.getUsed();
        isFullCollectionDue = usage.getMax() - oldBytes < MIN_FREE_PROMOTIONS * promotedBytes;
    }

    public int getExtraTimeoutMillis() {
        long excessMillis = Math.max(0, Math.max(maxDelayMillis, previousMaxDelayMillis) - TOLERATED_DELAY_MILLIS);
        return (int) Math.min(
                MAX_EXTRA_TIMEOUT_MILLIS,
                DELAY_FACTOR * excessMillis + (isFullCollectionDue ? FULL_COLLECTION_MILLIS : 0));
    }
}
