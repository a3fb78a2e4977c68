package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.fenceq.store.testing.KnownIssue;
import org.junit.jupiter.api.Test;

class LostPollResponseTest {
    /** The Python and Go workers repeat a poll in this way when their broker is lost. */
    @Test
    void returnsTaskToPollThatIsRepeatedAfterItsBrokerWasLost() {
        var broker = new SingleBroker();
        broker.createQueue("q", "");
        broker.enqueueTasks("q", "a", "charge");
        String poll = "lease_tasks {queues: 'q' request_id: 'poll-1' wait_millis: 1000}";
        assertEquals(1, broker.call(poll).getLeaseTasks().getTasksCount());

        broker.restart();
        int taskCount = broker.call(poll).getLeaseTasks().getTasksCount();

        KnownIssue.expectFailure("tasks of the repeat", () -> assertEquals(1, taskCount, "tasks of the repeat"));
    }
}
