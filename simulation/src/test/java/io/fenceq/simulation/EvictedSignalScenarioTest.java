package io.fenceq.simulation;

import static io.fenceq.simulation.runtime.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import io.fenceq.protocol.v1.Request;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Signals at an owner that evicts every unused partition but the newest ones. */
class EvictedSignalScenarioTest {
    private static final String QUEUE = "signaled";
    private static final int OTHER_QUEUE_COUNT = 8;

    private final Scenario scenario = Scenario.createBeyondPartitionLimit(/* shardCount= */ 1);

    @Test
    void keepsASignalWhoseCommitOverlapsAReadOfTheReadyIndex() {
        scenario.createQueueWithTasks(QUEUE, 2);
        for (int index = 0; index < OTHER_QUEUE_COUNT; index++) scenario.createQueueWithTasks("other" + index, 1);
        scenario.scheduler.runFor(20 * SECOND);
        Request.Builder signal = Request.newBuilder();
        signal.getSendSignalBuilder()
                .setQueue(QUEUE)
                .setOrderingKey("account1")
                .setTaskKey(QUEUE + "-1")
                .setName("approval")
                .setPayload(ByteString.copyFromUtf8("approved"));
        Request.Builder poll = Request.newBuilder();
        poll.getLeaseTasksBuilder().addQueues(QUEUE);

        List<Runnable> writes = scenario.holdWritesOf(scenario.getOwner());
        var signalResponse = scenario.submit(scenario.getOwner(), signal);
        scenario.scheduler.runFor(SECOND / 10);
        loadOtherPartitions();
        scenario.scheduler.runFor(SECOND / 4);
        // The poll needs the index page with both tasks, and its lease keeps that page in memory.
        var pollResponse = scenario.submit(scenario.getOwner(), poll);
        scenario.scheduler.runFor(SECOND / 4);
        assertFalse(signalResponse.isDone());
        var unusedWrites = scenario.holdWrites(0);
        writes.forEach(Runnable::run);
        assertTrue(scenario.await(signalResponse).hasSendSignal());
        assertEquals(
                QUEUE + "-0",
                scenario.await(pollResponse).getLeaseTasks().getTasks(0).getTaskKey());

        scenario.scheduler.runFor(SECOND);
        scenario.leaseTaskForAnHour(QUEUE);
        assertTrue(scenario.callSuccessfully(signal).getSendSignal().getDuplicate(), "the task has lost its signal");
    }

    private void loadOtherPartitions() {
        for (int index = 0; index < OTHER_QUEUE_COUNT; index++) {
            Request.Builder enqueue = Scenario.createEnqueue("account", "later" + index);
            enqueue.getEnqueueTaskBuilder().setQueue("other" + index);
            var unusedResponse = scenario.submit(scenario.getOwner(), enqueue);
        }
    }
}
