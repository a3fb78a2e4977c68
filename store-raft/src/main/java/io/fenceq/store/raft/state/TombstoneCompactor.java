package io.fenceq.store.raft.state;

import java.io.File;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.Range;
import org.rocksdb.RocksDBException;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;

/**
 * Compacts tombstones away where they cost something: in a range that slowed a scan, in a dropped slot, and in a column family that is
 * mostly deleted rows. RocksDB's own compactions start only when data is written, so they leave a drained backlog on disk.
 * It also merges small blob files, which RocksDB never does.
 */
final class TombstoneCompactor implements RowCursor.TombstoneListener, AutoCloseable {
    static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

    private static final int MAX_QUEUED_RANGES = 16;
    private static final int RECLAIMED_PER_REWRITTEN_BYTE = 3;
    /** Shards often move away to free the disk. Like an archive file, the blobs are then rewritten once a fifth of them has left. */
    private static final int REWRITTEN_PER_DROPPED_BYTE = 4;
    /** Limits these compactions to a third of the time. */
    private static final int DELAY_PER_COMPACTION_TIME = 2;

    /** With more blob files than this, plus one per {@link #MIN_MEAN_BLOB_FILE_BYTES}, they are merged. */
    private static final int MAX_SMALL_BLOB_FILES = 256;
    /** Also bounds what the merges rewrite per flush. */
    private static final long MIN_MEAN_BLOB_FILE_BYTES = 4 << 20;
    /** A merge frees its input only at its end, and all groups of a node may merge at once. */
    private static final int FREE_PER_MERGED_BYTE = 8;

    private final RowDatabase database;
    private final long minReclaimedBytes;
    private final BlockingQueue<KeyRange> slowRanges = new ArrayBlockingQueue<>(MAX_QUEUED_RANGES);
    private final CompactRangeOptions options = new CompactRangeOptions().setExclusiveManualCompaction(false);
    private final LongAdder compactionCount = new LongAdder();

    private final Supplier<List<Integer>> droppedSlotSource;
    private final BitSet compactedSlots = new BitSet();
    private boolean hasBlobsOfDroppedSlots;

    /** {@code droppedSlotSource} returns the slots whose rows the {@link ExpirySweeper} deletes. */
    TombstoneCompactor(RowDatabase database, long minReclaimedBytes, Supplier<List<Integer>> droppedSlotSource) {
        this.droppedSlotSource = droppedSlotSource;
        this.database = database;
        this.minReclaimedBytes = minReclaimedBytes;
    }

    @Override
    public void onManyTombstones(byte[] fromKey, byte[] toKey) {
        // A dropped range is reported again by its next scan.
        var unused = slowRanges.offer(new KeyRange(fromKey, toKey));
    }

    long getCompactionCount() {
        return compactionCount.sum();
    }

    /** Returns the delay before the next step. */
    Duration compactTombstones() throws RocksDBException {
        long startNanos = System.nanoTime();
        KeyRange range = slowRanges.poll();
        if (range != null && hasManyTombstones(range)) compactRange(RowFamily.SCANNED, range.fromKey(), range.toKey());
        for (RowFamily family : RowFamily.values()) {
            if (isMostlyDeleted(family)) compactRange(family, null, null);
        }
        if (compactDroppedSlots() && (hasMostlyDeletedBlobs() || needsBlobMerge())) rewriteBlobs();
        return CHECK_INTERVAL.plusNanos(DELAY_PER_COMPACTION_TIME * (System.nanoTime() - startNanos));
    }

    /** Makes a running compaction fail soon. */
    void cancelCompactions() {
        options.setCanceled(true);
    }

    /** Compacts the dropped slots that have no row left. Returns false if that has used up this step, so more garbage may follow. */
    private boolean compactDroppedSlots() throws RocksDBException {
        long deadlineNanos = System.nanoTime() + CHECK_INTERVAL.toNanos();
        for (int slot : droppedSlotSource.get()) {
            if (compactedSlots.get(slot)) continue;
            if (System.nanoTime() - deadlineNanos > 0) return false;
            var range = new KeyRange(RowFormat.encodeKey(slot), RowFormat.encodeUpperBound(slot));
            if (hasRows(range)) continue;
            for (RowFamily family : RowFamily.values()) {
                if (!hasTableFiles(family, range)) continue;
                compactRange(family, range.fromKey(), range.toKey());
                hasBlobsOfDroppedSlots |= family == RowFamily.SCANNED;
            }
            compactedSlots.set(slot);
        }
        return true;
    }

    private boolean hasRows(KeyRange range) throws RocksDBException {
        for (RowFamily family : RowFamily.values()) {
            try (RangeIterator rows = new RangeIterator(
                    database,
                    family,
                    range.fromKey(),
                    range.toKey(),
                    RangeIterator.NO_SKIP_LIMIT,
                    /* fillsCache= */ false)) {
                if (rows.hasRow()) return true;
            }
        }
        return false;
    }

