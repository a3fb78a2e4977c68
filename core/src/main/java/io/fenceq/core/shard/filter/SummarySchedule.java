package io.fenceq.core.shard.filter;

import static io.fenceq.core.common.Context.SECOND;

import com.google.common.primitives.Longs;

/**
 * Spaces the writes, or the reads, of a key summary. Most keys move right after a split, so the interval is a quarter of the time
 * since the first use.
 */
public final class SummarySchedule {
    private static final long MAX_INTERVAL_NANOS = 300 * SECOND;

    private final long minIntervalNanos;
    private long firstNanos;
    private long lastNanos;
    private long nextNanos = Long.MIN_VALUE;
    private boolean isStarted;

    public SummarySchedule(long minIntervalNanos) {
        this.minIntervalNanos = minIntervalNanos;
    }

    public boolean isDue(long nowNanos) {
        return nowNanos >= nextNanos;
    }

    /** Returns to the shortest interval, for a further split. */
    public void restart() {
        if (isStarted) nextNanos = lastNanos + minIntervalNanos;
        isStarted = false;
    }

    public void recordUse(long nowNanos) {
        if (!isStarted) firstNanos = nowNanos;
        isStarted = true;
        lastNanos = nowNanos;
        nextNanos =
                nowNanos + Longs.constrainToRange((nowNanos - firstNanos) / 4, minIntervalNanos, MAX_INTERVAL_NANOS);
    }
}
