package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.core.LoadModel.Load;
import org.junit.jupiter.api.Test;

/** One merchant enqueues a batch as fast as the store commits, beside the other merchants of its queue. */
class FairAdmissionTest {
    private static final int CAPACITY = 5_000;
    private static final int BATCH_TASK_COUNT = 20_000;
    private static final int PENDING_COUNT = 2_000;

    /** The time in which the store commits a quarter of the batch's pending enqueues. */
    private static final int MAX_FILL_DELAY_MILLIS = 1_000 * PENDING_COUNT / CAPACITY / 4;

    @Test
    void batchDelaysOtherFairnessKeysOnlyByTheWorkInProgress() {
        var model = new LoadModel(CAPACITY, 1);
        model.setRoundTripMillis(3, 5);
        Load load = model.addLoad("payouts", 1).startWorker(20);
        load.workMillis = 20;
        load.fairnessKeyCount = 50;
        load.tasksPerSecond = 100;
        model.runSeconds(2);
        double healthyMillis = load.getDispatchP99Millis();

        for (int index = 0; index < PENDING_COUNT; index++) load.enqueueBatch(BATCH_TASK_COUNT / PENDING_COUNT);
        model.runSeconds(4);
        assertEquals(0, load.refusedCount);
        assertTrue(load.getDispatchP99Millis() <= MAX_FILL_DELAY_MILLIS, "p99=" + load.getDispatchP99Millis());

        model.runSeconds(1);
        model.runSeconds(5);
        assertTrue(load.handOutCount >= 5 * 500, "the batch has drained");
        assertTrue(
                load.getDispatchP99Millis() <= 2 * healthyMillis + load.workMillis,
                "p99=" + load.getDispatchP99Millis());
    }
}
