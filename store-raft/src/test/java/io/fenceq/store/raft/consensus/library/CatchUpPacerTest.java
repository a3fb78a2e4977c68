package io.fenceq.store.raft.consensus.library;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A follower that is far behind, with a full window of requests for committed entries. */
class CatchUpPacerTest {
    private static final int GROUP_COUNT = 3;
    private static final int WINDOW_REQUEST_COUNT = 64;

    private final CatchUpPacer pacer = new CatchUpPacer(GROUP_COUNT, 0);
    private SplittableRandom random = new SplittableRandom(1);
    private long nowNanos;
    private long logBytes;
    private long committedIndex = 1_000_000;
    private long addedIndex;
    private long sentIndex;
    private long sentBytes;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void sendsInOrderAndInProportionToTheLog(int seed) {
        random = new SplittableRandom(seed);
        runMillis(10_000, 50_000_000);
        assertEquals(CatchUpPacer.LOG_RATE_FACTOR, (double) sentBytes / (double) logBytes, 0.05);
    }

    @Test
    void sendsAtTheMinimumRateUnderALightLoad() {
        runMillis(10_000, 100_000);
        assertEquals(1, (double) sentBytes / 10 * GROUP_COUNT / CatchUpPacer.MIN_BYTES_PER_SECOND_AND_NODE, 0.05);
    }

    @Test
    void delaysNothingWhileTheGroupDoesNotCommit() {
        runMillis(1_000, 50_000_000);
        assertFalse(pacer.sendDueRequests(logBytes, nowNanos + CatchUpPacer.COMMIT_TIMEOUT_NANOS));
        assertEquals(addedIndex, sentIndex);
    }

    @Test
    void delaysNoUncommittedEntry() {
        runMillis(1_000, 50_000_000);
        pacer.addRequest(committedIndex + 1, 100, () -> assertEquals(addedIndex, sentIndex++));
        assertEquals(addedIndex + 1, sentIndex);
    }

    private void runMillis(long durationMillis, long logBytesPerSecond) {
        for (long endNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(durationMillis); nowNanos < endNanos; ) {
            long stepNanos = random.nextLong(CatchUpPacer.POLL_INTERVAL_NANOS, 4 * CatchUpPacer.POLL_INTERVAL_NANOS);
            nowNanos += stepNanos;
            logBytes += logBytesPerSecond * stepNanos / TimeUnit.SECONDS.toNanos(1);
            pacer.recordCommittedIndex(++committedIndex, nowNanos);
            while (addedIndex - sentIndex < WINDOW_REQUEST_COUNT) addRequest();
            pacer.sendDueRequests(logBytes, nowNanos);
        }
    }

    private void addRequest() {
        long index = ++addedIndex;
        int byteCount = random.nextInt(128 << 10, 384 << 10);
        pacer.addRequest(index, byteCount, () -> {
            assertEquals(index, ++sentIndex);
            sentBytes += byteCount;
        });
    }
}
