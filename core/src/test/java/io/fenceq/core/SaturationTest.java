package io.fenceq.core;

import static io.fenceq.store.testing.KnownIssue.expectFailure;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.core.LoadModel.Load;
import io.fenceq.core.access.Principal;
import io.fenceq.protocol.v1.Request;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How a saturated owner divides the modelled store between enqueues and completions. All rates are in virtual time. */
@Execution(ExecutionMode.CONCURRENT)
class SaturationTest {
    private static final int ROWS_PER_SECOND = 10_000;

    private final LoadModel model = new LoadModel(ROWS_PER_SECOND / 2, Long.getLong("fenceq.seed", 1));

    /** {@code capacity} is about the highest rate that the keys sustain, which the test first verifies. */
    @ParameterizedTest
    @CsvSource({"50, 3400, 2", "50, 3400, 3", "100, 3700, 2", "100, 3700, 3", "1000000, 4800, 3"})
    void completesNineTenthsOfItsCapacityAndRecoversWithinFiveSeconds(int keyCount, int capacity, int loadFactor) {
        model.setRoundTripMillis(2, 2);
        Load load = model.addLoad("load", 4).startWorker();
        load.orderingKeyCount = keyCount;
        load.tasksPerSecond = capacity;
        model.runSeconds(2);
        assertEquals(0, load.refusedCount);
        assertRateAtLeast(0.95 * capacity, load.handOutCount, 2);

        load.tasksPerSecond = loadFactor * capacity;
        model.runSeconds(8);
        assertRateAtLeast(0.9 * capacity, load.handOutCount, 8);

        load.tasksPerSecond = capacity / 2;
        model.runSeconds(4);
        model.runSeconds(1);
        assertEquals(0, load.refusedCount);
        assertTrue(load.getDispatchP99Millis() < 25, "p99Millis=" + load.getDispatchP99Millis());
    }

    /** In each case, many tasks of the overload wait for a slot or for their ordering key. */
    @ParameterizedTest(name = "slotCount={0}, workMillis={1}, keyCount={2}")
    @CsvSource({"400, 50, 0", "2000, 0, 300"})
    void completesFourFifthsOfItsCapacityAlthoughEveryMutationIsCharged(int slotCount, int workMillis, int keyCount) {
        Load load = startOverload(slotCount, workMillis, keyCount);
        model.runSeconds(8);

        assertRateAtLeast(0.8 * ROWS_PER_SECOND / 2, load.handOutCount, 8);
    }

    /** So few slots or keys serve half of the capacity only while the store has no queue. */
    @ParameterizedTest(name = "slotCount={0}, keyCount={1}")
    @CsvSource({"32, 0", "2000, 20"})
    void recoversFromAnOverloadWithFewSlotsOrKeys(int slotCount, int keyCount) {
        Load load = startOverload(slotCount, 0, keyCount);
        model.runSeconds(8);
        load.tasksPerSecond = ROWS_PER_SECOND / 4;
        model.runSeconds(5);
        model.runSeconds(2);

        assertRateAtLeast(0.9 * load.tasksPerSecond, load.handOutCount, 2);
    }

    /** A task that waits for a slot or a key writes three rows, so the store carries a third of its rows as tasks. */
    @ParameterizedTest(name = "slotCount={0}, keyCount={1}")
    @CsvSource({"32, 0", "2000, 20"})
    void keepsTheStoreBusyWithCompletionsWithFewSlotsOrKeys(int slotCount, int keyCount) {
        Load load = startOverload(slotCount, 0, keyCount);
        model.runSeconds(8);

        assertRateAtLeast(0.9 * ROWS_PER_SECOND / 3, load.handOutCount, 8);
    }

