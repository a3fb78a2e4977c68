package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.core.common.Context;
import io.fenceq.core.common.Receipt;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.format.RowValues;
import io.fenceq.core.proto.FormatRecord;
import io.fenceq.core.proto.ShardRequest;
import io.fenceq.protocol.v1.DeleteQueueRequest;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.protocol.v1.TaskStatus;
import io.fenceq.store.DataLossMarker;
import io.fenceq.store.Mutations;
import io.fenceq.store.WriteOperation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Shards that return to an earlier state, as after a restore or a recovery. */
class DataLossTest {
    private static final String STEP_KEY = "fenceq:captures/step-2/charges/charge";
    private static final IntPredicate CATALOG = List.of(Context.CATALOG_SHARD)::contains;
    private static final IntPredicate PARTITIONS = CATALOG.negate();
    private static final IntPredicate ALL_SHARDS = CATALOG.or(PARTITIONS);

    private final SingleBroker broker = new SingleBroker();

    @BeforeEach
    void occupyCatalogShard() {
        broker.call("create_queue {queue: 'first' ordering_group: 'first'}");
    }

    @Test
    void keepsChangesThatOnlyTheCatalogLostAndAppliesLaterOnes() {
        broker.createQueue("charges", "");
        broker.enqueueTasks("charges", "account", "charge");
        List<WriteOperation> snapshot = broker.takeSnapshot();
        updateQueue("charges", "max_attempts: 8");
        updateQueue("charges", "max_attempts: 9");
        broker.restoreShards(snapshot, CATALOG);

        assertEquals(
                9,
                broker.call("get_queue {queue: 'charges'}")
                        .getGetQueue()
                        .getSettings()
                        .getMaxAttempts());
        updateQueue("charges", "paused: true");
        assertEquals(List.of(), broker.leaseTasks());
        updateQueue("charges", "paused: false");
        assertEquals(List.of("charge"), broker.drainTasks());
    }

    @Test
    void keepsAPauseThatOnlyThePartitionLost() {
        broker.createQueue("charges", "");
        broker.enqueueTasks("charges", "account", "charge");
        List<WriteOperation> snapshot = broker.takeSnapshot();
        updateQueue("charges", "paused: true");
        broker.restoreShards(snapshot, PARTITIONS);

        assertEquals(List.of(), broker.leaseTasks());
    }

    @Test
    void keepsTheTasksAndOrderOfAQueueWhoseCreationTheCatalogLost() {
        List<WriteOperation> snapshot = broker.takeSnapshot();
        broker.createQueue("charges", "");
        broker.enqueueTasks("charges", "account", "charge");
        broker.restoreShards(snapshot, CATALOG);

        assertEquals(TaskState.READY, broker.getTask("charges", "charge").getState());
        broker.createQueue("refunds", "");
        broker.enqueueTasks("refunds", "account", "refund");
        broker.completeTask(broker.leaseTask("charge"));
        broker.completeTask(broker.leaseTask("refund"));
        deleteQueue("charges");
        deleteQueue("refunds");
        // The group's row counted both queues, so it is gone.
        broker.call("create_queue {queue: 'charges' ordering_group: 'payments' partition_count: 2}");
    }

    @Test
    void keepsADeletionThatOnlyTheCatalogLost() {
        broker.createQueue("charges", "");
        broker.enqueueTasks("charges", "account", "charge");
        List<WriteOperation> snapshot = broker.takeSnapshot();
        broker.drainTasks();
        deleteQueue("charges");
        broker.restoreShards(snapshot, CATALOG);

        broker.assertFails(ErrorCode.QUEUE_NOT_FOUND, "get_queue {queue: 'charges'}");
        broker.createQueue("charges", "");
        broker.enqueueTasks("charges", "account", "charge");
        assertEquals(List.of("charge"), broker.drainTasks());
    }

