package io.fenceq.core;

import static io.fenceq.protocol.v1.ErrorCode.INVALID_ARGUMENT;
import static io.fenceq.protocol.v1.ErrorCode.STALE_ATTEMPT;
import static io.fenceq.protocol.v1.ErrorCode.TASK_STATE_CONFLICT;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.OrderingKey;
import io.fenceq.protocol.v1.RepairResult;
import io.fenceq.protocol.v1.TaskEvent;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.protocol.v1.TaskStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RepairTest {
    private static final int MAX_REPAIRED_TASKS = 2_000;

    private final SingleBroker broker = new SingleBroker();

    @Test
    void cancelsALeasedTaskOnlyWithAllowLeased() {
        broker.createQueue("q", "");
        broker.enqueueTasks("q", "a", "a-1", "a-2");
        LeasedTask leased = broker.leaseTask("a-1");
        String cancellation = "repair_task {queue: 'q' task_key: 'a-1' action: CANCEL successors: RELEASE_SUCCESSORS";
        broker.assertFails(TASK_STATE_CONFLICT, cancellation + "}");
        broker.call(cancellation + " allow_leased: true}");
        broker.assertFails(STALE_ATTEMPT, "complete_task {receipt: '" + leased.getReceipt() + "'}");
        broker.advanceMillis(31_000);
        assertEquals(List.of("a-2"), broker.drainTasks());
    }

    @ParameterizedTest
    @ValueSource(strings = {"RELEASE_SUCCESSORS", "CANCEL_SUCCESSORS"})
    void reportsAKeysCancellationFor15MinutesWhateverTheRetention(String successors) {
        broker.createQueue("fees", "task_key_retention_millis: 10000");
        broker.createQueue("q", "");
        broker.enqueueTasks("fees", "a", "fee", "waiting");
        String cancellation = "repair_task {queue: 'fees' action: CANCEL successors: " + successors;
        broker.call(cancellation + " task_key: 'waiting'}");
        assertFalse(isRecentlyCancelled("a"));
        broker.enqueueTasks("q", "a", "payout");
        broker.call(cancellation + " task_key: 'fee'}");
        broker.restart();
        broker.advanceMillis(890_000);
        broker.enqueueTasks("q", "a", "later");

        assertTrue(isRecentlyCancelled("a"));
        assertFalse(isRecentlyCancelled("b"));
        broker.advanceMillis(20_000);
        assertFalse(isRecentlyCancelled("a"));
    }

    @ParameterizedTest
    @CsvSource({"true, , true", "true, false, false", "false, true, false", "true, true, true"})
    void temporaryResumeEndsOnlyATemporaryPause(
            boolean isFirstTemporary, @Nullable Boolean isSecondTemporary, boolean isResumed) {
        broker.createQueue("q", "");
        broker.enqueueTasks("q", "a", "a-1");
        String update = "update_ordering_key {queue: 'q' ordering_key: 'a' paused: %s temporary: %s}";
        broker.call(update.formatted(true, isFirstTemporary));
        if (isSecondTemporary != null) broker.call(update.formatted(true, isSecondTemporary));
        broker.restart();
        assertEquals(List.of(), broker.leaseTasks());

        broker.call(update.formatted(false, true));
        assertEquals(isResumed ? List.of("a-1") : List.of(), broker.drainTasks());
    }

    private boolean isRecentlyCancelled(String orderingKey) {
        return broker.call("get_ordering_key {queue: 'q' ordering_key: '" + orderingKey + "'}")
                .getGetOrderingKey()
                .getRecentlyCancelled();
    }

    @Test
    void blocksOnlyTheKeyOfATaskThatReachedMaxAttemptsUntilItIsRetried() {
        broker.createQueue("q", "max_attempts: 2 lease_millis: 100 retry_initial_millis: 1000");
        broker.enqueueTasks("q", "a", "a-1", "a-2");
        broker.failTask(broker.leaseTask("a-1"), "error: 'bank is down'");
        broker.advanceMillis(499);
        assertEquals(List.of(), broker.leaseTasks());
        broker.advanceMillis(503);
        LeasedTask last = broker.leaseTask("a-1");
        broker.advanceMillis(200);
        broker.restart();

        broker.assertFails(STALE_ATTEMPT, "complete_task {receipt: '" + last.getReceipt() + "'}");
        broker.enqueueTasks("q", "b", "b-1");
        assertEquals(List.of("b-1"), broker.drainTasks());
        assertEquals(OrderingKey.Status.BLOCKED, getKey("a").getStatus());
        broker.call("repair_task {queue: 'q' task_key: 'a-1' action: RETRY reason: 'bank is back'}");
        assertEquals(List.of("a-1", "a-2"), broker.drainTasks());
        assertEquals(
                "[LEASED 1 worker-1, FAILED 1 bank is down, LEASED 2 worker-1, EXPIRED 2 , BLOCKED 2 , "
                        + "RETRIED 2 bank is back, LEASED 3 worker-1, COMPLETED 3 ]",
                broker.getTask("q", "a-1").getHistoryList().stream()
                        .map(RepairTest::describeEvent)
                        .toList()
                        .toString());
    }

    @ParameterizedTest
    @ValueSource(strings = {"fail_task", "extend_lease"})
    void countsAnExpiredAttemptOnce(String lateOperation) {
        broker.createQueue("q", "max_attempts: 2 dead_letter: true lease_millis: 100 retry_initial_millis: 1000");
        broker.enqueueTasks("q", "a", "charge", "refund");
        String receipt = broker.leaseTask("charge").getReceipt();
        broker.advanceMillis(200);
        broker.call(lateOperation + " {receipt: '" + receipt + "'}");
        broker.advanceMillis(1_002);

        assertEquals(1, broker.getTask("q", "charge").getFailureCount());
        broker.failTask(broker.leaseTask("charge"), "");
        assertEquals(TaskState.DEAD_LETTERED, broker.getTask("q", "charge").getState());
    }

    @Test
    void cancelsTheUnfinishedSuccessorsOfADeadLetteredTaskUnlessOneIsLeased() {
        broker.createQueue("q", "dead_letter: true");
        broker.enqueueTasks("q", "a", "a-1", "a-2", "a-3", "a-4", "a-5");
        broker.failTask(broker.leaseTask("a-1"), "permanent: true");
        LeasedTask running = broker.leaseTask("a-2");
        broker.assertFails(TASK_STATE_CONFLICT, cancel("a-1", "CANCEL_SUCCESSORS"));
        broker.completeTask(running);
        broker.restart();

        broker.call(cancel("a-1", "CANCEL_SUCCESSORS"));
        broker.enqueueTasks("q", "a", "a-6");
        assertEquals(List.of("a-6"), broker.drainTasks());
        assertEquals(
                4,
                broker.call("get_queue {queue: 'q'}").getGetQueue().getCounts().getCancelled());
    }

    @Test
    void doesNotCountAReleaseAsAFailure() {
        broker.createQueue("q", "max_attempts: 1");
        broker.enqueueTasks("q", "a", "a-1");
        broker.call("release_task {receipt: '" + broker.leaseTask("a-1").getReceipt() + "'}");
        assertEquals(2, broker.leaseTask("a-1").getAttempt());
    }

    @Test
    void redrivesADeadLetterBehindItsKeysOtherTasks() {
        broker.createQueue("q", "dead_letter: true");
        broker.enqueueTasks("q", "a", "a-1", "a-2", "a-3");
        LeasedTask failed = broker.leaseTask("a-1");
        broker.failTask(failed, "permanent: true");
        broker.completeTask(broker.leaseTask("a-2"));
        broker.restart();

        broker.assertFails(TASK_STATE_CONFLICT, "repair_task {queue: 'q' task_key: 'a-1' action: RETRY}");
        TaskStatus redriven = broker.call("repair_task {queue: 'q' task_key: 'a-1' action: REDRIVE}")
                .getRepairTask();
        assertTrue(redriven.getTaskId() > broker.getTask("q", "a-3").getTaskId());
        broker.restart();
        assertEquals(List.of("a-3", "a-1"), broker.drainTasks());
        assertEquals(2, broker.getTask("q", "a-1").getAttempt());
    }

    @Test
    void cancelsATaskWithTheChosenFateOfItsSuccessors() {
        broker.createQueue("q", "");
        broker.enqueueTasks("q", "a", "a-1", "a-2", "a-3", "a-4", "a-5", "a-6", "a-7");
        LeasedTask running = broker.leaseTask("a-1");

        broker.assertFails(INVALID_ARGUMENT, "repair_task {queue: 'q' task_key: 'a-2' action: CANCEL}");
        broker.assertFails(TASK_STATE_CONFLICT, cancel("a-1", "RELEASE_SUCCESSORS"));
        broker.call(cancel("a-3", "RELEASE_SUCCESSORS"));
        broker.call(cancel("a-5", "CANCEL_SUCCESSORS"));
        broker.failTask(running, "permanent: true");
        broker.restart();
        broker.call(cancel("a-1", "RELEASE_SUCCESSORS"));

        assertEquals(List.of("a-2", "a-4"), broker.drainTasks());
        assertEquals(
                5,
                broker.call("get_queue {queue: 'q'}").getGetQueue().getCounts().getCancelled());
    }

    @Test
    void cancelsADeepKeyPageByPage() {
        broker.createQueue("q", "");
        broker.enqueueTasks(
                "q", "a", IntStream.range(0, 1002).mapToObj(i -> "a-" + i).toArray(String[]::new));
        broker.assertFails(TASK_STATE_CONFLICT, cancel("a-0", "CANCEL_SUCCESSORS"));
        broker.call("update_ordering_key {queue: 'q' ordering_key: 'a' paused: true}");

        assertEquals(
                1002,
                repairAll("action: CANCEL successors: RELEASE_SUCCESSORS state: WAITING ordering_key: 'a'")
                        .size());
        broker.call("update_ordering_key {queue: 'q' ordering_key: 'a' paused: false}");
        assertEquals(OrderingKey.Status.IDLE, getKey("a").getStatus());
    }

    @Test
    void retriesTheTasksThatMatchAFilterAfterADryRun() {
        broker.call("create_queue {queue: 'q' ordering_group: 'g' partition_count: 5}");
        for (int i = 0; i < 20; i++) broker.enqueueTasks("q", "key-" + i, "task-" + i);
        for (LeasedTask task : broker.leaseTasks()) {
            broker.failTask(
                    task, "permanent: true error: '" + (task.getTaskKey().endsWith("7") ? "timeout'" : "fraud'"));
        }
        String filter = "action: RETRY state: BLOCKED error_contains: 'time' page_size: 3";

        assertEquals(List.of("task-17", "task-7"), repairAll(filter + " dry_run: true"));
        assertEquals(List.of(), broker.leaseTasks());
        assertEquals(List.of("task-17", "task-7"), repairAll(filter));
        assertEquals(
                List.of("task-17", "task-7"),
                broker.drainTasks().stream().sorted().toList());
    }

    @Test
    void doesNotCancelTheSuccessorsThatAnEarlierPageReleased() {
        broker.createQueue("q", "");
        for (int position = 1; position <= 3; position++) {
            for (String key : List.of("a", "b", "c")) broker.enqueueTasks("q", key, key + "-" + position);
        }
        String filter = "action: CANCEL successors: RELEASE_SUCCESSORS state: READY page_size: 2";

        assertEquals(List.of("a-1", "b-1", "c-1"), repairAll(filter + " dry_run: true"));
        assertEquals(List.of("a-1", "b-1", "c-1"), repairAll(filter, broker::restart));
        assertEquals(List.of("a-2", "b-2", "c-2"), repairAll(filter));
    }

    @Test
    void cancelsOnlyTheCurrentTaskOfAKeyWhileItsSuccessorsRun() {
        broker.createQueue("q", "");
        broker.enqueueTasks("q", "a", "a-1", "a-2", "a-3", "a-4");
        String filter = "action: CANCEL successors: RELEASE_SUCCESSORS state: READY ordering_key: 'a' page_size: 1";

        assertEquals(List.of("a-1"), repairAll(filter, () -> broker.leaseTasks().forEach(broker::completeTask)));
    }

    @Test
    void redrivesEachTaskOnceAlthoughItIsDeadLetteredAgainBeforeTheLastPage() {
        broker.createQueue("q", "dead_letter: true");
        for (String key : List.of("a", "b", "c")) broker.enqueueTasks("q", key, key);
        Runnable failReadyTasks = () -> broker.leaseTasks().forEach(task -> broker.failTask(task, "permanent: true"));
        failReadyTasks.run();

        assertEquals(
                List.of("a", "b", "c"), repairAll("action: REDRIVE state: DEAD_LETTERED page_size: 1", failReadyTasks));
    }

    @Test
    void pausesOneKeyAcrossTakeover() {
        broker.createQueue("q", "");
        broker.enqueueTasks("q", "a", "a-1", "a-2", "a-3");
        LeasedTask running = broker.leaseTask("a-1");
        broker.call("update_ordering_key {queue: 'q' ordering_key: 'a' paused: true}");
        broker.completeTask(running);
        broker.restart();
        broker.enqueueTasks("q", "b", "b-1");

        assertEquals(List.of("b-1"), broker.drainTasks());
        OrderingKey key = getKey("a");
        assertEquals(OrderingKey.Status.KEY_PAUSED, key.getStatus());
        assertEquals("a-2", key.getCurrentTask().getTaskKey());
        assertEquals(
                List.of("a-3"),
                key.getSuccessorsList().stream().map(TaskStatus::getTaskKey).toList());
        assertEquals(TaskState.WAITING, key.getCurrentTask().getState());
        broker.call("update_ordering_key {queue: 'q' ordering_key: 'a' paused: false}");
        assertEquals(List.of("a-2", "a-3"), broker.drainTasks());
    }

    private OrderingKey getKey(String orderingKey) {
        return broker.call("get_ordering_key {queue: 'q' ordering_key: '" + orderingKey + "'}")
                .getGetOrderingKey();
    }

    private List<String> repairAll(String fields) {
        return repairAll(fields, () -> {});
    }

    /** Returns the sorted task keys of all pages. */
    private List<String> repairAll(String fields, Runnable afterPage) {
        List<String> taskKeys = new ArrayList<>();
        String token = "";
        do {
            var page = broker.call("repair_tasks {queue: 'q' " + fields + " page_token: '" + token + "'}")
                    .getRepairTasks();
            for (RepairResult result : page.getResultsList()) {
                if (!result.hasProblem()) taskKeys.add(result.getTask().getTaskKey());
            }
            token = page.getNextPageToken();
            afterPage.run();
            assertTrue(taskKeys.size() <= MAX_REPAIRED_TASKS, "the repair does not end");
        } while (!token.isEmpty());
        return taskKeys.stream().sorted().toList();
    }

    private static String cancel(String taskKey, String successors) {
        return "repair_task {queue: 'q' task_key: '" + taskKey + "' action: CANCEL successors: " + successors + "}";
    }

    private static String describeEvent(TaskEvent event) {
        return event.getType() + " " + event.getAttempt() + " " + event.getActor() + event.getDetail();
    }
}
