package io.fenceq.store.raft.state;

import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/**
 * Tells with one memory access that a column family does not hold a key. That saves a missing Get from probing a filter in
 * every level of the LSM tree, and a short-lived row from leaving a tombstone. The filter of the scanned keys also has their
 * first {@link #PREFIX_BYTES}, which saves a scan of an empty range from opening an iterator.
 *
 * <p>Invariant: a published filter contains every key that has a row in the column family. The writer thread adds a key
 * before it writes the row. A background scan builds the filter after the start, and again when it is full or holds mostly
 * deleted keys. Before the first build, and as the keys outgrow the size limit, it only answers "maybe" more often.
 */
final class StoredKeyFilter {
    static final Duration CHECK_INTERVAL = Duration.ofMillis(200);

    /** A table and an ID, which the bounds of most scans share. */
    static final int PREFIX_BYTES = 1 + Long.BYTES;

    /** At 12 bits per key, about 1% of the absent keys pass. */
    private static final int KEYS_PER_WORD = 5;

    /** With more keys than this multiple of its capacity, a filter is not worth its scan. */
    private static final int MAX_USEFUL_OVERLOAD = 4;

    /** A scan also passes every tombstone, of which a standing backlog leaves several per row. */
    private static final int DELAY_PER_SCAN_TIME = 15;

    private static final int GROWTH_FACTOR = 4;
    private static final int MAX_SIZE_PER_MIN_SIZE = 16;

    /** Each delete probes a filter, so one with few keys must fit the CPU cache. */
    private static final int MAX_INITIAL_WORD_COUNT = 1 << 14;

    private final RowDatabase database;
    private final RowFamily family;
    private final int maxWordCount;
    private final LongAdder buildCount = new LongAdder();

    private volatile @Nullable WordBloomFilter published;
    /** The filter that is being built, from its allocation on. */
    private volatile @Nullable WordBloomFilter unpublished;
    /** The number of keys that the writer thread has added since the last build began. */
    private volatile long addedCount;

    // Only the writer thread uses these fields.
    private final long[] pendingHashes = new long[Long.SIZE];
    private int pendingCount;
    private @Nullable WordBloomFilter building;

    /** Only the thread that builds uses it. */
    private long scannedCount;

    StoredKeyFilter(RowDatabase database, RowFamily family, long maxBytes) {
        this.database = database;
        this.family = family;
        maxWordCount = (int) (Math.min(Integer.MAX_VALUE, maxBytes) / Long.BYTES);
    }

    boolean mayContain(long hash) {
        WordBloomFilter filter = published;
        return filter == null || filter.mayContain(hash);
    }

    /** Returns false if the column family of the scanned keys has no row between two stored keys. */
    boolean mayContainRange(byte[] fromKey, byte[] toKey) {
        return Arrays.mismatch(fromKey, toKey) < RowFormat.SHARD_BYTES + PREFIX_BYTES
                || mayContain(hashStoredKey(fromKey, PREFIX_BYTES));
    }

    /** Loads what {@link #mayContain} reads into the CPU cache. See {@link Prefetches}. */
    int prefetchKey(long hash) {
        WordBloomFilter filter = published;
        return filter == null ? 0 : filter.prefetchWord(hash);
    }

    long getBuildCount() {
        return buildCount.sum();
    }

    /** Returns 0 before the first build. */
    long getSizeBytes() {
        WordBloomFilter filter = published;
        return filter == null ? 0 : (long) filter.getWordCount() * Long.BYTES;
    }

    /** Runs on the writer thread, which calls {@link #flushKeys} before it writes the row, in the same task. */
    void addKey(long hash) {
        pendingHashes[pendingCount++] = hash;
        if (pendingCount == pendingHashes.length) flushKeys();
    }