    @Test
    void releasesTheKeysThatTasksOfADeletedQueueHoldInAnyState() {
        broker.createQueue("charges", "");
        broker.createQueue("refunds", "");
        broker.enqueueTasks("charges", "leased", "leased");
        LeasedTask leased = broker.leaseTask("leased");
        broker.enqueueTasks("charges", "blocked", "blocked");
        broker.failTask(broker.leaseTask("blocked"), "permanent: true");
        broker.enqueueTasks("charges", "delayed", "delayed");
        broker.failTask(broker.leaseTask("delayed"), "retry_delay_millis: 60000");
        broker.enqueueTasks("charges", "ready", "ready", "waiting-1", "waiting-2", "waiting-3");
        List<String> accounts = List.of("blocked", "delayed", "leased", "ready");
        for (String account : accounts) broker.enqueueTasks("refunds", account, "refund-" + account);
        List<WriteOperation> snapshot = broker.takeSnapshot();
        broker.completeTask(leased);
        for (String taskKey : List.of("blocked", "delayed"))
            broker.call("repair_task {queue: 'charges' task_key: '" + taskKey + "' action: RETRY}");
        broker.drainTasks();
        deleteQueue("charges");
        broker.createQueue("charges", "");
        broker.restoreShards(snapshot, PARTITIONS);

        assertEquals(
                accounts.stream().map(account -> "refund-" + account).toList(),
                broker.drainTasks().stream().sorted().toList());
    }

    @Test
    void refusesToRetryAScheduledTaskThatNeverRan() {
        broker.createQueue("charges", "");
        broker.call("enqueue_task {queue: 'charges' task_key: 'tomorrow' payload: 'x' delay_millis: 86400000}");
        broker.restoreShards(broker.takeSnapshot(), ALL_SHARDS);

        assertEquals(0, broker.getTask("charges", "tomorrow").getAttempt());
        broker.assertFails(
                ErrorCode.TASK_STATE_CONFLICT, "repair_task {queue: 'charges' task_key: 'tomorrow' action: RETRY}");
    }

    @Test
    void rejectsAReceiptThatALostAttemptSuperseded() {
        broker.createQueue("charges", "");
        broker.enqueueTasks("charges", "account", "charge");
        LeasedTask first = broker.leaseTask("charge");
        List<WriteOperation> snapshot = broker.takeSnapshot();
        broker.call("release_task {receipt: '" + first.getReceipt() + "'}");
        LeasedTask second = broker.leaseTask("charge");
        broker.restoreShards(snapshot, ALL_SHARDS);
        broker.restart();

        for (LeasedTask task : List.of(first, second))
            broker.assertFails(ErrorCode.STALE_ATTEMPT, "extend_lease {receipt: '" + task.getReceipt() + "'}");
        broker.advanceMillis(first.getLeaseMillis() + 10);
        assertTrue(broker.leaseTask("charge").getAttempt() > second.getAttempt());
    }

    @Test
    void refusesAReceiptOfAnotherHistoryWhoseEpochIsAboveThatOfTheRestore() {
        broker.createQueue("charges", "");
        broker.enqueueTasks("charges", "account", "charge");
        broker.restoreShards(broker.takeSnapshot(), ALL_SHARDS);
        Receipt receipt = Receipt.parse(broker.leaseTask("charge").getReceipt());

        for (long historyId : List.of(DataLossMarker.NO_HISTORY_ID, receipt.historyId() + 1)) {
            for (long epoch : List.of(receipt.tenureEpoch(), receipt.tenureEpoch() + 1)) {
                var other = new Receipt(
                        receipt.shard(),
                        epoch,
                        receipt.taskRow(),
                        receipt.taskId(),
                        receipt.attempt(),
                        receipt.secret(),
                        historyId);
                broker.assertFails(ErrorCode.STALE_ATTEMPT, "complete_task {receipt: '" + other.format() + "'}");
            }
        }
        broker.call("complete_task {receipt: '" + receipt.format() + "'}");
    }

    @Test
    void repeatsNoAttemptOfAFastRetryingTaskWhicheverSnapshotIsRestored() {
        broker.createQueue("charges", "");
        broker.enqueueTasks("charges", "account", "charge");
        List<WriteOperation> original = broker.takeSnapshot();
        broker.restoreShards(original, ALL_SHARDS);
        int attempt = releaseAttempts(0, 50, 2);
        List<WriteOperation> restored = broker.takeSnapshot();

        for (List<WriteOperation> snapshot : List.of(restored, restored, original)) {
            broker.restoreShards(snapshot, ALL_SHARDS);
            attempt = releaseAttempts(attempt, 50, 2);
        }
        LeasedTask last = broker.leaseTask("charge");
        assertEquals(51, last.getAttempt() - last.getSkippedAttemptCount());
        broker.enqueueTasks("charges", "other", "new");
        assertEquals(1, broker.leaseTask("new").getAttempt());
    }

