package io.fenceq.store.raft.consensus;

/**
 * Sizes that only tests change.
 *
 * @param segmentBytes the size of a preallocated log segment
 * @param snapshotIntervalBytes the log bytes between two truncations; the log keeps one to two such intervals
 */
record Tuning(Disk disk, int segmentBytes, long snapshotIntervalBytes) {
    static final Tuning DEFAULTS = new Tuning(SlowDisk.createConfiguredDisk(), 32 << 20, 256 << 20);

    /** The log that a leader keeps for a follower that is down or behind. */
    long getMaxBytesForLaggingFollower() {
        return 8 * snapshotIntervalBytes;
    }

    /** The log that a leader keeps while a follower copies a checkpoint, which is useless without the log after it. */
    long getMaxBytesForCheckpointCopy() {
        return 64 * snapshotIntervalBytes;
    }
}
