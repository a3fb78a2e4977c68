package io.fenceq.core;

import static io.fenceq.core.common.Context.TASK_KEY_GRACE_MILLIS;
import static io.fenceq.protocol.v1.ErrorCode.TASK_KEY_CONFLICT;
import static io.fenceq.protocol.v1.ErrorCode.TASK_NOT_FOUND;
import static io.fenceq.protocol.v1.ErrorCode.UNAVAILABLE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import io.fenceq.core.access.Principal;
import io.fenceq.protocol.Enqueues;
import io.fenceq.protocol.v1.ClientFrame;
import io.fenceq.protocol.v1.EnqueueTaskResponse;
import io.fenceq.protocol.v1.Problem;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.ServerFrame;
import io.fenceq.store.testing.KnownIssue;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An enqueue is judged by the time of its first try, and is not applied after its timeout. */
class RequestAgeTest {
    private static final long RETENTION_MILLIS = 20_000;
    private static final long GRACE_MILLIS = 600_000;

    private final SingleBroker broker = new SingleBroker();

    @BeforeEach
    void createQueue() {
        broker.createQueue("q", "task_key_retention_millis: " + RETENTION_MILLIS);
    }

    @ParameterizedTest
    @CsvSource({"age_millis, 3000", "retry_age_millis, 3000", "age_millis, 280000"})
    void callFromWithinTheRetentionIsADuplicateAfterIt(String ageField, long lateMillis) {
        long taskId = enqueueTask("charge", "").getTaskId();
        broker.drainTasks();
        broker.advanceMillis(RETENTION_MILLIS + lateMillis);
        broker.restart();
        // These load the filter of finished task keys, which must still have the expired one.
        for (int index = 0; index < 70; index++) broker.enqueueTasks("q", "b", "other-" + index);
        broker.drainTasks();
        String order = "call_order {" + ageField + ": " + (lateMillis + 5_000) + "}";

        EnqueueTaskResponse repeat = enqueueTask("charge", order);

        assertTrue(repeat.getDuplicate());
        assertEquals(taskId, repeat.getTaskId());
        broker.assertFails(TASK_KEY_CONFLICT, formatEnqueue("charge", order).replace("payload of", "other"));
        broker.assertFails(TASK_NOT_FOUND, "get_task {queue: 'q' task_key: 'charge'}");
        assertEquals(List.of(), broker.drainTasks());
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "deduplication {id: 'id' window_millis: 1000}"})
    void callFromAnOutageAfterTheRetentionIsNoDuplicate(String deduplication) {
        String charge = formatTask("a", "charge", deduplication);
        broker.call("enqueue_tasks {" + formatTask("a", "first", deduplication) + charge + "}");
        broker.drainTasks();
        broker.advanceMillis(RETENTION_MILLIS + 2_000);
        enqueueTask("other", "");
        broker.drainTasks();
        broker.pauseMillis(16_000);
        broker.restart();

        Response response = broker.call(formatOldBatch(charge));

        Problem problem = response.hasProblem()
                ? response.getProblem()
                : response.getEnqueueTasks().getResults(0).getProblem();
        assertEquals(UNAVAILABLE, problem.getCode(), response::toString);
        assertFalse(enqueueTask("charge", "").getDuplicate());
        assertEquals(List.of("charge"), broker.drainTasks());
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "call_order {age_millis: 2000}"})
    void callFromAfterTheRetentionCreatesATask(String order) {
        for (int round = 0; round < 3; round++) {
            assertFalse(enqueueTask("charge", order).getDuplicate());
            assertEquals(List.of("charge"), broker.drainTasks());
            broker.advanceMillis(RETENTION_MILLIS + 2_100);
        }
    }

    @Test
    void discardedTaskKeyStaysDiscardedForACallFromWithinTheRetention() {
        String deduplication = "deduplication {id: 'id' window_millis: 1000} payload:";
        String repeat = formatEnqueue("repeat", "%s").replace("payload:", deduplication);
        broker.call(formatEnqueue("charge", "").replace("payload:", deduplication));
        broker.call(repeat.formatted(""));
        broker.drainTasks();
        broker.advanceMillis(RETENTION_MILLIS + 60_000);
        broker.restart();

        Response response = broker.call(repeat.formatted("call_order {age_millis: 65000}"));

        assertEquals("charge", response.getEnqueueTask().getOriginal().getTaskKey());
        assertFalse(broker.call(repeat.formatted("")).getEnqueueTask().getDuplicate());
    }

    @Test
    void eachTaskOfABatchIsJudgedByItsOwnAge() {
        enqueueTask("payout", "");
        enqueueTask("charge", "");
        broker.drainTasks();
        broker.advanceMillis(RETENTION_MILLIS + 5_000);

        broker.call(formatOldBatch(
                formatTask("a", "payout", "age_millis: 15000"), formatTask("a", "charge", "age_millis: 0")));

        assertEquals(List.of("charge"), broker.drainTasks());
    }

    @ParameterizedTest
    @CsvSource({"a, false", "b, false", "a, true", "b, true"})
    void ageOfAnotherTaskMakesNoDuplicate(String otherKey, boolean isDiscarded) {
        String deduplication = isDiscarded ? "deduplication {id: 'id' window_millis: 1000}" : "";
        String charge = formatTask("a", "charge", deduplication);
        broker.call("enqueue_tasks {" + formatTask("a", "first", deduplication) + charge + "}");
        broker.drainTasks();
        broker.advanceMillis(RETENTION_MILLIS + 5_000);

        Response response = broker.call(formatOldBatch(formatTask(otherKey, "payout", ""), charge));

        assertEquals(
                UNAVAILABLE,
                response.getEnqueueTasks().getResults(1).getProblem().getCode());
        assertEquals(otherKey.equals("a") ? List.of() : List.of("payout"), broker.drainTasks());
        assertTrue(broker.call(formatOldBatch(charge))
                .getEnqueueTasks()
                .getResults(0)
                .getTask()
                .getDuplicate());
    }

    @Test
    void agesDoNotCountTowardTheSizeLimitOfABatch() {
        var request = Request.newBuilder();
        var batch = request.getEnqueueTasksBuilder();
        for (int index = 0; index < 4; index++)
            batch.addTasksBuilder()
                    .setQueue("q")
                    .setTaskKey("task-" + index)
                    .setPayload(ByteString.copyFrom(new byte[1 << 20]));
        var lastTask = batch.getTasksBuilder(3);
        int excessBytes = batch.build().getSerializedSize() - Enqueues.MAX_BATCH_BYTES;
        ByteString payload = lastTask.getPayload();
        batch.getTasksBuilderList().forEach(task -> task.setAgeMillis(1_000));

        for (int addedBytes = 1; addedBytes >= 0; addedBytes--) {
            lastTask.setPayload(payload.substring(excessBytes - addedBytes));
            List<Response> responses = new ArrayList<>();
            var unused = broker.getGateway().submit(Principal.ANONYMOUS, request.build(), responses::add);
            assertEquals(addedBytes == 0, broker.await(responses).hasEnqueueTasks());
        }
    }

    @Test
    void uploadCountsForEveryTaskOfABatch() {
        enqueueTask("charge", "");
        broker.drainTasks();
        broker.advanceMillis(RETENTION_MILLIS + 5_000);
        String batch = formatOldBatch(formatTask("a", "charge", ""), formatTask("a", "refund", ""));

        broker.call(batch.replace("age_millis", "upload_millis"));

        assertEquals(List.of("refund"), broker.drainTasks());
    }

    @ParameterizedTest
    @ValueSource(strings = {"payload of", "other"})
    void callAfterAPauseIsNoDuplicateByTheLengthOfThatPause(String payloadPrefix) {
        enqueueTask("charge", "");
        broker.drainTasks();
        broker.advanceMillis(RETENTION_MILLIS - 2_000);
        broker.pauseMillis(4_000);
        String enqueue = formatEnqueue("charge", "").replace("payload of", payloadPrefix);

        broker.assertFails(UNAVAILABLE, enqueue);

        broker.advanceMillis(1_500);
        assertFalse(broker.call("call_order {age_millis: 1500}" + enqueue)
                .getEnqueueTask()
                .getDuplicate());
    }

    @Test
    void callOfAStreamWhoseClockHasStoodStillIsNoDuplicateByThatTime() throws TextFormat.ParseException {
        enqueueTask("charge", "");
        broker.drainTasks();
        broker.advanceMillis(RETENTION_MILLIS - 2_000);
        List<ServerFrame> frames = new ArrayList<>();
        var stream = broker.openStream(frames);
        stream.onFrame(TextFormat.parse("worker_time_millis: 500", ClientFrame.class));
        broker.advanceMillis(4_000);

        stream.onFrame(TextFormat.parse(
                "worker_time_millis: 501 requests {" + formatEnqueue("charge", "") + "}", ClientFrame.class));
        broker.advanceMillis(10);

        assertEquals(
                List.of(UNAVAILABLE),
                frames.stream()
                        .flatMap(frame -> frame.getResponsesList().stream())
                        .map(response -> response.getProblem().getCode())
                        .toList());
    }

    @Test
    void knownIssueCallJustAfterTheRetentionIsNoDuplicateByAShortDelay() throws TextFormat.ParseException {
        enqueueTask("charge", "");
        broker.call("complete_task {receipt: '" + broker.leaseTask("charge").getReceipt() + "'}");
        broker.advanceMillis(RETENTION_MILLIS - 100);
        List<ServerFrame> frames = new ArrayList<>();
        var stream = broker.openStream(frames);
        stream.onFrame(TextFormat.parse("worker_time_millis: 500", ClientFrame.class));
        broker.advanceMillis(200);
        broker.assertFails(TASK_NOT_FOUND, "get_task {queue: 'q' task_key: 'charge'}");

        stream.onFrame(TextFormat.parse(
                "worker_time_millis: 501 requests {" + formatEnqueue("charge", "") + "}", ClientFrame.class));
        broker.advanceMillis(10);

        boolean isDuplicate = frames.stream()
                .flatMap(frame -> frame.getResponsesList().stream())
                .anyMatch(response -> response.getEnqueueTask().getDuplicate());
        KnownIssue.expectFailure("is a duplicate", () -> assertFalse(isDuplicate, "is a duplicate"));
    }

    /** The stream's second frame is sent before the task's first commit, and arrives 25 s later. */
    @Test
    void knownIssueDelayedCopyOfALongIdleStreamCreatesNoTask() throws TextFormat.ParseException {
        var stream = broker.openStream(new ArrayList<>());
        stream.onFrame(TextFormat.parse("worker_time_millis: 500", ClientFrame.class));
        long idleMillis = 3_000_000;
        broker.advanceMillis(idleMillis);
        enqueueTask("charge", "");
        broker.drainTasks();
        broker.advanceMillis(RETENTION_MILLIS + 5_000);

        stream.onFrame(TextFormat.parse(
                "worker_time_millis: " + (500 + idleMillis) + " requests {" + formatEnqueue("charge", "") + "}",
                ClientFrame.class));
        broker.advanceMillis(10);

        List<String> taskKeys = broker.drainTasks();
        KnownIssue.expectFailure("repeated tasks", () -> assertEquals(List.of(), taskKeys, "repeated tasks"));
    }

    @Test
    void timeAtTheBrokerCountsTowardTheAge() {
        enqueueTask("charge", "");
        broker.drainTasks();
        broker.advanceMillis(RETENTION_MILLIS - 500);
        broker.setReadsFailing(true);
        List<Response> responses = broker.submit(formatEnqueue("charge", ""));
        broker.advanceMillis(1_500);
        broker.setReadsFailing(false);

        assertTrue(broker.await(responses).getEnqueueTask().getDuplicate());
    }

    @Test
    void callFromWithinTheRetentionCreatesNoTaskAfterTheGracePeriod() {
        long retentionMillis = 4 * TASK_KEY_GRACE_MILLIS;
        broker.call("update_queue {queue: 'q' settings {task_key_retention_millis: " + retentionMillis + "}}");
        enqueueTask("charge", "");
        broker.drainTasks();
        long lateMillis = 2 * TASK_KEY_GRACE_MILLIS;
        broker.advanceMillis(retentionMillis + lateMillis);

        broker.await(broker.submit(formatEnqueue("charge", "call_order {age_millis: " + (lateMillis + 5_000) + "}")));

        assertEquals(List.of(), broker.drainTasks());
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "deduplication {id: 'id' window_millis: 1000}"})
    void gracePeriodGrowsWithTheRetention(String deduplication) {
        recreateQueue(24 * GRACE_MILLIS);
        String charge = formatTask("a", "charge", deduplication);
        broker.call("enqueue_tasks {" + formatTask("a", "first", deduplication) + charge + "}");
        broker.drainTasks();
        broker.advanceMillis(25 * GRACE_MILLIS - 10_000);
        broker.restart();
        String order = "call_order {age_millis: " + (GRACE_MILLIS - 5_000) + "}";

        broker.call(order + " enqueue_tasks {" + charge + "}");
        enqueueTask("refund", order);

        assertEquals(List.of("refund"), broker.drainTasks());
        broker.advanceMillis(60_000);
        broker.assertFails(
                UNAVAILABLE, formatEnqueue("charge", "call_order {age_millis: " + (GRACE_MILLIS + 55_000) + "}"));
    }

    @ParameterizedTest
    @ValueSource(longs = {-1, 24 * GRACE_MILLIS})
    void raisedRetentionDoesNotAdmitACallWhoseTaskIsForgotten(long retentionMillis) {
        enqueueTask("charge", "");
        broker.drainTasks();
        setRetention(2 * RETENTION_MILLIS);
        setRetention(retentionMillis);
        long ageMillis = RETENTION_MILLIS + TASK_KEY_GRACE_MILLIS + 60_000;
        broker.advanceMillis(ageMillis);
        broker.restart();

        broker.assertFails(UNAVAILABLE, formatEnqueue("charge", "call_order {age_millis: " + ageMillis + "}"));
    }

    /** The store forbids an earlier expiry of an archived row. */
    @Test
    void taskKeyThatIsReusedUnderALowerRetentionKeepsItsGracePeriod() {
        setRetention(24 * GRACE_MILLIS);
        enqueueTask("charge", "");
        broker.drainTasks();
        broker.advanceMillis(24 * GRACE_MILLIS + 1_000);
        setRetention(RETENTION_MILLIS);
        long taskId = enqueueTask("charge", "").getTaskId();
        broker.restart();
        broker.drainTasks();
        broker.advanceMillis(GRACE_MILLIS);
        broker.restart();

        assertEquals(
                taskId,
                enqueueTask("charge", "call_order {age_millis: " + GRACE_MILLIS + "}")
                        .getTaskId());
    }

    private void recreateQueue(long retentionMillis) {
        broker.call("delete_queue {queue: 'q'}");
        broker.createQueue("q", "task_key_retention_millis: " + retentionMillis);
    }

    private void setRetention(long retentionMillis) {
        broker.call("update_queue {queue: 'q' settings {task_key_retention_millis: " + retentionMillis + "}}");
    }

    @Test
    void refusesACallWhoseOwnTaskMayBeForgotten() {
        broker.createQueue("week", "");
        enqueueTask("charge", "");
        broker.drainTasks();
        long ageMillis = RETENTION_MILLIS + 2 * TASK_KEY_GRACE_MILLIS;
        broker.advanceMillis(ageMillis);
        String enqueue = formatEnqueue("other", "call_order {age_millis: " + ageMillis + "}");

        broker.assertFails(UNAVAILABLE, enqueue);

        assertFalse(
                broker.call(enqueue.replace("'q'", "'week'")).getEnqueueTask().getDuplicate());
    }

    @ParameterizedTest
    @ValueSource(strings = {"enqueue_task {%s}", "enqueue_tasks {tasks {%s}}"})
    void enqueueThatAwaitsItsShardIsNotAppliedAfterItsTimeout(String format) {
        enqueueTask("first", "");
        broker.restart();
        broker.setReadsFailing(true);
        String task = "queue: 'q' task_key: '%1$s' payload: 'payload of %1$s'";
        List<Response> late = broker.submit("timeout_millis: 100 " + format.formatted(task.formatted("late")));
        List<Response> timely = broker.submit("timeout_millis: 4000 " + format.formatted(task.formatted("timely")));
        broker.advanceMillis(500);
        broker.setReadsFailing(false);

        String response = broker.await(late).toString();
        broker.await(timely);

        assertTrue(response.contains("UNAVAILABLE") && response.contains("timeoutMillis=100"), response);
        assertEquals(List.of("first", "timely"), broker.drainTasks());
    }

    @Test
    void streamWhoseClockHasFallenBehindStillMeetsItsTimeouts() throws TextFormat.ParseException {
        var stream = broker.openStream(new ArrayList<>());
        stream.onFrame(TextFormat.parse("worker_time_millis: 500", ClientFrame.class));
        broker.advanceMillis(2_000);

        String enqueue = formatEnqueue("charge", "timeout_millis: 300");
        stream.onFrame(TextFormat.parse("worker_time_millis: 501 requests {" + enqueue + "}", ClientFrame.class));
        broker.advanceMillis(10);

        assertEquals(List.of("charge"), broker.drainTasks());
    }

    @Test
    void enqueueIsNotAppliedAfterAPauseThatExceedsItsTimeout() throws TextFormat.ParseException {
        enqueueTask("first", "");
        var stream = broker.openStream(new ArrayList<>());
        broker.pauseMillis(3_000);

        String enqueue = formatEnqueue("late", "timeout_millis: 300");
        stream.onFrame(TextFormat.parse("requests {" + enqueue + "}", ClientFrame.class));
        enqueueTask("timely", "timeout_millis: 9000");

        assertEquals(List.of("first", "timely"), broker.drainTasks());
    }

    private EnqueueTaskResponse enqueueTask(String taskKey, String fields) {
        return broker.call(formatEnqueue(taskKey, fields)).getEnqueueTask();
    }

    private static String formatOldBatch(String... tasks) {
        return "call_order {age_millis: 15000} enqueue_tasks {" + String.join(" ", tasks) + "}";
    }

    private static String formatTask(String orderingKey, String taskKey, String fields) {
        return "tasks {queue: 'q' ordering_key: '%1$s' task_key: '%2$s' payload: 'payload of %2$s' %3$s}"
                .formatted(orderingKey, taskKey, fields);
    }

    private static String formatEnqueue(String taskKey, String fields) {
        return fields + " enqueue_task {queue: 'q' ordering_key: 'a' task_key: '" + taskKey + "' payload: 'payload of "
                + taskKey + "'}";
    }
}
