package io.fenceq.store.raft.state;

/**
 * A Bloom filter of the keys that have a put in a readable {@link MutationBuffer}, apart from the keys of the archived tables.
 * It has two generations, and forgets the older one once its buffers are written. For the apply thread.
 */
final class BufferedPutFilter {
    /** The generations alternate, so that a probe reads one cache line. */
    private final long[] words;

    private int currentGeneration;

    /** The position after the last put of the older generation. */
    private long olderEndPosition;

    BufferedPutFilter(int byteCount) {
        words = new long[2 * Math.max(1, byteCount / (2 * Long.BYTES))];
    }

    void addKey(long hash) {
        words[getWordIndex(hash) + currentGeneration] |= WordBloomFilter.getMask(hash);
    }

    boolean mayContain(long hash) {
        int index = getWordIndex(hash);
        long mask = WordBloomFilter.getMask(hash);
        return (words[index] & mask) == mask || (words[index + 1] & mask) == mask;
    }

    /** See {@link Prefetches}. */
    int prefetchKey(long hash) {
        return (int) words[getWordIndex(hash)];
    }

    /** The readable buffers hold the mutations with {@code firstPosition <= position < endPosition}. */
    void forgetWrittenPuts(long firstPosition, long endPosition) {
        if (firstPosition < olderEndPosition) return;
        currentGeneration ^= 1;
        for (int index = currentGeneration; index < words.length; index += 2) words[index] = 0;
        olderEndPosition = endPosition;
    }

    private int getWordIndex(long hash) {
        return 2 * (int) (((hash >>> 32) * (words.length / 2)) >>> 32);
    }
}
