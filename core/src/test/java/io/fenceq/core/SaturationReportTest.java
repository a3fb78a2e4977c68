package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An owner reports saturation, and so gives shards away, if the queues that it refuses would fit without the others. */
class SaturationReportTest {
    private static final int CAPACITY = 10_000;
    private static final int SAMPLE_COUNT = 20;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void reportsABusyQueueThatFitsOnlyAlone(int seed) {
        int saturatedCount = countSaturatedSamples(seed, CAPACITY * 6 / 10);
        assertTrue(saturatedCount >= SAMPLE_COUNT * 9 / 10, "saturatedCount=" + saturatedCount);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void reportsNoFloodThatFitsNowhere(int seed) {
        int saturatedCount = countSaturatedSamples(seed, 3 * CAPACITY);
        assertTrue(saturatedCount <= SAMPLE_COUNT / 10, "saturatedCount=" + saturatedCount);
    }

    private static int countSaturatedSamples(int seed, int busyTasksPerSecond) {
        var model = new LoadModel(CAPACITY, seed);
        model.setRoundTripMillis(3, 5);
        LoadModel.Load others = model.addLoad("other", 50).startWorker();
        LoadModel.Load busy = model.addLoad("busy", 1).startWorker();
        others.tasksPerSecond = CAPACITY * 7 / 10;
        model.runSeconds(2);
        busy.tasksPerSecond = busyTasksPerSecond;
        model.runSeconds(5);
        int saturatedCount = 0;
        for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
            model.runMillis(500);
            if (model.isSaturated()) saturatedCount++;
        }
        return saturatedCount;
    }
}
