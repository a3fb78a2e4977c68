package io.fenceq.store.raft.consensus.commit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class CompressionBackoffTest {
    private final CompressionBackoff backoff = new CompressionBackoff();

    @Test
    void rarelyAttemptsEntriesThatDoNotShrinkAndResumesWhenTheyDo() {
        assertEquals(1_000, countAttempts(1_000, true));
        assertTrue(countAttempts(10_000, false) < 100);
        assertTrue(countAttempts(1_000, true) >= 1_000 - CompressionBackoff.MAX_SKIPPED_ENTRIES);
    }

    @Test
    void skipsOneEntryAfterASingleFailure() {
        countAttempts(1, false);
        assertEquals(9, countAttempts(10, true));
    }

    private int countAttempts(int entryCount, boolean isCompressible) {
        int attemptCount = 0;
        for (int index = 0; index < entryCount; index++) {
            if (!backoff.acquireAttempt()) continue;
            attemptCount++;
            backoff.recordAttempt(isCompressible);
        }
        return attemptCount;
    }
}
