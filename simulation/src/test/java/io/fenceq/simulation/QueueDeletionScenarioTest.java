package io.fenceq.simulation;

import static io.fenceq.simulation.Scenario.QUEUE;
import static io.fenceq.simulation.Scenario.createEnqueue;
import static io.fenceq.simulation.runtime.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.client.Task;
import io.fenceq.client.WorkerOptions;
import io.fenceq.protocol.v1.DeleteQueueRequest;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.GetTaskRequest;
import io.fenceq.protocol.v1.RepairAction;
import io.fenceq.protocol.v1.RepairTaskRequest;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.SuccessorAction;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.simulation.cluster.SimulatedBroker;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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
        // Each call goes to a random gateway of the broker, and all of them need the queue's route before the cut.
        for (int count = 0; count < 20; count++)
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

    @Test
    void runsTaskOfRecreatedQueueThatRepeatsTheIdOfARunningAttempt() {
        var twoShards = new Scenario(1, 2);
        SimulatedBroker broker = twoShards.getOwner();
        assertTrue(twoShards.call(broker, deletion).hasDeleteQueue());
        List<Task> tasks = new ArrayList<>();
        twoShards.startWorker("worker", broker, WorkerOptions.getDefaults().withConcurrency(2), task -> {
            tasks.add(task);
            return new CompletableFuture<Void>();
        });
        twoShards.createQueue(broker, 1);
        long firstTaskId = twoShards.enqueueTask("account", "charge").getTaskId();
        twoShards.runUntil(() -> tasks.size() == 1);
        var cancellation = RepairTaskRequest.newBuilder()
                .setQueue(QUEUE)
                .setTaskKey("charge")
                .setOrderingKey("account")
                .setAction(RepairAction.CANCEL)
                .setSuccessors(SuccessorAction.RELEASE_SUCCESSORS)
                .setAllowLeased(true);
        assertTrue(twoShards
                .call(broker, Request.newBuilder().setRepairTask(cancellation))
                .hasRepairTask());
        // Only a group that is older than the deletion can repeat the deleted queue's task IDs.
        Request.Builder creation = Request.newBuilder();
        creation.getCreateQueueBuilder().setQueue("other").setOrderingGroup("other");
        assertTrue(twoShards.call(broker, creation).hasCreateQueue());
        assertTrue(twoShards.call(broker, deletion).hasDeleteQueue());
        creation.getCreateQueueBuilder().setQueue(QUEUE);
        assertTrue(twoShards.call(broker, creation).hasCreateQueue());

        assertEquals(firstTaskId, twoShards.enqueueTask("account", "refund").getTaskId());
        twoShards.scheduler.runFor(SECOND);
        assertEquals(
                List.of("charge", "refund"), tasks.stream().map(Task::taskKey).toList());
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
