package io.fenceq.core.shard.filter;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BloomFilterTest {
    /** More than one chunk. */
    private static final int BYTE_COUNT = 9 << 20;

    @ParameterizedTest
    @CsvSource({"20, 0.003", "10, 0.018", "5, 0.106"})
    void containsEveryAddedHashAndFewOthers(int bitsPerHash, double expectedRate) {
        var filter = new BloomFilter(BYTE_COUNT);
        assertFalse(filter.allocateChunk());
        assertTrue(filter.allocateChunk());
        int hashCount = BYTE_COUNT * Byte.SIZE / bitsPerHash;
        new SplittableRandom(1).longs(hashCount, 0, 1L << 40).forEach(filter::addHash);

        assertTrue(new SplittableRandom(1).longs(hashCount, 0, 1L << 40).allMatch(filter::mayContain));
        long positiveCount = new SplittableRandom(2)
                .longs(1_000_000, 0, 1L << 40)
                .filter(filter::mayContain)
                .count();
        assertEquals(expectedRate, positiveCount / 1e6, expectedRate / 5);
    }
}
