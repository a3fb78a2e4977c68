package io.fenceq.broker.runtime;

import static io.fenceq.broker.runtime.LoadPacing.MAX_INTERVAL_NANOS;
import static io.fenceq.broker.runtime.LoadPacing.PERIOD_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoadPacingTest {
    @ParameterizedTest
    @CsvSource({"0.5, 1.5, 0", "0.5, 4, 2", "0.5, 100, 4", "0.05, 100, 0"})
    void followsTheQueueingOfWritesOnlyIfTheThreadIsBusy(
            double utilization, double queueingMillis, double expectedMillis) {
        var pacing = new LoadPacing(() -> (long) (utilization * PERIOD_NANOS), () -> (long) (1e6 * queueingMillis));

        assertEquals((long) (1e6 * expectedMillis), pacing.updateInterval(PERIOD_NANOS, 0));
    }

    @ParameterizedTest
    @CsvSource({"24000, 0", "28000, 1", "32000, 2", "75000, 2", "165000, 3"})
    void reachesHalfOfItsMaximumSoonAfterTheUnpacedRate(long requestsPerSecond, long expectedMillis) {
        var pacing = new LoadPacing(() -> 0, () -> 0);

        assertEquals(
                1_000_000 * expectedMillis,
                pacing.updateInterval(PERIOD_NANOS, requestsPerSecond * PERIOD_NANOS / 1_000_000_000));
    }

    @Test
    void followsTheRateOfTheLastPeriod() {
        var pacing = new LoadPacing(() -> 0, () -> 0);

        assertEquals(0, pacing.updateInterval(PERIOD_NANOS, 1_000));
        assertEquals(0, pacing.updateInterval(PERIOD_NANOS + 1, 4_000));
        assertEquals(MAX_INTERVAL_NANOS / 2, pacing.updateInterval(2 * PERIOD_NANOS, 7_000));
        assertEquals(MAX_INTERVAL_NANOS, pacing.updateInterval(3 * PERIOD_NANOS, 100_000));
        assertEquals(0, pacing.updateInterval(4 * PERIOD_NANOS, 100_001));
    }
}
