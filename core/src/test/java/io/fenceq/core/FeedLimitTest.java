package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Iterables;
import com.google.protobuf.TextFormat;
import io.fenceq.core.access.Principal;
import io.fenceq.core.environment.BrokerOptions;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.ListEventsResponse;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The memory and the response size of readers of a group with many partitions. */
class FeedLimitTest {
    private static final int PARTITION_COUNT = 1024;

    @Test
    void refusesLargeReadersBeyondTheBudgetUntilOthersHaveEnded() {
        SingleBroker broker = createFeed(/* maxPendingBytes= */ 1 << 20);
        broker.call("create_queue {queue: 'small' ordering_group: 'small'}");
        broker.call("update_group {group: 'small' event_retention_millis: 60000}");
        List<List<Response>> readers = Stream.generate(
                        () -> broker.submit("list_events {group: 'payments' wait_millis: 20000}"))
                .limit(10)
                .toList();
        broker.advanceMillis(1_000);

        assertEquals(
                List.of(ErrorCode.OVERLOADED, ErrorCode.OVERLOADED, ErrorCode.OVERLOADED),
                readers.stream()
                        .flatMap(List::stream)
                        .map(response -> response.getProblem().getCode())
                        .toList());
        broker.call("list_events {group: 'small'}");
        broker.enqueueTasks("charges", "account", "a");
        for (List<Response> reader : readers.subList(0, 7))
            assertEquals(1, broker.await(reader).getListEvents().getEventsCount());
        assertEquals(
                1,
                broker.call("list_events {group: 'payments'}").getListEvents().getEventsCount());
    }

    @Test
    void waitsOfSmallReadersRefuseNoLargeReader() {
        SingleBroker broker = createFeed(/* maxPendingBytes= */ 1 << 16);
        broker.call("create_queue {queue: 'small' ordering_group: 'small' partition_count: 8}");
        broker.call("update_group {group: 'small' event_retention_millis: 60000}");
        for (int index = 0; index < 60; index++) broker.submit("list_events {group: 'small' wait_millis: 20000}");
        broker.advanceMillis(1_000);

        broker.call("list_events {group: 'payments'}");
    }

    @Test
    void longestWaitEndsForAReaderThatWouldBeRefused() {
        SingleBroker broker = createFeed(/* maxPendingBytes= */ 1 << 20);
        List<List<Response>> readers = Stream.generate(
                        () -> broker.submit("list_events {group: 'payments' wait_millis: 60000}"))
                .limit(7)
                .toList();
        broker.advanceMillis(10_000);

        broker.call("list_events {group: 'payments'}");

        String cursor = Iterables.getOnlyElement(
                        readers.stream().flatMap(List::stream).toList())
                .getListEvents()
                .getCursor();
        broker.enqueueTasks("charges", "account", "a");
        assertEquals(1, readPages(broker, cursor).get(0).getEventsCount());
    }

    @Test
    void disconnectedReadersRefuseNoOtherReader() throws TextFormat.ParseException {
        SingleBroker broker = createFeed(/* maxPendingBytes= */ 1 << 20);
        Request listing = TextFormat.parse("list_events {group: 'payments' wait_millis: 20000}", Request.class);
        for (int index = 0; index < 7; index++) {
            Runnable disconnect = broker.getGateway().submit(Principal.ANONYMOUS, listing, response -> {});
            broker.advanceMillis(100);
            disconnect.run();
        }
        broker.advanceMillis(2_000);

        Response response = broker.await(broker.submit("list_events {group: 'payments'}"));

        assertTrue(response.hasListEvents(), response.toString());
    }

    @Test
    void keepsAPageOfLargeEventsWithinItsLimit() {
        SingleBroker broker = createFeed(/* maxPendingBytes= */ 64 << 20);
        String queue = "q".repeat(200);
        broker.createQueue(queue, "");
        int taskCount = 4 * PARTITION_COUNT;
        for (int index = 0; index < taskCount; index++) {
            String key = "k".repeat(500) + index;
            broker.enqueueTasks(queue, key, key);
        }
        List<LeasedTask> tasks = new ArrayList<>();
        while (tasks.size() < taskCount) tasks.addAll(broker.leaseTasks());
        String cursor = Iterables.getLast(readPages(broker, "")).getCursor();
        for (LeasedTask task : tasks)
            broker.failTask(task, "retry_delay_millis: 3600000 error: '" + "\uD83D\uDE00".repeat(512) + "'");

        List<ListEventsResponse> pages = readPages(broker, cursor);
        assertEquals(
                taskCount,
                pages.stream().mapToInt(ListEventsResponse::getEventsCount).sum());
        for (ListEventsResponse page : pages)
            assertTrue(page.toBuilder().clearCursor().clearHasMore().build().getSerializedSize() <= 3 << 20);
    }

    private static List<ListEventsResponse> readPages(SingleBroker broker, String firstCursor) {
        List<ListEventsResponse> pages = new ArrayList<>();
        do {
            String cursor =
                    pages.isEmpty() ? firstCursor : Iterables.getLast(pages).getCursor();
            pages.add(broker.call("list_events {group: 'payments' page_size: 10000 cursor: '" + cursor + "'}")
                    .getListEvents());
        } while (Iterables.getLast(pages).getHasMore());
        return pages;
    }

    private static SingleBroker createFeed(long maxPendingBytes) {
        var broker = new SingleBroker(
                new BrokerOptions(
                        BrokerOptions.MAX_ID_BLOCK_SIZE,
                        /* maxBatchBytes= */ 1 << 20,
                        /* maxRequestsInFlight= */ 4,
                        /* cacheBytes= */ 0,
                        /* maxPageRows= */ 1024,
                        /* maxIndexEntries= */ 65_536,
                        /* maxCachedQueues= */ 100,
                        /* maxPendingEnqueues= */ 32_768,
                        maxPendingBytes,
                        /* maxLeases= */ 65_536,
                        /* loadResolution= */ 1_000,
                        /* maxFullMeshSize= */ 16,
                        /* filterBytes= */ 0),
                /* gatewayCount= */ 1,
                PARTITION_COUNT);
        broker.call(
                "create_queue {queue: 'charges' ordering_group: 'payments' partition_count: " + PARTITION_COUNT + "}");
        broker.call("update_group {group: 'payments' event_retention_millis: 3600000}");
        return broker;
    }
}
