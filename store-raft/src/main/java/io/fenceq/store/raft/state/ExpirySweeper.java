package io.fenceq.store.raft.state;

import io.fenceq.store.LogKeys;
import io.fenceq.store.Mutations;
import io.fenceq.store.raft.codec.WriteCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/**
 * Deletes expired rows from RocksDB, which readers already ignore. It visits each {@link SweptRange} of each shard in turn and examines the
 * next rows after a cursor, unless the {@link ExpiryBounds} show that none has expired. It uses up to half of a core while many of the examined rows have expired, and is otherwise
 * nearly idle. Expired rows therefore take a bounded fraction of the disk.
 */
final class ExpirySweeper {
    static final Duration IDLE_DELAY = Duration.ofMillis(100);

    private static final int IDLE_ROWS_PER_STEP = 128;
    private static final int BUSY_ROWS_PER_STEP = 1024;
    private static final int MAX_VISITS_PER_STEP = 40;
    /** The sweeper stays in a range while at least one row in this many has expired. */
    private static final int BUSY_EXPIRY_RATIO = 8;

    /** Carries the fast pace across the end of a range, and across a few ranges without expired rows. */
    private static final int MAX_CREDIT_ROWS = 16 * BUSY_ROWS_PER_STEP;

    private static final int SKIP_LIMIT = 1 << 20;
    private static final SweptRange[] RANGES = SweptRange.values();

    private final RowDatabase database;
    private final BackgroundTasks tasks;
    private final Executor writerThread;
    private final NavigableSet<Integer> storedShards = new ConcurrentSkipListSet<>();
    private final AtomicLongArray storedTimesByShard = new AtomicLongArray(WriteCodec.MAX_SHARD_COUNT);
    private final Map<Integer, byte[]> cursorsByRange = new HashMap<>();
    private final LongAdder deletedCount = new LongAdder();
    private int shard = -1;
    private int rangeIndex = RANGES.length - 1;
    private boolean isBusy;
    /** The rows that may still be examined at the fast pace. Each expired row earns {@link #BUSY_EXPIRY_RATIO}. */
    private int creditRows;
    /** How long the current step has waited for the writer thread's other tasks. */
    private long queuedNanos;

    ExpirySweeper(RowDatabase database, BackgroundTasks tasks, Executor writerThread) {
        this.database = database;
        this.tasks = tasks;
        this.writerThread = writerThread;
    }

    /** Rows expire against the shard time in the database. A newer one could be lost in a crash, unlike the delete. */
    void onMetadataWritten(Metadata metadata) {
        metadata.leasesByShard().forEach((index, lease) -> {
            storedTimesByShard.set(index, lease.shardTimeMillis());
            storedShards.add(index);
        });
    }

    /** Returns the shard time in the database. */
    long getStoredTimeMillis(int shardIndex) {
        return storedTimesByShard.get(shardIndex);
    }

    /** Returns the slots in which every row has expired, because they are dropped. */
    List<Integer> listDroppedSlots() {
        return storedShards.stream()
                .filter(slot -> getStoredTimeMillis(slot) == Mutations.NEVER_EXPIRES)
                .toList();
    }

    long getDeletedCount() {
        return deletedCount.sum();
    }

    /** Returns the delay before the next step. */
    Duration runStep() throws RocksDBException {
        long startNanos = System.nanoTime();
        queuedNanos = 0;
        boolean isFastPace = sweepRows();
        // A delay as long as the wait for a busy writer thread would miss the time in which that thread is free.
        Duration workTime = Duration.ofNanos(System.nanoTime() - startNanos - queuedNanos);
        return isFastPace ? workTime : IDLE_DELAY.plus(workTime.multipliedBy(10));
    }

    /** Returns whether enough rows have expired lately to continue at the fast pace. */
    boolean sweepRows() throws RocksDBException {
        if (storedShards.isEmpty()) return false;
        int rowCount = 0;
        for (int visitCount = 0; visitCount < MAX_VISITS_PER_STEP && rowCount < IDLE_ROWS_PER_STEP; visitCount++) {
            if (!isBusy) moveToNextRange();
            rowCount += sweepRange();
        }
        creditRows = Math.max(0, Math.min(MAX_CREDIT_ROWS, creditRows) - Math.max(rowCount, IDLE_ROWS_PER_STEP));
        return creditRows > 0;
    }

