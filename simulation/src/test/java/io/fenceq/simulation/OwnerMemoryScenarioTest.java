package io.fenceq.simulation;

import static io.fenceq.simulation.runtime.Scheduler.SECOND;
import static io.fenceq.store.testing.KnownIssue.expectFailure;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Sets;
import io.fenceq.core.shard.partition.QueuePartition;
import io.fenceq.core.shard.row.TaskRow;
import io.fenceq.protocol.v1.Request;
import io.fenceq.simulation.cluster.SimulatedBroker;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Counts the objects that a broker retains. The scenario has no row cache, so all of them are pinned. */
class OwnerMemoryScenarioTest {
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

        for (SimulatedBroker broker : scenario.cluster.getBrokers()) {
            if (broker != survivor) broker.getNode().kill();
        }
        scenario.scheduler.runFor(10 * SECOND);

        long taskRowCount = countRetainedObjects(survivor, TaskRow.class);
        expectFailure(
                "exceeds maxLeaseCount",
                () -> assertTrue(
                        taskRowCount <= maxLeaseCount,
                        "taskRowCount=" + taskRowCount + " exceeds maxLeaseCount=" + maxLeaseCount));
    }

    @Test
    void evictsPartitionsWhoseTasksHaveNoWorker() throws IllegalAccessException {
        var scenario = new Scenario(1);
        int queueCount = 300;
        for (int index = 0; index < queueCount; index++) {
            Request.Builder creation = Request.newBuilder();
            creation.getCreateQueueBuilder().setQueue("queue" + index).setOrderingGroup("queue" + index);
            assertTrue(scenario.call(scenario.getOwner(), creation).hasCreateQueue());
            Request.Builder enqueue = Scenario.createEnqueue("key", "task" + index);
            enqueue.getEnqueueTaskBuilder().setQueue("queue" + index);
            assertTrue(scenario.call(scenario.getOwner(), enqueue).hasEnqueueTask());
        }
        scenario.scheduler.runFor(60 * SECOND);

        long partitionCount = countRetainedObjects(scenario.getOwner(), QueuePartition.class);
        expectFailure(
                "no partition was evicted",
                () -> assertTrue(
                        partitionCount < queueCount, "no partition was evicted: partitionCount=" + partitionCount));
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
