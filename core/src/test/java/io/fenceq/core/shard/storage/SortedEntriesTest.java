package io.fenceq.core.shard.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.fenceq.core.format.IndexEntry;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SortedEntriesTest {
    private static final int OPERATION_COUNT = 40_000;
    /** The set grows and shrinks in turn for this many operations. */
    private static final int PHASE_LENGTH = 4_000;

    @Test
    void randomOperationsMatchATreeSet() {
        var random = new Random(1);
        var entries = new SortedEntries();
        var expected = new TreeSet<>(IndexEntry::comparePositions);

        for (int i = 0; i < OPERATION_COUNT; i++) {
            boolean isGrowing = i / PHASE_LENGTH % 2 == 0;
            IndexEntry entry = IndexEntry.createPosition(random.nextInt(3), random.nextInt(1_000));
            if (expected.isEmpty() || random.nextInt(10) < (isGrowing ? 8 : 2)) {
                assertEquals(expected.add(entry), entries.add(entry));
            } else {
                switch (random.nextInt(3)) {
                    case 0 -> assertEquals(expected.remove(entry), entries.remove(entry) != null);
                    case 1 -> assertEquals(expected.pollFirst(), entries.removeFirst());
                    default -> assertEquals(expected.pollLast(), entries.removeLast());
                }
            }
            assertEquals(
                    List.copyOf(expected),
                    IntStream.range(0, entries.size()).mapToObj(entries::get).toList());
        }
    }
}
