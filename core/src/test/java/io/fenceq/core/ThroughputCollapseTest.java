package io.fenceq.core;

import static io.fenceq.store.testing.KnownIssue.expectFailure;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.core.LoadModel.Load;
import org.junit.jupiter.api.Test;

/** Known issues in which a load of 60% of the modelled store's capacity loses most of its throughput. */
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

        expectFailure(LOW_THROUGHPUT, () -> checkThroughput(model, load, 20));
    }

    @Test
    void keepsThroughputAfterTasksHaveOutlivedACheckpoint() {
        var model = new LoadModel(5_000, 1);
        model.setCheckpointedRowCost(4);
        Load control = model.addLoad("control", 4).startWorker();
        Load load = model.addLoad("load", 4);
        control.tasksPerSecond = 3_000;
        checkThroughput(model, control, 6);

        control.tasksPerSecond = 0;
        load.tasksPerSecond = 3_000;
        load.expectsOutage = true;
        model.runSeconds(4);
        load.startWorker();

        expectFailure(LOW_THROUGHPUT, () -> checkThroughput(model, load, 16));
    }

    private static void checkThroughput(LoadModel model, Load load, int seconds) {
        model.runSeconds(seconds);
        assertTrue(
                load.handOutCount >= load.tasksPerSecond * seconds / 2,
                LOW_THROUGHPUT + ": handOutCount=" + load.handOutCount);
    }
}
