package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import io.fenceq.core.LoadModel.Load;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The owner's admission control against a modelled store. All rates and latencies are in virtual time. The property fenceq.seedCount sets the number of seeds. */
@ParameterizedClass(name = "seed {0}")
@MethodSource("listSeeds")
@Execution(ExecutionMode.CONCURRENT)
class AdmissionControlTest {
    private static final int CAPACITY = 5_000;

    private final LoadModel model;

    AdmissionControlTest(long seed) {
        model = new LoadModel(CAPACITY, seed);
    }

    static LongStream listSeeds() {
        long firstSeed = Long.getLong("fenceq.seed", 1);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("fenceq.seedCount", 1));
    }

    @ParameterizedTest
    @CsvSource({"1, 1, 1", "4, 1, 1", "300, 1, 1", "4, 3, 25"})
    void completesMostOfItsCapacityAtThreeTimesCapacityAndRecovers(int queueCount, int minMillis, int maxMillis) {
        model.setRoundTripMillis(minMillis, maxMillis);
        Load load = model.addLoad("load", queueCount).startWorker();
        load.tasksPerSecond = 3 * CAPACITY;
        model.runSeconds(4);
        model.runSeconds(5);
        assertAtLeast(0.8 * 5 * CAPACITY, load.handOutCount);
        assertAtMost(1_000, load.getDispatchP99Millis());

        load.tasksPerSecond = CAPACITY / 2;
        model.runSeconds(1);
        model.runSeconds(1);
        assertEquals(0, load.refusedCount);
        assertAtMost(10 + 4 * maxMillis, load.getDispatchP99Millis());
    }

    /** The slots suffice for the capacity only while latency is low, so enqueues must not outrun the hand-outs. */
    @Test
    void keepsTheStoreBusyWithCompletionsWhenWorkersHaveFewSlots() {
        Load load = model.addLoad("load", 4).startWorker(128);
        load.tasksPerSecond = 3 * CAPACITY;
        model.runSeconds(6);
        model.runSeconds(5);
        // The capacity for tasks that wait for a slot, which write three rows instead of two.
        assertAtLeast(2.0 / 3 * 5 * CAPACITY, load.handOutCount);
    }

    @Test
    void keepsItsThroughputBetweenFrequentPauses() {
        Load load = model.addLoad("load", 4).startWorker();
        load.tasksPerSecond = 3 * CAPACITY;
        model.pauseStorePeriodically(30, 300);
        model.runSeconds(4);
        model.runSeconds(5);
        assertAtLeast(0.9 * 0.9 * 5 * CAPACITY, load.handOutCount);
    }

    @Test
    void floodedQueueAtMostDoublesTheLatencyOfOtherQueues() {
        model.setRoundTripMillis(3, 5);
        Load others = model.addLoad("other", 6).startWorker();
        Load flood = model.addLoad("flood", 1).startWorker();
        others.tasksPerSecond = CAPACITY / 2;
        model.runSeconds(2);
        double p99Millis = others.getDispatchP99Millis();

        flood.tasksPerSecond = 3 * CAPACITY;
        model.runSeconds(3);
        assertEquals(0, others.refusedCount);
        model.runSeconds(5);
        assertEquals(0, others.refusedCount);
        assertAtMost(2 * p99Millis, others.getDispatchP99Millis());
        assertAtLeast(0.1 * 5 * CAPACITY, flood.handOutCount);
    }

    /** A task of {@code payloadKibibytes} takes the store as long as 1 + payloadKibibytes / 2 small ones. */
    @ParameterizedTest
    @CsvSource({"1, 0", "3, 0", "10, 0", "2, 4", "1, 16"})
    void floodsGetHalfOfTheSpareCapacityAndAtMostDoubleOtherLatencies(int floodCount, int payloadKibibytes) {
        model.setRoundTripMillis(3, 5);
        Load others = model.addLoad("other", 6).startWorker();
        Load floods = model.addLoad("flood", floodCount).startWorker();
        others.tasksPerSecond = CAPACITY / 2;
        model.runSeconds(2);
        double p99Millis = others.getDispatchP99Millis();

        int floodCapacity = CAPACITY / (1 + payloadKibibytes / 2);
        floods.payload = ByteString.copyFrom(new byte[payloadKibibytes << 10]);
        floods.tasksPerSecond = 3 * floodCapacity;
        model.runSeconds(4);
        assertEquals(0, others.refusedCount);
        model.runSeconds(5);

        assertEquals(0, others.refusedCount);
        assertAtMost(2 * p99Millis, others.getDispatchP99Millis());
        assertAtLeast(0.25 * 5 * floodCapacity, floods.handOutCount);
    }

    @Test
    void isolatesQuietQueuesFromFewerFloodedOnes() {
        model.setRoundTripMillis(3, 5);
        Load quiet = model.addLoad("quiet", 12).startWorker();
        Load floods = model.addLoad("flood", 3).startWorker();
        quiet.tasksPerSecond = CAPACITY / 25;
        model.runSeconds(3);
        double p99Millis = quiet.getDispatchP99Millis();

        floods.tasksPerSecond = 3 * CAPACITY;
        model.runSeconds(3);
        model.runSeconds(5);

        assertAtMost(2 * p99Millis, quiet.getDispatchP99Millis());
        assertAtLeast(0.5 * 5 * CAPACITY, floods.handOutCount);
    }

    @Test
    void dividesTheCapacityByCostBetweenSmallAndLargeTasks() {
        Load small = model.addLoad("small", 1).startWorker();
        Load large = model.addLoad("large", 1).startWorker();
        large.payload = ByteString.copyFrom(new byte[8 << 10]);
        small.tasksPerSecond = 2 * CAPACITY;
        large.tasksPerSecond = CAPACITY;
        model.runSeconds(4);
        model.runSeconds(4);

        assertAtLeast(0.4 * 4 * CAPACITY, small.handOutCount);
        assertAtLeast(0.4 * 4 * CAPACITY / 5, large.handOutCount);
    }

    @Test
    void retryStormAtMostDoublesTheLatencyOfOtherQueues() {
        model.setRoundTripMillis(3, 5);
        Load others = model.addLoad("other", 6).startWorker();
        Load failing = model.addLoad("failing", 1);
        failing.tasksPerSecond = CAPACITY / 2;
        model.runSeconds(2);
        failing.tasksPerSecond = 0;
        others.tasksPerSecond = CAPACITY / 10;
        model.runSeconds(2);
        double p99Millis = others.getDispatchP99Millis();

        failing.isFailing = true;
        failing.startWorker();
        model.runSeconds(2);
        model.runSeconds(4);

        assertEquals(0, others.refusedCount);
        assertAtMost(2 * p99Millis, others.getDispatchP99Millis());
        assertAtLeast(0.25 * 4 * CAPACITY, failing.handOutCount);
    }

    @ParameterizedTest
    @CsvSource({"3, 250", "3, 1000", "1.5, 250"})
    void keepsItsThroughputAndRecoversWhenCallersTimeOutAndRetryWithoutLimit(double loadFactor, int timeoutMillis) {
        Load load = model.addLoad("load", 4).startWorker();
        load.timeoutMillis = timeoutMillis;
        load.tasksPerSecond = (int) (loadFactor * CAPACITY);
        model.runSeconds(4);
        model.runSeconds(3);
        assertAtLeast(0.9 * 3 * CAPACITY, load.acceptedCount);

        // The callers still hold the excess, which must pass at 90% of the capacity too.
        load.tasksPerSecond = 0;
        model.runSeconds((int) Math.ceil(loadFactor * 7 / 0.9) - 7);
        load.tasksPerSecond = CAPACITY / 2;
        model.runSeconds(2);
        model.runSeconds(1);
        assertEquals(0, load.refusedCount);
        assertAtMost(14, load.getDispatchP99Millis());
    }

    @ParameterizedTest
    @ValueSource(ints = {40, 150})
    void delaysNothingBelowCapacityWithADistantStore(int roundTripMillis) {
        model.setRoundTripMillis(roundTripMillis, roundTripMillis);
        Load load = model.addLoad("load", 4).startWorker(16_000);
        load.tasksPerSecond = CAPACITY * 6 / 10;
        model.runSeconds(4);
        assertEquals(0, load.refusedCount);

        long delayedCount = model.getDelayedEnqueueCount();
        model.runSeconds(4);
        assertEquals(delayedCount, model.getDelayedEnqueueCount());
    }

    @Test
    void refusesOnlyTheFloodedQueueAfterAPause() {
        Load other = model.addLoad("other", 1).startWorker();
        Load flood = model.addLoad("flood", 1).startWorker();
        other.tasksPerSecond = CAPACITY / 2;
        flood.tasksPerSecond = 3 * CAPACITY;
        model.runSeconds(6);

        model.pauseStorePeriodically(300, 2_000);
        model.runSeconds(6);
        assertEquals(0, other.refusedCount);
    }

    @ParameterizedTest
    @CsvSource({"3, 25", "40, 40", "30, 90"})
    void refusesNothingBelowCapacityWhenTheStoreBecomesSlow(int minMillis, int maxMillis) {
        Load load = model.addLoad("load", 4).startWorker(4_000);
        load.tasksPerSecond = CAPACITY * 7 / 10;
        model.runSeconds(1);
        model.setRoundTripMillis(minMillis, maxMillis);
        model.runSeconds(6);
        assertEquals(0, load.refusedCount);
        model.runSeconds(3);
        assertEquals(0, load.refusedCount);
        assertAtMost(6 * maxMillis, load.getDispatchP99Millis());
    }

    @Test
    void refusesNothingAfterAStallOfTheStore() {
        Load load = model.addLoad("load", 4).startWorker();
        load.tasksPerSecond = CAPACITY * 3 / 10;
        model.runSeconds(1);
        model.stallStoreMillis(1_500);
        model.runSeconds(5);
        assertEquals(0, load.refusedCount);
    }

    @Test
    void delaysNoQueueByMuchMoreThanTheStallWhileCatchingUp() {
        Load busy = model.addLoad("busy", 1).startWorker();
        Load others = model.addLoad("other", 50).startWorker();
        busy.tasksPerSecond = CAPACITY * 2 / 10;
        others.tasksPerSecond = CAPACITY * 5 / 10;
        model.runSeconds(2);
        model.stallStoreMillis(1_000);
        model.runSeconds(8);
        assertEquals(0, busy.refusedCount + others.refusedCount);
        assertTrue(busy.getDispatchP99Millis() < 1_500, "p99Millis=" + busy.getDispatchP99Millis());
    }

    /** The retries of a cold start must not keep a dominant queue throttled once the broker can carry it. */
    @ParameterizedTest
    @CsvSource({"1, 1, 3, 12", "3, 25, 3, 12", "1, 1, 5, 20", "3, 25, 5, 20"})
    void stopsRefusingOnceCapacityHasRisenAboveTheLoad(
            int minMillis, int maxMillis, int overloadSeconds, int recoverySeconds) {
        model.setRoundTripMillis(minMillis, maxMillis);
        Load others = model.addLoad("other", 2).startWorker();
        Load load = model.addLoad("load", 1).startWorker();
        model.setCapacity(CAPACITY / 5);
        others.tasksPerSecond = 100;
        load.tasksPerSecond = CAPACITY * 7 / 10;
        load.isRetrying = true;
        model.runSeconds(overloadSeconds);
        assertAtLeast(1, load.refusedCount);

        model.setCapacity(CAPACITY);
        model.runSeconds(recoverySeconds);
        model.runSeconds(2);
        assertEquals(0, load.refusedCount);
    }

    /** The other queue starts after the outage, so it has no refusals and is regular work. */
    @ParameterizedTest
    @CsvSource({"80, 100, 0", "80, 100, 200", "200, 250, 0", "200, 250, 200"})
    void acceptsTheSameLoadAfterAnOutageOfAStoreWithRecurringStalls(
            int stallMillis, int periodMillis, int otherTasksPerSecond) {
        Load other = model.addLoad("other", 1).startWorker();
        Load load = model.addLoad("load", 2).startWorker();
        load.tasksPerSecond = CAPACITY * 3 / 10;
        load.isRetrying = true;
        model.runSeconds(1);
        model.stallRepliesPeriodically(stallMillis, periodMillis);
        model.runSeconds(4);
        assertEquals(0, load.refusedCount, "refusals before the outage");

        load.expectsOutage = true;
        model.stallStoreMillis(8_000);
        model.runSeconds(10);
        assertAtLeast(1, load.refusedCount);

        other.tasksPerSecond = otherTasksPerSecond;
        model.runSeconds(16);
        model.runSeconds(2);
        assertEquals(0, load.refusedCount + other.refusedCount);
        assertAtLeast(0.9 * 2 * load.tasksPerSecond, load.handOutCount);
    }

    @Test
    void stopsRefusingAfterAColdStartOfAStoreWithRecurringStalls() {
        Load other = model.addLoad("other", 1).startWorker();
        Load load = model.addLoad("load", 1).startWorker();
        model.stallRepliesPeriodically(80, 100);
        model.setCapacity(CAPACITY / 10);
        other.tasksPerSecond = 200;
        load.tasksPerSecond = CAPACITY / 2;
        model.runSeconds(6);
        assertAtLeast(1, load.refusedCount);

        model.setCapacity(CAPACITY);
        model.runSeconds(12);
        model.runSeconds(2);
        assertEquals(0, load.refusedCount);
    }

    @Test
    void drainsABacklogWithoutRefusingOtherQueues() {
        Load others = model.addLoad("other", 2).startWorker();
        Load backlog = model.addLoad("backlog", 1);
        backlog.tasksPerSecond = CAPACITY;
        model.runSeconds(6);
        assertEquals(0, backlog.refusedCount);

        backlog.tasksPerSecond = 0;
        others.tasksPerSecond = CAPACITY / 5;
        backlog.startWorker(8_000);
        model.runSeconds(2);
        assertEquals(0, others.refusedCount);
        model.runSeconds(3);
        assertEquals(0, others.refusedCount);
        assertAtLeast(0.5 * 3 * CAPACITY, backlog.handOutCount);
        assertAtMost(200, others.getDispatchP99Millis());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100})
    void drainsABacklogFromADistantStoreAtFullSpeed(int enqueuesPerSecond) {
        Load backlog = model.addLoad("backlog", 4);
        backlog.tasksPerSecond = 4 * CAPACITY;
        model.runSeconds(5);

        backlog.tasksPerSecond = enqueuesPerSecond;
        model.setRoundTripMillis(80, 80);
        model.runSeconds(6);
        backlog.startWorker(4_000);
        model.runSeconds(4);
        model.runSeconds(3);
        assertAtLeast(0.7 * 3 * CAPACITY, backlog.handOutCount);
    }

    private static void assertAtLeast(double minimum, double actual) {
        assertTrue(actual >= minimum, "expected at least " + minimum + ", but was " + actual);
    }

    private static void assertAtMost(double maximum, double actual) {
        assertTrue(actual <= maximum, "expected at most " + maximum + ", but was " + actual);
    }
}
