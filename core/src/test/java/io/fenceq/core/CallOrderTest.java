package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.EnqueueResult;
import io.fenceq.protocol.v1.Response;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test begins 2 s after the brokers' start, and 62 s after the restore. */
class CallOrderTest {
    private final SingleBroker broker = new SingleBroker();

    @BeforeEach
    void restoreBackup() {
        broker.createQueue("q", "");
        broker.call(formatEnqueue("kept", "age_millis: 999999999999 repeat: true"));
        broker.restoreShards(broker.takeSnapshot(), shard -> true, 60_000);
        broker.advanceMillis(2_000);
        broker.restart();
    }

    @Test
    void refusesRepeatOfCallFromBeforeTheReopening() {
        assertRefused("age_millis: 5000 repeat: true");
        broker.call(formatEnqueue("later", "age_millis: 1000 repeat: true"));

        assertEquals(List.of("kept", "later"), broker.drainTasks());
    }

    @Test
    void refusesPendingCallOnlyFromBeforeTheRestore() {
        assertRefused("age_millis: 65000");
        broker.call(formatEnqueue("replayed", "age_millis: 55000"));
    }

    @Test
    void refusesEveryTaskOfBatch() {
        Response response = broker.call("call_order {age_millis: 65000} enqueue_tasks {tasks %s tasks %s}"
                .formatted(formatTask("refund"), formatTask("charge")));

        assertEquals(
                Collections.nCopies(2, Problems.PRECEDES_DATA_LOSS),
                response.getEnqueueTasks().getResultsList().stream()
                        .map(EnqueueResult::getProblem)
                        .toList());
        assertEquals(List.of("kept"), broker.drainTasks());
    }

    @Test
    void refusesNewTaskBehindDuplicate() {
        broker.call("call_order {age_millis: 65000} enqueue_tasks {tasks %s tasks %s}"
                .formatted(formatTask("kept"), formatTask("refund")));

        assertEquals(List.of("kept"), broker.drainTasks());
    }

    @Test
    void confirmsTaskOfTheBackup() {
        assertTrue(broker.call(formatEnqueue("kept", "age_millis: 65000 repeat: true"))
                .getEnqueueTask()
                .getDuplicate());
    }

    @Test
    void acceptsLaterCallAfterWallClockStepsBack() {
        broker.advanceMillis(5_000);
        broker.stepWallClock(-3_600_000);

        broker.call(formatEnqueue("later", "age_millis: 4000 repeat: true"));
    }

    private void assertRefused(String callOrder) {
        assertEquals(
                Problems.PRECEDES_DATA_LOSS,
                broker.await(broker.submit(formatEnqueue("refund", callOrder))).getProblem());
    }

    private static String formatEnqueue(String taskKey, String callOrder) {
        return "call_order {" + callOrder + "} enqueue_task " + formatTask(taskKey);
    }

    private static String formatTask(String taskKey) {
        return "{queue: 'q' ordering_key: 'a' task_key: '%s' payload: 'payload of %s'}".formatted(taskKey, taskKey);
    }
}
