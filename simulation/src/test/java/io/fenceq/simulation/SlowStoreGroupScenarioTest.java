package io.fenceq.simulation;

import static io.fenceq.simulation.runtime.Scheduler.SECOND;
import static io.fenceq.store.testing.KnownIssue.expectFailure;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.fenceq.client.WorkerOptions;
import io.fenceq.protocol.v1.Request;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** One worker serves a backlog in each of two store groups. Queue "group-i" is in store group i. */
class SlowStoreGroupScenarioTest {
    private static final int TASKS_PER_QUEUE = 60;

    @Test
    void drainsTheFirstGroupIfNoneIsSlow() {
        assertFirstGroupDrains(0, 3 * SECOND);
    }

    @Test
    void drainsTheFirstGroupWhileTheSecondIsSlow() {
        expectFailure("handled tasks of the healthy group", () -> assertFirstGroupDrains(SECOND * 9 / 10, 3 * SECOND));
    }

    @Test
    void drainsTheFirstGroupWhileTheSecondIsUnavailable() {
        assertFirstGroupDrains(600 * SECOND, 60 * SECOND);
    }

    private static void assertFirstGroupDrains(long secondGroupDelayNanos, long timeoutNanos) {
        var scenario = new Scenario(1, 2, 2);
        for (int group = 0; group < 2; group++) {
            String queue = "group-" + group;
            Request.Builder creation = Request.newBuilder();
            creation.getCreateQueueBuilder()
                    .setQueue(queue)
                    .setOrderingGroup(queue)
                    .setPartitionCount(1);
            assertTrue(scenario.call(scenario.getOwner(), creation).hasCreateQueue());
            for (int index = 0; index < TASKS_PER_QUEUE; index++) {
                Request.Builder enqueue = Scenario.createEnqueue("key" + index, queue + "-task" + index);
                enqueue.getEnqueueTaskBuilder().setQueue(queue);
                assertTrue(scenario.call(scenario.getOwner(), enqueue).hasEnqueueTask());
            }
        }
        scenario.store.setWriteInterceptor((nodeName, operations, delivery) -> {
            if (operations.get(0).shard() == 0) return false;
            scenario.scheduler.schedule(secondGroupDelayNanos, delivery);
            return true;
        });

        Multiset<String> handledQueues = HashMultiset.create();
        scenario.startWorker(
                "worker",
                scenario.getOwner(),
                "group-*",
                WorkerOptions.getDefaults().withConcurrency(4),
                task -> CompletableFuture.completedFuture(handledQueues.add(task.queue())));
        scenario.scheduler.runFor(timeoutNanos);

        assertEquals(TASKS_PER_QUEUE, handledQueues.count("group-0"), "handled tasks of the healthy group");
        scenario.store.setWriteInterceptor((nodeName, operations, delivery) -> false);
        scenario.runUntil(scenario.cluster.getState()::isDrained);
    }
}