    @Test
    void delaysAnOldTaskWhoseAttemptsWouldPassThoseOfTheNextRestore() {
        broker.createQueue("charges", "");
        broker.enqueueTasks("charges", "account", "charge");
        List<WriteOperation> snapshot = broker.takeSnapshot();
        broker.stepWallClock(Duration.ofDays(30).toMillis());
        broker.restoreShards(snapshot, ALL_SHARDS);

        int attempt = releaseAttempts(0, 1, 2);
        assertEquals(TaskState.DELAYED, broker.getTask("charges", "charge").getState());
        broker.advanceMillis(1_010);
        attempt = releaseAttempts(attempt, 5, 1_010);
        broker.restoreShards(snapshot, ALL_SHARDS);
        assertTrue(broker.leaseTask("charge").getAttempt() > attempt);
    }

    @Test
    void repeatsNoAttemptOfARedrivenTask() {
        broker.createQueue("charges", "dead_letter: true");
        broker.enqueueTasks("charges", "account", "charge");
        broker.failTask(broker.leaseTask("charge"), "permanent: true");
        List<WriteOperation> snapshot = broker.takeSnapshot();
        String redrive = "repair_task {queue: 'charges' task_key: 'charge' action: REDRIVE}";
        broker.call(redrive);
        int lostAttempt = broker.leaseTask("charge").getAttempt();
        broker.restoreShards(snapshot, ALL_SHARDS);

        broker.call(redrive);
        assertTrue(broker.leaseTask("charge").getAttempt() > lostAttempt);
    }

    @Test
    void resumesAtTheStoredStepAndRunsAScheduledTaskWhoseTimeHasPassed() {
        List<WriteOperation> snapshot = takeSnapshotWithStepAndScheduledTask();
        LeasedTask lost = broker.leaseTask(STEP_KEY);
        broker.stepWallClock(60_000);
        broker.restoreShards(snapshot, ALL_SHARDS);
        broker.advanceMillis(1_000);

        LeasedTask repeated = broker.leaseTask(STEP_KEY);
        assertTrue(repeated.getAttempt() > lost.getAttempt());
        assertEquals(
                List.of(lost.getIdempotencyKey(), lost.getPayload()),
                List.of(repeated.getIdempotencyKey(), repeated.getPayload()));
        broker.completeTask(repeated);
        assertEquals(List.of("later", "payout"), broker.drainTasks());
    }

    @Test
    void cancelsTheContinuedAndScheduledTasksOfADeletedQueue() {
        List<WriteOperation> snapshot = takeSnapshotWithStepAndScheduledTask();
        broker.call("repair_task {queue: 'charges' task_key: 'payout' action: RUN_NOW}");
        broker.completeTask(broker.leaseTask(STEP_KEY));
        assertEquals(List.of("later", "payout"), broker.drainTasks());
        deleteQueue("charges");
        broker.restoreShards(snapshot, PARTITIONS);

        broker.advanceMillis(60_000);
        assertEquals(List.of("later"), broker.drainTasks());
    }

    @Test
    void blocksATaskWhoseStepWasInADeletedQueue() {
        List<WriteOperation> snapshot = takeSnapshotWithStepAndScheduledTask();
        broker.call("repair_task {queue: 'captures' task_key: 'later' action: CANCEL successors: RELEASE_SUCCESSORS}");
        broker.call("complete_task {receipt: '" + broker.leaseTask(STEP_KEY).getReceipt()
                + "' next_step {queue: 'charges' payload: 'step 3'}}");
        deleteQueue("captures");
        broker.restoreShards(snapshot, PARTITIONS);
        broker.enqueueTasks("charges", "account", "refund");

        assertEquals(List.of(), broker.drainTasks());
        TaskStatus task = broker.getTask("charges", "charge");
        assertEquals(TaskState.BLOCKED, task.getState());
        String repair = "repair_task {queue: 'charges' task_key: '" + task.getTaskKey() + "' action: ";
        broker.assertFails(ErrorCode.TASK_STATE_CONFLICT, repair + "RETRY}");
        broker.call(repair + "CANCEL successors: RELEASE_SUCCESSORS}");
        assertEquals(List.of("refund"), broker.drainTasks());
    }

