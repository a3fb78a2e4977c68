package io.fenceq.store.raft.state;

import io.fenceq.store.LeaseRecord;
import io.fenceq.store.LeaseRules;
import io.fenceq.store.MutationReader;
import io.fenceq.store.ReadOperation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * What one read needs of a {@link YoungTable}, copied so that the read can wait for the disk without the table's monitor.
 *
 * @param rows the young rows that can be part of the result, or null if there are none
 */
record YoungView(
        LeaseRecord lease, long endPosition, @Nullable MutationBuffer rows) {
    /** {@code table} is null for a shard that was never written. */
    static YoungView copyFrom(@Nullable YoungTable table, ReadOperation operation) {
        if (table == null) return new YoungView(LeaseRecord.INITIAL, 0, null);
        synchronized (table) {
            IntList offsets = new IntList();
            if (operation instanceof ReadOperation.Scan scan) selectRange(table, scan, offsets);
            else if (!table.isEmpty()) selectKeys(table, (ReadOperation.Get) operation, offsets);
            int[] putOffsets = offsets.removeAll();
            return new YoungView(
                    table.lease,
                    table.endPosition,
                    putOffsets.length == 0
                            ? null
                            : MutationBuffer.copyPuts(operation.shard(), table.getRing(), putOffsets));
        }
    }

    /** Returns the young rows, followed by {@code buffers}. */
    List<MutationBuffer> prependRows(List<MutationBuffer> buffers) {
        if (rows == null) return buffers;
        List<MutationBuffer> allBuffers = new ArrayList<>(buffers);
        allBuffers.add(0, rows);
        return allBuffers;
    }

    private static void selectKeys(YoungTable table, ReadOperation.Get get, IntList offsets) {
        for (byte[] key : get.keys()) {
            int tag = YoungTable.computeTag(Hashes.hashKey(get.shard(), key, 0, key.length), key[0]);
            int offset = table.getOffset(table.findSlot(tag, key, 0, key.length));
            if (offset != 0) offsets.add(offset);
        }
    }

    /** Selects the first rows of the range, until they alone reach a limit of {@code scan}. */
    private static void selectRange(YoungTable table, ReadOperation.Scan scan, IntList offsets) {
        byte[] ring = table.getRing();
        List<Put> puts = new ArrayList<>();
        table.forEachPut(getFirstByte(scan.fromKey()), getFirstByte(scan.toKey()), offset -> {
            Put put = new Put(ring, offset);
            if (put.compareKey(scan.fromKey()) >= 0 && put.compareKey(scan.toKey()) < 0) puts.add(put);
        });
        PriorityQueue<Put> heap = new PriorityQueue<>(puts);
        long rowBytes = 0;
        for (int rowCount = 0; !heap.isEmpty() && rowCount < scan.maxRows() && rowBytes < scan.maxBytes(); ) {
            int offset = heap.remove().offset();
            offsets.add(offset);
            var put = new MutationReader(ring, offset, ring.length - offset);
            put.readNext();
            if (LeaseRules.isExpired(put.getExpiresAtMillis(), table.lease.shardTimeMillis())) continue;
            rowCount++;
            rowBytes += put.getKeyLength() + put.getValueLength();
        }
    }

    private static int getFirstByte(byte[] key) {
        return key.length == 0 ? 0 : Byte.toUnsignedInt(key[0]);
    }

    /** The put at {@code offset}, ordered by its key. */
    @SuppressWarnings("ArrayRecordComponent") // All puts of a read share the array.
    private record Put(byte[] ring, int offset) implements Comparable<Put> {
        @Override
        public int compareTo(Put other) {
            return compareKey(
                    ring,
                    MutationReader.getKeyOffsetAt(other.offset),
                    MutationReader.getKeyLengthAt(ring, other.offset));
        }

        int compareKey(byte[] key) {
            return compareKey(key, 0, key.length);
        }

        private int compareKey(byte[] key, int keyOffset, int keyLength) {
            int start = MutationReader.getKeyOffsetAt(offset);
            int end = start + MutationReader.getKeyLengthAt(ring, offset);
            return Arrays.compareUnsigned(ring, start, end, key, keyOffset, keyOffset + keyLength);
        }
    }
}
