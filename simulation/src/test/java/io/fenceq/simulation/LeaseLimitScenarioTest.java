package io.fenceq.simulation;

import static io.fenceq.simulation.runtime.Scheduler.MILLI;
import static io.fenceq.simulation.runtime.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.fenceq.client.WorkerOptions;
import io.fenceq.core.environment.BrokerOptions;
import io.fenceq.protocol.Partitioning;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.Partition;
import io.fenceq.protocol.v1.QueueSettings;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.simulation.cluster.SimulatedBroker;
import io.fenceq.store.testing.KnownIssue;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The invariant {@code LeaseLimits} checks the upper bound throughout. These tests also require that a limit is used. */
class LeaseLimitScenarioTest {
    private static final String PAYOUTS = "bank.payouts";
    private static final String REFUNDS = "bank.refunds";
    private static final long HOUR_MILLIS = 3_600_000;

    private Scenario scenario = new Scenario(3, 6, 1, /* limitFactor= */ 20);
    private final Multiset<String> handledQueues = HashMultiset.create();
    private final Multiset<Integer> handledPartitions = HashMultiset.create();

    @ParameterizedTest(name = "isShared={0}, partitionCount={1}, maxLeased={2}")
    @CsvSource({"false, 1, 5", "false, 6, 5", "false, 6, 1", "true, 1, 5", "true, 6, 5"})
    void usesNearlyAllOfTheLimitInEveryPartition(boolean isShared, int partitionCount, int maxLeased) {
        scenario.createQueueWithTasks(PAYOUTS, partitionCount, createLimit(isShared, maxLeased), 150);
        startWorker(PAYOUTS, 20, 200);

        scenario.scheduler.runFor(4 * SECOND);

        assertTrue(handledQueues.size() >= 17 * maxLeased, handledQueues::toString);
        for (int partition = 0; partition < partitionCount; partition++)
            assertTrue(
                    handledPartitions.count(partition) >= 10 * maxLeased / partitionCount, handledPartitions::toString);
    }

    @ParameterizedTest(name = "isShared={0}, partitionCount={1}, commitMillis={2}, taskCount={3}")
    @CsvSource({
        "false, 1, 100, 900",
        "false, 6, 100, 900",
        "true, 1, 100, 900",
        "true, 6, 100, 560",
        "true, 6, 100, 900",
        "false, 1, 400, 900",
        "false, 6, 400, 900"
    })
    void servesOneTaskPerPermitInUnderTwoSlowCommits(
            boolean isShared, int partitionCount, long commitMillis, int taskCount) {
        int maxLeased = 14;
        int commitCount = 20;
        scenario.createQueueWithTasks(PAYOUTS, partitionCount, createLimit(isShared, maxLeased), taskCount);
        delayCommits(commitMillis);
        startWorker(PAYOUTS, 60, 10);
        scenario.scheduler.runFor(commitCount * commitMillis * MILLI);
        handledQueues.clear();

        scenario.scheduler.runFor(commitCount * commitMillis * MILLI);

        assertTrue(handledQueues.size() > maxLeased * commitCount / 2, "permits are underused: " + handledQueues);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leasesTheNextTaskInTheCommitOfTheCompletion(boolean isShared) {
        // Without a row cache, a lease awaits a read.
        scenario = new Scenario(3, 6, 1, BrokerOptions.getDefaults());
        scenario.createQueueWithTasks(PAYOUTS, 1, createLimit(isShared, 1), 0);
        startWorker(PAYOUTS, 8, 20);
        scenario.enqueueToQueue(PAYOUTS, 30);
        scenario.runUntil(() -> handledQueues.size() >= 5);
        List<Long> leasedCounts = new ArrayList<>();

        scenario.runUntil(() -> {
            leasedCounts.add(countCommittedLeases(30));
            return handledQueues.size() == 30;
        });

        assertEquals(List.of(1L), leasedCounts.stream().distinct().toList());
    }

    @Test
    void givesMorePermitsToThePartitionWithTheLongerBacklog() {
        scenario.createQueueWithTasks(PAYOUTS, 2, createLimit(false, 12), 120);
        IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> "payee" + index)
                .filter(key -> Partitioning.getPartition(key, 2) == 0)
                .limit(240)
                .forEach(key -> {
                    Request.Builder enqueue = Scenario.createEnqueue(key, key);
                    enqueue.getEnqueueTaskBuilder().setQueue(PAYOUTS);
                    scenario.callSuccessfully(enqueue);
                });
        startWorker(PAYOUTS, 30, 100);

        scenario.runUntil(() -> handledQueues.size() >= 120);

        assertTrue(handledPartitions.count(0) >= 80 && handledPartitions.count(1) >= 15, handledPartitions::toString);
    }

