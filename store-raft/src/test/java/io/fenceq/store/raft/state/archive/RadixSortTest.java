package io.fenceq.store.raft.state.archive;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class RadixSortTest {
    /** A random mask makes the values uniform, clustered or equal. */
    @Test
    void sortsOnlyTheRangeLikeArraysSort() {
        var random = new Random(1);
        for (int round = 0; round < 500; round++) {
            long mask = -1;
            for (int i = random.nextInt(7); i > 0; i--) mask &= random.nextLong();
            long[] values = new long[2 + random.nextInt(1 << random.nextInt(15))];
            for (int i = 0; i < values.length; i++) values[i] = random.nextLong() & mask;
            long[] expected = values.clone();
            Arrays.sort(expected, 1, values.length - 1);

            RadixSort.sortRange(values, 1, values.length - 1);

            assertArrayEquals(expected, values, "round " + round);
        }
    }
}
