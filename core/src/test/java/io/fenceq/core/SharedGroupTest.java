package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import io.fenceq.core.access.Action;
import io.fenceq.core.access.Principal;
import io.fenceq.core.environment.BrokerOptions;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.gateway.routing.QueueRoute;
import io.fenceq.core.proto.LookUpQueue;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.core.proto.ShardRequest;
import io.fenceq.core.proto.ShardResponse;
import io.fenceq.protocol.v1.Backlog;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.KeyHistoryEntry;
import io.fenceq.protocol.v1.Queue;
import io.fenceq.protocol.v1.SearchTasksResponse;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.WriteOperation;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One ordering group of many queues with several partitions, on default settings. */
class SharedGroupTest {
    private static final int QUEUE_COUNT = 1_500;
    private static final int PARTITION_COUNT = 8;
    private static final String LAST_QUEUE = "queue-" + (QUEUE_COUNT - 1);

    private final BrokerOptions options = BrokerOptions.getDefaults();
    private final SingleBroker broker = new SingleBroker(options);

    SharedGroupTest() {
        for (int index = 0; index < QUEUE_COUNT; index++) createQueue("queue-" + index);
    }

    @Test
    void storesAPartitionOnlyAtItsFirstTask() {
        long storedCount = QUEUE_COUNT + (PARTITION_COUNT - 1L) * options.getMaxIdlePartitions();
        Queue queue = broker.call("get_queue {queue: '" + LAST_QUEUE + "'}").getGetQueue();
        broker.assertFails(ErrorCode.TASK_NOT_FOUND, "get_task {queue: '" + LAST_QUEUE + "' task_key: 'absent'}");
        assertEquals(PARTITION_COUNT, queue.getPartitionsCount());
        assertEquals(storedCount, surveyBacklog().getPartitionCount());

        enqueueIntoEveryPartition(LAST_QUEUE);

        assertEquals(storedCount + PARTITION_COUNT - 1, surveyBacklog().getPartitionCount());
    }

    @Test
    void searchOfAQueueWithoutStoredPartitionsFindsTheOrderingKeysOfItsGroup() {
        for (int index = 0; index < 2 * PARTITION_COUNT; index++) {
            String orderingKey = "account-" + index;
            broker.enqueueTasks("queue-0", orderingKey, "charge-" + index);
            for (String field : List.of("queue", "prefix")) {
                String search = "search_tasks {text: '%s' %s: '%s'}".formatted(orderingKey, field, LAST_QUEUE);
                var matches = broker.call(search).getSearchTasks().getOrderingKeysList();
                assertEquals(
                        List.of(LAST_QUEUE),
                        matches.stream().map(match -> match.getQueue()).toList(),
                        search);
            }
        }
    }

    @Test
    void searchByAPrefixOfOver500QueuesFindsTheOrderingKeysOfTheirGroups() {
        createQueue("searched-last");
        for (int index = 0; index < 2 * PARTITION_COUNT; index++)
            broker.enqueueTasks("queue-0", "account-" + index, "charge-" + index);
        assertEquals(List.of(), listMissedKeys("searched-"));

        for (int index = 0; index < 500; index++) broker.createQueue("searched-" + index, "");

        assertEquals(List.of(), listMissedKeys("searched-"));
    }

    private List<String> listMissedKeys(String prefix) {
        return IntStream.range(0, 2 * PARTITION_COUNT)
                .mapToObj(index -> "account-" + index)
                .filter(orderingKey -> broker.call(
                                "search_tasks {text: '%s' prefix: '%s'}".formatted(orderingKey, prefix))
                        .getSearchTasks()
                        .getOrderingKeysList()
                        .isEmpty())
                .toList();
    }

    @Test
    void looksUpAGroupWithoutVisitingItsPartitions() {
        broker.restart();
        broker.takeReads();

        Queue queue = broker.call("get_queue {queue: '" + LAST_QUEUE + "' omit_partitions: true}")
                .getGetQueue();

        assertEquals(PARTITION_COUNT, queue.getPartitionCount());
        assertEquals(
                List.of(0),
                broker.takeReads().stream().map(ReadOperation::shard).distinct().toList());
        Queue wholeQueue =
                broker.call("get_queue {queue: '" + LAST_QUEUE + "'}").getGetQueue();
        assertEquals(wholeQueue.toBuilder().clearPartitions().clearCounts().build(), queue);
    }

