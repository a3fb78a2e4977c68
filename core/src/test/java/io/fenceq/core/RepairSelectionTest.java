package io.fenceq.core;

import static io.fenceq.protocol.v1.ErrorCode.INVALID_ARGUMENT;
import static io.fenceq.protocol.v1.ErrorCode.QUEUE_NOT_FOUND;
import static io.fenceq.protocol.v1.ErrorCode.TASK_STATE_CONFLICT;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.TextFormat;
import io.fenceq.core.proto.TaskPageToken;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.RepairResult;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.TaskState;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A repair changes exactly the tasks that it selected, in the order of their keys. */
class RepairSelectionTest {
    private static final String CANCEL = "action: CANCEL successors: RELEASE_SUCCESSORS ";
    private static final String PURGE = CANCEL + "all_states: true ";
    private static final int MAX_PAGE_COUNT = 100;

    private final SingleBroker broker = new SingleBroker();

    @Test
    void endsAPurgeWhosePartitionsAreNotResident() {
        for (int index = 0; index < 200; index++)
            broker.call("create_queue {queue: 'q" + index + "' ordering_group: 'g' partition_count: 2}");

        Response page = broker.call("repair_tasks {queue: 'q199' " + PURGE + "}");

        assertEquals("", page.getRepairTasks().getNextPageToken());
    }

    @Test
    void listsNoTaskThatContinuedInAnotherQueueDuringTheScan() {
        broker.createQueue("q", "lease_millis: 100");
        broker.createQueue("next", "");
        broker.enqueueTasks("q", "a", "a-1");
        LeasedTask task = broker.leaseTask("a-1");
        broker.enqueueTasks("q", "b", "b-1");
        broker.advanceMillis(200);

        broker.holdNextScan();
        List<Response> listing = broker.submit("list_tasks {queue: 'q' state: READY}");
        broker.advanceMillis(10);
        continueTask(task, "next");
        broker.releaseScan();
        assertEquals(
                List.of(broker.getTask("q", "b-1")),
                broker.await(listing).getListTasks().getTasksList());
    }

    @Test
    void sparesATaskOfTheOrderingKeyThatWasEnqueuedAfterTheFirstPage() {
        broker.createQueue("q", "");
        broker.call("update_ordering_key {queue: 'q' ordering_key: 'a' paused: true}");
        broker.enqueueTasks("q", "a", "a-1", "a-2", "a-3", "a-4");

        assertEquals(
                List.of("a-1", "a-2", "a-3", "a-4"),
                repairAll(
                        CANCEL + "state: WAITING ordering_key: 'a' page_size: 1",
                        () -> broker.enqueueTasks("q", "a", "later")));
    }

    @Test
    void reportsSelectedSuccessorsOfACancellationAsCancelled() {
        broker.createQueue("q", "");
        broker.enqueueTasks("q", "a", "a-1", "a-2", "a-3", "a-4");

        Response page =
                broker.call("repair_tasks {queue: 'q' state: WAITING action: CANCEL successors: CANCEL_SUCCESSORS}");

        assertEquals(
                Stream.of("a-2", "a-3", "a-4")
                        .map(taskKey -> RepairResult.newBuilder()
                                .setTask(broker.getTask("q", taskKey))
                                .build())
                        .toList(),
                page.getRepairTasks().getResultsList());
    }

    @Test
    void retriesOnlyTheTasksOfTheDryRunWithTheSameRequestId() {
        broker.call("create_queue {queue: 'q' ordering_group: 'g' partition_count: 5}");
        broker.enqueueTasks("q", "a", "selected");
        broker.enqueueTasks("q", "b", "blocked-again");
        blockReadyTasks();
        for (int index = 0; index < 10; index++) broker.enqueueTasks("q", "key-" + index, "later-" + index);
        String retry = "action: RETRY state: BLOCKED request_id: 'r' ";
        assertEquals(2, repairAll(retry + "dry_run: true", broker::restart).size());
        broker.call("repair_task {queue: 'q' task_key: 'blocked-again' ordering_key: 'b' action: RETRY}");
        blockReadyTasks();

        assertEquals(List.of("selected"), repairAll(retry, this::blockReadyTasks));
        assertEquals(List.of(), repairAll(retry, () -> {}));
    }

