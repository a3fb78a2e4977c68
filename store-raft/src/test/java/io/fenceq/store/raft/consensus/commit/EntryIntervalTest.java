package io.fenceq.store.raft.consensus.commit;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class EntryIntervalTest {
    private final EntryInterval interval = new EntryInterval(1, 0);
    private long nowNanos;

    @Test
    void isLongOnlyWhileThroughputIsHigh() {
        assertEquals(EntryInterval.SHORT_NANOS, recordEntries(1_000, 6_000));
        assertEquals(EntryInterval.SHORT_NANOS, recordEntries(1, 1 << 20));
        assertEquals(EntryInterval.LONG_NANOS * 5 / 4, recordEntries(1_000, 40_000));
        nowNanos += TimeUnit.SECONDS.toNanos(1);
        assertEquals(EntryInterval.SHORT_NANOS, recordEntries(1, 100_000));
    }

    @Test
    void growsWithTheGroupCountUpToTheLongInterval() {
        assertEquals(3 * EntryInterval.SHORT_NANOS, new EntryInterval(3, 0).recordEntry(100, 1));
        assertEquals(EntryInterval.LONG_NANOS, new EntryInterval(16, 0).recordEntry(100, 1));
    }

    @Test
    void growsWithTheThroughputOfAllGroupsUpToALimit() {
        assertEquals(2 * EntryInterval.LONG_NANOS, recordEntries(1_000, 64_000));
        assertEquals(EntryInterval.MAX_NANOS, recordEntries(1_000, 1_000_000));
        long periodNanos = TimeUnit.SECONDS.toNanos(1);
        assertEquals(3 * EntryInterval.LONG_NANOS, new EntryInterval(3, 0).recordEntry(32_000_000, periodNanos));
    }

    /** Records one entry per millisecond, and returns the interval after the last. */
    private long recordEntries(int entryCount, int entryBytes) {
        long intervalNanos = 0;
        for (int i = 0; i < entryCount; i++) {
            nowNanos += TimeUnit.MILLISECONDS.toNanos(1);
            intervalNanos = interval.recordEntry(entryBytes, nowNanos);
        }
        return intervalNanos;
    }
}
