package io.fenceq.core.shard.partition;

import static io.fenceq.core.common.Context.MILLISECOND;

import io.fenceq.core.common.Context;
import io.fenceq.core.common.Timers;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;

/**
 * Limits the resident partitions that one owner has in memory. Above three quarters of the limit it releases idle ones,
 * above the limit it evicts others that are not in use, oldest first, and below half of the limit it loads those again.
 * Released partitions stay in the rest of the limit, which spares their next task the reads. See journal/peak.md.
 */
final class PartitionBudget {
    private static final long CHECK_INTERVAL_NANOS = 100 * MILLISECOND;
    private static final int PARTITIONS_PER_CHECK = 512;
    /** Keeps evictions ahead of additions, although most visited partitions may be in use. */
    private static final int VISITS_PER_ADDITION = 8;
    /** The newest partitions stay, up to this fraction of the limit, so that they get their turn although leases pin all others. */
    private static final int PROTECTED_FRACTION_DIVISOR = 8;

    private final ObjectLinkedOpenHashSet<QueuePartition> partitions = new ObjectLinkedOpenHashSet<>();

    /** Released partitions, oldest first. Each has one pin for being here. */
    private final ObjectLinkedOpenHashSet<QueuePartition> cachedPartitions = new ObjectLinkedOpenHashSet<>();

    private final EvictedQueues evictedQueues;
    private final Timers.Timer checkTimer;
    private final Timers.Timer trimTimer;
    private final int maxCount;
    private int excessAdditionCount;
    private long additionCount;

    PartitionBudget(Context context, EvictedQueues evictedQueues) {
        this.evictedQueues = evictedQueues;
        maxCount = context.options.getMaxPartitions();
        checkTimer = context.timers.create(this::checkPartitions);
        // Only timers evict, so a partition never leaves memory while an operation runs.
        trimTimer = context.timers.create(() -> trimPartitions(VISITS_PER_ADDITION * excessAdditionCount));
    }

    /** {@code partition} has the pin of its residence. */
    void addPartition(QueuePartition partition) {
        partitions.add(partition);
        if (cachedPartitions.remove(partition)) partition.getStorage().rows.unpin(partition);
        else if (partitions.size() + cachedPartitions.size() > maxCount && !cachedPartitions.isEmpty()) {
            QueuePartition oldest = cachedPartitions.removeFirst();
            oldest.getStorage().rows.unpin(oldest);
        }
        partition.additionNumber = ++additionCount;
        if (!isNearlyFull()) return;
        checkTimer.scheduleWithin(CHECK_INTERVAL_NANOS);
        excessAdditionCount++;
        trimTimer.scheduleWithin(0);
    }

    void removePartition(QueuePartition partition) {
        partitions.remove(partition);
    }

    /** Call it for a partition that has just been released, and is still pinned. Returns whether it stays in memory. */
    boolean cacheIfUseful(QueuePartition partition) {
        // The partitions of a wide group are too many to fit, and have the IdlePartitionCache.
        if (!partition.exists()
                || partition.getPartitionCount() > 1
                || partition.hasRateLimit()
                || partitions.size() + cachedPartitions.size() >= maxCount) return false;
        partition.getStorage().rows.pin(partition);
        cachedPartitions.add(partition);
        return true;
    }

    /** Call it when {@code partition} leaves memory. */
    void forgetPartition(QueuePartition partition) {
        cachedPartitions.remove(partition);
    }

    boolean isExceeded() {
        return partitions.size() > maxCount;
    }

    private boolean isNearlyFull() {
        return partitions.size() > maxCount - maxCount / 4;
    }

    private void checkPartitions() {
        trimPartitions(PARTITIONS_PER_CHECK);
        evictedQueues.loadPartitions(Math.min(PARTITIONS_PER_CHECK, maxCount / 2 - partitions.size()));
        if (isNearlyFull() || !evictedQueues.getQueues().isEmpty()) checkTimer.scheduleWithin(CHECK_INTERVAL_NANOS);
    }

    private void trimPartitions(int maxVisitCount) {
        excessAdditionCount = 0;
        for (int count = Math.min(maxVisitCount, partitions.size()); count > 0 && isNearlyFull(); count--) {
            QueuePartition partition = partitions.first();
            partitions.addAndMoveToLast(partition);
            boolean isProtected = additionCount - partition.additionNumber < maxCount / PROTECTED_FRACTION_DIVISOR;
            if (partition.isIdle() || (isExceeded() && !isProtected)) partition.partitions.evictIfUnused(partition);
        }
    }
}