    @Test
    void retriesNoSuccessorThatACompletionReleasedAfterTheFirstPage() {
        broker.createQueue("q", "");
        for (String taskKey : List.of("a-1", "b-1", "a-2")) broker.enqueueTasks("q", taskKey.substring(0, 1), taskKey);
        blockReadyTasks();

        assertEquals(List.of("a-1", "b-1"), repairAll("action: RETRY state: BLOCKED page_size: 1", () -> {
            broker.completeTask(broker.leaseTask("a-1"));
            blockReadyTasks();
        }));
    }

    @ParameterizedTest
    @ValueSource(strings = {"BLOCKED", "DEAD_LETTERED"})
    void cancelsNoSuccessorThatWasEnqueuedAfterTheFirstPage(String state) {
        broker.createQueue("q", "dead_letter: " + state.equals("DEAD_LETTERED"));
        broker.enqueueTasks("q", "a", "a-1");
        broker.enqueueTasks("q", "b", "b-1", "b-2", "b-3", "b-4", "b-5", "b-6", "b-7", "b-8");
        blockReadyTasks();

        assertEquals(
                List.of("a-1", "b-1"),
                repairAll("action: CANCEL successors: CANCEL_SUCCESSORS page_size: 1 state: " + state, () -> {
                    broker.enqueueTasks("q", "b", "later-1", "later-2");
                    broker.restart();
                }));
        assertEquals(List.of("later-1", "later-2"), broker.drainTasks());
    }

    @Test
    void matchesAnExpiryAsTheLastError() {
        broker.createQueue("q", "max_attempts: 2 lease_millis: 100");
        broker.enqueueTasks("q", "a", "a-1");
        broker.failTask(broker.leaseTask("a-1"), "error: 'bank timeout' retry_delay_millis: 0");
        broker.leaseTask("a-1");
        broker.advanceMillis(200);

        String retry = "action: RETRY state: BLOCKED error_contains: ";
        assertEquals(List.of(), repairAll(retry + "'bank timeout'", () -> {}));
        assertEquals(List.of("a-1"), repairAll(retry + "'lease expired'", () -> {}));
    }

