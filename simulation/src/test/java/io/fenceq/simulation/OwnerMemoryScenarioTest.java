package io.fenceq.simulation;

import static io.fenceq.simulation.runtime.Scheduler.MILLI;
import static io.fenceq.simulation.runtime.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import com.google.common.collect.TreeMultiset;
import io.fenceq.core.shard.partition.EvictedQueue;
import io.fenceq.core.shard.partition.QueuePartition;
import io.fenceq.core.shard.row.TaskRow;
import io.fenceq.protocol.v1.Backlog;
import io.fenceq.protocol.v1.GetClusterRequest;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.TaskCounts;
import io.fenceq.simulation.cluster.SimulatedBroker;
import io.fenceq.store.testing.KnownIssue;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Counts the objects that a broker retains. The scenario has no row cache, so all of them are pinned. */
class OwnerMemoryScenarioTest {
    private static final long LEASE_MILLIS = 60_000;

    @Test
    void keepsTheLeaseLimitAfterATakeover() throws IllegalAccessException {
        var scenario = new Scenario(6, 24);
        SimulatedBroker survivor = scenario.getOwner();
        int maxLeaseCount = scenario.cluster.getTopology().options().maxLeases()
                * survivor.getCore().getOwners().size();
        int taskCount = 3 * maxLeaseCount / 2;
        for (int index = 0; index < taskCount; index++) scenario.enqueueTask("key" + index, "task" + index);
        Request.Builder poll = Scenario.createPoll();
        poll.getLeaseTasksBuilder().setMaxTasks(100).setLeaseMillis(3_600_000);
        for (int index = 0; index < taskCount / 50; index++)
            assertTrue(scenario.call(survivor, poll).hasLeaseTasks());
        assertTrue(countRetainedObjects(survivor, TaskRow.class) <= maxLeaseCount);

        killOtherBrokers(scenario, survivor);

        long taskRowCount = countRetainedObjects(survivor, TaskRow.class);
        assertTrue(
                taskRowCount <= maxLeaseCount,
                "taskRowCount=" + taskRowCount + " exceeds maxLeaseCount=" + maxLeaseCount);
    }

    @Test
    void letsOneQueueUseTheLeaseLimitsOfAllThreads() {
        var scenario = new Scenario(6, 24);
        SimulatedBroker broker = scenario.cluster.getBrokers().stream()
                .filter(candidate -> candidate.getCore().getOwners().size() > 1)
                .findFirst()
                .orElseThrow();
        killOtherBrokers(scenario, broker);
        int taskCount = 5 * scenario.cluster.getTopology().options().maxLeases() / 4;
        scenario.createQueueWithTasks("slow", taskCount);

        assertEquals(taskCount, leaseAllTasks(scenario, broker, "slow").size());
    }

    /** The survivor holds only a third of these leases in memory. */
    @Test
    void expiresAndExtendsLeasesBeyondTheLimit() {
        var scenario = new Scenario(8, 32);
        SimulatedBroker survivor = scenario.getOwner();
        int taskCount = 3_000;
        for (int index = 0; index < taskCount; index++) scenario.enqueueTask("key" + index, "task" + index);
        List<LeasedTask> tasks = leaseAllTasks(scenario, survivor, Scenario.QUEUE);
        assertEquals(taskCount, tasks.size());
        killOtherBrokers(scenario, survivor);

        for (LeasedTask task : tasks.subList(0, 2_000)) {
            Request.Builder extension = Request.newBuilder();
            extension.getExtendLeaseBuilder().setReceipt(task.getReceipt()).setLeaseMillis(3 * LEASE_MILLIS);
            assertTrue(scenario.call(survivor, extension).hasExtendLease());
        }
        assertEquals(List.of(), leaseAllTasks(scenario, survivor, Scenario.QUEUE));
        scenario.scheduler.runFor(LEASE_MILLIS * MILLI);
        assertEquals(1_000, completeAllTasks(scenario, survivor, Scenario.QUEUE));
        scenario.scheduler.runFor(2 * LEASE_MILLIS * MILLI);
        assertEquals(2_000, completeAllTasks(scenario, survivor, Scenario.QUEUE));
    }