    @Test
    void takesOverWithoutReadingTheIdlePartitionsAndKeepsTheirCounts() {
        completeTaskInEveryQueue();
        broker.enqueueTasks("queue-1000", "account", "charge");
        broker.enqueueTasks("queue-900", "account", "refund");
        Backlog backlog = surveyBacklog();
        broker.takeReads();

        broker.restart();

        List<ReadOperation> reads = broker.takeReads();
        assertTrue(reads.stream()
                .noneMatch(read -> read instanceof ReadOperation.Scan scan && scan.fromKey()[0] == RowKeys.PARTITION));
        int keyCount = reads.stream()
                .mapToInt(read ->
                        read instanceof ReadOperation.Get get ? get.keys().size() : 0)
                .sum();
        long orderingKeyCount = reads.stream()
                .flatMap(read -> read instanceof ReadOperation.Get get ? get.keys().stream() : Stream.empty())
                .filter(key -> key[0] == RowKeys.KEY)
                .count();
        assertEquals(1, orderingKeyCount, "both combined tasks have the same ordering key");
        // Two shards have many partitions, and a partition has three keys.
        assertTrue(keyCount - orderingKeyCount <= 2L * 3 * options.getMaxIdlePartitions(), "keyCount=" + keyCount);
        assertEquals(QUEUE_COUNT, backlog.getCounts().getCompleted());
        assertEquals(backlog.getCounts(), surveyBacklog().getCounts());
        assertEquals(List.of("charge", "refund"), broker.drainTasks());
        assertEquals(
                2,
                broker.call("get_queue {queue: 'queue-900'}")
                        .getGetQueue()
                        .getCounts()
                        .getCompleted());
    }

    @Test
    void ranksAQueueWithTheCountsOfItsIdlePartitions() {
        completeTaskInEveryQueue();
        broker.enqueueTasks("queue-700", "account-1", "charge");
        broker.restart();
        String listing = "list_backlogs {sort_by: UNFINISHED_TASKS}";

        Backlog backlog = surveyBacklog();
        var ranking = broker.call(listing).getListBacklogs();

        var expectedCounts =
                broker.call("get_queue {queue: 'queue-700'}").getGetQueue().getCounts();
        assertEquals(1, expectedCounts.getCompleted());
        assertEquals(expectedCounts, backlog.getTopQueues(0).getCounts());
        assertEquals(expectedCounts, ranking.getQueues(0).getCounts());
        assertFalse(backlog.getPartial() || ranking.getPartial());

        broker.restart();
        broker.advanceMillis(2_000);
        broker.setReadsFailing(true);
        assertTrue(broker.call(listing).getListBacklogs().getPartial());
    }

    @Test
    void takesOverAFewPagesOfPartitionsByScanningThem() {
        int taskCount = options.maxPageRows() * 2 / 3;
        for (int index = 0; index < taskCount; index++)
            broker.enqueueTasks("queue-" + index, "account", "task-" + index);
        broker.takeReads();

        broker.restart();

        assertTrue(broker.takeReads().stream()
                .anyMatch(read -> read instanceof ReadOperation.Scan scan && scan.fromKey()[0] == RowKeys.PARTITION));
        assertEquals(taskCount - 1, surveyBacklog().getCounts().getWaiting());
        assertEquals(taskCount, broker.drainTasks().size());
    }

    @Test
    void takesOverMorePartitionsWithTasksThanOnePageHolds() {
        for (int index = 0; index < QUEUE_COUNT; index++)
            broker.enqueueTasks("queue-" + index, "account", "task-" + index);

        broker.restart();

        assertEquals(QUEUE_COUNT - 1, surveyBacklog().getCounts().getWaiting());
        assertEquals(QUEUE_COUNT, broker.drainTasks().size());
    }

    @Test
    void appliesAPauseAndADeletionToPartitionsThatHadNoTask() {
        broker.call("update_queue {queue: '" + LAST_QUEUE + "' settings {paused: true}}");
        broker.call("delete_queue {queue: 'queue-1000'}");

        enqueueIntoEveryPartition(LAST_QUEUE);

        assertEquals(List.of(), broker.leaseTasks());
        broker.assertFails(ErrorCode.QUEUE_NOT_FOUND, "enqueue_task {queue: 'queue-1000' task_key: 'a' payload: ''}");
    }

    @Test
    void findsTheTasksAndHistoryOfPartitionsThatAreNotInMemory() {
        completeTaskInEveryQueue();
        broker.restart();

        for (String prefix : List.of("", "queue-", "queue-70")) {
            SearchTasksResponse matches = broker.call("search_tasks {text: 'task-700' prefix: '" + prefix + "'}")
                    .getSearchTasks();
            assertFalse(matches.getTruncated());
            assertEquals("queue-700", matches.getTasks(0).getQueue());
        }
        broker.restart();
        List<KeyHistoryEntry> entries = broker.call(
                        "list_key_history {queue: 'queue-0' ordering_key: 'account' page_size: 1000}")
                .getListKeyHistory()
                .getEntriesList();
        assertEquals(1_000, entries.size());
        for (KeyHistoryEntry entry : entries)
            assertEquals(entry.getTaskKey().replace("task", "queue"), entry.getQueue());
    }

