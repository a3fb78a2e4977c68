package io.fenceq.store.raft.state;

import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Status;

/** A RocksDB iterator over a range of stored keys that gives up after a number of consecutive tombstones. */
final class RangeIterator implements AutoCloseable {
    static final long NO_SKIP_LIMIT = 0;

    private final Slice upperBound;
    private final ReadOptions options;
    private final RocksIterator iterator;
    private boolean hasReachedSkipLimit;

    /** @param fillsCache false for background work, whose blocks would only evict those that requests need */
    RangeIterator(
            RowDatabase database, RowFamily family, byte[] fromKey, byte[] toKey, long skipLimit, boolean fillsCache) {
        upperBound = new Slice(toKey);
        options = new ReadOptions()
                .setIterateUpperBound(upperBound)
                .setMaxSkippableInternalKeys(skipLimit)
                .setFillCache(fillsCache);
        iterator = database.getRocksDb().newIterator(database.getHandle(family), options);
        iterator.seek(fromKey);
    }

    /** Returns false at the end of the range, and at the skip limit. */
    boolean hasRow() throws RocksDBException {
        if (iterator.isValid()) return true;
        try {
            iterator.status();
        } catch (RocksDBException e) {
            if (e.getStatus() == null || e.getStatus().getCode() != Status.Code.Incomplete) throw e;
            hasReachedSkipLimit = true;
        }
        return false;
    }

    boolean hasReachedSkipLimit() {
        return hasReachedSkipLimit;
    }

    byte[] getStoredKey() {
        return iterator.key();
    }

    byte[] getStoredValue() {
        return iterator.value();
    }

    /** Copies as much of the stored value as fits into {@code target}. */
    void copyStoredValue(byte[] target) {
        iterator.value(target);
    }

    void moveToNext() {
        iterator.next();
    }

    void moveTo(byte[] storedKey) {
        iterator.seek(storedKey);
    }

    @Override
    public void close() {
        iterator.close();
        options.close();
        upperBound.close();
    }
}
