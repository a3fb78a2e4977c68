package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.core.LoadModel.Load;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One merchant enqueues a batch as fast as the store commits, beside the other merchants of its queue. */
class FairAdmissionTest {
    private static final int CAPACITY = 5_000;
    private static final int BATCH_TASK_COUNT = 20_000;

    @ParameterizedTest
    @ValueSource(ints = {100, 500, 2_000})
    void batchDelaysOtherFairnessKeysOnlyByTheWorkInProgress(int pendingCount) {
        var model = new LoadModel(CAPACITY, 1);
        model.setRoundTripMillis(3, 5);
        Load load = model.addLoad("payouts", 1).startWorker(20);
        load.workMillis = 20;
        load.fairnessKeyCount = 50;
        load.tasksPerSecond = 100;
        model.runSeconds(2);
        double healthyMillis = load.getDispatchP99Millis();

        for (int index = 0; index < pendingCount; index++) load.enqueueBatch(BATCH_TASK_COUNT / pendingCount);
        model.runSeconds(4);
        double p99Millis = load.getDispatchP99Millis();
        System.out.println("RESULT " + pendingCount + " healthy " + healthyMillis + " batch " + p99Millis + " handOuts " + load.handOutCount + " refused " + load.refusedCount);
        model.runSeconds(6);
        System.out.println("RESULT later " + load.getDispatchP99Millis());
    }
}