    @Test
    void givesMorePermitsToThePartitionWithTheOlderBacklog() {
        scenario.createQueueWithTasks(PAYOUTS, 2, createLimit(false, 12), 0);
        for (int partition : List.of(0, 1)) {
            scenario.scheduler.runFor(25 * SECOND);
            IntStream.iterate(0, index -> index + 1)
                    .mapToObj(index -> "payee" + index)
                    .filter(key -> Partitioning.getPartition(key, 2) == partition)
                    .limit(150)
                    .forEach(key -> {
                        Request.Builder enqueue = Scenario.createEnqueue(key, key);
                        enqueue.getEnqueueTaskBuilder().setQueue(PAYOUTS);
                        scenario.callSuccessfully(enqueue);
                    });
        }
        startWorker(PAYOUTS, 30, 100);

        scenario.runUntil(() -> handledQueues.size() >= 120);

        assertTrue(handledPartitions.count(0) >= 80 && handledPartitions.count(1) >= 10, handledPartitions::toString);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void servesLimitedQueueOfLowPriorityWhileCommitsAreSlowAndSlotsAreScarce(boolean isShared) {
        scenario.createQueueWithTasks(PAYOUTS, 3, createLimit(isShared, 60), 40);
        scenario.createQueueWithTasks(REFUNDS, 3, QueueSettings.newBuilder(), 40);
        scenario.createQueueWithTasks(
                "bank.wires", 3, QueueSettings.newBuilder().setPriority(1), 250);
        delayCommits(400);
        startWorker("bank.*", 10, 10);

        scenario.runUntil(() -> handledQueues.count("bank.wires") >= 200);

        assertTrue(handledQueues.count(PAYOUTS) >= (isShared ? 3 : 9), handledQueues::toString);
        KnownIssue.expectFailure(
                "at most half",
                () -> assertTrue(
                        2 * handledQueues.count(PAYOUTS) > handledQueues.count(REFUNDS),
                        "at most half of the unlimited queue's leases: " + handledQueues));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void givesLimitedQueueOfLowPriorityItsShareOnceItsLeasesAreCounted(boolean isShared) {
        scenario.createQueueWithTasks(PAYOUTS, 3, createLimit(isShared, 60), 80);
        scenario.createQueueWithTasks(REFUNDS, 3, QueueSettings.newBuilder(), 80);
        scenario.createQueueWithTasks(
                "bank.wires", 3, QueueSettings.newBuilder().setPriority(1), 700);
        delayCommits(400);
        startWorker("bank.*", 10, 10);
        scenario.runUntil(() -> handledQueues.count("bank.wires") >= 200);
        handledQueues.clear();

        scenario.runUntil(() -> handledQueues.count("bank.wires") >= 400);

        assertTrue(3 * handledQueues.count(PAYOUTS) >= 2 * handledQueues.count(REFUNDS), handledQueues::toString);
    }

    @Test
    void takesPermitsFromAShardThatReusesAllOfThem() {
        QueueSettings.Builder settings = createLimit(true, 8);
        scenario.createQueueWithTasks(PAYOUTS, 1, settings, 250);
        scenario.createQueueWithTasks(REFUNDS, 1, settings, 100);
        startWorker(PAYOUTS, 20, 50);
        scenario.scheduler.runFor(SECOND / 2);
        handledQueues.clear();

        startWorker(REFUNDS, 20, 50);
        scenario.scheduler.runFor(SECOND);

        assertTrue(handledQueues.count(REFUNDS) >= 60 && handledQueues.count(PAYOUTS) >= 60, handledQueues::toString);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void holdsThroughTakeoversAndFreesThePermitsOfTheFailedOwner(boolean isShared) {
        scenario.createQueueWithTasks(PAYOUTS, 6, createLimit(isShared, 4), 30);
        assertEquals(1, pollTasks(1, 0, HOUR_MILLIS).size());
        List<LeasedTask> tasks = leaseAllTasks();
        assertEquals(3, tasks.size());

        scenario.crashOwner();
        assertEquals(List.of(), leaseAllTasks());
        for (LeasedTask task : tasks) {
            Request.Builder completion = Request.newBuilder();
            completion
                    .getCompleteTaskBuilder()
                    .setReceipt(extendLease(task).getExtendLease().getReceipt());
            scenario.callSuccessfully(completion);
        }
        // The owner fails with a grant that it has not used up.
        assertEquals(1, pollTasks(1, 2_000, HOUR_MILLIS).size());
        scenario.crashOwner();
        assertEquals(2, leaseAllTasks().size());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void countsLeasesFromBeforeTheLimit(boolean isShared) {
        QueueSettings.Builder settings = isShared ? createLimit(true, 0) : QueueSettings.newBuilder();
        scenario.createQueueWithTasks(PAYOUTS, 6, settings, 8);
        List<LeasedTask> tasks = leaseAllTasks();
        assertEquals(8, tasks.size());
        Request.Builder update = Request.newBuilder();
        update.getUpdateQueueBuilder().setQueue(PAYOUTS).setSettings(createLimit(isShared, 3));
        if (!isShared) scenario.callSuccessfully(update);
        else scenario.scheduler.runFor(2 * SECOND);
        scenario.enqueueToQueue(PAYOUTS, 30);

        for (LeasedTask task : tasks.subList(0, 5)) {
            scenario.callSuccessfully(Scenario.createCompletion(task));
            assertEquals(List.of(), leaseAllTasks());
        }
        scenario.callSuccessfully(Scenario.createCompletion(tasks.get(5)));
        assertEquals(1, leaseAllTasks().size());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoresExpiredLeaseOnlyWithAPermit(boolean isShared) {
        QueueSettings.Builder settings = createLimit(isShared, 1);
        scenario.createQueueWithTasks(PAYOUTS, 1, settings, 0);
        // The first task is ready after the second has expired, and then takes the permit.
        Request.Builder delayed = Scenario.createEnqueue("first", "first");
        delayed.getEnqueueTaskBuilder().setQueue(PAYOUTS).setDelayMillis(1_000);
        scenario.callSuccessfully(delayed);
        scenario.enqueueToQueue(PAYOUTS, 1);
        LeasedTask expired = pollTasks(1, 0, 100).get(0);
        scenario.scheduler.runFor(2 * SECOND);
        LeasedTask current = pollTasks(1, 0, HOUR_MILLIS).get(0);
        assertEquals("first", current.getTaskKey());

        assertEquals(ErrorCode.UNAVAILABLE, extendLease(expired).getProblem().getCode());
        scenario.callSuccessfully(Scenario.createCompletion(current));
        assertFalse(extendLease(expired).hasProblem());
        assertEquals(TaskState.LEASED, scenario.getRecord(expired.getTaskKey()).getState());
    }

    @ParameterizedTest(name = "handlerMillis={0}")
    @ValueSource(ints = {400, 32_000})
    void servesQueueWithBusyWorkerBesideOneWithFreeWorker(int handlerMillis) {
        QueueSettings.Builder settings = createLimit(true, 1);
        scenario.createQueueWithTasks("wires", 6, settings, 150);
        scenario.createQueueWithTasks(REFUNDS, 1, settings, 10);
        scenario.createQueueWithTasks(PAYOUTS, 1, QueueSettings.newBuilder(), 40);
        startWorker("wires", 4, handlerMillis / 4);
        startWorker("bank.*", 1, handlerMillis);

        scenario.scheduler.runFor(30L * handlerMillis * MILLI);

        assertTrue(handledQueues.count(REFUNDS) >= 2 && handledQueues.count("wires") >= 40, handledQueues::toString);
    }

    @Test
    void keepsPermitUntilTheEndOfItsLeaseIsCommitted() {
        scenario.createQueueWithTasks(PAYOUTS, 6, createLimit(false, 1), 30);
        Request.Builder query = Request.newBuilder();
        query.getGetQueueBuilder().setQueue(PAYOUTS);
        List<Partition> partitions =
                scenario.callSuccessfully(query).getGetQueue().getPartitionsList();
        LeasedTask task = pollTasks(1, 3_000, HOUR_MILLIS).get(0);
        // The ledger's owner must be able to commit.
        while (partitions
                .get(task.getPartition())
                .getOwner()
                .equals(partitions.get(0).getOwner())) {
            scenario.callSuccessfully(Scenario.createCompletion(task));
            task = pollTasks(1, 3_000, HOUR_MILLIS).get(0);
        }
        startWorker(PAYOUTS, 4, 100);
        SimulatedBroker owner =
                scenario.cluster.getBroker(partitions.get(task.getPartition()).getOwner());
        List<Runnable> heldWrites = scenario.holdWritesOf(owner);

        var completion = scenario.submit(owner, Scenario.createCompletion(task));
        scenario.scheduler.runFor(SECOND);

        assertFalse(heldWrites.isEmpty() || completion.isDone());
        assertEquals(0, handledQueues.size());
    }

    @Test
    void pollWithoutAWaitGetsThePermitOfAFinishedTaskInAnotherPartition() {
        scenario.createQueueWithTasks(PAYOUTS, 6, createLimit(false, 1), 12);

        KnownIssue.expectFailure("the poll is empty", () -> {
            for (int index = 0; index < 12; index++) {
                List<LeasedTask> tasks = pollTasks(1, 0, HOUR_MILLIS);
                assertFalse(tasks.isEmpty(), "the poll is empty at index=" + index);
                scenario.callSuccessfully(Scenario.createCompletion(tasks.get(0)));
            }
        });
    }

    @ParameterizedTest(name = "intervalSeconds={0}")
    @ValueSource(ints = {7, 40})
    void servesRarePollsWithoutAWaitUnderNewSharedLimitWhileCommitsAreSlow(int intervalSeconds) {
        scenario.createQueueWithTasks(PAYOUTS, 1, createLimit(true, 50), 10);
        delayCommits(150);
        // The first poll starts the count of the limit's leases, and may be empty.
        pollTasks(1, 0, HOUR_MILLIS);

        for (int index = 0; index < 3; index++) {
            scenario.scheduler.runFor(intervalSeconds * SECOND);
            assertEquals(1, pollTasks(1, 0, HOUR_MILLIS).size(), "index=" + index);
        }
    }

    @Test
    void appliesAllFourLimitsOfAQueue() {
        Request.Builder limit = Request.newBuilder();
        limit.getSetRateLimitBuilder().setRateLimit("bank").setMaxDispatchPerSecond(8);
        scenario.callSuccessfully(limit);
        QueueSettings.Builder settings = createLimit(true, 3);
        scenario.createQueueWithTasks(REFUNDS, 3, settings, 60);
        scenario.createQueueWithTasks(PAYOUTS, 3, settings.setMaxLeased(1).setMaxDispatchPerSecond(2), 60);
        startWorker("bank.*", 20, 300);

        scenario.scheduler.runFor(6 * SECOND);

        assertTrue(handledQueues.count(PAYOUTS) >= 6 && handledQueues.size() >= 36, handledQueues::toString);
    }

    private QueueSettings.Builder createLimit(boolean isShared, int maxLeased) {
        if (!isShared) return QueueSettings.newBuilder().setMaxLeased(maxLeased);
        Request.Builder request = Request.newBuilder();
        request.getSetRateLimitBuilder().setRateLimit("bank").setMaxLeased(maxLeased);
        scenario.callSuccessfully(request);
        return QueueSettings.newBuilder().setRateLimit("bank");
    }

    private void delayCommits(long delayMillis) {
        scenario.store.setWriteInterceptor((nodeName, operations, delivery) -> {
            scenario.scheduler.schedule(delayMillis * MILLI, delivery);
            return true;
        });
    }

    private long countCommittedLeases(int taskCount) {
        return IntStream.range(0, taskCount)
                .filter(index -> scenario.getRecord(PAYOUTS + "-" + index).getState() == TaskState.LEASED)
                .count();
    }

    private List<LeasedTask> pollTasks(int maxTasks, long waitMillis, long leaseMillis) {
        Request.Builder poll = Request.newBuilder();
        poll.getLeaseTasksBuilder()
                .addQueues(PAYOUTS)
                .setMaxTasks(maxTasks)
                .setWaitMillis(waitMillis)
                .setLeaseMillis(leaseMillis);
        return scenario.callSuccessfully(poll).getLeaseTasks().getTasksList();
    }

    /** Polls until no task arrives for 3 s. */
    private List<LeasedTask> leaseAllTasks() {
        List<LeasedTask> tasks = new ArrayList<>();
        while (tasks.addAll(pollTasks(10, 3_000, HOUR_MILLIS))) assertTrue(tasks.size() <= 10, tasks::toString);
        return tasks;
    }

    private Response extendLease(LeasedTask task) {
        Request.Builder extension = Request.newBuilder();
        extension.getExtendLeaseBuilder().setReceipt(task.getReceipt()).setLeaseMillis(HOUR_MILLIS);
        return scenario.call(scenario.getOwner(), extension);
    }

    private void startWorker(String selector, int slotCount, long handlerMillis) {
        SimulatedBroker broker = scenario.getOwner();
        scenario.startWorker(
                "worker-" + selector,
                broker,
                selector,
                WorkerOptions.getDefaults().withConcurrency(slotCount),
                task -> {
                    var result = new CompletableFuture<Void>();
                    handledQueues.add(task.queue());
                    handledPartitions.add(task.partition());
                    scenario.scheduler.schedule(handlerMillis * MILLI, () -> result.complete(null));
                    return result;
                });
    }
}
