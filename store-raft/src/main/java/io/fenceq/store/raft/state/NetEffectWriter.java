package io.fenceq.store.raft.state;

import io.fenceq.store.MutationReader;
import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/**
 * Writes the net effect of a range of buffered mutations: the last version of each key, and a tombstone only if the
 * database may hold the key. It runs on the writer thread, the only one that changes the database.
 */
final class NetEffectWriter {
    /** Opening an iterator costs about as much as this many point lookups. */
    private static final int MIN_KEYS_FOR_RANGE_CHECK = 8;
    /** One point lookup costs about as much as this many iterator steps. */
    private static final int STEPS_PER_LOOKUP = 2;

    private final RowDatabase database;
    private final LongAdder putCount = new LongAdder();
    private final LongAdder tombstoneCount = new LongAdder();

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
        try (WriteBatch batch = new WriteBatch()) {
            for (int index : indexes) addMutation(buffer, index, batch);
            metadata.writeTo(batch);
            database.writeBatch(batch);
        }
    }

    private int[] selectMutations(MutationBuffer buffer, int fromIndex, int limit) throws RocksDBException {
        IntList selected = new IntList();
        IntList[][] transientKeys = new IntList[1 << 8][];
        for (int index = fromIndex; index < limit; index++) {
            if (!buffer.isLastVersion(index, limit)) continue;
            // A delete without an earlier mutation in the range nearly always has a stored row, so it is not checked.
            if (buffer.getPreviousVersion(index) >= fromIndex && buffer.isDelete(index)) {
                getKeysOfPrefix(transientKeys, buffer.getPrefix(index)).add(index);
            } else {
                selected.add(index);
            }
        }
        for (IntList[] keysByShard : transientKeys) {
            for (int shard = 0; keysByShard != null && shard < keysByShard.length; shard++) {
                if (keysByShard[shard] == null) continue;
                int[] deletes = keysByShard[shard].removeAll();
                if (!selectByRange(buffer, deletes, fromIndex, limit, selected))
                    selectByLookup(buffer, deletes, selected);
            }
        }
        return selected.removeAll();
    }

    private static IntList getKeysOfPrefix(IntList[][] keysByFirstByteAndShard, int prefix) {
        int firstKeyByte = prefix & 0xff;
        int shard = prefix >>> 8;
        IntList[] keysByShard = keysByFirstByteAndShard[firstKeyByte];
        if (keysByShard == null || keysByShard.length <= shard) {
            keysByShard = keysByShard == null ? new IntList[shard + 1] : Arrays.copyOf(keysByShard, 2 * shard);
            keysByFirstByteAndShard[firstKeyByte] = keysByShard;
        }
        if (keysByShard[shard] == null) keysByShard[shard] = new IntList();
        return keysByShard[shard];
    }

    /**
     * Selects those of {@code deletes}, which have one prefix, whose key is stored, by iterating the stored rows of that
     * prefix. Returns false, and selects nothing, if there are too many of them.
     */
    private boolean selectByRange(MutationBuffer buffer, int[] deletes, int fromIndex, int limit, IntList selected)
            throws RocksDBException {
        if (deletes.length < MIN_KEYS_FOR_RANGE_CHECK) return false;
        int shard = buffer.getShard(deletes[0]);
        byte firstKeyByte = (byte) buffer.getPrefix(deletes[0]);
        int stepLimit = STEPS_PER_LOOKUP * deletes.length;
        IntList stored = new IntList();
        try (RangeIterator rows = new RangeIterator(
                database,
                RowFamily.forFirstKeyByte(firstKeyByte),
                RowFormat.encodeKey(shard, firstKeyByte),
                RowFormat.encodeUpperBound(shard, firstKeyByte),
                stepLimit)) {
            for (int stepCount = 0; rows.hasRow(); stepCount++, rows.moveToNext()) {
                if (stepCount == stepLimit) return false;
                byte[] key = rows.getStoredKey();
                int index = buffer.findMutation(
                        shard, key, RowFormat.SHARD_BYTES, key.length - RowFormat.SHARD_BYTES, limit);
                if (index >= fromIndex && buffer.getPreviousVersion(index) >= fromIndex && buffer.isDelete(index))
                    stored.add(index);
            }
            if (rows.hasReachedSkipLimit()) return false;
        }
        for (int index : stored.removeAll()) selected.add(index);
        return true;
    }

    private void selectByLookup(MutationBuffer buffer, int[] deletes, IntList selected) throws RocksDBException {
        for (int index : deletes) {
            if (database.getStoredValue(encodeKey(buffer, index)) != null) selected.add(index);
        }
    }

    private void addMutation(MutationBuffer buffer, int index, WriteBatch batch) throws RocksDBException {
        byte[] key = encodeKey(buffer, index);
        MutationReader mutation = buffer.readMutation(index);
        if (mutation.isDelete()) {
            batch.delete(database.getHandle(RowFormat.getFamily(key)), key);
            tombstoneCount.increment();
        } else {
            byte[] value = RowFormat.encodeValue(
                    buffer.getBytes(),
                    mutation.getValueOffset(),
                    mutation.getValueLength(),
                    mutation.getExpiresAtMillis());
            batch.put(database.getHandle(RowFormat.getFamily(key)), key, value);
            putCount.increment();
        }
    }

    private static byte[] encodeKey(MutationBuffer buffer, int index) {
        return RowFormat.encodeKey(
                buffer.getShard(index), buffer.getBytes(), buffer.getKeyOffset(index), buffer.getKeyLength(index));
    }
}
