package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.core.common.Context;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.format.RowValues;
import io.fenceq.core.proto.LookUpQueue;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.core.proto.ShardRequest;
import io.fenceq.core.proto.SyncPartition;
import io.fenceq.core.shard.takeover.RestoredRows;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.store.WriteOperation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The scheduled tasks of a backup are due when it is restored. */
class RestoredScheduleTest {
    private final SingleBroker broker = new SingleBroker();

    @BeforeEach
    void restoreBackup() {
        broker.createQueue("payouts", "");
        broker.createQueue("fees", "");
        for (int index = 1; index <= 6; index++) scheduleTask(index % 2 == 1 ? "payouts" : "fees", "" + index, index);
        backUpAndRestore();
    }

    private void backUpAndRestore() {
        List<WriteOperation> backup = broker.convertSnapshot(
                (key, value) -> key[0] == RowKeys.FORMAT ? value : RestoredRows.convertValue(key, value));
        broker.pauseMillis(60_000);
        broker.restoreShards(backup, shard -> true);
        broker.advanceMillis(3_000);
    }

    @Test
    void joinInTheirOrderBehindTheReplayedTasks() {
        broker.enqueueTasks("payouts", "a", "charge");
        broker.restart();
        setPaused("fees", false);
        broker.advanceMillis(3_000);
        setPaused("payouts", false);
        broker.enqueueTasks("payouts", "a", "later");

        assertEquals(List.of("charge", "1", "2", "3", "4", "5", "6", "later"), broker.drainTasks());
    }

    @Test
    void joinOnceAPauseIsConfirmed() {
        assertEquals(TaskState.SCHEDULED, broker.getTask("payouts", "1").getState());
        setPaused("fees", false);
        setPaused("payouts", true);

        assertEquals(TaskState.WAITING, broker.getTask("fees", "6").getState());
    }

    @Test
    void joinOnceThePausedQueueHasNoScheduledTask() {
        setPaused("fees", false);
        cancelTasks("payouts", "1", "3", "5");
        broker.advanceMillis(1_100);

        assertEquals(List.of("2", "4", "6"), broker.drainTasks());
    }

    @Test
    void joinIfAnEarlierReleaseHasResumedTheQueueWithoutEndingItsReplay() {
        setPaused("fees", false);
        QueueDescriptor.Builder queue = broker
                .callOwner(ShardRequest.newBuilder()
                        .setLookUpQueue(LookUpQueue.newBuilder().setName("payouts")))
                .getQueues(0)
                .toBuilder();
        queue.setVersion(queue.getVersion() + 1).getSettingsBuilder().setPaused(false);
        broker.callOwner(ShardRequest.newBuilder()
                .setSyncPartition(SyncPartition.newBuilder().setQueue(queue)));

        assertEquals(List.of("1", "2", "3", "4", "5", "6"), broker.drainTasks());
    }

    @Test
    void awaitTheReplayAlsoInAQueueThatIsCreatedDuringIt() {
        cancelRestoredTasks();
        broker.advanceMillis(1_100);
        broker.createQueue("refunds", "");
        scheduleTask("refunds", "refund", -1);
        broker.advanceMillis(1);

        assertEquals(TaskState.SCHEDULED, broker.getTask("refunds", "refund").getState());
    }

    @Test
    void joinBehindTheReplayedTasksOfAGroupThatIsCreatedDuringIt() {
        scheduleRefundInNewGroup();
        broker.restart();
        broker.advanceMillis(3_000);
        broker.enqueueTasks("refunds", "a", "charge");
        setPaused("fees", false);
        setPaused("payouts", true);
        broker.advanceMillis(1_100);

        assertEquals(List.of("charge", "refund"), broker.drainTasks());
    }

    @ParameterizedTest
    @ValueSource(strings = {"earlier release", "deletion", "own update"})
    void joinInANewQueueHoweverTheReplayEnds(String cause) {
        scheduleRefundInNewGroup();
        assertEquals(List.of(), broker.drainTasks());
        switch (cause) {
            case "earlier release" -> resumeInCatalogAsEarlierRelease("fees", "payouts");
            case "own update" -> setPaused("refunds", false);
            default -> deleteRestoredQueues();
        }
        broker.advanceMillis(1_100);

        assertEquals(List.of("refund"), broker.drainTasks());
    }

    @Test
    void joinAtOnceInAQueueThatIsCreatedAfterAResumeAndARecovery() {
        setPaused("fees", false);
        setPaused("payouts", true);
        broker.restoreShards(broker.takeSnapshot(), shard -> true);
        scheduleRefundInNewGroup();

        assertEquals(List.of("refund"), broker.drainTasks());
    }