    /** The store carries these enqueues alone, so its latency rises slowly, and the backlog has ordinary rows before any pacing. */
    @Test
    void recoversFromAModerateOverloadWithTenKeys() {
        model.chargeEveryMutation();
        model.setRoundTripMillis(2, 2);
        Load load = model.addLoad("load", 4).startWorker();
        load.orderingKeyCount = 10;
        load.tasksPerSecond = 1_500;
        model.runSeconds(2);
        load.tasksPerSecond = 6_000;
        model.runSeconds(12);
        load.tasksPerSecond = 1_500;
        model.runSeconds(5);
        model.runSeconds(1);

        expectFailure("tasks still wait", () -> assertTrue(load.getDispatchP99Millis() < 1_000, "tasks still wait"));
    }

    /** With so few slots, no credit is prefetched, as with polls. Pacing would halve the enqueues. */
    @Test
    void doesNotPaceEnqueuesByTheLeasesOfARateLimitedQueue() {
        model.setRoundTripMillis(2, 2);
        Load load = model.addLoad("load", 1).startWorker(32);
        Request.Builder update = Request.newBuilder();
        update.getUpdateQueueBuilder().setQueue("load0").getSettingsBuilder().setMaxDispatchPerSecond(2_000);
        model.getGateway().submit(Principal.ANONYMOUS, update.build(), response -> assertFalse(response.hasProblem()));
        load.tasksPerSecond = 3 * ROWS_PER_SECOND / 2;
        model.runSeconds(4);
        model.runSeconds(4);

        assertRateAtLeast(0.6 * ROWS_PER_SECOND, 4 * load.tasksPerSecond - load.refusedCount, 4);
    }

    /** Runs the first 4 s of three times the capacity. */
    private Load startOverload(int slotCount, int workMillis, int keyCount) {
        model.chargeEveryMutation();
        model.setRoundTripMillis(2, 2);
        Load load = model.addLoad("load", 4).startWorker(slotCount);
        load.workMillis = workMillis;
        load.orderingKeyCount = keyCount;
        load.tasksPerSecond = ROWS_PER_SECOND / 4;
        model.runSeconds(2);
        assertRateAtLeast(0.9 * load.tasksPerSecond, load.handOutCount, 2);
        load.tasksPerSecond = 3 * ROWS_PER_SECOND / 2;
        model.runSeconds(4);
        return load;
    }

    /** With this much jitter, only a high latency keeps the store busy. An enqueue writes one row, and a hand-out two. */
    @ParameterizedTest
    @CsvSource({"0, 0", "100, 500", "1000, 500"})
    void fillsABacklogAtFullSpeedWithoutWorkersOrWithSlowOnes(int slotCount, int workMillis) {
        model.setRoundTripMillis(3, 25);
        Load load = model.addLoad("load", 4);
        if (slotCount > 0) load.startWorker(slotCount);
        load.workMillis = workMillis;
        load.tasksPerSecond = 3 * ROWS_PER_SECOND / 2;
        model.runSeconds(4);
        model.runSeconds(4);

        int acceptedCount = 4 * load.tasksPerSecond - load.refusedCount;
        assertRateAtLeast(0.85 * ROWS_PER_SECOND, acceptedCount + 2 * load.handOutCount, 4);
    }

    /** The owner is not saturated, although nearly all leases are late and the backlog grows. */
    @ParameterizedTest
    @CsvSource({"1, 2, 2", "4, 2, 2", "10, 3, 25", "40, 40, 40"})
    void refusesNothingBelowCapacityWhenFewKeysLimitTheWorkers(int keyCount, int minMillis, int maxMillis) {
        model.setRoundTripMillis(minMillis, maxMillis);
        Load load = model.addLoad("load", 4).startWorker();
        load.orderingKeyCount = keyCount;
        load.tasksPerSecond = 4_000;
        model.runSeconds(4);
        model.stallStoreMillis(500);
        model.runSeconds(8);

        assertEquals(0, load.refusedCount);
    }

    private static void assertRateAtLeast(double minRate, int count, int seconds) {
        assertTrue(
                count >= minRate * seconds, "expected a rate of at least " + minRate + ", but was " + count / seconds);
    }
}
