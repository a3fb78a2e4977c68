package io.fenceq.simulation;

import static io.fenceq.simulation.Scenario.QUEUE;
import static io.fenceq.simulation.Scenario.createEnqueue;
import static io.fenceq.simulation.runtime.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.protocol.v1.DeleteQueueRequest;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.GetTaskRequest;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.simulation.cluster.SimulatedBroker;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Races between the deletion of a queue and gateways that still know it. */
class QueueDeletionScenarioTest {
    private final Request.Builder deletion =
            Request.newBuilder().setDeleteQueue(DeleteQueueRequest.newBuilder().setQueue(QUEUE));
    private final Scenario scenario = new Scenario(1);
    private final SimulatedBroker owner = scenario.getOwner();
    private final SimulatedBroker gateway = scenario.getOtherBroker();

    @Test
    void reportsUnknownOutcomeOfEnqueueWhoseQueueWasDeletedBeforeItsRetry() {
        assertTrue(scenario.call(gateway, createEnqueue("account", "first")).hasEnqueueTask());
        scenario.cluster
                .getNetwork()
                .block(owner.getNode().getName(), gateway.getNode().getName());
        var enqueue = scenario.submit(gateway, createEnqueue("account", "charge"));
        scenario.runUntil(() -> scenario.cluster.getState().countTasks() == 2);
        assertEquals(List.of("first", "charge"), scenario.drainTaskKeys());
        assertTrue(scenario.call(owner, deletion).hasDeleteQueue());
        scenario.scheduler.runFor(3 * SECOND);
        scenario.cluster
                .getNetwork()
                .unblock(owner.getNode().getName(), gateway.getNode().getName());

        assertEquals(
                ErrorCode.OUTCOME_UNKNOWN, scenario.await(enqueue).getProblem().getCode());
    }

    /** The deleting gateway dies after the catalog's commit, so the old partition gets no tombstone. */
    @Test
    void doesNotAnswerFromPartitionOfEarlierQueueWithTheSameName() {
        var query = Request.newBuilder()
                .setGetTask(GetTaskRequest.newBuilder().setQueue(QUEUE).setTaskKey("charge"));
        assertEquals(
                ErrorCode.TASK_NOT_FOUND,
                scenario.call(gateway, query).getProblem().getCode());
        var unused = scenario.submit(owner, deletion);
        scenario.runUntil(() -> scenario.cluster.getState().getQueues().isEmpty());
        scenario.crashOwner();
        scenario.cluster.startBroker(owner.getNode().getName());
        SimulatedBroker restarted = scenario.cluster.getBroker(owner.getNode().getName());
        scenario.createQueue(restarted, 1);
        assertTrue(scenario.call(restarted, createEnqueue("account", "charge")).hasEnqueueTask());

        assertEquals(TaskState.READY, scenario.call(gateway, query).getGetTask().getState());
    }
}
