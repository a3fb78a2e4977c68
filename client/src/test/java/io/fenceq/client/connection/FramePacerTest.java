package io.fenceq.client.connection;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

class FramePacerTest {
    private final FramePacer pacer = new FramePacer();
    private long nowMillis = -1_000;

    @Test
    void doesNotDelayForDistanceOrForSomeSlowEnqueues() {
        assertEquals(0, pacer.getDelayMillis(nowMillis));
        assertEquals(0, measureDelayMillis(millis -> 80));
        assertEquals(0, measureDelayMillis(millis -> millis % 10 == 0 ? 81 : 500));
    }

    @Test
    void delaysByHalfOfTheStandingQueueUpToItsLimitUntilTheQueueEnds() {
        assertEquals(0, measureDelayMillis(millis -> 4));
        assertEquals(3, measureDelayMillis(millis -> 10));
        assertEquals(5, measureDelayMillis(millis -> 1_000));
        assertEquals(0, pacer.getDelayMillis(nowMillis + 5));
        assertEquals(0, measureDelayMillis(millis -> 4));
    }

    /** Records one enqueue per millisecond for 300 ms, and returns the delay after a frame. */
    private long measureDelayMillis(LongUnaryOperator latencyMillisByTime) {
        for (int count = 0; count < 300; count++) {
            nowMillis++;
            pacer.recordEnqueueLatency(nowMillis, latencyMillisByTime.applyAsLong(nowMillis));
        }
        pacer.recordFrame(nowMillis);
        return pacer.getDelayMillis(nowMillis);
    }
}
