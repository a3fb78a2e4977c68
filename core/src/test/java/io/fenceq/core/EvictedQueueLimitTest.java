package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.core.environment.BrokerOptions;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.metrics.CoreMetrics.Counter;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Response;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.testing.KnownIssue;
import java.util.List;
import org.junit.jupiter.api.Test;

/** More queues with unfinished tasks than an owner has memory for. */
class EvictedQueueLimitTest {
    private static final BrokerOptions OPTIONS = createOptions(/* filterBytes= */ 0);
    private static final int QUEUE_COUNT = (int) OPTIONS.getMaxEvictedQueues() + 4 * OPTIONS.getMaxPartitions();

    @Test
    void refusesOnlyTheFirstTaskOfAFurtherQueueUntilOthersDrain() {
        var broker = new SingleBroker(OPTIONS);

        int acceptedCount = fillQueues(broker);

        assertTrue(
                acceptedCount >= OPTIONS.getMaxEvictedQueues() && acceptedCount < QUEUE_COUNT,
                "acceptedCount=" + acceptedCount);
        assertEquals(1, broker.getCore().getMetrics().get(Counter.OVERLOADED_REQUESTS));
        broker.enqueueTasks("queue0", "account", "second");
        for (int queue = 1; queue <= 4 * OPTIONS.getMaxPartitions(); queue++)
            broker.completeTask(broker.call("lease_tasks {queues: 'queue" + queue + "' wait_millis: 5000}")
                    .getLeaseTasks()
                    .getTasks(0));
        broker.enqueueTasks("queue" + acceptedCount, "account", "first");
    }

    @Test
    void takeoverLoadsNoMoreQueuesThanTheLimit() {
        var largeBroker = new SingleBroker(createOptions(/* filterBytes= */ 16 << 20));
        assertEquals(QUEUE_COUNT, fillQueues(largeBroker));
        var broker = new SingleBroker(OPTIONS);

        broker.restartWithWrites(largeBroker.takeSnapshot());

        long loadedCount = broker.takeReads().stream()
                .flatMap(read -> (read instanceof ReadOperation.Get get ? get.keys() : List.<byte[]>of()).stream())
                .filter(key -> key[0] == RowKeys.PARTITION && key[key.length - 1] == RowKeys.DESCRIPTOR_SUFFIX)
                .count();
        KnownIssue.expectFailure(
                "loadedCount=",
                () -> assertTrue(
                        loadedCount <= OPTIONS.getMaxEvictedQueues() + OPTIONS.getMaxPartitions(),
                        "loadedCount=" + loadedCount));
    }

    /** Gives one queue after another a task, until one is refused. Returns the number of accepted tasks. */
    private static int fillQueues(SingleBroker broker) {
        for (int queue = 0; queue < QUEUE_COUNT; queue++) {
            broker.call("create_queue {queue: 'queue%d' ordering_group: 'group%1$d'}".formatted(queue));
            Response response = broker.await(
                    broker.submit("enqueue_task {queue: 'queue" + queue + "' task_key: 'first' payload: 'x'}"));
            if (response.hasProblem()) {
                assertEquals(ErrorCode.OVERLOADED, response.getProblem().getCode());
                return queue;
            }
            broker.advanceMillis(20);
        }
        return QUEUE_COUNT;
    }

    private static BrokerOptions createOptions(long filterBytes) {
        return new BrokerOptions(
                BrokerOptions.MAX_ID_BLOCK_SIZE,
                /* maxBatchBytes= */ 1 << 20,
                /* maxRequestsInFlight= */ 4,
                /* cacheBytes= */ 0,
                /* maxPageRows= */ 64,
                /* maxIndexEntries= */ 1_024,
                /* maxCachedQueues= */ 100,
                /* maxPendingEnqueues= */ 4_096,
                /* maxPendingBytes= */ 64 << 20,
                /* maxLeases= */ 128,
                /* loadResolution= */ 1_000,
                /* maxFullMeshSize= */ 16,
                filterBytes);
    }
}
