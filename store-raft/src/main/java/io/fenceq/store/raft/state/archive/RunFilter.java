package io.fenceq.store.raft.state.archive;

import com.google.common.annotations.VisibleForTesting;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * A Bloom filter of an {@link IndexRun}, in direct memory. The bits of a hash are in different words of one block of 64 bytes, and
 * blocks are in the order of the hashes, so building it from a run writes memory sequentially. One thread fills it before others
 * read it.
 */
final class RunFilter {
    /** May contain every hash. */
    static final RunFilter NONE = new RunFilter(0, 0);

    /** At this size, about 1 in 10,000 absent keys pass. */
    static final double MAX_BITS_PER_ENTRY = 24;

    /** Each bit per entry lowers the natural logarithm of the false positive rate by about this much. */
    static final double LOG_RATE_PER_BIT = 0.46;

    private static final VarHandle WORD = MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.nativeOrder());
    private static final int BLOCK_WORD_COUNT = 8;
    private static final int BLOCK_BYTES = BLOCK_WORD_COUNT * Long.BYTES;
    private static final int BITS_PER_PROBE = 6;
    private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;

    /** A buffer holds less than 2 GiB, so the blocks are in chunks of 1 GiB. */
    private static final int CHUNK_SHIFT = 24;

    final double bitsPerEntry;
    private final long blockCount;
    private final int probeCount;
    private final int chunkShift;
    private final ByteBuf[] allocations;
    private final ByteBuffer[] chunks;

    RunFilter(long entryCount, double bitsPerEntry) {
        this(entryCount, bitsPerEntry, CHUNK_SHIFT);
    }

    /** @param chunkShift the binary logarithm of the number of blocks per chunk */
    @VisibleForTesting
    RunFilter(long entryCount, double bitsPerEntry, int chunkShift) {
        this.bitsPerEntry = bitsPerEntry;
        this.chunkShift = chunkShift;
        blockCount = (long) Math.ceil(entryCount * bitsPerEntry / (BLOCK_BYTES * Byte.SIZE));
        probeCount = (int) Math.min(BLOCK_WORD_COUNT, Math.round(bitsPerEntry * Math.log(2)));
        allocations = new ByteBuf[(int) ((blockCount + (1 << chunkShift) - 1) >> chunkShift)];
        chunks = new ByteBuffer[allocations.length];
        for (int i = 0; i < chunks.length; i++) {
            int byteCount = BLOCK_BYTES * (1 + (int) Math.min(1 << chunkShift, blockCount - ((long) i << chunkShift)));
            allocations[i] = Unpooled.directBuffer(byteCount, byteCount).writeZero(byteCount);
            chunks[i] = allocations[i].nioBuffer().alignedSlice(BLOCK_BYTES);
        }
    }

    long getSizeBytes() {
        return blockCount * BLOCK_BYTES;
    }

    /** Adds the hashes of the first {@code count} index entries. It is fastest if they ascend. */
    void addEntries(long[] entries, int count) {
        if (blockCount == 0) return;
        long[] words = new long[BLOCK_WORD_COUNT];
        for (int next = 0; next < count; ) {
            long block = getBlock(entries[next]);
            do {
                long probes = getProbes(entries[next++]);
                int firstWord = (int) (probes >>> 61);
                for (int i = 0; i < probeCount; i++, probes >>>= BITS_PER_PROBE)
                    words[(firstWord + i) & (BLOCK_WORD_COUNT - 1)] |= 1L << probes;
            } while (next < count && getBlock(entries[next]) == block);
            ByteBuffer chunk = getChunk(block);
            for (int i = 0; i < BLOCK_WORD_COUNT; i++) {
                int offset = getWordOffset(block, i);
                WORD.set(chunk, offset, (long) WORD.get(chunk, offset) | words[i]);
                words[i] = 0;
            }
        }
    }

    boolean mayContain(long hash) {
        if (blockCount == 0) return true;
        long block = getBlock(hash);
        ByteBuffer chunk = getChunk(block);
        long probes = getProbes(hash);
        int firstWord = (int) (probes >>> 61);
        long missingBits = 0;
        for (int i = 0; i < probeCount; i++, probes >>>= BITS_PER_PROBE)
            missingBits |= 1L << probes & ~(long) WORD.get(chunk, getWordOffset(block, firstWord + i));
        return missingBits == 0;
    }

    /** Loads the block of {@code hash} into the CPU cache. The result has no meaning. */
    int prefetchBlock(long hash) {
        long block = getBlock(hash);
        return blockCount == 0 ? 0 : getChunk(block).get(getWordOffset(block, 0));
    }

    /** No thread may use the filter during or after this call. */
    void releaseMemory() {
        for (ByteBuf allocation : allocations) allocation.release();
    }

    private long getBlock(long entry) {
        return Math.multiplyHigh((entry & ~IndexRun.SLOT_MASK) >>> 1, 2 * blockCount);
    }

    private ByteBuffer getChunk(long block) {
        return chunks[(int) (block >> chunkShift)];
    }

    private int getWordOffset(long block, int word) {
        return BLOCK_BYTES * ((int) block & (1 << chunkShift) - 1) + Long.BYTES * (word & (BLOCK_WORD_COUNT - 1));
    }

    /** The highest three bits select the first word, and each {@link #BITS_PER_PROBE} from the lowest on select a bit. */
    private static long getProbes(long entry) {
        long hash = entry >> IndexRun.SLOT_BITS;
        return hash * MULTIPLIER ^ Math.multiplyHigh(hash, MULTIPLIER);
    }
}
