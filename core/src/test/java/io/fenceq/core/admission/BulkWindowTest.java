package io.fenceq.core.admission;

import static io.fenceq.core.common.Context.MILLISECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BulkWindowTest {
    private static final long SAMPLE_NANOS = 10 * MILLISECOND;
    private static final long LATENCY_NANOS = 3 * MILLISECOND;

    private final BulkWindow window = new BulkWindow();
    private final TotalWindow total = new TotalWindow(16_384);
    private long nowNanos;

    /** The flood gets 20 enqueues per regular one, which is no majority by itself. */
    @ParameterizedTest
    @CsvSource({"150, true", "500, false"})
    void yieldsOnlyToQueuesWithMoreThanASmallShareOfTheCapacity(int capacityPerSample, boolean isYielding) {
        total.setBaseLatency(LATENCY_NANOS);
        addSamples(capacityPerSample, 0);

        addSamples(5, 100);

        assertEquals(isYielding, window.isYielding());
    }

    private void addSamples(int regularCount, int bulkCount) {
        for (int index = 0; index < 400; index++) {
            var sample = new Sample(nowNanos);
            sample.addWork(regularCount, regularCount, /* isBulk= */ false, LATENCY_NANOS);
            sample.addWork(bulkCount, bulkCount, /* isBulk= */ true, LATENCY_NANOS);
            sample.bulkEnqueueCount = bulkCount;
            sample.peakBulkCost = bulkCount;
            sample.peakCost = regularCount + bulkCount;
            nowNanos += SAMPLE_NANOS;
            window.updateSize(sample, nowNanos, /* hasRegularWork= */ true, /* isTotalWindowFull= */ false, total);
        }
    }
}
