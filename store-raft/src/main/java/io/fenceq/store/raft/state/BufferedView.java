package io.fenceq.store.raft.state;

import io.fenceq.store.ArchivedKeys;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import io.fenceq.store.Store;
import io.fenceq.store.raft.state.archive.ArchiveView;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.ExecutorService;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * One shard as of one commit: the buffered mutations before {@code endPosition}, over a database that holds none of the
 * shard's later mutations.
 *
 * @param buffers the newest first
 * @param mayReadFiles if false, a Get or a scan of the archive that needs more than the buffers and filters is unavailable
 */
record BufferedView(
        int shard,
        LeaseRecord lease,
        long endPosition,
        List<MutationBuffer> buffers,
        RowDatabase database,
        boolean mayReadFiles) {
    private static final byte[] END_OF_SCANNED_KEYS = {(byte) Store.FIRST_UNSCANNED_KEY_BYTE};
    /** Stands for a value that is not read, because that may need a file. It is compared by identity. */
    private static final byte[] NEEDS_FILE = {};
    /** Stands for a key that at most the archive holds. It is compared by identity. */
    private static final byte[] NO_RECENT_ROW = {};

    /** Keeps a result within the limits of a store message, whatever the caller's {@code maxRows}. */
    private static final int MAX_SCAN_ROW_COUNT = 1 << 20;

    /** The result is unavailable if the values exceed {@link Store#MAX_REQUEST_BYTES}. */
    ReadResult getValues(List<byte[]> keys, ExecutorService lookupThreads) throws RocksDBException, IOException {
        ArchiveView archive = database.getArchive().getView();
        var lookups = new ArchiveLookups(archive, lease.shardTimeMillis());
        List<byte @Nullable []> values = new ArrayList<>(keys.size());
        long valueBytes = 0;
        long[] hashes = new long[keys.size()];
        long[] archiveHashes = new long[keys.size()];
        for (int i = 0; i < hashes.length; i++) {
            byte[] key = keys.get(i);
            hashes[i] = Hashes.hashKey(shard, key, 0, key.length);
            if (ArchivedKeys.isArchived(key[0]))
                archiveHashes[i] = ArchiveView.hashKey(RowFormat.encodeKey(shard, key));
        }
        for (int i = 0; i < hashes.length; i++) {
            if (i % MutationBuffer.PREFETCH_COUNT == 0) prefetchKeys(keys, hashes, archive, archiveHashes, i);
            byte[] key = keys.get(i);
            byte[] value = getRecentValue(key, hashes[i]);
            if (value == NO_RECENT_ROW) {
                value = null;
                if (ArchivedKeys.isArchived(key[0]) && archive.mayContain(archiveHashes[i]))
                    lookups.addKey(i, RowFormat.encodeKey(shard, key));
            }
            if (value == NEEDS_FILE || (!mayReadFiles && !lookups.isEmpty())) return ReadResult.UNAVAILABLE;
            valueBytes += value == null ? 0 : value.length;
            if (valueBytes > Store.MAX_REQUEST_BYTES) return ReadResult.UNAVAILABLE;
            values.add(value);
        }
        if (!lookups.isEmpty()) valueBytes += lookups.readValues(values, lookupThreads);
        return valueBytes > Store.MAX_REQUEST_BYTES
                ? ReadResult.UNAVAILABLE
                : new ReadResult.Values(lease.lastSequence(), values);
    }

    /** Calls {@code onManyTombstones} with the stored key range if the database holds a long run of tombstones in it. */
    ReadResult scanRows(
            ReadOperation.Scan scan, RowCursor.TombstoneListener onManyTombstones, ExecutorService lookupThreads)
            throws RocksDBException, IOException {
        byte[] toKey =
                Arrays.compareUnsigned(scan.toKey(), END_OF_SCANNED_KEYS) < 0 ? scan.toKey() : END_OF_SCANNED_KEYS;
        List<ReadResult.Row> rows = new ArrayList<>();
        if (Arrays.compareUnsigned(scan.fromKey(), toKey) >= 0)
            return new ReadResult.Rows(lease.lastSequence(), rows, false);

        boolean includesArchive = (scan.fromKey().length == 0 || scan.fromKey()[0] <= ArchivedKeys.SCANNED_TABLE)
                && Byte.toUnsignedInt(toKey[0]) >= ArchivedKeys.SCANNED_TABLE;
        if (includesArchive && !mayReadFiles) return ReadResult.UNAVAILABLE;
        byte[] fromStoredKey = RowFormat.encodeKey(shard, scan.fromKey());
        byte[] toStoredKey = RowFormat.encodeKey(shard, toKey);
        PriorityQueue<RunCursor> runs = openRuns(scan.fromKey(), toKey);
        int maxRows = Math.min(scan.maxRows(), MAX_SCAN_ROW_COUNT);
        long maxBytes = Math.min(scan.maxBytes(), Store.MAX_REQUEST_BYTES);
        long rowBytes = 0;
        try (RowCursor recentRows = new RowCursor(database, fromStoredKey, toStoredKey, onManyTombstones)) {
            StoredRows stored = includesArchive
                    ? new MergedRows(
                            recentRows,
                            database.getArchive().getView().openScan(fromStoredKey, toStoredKey, lookupThreads),
                            toStoredKey)
                    : recentRows;
            while (rows.size() < maxRows && rowBytes < maxBytes) {
                RunCursor run = runs.peek();
                byte[] storedKey = stored.getKey();
                byte[] key;
                byte[] value;
                if (run != null && (storedKey == null || Arrays.compareUnsigned(run.key, storedKey) <= 0)) {
                    key = run.key;
                    value = run.buffer.getValue(run.index, lease.shardTimeMillis());
                    skipKey(runs, key);
                    if (Arrays.equals(key, storedKey)) stored.moveToNext();
                } else if (storedKey != null) {
                    key = storedKey;
                    value = RowFormat.decodeValue(stored.getStoredValue(), lease.shardTimeMillis());
                    stored.moveToNext();
                } else {
                    return new ReadResult.Rows(lease.lastSequence(), rows, false);
                }
                if (value != null) {
                    rows.add(new ReadResult.Row(key, value));
                    rowBytes += (long) key.length + value.length;
                }
            }
        }
        return new ReadResult.Rows(lease.lastSequence(), rows, true);
    }

    /** Loads the hash slots and filters of up to {@link MutationBuffer#PREFETCH_COUNT} keys into the CPU cache. */
    private void prefetchKeys(List<byte[]> keys, long[] hashes, ArchiveView archive, long[] archiveHashes, int start) {
        int end = Math.min(hashes.length, start + MutationBuffer.PREFETCH_COUNT);
        int sum = 0;
        for (int i = start; i < end; i++) {
            byte firstKeyByte = keys.get(i)[0];
            sum += database.getKeyFilter(RowFamily.forFirstKeyByte(firstKeyByte))
                    .prefetchKey(hashes[i]);
            if (ArchivedKeys.isArchived(firstKeyByte)) sum += archive.prefetchFilters(archiveHashes[i]);
        }
        for (int age = 0; age < buffers.size(); age++) sum += buffers.get(age).prefetchSlots(hashes, start, end);
        Prefetches.consumeSum(sum);
    }

    /** Reads the buffers and RocksDB. Returns null for a deleted or expired row. */
    private byte @Nullable [] getRecentValue(byte[] key, long hash) throws RocksDBException {
        for (MutationBuffer buffer : buffers) {
            int index = buffer.findMutation(hash, shard, key, 0, key.length, buffer.getLimit(endPosition));
            if (index != MutationBuffer.NONE) return buffer.getValue(index, lease.shardTimeMillis());
        }
        if (!database.getKeyFilter(RowFamily.forFirstKeyByte(key[0])).mayContain(hash)) return NO_RECENT_ROW;
        // Even a read of RocksDB's cache can wait for milliseconds.
        if (!mayReadFiles) return NEEDS_FILE;
        byte[] storedValue = database.getStoredValue(RowFormat.encodeKey(shard, key));
        return storedValue == null ? NO_RECENT_ROW : RowFormat.decodeValue(storedValue, lease.shardTimeMillis());
    }

    private PriorityQueue<RunCursor> openRuns(byte[] fromKey, byte[] toKey) {
        PriorityQueue<RunCursor> runs = new PriorityQueue<>(RunCursor::compareByKeyAndAge);
        int firstPrefix = shard << 8 | (fromKey.length == 0 ? 0 : Byte.toUnsignedInt(fromKey[0]));
        // No key below a one-byte toKey starts with that byte.
        int lastPrefix =
                Math.max(firstPrefix, (shard << 8 | Byte.toUnsignedInt(toKey[0])) - (toKey.length == 1 ? 1 : 0));
        for (int age = 0; age < buffers.size(); age++) {
            MutationBuffer buffer = buffers.get(age);
            int limit = buffer.getLimit(endPosition);
            for (int prefix = firstPrefix; prefix <= lastPrefix; prefix++) {
                for (long[] run : buffer.getScanIndex().getRuns(prefix)) {
                    RunCursor cursor = new RunCursor(buffer, age, limit, run, (byte) prefix, fromKey, toKey);
                    if (cursor.moveToNext()) runs.add(cursor);
                }
            }
        }
        return runs;
    }

    private static void skipKey(PriorityQueue<RunCursor> runs, byte[] key) {
        while (!runs.isEmpty() && Arrays.equals(runs.element().key, key)) {
            RunCursor run = runs.remove();
            if (run.moveToNext()) runs.add(run);
        }
    }

    /** Iterates the keys of one sorted run within a range, each with its last mutation below a limit. */
    private static final class RunCursor {
        final MutationBuffer buffer;
        byte[] key = {};
        int index;

        private final int age;
        private final int limit;
        private final long[] run;
        private final byte firstKeyByte;
        private final byte[] toKey;
        private int offset;

        RunCursor(
                MutationBuffer buffer,
                int age,
                int limit,
                long[] run,
                byte firstKeyByte,
                byte[] fromKey,
                byte[] toKey) {
            this.buffer = buffer;
            this.age = age;
            this.limit = limit;
            this.run = run;
            this.firstKeyByte = firstKeyByte;
            offset = countKeysBelow(fromKey);
            this.toKey = toKey;
        }

        static int compareByKeyAndAge(RunCursor left, RunCursor right) {
            int order = Arrays.compareUnsigned(left.key, right.key);
            return order != 0 ? order : Integer.compare(left.age, right.age);
        }

        boolean moveToNext() {
            while (offset < run.length) {
                if (compareKey(offset, toKey) >= 0) return false;
                int first = ScanIndex.getIndex(run[offset++]);
                if (first >= limit) continue;
                int keyOffset = buffer.getKeyOffset(first);
                key = Arrays.copyOfRange(buffer.getBytes(), keyOffset, keyOffset + buffer.getKeyLength(first));
                index = buffer.isLastVersion(first, limit)
                        ? first
                        : buffer.findMutation(
                                buffer.getKeyHash(first), buffer.getShard(first), key, 0, key.length, limit);
                return true;
            }
            return false;
        }

        private int compareKey(int runOffset, byte[] bound) {
            return buffer.getScanIndex().compareKey(run[runOffset], firstKeyByte, bound);
        }

        private int countKeysBelow(byte[] bound) {
            // Keys that grow with time put most runs entirely on one side of the bound.
            if (compareKey(run.length - 1, bound) < 0) return run.length;
            if (compareKey(0, bound) >= 0) return 0;
            int low = 1;
            int high = run.length - 1;
            while (low < high) {
                int middle = (low + high) >>> 1;
                if (compareKey(middle, bound) < 0) {
                    low = middle + 1;
                } else {
                    high = middle;
                }
            }
            return low;
        }
    }
}
