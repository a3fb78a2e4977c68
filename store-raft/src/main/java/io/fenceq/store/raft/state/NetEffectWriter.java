package io.fenceq.store.raft.state;

import java.util.concurrent.atomic.LongAdder;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/**
 * Writes the net effect of a range of buffered mutations: the last version of each key, and a tombstone only if the
 * database may hold the key. It runs on the writer thread, the only one that changes the database.
 */
final class NetEffectWriter {
    private final RowDatabase database;
    private final LongAdder putCount = new LongAdder();
    private final LongAdder tombstoneCount = new LongAdder();
    private int lastBatchBytes;

    NetEffectWriter(RowDatabase database) {
        this.database = database;
    }

    long getPutCount() {
        return putCount.sum();
    }

    long getTombstoneCount() {
        return tombstoneCount.sum();
    }

    /** Writes the mutations with {@code fromIndex <= index < limit} and {@code metadata} in one atomic batch. */
    void writeRange(MutationBuffer buffer, int fromIndex, int limit, Metadata metadata) throws RocksDBException {
        int[] indexes = selectMutations(buffer, fromIndex, limit);
        // A memtable inserts sorted keys several times faster than random ones.
        KeySorter.sortByKey(buffer, indexes);
        EncodedBatch rows = new EncodedBatch(lastBatchBytes + lastBatchBytes / 8);
        for (int i = 0; i < indexes.length; i++) {
            if (i % MutationBuffer.PREFETCH_COUNT == 0) buffer.prefetchMutations(indexes, i);
            int familyId = database.getFamilyId(buffer.getFamily(indexes[i]));
            rows.addMutation(familyId, buffer.getShard(indexes[i]), buffer.getBytes(), buffer.readMutation(indexes[i]));
        }
        lastBatchBytes = rows.getSizeBytes();
        try (WriteBatch batch = rows.toWriteBatch()) {
            metadata.writeTo(batch);
            database.writeBatch(batch);
        }
    }

    /** Also adds the keys of the selected puts to the key filters. */
    private int[] selectMutations(MutationBuffer buffer, int fromIndex, int limit) {
        IntList selected = new IntList();
        int deleteCount = 0;
        for (int index = fromIndex; index < limit; index++) {
            if (!buffer.isLastVersion(index, limit)) continue;
            StoredKeyFilter filter = database.getKeyFilter(buffer.getFamily(index));
            long hash = filter.hashKey(
                    buffer.getShard(index), buffer.getBytes(), buffer.getKeyOffset(index), buffer.getKeyLength(index));
            if (!buffer.isDelete(index)) {
                filter.addKey(hash);
                selected.add(index);
            } else if (filter.mayContain(hash)) {
                deleteCount++;
                selected.add(index);
            }
        }
        for (RowFamily family : RowFamily.values())
            database.getKeyFilter(family).flushKeys();
        int[] indexes = selected.removeAll();
        putCount.add(indexes.length - deleteCount);
        tombstoneCount.add(deleteCount);
        return indexes;
    }
}
