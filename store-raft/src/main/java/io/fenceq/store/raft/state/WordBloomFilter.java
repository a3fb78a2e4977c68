package io.fenceq.store.raft.state;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * A thread-safe Bloom filter of 64-bit hashes. The bits of a hash are in one word, so an operation costs one cache miss.
 * It is off the heap, where its size would keep G1 above the threshold for concurrent marking.
 */
final class WordBloomFilter {
    private static final VarHandle WORD = MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.nativeOrder());
    private static final int BITS_PER_HASH = 4;

    private final int wordCount;
    private final ByteBuf memory;
    private final ByteBuffer words;

    WordBloomFilter(int wordCount) {
        this.wordCount = wordCount;
        int byteCount = wordCount * Long.BYTES;
        memory = Unpooled.directBuffer(byteCount, byteCount).writeZero(byteCount);
        words = memory.nioBuffer();
    }

    int getWordCount() {
        return wordCount;
    }

    /** No thread may use the filter during or after this call. */
    void releaseMemory() {
        memory.release();
    }

    boolean mayContain(long hash) {
        long mask = getMask(hash);
        return ((long) WORD.getAcquire(words, getWordOffset(hash)) & mask) == mask;
    }

    int prefetchWord(long hash) {
        return words.get(getWordOffset(hash));
    }

    /** Adds the first {@code count} hashes, at most 64, and returns how many of them were new. */
    int addHashes(long[] hashes, int count) {
        // The loads of this loop overlap, whereas each atomic update would wait for its own cache miss.
        long isNewBits = 0;
        for (int i = 0; i < count; i++) {
            long missingBits = getMask(hashes[i]) & ~(long) WORD.get(words, getWordOffset(hashes[i]));
            isNewBits |= ((missingBits | -missingBits) >>> 63) << i;
        }
        for (long remaining = isNewBits; remaining != 0; remaining &= remaining - 1) {
            long hash = hashes[Long.numberOfTrailingZeros(remaining)];
            long unused = (long) WORD.getAndBitwiseOr(words, getWordOffset(hash), getMask(hash));
        }
        return Long.bitCount(isNewBits);
    }

    private int getWordOffset(long hash) {
        return Long.BYTES * (int) (((hash >>> 32) * wordCount) >>> 32);
    }

    private static long getMask(long hash) {
        long mask = 0;
        for (int i = 0; i < BITS_PER_HASH; i++) mask |= 1L << (hash >>> (6 * i));
        return mask;
    }
}