    private boolean hasTableFiles(RowFamily family, KeyRange range) {
        try (var fromKey = new Slice(range.fromKey());
                var toKey = new Slice(range.toKey())) {
            return database.getRocksDb()
                            .getApproximateSizes(
                                    database.getHandle(family),
                                    List.of(new Range(fromKey, toKey)),
                                    SizeApproximationFlag.INCLUDE_FILES)[0]
                    > 0;
        }
    }

    private boolean hasManyTombstones(KeyRange range) throws RocksDBException {
        try (RangeIterator rows = new RangeIterator(
                database,
                RowFamily.SCANNED,
                range.fromKey(),
                range.toKey(),
                RowCursor.TOMBSTONE_REPORT_COUNT,
                /* fillsCache= */ false)) {
            return !rows.hasRow() && rows.hasReachedSkipLimit();
        }
    }

    /** With a tombstone for at least every second row, a full compaction rewrites at most one row per tombstone. */
    private boolean isMostlyDeleted(RowFamily family) throws RocksDBException {
        ColumnFamilyHandle handle = database.getHandle(family);
        long tableBytes = database.getRocksDb().getLongProperty(handle, "rocksdb.live-sst-files-size");
        if (tableBytes + database.measureBlobFileBytes(family) < minReclaimedBytes) return false;
        long entryCount = 0;
        long tombstoneCount = 0;
        for (LiveFileMetaData file : database.getRocksDb().getLiveFilesMetaData()) {
            if (Arrays.equals(file.columnFamilyName(), handle.getName())) {
                entryCount += file.numEntries();
                tombstoneCount += file.numDeletions();
            }
        }
        return tombstoneCount > 0 && 3 * tombstoneCount >= entryCount;
    }

    /** RocksDB deletes a blob file with its last row, so a few long-lived rows can keep many files. */
    private boolean hasMostlyDeletedBlobs() throws RocksDBException {
        ColumnFamilyHandle handle = database.getHandle(RowFamily.SCANNED);
        long garbageBytes = database.getRocksDb().getLongProperty(handle, "rocksdb.live-blob-file-garbage-size");
        long liveBytes = database.getRocksDb().getLongProperty(handle, "rocksdb.live-sst-files-size")
                + database.measureBlobFileBytes(RowFamily.SCANNED)
                - garbageBytes;
        long limitBytes = hasBlobsOfDroppedSlots
                ? liveBytes / REWRITTEN_PER_DROPPED_BYTE
                : RECLAIMED_PER_REWRITTEN_BYTE * liveBytes;
        return garbageBytes > Math.max(minReclaimedBytes, limitBytes);
    }

    /** Each flush writes a blob file, which stays open once read. One with hashes of task keys lives for their retention. */
    private boolean needsBlobMerge() throws RocksDBException {
        ColumnFamilyHandle handle = database.getHandle(RowFamily.SCANNED);
        long fileCount = database.getRocksDb().getLongProperty(handle, "rocksdb.num-blob-files");
        long totalBytes = database.getRocksDb().getLongProperty(handle, "rocksdb.live-sst-files-size")
                + database.measureBlobFileBytes(RowFamily.SCANNED);
        return fileCount > MAX_SMALL_BLOB_FILES + totalBytes / MIN_MEAN_BLOB_FILE_BYTES
                && new File(database.getRocksDb().getName()).getUsableSpace() > FREE_PER_MERGED_BYTE * totalBytes;
    }

    /** Relocation is otherwise off, because it would rewrite a waiting backlog's payloads at every compaction. */
    private void rewriteBlobs() throws RocksDBException {
        setBlobRelocation(true);
        options.setBottommostLevelCompaction(CompactRangeOptions.BottommostLevelCompaction.kForceOptimized);
        compactRange(RowFamily.SCANNED, null, null);
        options.setBottommostLevelCompaction(CompactRangeOptions.BottommostLevelCompaction.kIfHaveCompactionFilter);
        setBlobRelocation(false);
        hasBlobsOfDroppedSlots = false;
    }

    private void setBlobRelocation(boolean isEnabled) throws RocksDBException {
        database.getRocksDb()
                .setOptions(
                        database.getHandle(RowFamily.SCANNED),
                        MutableColumnFamilyOptions.builder()
                                .setEnableBlobGarbageCollection(isEnabled)
                                .setBlobGarbageCollectionAgeCutoff(1)
                                .build());
    }

    private void compactRange(RowFamily family, byte @Nullable [] fromKey, byte @Nullable [] toKey)
            throws RocksDBException {
        database.getRocksDb().compactRange(database.getHandle(family), fromKey, toKey, options);
        compactionCount.increment();
    }

    @Override
    public void close() {
        options.close();
    }

    @SuppressWarnings("ArrayRecordComponent") // Ranges are never compared.
    private record KeyRange(byte[] fromKey, byte[] toKey) {}
}
