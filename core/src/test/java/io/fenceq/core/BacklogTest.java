package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.core.environment.BrokerOptions;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.shard.row.CombinedTasks;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.store.ReadOperation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The store reads of a drain, by a broker that has none of the tasks in memory. */
class BacklogTest {
    private final SingleBroker broker = new SingleBroker();

    @Test
    void leasesReadyTasksWithoutReadingTheirRowsOrSingleBodies() {
        broker.createQueue("charges", "");
        List<String> taskKeys =
                IntStream.range(0, 20).mapToObj(index -> "charge-" + index).toList();
        for (String taskKey : taskKeys) broker.enqueueTasks("charges", "account of " + taskKey, taskKey);
        broker.restart();
        broker.takeReads();

        List<LeasedTask> tasks = broker.leaseTasks();

        List<ReadOperation> reads = broker.takeReads();
        assertEquals(0, countPointReads(reads, RowKeys.TASK));
        assertEquals(0, countPointReads(reads, RowKeys.BODY));
        assertEquals(taskKeys, tasks.stream().map(LeasedTask::getTaskKey).toList());
        for (LeasedTask task : tasks) {
            assertEquals("account of " + task.getTaskKey(), task.getOrderingKey());
            assertEquals("payload of " + task.getTaskKey(), task.getPayload().toStringUtf8());
        }
    }

    @Test
    void promotesSuccessorsWithoutReadingTheirRows() {
        broker.createQueue("charges", "");
        broker.createQueue("refunds", "");
        broker.enqueueTasks("charges", "account-7", "charge");
        List<String> taskKeys =
                IntStream.range(0, 20).mapToObj(index -> "refund-" + index).toList();
        broker.enqueueTasks("refunds", "account-7", taskKeys.toArray(String[]::new));
        broker.restart();

        LeasedTask task = broker.leaseTask("charge");
        for (String taskKey : taskKeys) {
            broker.takeReads();
            broker.completeTask(task);
            assertEquals(0, countPointReads(broker.takeReads(), RowKeys.TASK));
            task = broker.leaseTask(taskKey);
            assertEquals("refunds", task.getQueue());
            assertEquals("account-7", task.getOrderingKey());
        }
    }

    /** Behind an old task, new ones get ordinary rows at once. Otherwise they stay in memory until they are split. */
    @ParameterizedTest
    @ValueSource(ints = {0, 299})
    void cachesOnlyTheOrderingKeysAtTheFrontOfABacklog(int lastOldIndex) {
        var cachingBroker = new SingleBroker(createOptions(/* cacheBytes= */ 64 << 20));
        cachingBroker.createQueue("charges", "");
        for (int index = 0; index < 300; index++) {
            cachingBroker.enqueueTasks("charges", "account-" + index, "charge-" + index);
            if (index == lastOldIndex) cachingBroker.advanceMillis(CombinedTasks.MAX_WAIT_MILLIS + 1_000);
        }
        cachingBroker.takeReads();

        cachingBroker.enqueueTasks("charges", "account-0", "refund-0");
        assertEquals(0, countPointReads(cachingBroker.takeReads(), RowKeys.KEY));
        cachingBroker.enqueueTasks("charges", "account-299", "refund-299");
        assertEquals(1, countPointReads(cachingBroker.takeReads(), RowKeys.KEY));

        cachingBroker.enqueueTasks("charges", "account-0", "refund-0");
        assertEquals(0, countPointReads(cachingBroker.takeReads(), RowKeys.TASK));
        cachingBroker.enqueueTasks("charges", "account-299", "refund-299");
        assertEquals(1, countPointReads(cachingBroker.takeReads(), RowKeys.TASK));
    }

