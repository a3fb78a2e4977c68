package io.fenceq.store.raft.state.archive;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RunFilterTest {
    private static final int ENTRY_COUNT = 100_000;
    private static final int ABSENT_COUNT = 1_000_000;

    @ParameterizedTest
    @CsvSource({"1, 24, 0.65", "4, 24, 0.16", "10, 24, 0.012", "24, 24, 0.00015", "10, 4, 0.012", "24, 0, 0.00015"})
    void containsEveryEntryAndFewOthersInAnyNumberOfChunks(double bitsPerEntry, int chunkShift, double maxRate) {
        var random = new Random(1);
        long[] entries = random.longs(ENTRY_COUNT).sorted().toArray();
        var filter = new RunFilter(ENTRY_COUNT, bitsPerEntry, chunkShift);
        for (int start = 0; start < ENTRY_COUNT; start += 100)
            filter.addEntries(Arrays.copyOfRange(entries, start, start + 100), 100);

        assertEquals(
                ENTRY_COUNT,
                Arrays.stream(entries)
                        .filter(entry -> filter.mayContain(entry & ~IndexRun.SLOT_MASK))
                        .count());
        long passedCount = random.longs(ABSENT_COUNT).filter(filter::mayContain).count();
        assertTrue(passedCount <= maxRate * ABSENT_COUNT, "passedCount=" + passedCount);
        filter.releaseMemory();
    }

    @ParameterizedTest
    @CsvSource({"30000000000, 10", "1000000000, 24"})
    void planUsesABudgetAboveTwoGibibytesForOneRun(long entryCount, double bitsPerEntry) {
        long budgetBytes = (long) (1.25 * entryCount * bitsPerEntry / Byte.SIZE);

        assertTrue(new FilterPlan(new long[] {entryCount}, budgetBytes).getBitsPerEntry(entryCount) >= bitsPerEntry);
    }
}
