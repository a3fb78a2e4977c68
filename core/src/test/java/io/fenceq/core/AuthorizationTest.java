package io.fenceq.core;

import static io.fenceq.protocol.v1.ErrorCode.PERMISSION_DENIED;
import static io.fenceq.protocol.v1.ErrorCode.TASK_KEY_CONFLICT;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import com.google.common.collect.Iterables;
import io.fenceq.core.access.Action;
import io.fenceq.core.access.Principal;
import io.fenceq.protocol.ContentDigest;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.Queue;
import io.fenceq.protocol.v1.TaskState;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The queues billing.charges and risk.reviews share the ordering group "payments". */
class AuthorizationTest {
    private static final Set<Action> ALL_ACTIONS = EnumSet.allOf(Action.class);
    private static final Principal BILLING = new Principal("billing", "ID", ALL_ACTIONS, List.of("billing.*"));

    private final SingleBroker broker = new SingleBroker();

    @BeforeEach
    void createQueues() {
        broker.createQueue("billing.charges", "");
        broker.createQueue("risk.reviews", "");
        broker.call("create_queue {queue: 'billing.own' ordering_group: 'billing.own'}");
        broker.call("create_queue {queue: 'risk.own' ordering_group: 'risk.own'}");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
        PRODUCE    | enqueue_task {queue: '$.own' task_key: 't' payload: ''}
        PRODUCE    | enqueue_tasks {tasks {queue: 'billing.own' task_key: 't' payload: ''} tasks {queue: '$.own'}}
        PRODUCE    | get_task {queue: '$.own' task_key: 't' content_digest: 1}
        CONSUME    | lease_tasks {queues: 'billing.own' queues: '$.own'}
        PRODUCE    | send_signal {queue: '$.own' task_key: 't' name: 'n' payload: ''}
            CONSUME    | lease_tasks {queues: '$.*'}
        READ       | get_task {queue: '$.own' task_key: 't'}
        READ       | list_tasks {queue: '$.own' state: READY}
        READ       | get_ordering_key {queue: '$.own' ordering_key: 'k'}
        READ       | list_key_history {queue: '$.own' ordering_key: 'k'}
        READ       | search_tasks {text: 't' prefix: '$.'}
        READ       | list_queues {prefix: '$.'}
        ADMINISTER | create_queue {queue: '$.new' ordering_group: 'billing.own'}
        ADMINISTER | create_queue {queue: 'billing.new' ordering_group: '$.own'}
        READ       | list_events {group: '$.own'}
            ADMINISTER | update_group {group: '$.own'}
            ADMINISTER | update_queue {queue: '$.own'}
        ADMINISTER | update_queue {queue: 'billing.own' settings {rate_limit: '$.bank'}}
        ADMINISTER | create_queue {queue: 'billing.new' ordering_group: 'billing.own' settings {rate_limit: '$.bank'}}
        ADMINISTER | set_rate_limit {rate_limit: '$.bank' max_dispatch_per_second: 1}
        ADMINISTER | delete_rate_limit {rate_limit: '$.bank'}
        READ       | get_rate_limit {rate_limit: '$.bank'}
        READ       | list_rate_limits {prefix: '$.'}
        READ_PAYLOAD | get_task_payload {queue: '$.own' task_key: 't'}
        READ       | list_backlogs {prefix: '$.' sort_by: BLOCKED_TASKS}
        ADMINISTER | end_replay {queue: '$.own'}
        ADMINISTER | delete_queue {queue: '$.own'}
        ADMINISTER | update_ordering_key {queue: '$.own' ordering_key: 'k' paused: true}
        ADMINISTER | repair_task {queue: '$.own' task_key: 't' action: RETRY}
        ADMINISTER | repair_tasks {queue: '$.own' state: BLOCKED action: RETRY}
        """)
    void requiresBothActionAndPrefix(Action action, String template) {
        String ownRequest = template.replace("$", "billing");
        broker.setPrincipal(
                new Principal("billing", "ID", EnumSet.complementOf(EnumSet.of(action)), List.of("billing.*")));
        broker.assertFails(PERMISSION_DENIED, ownRequest);

        broker.setPrincipal(new Principal("billing", "ID", Set.of(action), List.of("billing.*")));
        broker.assertFails(PERMISSION_DENIED, template.replace("$", "risk"));
        assertNotEquals(
                PERMISSION_DENIED,
                broker.await(broker.submit(ownRequest)).getProblem().getCode());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "update_queue {queue: 'billing.own'",
                "create_queue {queue: 'billing.new' ordering_group: 'billing.own'"
            })
    void requiresTheTargetOfARedrivePolicyLabelInTheScope(String change) {
        broker.setPrincipal(new Principal("billing", "ID", ALL_ACTIONS, List.of("billing*")));
        String template =
                change + " labels {key: 'sqs:attribute:RedrivePolicy' value: '{\"deadLetterTargetArn\": \"$\"}'}}";
        for (String arn : List.of("arn:risk.fifo", "risk.fifo", "billing.fifo:risk.fifo", "arn:risk\\\\u002efifo")) {
            broker.assertFails(PERMISSION_DENIED, template.replace("$", arn));
        }
        broker.call(template.replace("$", "arn:billing-dead.fifo"));
    }

    @Test
    void refusesSelectorsWiderThanTheScope() {
        broker.setPrincipal(BILLING);
        broker.assertFails(PERMISSION_DENIED, "lease_tasks {queues: 'billing*'}");
        broker.assertFails(PERMISSION_DENIED, "lease_tasks {queues: '*'}");
        broker.assertFails(PERMISSION_DENIED, "get_queue {queue: 'risk.own'}");

        broker.setPrincipal(new Principal("exact", "ID", Set.of(Action.CONSUME), List.of("billing.own")));
        broker.call("get_queue {queue: 'billing.own'}");
        broker.call("lease_tasks {queues: 'billing.own'}");
        broker.assertFails(PERMISSION_DENIED, "lease_tasks {queues: 'billing.own*'}");
    }

    @Test
    void listsOnlyQueuesWithinTheScope() {
        broker.createQueue("audit.log", "");
        broker.setPrincipal(BILLING);
        assertEquals(
                List.of("billing.charges", "billing.own"),
                broker.call("list_queues {}").getListQueues().getQueuesList().stream()
                        .map(Queue::getQueue)
                        .toList());
        broker.assertFails(PERMISSION_DENIED, "list_queues {prefix: 'billing.' page_size: 1 page_token: 'a'}");
    }

    @Test
    void searchesOnlyQueuesWithinTheScope() {
        broker.enqueueTasks("billing.charges", "account", "task");
        broker.enqueueTasks("risk.reviews", "account", "task");
        broker.setPrincipal(BILLING);
        var matches = broker.call("search_tasks {text: 'task'}").getSearchTasks();
        assertEquals(
                "billing.charges",
                Iterables.getOnlyElement(matches.getTasksList()).getQueue());
        broker.assertFails(PERMISSION_DENIED, "get_cluster {}");
    }

    @Test
    void doesNotReachAnotherPrefixThroughTheOrderingGroup() {
        broker.enqueueTasks("billing.charges", "account", "charge");
        broker.enqueueTasks("risk.reviews", "account", "review");
        String cancellation = "repair_task {queue: 'billing.charges' task_key: 'charge' action: CANCEL successors: ";

        broker.setPrincipal(BILLING);
        broker.assertFails(PERMISSION_DENIED, "create_queue {queue: 'billing.new' ordering_group: 'payments'}");
        String detail = broker.assertFails(
                PERMISSION_DENIED, "get_ordering_key {queue: 'billing.charges' ordering_key: 'account'}");
        broker.assertFails(PERMISSION_DENIED, "list_key_history {queue: 'billing.charges' ordering_key: 'account'}");
        assertFalse(detail.contains("risk"), detail);
        broker.assertFails(
                PERMISSION_DENIED,
                "update_ordering_key {queue: 'billing.charges' ordering_key: 'account' paused: true}");
        broker.assertFails(PERMISSION_DENIED, cancellation + "CANCEL_SUCCESSORS}");
        var bulk = broker.call(
                "repair_tasks {queue: 'billing.charges' state: READY action: CANCEL successors: CANCEL_SUCCESSORS}");
        assertEquals(
                PERMISSION_DENIED,
                bulk.getRepairTasks().getResults(0).getProblem().getCode());

        var cancelled = broker.call(cancellation + "RELEASE_SUCCESSORS}").getRepairTask();
        assertEquals("billing", Iterables.getLast(cancelled.getHistoryList()).getActor());

        broker.setPrincipal(new Principal("both", "ID", ALL_ACTIONS, List.of("billing.*", "risk.*")));
        var key = broker.call("get_ordering_key {queue: 'billing.charges' ordering_key: 'account'}");
        assertEquals(TaskState.READY, key.getGetOrderingKey().getCurrentTask().getState());
    }

    @Test
    void refusesGenuineReceiptOfAnotherPrefix() {
        broker.enqueueTasks("risk.reviews", "account", "review");
        LeasedTask task = broker.leaseTask("review");
        for (Principal principal :
                List.of(BILLING, new Principal("risk", "ID", Set.of(Action.READ), List.of("risk.*")))) {
            broker.setPrincipal(principal);
            for (String operation : List.of("complete_task", "fail_task", "release_task", "extend_lease")) {
                broker.assertFails(PERMISSION_DENIED, operation + " {receipt: '" + task.getReceipt() + "'}");
            }
        }
        broker.setPrincipal(new Principal("risk", "ID", Set.of(Action.CONSUME), List.of("risk.*")));
        broker.completeTask(task);
        broker.completeTask(task);
    }

    @Test
    void continuesOnlyWithProduceOnTheNextQueue() {
        broker.enqueueTasks("billing.charges", "account", "charge");
        String continuation = "complete_task {receipt: '"
                + broker.leaseTask("charge").getReceipt() + "' next_step {queue: 'risk.reviews' payload: ''}}";
        for (Principal principal :
                List.of(BILLING, new Principal("worker", "ID", Set.of(Action.CONSUME), List.of("*")))) {
            broker.setPrincipal(principal);
            broker.assertFails(PERMISSION_DENIED, continuation);
        }
        broker.setPrincipal(
                new Principal("both", "ID", Set.of(Action.CONSUME, Action.PRODUCE), List.of("billing.*", "risk.*")));
        broker.call(continuation);
    }

    @Test
    void confirmsOnlyIdenticalContentToProducerAndWithoutHistory() {
        broker.enqueueTasks("billing.own", "account", "charge");
        LeasedTask task = broker.leaseTask("charge");
        long digest = new ContentDigest().digestContent("account", task.getPayload());
        String query = "get_task {queue: 'billing.own' task_key: 'charge' content_digest: ";
        broker.setPrincipal(new Principal("billing", "ID", Set.of(Action.PRODUCE), List.of("billing.*")));

        assertEquals(
                0,
                broker.call(query + Long.toUnsignedString(digest) + "}")
                        .getGetTask()
                        .getHistoryCount());
        broker.assertFails(TASK_KEY_CONFLICT, query + Long.toUnsignedString(~digest) + "}");
    }

    @Test
    void repeatsRequestIdOnlyToTheSameName() {
        broker.enqueueTasks("billing.own", "account", "charge");
        String poll = "lease_tasks {queues: 'billing.own' request_id: 'poll-1'}";
        broker.setPrincipal(BILLING);
        assertEquals(1, broker.call(poll).getLeaseTasks().getTasksCount());

        broker.setPrincipal(new Principal("other", "ID2", ALL_ACTIONS, List.of("billing.*")));
        assertEquals(0, broker.call(poll).getLeaseTasks().getTasksCount());
        broker.setPrincipal(new Principal("billing", "ROTATED", ALL_ACTIONS, List.of("billing.*")));
        assertEquals(1, broker.call(poll).getLeaseTasks().getTasksCount());
    }
}
