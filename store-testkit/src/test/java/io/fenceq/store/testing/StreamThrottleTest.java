package io.fenceq.store.testing;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.fenceq.store.stream.StreamThrottle;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class StreamThrottleTest {
    private static final long PAGE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private final StreamThrottle throttle = new StreamThrottle();

    @Test
    void pausesOnlyWhileCommitsAreSlowerThanBefore() {
        recordCommits(20, 80);
        assertEquals(0, throttle.computePauseNanos(PAGE_NANOS));
        recordCommits(8, 120);
        assertEquals(15 * PAGE_NANOS, throttle.computePauseNanos(PAGE_NANOS));
        assertEquals(TimeUnit.SECONDS.toNanos(1), throttle.computePauseNanos(100 * PAGE_NANOS));
        recordCommits(50, 85);
        assertEquals(0, throttle.computePauseNanos(PAGE_NANOS));
    }

    @Test
    void adaptsToALastingChange() {
        recordCommits(1, 2);
        recordCommits(2_000, 30);
        assertEquals(0, throttle.computePauseNanos(PAGE_NANOS));
    }

    /** A fifth of the commits are slow from the start, with or without pauses. */
    @Test
    void copiesWithoutPausesOnAMachineWhoseLatencyVariesForOtherReasons() {
        for (int round = 0; round < 100; round++) {
            recordCommits(4, 5);
            recordCommits(1, 30);
        }
        KnownIssue.expectFailure(
                "the copy pauses", () -> assertEquals(0, throttle.computePauseNanos(PAGE_NANOS), "the copy pauses"));
    }

    private void recordCommits(int commitCount, long latencyMillis) {
        for (int i = 0; i < commitCount; i++) throttle.recordCommit(TimeUnit.MILLISECONDS.toNanos(latencyMillis));
    }
}