    @Test
    void readsLargePagesOfBusyQueueWhileIdleBacklogsHoldTheIndexBudget() {
        var smallIndexBroker = new SingleBroker(createOptions(/* cacheBytes= */ 0));
        for (String queue : List.of("idle-0", "idle-1", "busy")) {
            smallIndexBroker.createQueue(queue, "");
            for (int index = 0; index < 800; index++)
                smallIndexBroker.enqueueTasks(queue, queue + index, "task-" + index);
        }
        smallIndexBroker.takeReads();

        for (int taskCount = 0; taskCount < 800; ) {
            taskCount += smallIndexBroker
                    .call("lease_tasks {queues: 'busy' max_tasks: 100 wait_millis: 1000}")
                    .getLeaseTasks()
                    .getTasksCount();
        }

        long pageCount = smallIndexBroker.takeReads().stream()
                .filter(read -> read instanceof ReadOperation.Scan scan && scan.fromKey()[0] >= RowKeys.STATE_INDEX)
                .count();
        // Minimal pages, of 4 rows, would take 200 reads.
        assertTrue(pageCount > 0 && pageCount < 50, "pageCount=" + pageCount);
    }

    /** Each lease keeps its ordering key in memory, with a minimal page of successors that no budget limits. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsNoRecordCopiesOfSuccessorsFarBeyondTheIndexBudget(boolean isRestarted) {
        var smallIndexBroker = new SingleBroker(createOptions(/* cacheBytes= */ 4 << 10));
        smallIndexBroker.createQueue("charges", "lease_millis: 3600000");
        int keyCount = 400;
        List<LeasedTask> tasks = new ArrayList<>();
        for (int index = 0; index < keyCount; index++) {
            smallIndexBroker.enqueueTasks("charges", "account-" + index, "charge-" + index);
            tasks.add(smallIndexBroker.leaseTask("charge-" + index));
        }
        for (int index = 0; index < keyCount; index++)
            smallIndexBroker.enqueueTasks("charges", "account-" + index, "refund-" + index, "payout-" + index);
        smallIndexBroker.advanceMillis(2 * CombinedTasks.MAX_WAIT_MILLIS);
        if (isRestarted) smallIndexBroker.restart();
        List<String> receipts = tasks.stream()
                .map(task -> smallIndexBroker
                        .call("extend_lease {receipt: '" + task.getReceipt() + "'}")
                        .getExtendLease()
                        .getReceipt())
                .toList();
        smallIndexBroker.takeReads();

        for (String receipt : receipts) smallIndexBroker.call("complete_task {receipt: '" + receipt + "'}");

        // The successors' budget is 100 entries, and three times as many may have a copy: those of 150 keys.
        long readCount = countPointReads(smallIndexBroker.takeReads(), RowKeys.TASK);
        assertTrue(readCount >= keyCount - 150, "readCount=" + readCount);
        assertEquals(2 * keyCount, smallIndexBroker.drainTasks().size());
    }

    @Test
    void keepsNoLargePayloadThatWasReadDuringItsLease() {
        broker.createQueue("charges", "");
        String payload = "x".repeat(CombinedTasks.MAX_BODY_BYTES + 1);
        broker.call("enqueue_task {queue: 'charges' task_key: 'charge' payload: '" + payload + "'}");
        broker.leaseTask("charge");

        for (int count = 0; count < 2; count++) {
            broker.takeReads();
            var response = broker.call("get_task_payload {queue: 'charges' task_key: 'charge'}");
            assertEquals(payload, response.getGetTaskPayload().getPayload().toStringUtf8());
            assertEquals(1, countPointReads(broker.takeReads(), RowKeys.BODY));
        }
    }

    private static BrokerOptions createOptions(long cacheBytes) {
        return new BrokerOptions(
                /* idBlockSize= */ 1024,
                /* maxBatchBytes= */ 1 << 20,
                /* maxRequestsInFlight= */ 2,
                cacheBytes,
                /* maxPageRows= */ 64,
                /* maxIndexEntries= */ 400,
                /* maxCachedQueues= */ 16,
                /* maxPendingEnqueues= */ 4096,
                /* maxPendingBytes= */ 64 << 20,
                /* maxLeases= */ 4096,
                /* loadResolution= */ 1_000,
                /* maxFullMeshSize= */ 16,
                /* filterBytes= */ 1 << 20);
    }

    private static long countPointReads(List<ReadOperation> reads, byte table) {
        return reads.stream()
                .filter(ReadOperation.Get.class::isInstance)
                .flatMap(read -> ((ReadOperation.Get) read).keys().stream())
                .filter(key -> key[0] == table)
                .count();
    }
}
