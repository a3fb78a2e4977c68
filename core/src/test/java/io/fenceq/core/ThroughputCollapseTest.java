package io.fenceq.core;

import static io.fenceq.store.testing.KnownIssue.expectFailure;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.core.LoadModel.Load;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Loads within the modelled store's capacity, which must keep their throughput after a disturbance. */
class ThroughputCollapseTest {
    private static final String LOW_THROUGHPUT = "less than half of the load was handed out";

    /** A store on starved CPUs has long and irregular round trips. */
    @Test
    void keepsThroughputWhenRoundTripsRiseToSeconds() {
        var model = new LoadModel(500, 1);
        Load load = model.addLoad("load", 4).startWorker();
        load.tasksPerSecond = 300;
        load.expectsOutage = true;
        checkThroughput(model, load, 2);

        model.setRoundTripMillis(500, 2_500);

        checkThroughput(model, load, 20);
    }

    @Test
    void keepsThroughputAfterTasksHaveOutlivedACheckpoint() {
        var model = new LoadModel(5_000, 1);
        Load load = createCheckpointedBacklog(model, 4);

        expectFailure(LOW_THROUGHPUT, () -> checkThroughput(model, load, 16));
    }

    /** The load is three quarters of the capacity, and the slots suffice for it. A task that waits for one costs more. */
    @Test
    void endsTheWaitsOfTheBusiestQueueAfterAStall() {
        var model = new LoadModel(5_000, 1);
        Load busy = model.addLoad("busy", 1).startWorker(200);
        Load small = model.addLoad("small", 50).startWorker(200);
        busy.tasksPerSecond = 2_000;
        small.tasksPerSecond = 1_750;
        for (Load load : List.of(busy, small)) {
            load.expectsOutage = true;
            load.timeoutMillis = 30_000;
        }
        model.runSeconds(6);
        assertTrue(busy.getDispatchP99Millis() < 100, "the queue waits without a stall");

        model.stallStoreMillis(2_000);
        model.runSeconds(22);
        model.runSeconds(4);

        expectFailure(
                "tasks still wait",
                () -> assertTrue(busy.getDispatchP99Millis() < 1_000, "tasks still wait 20 s after the stall"));
    }

    /** With its tables in memory, PostgreSQL spends at most twice as much on a task that outlives a checkpoint. */
    @Test
    void keepsThroughputAtMeasuredCheckpointCost() {
        var model = new LoadModel(5_000, 1);

        checkThroughput(model, createCheckpointedBacklog(model, 2), 16);
    }

    private static Load createCheckpointedBacklog(LoadModel model, int checkpointedRowCost) {
        model.setCheckpointedRowCost(checkpointedRowCost);
        Load control = model.addLoad("control", 4).startWorker();
        Load load = model.addLoad("load", 4);
        control.tasksPerSecond = 3_000;
        checkThroughput(model, control, 6);

        control.tasksPerSecond = 0;
        load.tasksPerSecond = 3_000;
        load.expectsOutage = true;
        model.runSeconds(4);
        return load.startWorker();
    }

    /** The store has the capacity, but a read and a write together outlast the fixed timeout of a call. */
    @Test
    void confirmsEnqueuesWhenEachRoundTripTakesThreeSeconds() {
        var model = new LoadModel(500, 1);
        Load load = model.addLoad("load", 4).startWorker();
        model.setRoundTripMillis(3_000, 3_000);
        load.tasksPerSecond = 50;
        load.expectsOutage = true;

        model.runSeconds(30);

        expectFailure("most enqueues failed", () -> assertTrue(load.refusedCount < 750, "most enqueues failed"));
    }

    @Test
    void recoversWhenCallersRetryWithoutLimitOnAStoreWithRecurringStalls() {
        var model = new LoadModel(5_000, 1);
        Load load = model.addLoad("load", 12).startWorker(4_000);
        model.stallRepliesPeriodically(200, 250);
        load.tasksPerSecond = 1_500;
        int handOutCount = runOutageWithUnlimitedRetries(model, load);

        checkThroughput(model, load, 2);
        assertEquals(0, load.refusedCount);
        checkDeliveries(model, load, handOutCount + load.handOutCount);
    }

    /** A try costs 2% as much as a task, also if it is refused. */
    @Test
    void recoversWhenCallersRetryWithoutLimitOnSaturatedCpus() {
        var model = new LoadModel(1_000, 1);
        Load load = model.addLoad("load", 12).startWorker(4_000);
        load.tryNanos = 20_000;
        load.tasksPerSecond = 800;
        int handOutCount = runOutageWithUnlimitedRetries(model, load);

        checkThroughput(model, load, 2);
        checkDeliveries(model, load, handOutCount + load.handOutCount);
    }

    /** Runs until 12 s after the outage, and returns the number of hand-outs. */
    private static int runOutageWithUnlimitedRetries(LoadModel model, Load load) {
        load.timeoutMillis = 500;
        load.expectsOutage = true;
        checkThroughput(model, load, 6);
        int handOutCount = load.handOutCount;
        model.stallStoreMillis(4_000);
        model.runSeconds(16);
        return handOutCount + load.handOutCount;
    }

    private static void checkDeliveries(LoadModel model, Load load, int earlierHandOutCount) {
        load.tasksPerSecond = 0;
        load.tryNanos = 0;
        model.runSeconds(90);
        assertEquals(load.totalAcceptedCount, earlierHandOutCount + load.handOutCount);
    }

    private static void checkThroughput(LoadModel model, Load load, int seconds) {
        model.runSeconds(seconds);
        assertTrue(
                load.handOutCount >= load.tasksPerSecond * seconds / 2,
                LOW_THROUGHPUT + ": handOutCount=" + load.handOutCount);
    }
}
