package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.fenceq.core.format.RowKeys;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.EnqueueResult;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.ServerFrame;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.testing.KnownIssue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test begins 2 s after the brokers' start, and 62 s after the restore. */
class CallOrderTest {
    private final SingleBroker broker = new SingleBroker();

    @BeforeEach
    void restoreBackup() {
        broker.createQueue("q", "");
        broker.call(formatEnqueue("kept", "age_millis: 999999999999 repeat: true"));
        broker.restoreShards(broker.takeSnapshot(), shard -> true, 60_000);
        broker.advanceMillis(2_000);
    }

    @Test
    void refusesCallWithoutHistoryIdFromBeforeTheReopening() {
        broker.restart();
        broker.advanceMillis(2_000);

        assertRefused("age_millis: 5000 repeat: true");
        assertRefused("age_millis: 5000");
        broker.call(formatEnqueue("later", "age_millis: 1000 repeat: true"));

        assertEquals(List.of("kept", "later"), broker.drainTasks());
    }

    /** The call's first try was 2 s after the reopening, but no shard time passes in the outage. */
    @Test
    void knownIssueAcceptsCallWithoutHistoryIdThatAnOutageHasDelayed() {
        broker.pauseMillis(5_000);
        broker.restart();

        Response response = broker.await(broker.submit(formatEnqueue("later", "age_millis: 5000 repeat: true")));

        KnownIssue.expectFailure(
                "refused by its age",
                () -> assertNotEquals(Problems.PRECEDES_DATA_LOSS, response.getProblem(), "refused by its age"));
    }

    @Test
    void acceptsCallOfThisHistoryAtAnyAge() {
        long historyId = receiveHistoryId();
        broker.restart();

        broker.call(formatEnqueue("later", "age_millis: 999999999 history_id: " + historyId));
    }

    @Test
    void refusesCallOfAnotherHistoryAtAnyAge() {
        long restoredId = receiveHistoryId();
        assertRefused("age_millis: 0 history_id: 0");
        broker.restoreShards(broker.takeSnapshot(), shard -> true);
        broker.advanceMillis(2_000);

        assertRefused("age_millis: 0 history_id: " + restoredId);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void judgesByAgeInAShardWithAnotherHistoryThanTheCatalog(boolean isCatalogRecovered) {
        broker.call("create_queue {queue: 'other' ordering_group: 'other'}");
        broker.restoreShards(broker.takeSnapshot(), shard -> (shard == 0) == isCatalogRecovered);
        broker.advanceMillis(2_000);
        String enqueue = "call_order {age_millis: %d history_id: " + receiveHistoryId()
                + "} enqueue_task {queue: 'other' task_key: 'refund' payload: ''}";

        broker.assertFails(ErrorCode.UNAVAILABLE, enqueue.formatted(60_000));
        broker.call(enqueue.formatted(1_000));
    }

    /** The marker of 0.4.x has only the epoch. The row of 0.4.1 adds a wall time and the shard time of the reopening. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void judgesByAgeInAStoreThatAnEarlierReleaseRestored(boolean isReconciled) {
        if (!isReconciled) broker.restoreShards(broker.takeSnapshot(), shard -> true);
        List<WriteOperation> writes = broker.convertSnapshot((key, value) -> {
            if (key[0] != RowKeys.DATA_LOSS) return value;
            byte[] epoch = Arrays.copyOf(value, Long.BYTES);
            byte[] shardTime = Arrays.copyOfRange(value, value.length - Long.BYTES, value.length);
            return key.length == 1 ? epoch : Bytes.concat(epoch, Longs.toByteArray(broker.getWallMillis()), shardTime);
        });
        while (!isReconciled && !isMarkerCommit(writes.get(writes.size() - 1)))
            writes = writes.subList(0, writes.size() - 1);
        broker.restartWithWrites(writes);
        broker.advanceMillis(2_000);

        assertEquals(0, receiveHistoryId());
        assertRefused("age_millis: 60000 history_id: 0");
        broker.call(formatEnqueue("later", "age_millis: 1000 history_id: 0"));
        assertEquals(List.of("kept", "later"), broker.drainTasks());
    }

    @Test
    void refusesEveryTaskOfBatch() {
        Response response = broker.call("call_order {age_millis: 65000} enqueue_tasks {tasks %s tasks %s}"
                .formatted(formatTask("refund"), formatTask("charge")));

        assertEquals(
                Collections.nCopies(2, Problems.PRECEDES_DATA_LOSS),
                response.getEnqueueTasks().getResultsList().stream()
                        .map(EnqueueResult::getProblem)
                        .toList());
        assertEquals(List.of("kept"), broker.drainTasks());
    }

    @Test
    void refusesNewTaskBehindDuplicate() {
        broker.call("call_order {age_millis: 65000} enqueue_tasks {tasks %s tasks %s}"
                .formatted(formatTask("kept"), formatTask("refund")));

        assertEquals(List.of("kept"), broker.drainTasks());
    }

    @Test
    void confirmsTaskOfTheBackup() {
        assertTrue(broker.call(formatEnqueue("kept", "age_millis: 65000 repeat: true"))
                .getEnqueueTask()
                .getDuplicate());
    }

    @Test
    void acceptsLaterCallAfterWallClockStepsBack() {
        broker.advanceMillis(5_000);
        broker.stepWallClock(-3_600_000);

        broker.call(formatEnqueue("later", "age_millis: 4000 repeat: true"));
    }

    @Test
    void refusesEarlierCallAfterWallClockStepsForward() {
        broker.stepWallClock(3_600_000);

        assertRefused("age_millis: 65000 repeat: true");
    }

    /** A marker's epoch is also its owner's ID in a {@link SingleBroker}. */
    private static boolean isMarkerCommit(WriteOperation write) {
        return write instanceof WriteOperation.Commit commit && commit.owner() == commit.epoch();
    }

    private long receiveHistoryId() {
        List<ServerFrame> frames = new ArrayList<>();
        broker.openStream(frames);
        broker.call("get_queue {queue: 'q'}");
        broker.advanceMillis(200);
        return Iterables.getOnlyElement(
                        frames.stream().filter(ServerFrame::hasHistoryId).toList())
                .getHistoryId();
    }

    private void assertRefused(String callOrder) {
        assertEquals(
                Problems.PRECEDES_DATA_LOSS,
                broker.await(broker.submit(formatEnqueue("refund", callOrder))).getProblem());
    }

    private static String formatEnqueue(String taskKey, String callOrder) {
        return "call_order {" + callOrder + "} enqueue_task " + formatTask(taskKey);
    }

    private static String formatTask(String taskKey) {
        return "{queue: 'q' ordering_key: 'a' task_key: '%s' payload: 'payload of %s'}".formatted(taskKey, taskKey);
    }
}
