package io.fenceq.core.shard.partition;

import io.fenceq.core.lease.Tenure;

/**
 * Tells a purge whether one of its tasks has moved between the partition's state indexes, where a scan of one index after
 * the other could miss it. It is only in memory, so a new tenure reports a move.
 */
public final class MoveTracker {
    private long maxSnapshotId;
    private long moveId;

    /**
     * Returns an unused task ID that was allocated after the latest move of a task that entered the queue before {@code
     * snapshotId}. It stays the same until the next such move, or the next purge.
     */
    public long getMoveId(long snapshotId, Tenure tenure) {
        if (moveId == 0 || snapshotId > maxSnapshotId) moveId = tenure.allocateTaskId();
        maxSnapshotId = Math.max(maxSnapshotId, snapshotId);
        return moveId;
    }

    public void recordMove(long entryId) {
        if (entryId < maxSnapshotId) moveId = 0;
    }
}
