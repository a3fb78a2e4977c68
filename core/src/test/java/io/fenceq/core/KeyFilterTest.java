package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.core.common.Context;
import io.fenceq.core.environment.BrokerOptions;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.format.RowValues;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.protocol.v1.EnqueueTaskResponse;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.store.ReadOperation;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The in-memory store fails a test if a row exists whose read was skipped. */
class KeyFilterTest {
    private static final int PROBE_COUNT = 200;
    /** A tenth of the reads that {@link #countReadsOfNewTasks} needs without filters. */
    private static final int MAX_FILTERED_READS = 2 * PROBE_COUNT / 10;

    private SingleBroker broker = createBroker(1 << 20);
    private int nextTaskNumber;

    @Test
    void readsNoRowForNewKeysAndStillFindsDuplicatesAfterGrowthAndTakeovers() {
        broker.createQueue("charges", "");
        for (int takeoverCount = 0; takeoverCount < 3; takeoverCount++) {
            runTasks("charges", 400);
            assertFiltersLoaded("charges");
            for (int number = 0; number < nextTaskNumber; number++)
                assertTrue(enqueueTask("charges", "task-" + number, "account-" + number)
                        .getDuplicate());
            broker.restart();
        }
    }

    @Test
    void findsTheKeysOfInheritedTasksInEveryStateAndOfPausedKeys() {
        broker.createQueue("charges", "");
        broker.createQueue("refunds", "");
        broker.enqueueTasks("refunds", "blocked", "blocked-1");
        broker.failTask(broker.leaseTask("blocked-1"), "permanent: true");
        broker.enqueueTasks("refunds", "leased", "leased-1");
        broker.call("lease_tasks {queues: 'refunds' max_tasks: 1 lease_millis: 600000}");
        broker.call(
                "enqueue_task {queue: 'refunds' task_key: 'delayed-1' ordering_key: 'delayed' payload: '' delay_millis: 600000}");
        broker.call("update_ordering_key {queue: 'refunds' ordering_key: 'paused' paused: true}");
        broker.restart();
        runTasks("charges", 100);
        assertFiltersLoaded("charges");

        for (String orderingKey : List.of("blocked", "leased", "delayed", "paused"))
            assertEquals(
                    TaskState.WAITING,
                    enqueueTask("charges", orderingKey + "-2", orderingKey).getState());
        for (String taskKey : List.of("blocked-1", "leased-1", "delayed-1"))
            broker.assertFails(ErrorCode.TASK_KEY_CONFLICT, formatEnqueue("refunds", taskKey, "other"));
    }

    @Test
    void keepsKeysOfALongRetentionWhenThoseOfAShortOneExpire() {
        broker.createQueue("charges", "task_key_retention_millis: 60000");
        broker.createQueue("refunds", "");
        runTasks("refunds", 20);
        runTasks("charges", 2_000);
        broker.advanceMillis(180_000 + Context.TASK_KEY_GRACE_MILLIS);
        broker.restart();

        broker.takeReads();
        runTasks("charges", 100);
        long pageCount = broker.takeReads().stream()
                .filter(read -> read instanceof ReadOperation.Scan scan && scan.fromKey()[0] == RowKeys.RETIRED_HASHES)
                .count();
        assertEquals(1, pageCount);
        assertFiltersLoaded("charges");
        assertTrue(enqueueTask("refunds", "task-0", "account-0").getDuplicate());
        assertFalse(enqueueTask("charges", "task-20", "account-20").getDuplicate());
    }

    @Test
    void freesAnExpiredKeyWhileTheFilterStillHasItsHash() {
        broker.createQueue("charges", "task_key_retention_millis: 60000");
        broker.createQueue("refunds", "");
        runTasks("refunds", 20);
        runTasks("charges", 2_000);
        broker.advanceMillis(180_000);
        broker.restart();

        runTasks("charges", 100);
        assertFiltersLoaded("charges");
        assertTrue(enqueueTask("refunds", "task-0", "account-0").getDuplicate());
        assertFalse(enqueueTask("charges", "task-20", "account-20").getDuplicate());
    }

