package io.fenceq.core;

import static io.fenceq.protocol.v1.ErrorCode.INVALID_ARGUMENT;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.protocol.v1.LeasedTask;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WrongWallClockTest {
    private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
    private static final long CENTURY_MILLIS = 36_500 * DAY_MILLIS;

    private final SingleBroker broker = new SingleBroker();

    @BeforeEach
    void createQueue() {
        broker.createQueue("q", "");
    }

    @Test
    void continuesATaskWhenTheClockIsACenturyAhead() {
        broker.enqueueTasks("q", "a", "task");
        String receipt = broker.leaseTask("task").getReceipt();
        broker.stepWallClock(CENTURY_MILLIS);
        broker.call("complete_task {receipt: '" + receipt + "' next_step {queue: 'q' payload: ''}}");

        assertEquals(1, broker.leaseTasks().size());
    }

    @Test
    void raisesAttemptsAfterARestoreWhoseClockIsACenturyAhead() {
        broker.enqueueTasks("q", "a", "task");
        broker.stepWallClock(CENTURY_MILLIS);
        broker.restoreShards(broker.takeSnapshot(), shard -> true);
        LeasedTask first = broker.leaseTask("task");
        broker.failTask(first, "retry_delay_millis: 0");
        broker.advanceMillis(1_010);

        assertTrue(broker.leaseTask("task").getAttempt() > first.getAttempt());
    }

    @ParameterizedTest
    @ValueSource(strings = {"run_at", "schedule_at"})
    void confirmsARepeatWhenTheClockIsBehind(String field) {
        String request = formatEnqueue(field, 364 * DAY_MILLIS);
        broker.call(request);
        broker.stepWallClock(-2 * DAY_MILLIS);
        broker.stepStoreClock(-2 * DAY_MILLIS);

        assertTrue(broker.call(request).getEnqueueTask().getDuplicate());
    }

    @ParameterizedTest
    @ValueSource(strings = {"run_at", "schedule_at"})
    void limitsANewTaskByTheStoreClockWhenTheClockIsBehind(String field) {
        String validRequest = formatEnqueue(field, 364 * DAY_MILLIS);
        String invalidRequest = formatEnqueue(field, 366 * DAY_MILLIS);
        broker.stepWallClock(-2 * DAY_MILLIS);

        broker.assertFails(INVALID_ARGUMENT, invalidRequest);
        assertFalse(broker.call(validRequest).getEnqueueTask().getDuplicate());
    }

    @Test
    void refusesOnlyTheOrderingKeyOfATaskBeyondTheLimitInABatch() {
        String task = "tasks {queue: 'q' ordering_key: '%s' task_key: '%s' payload: '' run_at: %d}";
        var response = broker.call("enqueue_tasks {" + task.formatted("a", "predecessor", 0)
                + task.formatted("a", "invalid", broker.getWallMillis() + 366 * DAY_MILLIS)
                + task.formatted("b", "other", 0) + "}");

        assertEquals(
                INVALID_ARGUMENT,
                response.getEnqueueTasks().getResults(0).getProblem().getCode());
        assertEquals(
                INVALID_ARGUMENT,
                response.getEnqueueTasks().getResults(1).getProblem().getCode());
        broker.leaseTask("other");
    }

    private String formatEnqueue(String field, long delayMillis) {
        return "enqueue_task {queue: 'q' task_key: 'task' payload: '' %s: %d}"
                .formatted(field, broker.getWallMillis() + delayMillis);
    }

    @Test
    void limitsAReschedulingByTheStoreClockWhenTheClockIsBehind() {
        broker.call(formatEnqueue("schedule_at", DAY_MILLIS));
        String taskKey = broker.call("list_tasks {queue: 'q' state: SCHEDULED}")
                .getListTasks()
                .getTasks(0)
                .getTaskKey();
        String request = "repair_task {queue: 'q' task_key: '" + taskKey + "' action: RESCHEDULE schedule_at: %d}";
        long validMillis = broker.getWallMillis() + 364 * DAY_MILLIS;
        broker.stepWallClock(-2 * DAY_MILLIS);

        broker.assertFails(INVALID_ARGUMENT, request.formatted(validMillis + 2 * DAY_MILLIS));
        assertEquals(
                validMillis,
                broker.call(request.formatted(validMillis)).getRepairTask().getScheduleAt());
    }
}
