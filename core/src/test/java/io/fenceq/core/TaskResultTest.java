package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.TextFormat;
import io.fenceq.core.access.Action;
import io.fenceq.core.access.Principal;
import io.fenceq.core.common.Context;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.format.TaskRecords;
import io.fenceq.core.metrics.CoreMetrics;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.protocol.v1.TaskStatus;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TaskResultTest {
    private static final String QUERY = "get_task {queue: 'charges' task_key: 'a' wait_millis: 60000}";

    private final SingleBroker broker = new SingleBroker();

    @BeforeEach
    void enqueueTask() {
        broker.createQueue("charges", "dead_letter: true");
        broker.enqueueTasks("charges", "account", "a");
    }

    @Test
    void waitEndsWithTheCompletionAndReadsNothingMeanwhile() {
        broker.advanceMillis(30_000); // The shard loads its filters.
        List<Response> responses = broker.submit(QUERY);
        broker.advanceMillis(100);
        broker.takeReads();
        broker.advanceMillis(30_000);
        assertEquals(List.of(), broker.takeReads());
        String receipt = broker.leaseTask("a").getReceipt();
        assertEquals(List.of(), responses);
        long startNanos = broker.getNanos();
        broker.call(createCompletion(receipt, "approved"));
        assertEquals(
                "approved", broker.await(responses).getGetTask().getResult().toStringUtf8());
        assertTrue(broker.getNanos() - startNanos < 50 * Context.MILLISECOND);

        broker.restart();
        assertTrue(broker.call(createCompletion(receipt, "approved"))
                .getCompleteTask()
                .getDuplicate());
        broker.assertFails(ErrorCode.STALE_ATTEMPT, createCompletion(receipt, "declined"));
        assertEquals("approved", broker.getTask("charges", "a").getResult().toStringUtf8());
    }

    @Test
    void waitEndsAtItsTimeOrWithADeadLetter() {
        long startNanos = broker.getNanos();
        assertEquals(TaskState.READY, broker.call(QUERY).getGetTask().getState());
        assertEquals(60, (broker.getNanos() - startNanos) / Context.SECOND);
        List<Response> responses = broker.submit(QUERY);
        broker.failTask(broker.leaseTask("a"), "permanent: true");
        broker.advanceMillis(50);
        assertEquals(TaskState.DEAD_LETTERED, responses.get(0).getGetTask().getState());
    }

    @Test
    void stoppingBrokerEndsWaits() {
        List<Response> responses = broker.submit(QUERY);
        broker.advanceMillis(50);
        broker.getGateway().startDraining();
        assertEquals(ErrorCode.UNAVAILABLE, responses.get(0).getProblem().getCode());
    }

    @Test
    void tooManyWaitsDelayNoTask() {
        List<List<Response>> responses =
                Stream.generate(() -> broker.submit(QUERY)).limit(2_049).toList();
        assertEquals(
                ErrorCode.OVERLOADED,
                broker.await(responses.get(2_048)).getProblem().getCode());
        assertEquals(1, broker.getCore().getMetrics().get(CoreMetrics.Counter.OVERLOADED_REQUESTS));
        assertEquals(List.of("a"), broker.drainTasks());
        assertEquals(
                TaskState.COMPLETED, broker.await(responses.get(0)).getGetTask().getState());
    }

    @Test
    void abandonedWaitsRefuseNoOtherCaller() throws TextFormat.ParseException {
        Request query = TextFormat.parse(QUERY, Request.class);
        for (int index = 0; index < 2_048; index++) {
            Runnable disconnect = broker.getGateway().submit(Principal.ANONYMOUS, query, response -> {});
            broker.advanceMillis(1);
            disconnect.run();
        }
        broker.advanceMillis(10_000);

        List<Response> responses = broker.submit(query);
        broker.advanceMillis(100);

        assertEquals(List.of(), responses);
    }

    @Test
    void resultNeedsReadPayloadAndTheQueueOfTheLastStep() {
        broker.createQueue("captures", "");
        broker.call("complete_task {receipt: '" + broker.leaseTask("a").getReceipt()
                + "' next_step {queue: 'captures' payload: ''}}");
        broker.call(createCompletion(broker.leaseTasks().get(0).getReceipt(), "approved"));
        Set<Action> actions = Set.of(Action.READ, Action.READ_PAYLOAD);
        for (Principal principal : List.of(
                new Principal("reader", "ID", Set.of(Action.READ), List.of("*")),
                new Principal("reader", "ID", actions, List.of("charges")))) {
            broker.setPrincipal(principal);
            assertFalse(broker.getTask("charges", "a").hasResult());
            assertEquals(8, broker.getTask("charges", "a").getResultSize());
        }
        broker.setPrincipal(new Principal("reader", "ID", actions, List.of("c*")));
        assertTrue(broker.getTask("charges", "a").hasResult());
        assertFalse(broker.call("search_tasks {text: 'a' prefix: 'c'}")
                .getSearchTasks()
                .getTasks(0)
                .hasResult());
    }

    @Test
    void refusedResultLeavesTheAttemptOpen() {
        String receipt = broker.leaseTask("a").getReceipt();
        broker.assertFails(ErrorCode.PAYLOAD_TOO_LARGE, createCompletion(receipt, "x".repeat(4_097)));
        broker.assertFails(
                ErrorCode.INVALID_ARGUMENT,
                "complete_task {receipt: '" + receipt + "' result: '' next_step {queue: 'charges' payload: ''}}");
        broker.call(createCompletion(receipt, "x".repeat(4_096)));
        assertEquals(4_096, broker.getTask("charges", "a").getResult().size());
    }

    @Test
    void findsNoTaskUnderAnotherOrderingKey() {
        broker.call("enqueue_task {queue: 'charges' task_key: 'unordered' payload: ''}");
        List<String> requests = List.of(
                "get_task {%s}",
                "get_task {%s wait_millis: 60000}",
                "get_task_payload {%s}",
                "send_signal {%s name: 'settled' payload: ''}",
                "repair_task {%s action: CANCEL successors: RELEASE_SUCCESSORS}");
        Runnable assertNotFound = () -> {
            for (String request : requests) {
                for (String taskKey : List.of("a", "unordered"))
                    broker.assertFails(ErrorCode.TASK_NOT_FOUND, request.formatted(formatKeys(taskKey, "other")));
            }
        };
        assertNotFound.run();
        for (var task : broker.leaseTasks()) broker.call(createCompletion(task.getReceipt(), "approved"));
        broker.enqueueTasks("charges", "other", "b");
        broker.drainTasks();
        assertNotFound.run();
        broker.restart();
        assertNotFound.run();
        assertEquals("approved", getTask("a", "account").getResult().toStringUtf8());
    }

    /** A task that is cancelled while it is scheduled has no task ID, and its key has many entries of that millisecond. */
    @Test
    void findsEachCancelledScheduledTaskOnlyUnderItsOrderingKey() {
        List<String> taskKeys =
                IntStream.range(0, 150).mapToObj(index -> "scheduled" + index).toList();
        for (int index = 0; index < taskKeys.size(); index++)
            broker.call("enqueue_task {" + formatKeys(taskKeys.get(index), "key" + index % 2)
                    + " payload: '' schedule_at: " + (broker.getWallMillis() + 600_000) + "}");
        taskKeys.stream()
                .map(taskKey -> broker.submit("repair_task {queue: 'charges' task_key: '" + taskKey
                        + "' action: CANCEL successors: RELEASE_SUCCESSORS}"))
                .toList()
                .forEach(broker::await);
        for (int index = 0; index < taskKeys.size(); index++) {
            String taskKey = taskKeys.get(index);
            assertEquals(
                    TaskState.CANCELLED, getTask(taskKey, "key" + index % 2).getState());
            broker.assertFails(
                    ErrorCode.TASK_NOT_FOUND, "get_task {" + formatKeys(taskKey, "key" + (index + 1) % 2) + "}");
        }
    }

    @Test
    void findsATaskThatHasFinishedBeforeKeysHadAHistory() {
        broker.drainTasks();
        broker.restartWithWrites(broker.convertSnapshot((key, value) -> switch (key[0]) {
            case RowKeys.HISTORY -> null;
            case RowKeys.TASK ->
                TaskRecords.parseRecord(value).toBuilder()
                        .clearRetiredQueueId()
                        .build()
                        .toByteArray();
            default -> value;
        }));
        assertEquals(TaskState.COMPLETED, getTask("a", "account").getState());
    }

    private TaskStatus getTask(String taskKey, String orderingKey) {
        return broker.call("get_task {" + formatKeys(taskKey, orderingKey) + "}")
                .getGetTask();
    }

    private static String formatKeys(String taskKey, String orderingKey) {
        return "queue: 'charges' task_key: '" + taskKey + "' ordering_key: '" + orderingKey + "'";
    }

    private static String createCompletion(String receipt, String result) {
        return "complete_task {receipt: '" + receipt + "' result: '" + result + "'}";
    }
}
