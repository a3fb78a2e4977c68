package io.fenceq.broker.runtime;

import static io.fenceq.broker.runtime.LoadPacing.MAX_INTERVAL_NANOS;
import static io.fenceq.broker.runtime.LoadPacing.PERIOD_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class LoadPacingTest {
    @Test
    void followsTheRateOfTheLastPeriod() {
        var pacing = new LoadPacing();

        assertEquals(0, pacing.updateInterval(PERIOD_NANOS, 1_000));
        assertEquals(0, pacing.updateInterval(PERIOD_NANOS + 1, 4_000));
        assertEquals(MAX_INTERVAL_NANOS / 2, pacing.updateInterval(2 * PERIOD_NANOS, 7_000));
        assertEquals(MAX_INTERVAL_NANOS, pacing.updateInterval(3 * PERIOD_NANOS, 100_000));
        assertEquals(0, pacing.updateInterval(4 * PERIOD_NANOS, 100_001));
    }
}
