package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.core.environment.BrokerOptions;
import io.fenceq.core.format.FeedRows;
import io.fenceq.core.format.RowKeys;
import io.fenceq.protocol.v1.GroupEvent;
import io.fenceq.protocol.v1.ListEventsResponse;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.TaskEvent;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.testing.KnownIssue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** More feeds or splits than an owner keeps in memory. */
class FeedCacheTest {
    private static final int SHARD_COUNT = 2;
    private static final int MAX_LEASES = 8;

    @Test
    void takeoverSkipsTheRecordsThatDoNotFit() {
        SingleBroker broker = createBroker(/* maxPageRows= */ 8);
        for (int group = 0; group < 200; group++) {
            createGroup(broker, group, /* hasFeed= */ true);
            broker.call("delete_queue {queue: 'queue" + group + "-0'}");
        }
        broker.takeReads();

        broker.restart();

        long pageCount = broker.takeReads().stream()
                .filter(read -> read instanceof ReadOperation.Scan scan && FeedRows.isRecordKey(scan.fromKey()))
                .count();
        assertTrue(pageCount <= SHARD_COUNT, "pageCount=" + pageCount);
    }

    @Test
    void takeoverSkipsTheSplitsOfDeletedGroups() {
        SingleBroker broker = createBroker(/* maxPageRows= */ 8);
        for (int group = 0; group < 200; group++) {
            broker.call("create_queue {queue: 'queue' ordering_group: 'group'}");
            broker.call("update_group {group: 'group' partition_count: 2}");
            broker.call("delete_queue {queue: 'queue'}");
        }
        broker.takeReads();

        broker.restart();

        long pageCount = broker.takeReads().stream()
                .filter(read -> read instanceof ReadOperation.Scan scan && scan.fromKey()[0] == RowKeys.SPLIT)
                .count();
        KnownIssue.expectFailure(
                "pageCount=", () -> assertTrue(pageCount <= 2 * SHARD_COUNT, "pageCount=" + pageCount));
    }

    @Test
    void evictsUnusedFeedsButNotThatOfAWaitingReader() {
        SingleBroker broker = createBroker(/* maxPageRows= */ 2);
        createGroup(broker, 0, /* hasFeed= */ true);
        createGroup(broker, 1, /* hasFeed= */ true);
        List<Response> reader = broker.submit("list_events {group: 'group0' wait_millis: 20000}");
        for (int group = 2; group < 40; group++) {
            createGroup(broker, group, /* hasFeed= */ true);
            broker.advanceMillis(200);
        }
        broker.takeReads();

        broker.call("list_events {group: 'group1'}");
        assertTrue(
                broker.takeReads().stream()
                        .anyMatch(read -> read instanceof ReadOperation.Get get
                                && get.keys().stream().anyMatch(FeedRows::isRecordKey)),
                "the unused feed was still in memory");

        broker.enqueueTasks("queue0-0", "account", "a");
        broker.advanceMillis(100);
        assertEquals(1, reader.get(0).getListEvents().getEventsCount());
    }

    @Test
    void losesNoEventAndReusesNoOffset() {
        for (int seed = 0; seed < 24; seed++) checkRandomRun(seed);
    }

    private static void checkRandomRun(int seed) {
        var random = new SplittableRandom(seed);
        SingleBroker broker = createBroker(List.of(2, 8, 1024).get(seed % 3));
        int groupCount = 16;
        Map<Integer, Set<String>> expectedKeysByGroup = new HashMap<>();
        for (int group = 0; group < groupCount; group++) {
            createGroup(broker, group, /* hasFeed= */ false);
            // The later queues of a group have lazy partitions.
            for (int queue = 1; queue < 3; queue++)
                broker.call("create_queue {queue: 'queue%d-%d' ordering_group: 'group%1$d'}".formatted(group, queue));
        }
        for (int step = 0; step < 400; step++) {
            int group = random.nextInt(groupCount);
            switch (random.nextInt(12)) {
                case 0 -> {
                    if (random.nextInt(4) == 0) broker.restart();
                }
                case 1 -> broker.drainTasks();
                case 2, 3 -> broker.advanceMillis(random.nextInt(1_500));
                case 4, 5 -> {
                    enableFeed(broker, group);
                    expectedKeysByGroup.putIfAbsent(group, new HashSet<>());
                }
                default -> {
                    String taskKey = "task" + step;
                    broker.enqueueTasks("queue" + group + "-" + random.nextInt(3), taskKey, taskKey);
                    if (expectedKeysByGroup.containsKey(group))
                        expectedKeysByGroup.get(group).add(taskKey);
                }
            }
        }
        broker.drainTasks();

        expectedKeysByGroup.forEach((group, expectedKeys) -> {
            List<GroupEvent> events = readEvents(broker, group);
            for (String taskKey : expectedKeys) {
                assertEquals(
                        List.of(TaskEvent.Type.ENQUEUED, TaskEvent.Type.LEASED, TaskEvent.Type.COMPLETED),
                        events.stream()
                                .filter(event -> event.getTaskKey().equals(taskKey))
                                .map(GroupEvent::getType)
                                .toList(),
                        "seed=" + seed + ", taskKey=" + taskKey);
            }
            IntStream.range(0, SHARD_COUNT).forEach(partition -> {
                List<Long> offsets = events.stream()
                        .filter(event -> event.getPartition() == partition)
                        .map(GroupEvent::getOffset)
                        .toList();
                assertEquals(LongStream.range(0, offsets.size()).boxed().toList(), offsets, "seed=" + seed);
            });
        });
    }

    private static List<GroupEvent> readEvents(SingleBroker broker, int group) {
        List<GroupEvent> events = new ArrayList<>();
        var page = ListEventsResponse.getDefaultInstance();
        do {
            page = broker.call("list_events {group: 'group" + group + "' cursor: '" + page.getCursor() + "'}")
                    .getListEvents();
            events.addAll(page.getEventsList());
        } while (page.getHasMore());
        return events;
    }

    private static void createGroup(SingleBroker broker, int group, boolean hasFeed) {
        broker.call("create_queue {queue: 'queue%d-0' ordering_group: 'group%1$d' partition_count: %d}"
                .formatted(group, SHARD_COUNT));
        if (hasFeed) enableFeed(broker, group);
    }

    private static void enableFeed(SingleBroker broker, int group) {
        broker.call("update_group {group: 'group" + group + "' event_retention_millis: 3600000}");
    }

    private static SingleBroker createBroker(int maxPageRows) {
        return new SingleBroker(
                new BrokerOptions(
                        BrokerOptions.MAX_ID_BLOCK_SIZE,
                        /* maxBatchBytes= */ 1 << 20,
                        /* maxRequestsInFlight= */ 4,
                        /* cacheBytes= */ 0,
                        maxPageRows,
                        /* maxIndexEntries= */ 1_024,
                        /* maxCachedQueues= */ 100,
                        /* maxPendingEnqueues= */ 4_096,
                        /* maxPendingBytes= */ 64 << 20,
                        MAX_LEASES,
                        /* loadResolution= */ 1_000,
                        /* maxFullMeshSize= */ 16,
                        /* filterBytes= */ 0),
                /* gatewayCount= */ 1,
                SHARD_COUNT);
    }
}