    /** Like {@link #addKey}, for the prefix of a scanned key. It is fastest if the keys are sorted. */
    void addPrefix(int shard, byte[] key, int keyOffset, int keyLength) {
        if (keyLength <= PREFIX_BYTES) return;
        long hash = Hashes.hashKey(shard, key, keyOffset, PREFIX_BYTES);
        if (pendingCount == 0 || hash != pendingHashes[pendingCount - 1]) addKey(hash);
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Only the writer thread updates addedCount.
    void flushKeys() {
        WordBloomFilter filter = published;
        if (building != null) building.addHashes(pendingHashes, pendingCount);
        // An overfull filter takes most new keys for known ones, so then every key counts.
        int newCount = filter == null ? pendingCount : filter.addHashes(pendingHashes, pendingCount);
        addedCount += filter != null && addedCount < getCapacity(filter.getWordCount()) ? newCount : pendingCount;
        pendingCount = 0;
    }

    /** Builds a new filter if that would help. Returns the delay before the next call. */
    Duration rebuildIfUseful(BackgroundTasks tasks, Executor writerThread, ReadBarrier reads) throws RocksDBException {
        WordBloomFilter current = published;
        long keyCount = scannedCount + addedCount;
        if (current != null && keyCount <= getCapacity(current.getWordCount())) return CHECK_INTERVAL;

        long rowCount = Math.max(
                0, database.getRocksDb().getLongProperty(database.getHandle(family), "rocksdb.estimate-num-keys"));
        int wordCount = (int) Math.min(
                maxWordCount,
                Math.max(
                        Math.min(MAX_INITIAL_WORD_COUNT, maxWordCount / MAX_SIZE_PER_MIN_SIZE),
                        GROWTH_FACTOR * Math.max(rowCount, scannedCount) / KEYS_PER_WORD));
        // A scan also reads every value in a blob file, which costs more than a filter that is too large.
        if (database.measureBlobFileBytes(family) > (long) maxWordCount * Long.BYTES) wordCount = maxWordCount;
        if (rowCount > MAX_USEFUL_OVERLOAD * getCapacity(maxWordCount)) return CHECK_INTERVAL;
        // The second condition pays for each scanned row with an added key, whatever the error of the estimate.
        boolean hasMostlyDeletedKeys =
                2 * rowCount < keyCount && addedCount >= Math.min(scannedCount, getCapacity(wordCount));
        if (current == null || wordCount > current.getWordCount() || hasMostlyDeletedKeys) {
            WordBloomFilter filter = new WordBloomFilter(wordCount);
            unpublished = filter;
            // Each batch is either written before the scan starts, or adds its keys to the new filter.
            tasks.runTask(writerThread, () -> startBuild(filter)).join();
            long startNanos = System.nanoTime();
            scanKeys(filter, tasks);
            long scanNanos = System.nanoTime() - startNanos;
            tasks.runTask(writerThread, () -> publishFilter(filter, reads)).join();
            return CHECK_INTERVAL.plusNanos(DELAY_PER_SCAN_TIME * scanNanos);
        }
        return CHECK_INTERVAL;
    }

    /** No other method may be running. */
    void releaseMemory() {
        if (published != null) published.releaseMemory();
        if (unpublished != null) unpublished.releaseMemory();
    }

    private void startBuild(WordBloomFilter filter) {
        building = filter;
        addedCount = 0;
    }

    private void publishFilter(WordBloomFilter filter, ReadBarrier reads) {
        WordBloomFilter replaced = published;
        published = filter;
        building = null;
        unpublished = null;
        buildCount.increment();
        reads.waitForRunningReads();
        if (replaced != null) replaced.releaseMemory();
    }

    private void scanKeys(WordBloomFilter filter, BackgroundTasks tasks) throws RocksDBException {
        long[] hashes = new long[Long.SIZE];
        byte[] key = new byte[RowFormat.MAX_STORED_KEY_BYTES];
        scannedCount = 0;
        Long lastPrefixHash = null;
        try (ReadOptions options = new ReadOptions().setFillCache(false);
                RocksIterator rows = database.getRocksDb().newIterator(database.getHandle(family), options)) {
            rows.seekToFirst();
            while (rows.isValid()) {
                tasks.checkRunning();
                int count = 0;
                for (; count + 1 < hashes.length && rows.isValid(); rows.next()) {
                    int keyLength = rows.key(key) - RowFormat.SHARD_BYTES;
                    hashes[count++] = hashStoredKey(key, keyLength);
                    if (family != RowFamily.SCANNED || keyLength <= PREFIX_BYTES) continue;
                    long prefixHash = hashStoredKey(key, PREFIX_BYTES);
                    if (lastPrefixHash == null || prefixHash != lastPrefixHash) hashes[count++] = prefixHash;
                    lastPrefixHash = prefixHash;
                }
                filter.addHashes(hashes, count);
                scannedCount += count;
            }
            rows.status();
        }
    }

    /** Hashes the first {@code keyLength} bytes after the shard. */
    private static long hashStoredKey(byte[] storedKey, int keyLength) {
        return Hashes.hashKey(RowFormat.decodeShard(storedKey), storedKey, RowFormat.SHARD_BYTES, keyLength);
    }

    private static long getCapacity(int wordCount) {
        return (long) KEYS_PER_WORD * wordCount;
    }
}
