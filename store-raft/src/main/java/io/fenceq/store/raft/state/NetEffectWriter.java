package io.fenceq.store.raft.state;

import static java.util.Objects.requireNonNull;

import io.fenceq.store.MutationReader;
import io.fenceq.store.raft.state.archive.ArchiveBatch;
import java.io.IOException;
import java.util.List;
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
        int[] indexes = selection.getSortedIndexes();
        putCount.add(indexes.length - selection.getDeleteCount());
        tombstoneCount.add((long) selection.getDeleteCount() + selection.getMovedCount());

        try (WriteBatch batch = new WriteBatch()) {
            metadata.writeConsistentIndexTo(batch);
            database.writeBatch(batch);
        }
        try (ArchiveBatch archivedRows = new ArchiveBatch(database.getArchive())) {
            for (int start = 0; start < indexes.length; start += MutationBuffer.PREFETCH_COUNT)
                writeChunk(buffer, selection, indexes, start, archivedRows, metadata);
            archivedRows.commitRows();
        }
        try (WriteBatch batch = rows.takeWriteBatch()) {
            metadata.writeTo(batch);
            database.writeBatch(batch);
        }
    }

    /** Writes up to {@link MutationBuffer#PREFETCH_COUNT} of {@code indexes}, from {@code start}. */
    private void writeChunk(
            MutationBuffer buffer,
            MutationSelection selection,
            int[] indexes,
            int start,
            ArchiveBatch archivedRows,
            Metadata metadata)
            throws RocksDBException, IOException {
        int end = Math.min(indexes.length, start + MutationBuffer.PREFETCH_COUNT);
        buffer.prefetchMutations(indexes, start, end);
        int shard = -1;
        long shardTimeMillis = 0;
        for (int i = start; i < end; i++) {
            int index = indexes[i];
            MutationReader mutation = buffer.readMutation(index);
            if (!selection.isArchived(index)) {
                writeRow(buffer, index, mutation, mutation.isDelete());
                continue;
            }
            if (buffer.getShard(index) != shard) {
                shard = buffer.getShard(index);
                shardTimeMillis =
                        requireNonNull(metadata.leasesByShard().get(shard)).shardTimeMillis();
            }
            archivedRows.addRow(shard, shardTimeMillis, buffer.getBytes(), mutation);
            if (selection.isMoved(index)) writeRow(buffer, index, mutation, /* isDelete= */ true);
        }
    }

    private void writeRow(MutationBuffer buffer, int index, MutationReader mutation, boolean isDelete)
            throws RocksDBException {
        int familyId = database.getFamilyId(buffer.getFamily(index));
        rows.addMutation(familyId, buffer.getShard(index), buffer.getBytes(), mutation, isDelete);
        if (!rows.isFull()) return;
        try (WriteBatch batch = rows.takeWriteBatch()) {
            database.writeBatch(batch);
        }
    }
}