    @Test
    void keepsADeadLetterWhoseStepWasInADeletedQueue() {
        deadLetterStep();
        loseCancellationsAndKeepDeletion();

        TaskStatus task = broker.getTask("charges", "charge");
        assertEquals(TaskState.DEAD_LETTERED, task.getState());
        cancelStep("charges", task.getTaskKey());
        assertEquals(List.of("refund"), broker.drainTasks());
    }

    @Test
    void blocksARedrivenStepOfADeletedQueueAfterItsPredecessor() {
        deadLetterStep();
        broker.call("repair_task {queue: 'captures' task_key: '" + STEP_KEY + "' action: REDRIVE}");
        loseCancellationsAndKeepDeletion();

        assertEquals(List.of("refund"), broker.drainTasks());
        assertEquals(TaskState.BLOCKED, broker.getTask("charges", "charge").getState());
    }

    private void deadLetterStep() {
        broker.createQueue("charges", "");
        broker.createQueue("captures", "dead_letter: true");
        broker.enqueueTasks("charges", "account", "charge", "refund");
        broker.call("complete_task {receipt: '" + broker.leaseTask("charge").getReceipt()
                + "' next_step {queue: 'captures' payload: 'capture'}}");
        broker.call("fail_task {receipt: '" + broker.leaseTask(STEP_KEY).getReceipt() + "' permanent: true}");
    }

    private void loseCancellationsAndKeepDeletion() {
        List<WriteOperation> snapshot = broker.takeSnapshot();
        cancelStep("captures", STEP_KEY);
        deleteQueue("captures");
        broker.restoreShards(snapshot, PARTITIONS);
    }

    private void cancelStep(String queue, String taskKey) {
        broker.call("repair_task {queue: '%s' task_key: '%s' action: CANCEL successors: RELEASE_SUCCESSORS}"
                .formatted(queue, taskKey));
    }

    @Test
    void keepsTheLabelsOfAQueueWhoseChangeTheCatalogLost() {
        broker.createQueue("charges", "");
        broker.call("update_queue {queue: 'charges' labels {key: 'team' value: 'billing'}}");
        List<WriteOperation> snapshot = broker.takeSnapshot();
        broker.call("update_queue {queue: 'charges' settings {paused: true}}");
        broker.restoreShards(snapshot, CATALOG);

        assertEquals(
                Map.of("team", "billing"),
                broker.call("get_queue {queue: 'charges'}").getGetQueue().getLabelsMap());
    }

    @Test
    void keepsTheLabelsOfAQueueWhoseCreationTheCatalogLost() {
        broker.createQueue("charges", "");
        List<WriteOperation> snapshot = broker.takeSnapshot();
        broker.createQueue("refunds", "");
        broker.call("update_queue {queue: 'refunds' labels {key: 'team' value: 'billing'}}");
        broker.restoreShards(snapshot, CATALOG);

        assertEquals(Map.of("team", "billing"), getLabels("refunds"));
    }

    @Test
    void keepsTheLabelsOfAQueueWhoseCreationByAnEarlierReleaseTheCatalogLost() {
        broker.createQueue("charges", "");
        List<WriteOperation> snapshot = broker.takeSnapshot();
        // The labeled queue is not on the migration's first page.
        for (int index = 0; index < 40; index++) broker.createQueue("queue-" + index, "");
        createLabeledQueue();
        // Release 0.4.0 writes no copy of the labels. An empty row has the same effect.
        broker.restartWithWrites(broker.convertSnapshot((key, value) -> switch (key[0]) {
            case RowKeys.LABELS -> new byte[0];
            case RowKeys.FORMAT ->
                key.length > 1
                        ? value
                        : RowValues.parseValue(FormatRecord.parser(), value).toBuilder()
                                .clearAreLabelsCopied()
                                .build()
                                .toByteArray();
            default -> value;
        }));
        broker.advanceMillis(60_000);
        broker.restoreShards(snapshot, CATALOG);

        assertEquals(Map.of("team", "billing"), getLabels("refunds"));
    }

    @Test
    void keepsTheRemovalOfALabelThatOnlyTheCatalogLost() {
        createLabeledQueue();
        List<WriteOperation> snapshot = broker.takeSnapshot();
        broker.call("update_queue {queue: 'refunds' removed_labels: 'team'}");
        broker.restoreShards(snapshot, CATALOG);

        assertEquals(Map.of(), getLabels("refunds"));
    }

