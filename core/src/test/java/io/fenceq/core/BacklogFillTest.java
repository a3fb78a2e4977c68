package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import io.fenceq.core.LoadModel.Load;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A producer fills queues with tasks of 2 KiB, beside live queues. */
class BacklogFillTest {
    private static final int CAPACITY = 10_000;
    private static final int FILL_RATE = 2_000;
    private static final int MEASURED_SECONDS = 12;

    @ParameterizedTest
    @CsvSource({"1, 0, 1000, 0", "2, 0, 500, 0", "3, 2, 1000, 0", "4, 0, 4000, 0", "5, 0, 1000, 60000"})
    void onlyTheFillIsSlowedToTheRateOfTheDisk(long seed, int fillSlotCount, int diskCapacity, int delayMillis) {
        var model = new LoadModel(CAPACITY, seed);
        model.setRoundTripMillis(3, 5);
        model.setDiskCapacity(diskCapacity);
        Load live = model.addLoad("live", 4).startWorker();
        Load fill = model.addLoad("fill", 4);
        if (fillSlotCount > 0) fill.startWorker(fillSlotCount);
        fill.delayMillis = delayMillis;
        fill.workMillis = 100;
        fill.payload = ByteString.copyFrom(new byte[2 << 10]);
        live.tasksPerSecond = 500;
        model.runSeconds(2);
        double healthyMillis = live.getDispatchP99Millis();

        fill.tasksPerSecond = FILL_RATE;
        model.runSeconds(MEASURED_SECONDS);

        assertEquals(0, live.refusedCount);
        assertTrue(
                live.getDispatchP99Millis() <= 3 * healthyMillis,
                "p99=" + live.getDispatchP99Millis() + ", healthyMillis=" + healthyMillis);
        int expectedCount = Math.min(FILL_RATE, diskCapacity) * MEASURED_SECONDS;
        int unrefusedCount = FILL_RATE * MEASURED_SECONDS - fill.refusedCount;
        assertTrue(unrefusedCount >= 0.9 * expectedCount, "unrefusedCount=" + unrefusedCount);
    }
}
