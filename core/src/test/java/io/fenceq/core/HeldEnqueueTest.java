package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.core.metrics.CoreMetrics.Counter;
import io.fenceq.protocol.v1.Response;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Enqueues that arrive while their shard is being acquired. */
class HeldEnqueueTest {
    private static final int TASK_COUNT = 600;

    @Test
    void startWithinTheAdmissionWindowAndInOrder() {
        var broker = new SingleBroker();
        broker.createQueue("orders", "");
        broker.enqueueTasks("orders", "account", "first");
        broker.drainTasks();
        broker.stealShards();
        broker.setReadsFailing(true);
        submitEnqueue(broker, "fenced");
        broker.advanceMillis(50);
        assertFalse(broker.getCore().getStatus().isSettled());

        List<String> taskKeys = IntStream.range(0, TASK_COUNT)
                .mapToObj(index -> "task-" + index)
                .toList();
        List<List<Response>> responses =
                taskKeys.stream().map(key -> submitEnqueue(broker, key)).toList();
        broker.advanceMillis(1);
        broker.setReadsFailing(false);

        for (List<Response> response : responses)
            assertFalse(broker.await(response).hasProblem(), response::toString);
        long delayedCount = broker.getCore().getMetrics().get(Counter.DELAYED_ENQUEUES);
        assertTrue(delayedCount >= TASK_COUNT / 2, "delayedCount=" + delayedCount);
        assertEquals(taskKeys, broker.drainTasks().subList(1, 1 + TASK_COUNT));
    }

    private static List<Response> submitEnqueue(SingleBroker broker, String taskKey) {
        return broker.submit(
                "enqueue_task { queue: 'orders' ordering_key: 'account' task_key: '%s' payload: 'payload of %s' }"
                        .formatted(taskKey, taskKey));
    }
}
