package io.fenceq.store.raft.consensus.commit;

import java.util.concurrent.TimeUnit;

/**
 * The minimum time between two log entries. It is short for latency, and longer at a throughput at which CPU is the limit.
 * See journal/commit-path.md.
 */
final class EntryInterval {
    static final long SHORT_NANOS = TimeUnit.MICROSECONDS.toNanos(200);
    static final long LONG_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final double HIGH_BYTES_PER_NANOSECOND = 0.064;

    private final long shortNanos;
    private long periodStartNanos;
    private long periodBytes;
    private boolean isThroughputHigh;

    /** The {@code groupCount} groups of a node share its disk, and so its rate of entries. */
    EntryInterval(int groupCount, long nowNanos) {
        shortNanos = Math.min(LONG_NANOS, groupCount * SHORT_NANOS);
        periodStartNanos = nowNanos;
    }

    boolean isThroughputHigh() {
        return isThroughputHigh;
    }

    /** Returns the time that must pass before the next entry. */
    long recordEntry(int entryBytes, long nowNanos) {
        periodBytes += entryBytes;
        long elapsedNanos = nowNanos - periodStartNanos;
        if (elapsedNanos >= PERIOD_NANOS) {
            isThroughputHigh = periodBytes > HIGH_BYTES_PER_NANOSECOND * elapsedNanos;
            periodStartNanos = nowNanos;
            periodBytes = 0;
        }
        return isThroughputHigh ? LONG_NANOS : shortNanos;
    }
}
