package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import io.fenceq.core.access.Action;
import io.fenceq.core.access.Principal;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.metrics.CoreMetrics.Counter;
import io.fenceq.core.monitoring.HotPartition;
import io.fenceq.protocol.Partitioning;
import io.fenceq.protocol.v1.EnqueueResult;
import io.fenceq.protocol.v1.EnqueueTaskResponse;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.OrderingKeyMatch;
import io.fenceq.protocol.v1.RepairTasksResponse;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.testing.KnownIssue;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SplitTest {
    private static final int PARTITION_COUNT = 8;

    private SingleBroker broker = SingleBroker.createWithTwoGateways();

    @Test
    void groupUpdateNeedsATokenForAllQueuesOfTheGroup() {
        broker.createQueue("charges", "");
        broker.createQueue("refunds", "");
        String feedUpdate = "update_group {group: 'payments' event_retention_millis: 60000}";
        for (List<String> selectors : List.of(List.of("payments"), List.of("payments", "charges", "char*"))) {
            broker.setPrincipal(new Principal("operator", "ID", Set.of(Action.ADMINISTER), selectors));
            broker.assertFails(ErrorCode.PERMISSION_DENIED, createSplit(2));
            assertEquals(
                    "token operator does not cover all queues of orderingGroup=payments",
                    broker.assertFails(ErrorCode.PERMISSION_DENIED, feedUpdate));
            var group = broker.call("get_group {group: 'payments'}").getGetGroup();
            assertEquals(1, group.getPartitionCount());
            assertEquals(0, group.getEventRetentionMillis());
        }
        broker.setPrincipal(
                new Principal("operator", "ID", Set.of(Action.ADMINISTER), List.of("payments", "charges", "ref*")));
        splitGroup(2);
        assertEquals(60_000, broker.call(feedUpdate).getUpdateGroup().getEventRetentionMillis());
    }

    @Test
    void splitGroupsOfAShardShareOneSummary() {
        int groupCount = 3 * SingleBroker.SHARD_COUNT;
        for (int group = 0; group < groupCount; group++) {
            broker.call("create_queue {queue: 'queue-%d' ordering_group: 'group-%d'}".formatted(group, group));
            broker.call("update_group {group: 'group-%d' partition_count: %d}".formatted(group, PARTITION_COUNT));
        }
        long previousReferralCount = 0;
        for (int round = 0; round < 20; round++) {
            previousReferralCount = countReferrals();
            for (int group = 0; group < groupCount; group++)
                broker.enqueueTasks("queue-" + group, findKey(3), "t" + round);
            broker.drainTasks();
            broker.advanceMillis(300);
        }

        assertTrue(countReferrals() - previousReferralCount <= groupCount / 4);
        Set<ByteString> summaryKeys = new HashSet<>();
        broker.convertSnapshot((key, value) -> {
            if (key[0] == RowKeys.KEY_SUMMARY) summaryKeys.add(ByteString.copyFrom(key));
            return value;
        });
        assertEquals(1, summaryKeys.size());
    }

    @Test
    void acceptsOnlyMultiplesUpToTheShardCount() {
        broker.createQueue("charges", "");
        splitGroup(2);
        assertEquals(
                "partitionCount=3 must be a multiple of 2, the partition count of group=payments",
                broker.assertFails(ErrorCode.QUEUE_CONFLICT, createSplit(3)));
        broker.assertFails(ErrorCode.QUEUE_CONFLICT, createSplit(1));
        broker.assertFails(ErrorCode.INVALID_ARGUMENT, createSplit(0));
        broker.assertFails(ErrorCode.INVALID_ARGUMENT, createSplit(2 * SingleBroker.SHARD_COUNT));
        splitGroup(2);
        assertEquals(
                2, broker.call("list_queues {}").getListQueues().getQueues(0).getPartitionCount());
        splitGroup(4);
        assertEquals(
                4, broker.call("get_queue {queue: 'charges'}").getGetQueue().getPartitionsCount());
        splitGroup(8);
        assertEquals(
                8,
                broker.call("get_queue {queue: 'charges' omit_partitions: true}")
                        .getGetQueue()
                        .getPartitionCount());
    }

    @Test
    void acceptsADeclarationWithAnEarlierPartitionCount() {
        String declaration = "create_queue {queue: 'charges' ordering_group: 'payments' partition_count: 2}";
        broker.call(declaration);
        splitGroup(4);
        assertEquals(4, broker.call(declaration).getCreateQueue().getPartitionCount());
        broker.assertFails(ErrorCode.QUEUE_CONFLICT, declaration.replace('2', '3'));
    }

    @Test
    void movesAKeyOnceItIsIdleAndRaisesItsTaskIds() {
        String key = findKey(5);
        broker.createQueue("charges", "");
        for (int count = 0; count < 20; count++) broker.restart();
        enqueueTask(key, "first", "");
        splitGroup(PARTITION_COUNT);
        EnqueueTaskResponse second = enqueueTask(key, "second", "");
        assertEquals(0, second.getPartition());
        assertEquals(List.of("first", "second"), broker.drainTasks());

        EnqueueTaskResponse third = enqueueTask(key, "third", "");
        assertEquals(5, third.getPartition());
        assertTrue(third.getTaskId() > second.getTaskId());
        assertEquals(
                second.toBuilder()
                        .setDuplicate(true)
                        .setState(TaskState.COMPLETED)
                        .build(),
                enqueueTask(key, "second", ""));
        broker.assertFails(
                ErrorCode.TASK_KEY_CONFLICT, createEnqueue(key, "first", "").replace("payload of", "other"));
        assertEquals(
                0,
                broker.call("get_task {queue: 'charges' task_key: 'first' ordering_key: '" + key + "'}")
                        .getGetTask()
                        .getPartition());
    }

    @Test
    void correctsAGatewayWhoseRouteIsFromBeforeTheSplit() {
        String key = findKey(3);
        broker.createQueue("charges", "");
        broker.enqueueTasks("charges", key, "first");
        broker.drainTasks();
        broker.runOnOtherGateway(() -> {
            splitGroup(PARTITION_COUNT);
            assertEquals(3, enqueueTask(key, "second", "").getPartition());
        });
        assertTrue(enqueueTask(key, "second", "").getDuplicate());
    }

    @Test
    void decidesABatchWhoseDuplicatesAreInSeveralAncestors() {
        String key = findKey(7);
        broker.createQueue("charges", "");
        for (int partitionCount : List.of(2, 4, 8)) {
            enqueueTask(key, "before" + partitionCount, "");
            broker.drainTasks();
            splitGroup(partitionCount);
        }
        List<EnqueueResult> results = enqueueBatch(key, "before2", "before4", "before8", "new");
        assertEquals(
                List.of(0, 1, 3, 7),
                results.stream().map(result -> result.getTask().getPartition()).toList());
        assertEquals(List.of("new"), broker.drainTasks());

        for (int pageSize = 1; pageSize <= 5; pageSize++)
            assertEquals(List.of("new", "before8", "before4", "before2"), listHistory(key, pageSize));
    }

    @Test
    void keepsTheKeysOfScheduledTasksDeadLettersAndPauses() {
        broker.createQueue("charges", "dead_letter: true");
        enqueueTask(findKey(1), "failed", "");
        broker.failTask(broker.leaseTask("failed"), "permanent: true");
        enqueueTask(findKey(2), "scheduled", "schedule_at: " + (broker.getWallMillis() + 60_000));
        setPaused(findKey(3), true);
        splitGroup(PARTITION_COUNT);
        broker.advanceMillis(10);
        broker.restart();
        for (int partition = 1; partition <= 3; partition++)
            assertEquals(
                    0, enqueueTask(findKey(partition), "kept" + partition, "").getPartition());
        assertEquals(List.of("kept1", "kept2"), broker.drainTasks());

        broker.call(
                "repair_task {queue: 'charges' task_key: 'failed' action: REDRIVE ordering_key: '" + findKey(1) + "'}");
        broker.advanceMillis(61_000);
        setPaused(findKey(3), false);
        assertEquals(Set.of("failed", "scheduled", "kept3"), Set.copyOf(broker.drainTasks()));
        for (int partition = 1; partition <= 3; partition++)
            assertEquals(
                    partition,
                    enqueueTask(findKey(partition), "moved" + partition, "").getPartition());
    }

    @Test
    void passesOnTheKeysOfTheFirstSplitWhileItReservesThoseOfTheSecond() {
        broker = SingleBroker.createWithoutFilters();
        broker.createQueue("charges", "");
        enqueueTask(findKey(2), "scheduled", "schedule_at: " + (broker.getWallMillis() + 60_000));
        splitGroup(2);
        broker.advanceMillis(10);
        assertEquals(1, enqueueTask(findKey(1), "first", "").getPartition());
        broker.drainTasks();
        broker.holdNextScan();
        splitGroup(4);

        assertEquals(1, enqueueTask(findKey(1), "second", "").getPartition());
        assertEquals(0, enqueueTask(findKey(6), "unreleased", "").getPartition());
        broker.releaseScan();
        broker.drainTasks();
        assertEquals(2, enqueueTask(findKey(6), "released", "").getPartition());
    }

    @Test
    void endsTheWaitOfAFeedReaderAtAnEventOfANewPartition() {
        broker.createQueue("charges", "");
        broker.call("update_group {group: 'payments' event_retention_millis: 600000}");
        List<Response> pages = broker.submit("list_events {group: 'payments' wait_millis: 20000}");
        broker.advanceMillis(10);
        splitGroup(PARTITION_COUNT);
        enqueueTask(findKey(5), "first", "");
        broker.advanceMillis(10);
        assertEquals(5, pages.get(0).getListEvents().getEvents(0).getPartition());
    }

    @Test
    void namesThePartitionWithMostOfAnOwnersEnqueues() {
        broker.createQueue("charges", "");
        broker.call("create_queue {queue: 'emails' ordering_group: 'emails'}");
        broker.enqueueTasks("emails", "account", "first");
        broker.enqueueTasks("charges", "account", "first", "second", "third");
        assertEquals(
                new HotPartition("payments", 1, 0.375),
                broker.getCore().getOwners().get(0).owner.takeHotPartition(0.5));
    }

    @Test
    void narrowsDeduplicationOnlyOnRequestAndKeepsOpenWindows() {
        String key = findKey(6);
        String deduplication = "deduplication {id: 'order-7' window_millis: 60000}";
        broker.createQueue("charges", "");
        long originalId = enqueueTask(key, "original", deduplication).getTaskId();
        broker.drainTasks();
        broker.assertFails(ErrorCode.QUEUE_CONFLICT, createSplit(PARTITION_COUNT));
        broker.call(createSplit(PARTITION_COUNT).replace("}", " narrow_deduplication: true}"));
        loadFilters();

        EnqueueTaskResponse discarded = enqueueTask(key, "repeat", deduplication);
        assertEquals(List.of(originalId, 0), List.of(discarded.getTaskId(), discarded.getPartition()));
        broker.advanceMillis(61_000);
        assertEquals(discarded, enqueueTask(key, "repeat", deduplication));
        assertFalse(enqueueTask(key, "later", deduplication).getDuplicate());
    }

    @Test
    void assumesThatAGroupOfAnEarlierReleaseHasOpenWindows() {
        broker.createQueue("charges", "");
        broker.restartWithWrites(broker.convertSnapshot(EarlierRelease::convertValue));
        broker.assertFails(ErrorCode.QUEUE_CONFLICT, createSplit(PARTITION_COUNT));
        broker.call(createSplit(PARTITION_COUNT).replace("}", " narrow_deduplication: true}"));
    }

    @Test
    void findsAPredecessorInAnAncestor() {
        String key = findKey(4);
        broker.createQueue("charges", "");
        enqueueTask(key, "first", "");
        broker.drainTasks();
        splitGroup(PARTITION_COUNT);
        loadFilters();
        broker.assertFails(ErrorCode.PREDECESSOR_MISSING, createEnqueue(key, "second", "after {task_key: 'absent'}"));
        assertEquals(4, enqueueTask(key, "second", "after {task_key: 'first'}").getPartition());
    }

    @Test
    void decidesNewKeysWithoutTheAncestorButFindsEachOfItsTaskKeys() {
        broker = SingleBroker.createWithPageRows(16);
        broker.createQueue("charges", "");
        for (int index = 0; index < 200; index++) enqueueTask("account-" + index, "old" + index, "");
        broker.drainTasks();
        splitGroup(PARTITION_COUNT);
        loadFilters();

        long referralCount = countReferrals();
        for (int index = 0; index < 200; index++)
            assertFalse(enqueueTask("account-" + index, "new" + index, "").getDuplicate());
        assertTrue(countReferrals() - referralCount < 10, "referrals: " + (countReferrals() - referralCount));
        for (int index = 0; index < 200; index++)
            assertTrue(enqueueTask("account-" + index, "old" + index, "").getDuplicate());
    }

    @Test
    void continuesATaskInAQueueThatHasNotAdoptedTheSplit() {
        broker.createQueue("charges", "");
        broker.createQueue("receipts", "");
        splitGroup(PARTITION_COUNT);
        enqueueTask(findKey(5), "first", "");
        broker.call("complete_task {receipt: '" + broker.leaseTask("first").getReceipt()
                + "' next_step {queue: 'receipts' payload: ''}}");
        assertEquals(5, broker.leaseTasks().get(0).getPartition());
    }

    @ParameterizedTest
    @ValueSource(strings = {"queue: 'receipts'", "prefix: 'rec'"})
    void findsAMovedKeyThroughAQueueThatHasNotAdoptedTheSplit(String limit) {
        broker.createQueue("charges", "");
        broker.createQueue("receipts", "");
        splitGroup(2);
        splitGroup(PARTITION_COUNT);
        String search = "search_tasks {text: '" + findKey(5) + "' " + limit + "}";
        assertEquals(0, broker.call(search).getSearchTasks().getOrderingKeysCount());

        assertEquals(5, enqueueTask(findKey(5), "first", "").getPartition());
        List<OrderingKeyMatch> expected = List.of(OrderingKeyMatch.newBuilder()
                .setOrderingGroup("payments")
                .setQueue("receipts")
                .build());
        assertEquals(expected, broker.call(search).getSearchTasks().getOrderingKeysList());
        broker.drainTasks();
        assertEquals(expected, broker.call(search).getSearchTasks().getOrderingKeysList());
    }

    @Test
    void repeatedPurgeSparesTheTasksOfLaterPartitions() {
        String purge =
                "repair_tasks {queue: 'charges' action: CANCEL successors: RELEASE_SUCCESSORS all_states: true request_id: 'purge-1'}";
        broker.createQueue("charges", "");
        broker.call(purge);
        splitGroup(PARTITION_COUNT);
        enqueueTask(findKey(1), "later", "");
        assertEquals(
                RepairTasksResponse.getDefaultInstance(), broker.call(purge).getRepairTasks());
    }

    /** The catalog and the group's first partition are in shard 0. */
    @ParameterizedTest
    @ValueSource(ints = {0b1, 0b11, 0b1111_1110, 0b1101_1111})
    void keepsASplitThatAnyShardHasKept(int lostShardBits) {
        broker.createQueue("charges", "");
        enqueueTask(findKey(5), "first", "");
        broker.drainTasks();
        List<WriteOperation> snapshot = broker.takeSnapshot();
        splitGroup(PARTITION_COUNT);
        enqueueTask(findKey(5), "second", "");
        broker.restoreShards(snapshot, shard -> (lostShardBits >> shard & 1) == 1);

        assertEquals(
                PARTITION_COUNT,
                broker.call("get_group {group: 'payments'}").getGetGroup().getPartitionCount());
        assertTrue(enqueueTask(findKey(5), "first", "").getDuplicate());
        assertEquals(5, enqueueTask(findKey(5), "second", "").getPartition());
        assertEquals(List.of("second"), broker.drainTasks());
    }

    @Test
    void keepsTheOrderOfTheTasksThatFollowOneWhichALossHasRevived() {
        String key = findKey(5);
        broker.createQueue("charges", "");
        enqueueTask(key, "first", "");
        List<WriteOperation> snapshot = broker.takeSnapshot();
        broker.drainTasks();
        splitGroup(PARTITION_COUNT);
        enqueueTask(key, "second", "");
        broker.restoreShards(snapshot, shard -> shard == 0);

        assertTrue(enqueueTask(key, "second", "").getDuplicate());
        assertEquals(5, enqueueTask(key, "third", "").getPartition());
        assertEquals(1, broker.leaseTasks().size(), "the key's concurrent leases");
        assertEquals(TaskState.CANCELLED, enqueueTask(key, "first", "").getState());
    }

    @Test
    void reportsNoCompletedTaskAsCancelledAfterALoss() {
        String key = findKey(5);
        broker.createQueue("charges", "");
        enqueueTask(key, "first", "");
        List<WriteOperation> snapshot = broker.takeSnapshot();
        broker.drainTasks();
        assertEquals(TaskState.COMPLETED, enqueueTask(key, "first", "").getState());
        splitGroup(PARTITION_COUNT);
        enqueueTask(key, "second", "");
        broker.restoreShards(snapshot, shard -> shard == 0);

        TaskState state = enqueueTask(key, "first", "").getState();

        KnownIssue.expectFailure(
                "the task is cancelled", () -> assertFalse(state == TaskState.CANCELLED, "the task is cancelled"));
    }

    @Test
    void findsARepeatInAMixedBatchAfterALossHasRevivedItsPredecessor() {
        String key = findKey(5);
        broker.createQueue("charges", "");
        enqueueTask(key, "first", "");
        List<WriteOperation> snapshot = broker.takeSnapshot();
        broker.drainTasks();
        splitGroup(PARTITION_COUNT);
        enqueueTask(key, "second", "");
        broker.drainTasks();
        broker.restoreShards(snapshot, shard -> shard == 0);

        assertEquals(
                List.of(true, false),
                enqueueBatch(key, "second", "third").stream()
                        .map(result -> result.getTask().getDuplicate())
                        .toList());
        assertEquals(List.of("third"), broker.drainTasks());
    }

    /** The key passes through partitions 0, 1 and 5, and only the last has an unfinished task or a pause. */
    @ParameterizedTest
    @ValueSource(strings = {"ready", "scheduled", "paused"})
    void cancelsEveryRevivedTaskOfAMovedKeyAndNoOther(String laterState) {
        broker = SingleBroker.createWithPageRows(2);
        String key = findKey(5);
        String schedule = "schedule_at: " + (broker.getWallMillis() + 60_000);
        broker.createQueue("charges", "dead_letter: true");
        enqueueTask(key, "failed", "");
        broker.failTask(broker.leaseTask("failed"), "permanent: true");
        enqueueTask(key, "scheduled", schedule);
        enqueueBatch(key, "leased", "waiting1", "waiting2", "waiting3");
        var lease = broker.leaseTask("leased");
        setPaused(key, true);
        enqueueTask(findKey(3), "unmoved", "");
        List<WriteOperation> snapshot = broker.takeSnapshot();
        List<String> revived = List.of("failed", "scheduled", "leased", "waiting1", "waiting2", "waiting3");
        broker.failTask(lease, "permanent: true");
        for (String taskKey : revived)
            broker.call("repair_task {queue: 'charges' task_key: '" + taskKey
                    + "' action: CANCEL successors: RELEASE_SUCCESSORS}");
        setPaused(key, false);
        broker.drainTasks();
        splitGroup(2);
        splitGroup(PARTITION_COUNT);
        broker.advanceMillis(10);
        if (laterState.equals("paused")) setPaused(key, true);
        else enqueueTask(key, "later", laterState.equals("scheduled") ? schedule : "");
        broker.restoreShards(snapshot, shard -> shard == 0);

        for (String taskKey : revived)
            assertEquals(TaskState.CANCELLED, enqueueTask(key, taskKey, "").getState(), taskKey);
        setPaused(key, false);
        assertEquals(5, enqueueTask(key, "new", "").getPartition());
        broker.advanceMillis(61_000);
        assertEquals(
                laterState.equals("paused") ? List.of("new", "unmoved") : List.of("later", "new", "unmoved"),
                broker.drainTasks().stream().sorted().toList());
    }

    @Test
    void endsARevivedPauseOnlyIfItsKeyHasMoved() {
        broker.createQueue("charges", "");
        setPaused(findKey(5), true);
        setPaused(findKey(3), true);
        List<WriteOperation> snapshot = broker.takeSnapshot();
        setPaused(findKey(5), false);
        splitGroup(PARTITION_COUNT);
        enqueueTask(findKey(5), "first", "");
        broker.drainTasks();
        broker.restoreShards(snapshot, shard -> shard == 0);

        enqueueBatch(findKey(5), "first", "second");
        enqueueTask(findKey(3), "held", "");
        assertEquals(List.of("second"), broker.drainTasks());
    }

    /** The other key's pause names no group either, and a second loss revives it after it has got one. */
    @Test
    void endsARevivedPauseOfAnEarlierReleaseOnlyIfItsKeyHasMoved() {
        broker.createQueue("charges", "");
        setPaused(findKey(5), true);
        setPaused(findKey(3), true);
        List<WriteOperation> snapshot = broker.convertSnapshot(EarlierRelease::convertValue);
        broker.restartWithWrites(snapshot);
        setPaused(findKey(5), false);
        broker.call(createSplit(PARTITION_COUNT).replace("}", " narrow_deduplication: true}"));
        assertEquals(5, enqueueTask(findKey(5), "first", "").getPartition());
        broker.drainTasks();
        broker.restoreShards(snapshot, shard -> shard == 0);

        assertEquals(
                List.of(5, 5),
                enqueueBatch(findKey(5), "first", "second").stream()
                        .map(result -> result.getTask().getPartition())
                        .toList());
        assertTrue(broker.call("get_ordering_key {queue: 'charges' ordering_key: '" + findKey(3) + "'}")
                .getGetOrderingKey()
                .getPaused());
        snapshot = broker.takeSnapshot();
        assertEquals(0, enqueueTask(findKey(3), "held", "").getPartition());
        assertEquals(List.of("second"), broker.drainTasks());

        setPaused(findKey(3), false);
        assertEquals(List.of("held"), broker.drainTasks());
        assertEquals(3, enqueueTask(findKey(3), "moved", "").getPartition());
        broker.drainTasks();
        broker.restoreShards(snapshot, shard -> shard == 0);
        enqueueBatch(findKey(3), "moved", "third");
        assertEquals(List.of("third"), broker.drainTasks());
    }

    /** Passed requests make the ancestor publish a summary, and the later partitions load it. */
    private void loadFilters() {
        for (int index = 0; index < 40; index++) {
            enqueueTask("account-" + index, "filler" + index, "");
            broker.drainTasks();
            broker.advanceMillis(300);
        }
    }

    private long countReferrals() {
        return broker.getCore().getMetrics().get(Counter.ANCESTOR_REFERRALS);
    }

    private List<String> listHistory(String key, int pageSize) {
        List<String> taskKeys = new ArrayList<>();
        String token = "";
        do {
            var page = broker.call("list_key_history {queue: 'charges' ordering_key: '" + key + "' page_size: "
                            + pageSize + " page_token: '" + token + "'}")
                    .getListKeyHistory();
            assertTrue(page.getEntriesCount() <= pageSize);
            page.getEntriesList().forEach(entry -> taskKeys.add(entry.getTaskKey()));
            token = page.getNextPageToken();
        } while (!token.isEmpty());
        return taskKeys;
    }

    private void setPaused(String key, boolean isPaused) {
        broker.call("update_ordering_key {queue: 'charges' ordering_key: '" + key + "' paused: " + isPaused + "}");
    }

    private void splitGroup(int partitionCount) {
        assertEquals(
                partitionCount,
                broker.call(createSplit(partitionCount)).getUpdateGroup().getPartitionCount());
    }

    private static String createSplit(int partitionCount) {
        return "update_group {group: 'payments' partition_count: " + partitionCount + "}";
    }

    private EnqueueTaskResponse enqueueTask(String key, String taskKey, String fields) {
        return broker.call(createEnqueue(key, taskKey, fields)).getEnqueueTask();
    }

    private List<EnqueueResult> enqueueBatch(String key, String... taskKeys) {
        String batch = Stream.of(taskKeys)
                .map(taskKey -> createEnqueue(key, taskKey, "").replace("enqueue_task", "tasks"))
                .collect(Collectors.joining(" ", "enqueue_tasks {", "}"));
        return broker.call(batch).getEnqueueTasks().getResultsList();
    }

    private static String createEnqueue(String key, String taskKey, String fields) {
        return "enqueue_task {queue: 'charges' ordering_key: '" + key + "' task_key: '" + taskKey
                + "' payload: 'payload of " + taskKey + "' " + fields + "}";
    }

    /** Returns an ordering key that has {@code partition} among {@link #PARTITION_COUNT}. */
    private static String findKey(int partition) {
        return IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> "key-" + index)
                .filter(key -> Partitioning.getPartition(key, PARTITION_COUNT) == partition)
                .findFirst()
                .orElseThrow();
    }
}
