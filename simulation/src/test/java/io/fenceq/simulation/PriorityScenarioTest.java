package io.fenceq.simulation;

import static io.fenceq.simulation.runtime.Scheduler.MILLI;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.fenceq.client.WorkerOptions;
import io.fenceq.core.environment.BrokerOptions;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.QueueSettings;
import io.fenceq.protocol.v1.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A worker serves the queue of refunds, which has a priority, and that of payouts, which has none. */
class PriorityScenarioTest {
    private static final String PAYOUTS = "bank.payouts";
    private static final String REFUNDS = "bank.refunds";

    private Scenario scenario = new Scenario(1);
    private final List<String> handledTaskKeys = new ArrayList<>();
    private final Multiset<String> handledQueues = HashMultiset.create();

    /** With 6 shards, each queue is in a group of its own, at another owner. Backlogs of over 64 tasks need admission. */
    @ParameterizedTest
    @CsvSource({"1, 1, false", "1, 8, false", "1, 8, true", "6, 1, false", "6, 8, false", "6, 8, true"})
    void servesHigherPriorityFirstAndLeavesShareToLower(int shardCount, int slotCount, boolean hasTakeover) {
        scenario = new Scenario(3, shardCount, 1, /* limitFactor= */ 20);
        createQueue(PAYOUTS, PAYOUTS, QueueSettings.newBuilder());
        String payoutOwner = findOwner(PAYOUTS);
        for (int index = 0; ; index++) {
            createQueue(REFUNDS, REFUNDS + index, QueueSettings.newBuilder().setPriority(5));
            if (shardCount == 1 || !findOwner(REFUNDS).equals(payoutOwner)) break;
            Request.Builder deletion = Request.newBuilder();
            deletion.getDeleteQueueBuilder().setQueue(REFUNDS);
            assertTrue(scenario.call(scenario.getOwner(), deletion).hasDeleteQueue());
        }
        enqueueTasks(PAYOUTS, 100, index -> "payee" + index);
        enqueueTasks(REFUNDS, 200, index -> "customer" + index);
        // A new owner has no prepaid hand-outs.
        if (hasTakeover) scenario.crashOwner();
        scenario.scheduler.runFor(1_000 * MILLI);
        scenario.cluster.getCheckers().startStarvationCheck();

        startWorker(findOwner(PAYOUTS), slotCount);
        scenario.runUntil(() -> handledQueues.size() >= 120);
        assertTrue(handledQueues.count(REFUNDS) >= 90 && handledQueues.count(PAYOUTS) >= 6, handledQueues::toString);
    }

    @ParameterizedTest(name = "partitionCount={0}, isPolling={1}")
    @CsvSource({"1, true", "2, true", "4, true", "12, true", "1, false", "2, false", "4, false", "12, false"})
    void leavesOneLeaseInEightToLowerPriorityWithAnyPartitionCount(int partitionCount, boolean isPolling) {
        scenario = new Scenario(3, 12, 1, BrokerOptions.getDefaults());
        scenario.createQueueWithTasks(PAYOUTS, partitionCount, QueueSettings.newBuilder(), 300);
        scenario.createQueueWithTasks(
                REFUNDS, partitionCount, QueueSettings.newBuilder().setPriority(5), 400);

        if (isPolling) completeTasks(200);
        else startWorker(findOwner(PAYOUTS), 8);
        scenario.runUntil(() -> handledQueues.size() >= 200);

        assertEquals(200.0 / 8, handledQueues.count(PAYOUTS), 5, handledQueues::toString);
    }

