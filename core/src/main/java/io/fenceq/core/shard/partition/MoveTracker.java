package io.fenceq.core.shard.partition;

import io.fenceq.core.environment.Preloadable;
import io.fenceq.core.lease.Tenure;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;

/**
 * Tells a purge whether one of its tasks has moved between a partition's state indexes, where a scan of one index after
 * the other could miss it. It belongs to the shard, because a partition can leave memory between two scans. A new tenure reports a move.
 */
public final class MoveTracker implements Preloadable {
    private static final int MAX_PURGED_PARTITIONS = 256;

    private static final class Purge {
        long maxSnapshotId;
        long moveId;
    }

    private final Long2ObjectLinkedOpenHashMap<Purge> purgesByQueueId = new Long2ObjectLinkedOpenHashMap<>(0);

    /**
     * Returns an unused task ID that was allocated after the latest move of a task that entered the queue before {@code
     * snapshotId}. It stays the same until the next such move, or the next purge.
     */
    public long getMoveId(long queueId, long snapshotId, Tenure tenure) {
        Purge purge = purgesByQueueId.getAndMoveToLast(queueId);
        if (purge == null) {
            if (purgesByQueueId.size() == MAX_PURGED_PARTITIONS) purgesByQueueId.removeFirst();
            purge = new Purge();
            purgesByQueueId.put(queueId, purge);
        }
        if (purge.moveId == 0 || snapshotId > purge.maxSnapshotId) purge.moveId = tenure.allocateTaskId();
        purge.maxSnapshotId = Math.max(purge.maxSnapshotId, snapshotId);
        return purge.moveId;
    }

    @Override
    public int preloadMemory() {
        return purgesByQueueId.size();
    }

    public void recordMove(long queueId, long entryId) {
        Purge purge = purgesByQueueId.isEmpty() ? null : purgesByQueueId.get(queueId);
        if (purge != null && entryId < purge.maxSnapshotId) purge.moveId = 0;
    }
}
