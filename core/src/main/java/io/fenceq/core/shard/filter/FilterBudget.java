package io.fenceq.core.shard.filter;

import static com.google.common.base.Preconditions.checkState;
import static io.fenceq.core.common.Context.MILLISECOND;

import org.jspecify.annotations.Nullable;

/** The memory of the filters of one owner's shards, and the pace at which they load. */
public final class FilterBudget {
    /** A step takes the owner's thread for a fraction of this time. */
    private static final long STEP_INTERVAL_NANOS = 2 * MILLISECOND;

    private final long maxBytes;
    private long usedBytes;
    private long nextStepNanos;

    public FilterBudget(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** A filter gets at most half of the free memory, so repeated loads even out the shares of busy shards. */
    long getAvailableBytes() {
        return Math.min((maxBytes - usedBytes) / 2, BloomFilter.MAX_BYTES);
    }

    BloomFilter createFilter(long byteCount) {
        checkState(byteCount <= getAvailableBytes(), "byteCount=%s exceeds the budget of the filters", byteCount);
        var filter = new BloomFilter(byteCount);
        usedBytes += filter.getByteCount();
        return filter;
    }

    /** For filters that are decoded instead of created. Returns false if the budget has no room. */
    boolean tryReserveBytes(long byteCount) {
        if (byteCount > getAvailableBytes()) return false;
        usedBytes += byteCount;
        return true;
    }

    void releaseBytes(long byteCount) {
        usedBytes -= byteCount;
    }

    void releaseFilter(@Nullable BloomFilter filter) {
        if (filter != null) usedBytes -= filter.getByteCount();
    }

    /** Returns the time at which the caller may take one step of a load. */
    long reserveStep(long nowNanos) {
        long stepNanos = Math.max(nowNanos, nextStepNanos);
        nextStepNanos = stepNanos + STEP_INTERVAL_NANOS;
        return stepNanos;
    }
}