    @Test
    void deniesAKeyOfTheGroupToATokenThatLacksAQueueWithoutAPartitionThere() {
        String pause = "update_ordering_key {queue: 'queue-0' paused: true ordering_key: 'account-%d'}";
        var principal =
                new Principal("scoped", "ID", EnumSet.allOf(Action.class), List.of("queue-7", "queue-*", "queue-1*"));
        broker.setPrincipal(principal);
        broker.call(pause.formatted(0));

        broker.setPrincipal(Principal.ANONYMOUS);
        createQueue("other");

        broker.setPrincipal(principal);
        for (int index = 0; index < 20; index++)
            broker.assertFails(ErrorCode.PERMISSION_DENIED, pause.formatted(index));
    }

    @Test
    void createsNoPartitionFromADescriptorThatWasReadBeforeItsShardLostAPause() {
        List<WriteOperation> snapshot = broker.takeSnapshot();
        ShardRequest.Builder enqueue = createEnqueueFromCache(LAST_QUEUE);
        broker.call("update_queue {queue: '" + LAST_QUEUE + "' settings {paused: true}}");

        broker.restoreShards(snapshot, shard -> shard == 1);

        assertEquals(
                ShardResponse.Rejection.PARTITION_OUTDATED,
                broker.callOwner(enqueue.setShard(1)).getRejection());
        assertTrue(broker.callOwner(enqueue.setShard(2)).getResponse().hasEnqueueTask());
        assertEquals(List.of(), broker.leaseTasks());
    }

    @Test
    void deliversATaskFromACachedDescriptorOfAQueueThatTheCatalogLost() {
        // With one store group, a queue stores only its first partition, which is in shard 1 for this group.
        broker.call("create_queue {queue: 'first' ordering_group: 'first'}");
        String creation = "create_queue {queue: 'late-%d' ordering_group: 'late' partition_count: 4}";
        for (int index = 1; index <= options.getMaxIdlePartitions(); index++) broker.call(creation.formatted(index));
        List<WriteOperation> snapshot = broker.takeSnapshot();
        broker.call(creation.formatted(0));
        QueueDescriptor queue = lookUpQueue("late-0");
        ShardRequest.Builder enqueue = createEnqueueFromCache("late-0");

        broker.restoreShards(snapshot, shard -> shard == 0);

        assertTrue(broker.callOwner(enqueue.setShard(3)).getResponse().hasEnqueueTask());
        assertEquals(queue.getQueueId(), lookUpQueue("late-0").getQueueId());
        assertEquals(
                1, broker.call("lease_tasks {queues: 'late-0'}").getLeaseTasks().getTasksCount());
    }

    @Test
    void refusesACachedDescriptorOfAQueueThatAllShardsLost() {
        List<WriteOperation> snapshot = broker.takeSnapshot();
        createQueue("lost");
        // The gateway's wall clock is ahead of the one that gives the restore its epoch.
        broker.stepWallClock(60_000);
        ShardRequest.Builder enqueue = createEnqueueFromCache("lost");
        broker.stepWallClock(-60_000);

        broker.restoreShards(snapshot, shard -> true);

        assertEquals(
                ShardResponse.Rejection.PARTITION_OUTDATED,
                broker.callOwner(enqueue.setShard(3)).getRejection());
    }

    @Test
    void refusesACachedDescriptorFromAnEarlierRestore() {
        List<WriteOperation> snapshot = broker.takeSnapshot();
        broker.restoreShards(snapshot, shard -> true);
        broker.advanceMillis(1_000);
        createQueue("lost");
        ShardRequest.Builder enqueue = createEnqueueFromCache("lost");
        assertTrue(broker.callOwner(enqueue.setShard(2)).getResponse().hasEnqueueTask());

        broker.restoreShards(snapshot, shard -> true);

        assertEquals(
                ShardResponse.Rejection.PARTITION_OUTDATED,
                broker.callOwner(enqueue.setShard(3)).getRejection());
    }

