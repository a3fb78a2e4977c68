package io.fenceq.store.raft.state;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/** The stored rows of a scan. It reports a long run of tombstones, and then continues past it. */
final class RowCursor implements StoredRows, AutoCloseable {
    /** Skipping this many tombstones takes a few milliseconds. */
    static final int TOMBSTONE_REPORT_COUNT = 16_384;

    private final RowDatabase database;
    private final byte[] toKey;
    private final TombstoneListener listener;
    /** Null if the key filter shows that the range is empty. */
    private @Nullable RangeIterator iterator;

    private byte[] lastStoredKey;
    private boolean hasPassedLastKey;
    private boolean isKeyCurrent;
    private byte @Nullable [] key;

    /** Receives a range of stored keys that contains many consecutive tombstones. */
    interface TombstoneListener {
        void onManyTombstones(byte[] fromKey, byte[] toKey);
    }

    RowCursor(RowDatabase database, byte[] fromKey, byte[] toKey, TombstoneListener listener) {
        this.database = database;
        this.toKey = toKey;
        this.listener = listener;
        lastStoredKey = fromKey;
        if (!database.getKeyFilter(RowFamily.SCANNED).mayContainRange(fromKey, toKey)) return;
        iterator = new RangeIterator(
                database, RowFamily.SCANNED, fromKey, toKey, TOMBSTONE_REPORT_COUNT, /* fillsCache= */ true);
    }

    @Override
    public byte @Nullable [] getKey() throws RocksDBException {
        if (isKeyCurrent || iterator == null) return key;
        boolean hasRow = iterator.hasRow();
        if (!hasRow && iterator.hasReachedSkipLimit()) {
            byte[] fromKey = hasPassedLastKey ? Arrays.copyOf(lastStoredKey, lastStoredKey.length + 1) : lastStoredKey;
            iterator.close();
            // The new iterator may see a newer database, which differs only in keys that the scan's buffers hold.
            iterator = new RangeIterator(
                    database, RowFamily.SCANNED, fromKey, toKey, RangeIterator.NO_SKIP_LIMIT, /* fillsCache= */ false);
            hasRow = iterator.hasRow();
            listener.onManyTombstones(fromKey, hasRow ? iterator.getStoredKey() : toKey);
        }
        if (hasRow) lastStoredKey = iterator.getStoredKey();
        key = hasRow ? RowFormat.decodeKey(lastStoredKey) : null;
        isKeyCurrent = true;
        return key;
    }

    @Override
    public byte[] getStoredValue() {
        return requireNonNull(iterator).getStoredValue();
    }

    @Override
    public void moveToNext() {
        requireNonNull(iterator).moveToNext();
        hasPassedLastKey = true;
        isKeyCurrent = false;
    }

    @Override
    public void close() {
        if (iterator != null) iterator.close();
    }
}
