package io.fenceq.store.raft.consensus.commit;

import java.util.concurrent.TimeUnit;

/**
 * The minimum time between two log entries. It is short for latency, and grows with a throughput at which CPU is the limit.
 * See journal/commit-path.md and journal/log-encoding.md.
 */
final class EntryInterval {
    static final long SHORT_NANOS = TimeUnit.MICROSECONDS.toNanos(200);
    static final long LONG_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    static final long MAX_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** Above this throughput, the interval starts at {@link #LONG_NANOS} and is proportional to it. */
    private static final double HIGH_BYTES_PER_NANOSECOND = 0.064;

    private final int groupCount;
    private final long shortNanos;
    private long periodStartNanos;
    private long periodBytes;

    /** An estimate for all groups of the node, from the last period. */
    private double bytesPerNanosecond;

    /** The {@code groupCount} groups of a node share its disk, and so its rate of entries. */
    EntryInterval(int groupCount, long nowNanos) {
        this.groupCount = groupCount;
        shortNanos = Math.min(LONG_NANOS, groupCount * SHORT_NANOS);
        periodStartNanos = nowNanos;
    }

    boolean isThroughputHigh() {
        return bytesPerNanosecond > HIGH_BYTES_PER_NANOSECOND;
    }

    /** Returns the time that must pass before the next entry. */
    long recordEntry(int entryBytes, long nowNanos) {
        periodBytes += entryBytes;
        long elapsedNanos = nowNanos - periodStartNanos;
        if (elapsedNanos >= PERIOD_NANOS) {
            bytesPerNanosecond = (double) groupCount * periodBytes / elapsedNanos;
            periodStartNanos = nowNanos;
            periodBytes = 0;
        }
        if (!isThroughputHigh()) return shortNanos;
        return Math.min(MAX_NANOS, Math.round(LONG_NANOS * bytesPerNanosecond / HIGH_BYTES_PER_NANOSECOND));
    }
}
