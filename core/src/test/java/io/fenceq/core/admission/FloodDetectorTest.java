package io.fenceq.core.admission;

import static io.fenceq.core.common.Context.MILLISECOND;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.protocol.Enqueues;
import org.junit.jupiter.api.Test;

/** A new detector, as an owner has for the store group of a shard that it takes over. Its queues have refusals. */
class FloodDetectorTest {
    private static final int CHECK_INTERVAL_MILLIS = 50;
    private static final int STARTED_COST_PER_CHECK = 2_000;

    private final FloodDetector detector = new FloodDetector();
    private long nowNanos;

    @Test
    void takesTheBacklogOfATakeoverForNoFlood() {
        detector.recordTakeover(nowNanos);

        assertFalse(isEverFlooded(/* millis= */ 500, /* demandPerStartedCost= */ 3));
        assertFalse(isEverFlooded(/* millis= */ 5_000, /* demandPerStartedCost= */ 0.7));
    }

    @Test
    void detectsAFloodThatOutlastsATakeover() {
        detector.recordTakeover(nowNanos);

        assertTrue(isEverFlooded(/* millis= */ 2_500, /* demandPerStartedCost= */ 3));
    }

    private boolean isEverFlooded(int millis, double demandPerStartedCost) {
        boolean wasFlooded = false;
        for (int check = 0; check < millis / CHECK_INTERVAL_MILLIS; check++) {
            double sampleCount = demandPerStartedCost * STARTED_COST_PER_CHECK / Enqueues.SAMPLE_INTERVAL;
            for (int sample = 0; sample < sampleCount; sample++) detector.recordSample(1);
            detector.recordStart(STARTED_COST_PER_CHECK, /* isMeasured= */ true, nowNanos);
            nowNanos += CHECK_INTERVAL_MILLIS * MILLISECOND;
            detector.updateState(nowNanos, /* hasRefusals= */ true, /* hasLongWait= */ false);
            wasFlooded |= detector.isFlooded();
        }
        return wasFlooded;
    }
}
