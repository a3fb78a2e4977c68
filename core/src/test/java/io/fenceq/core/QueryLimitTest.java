package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.core.environment.BrokerOptions;
import io.fenceq.core.metrics.CoreMetrics.Counter;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Response;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Small queries that hold much memory at the gateway while they run. */
class QueryLimitTest {
    private static final int QUERY_COUNT = 100;
    private static final String HISTORY_QUERY = "get_cluster {history_seconds: 600}";

    private final SingleBroker broker = new SingleBroker(new BrokerOptions(
            BrokerOptions.MAX_ID_BLOCK_SIZE,
            /* maxBatchBytes= */ 1 << 20,
            /* maxRequestsInFlight= */ 4,
            /* cacheBytes= */ 1 << 20,
            /* maxPageRows= */ 1024,
            /* maxIndexEntries= */ 65_536,
            /* maxCachedQueues= */ 100,
            /* maxPendingEnqueues= */ 4096,
            /* maxPendingBytes= */ 256 << 10,
            /* maxLeases= */ 4096,
            /* loadResolution= */ 1_000,
            /* maxFullMeshSize= */ 16,
            /* filterBytes= */ 0));

    @BeforeEach
    void createQueueWithLabelsAndEvents() {
        String labels = IntStream.range(0, 128)
                .mapToObj(index -> "labels {key: 'label" + index + "' value: '" + "x".repeat(200) + "'}")
                .collect(Collectors.joining(" "));
        broker.call("create_queue {queue: 'charges' ordering_group: 'payments' " + labels + "}");
        broker.call("update_group {group: 'payments' event_retention_millis: 3600000}");
        for (int index = 0; index < 100; index++) broker.enqueueTasks("charges", "account", "task" + index);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                HISTORY_QUERY,
                "get_cluster {}",
                "list_backlogs {sort_by: UNFINISHED_TASKS page_size: 1000}",
                "get_queue {queue: 'charges'}",
                "list_queues {}",
                "list_events {group: 'payments'}"
            })
    void runsFewQueriesOfABurstAtATimeAndAnswersAll(String query) {
        List<List<Response>> calls = submitQueries(query);

        broker.await(calls.get(0));

        long answeredCount = calls.stream().mapToLong(List::size).sum();
        assertTrue(answeredCount <= 20, "answeredCount=" + answeredCount);
        for (List<Response> call : calls) assertFalse(broker.await(call).hasProblem());
    }

    @Test
    void refusesAndCountsTheQueriesThatGetNoTurn() {
        List<List<Response>> calls = submitQueries(HISTORY_QUERY);
        List<Response> smallCall = broker.submit("get_cluster {}");

        broker.pauseMillis(4_000);

        assertTrue(broker.await(calls.get(0)).hasGetCluster());
        assertTrue(broker.await(smallCall).hasGetCluster());
        for (List<Response> call : calls.subList(1, QUERY_COUNT))
            assertEquals(ErrorCode.OVERLOADED, broker.await(call).getProblem().getCode());
        assertEquals(QUERY_COUNT - 1, broker.getCore().getMetrics().get(Counter.OVERLOADED_REQUESTS));
        broker.call(HISTORY_QUERY);
    }

    @Test
    void countsAWholeRowOfEventsTowardTheSizeOfAStoreRequest() {
        String tasks = IntStream.range(0, 500)
                .mapToObj(index -> "tasks {queue: 'charges' task_key: 'batched" + index + "' payload: 'x'}")
                .collect(Collectors.joining(" "));
        broker.call("enqueue_tasks {" + tasks + "}");

        for (List<Response> call : submitQueries("list_events {group: 'payments' page_size: 1}"))
            assertEquals(1, broker.await(call).getListEvents().getEventsCount());

        // 32 rows of 32 KiB fill maxBatchBytes.
        assertTrue(broker.getMaxReadsPerRequest() <= 32, "readCount=" + broker.getMaxReadsPerRequest());
    }

    private List<List<Response>> submitQueries(String query) {
        return Stream.generate(() -> broker.submit(query)).limit(QUERY_COUNT).toList();
    }
}
