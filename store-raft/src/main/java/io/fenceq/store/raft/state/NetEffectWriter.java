package io.fenceq.store.raft.state;

import static java.util.Objects.requireNonNull;

import io.fenceq.store.LeaseRecord;
import io.fenceq.store.MutationReader;
import io.fenceq.store.Mutations;
import io.fenceq.store.raft.state.archive.ArchiveBatch;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/**
 * Writes the net effect of a range of buffered mutations: only those that no later mutation replaces, and a tombstone
 * only if the database may hold the key. It runs on the writer thread, the only one that changes the database.
 */
final class NetEffectWriter {
    private final RowDatabase database;
    private final LongAdder putCount = new LongAdder();
    private final LongAdder tombstoneCount = new LongAdder();
    private final EncodedBatch rows = new EncodedBatch();
    private final Map<Integer, Long> minExpiriesByRangeId = new HashMap<>();

    NetEffectWriter(RowDatabase database) {
        this.database = database;
    }

    long getPutCount() {
        return putCount.sum();
    }

    long getTombstoneCount() {
        return tombstoneCount.sum();
    }

    /**
     * Writes the mutations with {@code fromIndex <= index < limit}, and {@code metadata}. It omits those that a mutation
     * before {@code horizonPosition} in {@code allBuffers} (the newest first) replaces.
     */
    void writeRange(
            MutationBuffer buffer,
            int fromIndex,
            int limit,
            List<MutationBuffer> allBuffers,
            long horizonPosition,
            Metadata metadata)
            throws RocksDBException, IOException {
        var selection = new MutationSelection(database, buffer);
        selection.addLastVersions(fromIndex, limit, buffer.getLimit(horizonPosition));
        for (int age = allBuffers.size() - 1; age >= 0; age--) {
            MutationBuffer other = allBuffers.get(age);
            if (other.getFirstPosition() > buffer.getFirstPosition())
                selection.removeReplaced(other, other.getLimit(horizonPosition));
        }
        selection.addKeysToFilters();
        int[] rowIndexes = selection.getRowIndexes();
        int[] archivedIndexes = selection.takeArchivedIndexes();
        putCount.add((long) archivedIndexes.length + rowIndexes.length - selection.getDeleteCount());
        tombstoneCount.add(selection.getDeleteCount());

        try (WriteBatch batch = new WriteBatch()) {
            metadata.writeConsistentIndexTo(batch);
            database.writeBatch(batch);
        }
        archiveRows(buffer, archivedIndexes, metadata.leasesByShard());
        // A memtable inserts keys fastest in their order.
        for (var sorted = new KeySorter(buffer, rowIndexes); sorted.hasNext(); ) {
            int index = sorted.takeNextIndex();
            writeRow(buffer, index, selection.isTombstone(index));
        }
        try (WriteBatch batch = takeRows()) {
            metadata.writeTo(batch);
            database.writeBatch(batch);
        }
        minExpiriesByRangeId.forEach(database.getExpiryBounds()::lowerBound);
        minExpiriesByRangeId.clear();
    }

    private void archiveRows(MutationBuffer buffer, int[] indexes, Map<Integer, LeaseRecord> leasesByShard)
            throws IOException {
        try (var batch = new ArchiveBatch(database.getArchive(), indexes.length)) {
            int shard = -1;
            long shardTimeMillis = 0;
            for (var sorted = new KeySorter(buffer, indexes); sorted.hasNext(); ) {
                int index = sorted.takeNextIndex();
                if (buffer.getShard(index) != shard) {
                    shard = buffer.getShard(index);
                    shardTimeMillis = requireNonNull(leasesByShard.get(shard)).shardTimeMillis();
                }
                batch.addRow(shard, shardTimeMillis, buffer.getBytes(), buffer.readMutation(index));
            }
            batch.commitRows();
        }
    }

    private void writeRow(MutationBuffer buffer, int index, boolean isDelete) throws RocksDBException {
        int familyId = database.getFamilyId(buffer.getFamily(index));
        MutationReader mutation = buffer.readMutation(index);
        rows.addMutation(familyId, buffer.getShard(index), buffer.getBytes(), mutation, isDelete);
        SweptRange range = SweptRange.forFirstKeyByte((byte) buffer.getPrefix(index));
        // The sweeper has not read the rows of a log behind its first unexpired one, which a delete can expose.
        long expiresAtMillis =
                !isDelete ? mutation.getExpiresAtMillis() : range == SweptRange.LOGS ? 0 : Mutations.NEVER_EXPIRES;
        if (expiresAtMillis != Mutations.NEVER_EXPIRES)
            minExpiriesByRangeId.merge(range.getId(buffer.getShard(index)), expiresAtMillis, Math::min);
        if (!isDelete && range.family == RowFamily.SCANNED) {
            database.getKeyFilter(RowFamily.SCANNED)
                    .addPrefix(
                            buffer.getShard(index),
                            buffer.getBytes(),
                            mutation.getKeyOffset(),
                            mutation.getKeyLength());
        }
        if (!rows.isFull()) return;
        try (WriteBatch batch = takeRows()) {
            database.writeBatch(batch);
        }
    }

    private WriteBatch takeRows() {
        database.getKeyFilter(RowFamily.SCANNED).flushKeys();
        return rows.takeWriteBatch();
    }
}