    @ParameterizedTest
    @CsvSource({"false, own update", "true, own update", "false, request", "true, request", "true, last queue"})
    void joinBehindTheReplayWithoutAllRestoredQueuesPaused(boolean hasQueuesInBackup, String cause) {
        if (hasQueuesInBackup) {
            setPaused("fees", false);
        } else {
            deleteRestoredQueues();
            backUpAndRestore();
        }
        scheduleRefundInNewGroup();
        broker.stepWallClock(Duration.ofDays(30).toMillis());
        broker.restoreShards(broker.takeSnapshot(), shard -> true);
        broker.advanceMillis(3_000);
        broker.enqueueTasks("refunds", "a", "charge");
        switch (cause) {
            case "own update" -> setPaused("refunds", false);
            case "request" -> broker.call("end_replay {}");
            default -> setPaused("payouts", true);
        }
        broker.advanceMillis(1_100);

        assertEquals(List.of("charge", "refund"), broker.drainTasks());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void awaitAQueueThatWasPausedInTheBackupOnlyIfAllWere(boolean areAllPaused) {
        setPaused("payouts", true);
        setPaused("fees", areAllPaused);
        backUpAndRestore();
        setPaused("fees", false);
        scheduleRefundInNewGroup();

        assertEquals(
                areAllPaused ? TaskState.SCHEDULED : TaskState.READY,
                broker.getTask("refunds", "refund").getState());
        setPaused("payouts", true);
        broker.advanceMillis(1_100);
        assertEquals(List.of("refund"), broker.drainTasks());
    }

    @Test
    void joinBehindAReplayOfOverOneDay() {
        cancelRestoredTasks();
        setPaused("fees", false);
        scheduleRefundInNewGroup();
        broker.stepWallClock(Duration.ofHours(25).toMillis());
        broker.advanceMillis(1_100);
        broker.enqueueTasks("refunds", "a", "charge");
        setPaused("payouts", false);
        broker.advanceMillis(1_100);

        assertEquals(List.of("charge", "refund"), broker.drainTasks());
    }

    @Test
    void joinIfAnEarlierReleaseResumesOnlyTheLastQueue() {
        setPaused("fees", false);
        resumeInCatalogAsEarlierRelease("payouts");
        scheduleRefundInNewGroup();
        broker.advanceMillis(60_000);

        assertEquals(TaskState.READY, broker.getTask("refunds", "refund").getState());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void awaitTheLastQueueIfAnEarlierReleaseResumesTheFirst(boolean isRecovered) {
        cancelRestoredTasks();
        scheduleRefundInNewGroup();
        resumeInCatalogAsEarlierRelease("fees");
        if (isRecovered) broker.restoreShards(broker.takeSnapshot(), shard -> true);
        broker.advanceMillis(3_000);
        setPaused("fees", false);
        broker.advanceMillis(1_100);
        broker.enqueueTasks("refunds", "a", "charge");
        setPaused("payouts", false);
        broker.advanceMillis(1_100);

        assertEquals(List.of("charge", "refund"), broker.drainTasks());
    }

    @Test
    void joinIfAQueueIsPausedAfterAnEarlierReleaseHasResumedAll() {
        resumeInCatalogAsEarlierRelease("fees", "payouts");
        setPaused("fees", true);
        scheduleRefundInNewGroup();

        assertEquals(List.of("refund"), broker.drainTasks());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void joinAfterTheEndOfTheReplayAndARecovery(boolean isEndLostInCatalog) {
        List<WriteOperation> snapshot = broker.takeSnapshot();
        broker.call("end_replay {}");
        broker.restoreShards(
                isEndLostInCatalog ? snapshot : broker.takeSnapshot(), shard -> shard == Context.CATALOG_SHARD);
        scheduleRefundInNewGroup();

        assertEquals(List.of("refund"), broker.drainTasks());
    }

    @Test
    void awaitTheReplayOfALaterRestoreAfterARecovery() {
        broker.call("end_replay {}");
        backUpAndRestore();
        broker.restoreShards(broker.takeSnapshot(), shard -> shard == Context.CATALOG_SHARD);
        scheduleRefundInNewGroup();
        broker.advanceMillis(3_000);

        assertEquals(TaskState.SCHEDULED, broker.getTask("refunds", "refund").getState());
    }

    @Test
    void treatsTheQueueNameAndLabelOfAnEarlierReleaseLikeAnyOther() {
        var response = broker.call(
                "create_queue {queue: 'fenceq.end-of-replay' ordering_group: 'other' labels {key: 'fenceq:end-of-replay'}}");
        scheduleRefundInNewGroup();

        assertEquals(1, response.getCreateQueue().getLabelsCount());
        assertEquals(List.of(), broker.drainTasks());
    }

    @Test
    void joinIfOnlyThePartitionsHaveKeptTheLastResume() {
        broker.call("create_queue {queue: 'other' ordering_group: 'other'}");
        backUpAndRestore();
        scheduleRefundInNewGroup();
        List<WriteOperation> snapshot = broker.takeSnapshot();
        setPaused("other", false);
        broker.restoreShards(snapshot, shard -> shard == Context.CATALOG_SHARD);
        broker.advanceMillis(1_100);

        assertEquals(List.of("refund"), broker.drainTasks());
    }

    @Test
    void joinOnceTheReplayHasEndedInEachQueue() {
        setPaused("fees", false);
        setPaused("payouts", true);
        backUpAndRestore();
        scheduleRefundInNewGroup();

        assertTrue(endReplay("queue: 'payouts'"));
        assertFalse(endReplay("queue: 'fees'"));
        broker.advanceMillis(1_100);
        assertEquals(List.of("refund"), broker.drainTasks());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsALaterPauseIfTheEndOfTheReplayIsRepeated(boolean isCreatedAgain) {
        String ending = "queue: 'fees' backup_queue_id: 2 backup_version: 1";
        assertFalse(endReplay(ending));
        if (isCreatedAgain) {
            setPaused("payouts", false);
            broker.drainTasks();
            broker.call("delete_queue {queue: 'fees'}");
            broker.createQueue("fees", "paused: true");
        } else {
            setPaused("fees", true);
        }

        assertTrue(endReplay(ending));
    }

    @Test
    void givesEachQueueItsRestoredSettingDespiteTheFileOfAnotherBackup() {
        setPaused("fees", false);
        setPaused("payouts", true);
        backUpAndRestore();

        assertTrue(endReplay("queue: 'payouts' paused: false backup_queue_id: 1 backup_version: 1"));
        assertFalse(endReplay("queue: 'fees' paused: true"));
    }

    @Test
    void endsOnlyThePausesOfEarlierRestoresWithTheFileOfAnEarlierBackup() {
        setPaused("payouts", true);
        backUpAndRestore();
        backUpAndRestore();

        assertTrue(endReplay("queue: 'payouts' paused: false"));
        assertFalse(endReplay("queue: 'fees' paused: false"));
    }

    @Test
    void resumesAQueueThatAnEarlierReleaseRestoredOnlyAtTheVersionOfTheBackup() {
        broker.restartWithWrites(broker.convertSnapshot((key, value) -> key[0] != RowKeys.QUEUE_NAME
                ? value
                : RowValues.parseValue(QueueDescriptor.parser(), value).toBuilder()
                        .clearAwaitsReplay()
                        .clearWasPausedInBackup()
                        .build()
                        .toByteArray()));
        String ending = "queue: 'fees' backup_queue_id: 2 backup_version: 1";

        assertTrue(endReplay("queue: 'fees'"));
        assertFalse(endReplay(ending));
        setPaused("fees", true);
        assertTrue(endReplay(ending));
    }

    /** Returns whether the queue is paused afterwards. */
    private boolean endReplay(String fields) {
        return broker.call("end_replay {" + fields + "}").getEndReplay().getPaused();
    }

    private void cancelRestoredTasks() {
        cancelTasks("payouts", "1", "3", "5");
        cancelTasks("fees", "2", "4", "6");
    }

    private void deleteRestoredQueues() {
        cancelRestoredTasks();
        for (String queue : List.of("payouts", "fees")) broker.call("delete_queue {queue: '" + queue + "'}");
    }

    private void scheduleRefundInNewGroup() {
        broker.call("create_queue {queue: 'refunds' ordering_group: 'refunds'}");
        scheduleTask("refunds", "refund", -1);
        broker.advanceMillis(1);
    }

    private void resumeInCatalogAsEarlierRelease(String... queues) {
        setPausedInCatalogAsEarlierRelease(false, queues);
    }

    /** Release 0.4.0 keeps awaits_replay and awaited_queue_count. */
    private void setPausedInCatalogAsEarlierRelease(boolean isPaused, String... queues) {
        broker.restartWithWrites(broker.convertSnapshot((key, value) -> {
            if (key[0] != RowKeys.QUEUE_NAME) return value;
            QueueDescriptor.Builder queue = RowValues.parseValue(QueueDescriptor.parser(), value).toBuilder();
            if (List.of(queues).contains(queue.getName()))
                queue.getSettingsBuilder().setPaused(isPaused);
            return queue.build().toByteArray();
        }));
    }

    private void cancelTasks(String queue, String... taskKeys) {
        for (String taskKey : taskKeys) {
            broker.call("repair_task {queue: '" + queue + "' task_key: '" + taskKey
                    + "' action: CANCEL successors: RELEASE_SUCCESSORS expected_state: SCHEDULED}");
        }
    }

    private void setPaused(String queue, boolean isPaused) {
        broker.call("update_queue {queue: '" + queue + "' settings {paused: " + isPaused + "}}");
        broker.advanceMillis(1);
    }

    private void scheduleTask(String queue, String taskKey, int seconds) {
        broker.call(
                "enqueue_task {queue: '%s' ordering_key: 'a' task_key: '%s' payload: 'payload of %s' schedule_at: %d}"
                        .formatted(queue, taskKey, taskKey, broker.getWallMillis() + 1_000L * seconds));
    }
}
