package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.core.metrics.CoreMetrics.Counter;
import io.fenceq.protocol.v1.Response;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Enqueues that arrive while their shard is being acquired. */
class HeldEnqueueTest {
    private static final int TASK_COUNT = 600;

    private final SingleBroker broker = new SingleBroker();

    @BeforeEach
    void startAcquisition() {
        broker.createQueue("orders", "");
        broker.enqueueTasks("orders", "account", "first");
        broker.drainTasks();
        // This enqueue finishes its reads, its commit is fenced, and the shard then cannot load.
        broker.setWritesFailing(true);
        submitEnqueue("fenced", "");
        broker.advanceMillis(5);
        broker.stealShards();
        broker.setReadsFailing(true);
        broker.setWritesFailing(false);
        broker.advanceMillis(100);
        assertFalse(broker.getCore().getStatus().isSettled());
    }

    @Test
    void startWithinTheAdmissionWindowAndInOrder() {
        List<String> taskKeys = enqueueAndOpenShard("");
        long delayedCount = broker.getCore().getMetrics().get(Counter.DELAYED_ENQUEUES);
        assertTrue(delayedCount >= TASK_COUNT / 2, "delayedCount=" + delayedCount);
        assertEquals(taskKeys, broker.drainTasks().subList(1, 1 + TASK_COUNT));
    }

    @Test
    void areNotRefusedForTheirTotalCost() {
        enqueueAndOpenShard("x".repeat(16 << 10));
        assertEquals(0, broker.getCore().getMetrics().get(Counter.OVERLOADED_REQUESTS));
    }

    /** Returns the task keys once all are confirmed. */
    private List<String> enqueueAndOpenShard(String padding) {
        List<String> taskKeys = IntStream.range(0, TASK_COUNT)
                .mapToObj(index -> "task-" + index)
                .toList();
        List<List<Response>> responses =
                taskKeys.stream().map(key -> submitEnqueue(key, padding)).toList();
        broker.advanceMillis(1);
        broker.setReadsFailing(false);
        for (List<Response> response : responses)
            assertFalse(broker.await(response).hasProblem(), response::toString);
        return taskKeys;
    }

    private List<Response> submitEnqueue(String taskKey, String padding) {
        return broker.submit(
                "enqueue_task { queue: 'orders' ordering_key: 'account' task_key: '%s' payload: 'payload of %s%s' }"
                        .formatted(taskKey, taskKey, padding));
    }
}
