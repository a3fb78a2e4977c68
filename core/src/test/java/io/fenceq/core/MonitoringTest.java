package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.protocol.v1.ActivitySample;
import io.fenceq.protocol.v1.Backlog;
import io.fenceq.protocol.v1.Cluster;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.OrderingKeyMatch;
import io.fenceq.protocol.v1.QueueBacklog;
import io.fenceq.protocol.v1.SearchTasksResponse;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.protocol.v1.TaskStatus;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MonitoringTest {
    private final SingleBroker broker = new SingleBroker();

    @Test
    void oldestReadyAgeExcludesDelaysAndPausedQueuesAndSurvivesTakeover() {
        broker.createQueue("paused", "paused: true");
        broker.createQueue("charges", "");
        broker.enqueueTasks("paused", "account-1", "early");
        broker.call("enqueue_task {queue: 'charges' task_key: 'late' payload: '' delay_millis: 60000}");
        broker.advanceMillis(70_000);
        broker.enqueueTasks("charges", "account-2", "latest"); // Commits the shard time.
        assertEquals(10_000, (double) getBacklog().getOldestReadyMillis(), 500);

        broker.restart();
        Backlog backlog = getBacklog();
        assertEquals(10_000, (double) backlog.getOldestReadyMillis(), 500);
        assertEquals(3, backlog.getCounts().getReady());
        assertEquals(1, backlog.getPausedReadyCount());
        assertTrue(backlog.getTopQueues(1).getPaused());
        assertEquals(70_000, (double) backlog.getTopQueues(1).getOldestReadyMillis(), 500);
    }

    @Test
    void heldAgeCountsTaskBehindDelayedPredecessorAndSurvivesTakeover() {
        broker.createQueue("charges", "");
        broker.enqueueTasks("charges", "account-1", "charge", "refund");
        broker.failTask(broker.leaseTask("charge"), "retry_delay_millis: 100000");
        broker.advanceMillis(60_000);
        assertHeldMillis(60_000);
        assertEquals(0, getBacklog().getOldestReadyMillis());

        broker.restart();
        assertEquals(60_000, (double) getBacklog().getOldestHeldMillis(), 5_000);

        broker.advanceMillis(100_000);
        broker.enqueueTasks("charges", "account-1", "fee");
        broker.completeTask(broker.leaseTask("charge"));
        broker.advanceMillis(5_000);
        assertHeldMillis(5_000);
        broker.completeTask(broker.leaseTask("refund"));
        broker.advanceMillis(2_000);
        assertHeldMillis(0);
    }

    @Test
    void heldAgeCountsPausedQueue() {
        broker.createQueue("charges", "paused: true");
        broker.enqueueTasks("charges", "account-1", "charge");
        broker.advanceMillis(60_000);
        assertHeldMillis(60_000);
    }

    @Test
    void heldAgeCountsPausedKeyWhoseTaskPrecedesTheMeasuredOne() {
        broker.createQueue("charges", "");
        broker.enqueueTasks("charges", "account-1", "old");
        broker.advanceMillis(100_000);
        broker.enqueueTasks("charges", "account-2", "charge", "refund");
        broker.advanceMillis(10_000);
        assertHeldMillis(10_000);

        broker.call("update_ordering_key {queue: 'charges' ordering_key: 'account-1' paused: true}");
        broker.advanceMillis(60_000);
        assertHeldMillis(170_000);
    }

    @Test
    void heldAgeExcludesTheTimeBeforeAScheduledTaskIsDue() {
        broker.createQueue("charges", "");
        broker.enqueueTasks("charges", "account-1", "charge");
        long scheduleAt = search("text: 'charge'").getTasks(0).getEnqueuedAt() + 100_000;
        broker.call(
                "enqueue_task {queue: 'charges' task_key: 'payout' ordering_key: 'account-1' payload: '' schedule_at: "
                        + scheduleAt + "}");
        broker.advanceMillis(90_000);
        assertHeldMillis(0);
        broker.advanceMillis(30_000);
        assertHeldMillis(20_000);
    }

    @Test
    void heldAgeCoversMorePartitionsThanOneBatch() {
        for (int index = 0; index < 150; index++) {
            createQueue("queue-" + index, 1);
            broker.enqueueTasks("queue-" + index, "account-1", "charge", "refund");
        }
        broker.advanceMillis(60_000);
        var unused = getBacklog();
        broker.advanceMillis(2_000);
        assertEquals(
                150,
                broker.call("list_backlogs {sort_by: OLDEST_HELD page_size: 200}")
                        .getListBacklogs()
                        .getQueuesCount());
    }

    @Test
    void failureCountsSurviveTakeover() {
        broker.createQueue("charges", "");
        broker.enqueueTasks("charges", "account-1", "declined");
        for (int attempt = 0; attempt < 3; attempt++)
            broker.failTask(broker.leaseTask("declined"), "retry_delay_millis: 0");
        broker.drainTasks();
        broker.enqueueTasks("charges", "account-2", "delayed");
        broker.failTask(broker.leaseTask("delayed"), "retry_delay_millis: 3600000");
        broker.restart();
        assertEquals(3, getBacklog().getTopQueues(0).getRecentFailureCount());
        broker.advanceMillis(900_000);
        assertEquals(1, getBacklog().getTopQueues(0).getRecentFailureCount());

        broker.call("repair_task {queue: 'charges' task_key: 'delayed' action: RETRY}");
        broker.restart();
        assertEquals(0, getBacklog().getTopQueues(0).getRecentFailureCount());
    }

    @Test
    void topQueuesAreBoundedAndIncludeSmallQueueWithBlockedTask() {
        createQueue("small", 1);
        broker.enqueueTasks("small", "account-1", "declined");
        broker.failTask(broker.leaseTask("declined"), "permanent: true");
        for (int index = 10; index < 60; index++) {
            createQueue("queue-" + index, index % 2 == 0 ? 1 : 4);
            for (int task = 0; task < 62 - index; task++)
                broker.enqueueTasks("queue-" + index, "key-" + task, "task-" + task);
            broker.advanceMillis(10);
        }

        Backlog backlog = getBacklog();
        List<String> names =
                backlog.getTopQueuesList().stream().map(QueueBacklog::getQueue).toList();
        assertEquals(IntStream.range(10, 30).mapToObj(index -> "queue-" + index).toList(), names.subList(0, 20));
        assertEquals(List.of("small"), names.subList(20, names.size()));
        assertEquals(51, backlog.getTopQueues(1).getCounts().getReady());
        assertEquals(1, backlog.getCounts().getBlocked());
        // Five lazy partitions have had no task, and so are not stored.
        assertEquals(1 + 25 + 4 * 25 - 5, backlog.getPartitionCount());
    }

    @Test
    void reportsTaskThatKeepsFailingUntilItStops() {
        broker.createQueue("charges", "");
        broker.enqueueTasks("charges", "account-1", "declined");
        for (int attempt = 0; attempt < 3; attempt++)
            broker.failTask(broker.leaseTask("declined"), "retry_delay_millis: 0");
        broker.drainTasks();
        broker.enqueueTasks("charges", "account-2", "delayed");
        broker.failTask(broker.leaseTask("delayed"), "retry_delay_millis: 600000");
        assertEquals(3, getBacklog().getTopQueues(0).getRecentFailureCount());

        broker.advanceMillis(301_000);
        assertEquals(1, getBacklog().getTopQueues(0).getRecentFailureCount());
        broker.advanceMillis(600_000);
        assertEquals(0, getBacklog().getTopQueues(0).getRecentFailureCount());
    }

    @Test
    void reportsTheNextTaskInALongBackoffWhenTheFirstIsRetriedByAnOperator() {
        broker.createQueue("charges", "retry_initial_millis: 3600000 retry_max_millis: 3600000");
        broker.enqueueTasks("charges", "account-1", "first");
        broker.failTask(broker.leaseTask("first"), "retry_delay_millis: 0");
        broker.failTask(broker.leaseTask("first"), "");
        broker.enqueueTasks("charges", "account-2", "second");
        broker.failTask(broker.leaseTask("second"), "");
        broker.advanceMillis(301_000);
        assertEquals(2, getBacklog().getTopQueues(0).getRecentFailureCount());

        broker.call("repair_task {queue: 'charges' task_key: 'first' action: RETRY}");
        broker.advanceMillis(2_000);
        assertEquals(1, getBacklog().getTopQueues(0).getRecentFailureCount());
    }

    @Test
    void reportsFailuresThroughoutALongBackoffUntilTheTaskIsCancelled() {
        broker.createQueue("charges", "retry_initial_millis: 3600000 retry_max_millis: 3600000");
        broker.enqueueTasks("charges", "account-1", "declined", "successor");
        broker.failTask(broker.leaseTask("declined"), "");
        broker.advanceMillis(900_000);
        assertEquals(1, getBacklog().getTopQueues(0).getRecentFailureCount());

        broker.call(
                "repair_task {queue: 'charges' task_key: 'declined' action: CANCEL successors: RELEASE_SUCCESSORS}");
        broker.advanceMillis(301_000);
        assertEquals(0, getBacklog().getTopQueues(0).getRecentFailureCount());
    }

    @Test
    void activityHasRatesAndDispatchLatency() {
        broker.createQueue("charges", "");
        broker.enqueueTasks("charges", "account-1", "first", "second");
        broker.advanceMillis(200);
        broker.completeTask(broker.leaseTask("first"));
        broker.advanceMillis(4_000);

        List<ActivitySample> activity = broker.call("get_cluster {history_seconds: 600}")
                .getGetCluster()
                .getActivityList();
        assertEquals(2, activity.size());
        assertEquals(1, activity.get(0).getEnqueuedPerSecond());
        assertEquals(0.5, activity.get(0).getCompletedPerSecond());
        assertEquals(175, activity.get(0).getDispatchP50Millis()); // The middle of the bucket from 100 to 250 ms.
        assertFalse(activity.get(1).hasDispatchP50Millis());
        assertEquals(
                activity.subList(1, 2),
                broker.call("get_cluster {history_seconds: 2}").getGetCluster().getActivityList());
        broker.assertFails(ErrorCode.INVALID_ARGUMENT, "get_cluster {history_seconds: 601}");
    }

    @Test
    void searchFindsTasksAndOrderingKeysWithoutQueueName() {
        createQueue("eu-charges", 4);
        createQueue("us-charges", 1);
        broker.enqueueTasks("eu-charges", "account-1", "finished");
        broker.drainTasks();
        broker.enqueueTasks("eu-charges", "account-2", "charge");
        broker.enqueueTasks("us-charges", "account-2", "charge");

        assertEquals(TaskState.COMPLETED, search("text: 'finished'").getTasks(0).getState());
        assertEquals(
                "eu-charges", search("text: 'account-1'").getOrderingKeys(0).getQueue());
        assertEquals(SearchTasksResponse.getDefaultInstance(), search("text: 'account-3'"));
        assertEquals(
                List.of("eu-charges", "us-charges"),
                search("text: 'account-2'").getOrderingKeysList().stream()
                        .map(OrderingKeyMatch::getQueue)
                        .toList());
        assertEquals(
                List.of("us-charges"),
                search("text: 'charge' prefix: 'us-'").getTasksList().stream()
                        .map(TaskStatus::getQueue)
                        .toList());
        broker.assertFails(ErrorCode.INVALID_ARGUMENT, "search_tasks {}");
    }

    @Test
    void searchTruncatesOnlyBeyondItsLimit() {
        for (int index = 0; index < 101; index++) {
            assertFalse(search("text: 'charge'").getTruncated());
            createQueue("queue-" + index, 1);
            broker.enqueueTasks("queue-" + index, "account-1", "charge");
        }
        assertTrue(search("text: 'charge'").getTruncated());
        assertEquals(100, search("text: 'charge'").getTasksCount());
    }

    private void createQueue(String name, int partitionCount) {
        broker.call("create_queue {queue: '%s' ordering_group: '%s' partition_count: %d}"
                .formatted(name, name, partitionCount));
    }

    private void assertHeldMillis(long expectedMillis) {
        Backlog backlog = getBacklog();
        assertEquals((double) expectedMillis, (double) backlog.getOldestHeldMillis(), 1_000);
        assertEquals(backlog.getOldestHeldMillis(), backlog.getTopQueues(0).getOldestHeldMillis());
    }

    private Backlog getBacklog() {
        return broker.call("get_cluster {}").getGetCluster().getBacklog();
    }

    private SearchTasksResponse search(String fields) {
        return broker.call("search_tasks {" + fields + "}").getSearchTasks();
    }

    @Test
    void isUnavailableWhileTheStoreCommitsButAnswersNoRead() {
        broker.setReadsFailing(true);
        assertEquals(
                Cluster.Health.UNAVAILABLE,
                broker.call("get_cluster {}").getGetCluster().getHealth());

        broker.setReadsFailing(false);
        assertEquals(
                Cluster.Health.HEALTHY,
                broker.call("get_cluster {}").getGetCluster().getHealth());
    }
}
