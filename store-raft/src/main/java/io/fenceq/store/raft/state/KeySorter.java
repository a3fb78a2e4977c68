package io.fenceq.store.raft.state;

import static io.fenceq.store.raft.state.MutationBuffer.PREFETCH_COUNT;

import io.fenceq.store.raft.state.archive.RadixSort;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.LongStream;

/**
 * Iterates mutations in the order of their shards and keys, and has loaded each into the CPU cache when it returns it.
 *
 * <p>It sorts primitive longs, each with some bits of a key above the mutation's index. It orders the keys of one shard and
 * first byte when the iteration reaches them, so that the sort fits the CPU cache, and their ties likewise. A mutation's bytes
 * therefore miss the cache once.
 */
final class KeySorter {
    private static final int CHUNK_BYTES = Integer.BYTES;
    /** Holds the number of remaining key bytes, up to {@code CHUNK_BYTES + 1}, so that a prefix sorts first. */
    private static final int LENGTH_BITS = 3;
    /** Covers the put of a finished task, which spans up to three cache lines. */
    private static final int PREFETCHED_BYTES = 82;

    private final MutationBuffer buffer;
    private final long[] items;
    private final int indexBits;
    private final int[] prefetchedOffsets = new int[PREFETCH_COUNT];

    // Invariant: nextItem <= sortedCount <= prefetchedCount <= prefixEnd <= items.length.
    private int nextItem;
    private int sortedCount;
    private int prefetchedCount;
    private int prefixEnd;

    /** It is fastest if {@code indexes} ascend. */
    KeySorter(MutationBuffer buffer, int[] indexes) {
        this.buffer = buffer;
        // A commit has runs of mutations with one prefix. Each is sorted as its prefix above its start in indexes.
        LongStream.Builder runBuilder = LongStream.builder();
        int indexUnion = 0;
        for (int i = 0, prefix = -1; i < indexes.length; i++) {
            indexUnion |= indexes[i];
            if (buffer.getPrefix(indexes[i]) == prefix) continue;
            prefix = buffer.getPrefix(indexes[i]);
            runBuilder.add((long) prefix << Integer.SIZE | i);
        }
        indexBits = Integer.SIZE - Integer.numberOfLeadingZeros(indexUnion);
        long[] runs = runBuilder.build().toArray();
        BitSet runStarts = new BitSet(indexes.length + 1);
        for (long run : runs) runStarts.set((int) run);
        runStarts.set(indexes.length);
        RadixSort.sortRange(runs, 0, runs.length);
        items = new long[indexes.length];
        int itemCount = 0;
        for (long run : runs) {
            for (int i = (int) run, end = runStarts.nextSetBit(i + 1); i < end; i++)
                items[itemCount++] = run >>> Integer.SIZE << indexBits | indexes[i];
        }
    }

    /** Sorts {@code indexes} in place. */
    static void sortByKey(MutationBuffer buffer, int[] indexes) {
        var sorter = new KeySorter(buffer, indexes);
        for (int i = 0; i < indexes.length; i++) indexes[i] = sorter.takeNextIndex(/* isMutationNeeded= */ false);
    }

    boolean hasNext() {
        return nextItem < items.length;
    }

    int takeNextIndex() {
        return takeNextIndex(/* isMutationNeeded= */ true);
    }

    private int takeNextIndex(boolean isMutationNeeded) {
        if (nextItem == prefixEnd) sortNextPrefix();
        if (nextItem == sortedCount) {
            sortedCount = findEndOfTies(nextItem, prefixEnd);
            if (!isMutationNeeded && sortedCount - nextItem == 1)
                prefetchedCount = Math.max(prefetchedCount, sortedCount);
            while (prefetchedCount < sortedCount) prefetchItems();
            if (sortedCount - nextItem > 1) sortTies(nextItem, sortedCount, 1);
        }
        return getIndex(nextItem++);
    }

    private void sortNextPrefix() {
        prefixEnd = findEndOfTies(nextItem, items.length);
        for (int i = nextItem; i < prefixEnd; i++)
            items[i] = Integer.toUnsignedLong(buffer.getKeyHead(getIndex(i))) << indexBits | getIndex(i);
        RadixSort.sortRange(items, nextItem, prefixEnd);
    }

    private void prefetchItems() {
        int count = Math.min(PREFETCH_COUNT, prefixEnd - prefetchedCount);
        for (int i = 0; i < count; i++) prefetchedOffsets[i] = buffer.getKeyOffset(getIndex(prefetchedCount + i));
        prefetchedCount += count;
        byte[] bytes = buffer.getBytes();
        int sum = 0;
        for (int i = 0; i < count; i++) {
            int endOffset = Math.min(prefetchedOffsets[i] + PREFETCHED_BYTES, bytes.length - 1);
            sum += bytes[prefetchedOffsets[i] - 1] + bytes[(prefetchedOffsets[i] + endOffset) >>> 1] + bytes[endOffset];
        }
        Prefetches.consumeSum(sum);
    }

    /** Sorts items whose keys have the same shard and the same first {@code minDepth} bytes. */
    private void sortTies(int from, int to, int minDepth) {
        int depth = measureCommonPrefix(from, to, minDepth);
        for (int i = from; i < to; i++) items[i] = readChunk(getIndex(i), depth) << indexBits | getIndex(i);
        RadixSort.sortRange(items, from, to);
        for (int start = from, end; start < to; start = end) {
            end = findEndOfTies(start, to);
            boolean hasMoreBytes = (items[start] >>> indexBits & (1 << LENGTH_BITS) - 1) > CHUNK_BYTES;
            if (end - start > 1 && hasMoreBytes) sortTies(start, end, depth + CHUNK_BYTES);
        }
    }

    private int measureCommonPrefix(int from, int to, int minLength) {
        byte[] bytes = buffer.getBytes();
        int firstOffset = buffer.getKeyOffset(getIndex(from));
        int length = buffer.getKeyLength(getIndex(from));
        for (int i = from + 1; i < to && length > minLength; i++) {
            int offset = buffer.getKeyOffset(getIndex(i));
            int mismatch = Arrays.mismatch(
                    bytes, firstOffset, firstOffset + length, bytes, offset, offset + buffer.getKeyLength(getIndex(i)));
            if (mismatch >= 0) length = mismatch;
        }
        return length;
    }

    /** Returns the key's bytes from {@code depth} on, padded with zeros, above {@link #LENGTH_BITS}. */
    private long readChunk(int index, int depth) {
        int remainingLength = buffer.getKeyLength(index) - depth;
        long chunk = Integer.toUnsignedLong(
                Keys.readPaddedInt(buffer.getBytes(), buffer.getKeyOffset(index) + depth, remainingLength));
        return chunk << LENGTH_BITS | Math.min(remainingLength, CHUNK_BYTES + 1);
    }

    private int findEndOfTies(int start, int to) {
        int end = start + 1;
        while (end < to && (items[end] ^ items[start]) >>> indexBits == 0) end++;
        return end;
    }

    private int getIndex(int item) {
        return (int) items[item] & (1 << indexBits) - 1;
    }
}
