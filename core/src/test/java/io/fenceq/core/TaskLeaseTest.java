package io.fenceq.core;

import static io.fenceq.protocol.v1.ErrorCode.INVALID_ARGUMENT;
import static io.fenceq.protocol.v1.ErrorCode.STALE_ATTEMPT;
import static io.fenceq.protocol.v1.ErrorCode.STALE_EPOCH;
import static io.fenceq.protocol.v1.ErrorCode.TASK_KEY_CONFLICT;
import static io.fenceq.protocol.v1.ErrorCode.TASK_NOT_FOUND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.protocol.v1.EnqueueResult;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.Partition;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.TaskState;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TaskLeaseTest {
    private final SingleBroker broker = new SingleBroker();

    @BeforeEach
    void createQueues() {
        broker.createQueue("charges", "lease_millis: 1000 task_key_retention_millis: 10000");
        broker.createQueue("refunds", "");
    }

    @Test
    void keepsKeyOrderAcrossQueuesPagesAndTakeover() {
        List<String> taskKeys =
                IntStream.range(0, 30).mapToObj(i -> "task-" + i).toList();
        for (int i = 0; i < taskKeys.size(); i++) {
            broker.enqueueTasks(i % 3 == 0 ? "refunds" : "charges", "account-7", taskKeys.get(i));
            if (i == 11) broker.restart();
        }
        assertEquals(taskKeys, broker.drainTasks());
    }

    @Test
    void handsOutABacklogOldestFirstAndMeetsTheWatermarks() {
        List<String> taskKeys =
                IntStream.range(0, 40).mapToObj(i -> "task-" + i).toList();
        for (String taskKey : taskKeys) broker.enqueueTasks("charges", taskKey, taskKey);
        broker.restart();
        List<LeasedTask> tasks = broker.leaseTasks();
        assertEquals(taskKeys, tasks.stream().map(LeasedTask::getTaskKey).toList());

        tasks.stream().filter(task -> !task.getTaskKey().equals("task-5")).forEach(broker::completeTask);
        assertEquals(tasks.get(5).getTaskId() - 1, getPartition().getAckWatermark());
        broker.completeTask(tasks.get(5));
        assertEquals(tasks.get(39).getTaskId(), getPartition().getAckWatermark());
        assertEquals(tasks.get(39).getTaskId(), getPartition().getReadWatermark());
    }

    @Test
    void handsOutTheSameTaskAfterExpiryAndRejectsTheOldAttempt() {
        broker.enqueueTasks("charges", "account-7", "charge", "refund");
        LeasedTask first = broker.leaseTask("charge");
        broker.advanceMillis(999);
        assertEquals(List.of(), broker.leaseTasks());
        broker.advanceMillis(3);
        LeasedTask second = broker.leaseTask("charge");

        assertEquals(2, second.getAttempt());
        broker.assertFails(STALE_ATTEMPT, "complete_task {receipt: '" + first.getReceipt() + "'}");
        broker.advanceMillis(2000);
        broker.completeTask(second);
        broker.leaseTask("refund");
    }

    @Test
    void exchangesAReceiptAfterTakeover() {
        broker.enqueueTasks("refunds", "account-7", "refund");
        String receipt = broker.leaseTask("refund").getReceipt();
        broker.restart();

        assertEquals(List.of(), broker.leaseTasks());
        broker.assertFails(STALE_EPOCH, "complete_task {receipt: '" + receipt + "'}");
        String exchanged = broker.call("extend_lease {receipt: '" + receipt + "'}")
                .getExtendLease()
                .getReceipt();
        assertFalse(broker.call("complete_task {receipt: '" + exchanged + "'}")
                .getCompleteTask()
                .getDuplicate());
        assertTrue(broker.call("complete_task {receipt: '" + receipt + "'}")
                .getCompleteTask()
                .getDuplicate());
    }

    @Test
    void rejectsEveryAlteredReceipt() {
        broker.enqueueTasks("refunds", "account-7", "refund");
        String receipt = broker.leaseTask("refund").getReceipt();
        for (int i = 0; i < receipt.length(); i++) {
            String altered =
                    receipt.substring(0, i) + (receipt.charAt(i) == 'B' ? 'C' : 'B') + receipt.substring(i + 1);
            Response response = broker.await(broker.submit("complete_task {receipt: '" + altered + "'}"));
            assertTrue(response.hasProblem() && !response.getProblem().getRetryable(), "index " + i + ": " + response);
        }
        assertEquals(TaskState.LEASED, broker.getTask("refunds", "refund").getState());
    }

    @Test
    void remembersATaskKeyUntilItsRetentionEnds() {
        broker.enqueueTasks("charges", "account-7", "charge");
        broker.advanceMillis(20_000);
        assertEquals(List.of("charge"), broker.drainTasks());
        broker.advanceMillis(9_000);
        broker.enqueueTasks("charges", "account-7", "charge");
        broker.assertFails(TASK_KEY_CONFLICT, "enqueue_task {queue: 'charges' task_key: 'charge' payload: 'other'}");
        assertEquals(List.of(), broker.drainTasks());

        broker.advanceMillis(1_100);
        broker.assertFails(TASK_NOT_FOUND, "get_task {queue: 'charges' task_key: 'charge'}");
        broker.enqueueTasks("charges", "account-7", "charge");
        assertEquals(1, broker.leaseTask("charge").getAttempt());
    }

    @Test
    void delaysATaskAndItsSuccessorsAcrossTakeover() {
        broker.call("enqueue_task {queue: 'charges' task_key: 'a' ordering_key: 'k' payload: 'payload of a'"
                + " delay_millis: 5000}");
        broker.enqueueTasks("charges", "k", "b");
        broker.advanceMillis(2_500);
        broker.restart();
        broker.advanceMillis(2_490);
        assertEquals(List.of(), broker.drainTasks());
        broker.advanceMillis(1_600);
        assertEquals(List.of("a", "b"), broker.drainTasks());
    }

    @Test
    void doesNotRunBeforeRunAtIfTheWallClockIsSetBack() {
        broker.call("enqueue_task {queue: 'charges' task_key: 'a' payload: 'payload of a' run_at: "
                + (broker.getWallMillis() + 1_000) + "}");
        broker.stepWallClock(-4_000);
        broker.advanceMillis(4_990);
        assertEquals(List.of(), broker.drainTasks());
        broker.advanceMillis(20);
        assertEquals(List.of("a"), broker.drainTasks());
    }

    @Test
    void runsAtRunAtAfterAnOutageOrAClockStepButKeepsRelativeDelays() {
        broker.call("enqueue_task {queue: 'charges' task_key: 'relative' payload: '' delay_millis: 60000}");
        for (int hour = 9; hour >= 1; hour--) {
            broker.call("enqueue_task {queue: 'charges' task_key: '%d' payload: 'payload of %d' run_at: %d}"
                    .formatted(hour, hour, broker.getWallMillis() + hour * 3_600_000L));
        }
        broker.stepWallClock(7 * 3_600_000L);
        broker.restart();
        broker.advanceMillis(1);
        assertEquals(List.of("7", "6", "5", "4", "3", "2", "1"), broker.drainTasks());
        assertEquals(60, Math.round(broker.getTask("charges", "8").getRemainingMillis() / 60_000.0));

        broker.stepWallClock(3_600_000);
        broker.advanceMillis(1_000);
        assertEquals(List.of("8"), broker.drainTasks());
    }

    @Test
    void commitsTheTasksOfOneKeyAtomicallyAndOthersIndependently() {
        broker.enqueueTasks("charges", "a", "a-1");
        List<EnqueueResult> results = broker.call("""
                        enqueue_tasks {
                          tasks {queue: 'refunds' ordering_key: 'a' task_key: 'a-2' payload: 'payload of a-2'}
                          tasks {queue: 'charges' ordering_key: 'b' task_key: 'b-1' payload: 'payload of b-1'}
                          tasks {queue: 'charges' ordering_key: 'a' task_key: 'a-1' payload: 'other'}
                          tasks {queue: 'refunds' ordering_key: 'b' task_key: 'b-2' payload: 'payload of b-2'}
                          tasks {queue: 'charges' ordering_key: 'c' task_key: 'c-1' payload: 'payload of c-1'}
                          tasks {queue: 'charges' ordering_key: 'c' task_key: 'c-2'}
                        }""").getEnqueueTasks().getResultsList();

        assertEquals(
                List.of(
                        "TASK_KEY_CONFLICT",
                        "READY",
                        "TASK_KEY_CONFLICT",
                        "WAITING",
                        INVALID_ARGUMENT.name(),
                        INVALID_ARGUMENT.name()),
                results.stream()
                        .map(result -> result.hasTask()
                                ? result.getTask().getState().name()
                                : result.getProblem().getCode().name())
                        .toList());
        assertEquals(List.of("a-1", "b-1", "b-2"), broker.drainTasks());
    }

    @Test
    void repeatsOnlyTheCurrentLeasesOfARequestId() {
        broker.enqueueTasks("refunds", "a", "a-1");
        broker.enqueueTasks("refunds", "b", "b-1");
        String poll = "lease_tasks {queues: 'refunds' max_tasks: 5 request_id: 'poll-1'}";
        List<LeasedTask> tasks = broker.call(poll).getLeaseTasks().getTasksList();
        assertEquals(tasks, broker.call(poll).getLeaseTasks().getTasksList());
        broker.completeTask(tasks.get(0));
        assertEquals(List.of(tasks.get(1)), broker.call(poll).getLeaseTasks().getTasksList());
    }

    /** The later copy can be the one from a closed connection, so the caller of the earlier one may still wait. */
    @Test
    void failsAPollThatACopyWithItsRequestIdReplaces() {
        broker.enqueueTasks("refunds", "a", "a-1");
        String poll = "lease_tasks {queues: 'refunds' wait_millis: 60000 request_id: 'poll-1'}";
        List<Response> earlier = broker.submit(poll);
        List<Response> later = broker.submit(poll);
        assertTrue(broker.await(earlier).getProblem().getRetryable(), earlier::toString);

        List<LeasedTask> tasks = broker.await(later).getLeaseTasks().getTasksList();
        assertEquals(1, tasks.size());
        assertEquals(tasks, broker.call(poll).getLeaseTasks().getTasksList());
    }

    @Test
    void answersAWaitingPollWhenATaskArrives() {
        List<Response> poll = broker.submit("lease_tasks {queues: 'ref*' wait_millis: 60000}");
        broker.advanceMillis(30_000);
        broker.enqueueTasks("charges", "a", "charge");
        assertEquals(List.of(), poll);
        broker.enqueueTasks("refunds", "b", "refund");
        assertEquals("refund", broker.await(poll).getLeaseTasks().getTasks(0).getTaskKey());
    }

    private Partition getPartition() {
        return broker.call("get_queue {queue: 'charges'}").getGetQueue().getPartitions(0);
    }
}
