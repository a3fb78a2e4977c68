package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.core.environment.BrokerOptions;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.Response;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeaseBudgetTest {
    private static final int MAX_LEASES = 1_024;

    private final SingleBroker broker = new SingleBroker(new BrokerOptions(
            /* idBlockSize= */ 1_000,
            /* maxBatchBytes= */ 1 << 20,
            /* maxRequestsInFlight= */ 2,
            /* cacheBytes= */ 0,
            /* maxPageRows= */ 64,
            /* maxIndexEntries= */ 1_024,
            /* maxCachedQueues= */ 100,
            /* maxPendingEnqueues= */ 4096,
            /* maxPendingBytes= */ 64 << 20,
            /* maxLeases= */ MAX_LEASES,
            /* loadResolution= */ 1_000,
            /* maxFullMeshSize= */ 16,
            /* filterBytes= */ 1 << 20));

    /** The queues stall one after another, so each takes all that it can get. */
    @ParameterizedTest
    @CsvSource({"1, 8, 1500", "8, 8, 300", "200, 1, 10"})
    void leasesTasksOfAnotherQueueBesideStalledQueues(int queueCount, int partitionCount, int tasksPerQueue) {
        List<LeasedTask> stalledTasks = new ArrayList<>();
        for (int index = 0; index < queueCount; index++) {
            fillQueue("stalled-" + index, partitionCount, tasksPerQueue);
            stalledTasks.addAll(broker.leaseTasks());
        }
        assertTrue(
                stalledTasks.size() >= MAX_LEASES * 3 / 4 && stalledTasks.size() <= MAX_LEASES + queueCount,
                "leaseCount=" + stalledTasks.size());

        // This poll also selects the stalled queues.
        fillQueue("other", 1, 3);
        for (int completedCount = 0; completedCount < 3; ) {
            List<LeasedTask> tasks = broker.leaseTasks();
            assertEquals(
                    List.of("other"),
                    tasks.stream().map(LeasedTask::getQueue).distinct().toList());
            tasks.forEach(broker::completeTask);
            completedCount += tasks.size();
        }

        List<Response> responses =
                broker.submit("lease_tasks {queues: 'stalled-" + (queueCount - 1) + "' wait_millis: 60000}");
        broker.advanceMillis(500);
        assertEquals(List.of(), responses);
        stalledTasks.subList(0, MAX_LEASES / 2).forEach(broker::completeTask);
        assertEquals(1, broker.await(responses).getLeaseTasks().getTasksCount());
    }

    private void fillQueue(String queue, int partitionCount, int taskCount) {
        broker.call("create_queue {queue: '%s' ordering_group: '%s' partition_count: %d}"
                .formatted(queue, queue, partitionCount));
        for (int index = 0; index < taskCount; index++) {
            broker.call("enqueue_task {queue: '%s' task_key: 'task-%d' payload: ''}".formatted(queue, index));
        }
    }
}
