package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.fenceq.protocol.v1.LeasedTask;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Releases before 0.5.0 store the pause of an ordering key without a group ID and without an index row. */
class LegacyPauseTest {
    private final SingleBroker broker = new SingleBroker();

    @Test
    void keepsThePauseAfterTheLastTaskOfItsKeyHasFinished() {
        broker.createQueue("q", "");
        broker.enqueueTasks("q", "account", "charge");
        LeasedTask charge = broker.leaseTask("charge");
        broker.call("update_ordering_key {queue: 'q' ordering_key: 'account' paused: true}");
        broker.restartWithWrites(broker.convertSnapshot(EarlierRelease::convertValue));

        broker.call("repair_task {queue: 'q' task_key: 'charge' action: CANCEL successors: RELEASE_SUCCESSORS"
                + " expected_attempt: " + charge.getAttempt() + " allow_leased: true}");
        broker.restart();
        broker.enqueueTasks("q", "account", "refund");

        assertEquals(List.of(), broker.drainTasks());
        broker.call("update_ordering_key {queue: 'q' ordering_key: 'account' paused: false}");
        assertEquals(List.of("refund"), broker.drainTasks());
    }

    @Test
    void keepsThePauseAfterTheFirstEnqueueOfItsKey() {
        broker.createQueue("q", "");
        broker.call("update_ordering_key {queue: 'q' ordering_key: 'account' paused: true}");
        broker.restartWithWrites(broker.convertSnapshot(EarlierRelease::convertValue));

        broker.enqueueTasks("q", "account", "charge");
        broker.restart();
        broker.enqueueTasks("q", "account", "refund");

        assertEquals(List.of(), broker.drainTasks());
        broker.call("update_ordering_key {queue: 'q' ordering_key: 'account' paused: false}");
        assertEquals(List.of("charge", "refund"), broker.drainTasks());
    }
}
