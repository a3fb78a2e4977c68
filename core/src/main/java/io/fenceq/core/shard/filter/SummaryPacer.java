package io.fenceq.core.shard.filter;

import static io.fenceq.core.common.Context.SECOND;

/** Limits the bytes of the key summaries that one owner writes, or reads, however many shards have one. */
public final class SummaryPacer {
    private static final long BYTES_PER_SECOND = 4 << 20;
    private static final long MAX_BURST_NANOS = SECOND;

    /** The size of a summary is unknown until its transfer ends. */
    private static final int MAX_PENDING_TRANSFERS = 4;

    private long idleNanos = Long.MIN_VALUE;
    private int pendingCount;

    public boolean hasCapacity(long nowNanos) {
        return pendingCount < MAX_PENDING_TRANSFERS && idleNanos <= nowNanos + MAX_BURST_NANOS;
    }

    public void recordBytes(long nowNanos, int byteCount) {
        idleNanos = Math.max(idleNanos, nowNanos) + byteCount * SECOND / BYTES_PER_SECOND;
    }

    void beginTransfer() {
        pendingCount++;
    }

    void endTransfer(long nowNanos, int byteCount) {
        pendingCount--;
        recordBytes(nowNanos, byteCount);
    }
}
