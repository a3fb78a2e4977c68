package io.fenceq.store.raft.state;

import java.time.Duration;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Sets the rate at which flushes and compactions write. Unlimited, they take several cores and the disk for seconds, on
 * all replicas at once. The rate rises with their backlog, so it stalls no write. See journal/background-io.md.
 */
final class WriteRateController {
    static final long MIN_BYTES_PER_SECOND = 48 << 20;

    private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);
    private static final int SECONDS_PER_COMPACTION_BACKLOG = 60;

    /** Each further file in level 0 doubles the rate. Compaction starts at 8, and RocksDB delays writes at 20. */
    private static final int MAX_NORMAL_LEVEL_0_FILE_COUNT = 11;

    private static final int MAX_DOUBLINGS = 8;

    private final RowDatabase database;

    WriteRateController(RowDatabase database) {
        this.database = database;
    }

    /** A memtable gets a second for its flush, unless a second one is waiting. RocksDB delays writes at three. */
    static long computeBytesPerSecond(
            long unflushedBytes, long unflushedMemtableCount, long pendingCompactionBytes, int level0FileCount) {
        long compactionRate = MIN_BYTES_PER_SECOND + pendingCompactionBytes / SECONDS_PER_COMPACTION_BACKLOG;
        int doublingCount = Math.max(0, Math.min(level0FileCount - MAX_NORMAL_LEVEL_0_FILE_COUNT, MAX_DOUBLINGS));
        if (unflushedMemtableCount > 1) doublingCount = MAX_DOUBLINGS;
        return unflushedBytes + (compactionRate << doublingCount);
    }

    /** Returns the delay before the next call. */
    Duration adjustRate() throws RocksDBException {
        RocksDB rocksDb = database.getRocksDb();
        int level0FileCount = 0;
        long memtableCount = 0;
        for (RowFamily family : RowFamily.values()) {
            String fileCount = rocksDb.getProperty(database.getHandle(family), "rocksdb.num-files-at-level0");
            level0FileCount = Math.max(level0FileCount, Integer.parseInt(fileCount));
            memtableCount = Math.max(
                    memtableCount,
                    rocksDb.getLongProperty(database.getHandle(family), "rocksdb.num-immutable-mem-table"));
        }
        long unflushedBytes = rocksDb.getAggregatedLongProperty("rocksdb.cur-size-all-mem-tables")
                - rocksDb.getAggregatedLongProperty("rocksdb.cur-size-active-mem-table");
        long pendingBytes = rocksDb.getAggregatedLongProperty("rocksdb.estimate-pending-compaction-bytes");
        database.setWriteRate(
                computeBytesPerSecond(Math.max(0, unflushedBytes), memtableCount, pendingBytes, level0FileCount));
        return CHECK_INTERVAL;
    }
}
