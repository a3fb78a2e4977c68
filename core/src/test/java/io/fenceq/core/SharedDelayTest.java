package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;

class SharedDelayTest {
    private final SingleBroker broker = new SingleBroker();

    @Test
    void shortensOnlySharedDelaysAndKeepsKeyOrder() {
        broker.createQueue("q", "shared_delay_millis: 900000");
        enqueueTask("own", "own", "delay_millis: 900000");
        for (String key : List.of("a", "b", "c", "d", "e")) enqueueTask(key, key, "use_shared_delay: true");
        enqueueTask("a2", "a", "use_shared_delay: true");
        broker.advanceMillis(10_000);

        setSharedDelay(20_000);
        broker.restart(); // Pages have two rows, so the new owner must finish the rescheduling.

        broker.advanceMillis(8_000);
        assertEquals(List.of(), broker.drainTasks());
        broker.advanceMillis(4_000);
        assertEquals(List.of("a", "b", "c", "d", "e", "a2"), broker.drainTasks());
    }

    @Test
    void delaysReadyTasksAgainUnlessTheyWereHandedOut() {
        broker.createQueue("q", "");
        enqueueTask("released", "a", "use_shared_delay: true");
        broker.call("release_task {receipt: '" + broker.leaseTask("released").getReceipt() + "'}");
        enqueueTask("shared", "b", "use_shared_delay: true");
        enqueueTask("plain", "c", "");

        setSharedDelay(60_000);

        assertEquals(List.of("released", "plain"), broker.drainTasks());
        broker.advanceMillis(60_001);
        assertEquals(List.of("shared"), broker.drainTasks());
    }

    @Test
    void countsTheWaitingTasksWhoseSharedDelayHasNotEnded() {
        broker.createQueue("q", "shared_delay_millis: 60000");
        for (String taskKey : List.of("current", "a1", "a2")) enqueueTask(taskKey, "a", "use_shared_delay: true");
        enqueueTask("plain", "a", "");
        broker.advanceMillis(30_000);
        for (String taskKey : List.of("a3", "a4", "a5")) enqueueTask(taskKey, "a", "use_shared_delay: true");
        assertEquals(5, getDelayedWaitingCount());

        broker.call("repair_task {queue: 'q' task_key: 'a4' ordering_key: 'a' action: CANCEL"
                + " successors: RELEASE_SUCCESSORS}");
        broker.restart();
        assertEquals(4, getDelayedWaitingCount());
        broker.advanceMillis(31_000);
        assertEquals(2, getDelayedWaitingCount());
        setSharedDelay(10_000);
        assertEquals(0, getDelayedWaitingCount());
    }

    private long getDelayedWaitingCount() {
        return broker.call("get_queue {queue: 'q'}").getGetQueue().getDelayedWaitingCount();
    }

    private void enqueueTask(String taskKey, String orderingKey, String fields) {
        broker.call("enqueue_task {queue: 'q' task_key: '%s' ordering_key: '%s' payload: 'payload of %s' %s}"
                .formatted(taskKey, orderingKey, taskKey, fields));
    }

    private void setSharedDelay(long delayMillis) {
        broker.call("update_queue {queue: 'q' settings {shared_delay_millis: " + delayMillis + "}}");
    }
}