    @Test
    void evictsPartitionsWhoseTasksHaveNoWorker() throws IllegalAccessException {
        int queueCount = 300;
        Scenario scenario = createQueuesWithoutWorkers(queueCount);

        long partitionCount = countRetainedObjects(scenario.getOwner(), QueuePartition.class);
        assertTrue(partitionCount < queueCount, "no partition was evicted: partitionCount=" + partitionCount);

        Request.Builder query = Request.newBuilder().setGetCluster(GetClusterRequest.getDefaultInstance());
        Backlog backlog =
                scenario.call(scenario.getOwner(), query).getGetCluster().getBacklog();
        assertEquals(queueCount, backlog.getCounts().getReady());
        assertFalse(backlog.getPartial());
        assertEquals(1, completeAllTasks(scenario, scenario.getOwner(), "queue7"));

        scenario.crashOwner();
        assertTrue(countRetainedObjects(scenario.getOwner(), QueuePartition.class)
                <= 2L * scenario.cluster.getTopology().options().getMaxPartitions());
        assertEquals(queueCount - 1, completeAllTasks(scenario, scenario.getOwner(), "queue*"));
        scenario.scheduler.runFor(5 * SECOND);
        backlog = scenario.call(scenario.getOwner(), query).getGetCluster().getBacklog();
        assertEquals(TaskCounts.newBuilder().setCompleted(queueCount).build(), backlog.getCounts());
        assertFalse(backlog.getPartial());
    }

    @Test
    void servesEvictedQueuesBesideABacklog() {
        var scenario = Scenario.createBeyondPartitionLimit(1);
        scenario.createQueueWithTasks("pay.bulk", 60);
        Request.Builder poll = Request.newBuilder();
        poll.getLeaseTasksBuilder().addQueues("pay.*");
        assertEquals(1, scenario.call(scenario.getOwner(), poll).getLeaseTasks().getTasksCount());
        for (int index = 0; index < 10; index++) scenario.createQueueWithTasks("pay." + index, 1);

        Set<String> servedQueues = new HashSet<>();
        for (int index = 0; index < 40; index++) {
            servedQueues.add(completeNextTask(scenario, poll));
        }
        assertEquals(11, servedQueues.size(), servedQueues::toString);
    }

    /** Between two credits, the owner loads more partitions than it keeps. A lease keeps the backlog in memory. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void servesEveryQueueFarBeyondTheLimitOnPartitions(boolean receivesEnqueues) {
        var scenario = Scenario.createBeyondPartitionLimit(1);
        scenario.createQueueWithTasks("pay.bulk", 60);
        scenario.leaseTaskForAnHour("pay.bulk");
        for (int index = 0; index < 8; index++) scenario.createQueueWithTasks("pay." + index, 20);
        for (int index = 0; index < 30; index++) scenario.createQueueWithTasks("other" + index, 1);
        Request.Builder poll = Request.newBuilder();
        poll.getLeaseTasksBuilder().addQueues("pay.*");

        Multiset<String> servedQueues = TreeMultiset.create();
        for (int turn = 0; turn < 54; turn++) {
            servedQueues.add(completeNextTask(scenario, poll));
            if (receivesEnqueues) scenario.enqueueToQueue("pay.7", 1);
            for (int index = 0; index < 30; index++) scenario.enqueueToQueue("other" + index, 1);
        }

        assertEquals(9, servedQueues.elementSet().size(), servedQueues::toString);
        for (String queue : servedQueues.elementSet())
            assertTrue(servedQueues.count(queue) >= 2, servedQueues::toString);
    }

    /** Every shard has leases, but an owner holds only three. A takeover lengthens them by the unsaved shard time. */
    @Test
    void savesTheTimeOfAShardWhoseLeasesAreAllOmitted() {
        var scenario = new Scenario(2, 8, 1, /* limitFactor= */ 0.002);
        for (int index = 0; index < 32; index++) {
            scenario.createQueueWithTasks("leased" + index, 1);
            scenario.leaseTaskForAnHour("leased" + index);
        }
        scenario.crashOwner();
        scenario.scheduler.runFor(5 * SECOND);

        for (int interval = 0; interval < 5; interval++) {
            List<Long> sequences = listCommitSequences(scenario);
            scenario.scheduler.runFor(2 * SECOND);
            List<Long> laterSequences = listCommitSequences(scenario);
            for (int shard = 0; shard < sequences.size(); shard++)
                assertTrue(laterSequences.get(shard) > sequences.get(shard), "no commit in 2 s in shard=" + shard);
        }
    }