    @Test
    void readsTaskKeysBeyondTheMemoryLimitUntilTheyExpire() {
        broker = createBroker(2_000);
        broker.createQueue("charges", "task_key_retention_millis: 600000");
        runTasks("charges", 4_000);
        assertEquals(PROBE_COUNT, countReadsOfNewTasks("charges"));
        assertTrue(enqueueTask("charges", "task-0", "account-0").getDuplicate());

        broker.advanceMillis(800_000 + Context.TASK_KEY_GRACE_MILLIS);
        runTasks("charges", 100);
        assertFiltersLoaded("charges");
    }

    @Test
    void readsTheRowsOfAnOrderingGroupOfAnEarlierRelease() {
        broker.createQueue("charges", "");
        broker.restartWithWrites(broker.convertSnapshot((key, value) -> {
            if (key[0] != RowKeys.PARTITION || key[key.length - 1] != RowKeys.DESCRIPTOR_SUFFIX) return value;
            var queue = RowValues.parseValue(QueueDescriptor.parser(), value).toBuilder();
            queue.getGroupBuilder().clearHasFilteredKeys();
            return queue.build().toByteArray();
        }));
        runTasks("charges", 100);
        assertEquals(2 * PROBE_COUNT, countReadsOfNewTasks("charges"));
    }

    @Test
    void delaysOnlyTheOrderingKeyOfATaskThatNeedsARead() {
        broker.createQueue("charges", "");
        runTasks("charges", 100);
        assertFiltersLoaded("charges");

        broker.setReadsFailing(true);
        List<Response> repeat = broker.submit(formatEnqueue("charges", "task-0", "account-0"));
        List<Response> sameKey = broker.submit(formatEnqueue("charges", "second", "account-0"));
        assertEquals(
                TaskState.READY, enqueueTask("charges", "other", "account-1").getState());
        broker.advanceMillis(100);
        assertEquals(List.of(), repeat);
        assertEquals(List.of(), sameKey);

        broker.setReadsFailing(false);
        List<Response> last = broker.submit(formatEnqueue("charges", "third", "account-0"));
        assertTrue(broker.await(repeat).getEnqueueTask().getDuplicate());
        assertEquals(TaskState.READY, broker.await(sameKey).getEnqueueTask().getState());
        assertEquals(TaskState.WAITING, broker.await(last).getEnqueueTask().getState());
    }

    private void assertFiltersLoaded(String queue) {
        long readCount = countReadsOfNewTasks(queue);
        assertTrue(readCount <= MAX_FILTERED_READS, "readCount=" + readCount);
    }

    /** Counts the rows that enqueues read, but not those of the leases and completions. */
    private long countReadsOfNewTasks(String queue) {
        long readCount = 0;
        for (int index = 0; index < PROBE_COUNT; index++) {
            broker.takeReads();
            enqueueNewTask(queue);
            for (ReadOperation read : broker.takeReads()) {
                if (read instanceof ReadOperation.Get get)
                    readCount += get.keys().size();
            }
            broker.drainTasks();
        }
        return readCount;
    }

    private void runTasks(String queue, int taskCount) {
        for (int index = 0; index < taskCount; index++) {
            enqueueNewTask(queue);
            broker.drainTasks();
            broker.advanceMillis(1);
        }
    }

    private void enqueueNewTask(String queue) {
        int number = nextTaskNumber++;
        assertFalse(enqueueTask(queue, "task-" + number, "account-" + number).getDuplicate());
    }

    private EnqueueTaskResponse enqueueTask(String queue, String taskKey, String orderingKey) {
        return broker.call(formatEnqueue(queue, taskKey, orderingKey)).getEnqueueTask();
    }

    private static String formatEnqueue(String queue, String taskKey, String orderingKey) {
        return "enqueue_task {queue: '" + queue + "' task_key: '" + taskKey + "' ordering_key: '" + orderingKey
                + "' payload: 'payload of " + taskKey + "'}";
    }

    private static SingleBroker createBroker(long filterBytes) {
        return new SingleBroker(new BrokerOptions(
                /* idBlockSize= */ 1024,
                /* maxBatchBytes= */ 1 << 20,
                /* maxRequestsInFlight= */ 2,
                /* cacheBytes= */ 100_000,
                /* maxPageRows= */ 32,
                /* maxIndexEntries= */ 400,
                /* maxCachedQueues= */ 16,
                /* maxPendingEnqueues= */ 4096,
                /* maxPendingBytes= */ 64 << 20,
                /* maxLeases= */ 4096,
                /* loadResolution= */ 1_000,
                /* maxFullMeshSize= */ 16,
                filterBytes));
    }
}
