package io.fenceq.core.shard.partition;

import io.fenceq.core.environment.Preloadable;
import io.fenceq.core.metrics.CoreMetrics.Counter;
import io.fenceq.core.shard.storage.ShardStorage;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.function.Predicate;

/**
 * Keeps the last part of the store's disk for the work that frees space. While the space is critical, a shard starts no attempt that
 * is known to add data: none in a group with a change feed, and none in a queue whose attempts have just done so. Running attempts can
 * still end, because a refused outcome would make their tasks run again.
 */
public final class DiskReserve implements Preloadable {
    /** About the size of the rows, other than the body, that the end of an attempt deletes. */
    private static final int FREED_OVERHEAD_BYTES = 128;

    private final ShardStorage storage;
    private final Predicate<QueuePartition> hasFeed;
    private final LongSet growingQueueIds = new LongOpenHashSet(0);

    DiskReserve(ShardStorage storage, Predicate<QueuePartition> hasFeed) {
        this.storage = storage;
        this.hasFeed = hasFeed;
    }

    /** Call before an attempt replaces a body of {@code freedBytes} by a result or a next step of {@code addedBytes}. */
    public void recordOutcome(long queueId, int freedBytes, int addedBytes) {
        if (addedBytes > freedBytes + FREED_OVERHEAD_BYTES && storage.tenure.isStoreSpaceCritical())
            growingQueueIds.add(queueId);
    }

    @Override
    public int preloadMemory() {
        return growingQueueIds.size();
    }

    boolean admitLease(QueuePartition partition) {
        boolean isGrowing = !growingQueueIds.isEmpty() && growingQueueIds.contains(partition.getQueueId());
        if (!isGrowing && !hasFeed.test(partition)) return true;
        if (!storage.tenure.isStoreSpaceCritical()) {
            growingQueueIds.remove(partition.getQueueId());
            return true;
        }
        storage.context.metrics.increment(Counter.DISK_DEFERRED_LEASES);
        return false;
    }
}
