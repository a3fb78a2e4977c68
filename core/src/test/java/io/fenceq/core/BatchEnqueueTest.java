package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.fenceq.protocol.v1.EnqueueResult;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BatchEnqueueTest {
    private final SingleBroker broker = SingleBroker.createWithTwoGateways();

    @BeforeEach
    void createQueues() {
        broker.call("create_queue {queue: 'charges' ordering_group: 'charges'}");
        broker.createQueue("refunds", "");
    }

    @Test
    void keepsTheListOrderAfterAQueueIsCreatedAgainInTheOtherGroup() {
        recreateCharges("payments");
        assertEquals(
                List.of("READY", "WAITING"),
                enqueueTasks(formatTask("charges", "a", "charge"), formatTask("refunds", "a", "refund")));
        assertEquals(List.of("charge", "refund"), broker.drainTasks());
    }

    @Test
    void refusesAKeyAtomicallyAfterAQueueIsCreatedAgainInTheOtherGroup() {
        recreateCharges("payments");
        broker.runOnOtherGateway(() -> broker.enqueueTasks("charges", "b", "charge"));
        assertEquals(
                List.of("TASK_KEY_CONFLICT", "TASK_KEY_CONFLICT"),
                enqueueTasks(formatTask("charges", "a", "charge"), formatTask("refunds", "a", "refund")));
    }

    @Test
    void failsOnlyThePresentGroupOfAnInvalidTask() {
        String invalidTask = formatTask("charges", "a", "charge") + " delay_millis: -1";
        assertEquals(List.of("INVALID_ARGUMENT", "READY"), enqueueTasks(invalidTask, formatTask("refunds", "a", "1")));
        recreateCharges("payments");
        assertEquals(
                List.of("INVALID_ARGUMENT", "INVALID_ARGUMENT"),
                enqueueTasks(invalidTask, formatTask("refunds", "a", "2")));
        recreateCharges("charges");
        assertEquals(
                List.of("INVALID_ARGUMENT", "WAITING"), enqueueTasks(invalidTask, formatTask("refunds", "a", "3")));
    }

    @Test
    void failsTheWholeKeyOfATaskWithoutAQueue() {
        assertEquals(
                List.of("QUEUE_NOT_FOUND", "QUEUE_NOT_FOUND", "INVALID_ARGUMENT", "INVALID_ARGUMENT", "READY"),
                enqueueTasks(
                        formatTask("absent", "a", "1"),
                        formatTask("refunds", "a", "2"),
                        formatTask("", "b", "3"),
                        formatTask("refunds", "b", "4"),
                        formatTask("refunds", "c", "5")));
    }

    @Test
    void createsTheFirstTaskOfEachDeduplicationIdAcrossKeys() {
        assertEquals(
                List.of("READY", "READY", "duplicate of b-y", "duplicate of a-x", "WAITING"),
                enqueueTasks(
                        formatDeduplicatedTask("a", "x"),
                        formatDeduplicatedTask("b", "y"),
                        formatDeduplicatedTask("a", "y"),
                        formatDeduplicatedTask("b", "x"),
                        formatDeduplicatedTask("b", "z")));
        assertEquals(List.of("a-x", "b-y", "b-z"), broker.drainTasks());
    }

    @Test
    void refusesKeysThatShareADeduplicationIdIndependently() {
        broker.enqueueTasks("refunds", "other", "a-x");
        assertEquals(
                List.of("TASK_KEY_CONFLICT", "TASK_KEY_CONFLICT", "INVALID_ARGUMENT", "READY"),
                enqueueTasks(
                        formatDeduplicatedTask("a", "y"),
                        formatDeduplicatedTask("a", "x"),
                        formatDeduplicatedTask("b", "y") + " delay_millis: -1",
                        formatDeduplicatedTask("c", "y")));
    }

    private void recreateCharges(String group) {
        broker.runOnOtherGateway(() -> {
            broker.call("delete_queue {queue: 'charges'}");
            broker.call("create_queue {queue: 'charges' ordering_group: '" + group + "'}");
        });
    }

    private List<String> enqueueTasks(String... tasks) {
        return broker
                .call("enqueue_tasks {tasks {" + String.join("} tasks {", tasks) + "}}")
                .getEnqueueTasks()
                .getResultsList()
                .stream()
                .map(BatchEnqueueTest::describeResult)
                .toList();
    }

    private static String describeResult(EnqueueResult result) {
        if (result.hasProblem()) return result.getProblem().getCode().name();
        return result.getTask().hasOriginal()
                ? "duplicate of " + result.getTask().getOriginal().getTaskKey()
                : result.getTask().getState().name();
    }

    private static String formatDeduplicatedTask(String orderingKey, String id) {
        return formatTask("refunds", orderingKey, orderingKey + "-" + id) + " deduplication {id: '" + id
                + "' window_millis: 300000}";
    }

    private static String formatTask(String queue, String orderingKey, String taskKey) {
        return "queue: '%s' ordering_key: '%s' task_key: '%s' payload: 'payload of %s'"
                .formatted(queue, orderingKey, taskKey, taskKey);
    }
}
