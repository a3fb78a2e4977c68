package io.fenceq.store.raft.state;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.fenceq.store.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** On a virtual clock, entries arrive fast enough to fill one buffer per second. */
final class ApplyPacerTest {
    private static final int ENTRIES_PER_BUFFER = 100;
    private static final long ENTRY_INTERVAL_NANOS = MILLISECONDS.toNanos(10);

    private final ApplyPacer pacer = new ApplyPacer();
    private long nowNanos;

    @Test
    void delaysNoEntryWhileTheDiskKeepsUp() {
        for (int count = 0; count < 10; count++) assertEquals(0, fillBuffer(500));
    }

    @Test
    void spreadsRecurringWaitsOverAllEntries() {
        fillBuffer(10_000);
        fillBuffer(10_000);

        for (int count = 0; count < 10; count++) {
            long maxDelayMillis = fillBuffer(count % 2 == 0 ? 100 : 10_000);
            assertTrue(maxDelayMillis < 1_000, "maxDelayMillis=" + maxDelayMillis);
        }
    }

    /** Most of the buffer is used before the wait proves to be long. */
    @Test
    void knownIssueSpreadsTheFirstLongWaitOverAllEntries() {
        long maxDelayMillis = fillBuffer(30_000);

        KnownIssue.expectFailure(
                "an entry stalls",
                () -> assertTrue(maxDelayMillis < 1_000, "an entry stalls for " + maxDelayMillis + " ms"));
    }

    /** Returns the longest delay of an entry in milliseconds, if the next buffer is ready after {@code waitMillis}. */
    @CanIgnoreReturnValue
    private long fillBuffer(long waitMillis) {
        long readyNanos = nowNanos + MILLISECONDS.toNanos(waitMillis);
        long maxDelayNanos = 0;
        pacer.startBuffer(nowNanos);
        for (int freeCount = ENTRIES_PER_BUFFER - 1; freeCount >= 0; freeCount--) {
            nowNanos += ENTRY_INTERVAL_NANOS;
            long delayNanos = Math.max(0, readyNanos - nowNanos);
            if (delayNanos > 0 && freeCount > 0) {
                delayNanos = Math.min(
                        delayNanos, pacer.computeDelayNanos((double) freeCount / ENTRIES_PER_BUFFER, nowNanos));
            }
            nowNanos += delayNanos;
            maxDelayNanos = Math.max(maxDelayNanos, delayNanos);
        }
        return NANOSECONDS.toMillis(maxDelayNanos);
    }
}
