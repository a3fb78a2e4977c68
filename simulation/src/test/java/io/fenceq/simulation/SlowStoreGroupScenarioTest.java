package io.fenceq.simulation;

import static io.fenceq.simulation.runtime.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.fenceq.client.WorkerOptions;
import io.fenceq.protocol.v1.Request;
import io.fenceq.simulation.runtime.Node;
import io.fenceq.store.LayoutCodec;
import io.fenceq.store.LayoutRow;
import io.fenceq.store.Mutations;
import io.fenceq.store.StoreLayout;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.testing.KnownIssue;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One worker serves a backlog in each of two store groups. Queue "group-i" is in store group i. */
class SlowStoreGroupScenarioTest {
    private static final int TASKS_PER_QUEUE = 60;

    @Test
    void drainsTheFirstGroupIfNoneIsSlow() {
        assertFirstGroupDrains(0, 3 * SECOND);
    }

    @Test
    void drainsTheFirstGroupWhileTheSecondIsSlow() {
        assertFirstGroupDrains(SECOND * 9 / 10, 3 * SECOND);
    }

    @Test
    void drainsTheFirstGroupWhileTheSecondIsUnavailable() {
        assertFirstGroupDrains(600 * SECOND, 60 * SECOND);
    }

    @Test
    void drainsTheSecondGroupWhileTheFirstIsUnavailable() {
        assertHealthyGroupDrains(1, 1, 600 * SECOND, 6 * SECOND);
    }

    @Test
    void drainsTheFirstGroupWhileAnotherBrokersGroupIsSlow() {
        assertHealthyGroupDrains(2, 0, SECOND * 9 / 10, 3 * SECOND);
    }

    /** The slow group alone has a backlog, and must leave a slot for each task that the other group receives. */
    @Test
    void keepsASlotForTheHealthyGroupAndServesTheSlowOne() {
        var scenario = createBacklogs(1, 0, SECOND * 9 / 10);
        Multiset<String> handledQueues = startWorker(scenario);
        scenario.scheduler.runFor(3 * SECOND);
        for (int index = 1; index <= 90; index++) {
            enqueueTask(scenario, "group-0", TASKS_PER_QUEUE + index);
            scenario.scheduler.runFor(SECOND / 10);
            assertEquals(TASKS_PER_QUEUE + index, handledQueues.count("group-0"));
        }
        scenario.runUntil(() -> handledQueues.count("group-1") == TASKS_PER_QUEUE);
    }

    /** A tenure that has followed a seal outlasts the layout's change of its shard's group. The dispatcher used to loop for ever. */
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void drainsBothGroupsWhenTheLayoutChangesWhileOneIsSlow() {
        var scenario = createBacklogs(1, 0, SECOND * 9 / 10);
        for (int index = 1; index <= 4; index++) enqueueTask(scenario, "group-1", TASKS_PER_QUEUE + index);
        Multiset<String> handledQueues = startWorker(scenario);
        scenario.runUntil(() -> handledQueues.count("group-0") > 0);

        var unused = scenario.store.enableMoves();
        var row = new Mutations.Builder();
        StoreLayout swapped = new StoreLayout(1, 2, List.of(1, 0)).withVersion(1);
        row.put(LayoutRow.createKey(), LayoutCodec.encode(swapped), Mutations.NEVER_EXPIRES);
        List<WriteOperation> publication =
                List.of(LayoutRow.createBinding(1), new WriteOperation.Commit(LayoutRow.SLOT, 1, 1, 1, 0, row.build()));
        scenario.store.setWriteInterceptor((nodeName, operations, delivery) -> false);
        scenario.store.connect(new Node(scenario.scheduler, "command")).write(0, publication, results -> {});

        scenario.runUntil(() -> handledQueues.size() == 2 * TASKS_PER_QUEUE + 4);
        assertEquals(swapped, scenario.store.getLayout());
    }

    @Test
    void pollsWithoutAWaitDrainTheFirstGroupIfNoneIsSlow() {
        assertPollsDrainFirstGroup(0, 0);
    }

    @Test
    void waitingPollsDrainTheFirstGroupWhileTheSecondIsSlow() {
        assertPollsDrainFirstGroup(SECOND * 9 / 10, 10_000);
    }

    @Test
    void pollsWithoutAWaitDrainTheFirstGroupWhileTheSecondIsSlow() {
        KnownIssue.expectFailure(
                "leased tasks of the healthy group", () -> assertPollsDrainFirstGroup(SECOND * 9 / 10, 0));
    }

    /** A poll that the slow group's share admits waits for its commit, so the result depends on when the slowness begins. */
    @Test
    void pollsWithoutAWaitMostlyDrainTheFirstGroupWhileTheSecondIsSlow() {
        int startCount = 20;
        long drainedCount = IntStream.range(0, startCount)
                .filter(index -> countPolledTasksOfFirstGroup(SECOND * 9 / 10, 0, index * SECOND / startCount)
                        == TASKS_PER_QUEUE)
                .count();

        assertTrue(drainedCount > startCount / 2, "drainedCount=" + drainedCount);
        KnownIssue.expectFailure(
                "polls awaited slow commits",
                () -> assertTrue(drainedCount == startCount, "polls awaited slow commits"));
    }