    @Test
    void createsAPartitionInAShardThatWasRecoveredAloneOnceTheGatewayHasSeenItsHistory() {
        broker.restoreShards(broker.takeSnapshot(), shard -> shard == 1);
        ShardResponse refusal =
                broker.callOwner(createEnqueueFromCache(LAST_QUEUE).setShard(1));
        assertEquals(ShardResponse.Rejection.PARTITION_OUTDATED, refusal.getRejection());

        ShardRequest.Builder enqueue = createEnqueueFromCache(LAST_QUEUE, refusal.getHistoryId());

        assertTrue(broker.callOwner(enqueue.setShard(1)).getResponse().hasEnqueueTask());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void keepsPartitionsLazyAfterALoss(int firstAffectedShard) {
        broker.restoreShards(broker.takeSnapshot(), shard -> shard >= firstAffectedShard);
        enqueueIntoEveryPartition("queue-0");
        long storedCount = surveyBacklog().getPartitionCount();

        // At most one of the keys is in the stored partition.
        broker.enqueueTasks(LAST_QUEUE, "a", "charge");
        broker.enqueueTasks(LAST_QUEUE, "b", "charge-2");

        long createdCount = surveyBacklog().getPartitionCount() - storedCount;
        assertTrue(createdCount >= 1 && createdCount <= 2, "createdCount=" + createdCount);
    }

    @Test
    void leavesAQueueWithoutLazyPartitionsIfItsCreationEndsAfterTheCatalog() {
        var creation = ShardRequest.newBuilder();
        creation.getRequestBuilder()
                .getCreateQueueBuilder()
                .setQueue("unfinished")
                .setOrderingGroup("shared");

        assertFalse(broker.callOwner(creation).getQueues(0).getHasLazyPartitions());

        assertFalse(lookUpQueue("unfinished").getHasLazyPartitions());
        enqueueIntoEveryPartition("unfinished");
    }

    @Test
    void readsNoRowOfAReleasedPartitionAtItsNextTask() {
        completeTaskInEveryQueue();
        broker.takeReads();

        broker.enqueueTasks("queue-700", "account", "charge");

        assertTrue(broker.takeReads().stream()
                .flatMap(read -> ((ReadOperation.Get) read).keys().stream())
                .noneMatch(key -> key[0] == RowKeys.PARTITION));
        assertEquals(List.of("charge"), broker.drainTasks());
        assertEquals(QUEUE_COUNT + 1, surveyBacklog().getCounts().getCompleted());
        assertEquals(
                2,
                broker.call("get_queue {queue: 'queue-700'}")
                        .getGetQueue()
                        .getCounts()
                        .getCompleted());
    }

    @Test
    void reportsATaskAsNewOnlyToTheGatewayThatCreatedIt() {
        ShardRequest.Builder enqueue = createEnqueueFromCache(LAST_QUEUE).setIsInDoubt(true);

        assertEquals(
                List.of(false, true, false),
                Stream.of(7, 8, 7)
                        .map(prefix -> broker.callOwner(enqueue.setCallIdPrefix(prefix))
                                .getResponse()
                                .getEnqueueTask()
                                .getDuplicate())
                        .toList());
    }

    private QueueDescriptor lookUpQueue(String name) {
        return callCatalog(name, List.of()).getQueues(0);
    }

    private ShardResponse callCatalog(String name, List<Long> seenHistoryIds) {
        return broker.callOwner(ShardRequest.newBuilder()
                .addAllSeenHistoryIds(seenHistoryIds)
                .setLookUpQueue(LookUpQueue.newBuilder().setName(name)));
    }

    private ShardRequest.Builder createEnqueueFromCache(String name, Long... seenHistoryIds) {
        ShardResponse response = callCatalog(name, List.of(seenHistoryIds));
        QueueDescriptor queue = response.getQueues(0);
        assertTrue(queue.getHasLazyPartitions());
        var enqueue = QueueRoute.of(queue, SingleBroker.SHARD_COUNT, response)
                .addQueueTo(ShardRequest.newBuilder().addCallIds(1));
        enqueue.getRequestBuilder()
                .getEnqueueTaskBuilder()
                .setQueue(queue.getName())
                .setTaskKey("task")
                .setPayload(ByteString.EMPTY);
        return enqueue;
    }

    private void createQueue(String name) {
        Queue queue = broker.call("create_queue {queue: '" + name + "' ordering_group: 'shared' partition_count: "
                        + PARTITION_COUNT + "}")
                .getCreateQueue();
        assertEquals(PARTITION_COUNT, queue.getPartitionsCount());
        assertEquals("broker-0", queue.getPartitions(PARTITION_COUNT - 1).getOwner());
    }

    private void enqueueIntoEveryPartition(String queue) {
        for (int index = 0; index < 100; index++) broker.enqueueTasks(queue, "account-" + index, "task-" + index);
    }

    private void completeTaskInEveryQueue() {
        for (int index = 0; index < QUEUE_COUNT; index++) {
            broker.enqueueTasks("queue-" + index, "account", "task-" + index);
            broker.completeTask(broker.leaseTask("task-" + index));
        }
        broker.advanceMillis(2_000);
    }

    /** First lets the result of the previous survey expire. */
    private Backlog surveyBacklog() {
        broker.advanceMillis(2_000);
        return broker.call("get_cluster {}").getGetCluster().getBacklog();
    }
}
