package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.TaskEvent;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.protocol.v1.TaskStatus;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeferredCancellationTest {
    private static final String REPAIR = "repair_task {queue: 'payouts' ordering_key: 'account' task_key: 'a' %s}";
    private static final long LEASE_MILLIS = 60_000;

    private final SingleBroker broker = SingleBroker.createWithPageRows(2);
    private LeasedTask attempt;

    @BeforeEach
    void leaseFirstTask() {
        broker.createQueue("payouts", "dead_letter: true lease_millis: " + LEASE_MILLIS);
        broker.enqueueTasks("payouts", "account", "a", "b", "c", "d", "e");
        attempt = broker.leaseTask("a");
    }

    @ParameterizedTest
    @CsvSource({"failure", "permanent failure", "release", "release of the lease", "expiry", "restore"})
    void cancelsTaskOnceItsAttemptEndsWithoutSuccess(String ending) {
        cancelAfterAttempt("RELEASE_SUCCESSORS");
        assertEquals(List.of(), broker.leaseTasks());

        switch (ending) {
            case "failure" -> broker.failTask(attempt, "retry_delay_millis: 600000");
            case "permanent failure" -> broker.failTask(attempt, "permanent: true");
            case "release" -> broker.call("release_task {receipt: '%s'}".formatted(attempt.getReceipt()));
            case "release of the lease" ->
                broker.call("release_task {receipt: '%s' keep_receipt: true}".formatted(attempt.getReceipt()));
            case "expiry" -> broker.restart();
            default -> broker.restoreShards(broker.takeSnapshot(), shard -> true);
        }
        broker.advanceMillis(ending.equals("expiry") || ending.equals("restore") ? 2 * LEASE_MILLIS : 100);

        TaskStatus status = broker.getTask("payouts", "a");
        TaskEvent event = status.getHistory(status.getHistoryCount() - 1);
        assertEquals(
                "CANCELLED attempt=1 paid by hand",
                "%s attempt=%s %s".formatted(status.getState(), status.getAttempt(), event.getDetail()));
        assertFalse(status.getCancellationPending());
        broker.assertFails(ErrorCode.STALE_ATTEMPT, "extend_lease {receipt: '%s'}".formatted(attempt.getReceipt()));
        assertEquals(List.of("b", "c", "d", "e"), broker.drainTasks());
    }

    @Test
    void cancelsOnlySuccessorsThatPrecededRequestAcrossTakeovers() {
        broker.assertFails(
                ErrorCode.TASK_STATE_CONFLICT,
                REPAIR.formatted(
                        "action: CANCEL after_attempt: true successors: CANCEL_SUCCESSORS expected_successor_count: 3"));
        cancelAfterAttempt("CANCEL_SUCCESSORS expected_successor_count: 4");
        broker.enqueueTasks("payouts", "account", "later");
        assertEquals(TaskState.WAITING, broker.getTask("payouts", "b").getState());

        broker.failTask(attempt, "");
        broker.advanceMillis(2);
        broker.restart();
        broker.advanceMillis(1_000);

        assertEquals(List.of("later"), broker.drainTasks());
        for (String taskKey : List.of("a", "b", "c", "d", "e"))
            assertEquals(TaskState.CANCELLED, broker.getTask("payouts", taskKey).getState());
    }

    @Test
    void cancelsSuccessorsOfTaskThatIsMovedToDeadLetterQueue() {
        cancelAfterAttempt("CANCEL_SUCCESSORS");
        broker.failTask(attempt, "moved_to_queue: 'payouts-dead'");
        broker.advanceMillis(1_000);

        assertEquals(List.of(), broker.drainTasks());
        assertEquals(TaskState.CANCELLED, broker.getTask("payouts", "a").getState());
    }

    @Test
    void purgeCancelsSuccessorsOfPendingCancellationInOtherQueue() {
        String group = broker.call("get_queue {queue: 'payouts'}").getGetQueue().getOrderingGroup();
        broker.call("create_queue {queue: 'fees' ordering_group: '%s'}".formatted(group));
        broker.enqueueTasks("fees", "account", "fee");
        cancelAfterAttempt("CANCEL_SUCCESSORS");
        broker.enqueueTasks("fees", "account", "later");

        String purge =
                "repair_tasks {queue: 'payouts' action: CANCEL successors: RELEASE_SUCCESSORS all_states: true page_token: '%s'}";
        String pageToken = "";
        do pageToken = broker.call(purge.formatted(pageToken)).getRepairTasks().getNextPageToken();
        while (!pageToken.isEmpty());

        assertEquals(TaskState.CANCELLED, broker.getTask("fees", "fee").getState());
        assertEquals(List.of("later"), broker.drainTasks());
    }

    @Test
    void publishesRequestAndWithdrawalButNoRetryByFilter() {
        String group = broker.call("get_queue {queue: 'payouts'}").getGetQueue().getOrderingGroup();
        broker.call("update_group {group: '%s' event_retention_millis: 600000}".formatted(group));
        cancelAfterAttempt("RELEASE_SUCCESSORS");
        broker.call("repair_tasks {queue: 'payouts' action: RETRY state: LEASED}");
        broker.call(REPAIR.formatted("action: RETRY reason: 'false alarm'"));

        assertEquals(
                List.of("CANCELLATION_REQUESTED paid by hand", "CANCELLATION_WITHDRAWN false alarm"),
                broker.call("list_events {group: '%s'}".formatted(group)).getListEvents().getEventsList().stream()
                        .map(event -> event.getType() + " " + event.getDetail())
                        .toList());
    }

    @Test
    void cancelsNothingIfAttemptCompletes() {
        cancelAfterAttempt("CANCEL_SUCCESSORS");
        broker.completeTask(attempt);

        assertEquals(TaskState.COMPLETED, broker.getTask("payouts", "a").getState());
        assertFalse(broker.getTask("payouts", "a").getCancellationPending());
        assertEquals(List.of("b", "c", "d", "e"), broker.drainTasks());
    }

    @Test
    void cancelsNoLaterStep() {
        String stepKey = "fenceq:payouts/step-2/payouts/a";
        cancelAfterAttempt("RELEASE_SUCCESSORS");
        broker.call("complete_task {receipt: '%s' next_step {queue: 'payouts' payload: 'payload of %s'}}"
                .formatted(attempt.getReceipt(), stepKey));

        assertEquals(List.of(stepKey, "b", "c", "d", "e"), broker.drainTasks());
    }

    @Test
    void retryWithdrawsCancellationOfLeasedTask() {
        cancelAfterAttempt("RELEASE_SUCCESSORS");
        broker.call(REPAIR.formatted("action: RETRY"));
        broker.assertFails(ErrorCode.TASK_STATE_CONFLICT, REPAIR.formatted("action: RETRY"));
        assertEquals(TaskState.LEASED, broker.getTask("payouts", "a").getState());

        broker.failTask(attempt, "retry_delay_millis: 0");

        assertEquals(List.of("a", "b", "c", "d", "e"), broker.drainTasks());
    }

    @Test
    void cancelsTaskWithoutLeaseAtOnceAndRefusesOtherCombinations() {
        broker.assertFails(ErrorCode.INVALID_ARGUMENT, REPAIR.formatted("action: RETRY after_attempt: true"));
        String cancellation = "action: CANCEL successors: RELEASE_SUCCESSORS after_attempt: true";
        broker.assertFails(ErrorCode.INVALID_ARGUMENT, REPAIR.formatted(cancellation + " allow_leased: true"));
        broker.failTask(attempt, "");

        assertEquals(
                TaskState.CANCELLED,
                broker.call(REPAIR.formatted(cancellation)).getRepairTask().getState());
    }

    private void cancelAfterAttempt(String successors) {
        TaskStatus status = broker.call(REPAIR.formatted(
                        "action: CANCEL after_attempt: true reason: 'paid by hand' successors: " + successors))
                .getRepairTask();
        assertEquals(TaskState.LEASED, status.getState());
        assertTrue(status.getCancellationPending());
    }
}
