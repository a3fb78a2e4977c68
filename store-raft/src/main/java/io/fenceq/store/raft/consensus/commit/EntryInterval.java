package io.fenceq.store.raft.consensus.commit;

import com.google.common.primitives.Longs;
import java.util.concurrent.TimeUnit;

/**
 * The minimum time between two log entries. It is short for latency, and grows with the throughput, so that the fixed cost of
 * an entry stays in proportion to its content. See journal/entry-cost.md.
 */
final class EntryInterval {
    static final long SHORT_NANOS = TimeUnit.MICROSECONDS.toNanos(200);
    static final long LONG_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    static final long MAX_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** The interval is proportional to the node's throughput, and is {@link #LONG_NANOS} at this one. */
    private static final double BYTES_PER_NANOSECOND_AT_LONG_INTERVAL = 0.032;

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
        long intervalNanos = Math.round(LONG_NANOS * bytesPerNanosecond / BYTES_PER_NANOSECOND_AT_LONG_INTERVAL);
        return Longs.constrainToRange(intervalNanos, shortNanos, MAX_NANOS);
    }
}
