package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import io.fenceq.core.format.RowKeys;
import io.fenceq.protocol.Partitioning;
import io.fenceq.protocol.v1.EnqueueTaskResponse;
import io.fenceq.protocol.v1.ErrorCode;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Task keys and deduplication IDs that several ordering keys of a split group share. */
class SplitIdentityTest {
    private static final String STAYING_KEY = listKeys(0).get(0);
    private static final String MOVING_KEY = listKeys(1).get(0);
    private static final String OTHER_MOVING_KEY = listKeys(1).get(1);

    private final SingleBroker broker = new SingleBroker();

    @BeforeEach
    void createQueue() {
        broker.createQueue("transfers", "");
    }

    @Test
    void answersARepeatAlthoughTheAncestorHasItsTaskKeyForAnotherOrderingKey() {
        splitGroup();
        EnqueueTaskResponse debit = enqueueTask(MOVING_KEY, "transfer", "");
        EnqueueTaskResponse credit = enqueueTask(STAYING_KEY, "transfer", "");
        broker.restart();

        assertDuplicate(debit, MOVING_KEY);
        assertDuplicate(credit, STAYING_KEY);
        broker.assertFails(ErrorCode.TASK_KEY_CONFLICT, createEnqueue(OTHER_MOVING_KEY, "transfer", ""));
    }

    @Test
    void answersARepeatAlthoughTheLaterPartitionHasItsTaskKeyForAnotherOrderingKey() {
        EnqueueTaskResponse debit = enqueueTaskKeyInBothPartitions();
        broker.drainTasks();

        assertDuplicate(debit, MOVING_KEY);
        String lookUp =
                "get_task {queue: 'transfers' task_key: 'transfer' ordering_key: '" + MOVING_KEY + "' content_digest: ";
        long digest = new RowKeys().digestContent(MOVING_KEY, ByteString.copyFromUtf8("payload of transfer"));
        assertEquals(
                debit.getTaskId(),
                broker.call(lookUp + Long.toUnsignedString(digest) + "}")
                        .getGetTask()
                        .getTaskId());
        broker.assertFails(ErrorCode.TASK_KEY_CONFLICT, lookUp + "1}");
    }

    @Test
    void checksThePredecessorBeforeATaskKeyOfTheAncestor() {
        enqueueTask(STAYING_KEY, "transfer", "");
        splitGroup();

        broker.assertFails(
                ErrorCode.PREDECESSOR_MISSING, createEnqueue(MOVING_KEY, "transfer", "after {task_key: 'missing'}"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"all_states: true", "state: WAITING"})
    void repairByFilterChangesTheTaskThatItHasFound(String filter) {
        enqueueTaskKeyInBothPartitions();
        String pageToken = "";
        for (int pageCount = 0; pageCount == 0 || !pageToken.isEmpty(); pageCount++) {
            assertTrue(pageCount < 10, "the repair does not end");
            pageToken = broker.call("repair_tasks {queue: 'transfers' action: CANCEL successors: RELEASE_SUCCESSORS"
                            + " request_id: 'repair' page_token: '" + pageToken + "' " + filter + "}")
                    .getRepairTasks()
                    .getNextPageToken();
        }

        assertEquals(
                filter.contains("all_states") ? List.of() : List.of("earlier", "transfer"),
                broker.drainTasks().stream().sorted().toList());
    }

    @Test
    void deduplicationIdCoversOnlyItsOrderingKey() {
        List<String> keys = List.of(STAYING_KEY, listKeys(0).get(1), MOVING_KEY, OTHER_MOVING_KEY);
        enqueueTask(STAYING_KEY, "first-" + STAYING_KEY, createWindow(10_000));
        splitGroup();
        for (String key : keys.subList(1, keys.size()))
            assertFalse(enqueueTask(key, "first-" + key, createWindow(60_000)).getDuplicate());
        assertEquals(keys.size(), broker.drainTasks().size());
        for (String key : keys) assertDiscarded(key, "repeat-" + key);

        broker.advanceMillis(20_000);
        broker.restart();
        assertFalse(enqueueTask(STAYING_KEY, "second", createWindow(1_000)).getDuplicate());
        for (String key : keys.subList(1, keys.size())) assertDiscarded(key, "later-repeat-" + key);
        broker.advanceMillis(41_000);
        for (String key : keys)
            assertFalse(enqueueTask(key, "third-" + key, createWindow(1_000)).getDuplicate());
    }

    @Test
    void windowFollowsItsOrderingKeyAfterThatOfAnotherKeyHasEnded() {
        broker.enqueueTasks("transfers", MOVING_KEY, "earlier");
        splitGroup();
        enqueueTask(STAYING_KEY, "other", createWindow(1_000));
        assertEquals(
                0,
                enqueueTask(MOVING_KEY, "first-" + MOVING_KEY, createWindow(600_000))
                        .getPartition());
        // These requests make the later partition load the ancestor's filters.
        for (int index = 0; index < 40; index++) {
            broker.enqueueTasks("transfers", "account-" + index, "filler-" + index);
            broker.drainTasks();
            broker.advanceMillis(300);
        }

        assertDiscarded(MOVING_KEY, "repeat");
    }

    /** Returns the answer for {@link #MOVING_KEY}, which an earlier task keeps in the ancestor. */
    private EnqueueTaskResponse enqueueTaskKeyInBothPartitions() {
        broker.enqueueTasks("transfers", MOVING_KEY, "earlier");
        splitGroup();
        assertEquals(1, enqueueTask(OTHER_MOVING_KEY, "transfer", "").getPartition());
        EnqueueTaskResponse response = enqueueTask(MOVING_KEY, "transfer", "");
        assertEquals(0, response.getPartition());
        return response;
    }

    private void assertDuplicate(EnqueueTaskResponse expected, String orderingKey) {
        EnqueueTaskResponse repeat = enqueueTask(orderingKey, "transfer", "");
        assertEquals(
                List.of(true, expected.getPartition(), expected.getTaskId()),
                List.of(repeat.getDuplicate(), repeat.getPartition(), repeat.getTaskId()));
    }

    private void assertDiscarded(String orderingKey, String taskKey) {
        assertEquals(
                "first-" + orderingKey,
                enqueueTask(orderingKey, taskKey, createWindow(60_000))
                        .getOriginal()
                        .getTaskKey());
    }

    private void splitGroup() {
        broker.call("update_group {group: 'payments' partition_count: 2 narrow_deduplication: true}");
    }

    private EnqueueTaskResponse enqueueTask(String orderingKey, String taskKey, String fields) {
        return broker.call(createEnqueue(orderingKey, taskKey, fields)).getEnqueueTask();
    }

    private static String createEnqueue(String orderingKey, String taskKey, String fields) {
        return "enqueue_task {queue: 'transfers' ordering_key: '" + orderingKey + "' task_key: '" + taskKey
                + "' payload: 'payload of " + taskKey + "' " + fields + "}";
    }

    private static String createWindow(long windowMillis) {
        return "deduplication {id: 'order-7' window_millis: " + windowMillis + "}";
    }

    private static List<String> listKeys(int partition) {
        return IntStream.range(0, 20)
                .mapToObj(index -> "key-" + index)
                .filter(key -> Partitioning.getPartition(key, 2) == partition)
                .toList();
    }
}
