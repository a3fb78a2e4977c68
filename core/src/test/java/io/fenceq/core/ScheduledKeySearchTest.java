package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class ScheduledKeySearchTest {
    private final SingleBroker broker = new SingleBroker();

    @Test
    void scansScheduledTasksOnlyForKeyWithoutUnfinishedTask() {
        broker.createQueue("q", "");
        broker.call("enqueue_task {queue: 'q' task_key: 'payout' ordering_key: 'a' payload: '' schedule_at: "
                + (broker.getWallMillis() + 3_600_000) + "}");
        assertEquals("payout", findScheduledTaskKey());

        broker.enqueueTasks("q", "a", "charge");

        assertEquals("", findScheduledTaskKey());
    }

    private String findScheduledTaskKey() {
        return broker.call("search_tasks {text: 'a'}")
                .getSearchTasks()
                .getOrderingKeys(0)
                .getScheduledTaskKey();
    }
}
