package io.fenceq.core;

import static io.fenceq.protocol.v1.ErrorCode.INVALID_ARGUMENT;
import static io.fenceq.protocol.v1.ErrorCode.OVERLOADED;
import static io.fenceq.protocol.v1.ErrorCode.TASK_KEY_CONFLICT;
import static io.fenceq.protocol.v1.ErrorCode.UNAVAILABLE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.TextFormat;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.format.RowValues;
import io.fenceq.core.proto.PartitionRecord;
import io.fenceq.core.proto.ShardRequest;
import io.fenceq.protocol.v1.EnqueueTaskResponse;
import io.fenceq.protocol.v1.EnqueueTasksResponse;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Queue;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.store.testing.KnownIssue;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DeduplicationWindowTest {
    private static final String PURGE =
            "repair_tasks {queue: 'q' action: CANCEL successors: RELEASE_SUCCESSORS all_states: true ";

    private final SingleBroker broker = new SingleBroker();

    @BeforeEach
    void createQueue() {
        broker.createQueue("q", "task_key_retention_millis: 10000");
    }

    @Test
    void createsASecondTaskAfterTheWindowWhileTheFirstIsUnfinished() {
        EnqueueTaskResponse first = enqueueTask("first");
        broker.advanceMillis(299_000);
        EnqueueTaskResponse repeat = enqueueTask("repeat");
        assertTrue(repeat.getDuplicate());
        assertEquals(first.getTaskId(), repeat.getTaskId());
        assertEquals("first", repeat.getOriginal().getTaskKey());

        broker.advanceMillis(1_001); // The repeat has not prolonged the window.
        assertFalse(enqueueTask("second").getDuplicate());
        assertEquals("second", enqueueTask("third").getOriginal().getTaskKey());
        assertEquals(List.of("first", "second"), broker.drainTasks());
    }

    @Test
    void keepsTheWindowAfterCompletionRetentionAndRestart() {
        enqueueTask("first");
        assertEquals(List.of("first"), broker.drainTasks());
        broker.advanceMillis(60_000);
        broker.restart();
        assertTrue(enqueueTask("repeat").getDuplicate());
        assertEquals(List.of(), broker.drainTasks());
    }

    @Test
    void keepsTheWindowWhenTheWallClockJumpsAhead() {
        enqueueTask("first");
        broker.stepWallClock(3_600_000);
        assertTrue(enqueueTask("repeat").getDuplicate());
    }

    @ParameterizedTest
    @ValueSource(ints = {1_400, 6_000, 9_400})
    void createsATaskAtTheEndOfTheWindowAfterAnIdleShardChangedItsOwnerTwice(int idleMillis) {
        enqueueTask("first");
        for (int count = 0; count < 2; count++) {
            broker.advanceMillis(idleMillis);
            broker.restart();
        }
        broker.advanceMillis(300_001 - 2L * idleMillis);

        assertFalse(enqueueTask("second").getDuplicate());
    }

    /** To the next owner, an outage looks like a wall clock that is ahead. */
    @Test
    void neitherDiscardsNorCreatesATaskWhileAnOutageMayHaveEndedTheWindow() {
        enqueueTask("first");
        broker.stepWallClock(300_000);
        broker.restart();
        broker.assertFails(UNAVAILABLE, "enqueue_task {" + formatTask("second") + "}");
        assertTrue(enqueueTask("first").getDuplicate());
        broker.advanceMillis(300_001);
        assertFalse(enqueueTask("second").getDuplicate());
    }

    @ParameterizedTest
    @CsvSource({"2000, 0", "301000, 0", "400000, 0", "0, 400000", "400000, 400000"})
    void discardsNoTaskAfterAnOutageIfTheClockIsBehind(long clockLagMillis, long storeLagMillis) {
        restartAfterWindow(clockLagMillis, storeLagMillis);
        broker.assertFails(UNAVAILABLE, "enqueue_task {" + formatTask("second") + "}");
        assertTrue(enqueueTask("first").getDuplicate());
        broker.advanceMillis(300_001);

        assertFalse(enqueueTask("second").getDuplicate());
    }

    /** The next owner reads the same rows and times as after an immediate restart with correct clocks. */
    @Test
    void discardsNoTaskIfAllClocksStoodStillDuringAnOutage() {
        restartAfterWindow(301_000, 301_000);
        var response = broker.await(broker.submit("enqueue_task {" + formatTask("second") + "}"));

        KnownIssue.expectFailure(
                "discarded after the window",
                () -> assertFalse(response.getEnqueueTask().hasOriginal(), "discarded after the window"));
    }

    @Test
    void discardsNoTaskAfterAnOutageIfTheFirstOwnersClockWasAhead() {
        broker.stepWallClock(200_000);
        restartAfterWindow(200_000, 0);

        broker.assertFails(UNAVAILABLE, "enqueue_task {" + formatTask("second") + "}");
    }

    @ParameterizedTest
    @CsvSource({"3600000, 0", "0, 3600000", "4000, 4000"})
    void answersADuplicateAfterAFailoverIfOneClockAgreesWithShardTime(long clockLagMillis, long storeLagMillis) {
        enqueueTask("first");
        broker.stepWallClock(-clockLagMillis);
        broker.stepStoreClock(-storeLagMillis);
        broker.restart();

        assertTrue(enqueueTask("repeat").getDuplicate());
    }

    @ParameterizedTest
    @ValueSource(longs = {-3_600_000, 3_600_000})
    void answersADuplicateAfterAFailoverIfTheStoreClockHasAConstantOffset(long offsetMillis) {
        broker.stepStoreClock(offsetMillis);
        enqueueTask("first");
        broker.restart();

        assertTrue(enqueueTask("repeat").getDuplicate());
    }

    @Test
    void endsNoWindowByTheStoreClockAfterARestore() {
        enqueueTask("first");
        broker.stepStoreClock(3_600_000);
        broker.restoreShards(broker.takeSnapshot(), shard -> true);

        broker.assertFails(UNAVAILABLE, "enqueue_task {" + formatTask("repeat") + "}");
    }

    private void restartAfterWindow(long clockLagMillis, long storeLagMillis) {
        enqueueTask("first");
        broker.pauseMillis(301_000);
        broker.stepWallClock(-clockLagMillis);
        broker.stepStoreClock(-storeLagMillis);
        broker.restart();
    }

    @Test
    void opensAShorterWindowAfterTheWallClockEndedALongerOne() {
        enqueueTask("first");
        broker.stepWallClock(300_000);
        broker.restoreShards(broker.takeSnapshot(), shard -> true);
        broker.call(
                "enqueue_task {queue: 'q' task_key: 'second' payload: '' deduplication {id: 'recurring' window_millis: 1000}}");
        assertTrue(enqueueTask("repeat").getDuplicate());
        broker.advanceMillis(1_001);
        assertFalse(enqueueTask("third").getDuplicate());
    }

    @Test
    void keepsBothTasksOfARecurringIdInAReplay() {
        loseTasksOfRecurringId();
        enqueueTask("first");
        enqueueTask("second");

        KnownIssue.expectFailure(
                "the replayed tasks",
                () -> assertEquals(List.of("first", "second"), broker.drainTasks(), "the replayed tasks"));
    }

    @Test
    void keepsBothTasksOfARecurringIdInAReplayWithoutDeduplication() {
        loseTasksOfRecurringId();
        broker.enqueueTasks("q", "a", "first", "second");

        assertEquals(List.of("first", "second"), broker.drainTasks());
    }

    private void loseTasksOfRecurringId() {
        var backup = broker.takeSnapshot();
        enqueueTask("first");
        broker.advanceMillis(300_001);
        assertFalse(enqueueTask("second").getDuplicate());
        broker.restoreShards(backup, shard -> true);
    }

    @Test
    void findsATaskKeyThatAnEarlierReleaseDiscarded() {
        enqueueTask("first");
        enqueueTask("discarded");
        broker.restartWithWrites(broker.convertSnapshot(
                (key, value) -> key[0] == RowKeys.PARTITION && key[key.length - 1] == RowKeys.RECORD_SUFFIX
                        ? RowValues.parseValue(PartitionRecord.parser(), value).toBuilder()
                                .clearHasDiscardedTaskKeys()
                                .build()
                                .toByteArray()
                        : value));
        broker.enqueueTasks("q", "a", "discarded");

        assertEquals(List.of("first"), broker.drainTasks());
    }

    /** Its duplicate would get the task ID 0. */
    @Test
    void opensNoWindowForAScheduledTask() {
        broker.assertFails(
                ErrorCode.INVALID_ARGUMENT,
                "enqueue_task {" + formatTask("first") + " schedule_at: " + broker.getWallMillis() + "}");

        assertFalse(enqueueTask("second").getDuplicate());
    }

    @Test
    void endsTheWindowAlthoughTheWallClockWasSetBack() {
        enqueueTask("first");
        broker.stepWallClock(-3_600_000);
        broker.advanceMillis(300_001);
        assertFalse(enqueueTask("second").getDuplicate());
    }

    @Test
    void answersEachTaskKeyAlikeAfterItsDeduplicationIdHasRecurred() {
        broker.call("update_queue {queue: 'q' settings {task_key_retention_millis: 400000}}");
        long firstId = enqueueTask("first").getTaskId();
        EnqueueTaskResponse discarded = enqueueTask("discarded");
        broker.advanceMillis(300_001);
        assertEquals(discarded, enqueueTask("discarded"));
        assertFalse(enqueueTask("second").getDuplicate());
        broker.restart();

        EnqueueTaskResponse repeat = enqueueTask("first");
        assertEquals(
                List.of(firstId, true, false),
                List.of(repeat.getTaskId(), repeat.getDuplicate(), repeat.hasOriginal()));
        assertEquals(discarded, enqueueTask("discarded"));
        assertEquals(List.of("first", "second"), broker.drainTasks());
        broker.advanceMillis(300_001);
        assertFalse(enqueueTask("discarded").getDuplicate());
    }

    @Test
    void remembersADiscardedTaskKeyWhoseRepeatHasNoDeduplication() {
        enqueueTask("first");
        EnqueueTaskResponse discarded = enqueueTask("discarded");
        assertEquals(List.of("first"), broker.drainTasks());
        String repeat =
                "enqueue_task {queue: 'q' ordering_key: 'a' task_key: 'discarded' payload: 'payload of discarded'}";
        assertEquals(discarded, broker.call(repeat).getEnqueueTask());
        broker.restart();
        assertEquals(discarded, broker.call(repeat).getEnqueueTask());
        broker.assertFails(TASK_KEY_CONFLICT, repeat.replace("payload of", "another payload of"));
    }

    @Test
    void answersADuplicateWhileTheDiskIsNearlyFull() {
        enqueueTask("first");
        broker.setSpaceLow(true);
        assertTrue(enqueueTask("repeat").getDuplicate());
        assertTrue(enqueueTask("repeat").getDuplicate());
        broker.advanceMillis(300_001);
        broker.assertFails(OVERLOADED, "enqueue_task {" + formatTask("second") + "}");
    }

    @Test
    void deduplicatesWithinOneBatch() {
        broker.call("enqueue_tasks {tasks {" + formatTask("first") + "} tasks {" + formatTask("repeat") + "}}");
        assertEquals(List.of("first"), broker.drainTasks());
    }

    @ParameterizedTest
    @CsvSource({"false, OVERLOADED", "true, OUTCOME_UNKNOWN"})
    void refusesOneTaskOfABatchAsNotAppliedOnlyIfNoEarlierTryIsInDoubt(boolean isInDoubt, ErrorCode expected)
            throws Exception {
        enqueueTask("first");
        broker.setSpaceLow(true);
        Queue queue = broker.call("get_queue {queue: 'q'}").getGetQueue();
        var batch = ShardRequest.newBuilder()
                .setShard(queue.getPartitions(0).getShard())
                .addAllQueueIds(List.of(queue.getQueueId(), queue.getQueueId()))
                .setGroupId(queue.getQueueId())
                .addAllCallIds(List.of(7, 8))
                .setIsInDoubt(isInDoubt);
        TextFormat.merge(
                "enqueue_tasks {tasks {" + formatTask("first") + "} tasks {queue: 'q' task_key: 'new' payload: ''}}",
                batch.getRequestBuilder());

        EnqueueTasksResponse response = broker.callOwner(batch).getResponse().getEnqueueTasks();
        assertTrue(response.getResults(0).getTask().getDuplicate());
        assertEquals(expected, response.getResults(1).getProblem().getCode());
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 60_000})
    void endsTheWindowOfAPurgedTask(long millisAfterPurge) {
        enqueueTask("first");
        broker.call(PURGE + "request_id: 'purge'}");
        broker.advanceMillis(millisAfterPurge);
        broker.restart();

        assertFalse(enqueueTask("corrected").getDuplicate());
        broker.call(PURGE + "request_id: 'purge'}");
        assertEquals("corrected", enqueueTask("repeat").getOriginal().getTaskKey());
        assertEquals(List.of("corrected"), broker.drainTasks());
    }

    @Test
    void keepsTheWindowOfATaskThatWasCompletedBeforeAPurge() {
        enqueueTask("first");
        assertEquals(List.of("first"), broker.drainTasks());
        broker.call(PURGE + "}");

        assertTrue(enqueueTask("repeat").getDuplicate());
    }

    @Test
    void keepsTheWindowOfATaskThatWasCancelledBeforeAPurge() {
        enqueueTask("first");
        broker.call("repair_task {queue: 'q' task_key: 'first' action: CANCEL successors: RELEASE_SUCCESSORS}");
        assertEquals(TaskState.CANCELLED, broker.getTask("q", "first").getState());
        broker.call(PURGE + "}");

        assertTrue(enqueueTask("repeat").getDuplicate());
    }

    @Test
    void endsTheWindowOfATaskThatAnEarlierPurgeCancelled() {
        enqueueTask("first");
        broker.call(PURGE + "}");
        broker.call(PURGE + "}");

        assertFalse(enqueueTask("corrected").getDuplicate());
    }

    @Test
    void neitherDiscardsNorCreatesATaskWhileAPurgeHasNotReachedTheFirst() {
        broker.enqueueTasks("q", "b", "other");
        enqueueTask("first");
        String pageToken = broker.call(PURGE + "request_id: 'purge' page_size: 1}")
                .getRepairTasks()
                .getNextPageToken();
        broker.assertFails(UNAVAILABLE, "enqueue_task {" + formatTask("corrected") + "}");
        broker.call(PURGE + "request_id: 'purge' page_token: '" + pageToken + "'}");

        assertFalse(enqueueTask("corrected").getDuplicate());
        assertEquals(List.of("corrected"), broker.drainTasks());
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 60_000})
    void endsTheWindowOfATaskThatWasPurgedInTheQueueOfALaterStep(long millisAfterPurge) {
        continueFirstTask();
        broker.call(PURGE.replace("'q'", "'next'") + "}");
        broker.advanceMillis(millisAfterPurge);
        broker.restart();

        assertFalse(enqueueTask("corrected").getDuplicate());
        assertEquals(List.of("corrected"), broker.drainTasks());
        broker.advanceMillis(60_000);
        assertEquals("corrected", enqueueTask("repeat").getOriginal().getTaskKey());
    }

    @Test
    void neitherDiscardsNorCreatesATaskWhileAPurgeHasNotReachedItsLaterStep() {
        continueFirstTask();
        broker.enqueueTasks("next", "a", "successor");
        String purge = PURGE.replace("'q'", "'next'") + "request_id: 'purge' ";
        String pageToken = broker.call(purge + "}").getRepairTasks().getNextPageToken();
        broker.assertFails(UNAVAILABLE, "enqueue_task {" + formatTask("corrected") + "}");
        broker.call(purge + "page_token: '" + pageToken + "'}");

        assertFalse(enqueueTask("corrected").getDuplicate());
    }

    @Test
    void keepsTheWindowOfAWaitingTaskThatWasCancelledByFilterBeforeAPurge() {
        broker.enqueueTasks("q", "a", "earlier");
        enqueueTask("first");
        broker.call("repair_tasks {queue: 'q' action: CANCEL successors: RELEASE_SUCCESSORS state: WAITING}");
        assertEquals(TaskState.CANCELLED, broker.getTask("q", "first").getState());
        broker.call(PURGE + "}");

        assertTrue(enqueueTask("repeat").getDuplicate());
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 60_000})
    void endsTheWindowInAPurgeWithTheRequestIdOfADryRun(long millisAfterPurge) {
        enqueueTask("first");
        broker.call(PURGE.replace("all_states: true", "state: READY dry_run: true") + "request_id: 'purge'}");
        broker.call(PURGE + "request_id: 'purge'}");
        broker.advanceMillis(millisAfterPurge);

        assertFalse(enqueueTask("corrected").getDuplicate());
    }

    @Test
    void keepsTheWindowOfATaskThatHasLeftThePurgedQueue() {
        continueFirstTask();
        broker.call(PURGE + "}");

        assertTrue(enqueueTask("repeat").getDuplicate());
    }

    private void continueFirstTask() {
        broker.createQueue("next", "");
        enqueueTask("first");
        broker.call("complete_task {receipt: '" + broker.leaseTask("first").getReceipt()
                + "' next_step {queue: 'next' payload: ''}}");
    }

    @Test
    void refusesAnEmptyIdOrWindow() {
        String task = "enqueue_task {queue: 'q' task_key: 'k' payload: '' deduplication ";
        broker.assertFails(INVALID_ARGUMENT, task + "{id: 'a'}}");
        broker.assertFails(INVALID_ARGUMENT, task + "{window_millis: 1}}");
    }

    private EnqueueTaskResponse enqueueTask(String taskKey) {
        return broker.call("enqueue_task {" + formatTask(taskKey) + "}").getEnqueueTask();
    }

    private static String formatTask(String taskKey) {
        return "queue: 'q' ordering_key: 'a' task_key: '" + taskKey + "' payload: 'payload of " + taskKey
                + "' deduplication {id: 'recurring' window_millis: 300000}";
    }
}
