package io.fenceq.broker.runtime;

import static io.fenceq.broker.runtime.StoreQueueingMeter.PERIOD_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class StoreQueueingMeterTest {
    private final StoreQueueingMeter meter = new StoreQueueingMeter();

    @Test
    void ignoresDistanceAndRareTimeouts() {
        recordWrites(0, 1, 1_000, 1_005, 1_005, 1_000_000);
        recordWrites(1, 1, 40_000, 40_005);
        recordWrites(1, PERIOD_NANOS, 40_005);
        assertEquals(5, meter.getQueueingNanos());

        recordWrites(0, 2 * PERIOD_NANOS, 7_000);
        assertEquals(0, meter.getQueueingNanos());
    }

    private void recordWrites(int group, long endNanos, long... latenciesNanos) {
        for (long nanos : latenciesNanos) meter.recordWrite(group, endNanos - nanos, endNanos);
    }
}
