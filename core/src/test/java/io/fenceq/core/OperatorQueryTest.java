package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.core.access.Action;
import io.fenceq.core.access.Principal;
import io.fenceq.core.environment.BrokerOptions;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.OrderingKeyMatch;
import io.fenceq.protocol.v1.QueueBacklog;
import io.fenceq.protocol.v1.SearchTasksResponse;
import io.fenceq.protocol.v1.TaskStatus;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Searches, rankings and lookups in two partitioned queues, of which one's name is a prefix of the other's. */
class OperatorQueryTest {
    private static final List<String> QUEUES = List.of("pay", "payroll");

    private final SingleBroker broker = new SingleBroker(BrokerOptions.getDefaults());

    OperatorQueryTest() {
        for (String queue : QUEUES)
            broker.call("create_queue {queue: '%s' ordering_group: '%s' partition_count: 8}".formatted(queue, queue));
    }

    @Test
    void readsEachTaskOfOneTaskKeyByItsPartition() {
        for (int index = 0; index < 30; index++) {
            broker.await(
                    broker.submit("enqueue_task {queue: 'pay' task_key: 'fee' payload: '' ordering_key: 'account-%d'}"
                            .formatted(index)));
        }
        List<TaskStatus> tasks = searchTasks("text: 'fee'").getTasksList();
        assertTrue(tasks.size() > 1);

        String lookup = "get_task {queue: 'pay' task_key: 'fee' partition: %d}";
        for (TaskStatus task : tasks)
            assertEquals(
                    task, broker.call(lookup.formatted(task.getPartition())).getGetTask());
        broker.assertFails(
                ErrorCode.TASK_NOT_FOUND, lookup.formatted(8 + tasks.get(0).getPartition()));
        broker.assertFails(ErrorCode.TASK_NOT_FOUND, lookup.formatted(0xFFFF_FFFFL));
    }

    @Test
    void searchesAndRanksOnlyTheQueueThatATokenNames() {
        for (String queue : QUEUES) {
            broker.enqueueTasks(queue, "account", "account");
            scheduleTask(queue, "tenant", "rent");
        }
        broker.advanceMillis(2_000);
        broker.setPrincipal(new Principal("scoped", "ID", EnumSet.of(Action.READ), List.of("pay")));

        SearchTasksResponse matches = searchTasks("text: 'account' queue: 'pay'");
        assertEquals(
                List.of("pay"),
                matches.getTasksList().stream().map(TaskStatus::getQueue).toList());
        assertEquals(List.of("pay"), listMatchedQueues(matches));
        assertEquals(List.of("pay"), listMatchedQueues(searchTasks("text: 'tenant' queue: 'pay'")));
        assertEquals(List.of("pay"), listRankedQueues("sort_by: OLDEST_READY queue: 'pay'"));
        assertEquals(List.of(), listRankedQueues("sort_by: BLOCKED_TASKS queue: 'pay'"));
        for (String filter : List.of("queue: 'payroll'", "prefix: 'pay'", "queue: ''")) {
            broker.assertFails(ErrorCode.PERMISSION_DENIED, "search_tasks {text: 'account' " + filter + "}");
            broker.assertFails(ErrorCode.PERMISSION_DENIED, "list_backlogs {sort_by: OLDEST_READY " + filter + "}");
        }
    }

    @Test
    void reportsTheAgeOfANamedQueueAlsoIfItIsEmpty() {
        broker.enqueueTasks("payroll", "account", "salary");
        broker.advanceMillis(5_000);
        broker.setPrincipal(
                new Principal("scoped", "ID", EnumSet.of(Action.READ), List.of("pay", "payroll", "absent")));
        String lookup = "get_queue {queue: '%s' include_age: true}";

        var busyQueue = broker.call(lookup.formatted("payroll")).getGetQueue();
        assertEquals(1, busyQueue.getCounts().getReady());
        assertEquals(5_000, (double) busyQueue.getOldestReadyMillis(), 1_000);
        var emptyQueue = broker.call(lookup.formatted("pay")).getGetQueue();
        assertTrue(emptyQueue.hasOldestReadyMillis());
        assertEquals(0, emptyQueue.getOldestReadyMillis());
        broker.assertFails(ErrorCode.QUEUE_NOT_FOUND, lookup.formatted("absent"));
        assertFalse(broker.call("get_queue {queue: 'payroll'}").getGetQueue().hasOldestReadyMillis());
    }

    @Test
    void findsAnOrderingKeyThatHasOnlyAScheduledTask() {
        // The tasks of the other key fill more than two pages of a scan.
        broker.call("create_queue {queue: 'plans' ordering_group: 'plans' partition_count: 1}");
        for (int index = 0; index < 600; index++) scheduleTask("plans", "other", "task-" + index);
        scheduleTask("plans", "tenant", "rent");
        for (String queue : QUEUES) scheduleTask(queue, "tenant", "rent");
        broker.enqueueTasks("payroll", "tenant", "salary");

        assertEquals(List.of("pay", "payroll", "plans"), listMatchedQueues(searchTasks("text: 'tenant'")));
        assertEquals(List.of(), listMatchedQueues(searchTasks("text: 'absent'")));
    }

    private void scheduleTask(String queue, String orderingKey, String taskKey) {
        broker.call("enqueue_task {queue: '%s' ordering_key: '%s' task_key: '%s' payload: '' schedule_at: %d}"
                .formatted(queue, orderingKey, taskKey, broker.getWallMillis() + 86_400_000));
    }

    private SearchTasksResponse searchTasks(String fields) {
        SearchTasksResponse matches =
                broker.call("search_tasks {" + fields + "}").getSearchTasks();
        assertFalse(matches.getTruncated());
        return matches;
    }

    private List<String> listRankedQueues(String fields) {
        return broker.call("list_backlogs {" + fields + "}").getListBacklogs().getQueuesList().stream()
                .map(QueueBacklog::getQueue)
                .toList();
    }

    private static List<String> listMatchedQueues(SearchTasksResponse matches) {
        return matches.getOrderingKeysList().stream()
                .map(OrderingKeyMatch::getQueue)
                .toList();
    }
}
