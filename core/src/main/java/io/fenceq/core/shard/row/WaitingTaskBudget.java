package io.fenceq.core.shard.row;

import static com.google.common.base.Preconditions.checkState;

import io.fenceq.core.environment.BrokerOptions;
import java.util.function.IntSupplier;

/** Limits the memory of one owner's {@link CombinedTasks} that await their first lease. They borrow it from the lease budget. */
public final class WaitingTaskBudget {
    /** The heap size of a lease of weight 1. */
    private static final int BYTES_PER_LEASE = 1_536;

    /** With the default options, this is three quarters of the lease budget. */
    private static final int MAX_BYTES_PER_CACHE_BYTE = 3;

    private final long maxBytes;
    private final int maxLeaseWeight;
    private final IntSupplier leaseWeight;
    private long usedBytes;

    /** {@code leaseWeight} gives the weight of the owner's leases. */
    public WaitingTaskBudget(BrokerOptions options, IntSupplier leaseWeight) {
        this.leaseWeight = leaseWeight;
        maxBytes = MAX_BYTES_PER_CACHE_BYTE * options.cacheBytes();
        maxLeaseWeight = options.maxLeases();
    }

    public boolean hasCapacity(long byteCount) {
        return byteCount == 0 || (usedBytes + byteCount <= maxBytes && byteCount <= countFreeLeaseBytes());
    }

    /** Returns whether leases have taken memory that waiting tasks must return. */
    boolean isExceeded() {
        return countFreeLeaseBytes() < 0;
    }

    void addBytes(int delta) {
        usedBytes += delta;
        checkState(usedBytes >= 0, "the waiting tasks have usedBytes=%s", usedBytes);
    }

    private long countFreeLeaseBytes() {
        return (long) BYTES_PER_LEASE * (maxLeaseWeight - leaseWeight.getAsInt()) - usedBytes;
    }
}
