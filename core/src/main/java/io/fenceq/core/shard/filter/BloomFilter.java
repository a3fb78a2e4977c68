package io.fenceq.core.shard.filter;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.fenceq.core.environment.PreloadBatch;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;

/**
 * A Bloom filter that sets four bits of one word per hash, so that an operation has one cache miss. The rate of false
 * positives is about 0.4% at 20 bits per hash, 2% at 10, and 11% at 5.
 */
final class BloomFilter {
    static final long MAX_BYTES = (long) Integer.MAX_VALUE * Long.BYTES;

    /** With its header, a chunk fills 8 MiB. One large array would need contiguous regions, and a pause to clear them. */
    private static final int CHUNK_WORDS = (1 << 20) - 4;

    private final long[][] chunks;
    /** Most filters have only this chunk, and the reference saves each operation a cache miss. */
    private long[] firstChunk = new long[0];

    private final int wordCount;
    private int allocatedChunkCount;
    private long hashCount;

    /** The filter is usable once {@link #allocateChunk} has returned true. */
    BloomFilter(long byteCount) {
        checkArgument(byteCount >= Long.BYTES && byteCount <= MAX_BYTES, "byteCount=%s", byteCount);
        wordCount = (int) (byteCount / Long.BYTES);
        chunks = new long[(wordCount - 1) / CHUNK_WORDS + 1][];
    }

    /** For a filter of one chunk. */
    static BloomFilter createAllocated(long byteCount) {
        var filter = new BloomFilter(byteCount);
        checkArgument(filter.allocateChunk(), "byteCount=%s exceeds one chunk", byteCount);
        return filter;
    }

    /** The result does not know its {@link #getHashCount}. */
    static BloomFilter decodeWords(ByteString words) {
        BloomFilter filter = createAllocated(words.size());
        words.asReadOnlyByteBuffer().asLongBuffer().get(filter.chunks[0]);
        return filter;
    }

    /** The result is stored, so the functions that select a hash's bits are part of the row format. */
    ByteString encodeWords() {
        ByteBuffer words = ByteBuffer.allocate(Math.toIntExact(getByteCount()));
        LongBuffer output = words.asLongBuffer();
        for (long[] chunk : chunks) output.put(chunk);
        return UnsafeByteOperations.unsafeWrap(words);
    }

    /** Returns whether that was the last chunk. */
    boolean allocateChunk() {
        chunks[allocatedChunkCount] = new long[Math.min(CHUNK_WORDS, wordCount - allocatedChunkCount * CHUNK_WORDS)];
        firstChunk = chunks[0];
        return ++allocatedChunkCount == chunks.length;
    }

    long getByteCount() {
        return (long) wordCount * Long.BYTES;
    }

    /** Returns the number of added hashes, without those that {@link #mayContain} already accepted. */
    long getHashCount() {
        return hashCount;
    }

    /** It has no branch on the word, so the cache misses of consecutive calls overlap. */
    void addHash(long hash) {
        long mixedHash = HashCommon.murmurHash3(hash);
        int index = computeIndex(mixedHash);
        long[] chunk = getChunk(index);
        long word = chunk[index % CHUNK_WORDS];
        long newBits = computeMask(mixedHash) & ~word;
        chunk[index % CHUNK_WORDS] = word | newBits;
        hashCount += (newBits | -newBits) >>> (Long.SIZE - 1);
    }

    boolean mayContain(long hash) {
        long mixedHash = HashCommon.murmurHash3(hash);
        int index = computeIndex(mixedHash);
        long mask = computeMask(mixedHash);
        return (getChunk(index)[index % CHUNK_WORDS] & mask) == mask;
    }

    void preloadWord(long hash, PreloadBatch batch) {
        int index = computeIndex(HashCommon.murmurHash3(hash));
        batch.addWord(getChunk(index), index % CHUNK_WORDS);
    }

    private long[] getChunk(int wordIndex) {
        return wordIndex < CHUNK_WORDS ? firstChunk : chunks[wordIndex / CHUNK_WORDS];
    }

    private int computeIndex(long mixedHash) {
        return (int) (((mixedHash >>> Integer.SIZE) * wordCount) >>> Integer.SIZE);
    }

    /** A shift uses only the lowest six bits of its distance. */
    private static long computeMask(long mixedHash) {
        return 1L << mixedHash | 1L << (mixedHash >>> 6) | 1L << (mixedHash >>> 12) | 1L << (mixedHash >>> 18);
    }
}
