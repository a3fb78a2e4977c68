package io.fenceq.store.raft.state;

import java.util.ArrayList;
import java.util.List;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.IndexType;
import org.rocksdb.RateLimiter;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileManager;

/** RocksDB's settings, and the owner of their native objects. journal/row-storage.md gives the measurements. */
final class DatabaseOptions implements AutoCloseable {
    private static final int FILTER_BITS_PER_KEY = 10;

    /** A smaller value costs less to rewrite a few times than to read with a system call of its own. */
    private static final int MIN_BLOB_BYTES = 768;

    // An fsync of the Raft log waits for all that the disk has queued, so table files are written and deleted in small
    // steps. See journal/background-io.md.
    private static final int WRITE_CHUNK_BYTES = 256 << 10;
    private static final long RATE_REFILL_PERIOD_MICROS = 5_000;
    private static final long DELETE_CHUNK_BYTES = 2 << 20;
    private static final int DELETE_RATE_FACTOR = 4;

    /** While the files that await deletion exceed this share of all table files, further ones are deleted at once. */
    private static final double MAX_TRASH_RATIO = 0.5;

    private final List<AbstractNativeReference> nativeObjects = new ArrayList<>();
    private final StorageResources resources;
    private final RateLimiter rateLimiter;
    private final SstFileManager fileManager;

    DatabaseOptions(StorageResources resources) throws RocksDBException {
        this.resources = resources;
        rateLimiter = register(new RateLimiter(WriteRateController.MIN_BYTES_PER_SECOND, RATE_REFILL_PERIOD_MICROS));
        fileManager = register(new SstFileManager(
                Env.getDefault(),
                /* logger= */ null,
                DELETE_RATE_FACTOR * WriteRateController.MIN_BYTES_PER_SECOND,
                MAX_TRASH_RATIO,
                DELETE_CHUNK_BYTES));
    }

    /** Limits the writing of table files, and in proportion their deletion. */
    void setWriteRate(long bytesPerSecond) {
        rateLimiter.setBytesPerSecond(bytesPerSecond);
        fileManager.setDeleteRateBytesPerSecond(DELETE_RATE_FACTOR * bytesPerSecond);
    }

    DBOptions createDatabaseOptions(boolean isNew) {
        return register(new DBOptions())
                .setCreateIfMissing(isNew)
                .setCreateMissingColumnFamilies(isNew)
                // Without a write-ahead log, only this keeps the column families at one applied index.
                .setAtomicFlush(true)
                // The Raft log holds whatever is not flushed, so a stop is as quick as a crash and recovers like one.
                .setAvoidFlushDuringShutdown(true)
                // An I/O error stops the replica.
                .setMaxBgErrorResumeCount(0)
                .setWriteBufferManager(resources.getMemtableBudget())
                // One thread writes, and the serial path inserts sorted keys fastest.
                .setAllowConcurrentMemtableWrite(false)
                .setMaxBackgroundJobs(6)
                // One thread cannot merge level 0 as fast as a backlog grows, and the base level then grows without
                // limit.
                .setMaxSubcompactions(3)
                .setWritableFileMaxBufferSize(WRITE_CHUNK_BYTES)
                .setBytesPerSync(WRITE_CHUNK_BYTES)
                // Each chunk waits for the write-back of the previous one.
                .setStrictBytesPerSync(true)
                .setRateLimiter(rateLimiter)
                .setSstFileManager(fileManager)
                // Readers run on event loops, which must not delete files.
                .setAvoidUnnecessaryBlockingIO(true)
                .setMaxLogFileSize(4 << 20)
                .setKeepLogFileNum(4)
                .setMaxManifestFileSize(16 << 20);
    }

    ColumnFamilyOptions createMetadataOptions() {
        return createCommonOptions()
                .setTableFormatConfig(new BlockBasedTableConfig().setBlockCache(resources.getCache()));
    }

    ColumnFamilyOptions createRowOptions(RowFamily family) {
        // A drain reads one unscanned row per task, and whole filters halve that cost. They stay outside the cache,
        // because
        // one that exceeds a cache shard is read again by every Get. They are small without those of the last level.
        boolean hasWholeFilters = family == RowFamily.UNSCANNED;
        BlockBasedTableConfig table = new BlockBasedTableConfig()
                .setBlockCache(resources.getCache())
                .setFilterPolicy(register(new BloomFilter(FILTER_BITS_PER_KEY)))
                .setIndexType(IndexType.kTwoLevelIndexSearch)
                .setPartitionFilters(!hasWholeFilters)
                .setCacheIndexAndFilterBlocks(!hasWholeFilters)
                .setCacheIndexAndFilterBlocksWithHighPriority(true)
                .setPinTopLevelIndexAndFilter(true)
                .setPinL0FilterAndIndexBlocksInCache(true);
        return createCommonOptions()
                .setTableFormatConfig(table)
                // Compactions then move only references to payloads.
                .setEnableBlobFiles(family == RowFamily.SCANNED)
                .setMinBlobSize(MIN_BLOB_BYTES)
                // Only the lookups of retained rows mostly miss.
                .setOptimizeFiltersForHits(family != RowFamily.RETAINED)
                .setMemtableWholeKeyFiltering(true)
                // Most inserts are of scanned rows, which are rarely read by key, and a filter costs each a cache miss.
                .setMemtablePrefixBloomSizeRatio(family == RowFamily.SCANNED ? 0 : 0.02)
                // Compaction rewrites all of the base level, so it waits for about as much new data as that level
                // holds.
                .setLevel0FileNumCompactionTrigger(8)
                .setMaxBytesForLevelBase(8 * resources.getMemtableBytes());
    }

    private ColumnFamilyOptions createCommonOptions() {
        return register(new ColumnFamilyOptions())
                .setCompressionType(CompressionType.NO_COMPRESSION)
                .setWriteBufferSize(resources.getMemtableBytes())
                .setMaxWriteBufferNumber(4);
    }

    private <T extends AbstractNativeReference> T register(T nativeObject) {
        nativeObjects.add(nativeObject);
        return nativeObject;
    }

    @Override
    public void close() {
        nativeObjects.forEach(AbstractNativeReference::close);
    }
}