    /** The polls exceed the slow group's share of the credits. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void noPollWithoutAWaitIsEmptyWhileTheSlowGroupHasTasks(int brokerCount) {
        var scenario = createBacklogs(brokerCount, 0, SECOND * 9 / 10);
        Request.Builder poll = Request.newBuilder();
        poll.getLeaseTasksBuilder().addQueues("group-*").setLeaseMillis(3_600_000);

        for (int round = 0; round < 2 * TASKS_PER_QUEUE / 4; round++) scenario.assertConcurrentPollsGetTasks(poll, 4);
    }

    @Test
    void knownIssuePollWithoutAWaitAvoidsTheSlowGroupWhileTheOtherHasTasks() {
        var scenario = createBacklogs(1, 0, SECOND * 9 / 10);
        // These commits let the owner detect the slow group.
        for (int index = 0; index < 4; index++) enqueueTask(scenario, "group-1", TASKS_PER_QUEUE + index);
        Request.Builder poll = Request.newBuilder();
        poll.getLeaseTasksBuilder().addQueues("group-*");

        long startNanos = scenario.scheduler.getTimeNanos();
        for (int index = 0; index < 10; index++) scenario.assertConcurrentPollsGetTasks(poll, 1);
        long elapsedNanos = scenario.scheduler.getTimeNanos() - startNanos;

        KnownIssue.expectFailure(
                "a poll awaited a slow commit",
                () -> assertTrue(elapsedNanos < SECOND * 9 / 10, "a poll awaited a slow commit"));
    }

    @Test
    void pollsWithoutAWaitServeTheSlowGroupBesideABacklogOfTheOther() {
        var scenario = createBacklogs(1, 0, SECOND * 9 / 10);
        Request.Builder poll = Request.newBuilder();
        poll.getLeaseTasksBuilder().addQueues("group-*").setLeaseMillis(3_600_000);
        Multiset<String> leasedQueues = HashMultiset.create();
        startPollLoop(scenario, poll, leasedQueues);
        scenario.runUntil(() -> leasedQueues.size() >= 40);

        assertTrue(leasedQueues.count("group-1") >= 5, leasedQueues::toString);
    }

    private static void assertPollsDrainFirstGroup(long secondGroupDelayNanos, long waitMillis) {
        assertEquals(
                TASKS_PER_QUEUE,
                countPolledTasksOfFirstGroup(secondGroupDelayNanos, waitMillis, 0),
                "leased tasks of the healthy group");
    }

    private static int countPolledTasksOfFirstGroup(long secondGroupDelayNanos, long waitMillis, long idleNanos) {
        var scenario = createBacklogs(1, 0, 0);
        scenario.scheduler.runFor(idleNanos);
        delayWrites(scenario, 0, secondGroupDelayNanos);
        Request.Builder poll = Request.newBuilder();
        poll.getLeaseTasksBuilder().addQueues("group-*").setWaitMillis(waitMillis);
        Multiset<String> leasedQueues = HashMultiset.create();
        for (int index = 0; index < 4; index++) startPollLoop(scenario, poll, leasedQueues);
        scenario.scheduler.runFor(3 * SECOND);
        return leasedQueues.count("group-0");
    }

    private static void startPollLoop(Scenario scenario, Request.Builder poll, Multiset<String> leasedQueues) {
        var unused = scenario.submit(scenario.getOwner(), poll).thenAccept(response -> {
            response.getLeaseTasks().getTasksList().forEach(task -> leasedQueues.add(task.getQueue()));
            scenario.scheduler.schedule(SECOND / 100, () -> startPollLoop(scenario, poll, leasedQueues));
        });
    }

    private static void assertFirstGroupDrains(long secondGroupDelayNanos, long timeoutNanos) {
        assertHealthyGroupDrains(1, 0, secondGroupDelayNanos, timeoutNanos);
    }

    private static void assertHealthyGroupDrains(
            int brokerCount, int healthyGroup, long delayNanos, long timeoutNanos) {
        var scenario = createBacklogs(brokerCount, healthyGroup, delayNanos);
        Multiset<String> handledQueues = startWorker(scenario);
        scenario.scheduler.runFor(timeoutNanos);

        assertEquals(
                TASKS_PER_QUEUE, handledQueues.count("group-" + healthyGroup), "handled tasks of the healthy group");
        scenario.store.setWriteInterceptor((nodeName, operations, delivery) -> false);
        scenario.runUntil(scenario.cluster.getState()::isDrained);
    }

    private static void enqueueTask(Scenario scenario, String queue, int index) {
        Request.Builder enqueue = Scenario.createEnqueue("key" + index, queue + "-task" + index);
        enqueue.getEnqueueTaskBuilder().setQueue(queue);
        assertTrue(scenario.call(scenario.getOwner(), enqueue).hasEnqueueTask());
    }

    private static Scenario createBacklogs(int brokerCount, int healthyGroup, long delayNanos) {
        var scenario = new Scenario(brokerCount, 2, 2);
        for (int group = 0; group < 2; group++) {
            String queue = "group-" + group;
            Request.Builder creation = Request.newBuilder();
            creation.getCreateQueueBuilder()
                    .setQueue(queue)
                    .setOrderingGroup(queue)
                    .setPartitionCount(1);
            assertTrue(scenario.call(scenario.getOwner(), creation).hasCreateQueue());
            for (int index = 0; index < TASKS_PER_QUEUE; index++) enqueueTask(scenario, queue, index);
        }
        delayWrites(scenario, healthyGroup, delayNanos);
        return scenario;
    }

    private static void delayWrites(Scenario scenario, int healthyGroup, long delayNanos) {
        scenario.store.setWriteInterceptor((nodeName, operations, delivery) -> {
            if (operations.get(0).shard() == healthyGroup) return false;
            scenario.scheduler.schedule(delayNanos, delivery);
            return true;
        });
    }

    private static Multiset<String> startWorker(Scenario scenario) {

        Multiset<String> handledQueues = HashMultiset.create();
        scenario.startWorker(
                "worker",
                scenario.getOwner(),
                "group-*",
                WorkerOptions.getDefaults().withConcurrency(4),
                task -> CompletableFuture.completedFuture(handledQueues.add(task.queue())));
        return handledQueues;
    }
}
