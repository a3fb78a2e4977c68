package io.fenceq.simulation;

import static io.fenceq.simulation.Scenario.createCompletion;
import static io.fenceq.simulation.Scenario.createEnqueue;
import static io.fenceq.simulation.Scenario.createPoll;
import static io.fenceq.simulation.runtime.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.protocol.v1.DeleteQueueRequest;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.GetTaskRequest;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.simulation.cluster.SimulatedBroker;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two brokers each believe that they own the shard. */
class StaleOwnerScenarioTest {
    private final Scenario scenario = new Scenario(1);

    @Test
    void staleOwnerCommitsNoEnqueue() {
        SimulatedBroker staleOwner = scenario.replaceOwnerSilently();

        assertTrue(scenario.call(staleOwner, createEnqueue("account", "charge"))
                .getProblem()
                .getRetryable());
        assertEquals(0, scenario.cluster.getState().countTasks());
    }

    @Test
    void staleOwnerHandsOutNothing() {
        scenario.enqueueTask("account", "charge");
        SimulatedBroker staleOwner = scenario.replaceOwnerSilently();

        scenario.cluster
                .getNetwork()
                .block(
                        staleOwner.getNode().getName(),
                        scenario.getOwner().getNode().getName());

        assertEquals(0, scenario.call(staleOwner, createPoll()).getLeaseTasks().getTasksCount());
        assertEquals(1, scenario.leaseTask().getAttempt());
    }

    @Test
    void staleOwnerDoesNotDenyTaskOfItsSuccessor() {
        SimulatedBroker staleOwner = scenario.replaceOwnerSilently();
        scenario.enqueueTask("account", "charge");
        var query = GetTaskRequest.newBuilder().setQueue(Scenario.QUEUE).setTaskKey("charge");

        assertTrue(scenario.call(staleOwner, Request.newBuilder().setGetTask(query))
                .getProblem()
                .getRetryable());
    }

    @Test
    void staleOwnerAcceptsNoCompletion() {
        scenario.enqueueTask("account", "charge");
        LeasedTask task = scenario.leaseTask();
        SimulatedBroker staleOwner = scenario.replaceOwnerSilently();

        assertEquals(
                ErrorCode.STALE_EPOCH,
                scenario.call(scenario.getOwner(), createCompletion(task))
                        .getProblem()
                        .getCode());
        assertTrue(
                scenario.call(staleOwner, createCompletion(task)).getProblem().getRetryable());
        assertNotEquals(TaskState.COMPLETED, scenario.getRecord("charge").getState());
    }

    @Test
    void receiptOfLaterTenureIsRetryableAtStaleOwner() {
        scenario.enqueueTask("account", "charge");
        SimulatedBroker staleOwner = scenario.replaceOwnerSilently();
        LeasedTask task = scenario.leaseTask();

        assertTrue(
                scenario.call(staleOwner, createCompletion(task)).getProblem().getRetryable());
    }

    @Test
    void idleOwnerLearnsThatItWasReplaced() {
        SimulatedBroker staleOwner = scenario.replaceOwnerSilently();
        assertEquals(1, staleOwner.getCore().getStatus().ownedShardCount());

        scenario.runUntil(() -> staleOwner.getCore().getStatus().ownedShardCount() == 0);
        scenario.scheduler.runFor(5 * SECOND);
        assertNotEquals(staleOwner, scenario.getOwner());
    }

    @Test
    void pausedOwnerResumesWithoutLosingOrRepeatingItsPendingEnqueue() {
        SimulatedBroker pausedOwner = scenario.getOwner();
        List<Runnable> writes = scenario.holdWrites(1);
        var enqueue = scenario.submit(pausedOwner, createEnqueue("account", "charge"));
        scenario.runUntil(() -> !writes.isEmpty());
        pausedOwner.getNode().pause();
        scenario.awaitTakeover(pausedOwner);
        scenario.enqueueTask("account", "charge");
        scenario.enqueueTask("account", "refund");
        writes.get(0).run();
        pausedOwner.getNode().resume();

        assertTrue(scenario.await(enqueue).getEnqueueTask().getDuplicate());
        scenario.runUntil(scenario.cluster::isSettled);
        assertEquals(List.of("charge", "refund"), scenario.drainTaskKeys());
    }

    /** If the fence were deleted with the queue, the old write would succeed again. */
    @Test
    void fenceOutlivesDeletedQueue() {
        SimulatedBroker firstOwner = scenario.getOwner();
        List<Runnable> writes = scenario.holdWritesOf(firstOwner);
        var unused = scenario.submit(firstOwner, createEnqueue("account", "charge"));
        scenario.runUntil(() -> !writes.isEmpty());
        scenario.crashOwner();
        var deletion = Request.newBuilder()
                .setDeleteQueue(DeleteQueueRequest.newBuilder().setQueue(Scenario.QUEUE));
        assertTrue(scenario.call(scenario.getOwner(), deletion).hasDeleteQueue());
        scenario.createQueue(scenario.getOwner(), 1);
        writes.forEach(Runnable::run);

        assertEquals(0, scenario.cluster.getState().countTasks());
    }
}