    private void moveToNextRange() {
        rangeIndex = (rangeIndex + 1) % RANGES.length;
        if (rangeIndex == 0) {
            Integer nextShard = storedShards.higher(shard);
            shard = nextShard != null ? nextShard : storedShards.first();
        }
    }

    /** Returns the number of examined rows. */
    private int sweepRange() throws RocksDBException {
        SweptRange range = RANGES[rangeIndex];
        int rangeId = range.getId(shard);
        long shardTimeMillis = getStoredTimeMillis(shard);
        byte[] cursor = cursorsByRange.remove(rangeId);
        ExpiryBounds bounds = database.getExpiryBounds();
        if (cursor == null) {
            if (!bounds.mayHaveExpiredRows(rangeId, shardTimeMillis)) return 0;
            bounds.startPass(rangeId);
        }
        long minExpiryMillis = Mutations.NEVER_EXPIRES;
        byte[] fromKey = cursor != null ? cursor : range.encodeFromKey(shard);
        byte[] toKey = range.encodeToKey(shard);
        // The expired rows of a log always follow the tombstones of its earlier rows.
        long skipLimit = range == SweptRange.LOGS ? RangeIterator.NO_SKIP_LIMIT : SKIP_LIMIT;
        byte[] valueHeader = new byte[RowFormat.MAX_VALUE_HEADER_BYTES];
        List<byte[]> expiredKeys = new ArrayList<>();
        long scannedSequence = database.getRocksDb().getLatestSequenceNumber();
        int maxRowCount = isBusy ? BUSY_ROWS_PER_STEP : IDLE_ROWS_PER_STEP;
        int rowCount = 0;
        try (RangeIterator rows =
                new RangeIterator(database, range.family, fromKey, toKey, skipLimit, /* fillsCache= */ false)) {
            for (; rows.hasRow(); rowCount++) {
                if (rowCount == maxRowCount) {
                    cursorsByRange.put(rangeId, rows.getStoredKey());
                    break;
                }
                rows.copyStoredValue(valueHeader);
                boolean isExpired = RowFormat.isExpired(valueHeader, shardTimeMillis);
                if (isExpired) expiredKeys.add(rows.getStoredKey());
                else minExpiryMillis = Math.min(minExpiryMillis, RowFormat.decodeExpiry(valueHeader));
                // A log can grow faster than a cursor passes its unexpired rows.
                if (!isExpired && range == SweptRange.LOGS) rows.moveTo(encodeLogEnd(rows.getStoredKey()));
                else rows.moveToNext();
            }
            bounds.lowerBound(rangeId, rows.hasReachedSkipLimit() ? 0 : minExpiryMillis);
        }
        creditRows += BUSY_EXPIRY_RATIO * expiredKeys.size();
        isBusy = cursorsByRange.containsKey(rangeId) && expiredKeys.size() >= maxRowCount / BUSY_EXPIRY_RATIO;
        if (expiredKeys.isEmpty()) return rowCount;
        long submitNanos = System.nanoTime();
        tasks.runTask(writerThread, () -> {
                    queuedNanos += System.nanoTime() - submitNanos;
                    deleteRows(expiredKeys, shardTimeMillis, scannedSequence);
                })
                .join();
        return rowCount;
    }

    /** Returns a key above all keys of the log of {@code storedKey}, and below those of the later logs. */
    private static byte[] encodeLogEnd(byte[] storedKey) {
        int prefixBytes = RowFormat.SHARD_BYTES + LogKeys.PREFIX_BYTES;
        byte[] endKey = Arrays.copyOf(storedKey, RowFormat.MAX_STORED_KEY_BYTES + 1);
        Arrays.fill(endKey, prefixBytes, endKey.length, (byte) 0xff);
        return endKey;
    }

    /** Runs on the writer thread. If that thread has written since {@code scannedSequence}, it may have replaced a row. */
    private void deleteRows(List<byte[]> storedKeys, long shardTimeMillis, long scannedSequence)
            throws RocksDBException {
        boolean isUnchanged = database.getRocksDb().getLatestSequenceNumber() == scannedSequence;
        try (WriteBatch batch = new WriteBatch()) {
            for (byte[] key : storedKeys) {
                if (isUnchanged || RowFormat.decodeValue(database.getStoredValue(key), shardTimeMillis) == null) {
                    batch.delete(database.getHandle(RowFormat.getFamily(key)), key);
                }
            }
            database.writeBatch(batch);
            deletedCount.add(batch.count());
        }
    }
}
