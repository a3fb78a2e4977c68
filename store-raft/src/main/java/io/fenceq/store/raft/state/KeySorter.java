package io.fenceq.store.raft.state;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Sorts mutation indexes by shard and key. It sorts primitive longs that hold 4 key bytes each, and continues with the
 * next bytes only among ties, so it reads a key a few times instead of once per comparison.
 */
final class KeySorter {
    private static final VarHandle CHUNK = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final int INDEX_BITS = 28;
    private static final long INDEX_MASK = (1L << INDEX_BITS) - 1;
    private static final int CHUNK_BYTES = 4;
    /** Holds the number of remaining key bytes, up to {@code CHUNK_BYTES + 1}, so that a prefix sorts first. */
    private static final int LENGTH_BITS = 3;

    private KeySorter() {}

    /** Sorts {@code indexes} in place. */
    static void sortByKey(MutationBuffer buffer, int[] indexes) {
        long[] items = new long[indexes.length];
        for (int i = 0; i < items.length; i++)
            items[i] = (long) buffer.getPrefix(indexes[i]) << INDEX_BITS | indexes[i];
        Arrays.sort(items);
        for (int start = 0, end; start < items.length; start = end) {
            end = findEndOfTies(items, start, items.length);
            sortRange(buffer, items, start, end, 1);
        }
        for (int i = 0; i < items.length; i++) indexes[i] = (int) (items[i] & INDEX_MASK);
    }

    /** Sorts items whose keys have the same first {@code depth} bytes. */
    private static void sortRange(MutationBuffer buffer, long[] items, int from, int to, int depth) {
        if (to - from < 2) return;
        int sum = 0;
        for (int i = from; i < to; i++) {
            if ((i - from) % MutationBuffer.PREFETCH_COUNT == 0)
                sum += prefetchChunks(buffer, items, i, Math.min(to, i + MutationBuffer.PREFETCH_COUNT), depth);
            int index = (int) (items[i] & INDEX_MASK);
            items[i] = readChunk(buffer, index, depth) << INDEX_BITS | index;
        }
        Prefetches.consumeSum(sum);
        Arrays.sort(items, from, to);
        for (int start = from, end; start < to; start = end) {
            end = findEndOfTies(items, start, to);
            boolean hasMoreBytes = (items[start] >>> INDEX_BITS & (1 << LENGTH_BITS) - 1) > CHUNK_BYTES;
            if (hasMoreBytes) sortRange(buffer, items, start, end, depth + CHUNK_BYTES);
        }
    }

    private static int prefetchChunks(MutationBuffer buffer, long[] items, int from, int to, int depth) {
        int sum = 0;
        for (int i = from; i < to; i++)
            sum += buffer.getBytes()[buffer.getKeyOffset((int) (items[i] & INDEX_MASK)) + depth - 1];
        return sum;
    }

    private static long readChunk(MutationBuffer buffer, int index, int depth) {
        byte[] bytes = buffer.getBytes();
        int offset = buffer.getKeyOffset(index) + depth;
        int remainingLength = buffer.getKeyLength(index) - depth;
        long chunk = 0;
        if (remainingLength >= CHUNK_BYTES) {
            chunk = Integer.toUnsignedLong((int) CHUNK.get(bytes, offset));
        } else {
            for (int i = 0; i < CHUNK_BYTES; i++)
                chunk = chunk << 8 | (i < remainingLength ? Byte.toUnsignedInt(bytes[offset + i]) : 0);
        }
        return chunk << LENGTH_BITS | Math.min(remainingLength, CHUNK_BYTES + 1);
    }

    private static int findEndOfTies(long[] items, int start, int to) {
        int end = start + 1;
        while (end < to && items[end] >>> INDEX_BITS == items[start] >>> INDEX_BITS) end++;
        return end;
    }
}