    @Test
    void keepsALabelThatThePartitionsAndThenTheCatalogLost() {
        createLabeledQueue();
        List<WriteOperation> snapshot = broker.takeSnapshot();
        broker.call("update_queue {queue: 'refunds' labels {key: 'team' value: 'risk'}}");
        broker.restoreShards(snapshot, PARTITIONS);
        broker.advanceMillis(1_000);
        broker.restoreShards(snapshot, CATALOG);

        assertEquals(Map.of("team", "risk"), getLabels("refunds"));
    }

    @Test
    void writesOneCopyOfTheLabelsBeforeTheOtherPartitionsOfAStoreGroupAndDeletesIt() {
        createLabeledQueue();
        getLabels("refunds");
        deleteQueue("refunds");
        List<String> changes = new ArrayList<>();
        var recorder = new Mutations.Visitor() {
            @Override
            public void put(byte[] key, byte[] value, long expiresAtMillis) {
                if (key[0] == RowKeys.LABELS) changes.add("labels");
                if (Arrays.equals(key, RowKeys.forPartition(2, RowKeys.DESCRIPTOR_SUFFIX))) changes.add("descriptor");
            }

            @Override
            public void delete(byte[] key) {
                if (key[0] == RowKeys.LABELS) changes.add("deletion");
            }
        };
        for (WriteOperation write : broker.takeSnapshot()) {
            if (write instanceof WriteOperation.Commit commit)
                commit.mutations().forEach(recorder);
        }

        // The creation leaves the second partition lazy. The start of the deletion changes both.
        assertEquals(
                List.of("labels", "descriptor", "labels", "descriptor", "descriptor", "deletion", "deletion"), changes);
    }

    private void createLabeledQueue() {
        broker.call(
                "create_queue {queue: 'refunds' ordering_group: 'refunds' partition_count: 2 labels {key: 'team' value: 'billing'}}");
    }

    private Map<String, String> getLabels(String queue) {
        return broker.call("get_queue {queue: '" + queue + "'}").getGetQueue().getLabelsMap();
    }

    @Test
    void abandonsADeletionThatWasUndecidedAtTheLoss() {
        broker.createQueue("charges", "");
        long queueId = broker.call("get_queue {queue: 'charges'}").getGetQueue().getQueueId();
        broker.callOwner(ShardRequest.newBuilder()
                .addQueueIds(queueId)
                .setRequest(Request.newBuilder()
                        .setDeleteQueue(DeleteQueueRequest.newBuilder().setQueue("charges"))));
        broker.restoreShards(broker.takeSnapshot(), ALL_SHARDS);

        broker.call("get_queue {queue: 'charges'}");
        broker.enqueueTasks("charges", "account", "charge");
        assertEquals(List.of("charge"), broker.drainTasks());
    }

    private List<WriteOperation> takeSnapshotWithStepAndScheduledTask() {
        broker.createQueue("charges", "");
        broker.createQueue("captures", "");
        broker.enqueueTasks("charges", "account", "charge");
        broker.enqueueTasks("captures", "account", "later");
        broker.call(
                "enqueue_task {queue: 'charges' ordering_key: 'account' task_key: 'payout' payload: 'payload of payout'"
                        + " schedule_at: " + (broker.getWallMillis() + 60_000) + "}");
        broker.call("complete_task {receipt: '" + broker.leaseTask("charge").getReceipt()
                + "' next_step {queue: 'captures' payload: 'capture'}}");
        return broker.takeSnapshot();
    }

    /** Checks that each attempt is above the previous one, and returns the last. */
    private int releaseAttempts(int previousAttempt, int attemptCount, long intervalMillis) {
        int lastAttempt = previousAttempt;
        for (int i = 0; i < attemptCount; i++) {
            LeasedTask task = broker.leaseTask("charge");
            assertTrue(task.getAttempt() > lastAttempt, task.getAttempt() + " follows " + lastAttempt);
            lastAttempt = task.getAttempt();
            broker.call("release_task {receipt: '" + task.getReceipt() + "'}");
            broker.advanceMillis(intervalMillis);
        }
        return lastAttempt;
    }

    private void updateQueue(String queue, String settings) {
        broker.call("update_queue {queue: '" + queue + "' settings {" + settings + "}}");
    }

    private void deleteQueue(String queue) {
        broker.call("delete_queue {queue: '" + queue + "'}");
    }
}
