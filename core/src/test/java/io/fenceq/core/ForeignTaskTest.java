package io.fenceq.core;

import static io.fenceq.protocol.v1.ErrorCode.PERMISSION_DENIED;
import static io.fenceq.protocol.v1.ErrorCode.STALE_ATTEMPT;
import static io.fenceq.protocol.v1.ErrorCode.TASK_NOT_FOUND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import io.fenceq.core.access.Action;
import io.fenceq.core.access.Principal;
import io.fenceq.core.common.Receipt;
import io.fenceq.core.format.RowDigest;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.format.TaskRecords;
import io.fenceq.protocol.ContentDigest;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.store.testing.KnownIssue;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a token learns about tasks and steps beyond its scope. */
class ForeignTaskTest {
    private final SingleBroker broker = new SingleBroker();

    @BeforeEach
    void enqueueTask() {
        broker.createQueue("cards", "");
        broker.createQueue("ledger", "");
        broker.enqueueTasks("cards", "account", "payment");
    }

    @Test
    void showsErrorsAndWorkersOnlyOfStepsWithinTheScope() {
        broker.failTask(leaseTask("cards"), "error: 'cards-error' retry_delay_millis: 0");
        broker.call("complete_task {receipt: '" + leaseTask("cards").getReceipt()
                + "' next_step {queue: 'ledger' payload: ''}}");
        LeasedTask step = leaseTask("ledger");
        broker.failTask(step, "error: 'ledger-error' permanent: true");
        String firstStatus = "get_task {queue: 'cards' task_key: 'payment'}";
        String stepFields = "{queue: 'ledger' task_key: '" + step.getTaskKey() + "'";

        assertShowsOnly("cards", "ledger", firstStatus);
        assertShowsOnly("cards", "ledger", "search_tasks {text: 'payment'}");
        assertShowsOnly("ledger", "cards", "get_task " + stepFields + "}");
        assertShowsOnly("ledger", "cards", "list_tasks {queue: 'ledger' state: BLOCKED}");
        String filteredRepair =
                "repair_tasks {queue: 'ledger' state: BLOCKED action: RETRY error_contains: 'cards-error'}";
        assertEquals(0, broker.call(filteredRepair).getRepairTasks().getResultsCount());
        assertShowsOnly(
                "ledger", "cards", "repair_task " + stepFields + " action: CANCEL successors: RELEASE_SUCCESSORS}");
        assertShowsOnly("cards", "ledger", firstStatus);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void answersForgedReceiptOfForeignTaskAsThatOfMissingTask(boolean isFinished) {
        LeasedTask task = leaseTask("cards");
        if (isFinished) broker.completeTask(task);
        broker.enqueueTasks("cards", "account", "unleased");
        broker.restart();
        setScope("ledger");
        for (String operation : List.of("complete_task", "fail_task", "release_task", "extend_lease")) {
            String expected = broker.assertFails(TASK_NOT_FOUND, operation + forgeReceipt(task, "missing"));
            for (String taskKey : List.of("payment", "unleased"))
                assertEquals(expected, broker.assertFails(TASK_NOT_FOUND, operation + forgeReceipt(task, taskKey)));
        }
    }

    private LeasedTask completeTaskAsEarlierRelease() {
        LeasedTask task = leaseTask("cards");
        broker.completeTask(task);
        byte[] rowKey = Receipt.parse(task.getReceipt()).taskRow().toKeyBytes(RowKeys.TASK);
        broker.restartWithWrites(broker.convertSnapshot((key, value) -> Arrays.equals(key, rowKey)
                ? TaskRecords.parseRecord(value).toBuilder()
                        .clearRetiredQueueId()
                        .build()
                        .toByteArray()
                : value));
        return task;
    }

    @Test
    void showsTaskWithoutRetiredQueueIdOnlyToRecentReceiptWithItsId() {
        LeasedTask task = completeTaskAsEarlierRelease();
        Receipt genuine = Receipt.parse(task.getReceipt());
        var guess =
                new Receipt(genuine.shard(), genuine.tenureEpoch(), genuine.taskRow(), genuine.taskId() + 1, 1, 0, 0);
        setScope("ledger");
        broker.assertFails(TASK_NOT_FOUND, "complete_task {receipt: '" + guess.format() + "'}");
        setScope("cards");
        broker.completeTask(task);

        broker.stepWallClock(Duration.ofHours(12).toMillis() + 1);
        setScope("ledger");
        broker.assertFails(TASK_NOT_FOUND, "complete_task" + forgeReceipt(task, "payment"));
        setScope("");
        broker.completeTask(task);
    }

    @Test
    void hidesForeignTaskThatFinishedWithoutRetiredQueueId() {
        LeasedTask task = completeTaskAsEarlierRelease();
        setScope("ledger");
        broker.assertFails(TASK_NOT_FOUND, "fail_task" + forgeReceipt(task, "missing"));

        KnownIssue.expectFailure(
                "the task is COMPLETED",
                () -> broker.assertFails(TASK_NOT_FOUND, "fail_task" + forgeReceipt(task, "payment")));
    }

    @Test
    void rejectsSupersededReceiptOfFinishedTaskWithinTheScope() {
        LeasedTask firstAttempt = leaseTask("cards");
        broker.failTask(firstAttempt, "retry_delay_millis: 0");
        LeasedTask secondAttempt = leaseTask("cards");
        broker.completeTask(secondAttempt);
        broker.restart();
        setScope("cards");
        broker.assertFails(STALE_ATTEMPT, "complete_task {receipt: '" + firstAttempt.getReceipt() + "'}");
        broker.completeTask(secondAttempt);
    }

    @ParameterizedTest
    @ValueSource(strings = {"cards", "ledger", ""})
    void forgedReceiptCannotTestGuessesOfAResult(String scope) {
        LeasedTask step = continueInLedger();
        String completion = "complete_task {receipt: '%s' result: '%s'}";
        broker.call(completion.formatted(step.getReceipt(), "sanctioned"));
        broker.restart();
        Receipt genuine = Receipt.parse(step.getReceipt());
        String forged = new Receipt(
                        genuine.shard(),
                        genuine.tenureEpoch(),
                        genuine.taskRow(),
                        genuine.taskId(),
                        genuine.attempt(),
                        0,
                        0)
                .format();
        setScope(scope);

        assertEquals(
                broker.assertFails(STALE_ATTEMPT, completion.formatted(forged, "cleared")),
                broker.assertFails(STALE_ATTEMPT, completion.formatted(forged, "sanctioned")));
        broker.assertFails(STALE_ATTEMPT, completion.formatted(step.getReceipt(), "cleared"));
        assertTrue(broker.call(completion.formatted(step.getReceipt(), "sanctioned"))
                .getCompleteTask()
                .getDuplicate());
    }

    @Test
    void tokenOfALaterStepCannotTestGuessesOfTheFirstPayload() {
        String query =
                "get_task {queue: 'ledger' task_key: '" + continueInLedger().getTaskKey() + "' content_digest: %s}";
        long digest = new ContentDigest().digestContent("account", ByteString.copyFromUtf8("payload of payment"));
        assertTrue(broker.call(query.formatted(Long.toUnsignedString(digest))).hasGetTask());
        setScope("ledger");

        for (long guess : List.of(digest, digest + 1))
            broker.assertFails(PERMISSION_DENIED, query.formatted(Long.toUnsignedString(guess)));
    }

    private LeasedTask continueInLedger() {
        broker.call("complete_task {receipt: '" + leaseTask("cards").getReceipt()
                + "' next_step {queue: 'ledger' payload: ''}}");
        return leaseTask("ledger");
    }

    private static String forgeReceipt(LeasedTask task, String taskKey) {
        Receipt genuine = Receipt.parse(task.getReceipt());
        var taskRow = RowDigest.fromRowKey(new RowKeys().forTask(task.getQueueId(), taskKey));
        return " {receipt: '"
                + new Receipt(genuine.shard(), genuine.tenureEpoch(), taskRow, genuine.taskId(), 1, 0, 0).format()
                + "'}";
    }

    private LeasedTask leaseTask(String queue) {
        return broker.call("lease_tasks {queues: '" + queue + "' worker_id: '" + queue + "-worker' wait_millis: 1000}")
                .getLeaseTasks()
                .getTasks(0);
    }

    private void setScope(String queue) {
        broker.setPrincipal(new Principal("scoped", "ID", EnumSet.allOf(Action.class), List.of(queue + "*")));
    }

    private void assertShowsOnly(String ownQueue, String foreignQueue, String request) {
        setScope(ownQueue);
        String response = broker.call(request).toString();
        for (String suffix : List.of("-error", "-worker")) {
            assertTrue(response.contains(ownQueue + suffix), response);
            assertFalse(response.contains(foreignQueue + suffix), response);
        }
    }
}