    @Test
    void refusesARepairOfAnotherAttemptTimeOrSetOfSuccessors() {
        broker.createQueue("q", "");
        broker.enqueueTasks("q", "a", "a-1", "a-2");
        blockReadyTasks();
        scheduleTask("scheduled", 9_000);
        String repair = "repair_task {queue: 'q' task_key: ";
        broker.assertFails(TASK_STATE_CONFLICT, repair + "'a-1' action: RETRY expected_attempt: 0}");
        broker.assertFails(TASK_STATE_CONFLICT, repair + "'scheduled' action: RUN_NOW expected_schedule_at: 1}");

        String cancellation = repair + "'a-1' action: CANCEL successors: CANCEL_SUCCESSORS expected_attempt: 1"
                + " expected_successor_count: 1 max_successor_id: ";
        long shownId = broker.getTask("q", "a-2").getTaskId();
        broker.enqueueTasks("q", "a", "a-3");
        long laterId = broker.getTask("q", "a-3").getTaskId();
        broker.assertFails(TASK_STATE_CONFLICT, cancellation + laterId + "}");
        broker.call(repair + "'a-2' " + CANCEL + "}");
        broker.assertFails(TASK_STATE_CONFLICT, cancellation + shownId + "}");
        broker.call(cancellation + laterId + "}");
        assertEquals(TaskState.CANCELLED, broker.getTask("q", "a-3").getState());
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "ordering_key: 'a' schedule_at: "})
    void checksTheExpectedSuccessorCountOfATaskWithoutSuccessors(String fields) {
        broker.createQueue("q", "");
        broker.call("enqueue_task {queue: 'q' task_key: 't' payload: '' " + fields
                + (fields.isEmpty() ? "" : broker.getWallMillis() + 60_000) + "}");
        String cancellation =
                "repair_task {queue: 'q' task_key: 't' action: CANCEL successors: CANCEL_SUCCESSORS expected_successor_count: ";

        broker.assertFails(TASK_STATE_CONFLICT, cancellation + "1}");
        assertEquals(
                TaskState.CANCELLED,
                broker.call(cancellation + "0}").getRepairTask().getState());
    }

    @Test
    void redrivesAStepWhoseFirstQueueIsNotCachedBeforeItsSuccessor() {
        broker.createQueue("first", "");
        broker.createQueue("q", "dead_letter: true");
        broker.enqueueTasks("first", "a", "charge");
        broker.enqueueTasks("q", "a", "refund");
        continueTask(broker.leaseTask("charge"), "q");
        blockReadyTasks();
        blockReadyTasks();
        broker.restart();

        repairAll("action: REDRIVE state: DEAD_LETTERED", () -> {});
        broker.completeTask(broker.leaseTask("fenceq:q/step-2/first/charge"));
        assertEquals(List.of("refund"), broker.drainTasks());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 100})
    void runsScheduledTasksNowInTheOrderOfTheirTimes(int pageSize) {
        broker.createQueue("q", "");
        scheduleTask("third", 9_000);
        scheduleTask("first", 8_000);
        scheduleTask("second", 8_000);

        repairAll("action: RUN_NOW state: SCHEDULED page_size: " + pageSize, () -> {});
        assertEquals(List.of("first", "second", "third"), broker.drainTasks());
    }

    @Test
    void continuesAKeysRedriveInTheNextPageWhenTheCallRunsOutOfTime() {
        broker.createQueue("q", "dead_letter: true");
        List<String> taskKeys = List.of("a-1", "a-2", "a-3");
        for (String taskKey : taskKeys) {
            broker.enqueueTasks("q", "a", taskKey);
            blockReadyTasks();
        }
        String redrive = "repair_tasks {queue: 'q' action: REDRIVE state: DEAD_LETTERED ";

        broker.holdNextScan();
        List<Response> responses = broker.submit(redrive + "}");
        broker.advanceMillis(10);
        broker.pauseMillis(2_600);
        broker.releaseScan();
        var page = broker.await(responses).getRepairTasks();
        assertEquals(1, page.getResultsCount());
        broker.call(redrive + "page_token: '" + page.getNextPageToken() + "'}");
        assertEquals(taskKeys, broker.drainTasks());
    }

    @ParameterizedTest
    @ValueSource(strings = {"list_tasks {", "repair_tasks {" + CANCEL})
    void refusesThePageTokenOfADeletedQueue(String operation) {
        broker.createQueue("q", "");
        for (String key : List.of("a", "b")) broker.enqueueTasks("q", key, key);
        String request = operation + "queue: 'q' state: READY page_size: 1 ";
        Response page = broker.call(request + "}");
        String token =
                page.getListTasks().getNextPageToken() + page.getRepairTasks().getNextPageToken();
        broker.drainTasks();
        recreateQueue();

        broker.assertFails(QUEUE_NOT_FOUND, request + "page_token: '" + token + "'}");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "selection_id: 'short'",
                "partition: 1",
                "partition: 4294967295",
                "state_index: 7",
                "after_due_millis: -1",
                "after_task_id: 9223372036854775807",
                "snapshot_id: 9000000000000000000"
            })
    void refusesAPageTokenWithAnInvalidField(String field) throws TextFormat.ParseException {
        broker.createQueue("q", "");
        byte[] position =
                TextFormat.parse("queue_id: 1 " + field, TaskPageToken.class).toByteArray();
        String token = Base64.getUrlEncoder().withoutPadding().encodeToString(position);

        broker.assertFails(INVALID_ARGUMENT, "repair_tasks {queue: 'q' " + PURGE + "page_token: '" + token + "'}");
    }

    @Test
    void purgesAndDeletesNoLaterQueueOfTheSameName() {
        broker.createQueue("q", "");
        String oldQueue = " expected_queue_id: "
                + broker.call("get_queue {queue: 'q'}").getGetQueue().getQueueId();
        String purge = "repair_tasks {queue: 'q' " + PURGE;
        broker.call(purge + "request_id: 'r'}");
        recreateQueue();

        broker.assertFails(QUEUE_NOT_FOUND, purge + "request_id: 'r'}");
        broker.assertFails(QUEUE_NOT_FOUND, purge + "}" + oldQueue);
        broker.assertFails(QUEUE_NOT_FOUND, "delete_queue {queue: 'q'}" + oldQueue);
    }

    @Test
    void purgesNoTaskOrStepThatEnteredAnyPartitionAfterTheFirstPage() {
        for (String queue : List.of("q", "first"))
            broker.call("create_queue {queue: '" + queue + "' ordering_group: 'g' partition_count: 5}");
        broker.enqueueTasks("first", "a", "payment");
        LeasedTask payment = broker.leaseTask("payment");
        for (int index = 0; index < 10; index++) broker.enqueueTasks("q", "key-" + index, "old-" + index);

        List<String> purged = repairAll(PURGE + "request_id: 'r' page_size: 1", () -> {
            continueTask(payment, "q");
            for (int index = 0; index < 10; index++) broker.enqueueTasks("q", "key-" + index, "later-" + index);
            broker.restart();
        });
        assertEquals(10, purged.size());
        assertTrue(purged.stream().allMatch(taskKey -> taskKey.startsWith("old-")), purged.toString());
        assertEquals(List.of(), repairAll(PURGE + "request_id: 'r'", () -> {}));
        assertEquals(11, broker.leaseTasks().size());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void purgesTasksThatMoveToAStateWhichItHasScanned(boolean restartsBroker) {
        broker.createQueue("q", "lease_millis: 1000");
        for (String key : List.of("a", "b", "c")) broker.enqueueTasks("q", key, key);
        broker.leaseTasks();

        assertEquals(List.of("a", "b", "c"), repairAll(PURGE + "page_size: 1", () -> {
            broker.advanceMillis(2_000);
            if (restartsBroker) broker.restart();
        }));
    }

    @Test
    void purgesScheduledTasksThatBecomeDue() {
        broker.createQueue("q", "");
        for (String taskKey : List.of("a-1", "a-2", "a-3")) scheduleTask(taskKey, 1_000);

        assertEquals(
                3,
                repairAll(PURGE + "page_size: 1", () -> broker.advanceMillis(2_000))
                        .size());
        assertEquals(List.of(), broker.leaseTasks());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "action: RETRY",
                CANCEL + "state: READY",
                CANCEL + "ordering_key: 'a'",
                CANCEL + "error_contains: 'e'",
                CANCEL + "dry_run: true"
            })
    void refusesAPurgeWithAFilterOrAnotherAction(String fields) {
        broker.assertFails(INVALID_ARGUMENT, "repair_tasks {queue: 'q' all_states: true " + fields + "}");
    }

    private void recreateQueue() {
        broker.call("delete_queue {queue: 'q'}");
        broker.createQueue("q", "");
    }

    private void blockReadyTasks() {
        broker.leaseTasks().forEach(task -> broker.failTask(task, "permanent: true"));
    }

    private void continueTask(LeasedTask task, String queue) {
        broker.call(
                "complete_task {receipt: '" + task.getReceipt() + "' next_step {queue: '" + queue + "' payload: ''}}");
    }

    private void scheduleTask(String taskKey, long delayMillis) {
        broker.call("enqueue_task {queue: 'q' ordering_key: 'a' task_key: '" + taskKey + "' payload: 'payload of "
                + taskKey + "' schedule_at: " + (broker.getWallMillis() + delayMillis) + "}");
    }

    /** Returns the task keys of all pages' results, none of which may have a problem. */
    private List<String> repairAll(String fields, Runnable afterFirstPage) {
        List<RepairResult> results = new ArrayList<>();
        String token = "";
        for (int pageIndex = 0; pageIndex == 0 || !token.isEmpty(); pageIndex++) {
            assertTrue(pageIndex < MAX_PAGE_COUNT, "the repair does not end");
            Response page = broker.call("repair_tasks {queue: 'q' " + fields + " page_token: '" + token + "'}");
            results.addAll(page.getRepairTasks().getResultsList());
            token = page.getRepairTasks().getNextPageToken();
            if (pageIndex == 0) afterFirstPage.run();
        }
        assertEquals(
                List.of(), results.stream().filter(RepairResult::hasProblem).toList());
        return results.stream().map(result -> result.getTask().getTaskKey()).toList();
    }
}
