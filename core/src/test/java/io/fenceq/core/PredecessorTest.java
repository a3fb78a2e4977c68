package io.fenceq.core;

import static io.fenceq.protocol.v1.ErrorCode.INVALID_ARGUMENT;
import static io.fenceq.protocol.v1.ErrorCode.PERMISSION_DENIED;
import static io.fenceq.protocol.v1.ErrorCode.PREDECESSOR_MISSING;
import static io.fenceq.protocol.v1.ErrorCode.QUEUE_NOT_FOUND;
import static io.fenceq.protocol.v1.ErrorCode.TASK_KEY_CONFLICT;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import io.fenceq.core.access.Action;
import io.fenceq.core.access.Principal;
import io.fenceq.protocol.ContentDigest;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Problem;
import io.fenceq.protocol.v1.Response;
import io.fenceq.store.WriteOperation;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PredecessorTest {
    private static final String AFTER_CHARGE = "after {task_key: 'charge'}";

    private final SingleBroker broker = new SingleBroker();

    @BeforeEach
    void createQueue() {
        broker.createQueue("q", "task_key_retention_millis: 60000");
    }

    @Test
    void refusesUntilThePredecessorIsCommitted() {
        Problem problem = broker.await(broker.submit(formatEnqueue("refund", AFTER_CHARGE)))
                .getProblem();
        assertEquals(PREDECESSOR_MISSING, problem.getCode());
        assertTrue(problem.getRetryable());

        broker.enqueueTasks("q", "a", "charge");
        assertFalse(broker.call(formatEnqueue("refund", AFTER_CHARGE))
                .getEnqueueTask()
                .getDuplicate());
        assertEquals(List.of("charge", "refund"), broker.drainTasks());
    }

    @Test
    void acceptsAChainThatArrivesBeforeItsFirstCommit() {
        broker.restart();
        List<List<Response>> responses = List.of(
                broker.submit(formatEnqueue("charge", "call_id: 1")),
                broker.submit(formatEnqueue("fee", "call_id: 2 after {task_key: 'charge' call_id: 1}")),
                broker.submit(formatEnqueue("refund", "after {task_key: 'fee' call_id: 2}")));

        for (List<Response> response : responses)
            assertTrue(broker.await(response).hasEnqueueTask());
        assertEquals(List.of("charge", "fee", "refund"), broker.drainTasks());
    }

    @Test
    void oldDuplicateDoesNotLetItsSuccessorOvertakeAFailedTask() {
        broker.enqueueTasks("q", "a", "fee");

        broker.assertFails(PREDECESSOR_MISSING, formatEnqueue("fee", "call_id: 2 " + AFTER_CHARGE));
        broker.assertFails(PREDECESSOR_MISSING, formatEnqueue("refund", "after {task_key: 'fee' call_id: 2}"));
    }

    @Test
    void keepsTheCallIdInEveryStateAndAcrossTakeovers() {
        String after = "after {task_key: 'charge' call_id: 18446744073709551614}";
        broker.enqueueTasks("q", "a", "first");
        broker.call(formatEnqueue("charge", "call_id: 18446744073709551614"));
        broker.restart();
        assertEquals(List.of("first", "charge"), broker.drainTasks());
        broker.restart();

        broker.assertFails(
                PREDECESSOR_MISSING, formatEnqueue("refund", "after {task_key: 'charge' call_id: 4294967294}"));
        broker.call(formatEnqueue("refund", after));
    }

    @Test
    void conflictingTaskDoesNotStandForThePredecessor() {
        broker.call("enqueue_task {queue: 'q' ordering_key: 'a' task_key: 'charge' payload: 'other'}");
        broker.assertFails(TASK_KEY_CONFLICT, formatEnqueue("charge", ""));

        broker.assertFails(PREDECESSOR_MISSING, formatEnqueue("refund", formatAfter("charge", "payload of charge")));
        broker.call(formatEnqueue("refund", formatAfter("charge", "other")));
    }

    @Test
    void computesTheDigestOfTheManual() {
        assertEquals(
                "14423620680467870928",
                Long.toUnsignedString(
                        new ContentDigest().digestContent("account-7", ByteString.copyFromUtf8("12.50 EUR"))));
    }

    @Test
    void taskOfAnotherOrderingKeyIsNoPredecessor() {
        broker.enqueueTasks("q", "other", "charge");
        broker.assertFails(PREDECESSOR_MISSING, formatEnqueue("refund", AFTER_CHARGE));
        broker.drainTasks();
        broker.assertFails(PREDECESSOR_MISSING, formatEnqueue("refund", formatAfter("charge", "payload of charge")));
        broker.assertFails(PREDECESSOR_MISSING, formatEnqueue("refund", AFTER_CHARGE));
    }

    @Test
    void callIdOrDigestOfAFinishedTaskOfAnotherOrderingKeyIsNoPredecessor() {
        broker.call(
                "enqueue_task {queue: 'q' ordering_key: 'other' task_key: 'charge' payload: 'payload of charge' call_id: 7}");
        broker.drainTasks();
        String digest = Long.toUnsignedString(
                new ContentDigest().digestContent("other", ByteString.copyFromUtf8("payload of charge")));

        for (String field : List.of("call_id: 7", "content_digest: " + digest))
            broker.assertFails(
                    PREDECESSOR_MISSING, formatEnqueue("refund", "after {task_key: 'charge' " + field + "}"));
    }

    @Test
    void duplicateWithItsOwnCallIdStillNeedsItsPredecessor() {
        broker.call(formatEnqueue("refund", "call_id: 7"));

        broker.assertFails(PREDECESSOR_MISSING, formatEnqueue("refund", "call_id: 7 " + AFTER_CHARGE));
    }

    @Test
    void enqueueThatComparesAFinishedPredecessorKeepsItsPosition() {
        broker.enqueueTasks("q", "a", "charge");
        broker.drainTasks();
        broker.holdNextScan();
        List<Response> refund = broker.submit(formatEnqueue("refund", AFTER_CHARGE));
        List<Response> fee = broker.submit(formatEnqueue("fee", ""));
        broker.advanceMillis(5);
        assertEquals(List.of(), refund);
        broker.releaseScan();

        assertTrue(broker.await(refund).hasEnqueueTask() && broker.await(fee).hasEnqueueTask());
        assertEquals(List.of("refund", "fee"), broker.drainTasks());
    }

    @Test
    void expiredPredecessorIsMissingExceptForTheCallThatFollowedIt() {
        broker.enqueueTasks("q", "a", "charge");
        broker.drainTasks();
        broker.call(formatEnqueue("refund", "call_id: 7 " + AFTER_CHARGE));
        broker.advanceMillis(61_000);

        broker.assertFails(PREDECESSOR_MISSING, formatEnqueue("refund", AFTER_CHARGE));
        assertTrue(broker.call(formatEnqueue("refund", "call_id: 7 " + AFTER_CHARGE))
                .getEnqueueTask()
                .getDuplicate());
    }

    @Test
    void expiredDiscardedPredecessorIsMissingExceptForTheCallThatFollowedIt() {
        for (String taskKey : List.of("original", "charge"))
            broker.call(formatEnqueue(taskKey, "deduplication {id: 'id' window_millis: 10000}"));
        broker.call(formatEnqueue("refund", "call_id: 7 " + AFTER_CHARGE));
        broker.advanceMillis(61_000);

        broker.assertFails(PREDECESSOR_MISSING, formatEnqueue("refund", AFTER_CHARGE));
        assertTrue(broker.call(formatEnqueue("refund", "call_id: 7 " + AFTER_CHARGE))
                .getEnqueueTask()
                .getDuplicate());
    }

    @Test
    void scheduledCancelledAndDiscardedPredecessorsAreCommitted() {
        broker.call(formatEnqueue("scheduled", "schedule_at: " + (broker.getWallMillis() + 50_000)));
        broker.enqueueTasks("q", "a", "cancelled");
        broker.call("repair_task {queue: 'q' task_key: 'cancelled' action: CANCEL successors: RELEASE_SUCCESSORS}");
        for (String taskKey : List.of("original", "discarded"))
            broker.call(formatEnqueue(taskKey, "deduplication {id: 'id' window_millis: 10000}"));
        broker.restart();

        for (String taskKey : List.of("scheduled", "cancelled", "discarded")) {
            broker.assertFails(PREDECESSOR_MISSING, formatEnqueue("after-" + taskKey, formatAfter(taskKey, "other")));
            broker.call(formatEnqueue("after-" + taskKey, formatAfter(taskKey, "payload of " + taskKey)));
        }
    }

    @Test
    void discardedTaskIsAPredecessorOnlyOfItsOwnOrderingKey() {
        String deduplication = "deduplication {id: 'id' window_millis: 10000}";
        String enqueue = "enqueue_task {queue: 'q' payload: '' " + deduplication + " %s}";
        broker.call(enqueue.formatted("task_key: 'original' ordering_key: 'other'"));
        broker.call(enqueue.formatted("task_key: 'foreign' ordering_key: 'other'"));
        broker.call(enqueue.formatted("task_key: 'unordered'"));
        broker.call(formatEnqueue("charge", deduplication));
        broker.restart();

        broker.assertFails(PREDECESSOR_MISSING, formatEnqueue("refund", "after {task_key: 'foreign'}"));
        broker.assertFails(PREDECESSOR_MISSING, formatEnqueue("refund", "after {task_key: 'unordered'}"));
        assertFalse(broker.call(formatEnqueue("refund", AFTER_CHARGE))
                .getEnqueueTask()
                .getDuplicate());
    }

    @Test
    void predecessorThatARestoreLostIsMissingUntilItsReplay() {
        broker.enqueueTasks("q", "other", "earlier");
        List<WriteOperation> snapshot = broker.takeSnapshot();
        broker.enqueueTasks("q", "a", "charge");
        broker.restoreShards(snapshot, shard -> true);

        broker.assertFails(PREDECESSOR_MISSING, formatEnqueue("refund", AFTER_CHARGE));
        broker.enqueueTasks("q", "a", "charge");
        broker.call(formatEnqueue("refund", AFTER_CHARGE));
    }

    @Test
    void batchMayNameItsEarlierTasksAndFailsOnlyTheKeyOfAMissingOne() {
        String charge = "tasks {" + formatTask("charge", "") + "} ";
        String refund = "tasks {" + formatTask("refund", AFTER_CHARGE) + "} ";
        String other = "tasks {queue: 'q' ordering_key: 'b' task_key: 'other' payload: ''}";

        assertEquals(
                List.of(PREDECESSOR_MISSING, PREDECESSOR_MISSING, ErrorCode.ERROR_CODE_UNSPECIFIED),
                enqueueBatch(refund + charge + other));
        assertEquals(Set.of(ErrorCode.ERROR_CODE_UNSPECIFIED), Set.copyOf(enqueueBatch(charge + refund)));
    }

    @Test
    void findsPredecessorInAnotherQueueOfTheGroupOnly() {
        String refund = formatEnqueue("refund", "after {queue: 'charges' task_key: 'charge'}");
        broker.assertFails(QUEUE_NOT_FOUND, refund);
        broker.call("create_queue {queue: 'charges' ordering_group: 'other'}");
        broker.assertFails(INVALID_ARGUMENT, refund);
        broker.call("delete_queue {queue: 'charges'}");
        broker.createQueue("charges", "");
        broker.enqueueTasks("q", "a", "charge");
        broker.assertFails(PREDECESSOR_MISSING, refund);

        broker.enqueueTasks("charges", "a", "charge");
        assertTrue(broker.call(refund).getEnqueueTask().getTaskId() > 0);
    }

    @Test
    void noticesThatThePredecessorsQueueWasCreatedAgain() {
        var twoGateways = SingleBroker.createWithTwoGateways();
        String refund = formatEnqueue("refund", "after {queue: 'charges' task_key: 'charge'}");
        twoGateways.createQueue("q", "");
        twoGateways.createQueue("charges", "");
        twoGateways.enqueueTasks("charges", "a", "charge");
        twoGateways.drainTasks();
        twoGateways.runOnOtherGateway(() -> {
            twoGateways.call("delete_queue {queue: 'charges'}");
            twoGateways.createQueue("charges", "");
        });

        twoGateways.assertFails(PREDECESSOR_MISSING, refund);
        twoGateways.enqueueTasks("charges", "a", "charge");
        twoGateways.call(refund);
    }

    @Test
    void requiresProduceForThePredecessorsQueue() {
        broker.setPrincipal(new Principal("refunds", "ID", Set.of(Action.PRODUCE), List.of("q")));
        String task = formatTask("refund", "after {queue: 'charges' task_key: 'charge'}");

        broker.assertFails(PERMISSION_DENIED, "enqueue_task {" + task + "}");
        broker.assertFails(PERMISSION_DENIED, "enqueue_tasks {tasks {" + task + "}}");
    }

    @Test
    void refusesInvalidPredecessors() {
        for (String after : List.of(
                "",
                "task_key: 'refund'",
                "task_key: 'refund' queue: 'q'",
                "task_key: 'charge' queue: 'a b'",
                "task_key: '" + "k".repeat(513) + "'"))
            broker.assertFails(INVALID_ARGUMENT, formatEnqueue("refund", "after {" + after + "}"));
        broker.assertFails(
                INVALID_ARGUMENT, "enqueue_task {queue: 'q' task_key: 'refund' payload: '' " + AFTER_CHARGE + "}");
    }

    private List<ErrorCode> enqueueBatch(String tasks) {
        return broker.call("enqueue_tasks {" + tasks + "}").getEnqueueTasks().getResultsList().stream()
                .map(result -> result.getProblem().getCode())
                .toList();
    }

    private static String formatAfter(String taskKey, String payload) {
        long digest = new ContentDigest().digestContent("a", ByteString.copyFromUtf8(payload));
        return "after {task_key: '" + taskKey + "' content_digest: " + Long.toUnsignedString(digest) + "}";
    }

    private static String formatEnqueue(String taskKey, String fields) {
        return "enqueue_task {" + formatTask(taskKey, fields) + "}";
    }

    private static String formatTask(String taskKey, String fields) {
        return "queue: 'q' ordering_key: 'a' task_key: '" + taskKey + "' payload: 'payload of " + taskKey + "' "
                + fields;
    }
}