    @Test
    void concurrentPollsFindAllTasksOfAnEvictedQueue() {
        var scenario = new Scenario(1, 1, 1, /* limitFactor= */ 0.1);
        for (int index = 0; index < 5; index++) scenario.createQueueWithTasks("pay." + index, 12);
        for (int index = 0; index < 80; index++) scenario.createQueueWithTasks("other" + index, 1);

        for (int index = 0; index < 5; index++) {
            Request.Builder poll = Request.newBuilder();
            poll.getLeaseTasksBuilder().addQueues("pay." + index);
            scenario.assertConcurrentPollsGetTasks(poll, 12);
        }
    }

    @Test
    void knownIssueLimitsTheRecordsOfEvictedQueues() throws IllegalAccessException {
        long recordCount = countRetainedObjects(createQueuesWithoutWorkers(100).getOwner(), EvictedQueue.class);
        long laterRecordCount =
                countRetainedObjects(createQueuesWithoutWorkers(200).getOwner(), EvictedQueue.class);

        KnownIssue.expectFailure(
                "grows with queueCount",
                () -> assertTrue(laterRecordCount <= recordCount, "recordCount grows with queueCount"));
    }

    /** Returns the queue of the task that {@code poll} gets after 300 ms. */
    private static String completeNextTask(Scenario scenario, Request.Builder poll) {
        scenario.scheduler.runFor(300 * MILLI);
        LeasedTask task =
                scenario.call(scenario.getOwner(), poll).getLeaseTasks().getTasks(0);
        assertTrue(scenario.call(scenario.getOwner(), Scenario.createCompletion(task))
                .hasCompleteTask());
        return task.getQueue();
    }

    private static List<Long> listCommitSequences(Scenario scenario) {
        return IntStream.range(0, scenario.cluster.getTopology().shardCount())
                .mapToObj(shard -> scenario.store.getState().getLease(shard).lastSequence())
                .toList();
    }

    private static Scenario createQueuesWithoutWorkers(int queueCount) {
        var scenario = new Scenario(2, 1, 1, /* limitFactor= */ 0.1);
        for (int index = 0; index < queueCount; index++) scenario.createQueueWithTasks("queue" + index, 1);
        scenario.scheduler.runFor(60 * SECOND);
        return scenario;
    }

    private static void killOtherBrokers(Scenario scenario, SimulatedBroker survivor) {
        for (SimulatedBroker broker : scenario.cluster.getBrokers()) {
            if (broker != survivor) broker.getNode().kill();
        }
        scenario.scheduler.runFor(10 * SECOND);
    }

    /** Polls without a wait until a poll is empty. */
    private static List<LeasedTask> leaseAllTasks(Scenario scenario, SimulatedBroker broker, String selector) {
        Request.Builder poll = Request.newBuilder();
        poll.getLeaseTasksBuilder().addQueues(selector).setMaxTasks(100).setLeaseMillis(LEASE_MILLIS);
        List<LeasedTask> tasks = new ArrayList<>();
        while (true) {
            Response response = scenario.call(broker, poll);
            assertTrue(response.hasLeaseTasks(), response::toString);
            if (!tasks.addAll(response.getLeaseTasks().getTasksList())) return tasks;
        }
    }

    private static int completeAllTasks(Scenario scenario, SimulatedBroker broker, String selector) {
        List<LeasedTask> tasks = leaseAllTasks(scenario, broker, selector);
        for (LeasedTask task : tasks)
            assertTrue(scenario.call(broker, Scenario.createCompletion(task)).hasCompleteTask());
        return tasks.isEmpty() ? 0 : tasks.size() + completeAllTasks(scenario, broker, selector);
    }

    /** Traverses the core's objects, arrays and collections, but not the simulated environment. */
    private static long countRetainedObjects(SimulatedBroker broker, Class<?> countedType)
            throws IllegalAccessException {
        Set<Object> visited = Sets.newIdentityHashSet();
        List<Object> stack = new ArrayList<>(List.of(broker.getCore()));
        while (!stack.isEmpty()) {
            Object object = stack.remove(stack.size() - 1);
            if (object == null || !visited.add(object)) continue;
            if (object instanceof Object[] array) Collections.addAll(stack, array);
            if (object instanceof Collection<?> collection) stack.addAll(collection);
            if (object instanceof Map<?, ?> map) Collections.addAll(stack, map.keySet(), map.values());
            for (Class<?> type = object.getClass();
                    type.getName().startsWith("io.fenceq.core.");
                    type = type.getSuperclass()) {
                for (Field field : type.getDeclaredFields()) {
                    field.setAccessible(true);
                    if (!field.getType().isPrimitive()) stack.add(field.get(object));
                }
            }
        }
        return visited.stream().filter(countedType::isInstance).count();
    }
}