    @Test
    void givesSlotsToLowerPriorityWhileHigherIsRateLimited() {
        scenario = new Scenario(3, 1, 1, /* limitFactor= */ 20);
        createQueue(PAYOUTS, "bank", QueueSettings.newBuilder());
        createQueue(REFUNDS, "bank", QueueSettings.newBuilder().setPriority(5).setMaxDispatchPerSecond(2));
        enqueueTasks(PAYOUTS, 60, index -> "payee" + index);
        enqueueTasks(REFUNDS, 20, index -> "customer" + index);
        startWorker(findOwner(PAYOUTS), 4);
        scenario.scheduler.runFor(1_000 * MILLI);
        assertTrue(handledQueues.count(REFUNDS) >= 2 && handledQueues.count(PAYOUTS) >= 28, handledQueues::toString);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void passesPriorityToPredecessorsInOrder(boolean hasTakeover) {
        createBacklogWithRefund();
        if (hasTakeover) scenario.crashOwner();
        assertEquals(5, scenario.getRecord(PAYOUTS + 15).getInheritedPriority());
        completeTasks(5);
        assertEquals(List.of(PAYOUTS + 15, PAYOUTS + 35, REFUNDS + 0), handledTaskKeys.subList(0, 3));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void inheritsPriorityOnceItsOwnQueuesHasFallen(boolean hasTakeover) {
        createQueue(PAYOUTS, "bank", QueueSettings.newBuilder().setPriority(5));
        createQueue(REFUNDS, "bank", QueueSettings.newBuilder().setPriority(5));
        enqueueTasks(PAYOUTS, 40, index -> "account" + index);
        enqueueTasks(REFUNDS, 1, index -> "account39");
        Request.Builder update = Request.newBuilder();
        update.getUpdateQueueBuilder().setQueue(PAYOUTS).getSettingsBuilder().setPriority(0);

        scenario.callSuccessfully(update);
        if (hasTakeover) {
            scenario.crashOwner();
            completeTasks(1);
        }

        scenario.runUntil(() -> scenario.getRecord(PAYOUTS + 39).getInheritedPriority() == 5);
        assertEquals(PAYOUTS + 39, pollTasks().get(0).getTaskKey());
    }

    @Test
    void doesNotBypassPauseOfPredecessorsQueue() {
        createBacklogWithRefund();
        Request.Builder pause = Request.newBuilder();
        pause.getUpdateQueueBuilder().setQueue(PAYOUTS).getSettingsBuilder().setPaused(true);
        assertTrue(scenario.call(scenario.getOwner(), pause).hasUpdateQueue());
        assertEquals(List.of(), pollTasks());
    }

    /** The refund waits for payouts 15 and 35. */
    private void createBacklogWithRefund() {
        createQueue(PAYOUTS, "bank", QueueSettings.newBuilder());
        createQueue(REFUNDS, "bank", QueueSettings.newBuilder().setPriority(5));
        enqueueTasks(PAYOUTS, 40, index -> "account" + index % 20);
        enqueueTasks(REFUNDS, 1, index -> "account15");
    }

    private void createQueue(String queue, String group, QueueSettings.Builder settings) {
        Request.Builder creation = Request.newBuilder();
        creation.getCreateQueueBuilder().setQueue(queue).setOrderingGroup(group).setSettings(settings);
        assertTrue(scenario.call(scenario.getOwner(), creation).hasCreateQueue());
    }

    private String findOwner(String queue) {
        Request.Builder query = Request.newBuilder();
        query.getGetQueueBuilder().setQueue(queue);
        return scenario.call(scenario.getOwner(), query)
                .getGetQueue()
                .getPartitions(0)
                .getOwner();
    }

    private void enqueueTasks(String queue, int taskCount, IntFunction<String> toOrderingKey) {
        for (int index = 0; index < taskCount; index++) {
            Request.Builder enqueue = Scenario.createEnqueue(toOrderingKey.apply(index), queue + index);
            enqueue.getEnqueueTaskBuilder().setQueue(queue);
            assertTrue(scenario.call(scenario.getOwner(), enqueue).hasEnqueueTask());
        }
    }

    private List<LeasedTask> pollTasks() {
        Request.Builder poll = Request.newBuilder();
        poll.getLeaseTasksBuilder().addQueues(PAYOUTS).addQueues(REFUNDS);
        return scenario.call(scenario.getOwner(), poll).getLeaseTasks().getTasksList();
    }

    private void completeTasks(int taskCount) {
        for (int index = 0; index < taskCount; index++) {
            LeasedTask task = pollTasks().get(0);
            handledTaskKeys.add(task.getTaskKey());
            handledQueues.add(task.getQueue());
            assertTrue(scenario.call(scenario.getOwner(), Scenario.createCompletion(task))
                    .hasCompleteTask());
        }
    }

    private void startWorker(String brokerName, int slotCount) {
        WorkerOptions options = WorkerOptions.getDefaults().withConcurrency(slotCount);
        scenario.startWorker("worker", scenario.cluster.getBroker(brokerName), "bank.*", options, task -> {
            var result = new CompletableFuture<Void>();
            handledQueues.add(task.queue());
            scenario.scheduler.schedule(100 * MILLI, () -> result.complete(null));
            return result;
        });
    }
}
