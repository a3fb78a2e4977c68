package io.fenceq.simulation;

import static io.fenceq.simulation.runtime.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.protocol.v1.Backlog;
import io.fenceq.protocol.v1.GetClusterRequest;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.QueueBacklog;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.TaskCounts;
import io.fenceq.simulation.cluster.SimulatedBroker;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.WriteOperation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The metrics and rankings of a queue whose partitions are evicted. Each owner keeps 5 partitions in memory. */
class EvictedBacklogScenarioTest {
    private static final int TASK_COUNT = 40;
    private static final long AGE_MILLIS = 60_000;

    private Scenario scenario = new Scenario(2, 8, 1, /* limitFactor= */ 0.01);
    private int otherQueueCount;

    @Test
    void reportsCountsAndAgeWhileShardsMove() {
        createEvictedBacklog();
        assertBacklog(TaskCounts.newBuilder().setReady(TASK_COUNT));

        SimulatedBroker crashedOwner = scenario.getOwner();
        scenario.crashOwner();
        scenario.scheduler.runFor(5 * SECOND);
        assertBacklog(TaskCounts.newBuilder().setReady(TASK_COUNT));
        assertEquals(TASK_COUNT, findQueue(surveyOwner()).getCounts().getReady());

        String crashedName = crashedOwner.getNode().getName();
        scenario.cluster.startBroker(crashedName);
        scenario.scheduler.runFor(20 * SECOND);
        assertTrue(scenario.cluster.getBroker(crashedName).getCore().getStatus().ownedShardCount() > 0);
        assertBacklog(TaskCounts.newBuilder().setReady(TASK_COUNT));
    }

    @Test
    void reportsTheAgeOfTheRemainingTasks() {
        createEvictedBacklog();
        completeTasks(TASK_COUNT - 1);
        evictPartitions();
        assertBacklog(TaskCounts.newBuilder().setReady(1).setCompleted(TASK_COUNT - 1));

        completeTasks(1);
        enqueueTasks("new");
        evictPartitions();
        QueueBacklog queue = findQueue(getClusterBacklog());
        assertEquals(TASK_COUNT, queue.getCounts().getReady());
        assertTrue(queue.getOldestReadyMillis() > 0 && queue.getOldestReadyMillis() < AGE_MILLIS, queue::toString);
    }

    @Test
    void reportsRecentFailures() {
        scenario.enqueueTask("account", "failing");
        Request.Builder failure = Request.newBuilder();
        failure.getFailTaskBuilder().setReceipt(scenario.leaseTask().getReceipt());
        assertTrue(scenario.call(scenario.getOwner(), failure).hasFailTask());
        evictPartitions();
        assertEquals(1, findQueue(getClusterBacklog()).getRecentFailureCount());

        scenario.enqueueTask("account", "successor");
        scenario.scheduler.runFor(2 * SECOND);
        assertEquals(1, findQueue(getClusterBacklog()).getRecentFailureCount());
    }

    @Test
    void reportsALongBackoffAcrossEvictionAndReload() {
        scenario.enqueueTask("account", "failing");
        Request.Builder failure = Request.newBuilder();
        failure.getFailTaskBuilder()
                .setReceipt(scenario.leaseTask().getReceipt())
                .setRetryDelayMillis(3_600_000);
        assertTrue(scenario.call(scenario.getOwner(), failure).hasFailTask());
        scenario.scheduler.runFor(301 * SECOND);
        evictPartitions();
        assertEquals(1, findQueue(getClusterBacklog()).getRecentFailureCount());

        scenario.enqueueTask("account", "successor");
        scenario.scheduler.runFor(2 * SECOND);
        assertEquals(1, findQueue(getClusterBacklog()).getRecentFailureCount());
    }

    @Test
    void reportsTheAgeOfAWaitingTask() {
        scenario.enqueueTask("account", "first");
        scenario.enqueueTask("account", "successor");
        scenario.scheduler.runFor(80 * SECOND);
        evictPartitions();
        assertTrue(findQueue(getClusterBacklog()).getOldestHeldMillis() >= 80_000);
    }

