package io.fenceq.store.raft.state;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.raft.state.archive.ArchiveCursor;
import io.fenceq.store.raft.state.archive.ArchiveView;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;

/** The leases and rows of a {@link RowDatabase} at one instant, which the writer thread chooses by creating it. It is not thread-safe. */
final class RowSnapshot implements AutoCloseable {
    /** Receives rows, including expired ones. */
    interface Visitor {
        /** Returns whether to continue. */
        boolean visitRow(byte[] key, byte[] storedValue);
    }

    private final RowDatabase database;
    private final Snapshot snapshot;
    private final ArchiveView archivedRows;
    private final Map<Integer, LeaseRecord> leasesByShard;

    /** The archive's first row from {@link #resumeKey} on. Opening a cursor reads every segment, so the next visit continues it. */
    private @Nullable ArchiveCursor resumedRows;

    private byte[] resumeKey = {};

    RowSnapshot(RowDatabase database) throws RocksDBException {
        this.database = database;
        snapshot = database.takeSnapshot();
        archivedRows = database.getArchive().retainView();
        try (ReadOptions options = new ReadOptions().setSnapshot(snapshot)) {
            leasesByShard = Metadata.readFrom(database.getRocksDb(), options).leasesByShard();
        }
    }

    /** Every shard with a row has a lease. */
    Map<Integer, LeaseRecord> getLeasesByShard() {
        return leasesByShard;
    }

    /** Visits the shard's rows from {@code fromKey} on. Returns the key for which the visitor returned false, or null. */
    @CanIgnoreReturnValue
    byte @Nullable [] visitRows(int shard, byte[] fromKey, Visitor visitor) throws RocksDBException, IOException {
        byte[] fromStoredKey = RowFormat.encodeKey(shard, fromKey);
        byte[] toStoredKey = RowFormat.encodeUpperBound(shard);
        try (Slice upperBound = new Slice(toStoredKey);
                ReadOptions options = new ReadOptions()
                        .setSnapshot(snapshot)
                        .setIterateUpperBound(upperBound)
                        .setFillCache(false);
                var families = new AllFamilies(options, fromStoredKey)) {
            ArchiveCursor archived = takeArchiveCursor(fromStoredKey);
            var rows = new MergedRows(families, archived, toStoredKey);
            byte[] key = rows.getKey();
            for (; key != null && visitor.visitRow(key, rows.getStoredValue()); key = rows.getKey()) rows.moveToNext();
            resumedRows = archived;
            resumeKey = key == null ? toStoredKey : RowFormat.encodeKey(shard, key);
            return key;
        }
    }

    @Override
    public void close() {
        database.releaseSnapshot(snapshot);
        database.getArchive().releaseView(archivedRows);
    }

    private ArchiveCursor takeArchiveCursor(byte[] fromStoredKey) throws IOException {
        ArchiveCursor cursor = resumedRows;
        resumedRows = null;
        boolean canResume = cursor != null
                && Arrays.compareUnsigned(resumeKey, fromStoredKey) <= 0
                && !cursor.isBefore(fromStoredKey);
        return canResume ? requireNonNull(cursor) : archivedRows.openCursor(fromStoredKey);
    }

    /** The families are in the order of their keys. */
    private final class AllFamilies implements StoredRows, AutoCloseable {
        private final Deque<RocksIterator> iterators = new ArrayDeque<>();

        AllFamilies(ReadOptions options, byte[] fromStoredKey) {
            for (RowFamily family : RowFamily.values()) {
                iterators.add(database.getRocksDb().newIterator(database.getHandle(family), options));
                iterators.getLast().seek(fromStoredKey);
            }
        }

        @Override
        public byte @Nullable [] getKey() throws RocksDBException {
            while (!iterators.isEmpty()) {
                if (iterators.element().isValid())
                    return RowFormat.decodeKey(iterators.element().key());
                iterators.element().status();
                iterators.remove().close();
            }
            return null;
        }

        @Override
        public byte[] getStoredValue() {
            return iterators.element().value();
        }

        @Override
        public void moveToNext() {
            iterators.element().next();
        }

        @Override
        public void close() {
            iterators.forEach(RocksIterator::close);
        }
    }
}
