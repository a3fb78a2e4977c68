package io.fenceq.store.raft.consensus.log;

import io.fenceq.store.raft.consensus.disk.Disk;

/**
 * Settings that only tests change.
 *
 * @param segmentBytes the size of a preallocated log segment
 * @param snapshotIntervalBytes the log bytes between two truncations; the log keeps one to two such intervals
 * @param recentEntryBytes the limit on the {@link RecentEntries}
 * @param compressesAlways compresses log entries at any throughput, which costs latency; see journal/log-encoding.md
 */
public record Tuning(
        Disk disk, int segmentBytes, long snapshotIntervalBytes, long recentEntryBytes, boolean compressesAlways) {
    private static final int SEGMENT_BYTES = 32 << 20;
    private static final long SNAPSHOT_INTERVAL_BYTES_PER_NODE = 256 << 20;

    /** These entries survive each collection. Beyond the survivor space, they would soon cause a full one. */
    private static final long RECENT_ENTRY_BYTES_PER_NODE = 8 << 20;

    /** The groups share the interval, so that a node's disk use and restart time do not grow with their number. */
    public static Tuning createDefaults(Disk disk, int groupCount) {
        return new Tuning(
                disk,
                SEGMENT_BYTES,
                Math.max(SNAPSHOT_INTERVAL_BYTES_PER_NODE / groupCount, 2L * SEGMENT_BYTES),
                RECENT_ENTRY_BYTES_PER_NODE / groupCount,
                /* compressesAlways= */ false);
    }
}