    @Test
    void marksTheBacklogAsPartialUntilTheStoreAnswers() {
        createEvictedBacklog();
        scenario.crashOwner();
        scenario.scheduler.runFor(5 * SECOND);
        List<Runnable> results = scenario.holdReadResults(ReadOperation.Scan.class, Integer.MAX_VALUE);
        assertTrue(surveyOwner().getPartial());

        var unused = scenario.holdReadResults(ReadOperation.Scan.class, 0);
        results.forEach(Runnable::run);
        scenario.scheduler.runFor(5 * SECOND);
        assertBacklog(TaskCounts.newBuilder().setReady(TASK_COUNT));
    }

    /** The previous owner has stored the ready task as a combined row, which has no index row until the shard opens. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsTheAgeOfATaskThatATakeoverHasSplit(boolean isSurveyedDuringTakeover) {
        scenario = new Scenario(
                2, 1, 1, Scenario.createOptions(/* cacheBytes= */ 100 << 20).scaleLimits(0.01));
        evictPartitions();
        scenario.enqueueTask("account", "charge");
        LeasedTask charge = scenario.leaseTask();
        scenario.enqueueToQueue(Scenario.QUEUE, 3);
        scenario.callSuccessfully(Scenario.createCompletion(charge));

        SimulatedBroker nextOwner = scenario.getOtherBroker();
        List<Runnable> commits = new ArrayList<>();
        scenario.store.setWriteInterceptor((nodeName, operations, delivery) ->
                operations.stream().anyMatch(WriteOperation.Commit.class::isInstance) && commits.add(delivery));
        scenario.getOwner().getNode().kill();
        scenario.runUntil(() -> scenario.getOwner().equals(nextOwner));
        scenario.scheduler.runFor(SECOND / 2);
        if (isSurveyedDuringTakeover) {
            var unusedBacklog = surveyOwner();
        }
        var unusedWrites = scenario.holdWrites(0);
        commits.forEach(Runnable::run);

        scenario.scheduler.runFor(80 * SECOND);
        QueueBacklog queue = findQueue(getClusterBacklog());
        assertEquals(3, queue.getCounts().getReady());
        assertTrue(queue.getOldestReadyMillis() >= AGE_MILLIS, queue::toString);
    }

    private void createEvictedBacklog() {
        enqueueTasks("old");
        // A takeover can lose 10 s of shard time.
        scenario.scheduler.runFor(80 * SECOND);
        evictPartitions();
    }

    private void enqueueTasks(String keyPrefix) {
        for (int index = 0; index < TASK_COUNT; index++) scenario.enqueueTask(keyPrefix + index, keyPrefix + index);
    }

    private void completeTasks(int taskCount) {
        for (int index = 0; index < taskCount; index++)
            assertTrue(scenario.call(scenario.getOwner(), Scenario.createCompletion(scenario.leaseTask()))
                    .hasCompleteTask());
    }

    private void evictPartitions() {
        for (int index = 0; index < 80; index++) scenario.createQueueWithTasks("other" + otherQueueCount++, 1);
        scenario.scheduler.runFor(2 * SECOND);
    }

    private void assertBacklog(TaskCounts.Builder expectedCounts) {
        Backlog backlog = getClusterBacklog();
        QueueBacklog queue = findQueue(backlog);
        assertEquals(expectedCounts.build(), queue.getCounts());
        assertTrue(queue.getOldestReadyMillis() >= AGE_MILLIS, queue::toString);
        assertEquals(queue.getOldestReadyMillis(), backlog.getOldestReadyMillis());
        assertEquals(
                expectedCounts.getReady() + otherQueueCount, backlog.getCounts().getReady());
        assertFalse(backlog.getPartial());
    }

    private Backlog getClusterBacklog() {
        Request.Builder query = Request.newBuilder().setGetCluster(GetClusterRequest.getDefaultInstance());
        return scenario.call(scenario.getOwner(), query).getGetCluster().getBacklog();
    }

    /** Returns the source of the broker's metrics. */
    private Backlog surveyOwner() {
        var backlog = new CompletableFuture<Backlog>();
        SimulatedBroker owner = scenario.getOwner();
        owner.getNode().run(() -> owner.getCore().surveyBacklog(backlog::complete));
        scenario.runUntil(backlog::isDone);
        return backlog.join();
    }

    private static QueueBacklog findQueue(Backlog backlog) {
        return backlog.getTopQueuesList().stream()
                .filter(queue -> queue.getQueue().equals(Scenario.QUEUE))
                .findFirst()
                .orElse(QueueBacklog.getDefaultInstance());
    }
}
