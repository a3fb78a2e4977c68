package io.fenceq.core;

import static io.fenceq.protocol.v1.ErrorCode.OVERLOADED;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.core.metrics.CoreMetrics.Counter;
import io.fenceq.protocol.v1.LeasedTask;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a broker still writes while the store's space is critical. */
class DiskReserveTest {
    private final SingleBroker broker = new SingleBroker();

    @BeforeEach
    void enqueueTasks() {
        broker.createQueue("charges", "");
        broker.enqueueTasks("charges", "account", "charge", "refund");
    }

    @Test
    void defersTheRetriesOfAGroupUntilItsFeedIsOff() {
        broker.call("update_group {group: 'payments' event_retention_millis: 60000}");
        broker.call("create_queue {queue: 'emails' ordering_group: 'emails'}");
        broker.setSpaceLow(true);
        LeasedTask charge = broker.leaseTask("charge");
        broker.setSpaceLow(false);
        broker.enqueueTasks("emails", "account", "receipt");
        broker.setSpaceCritical(true);

        broker.failTask(charge, "retry_delay_millis: 0");
        assertEquals(List.of("receipt"), broker.drainTasks());
        assertTrue(broker.getCore().getMetrics().get(Counter.DISK_DEFERRED_LEASES) > 0);

        broker.call("update_group {group: 'payments' event_retention_millis: 0}");
        broker.advanceMillis(200);
        assertEquals(List.of("charge", "refund"), broker.drainTasks());
    }

    @Test
    void acceptsALargeResultAndDefersItsQueueUntilSpaceReturns() {
        broker.setSpaceCritical(true);
        LeasedTask charge = broker.leaseTask("charge");
        broker.call("complete_task {receipt: '%s' result: '%s'}".formatted(charge.getReceipt(), "x".repeat(4_000)));
        assertEquals(List.of(), broker.drainTasks());

        broker.setSpaceCritical(false);
        broker.advanceMillis(200);
        assertEquals(List.of("refund"), broker.drainTasks());
    }

    @Test
    void refusesNewSignalsAndLargeNextSteps() {
        String signal =
                "send_signal {queue: 'charges' task_key: 'refund' ordering_key: 'account' name: '%s' payload: 'x'}";
        broker.call(signal.formatted("approved"));
        broker.setSpaceCritical(true);
        String step = "complete_task {receipt: '%s' next_step {queue: 'charges' payload: '%s'}}"
                .formatted(broker.leaseTask("charge").getReceipt(), "x".repeat(10_000));

        broker.call(signal.formatted("approved"));
        broker.assertFails(OVERLOADED, signal.formatted("settled"));
        broker.assertFails(OVERLOADED, step);

        broker.setSpaceCritical(false);
        broker.call(signal.formatted("settled"));
        broker.call(step);
    }
}
