package io.fenceq.system;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.client.FenceqClient;
import io.fenceq.client.FenceqException;
import io.fenceq.client.TaskRequest;
import io.fenceq.protocol.v1.CompleteTaskRequest;
import io.fenceq.protocol.v1.CreateQueueRequest;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.ExtendLeaseRequest;
import io.fenceq.protocol.v1.FailTaskRequest;
import io.fenceq.protocol.v1.LeaseTasksRequest;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.Queue;
import io.fenceq.protocol.v1.QueueSettings;
import io.fenceq.protocol.v1.RepairAction;
import io.fenceq.protocol.v1.RepairTaskRequest;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.SuccessorAction;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.protocol.v1.TaskStatus;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;

/**
 * Queues whose names start with {@code prefix}, with a task in every state. The committed fixtures hold them, so a
 * change to {@link #createQueues} must not be checked against older fixtures.
 */
record SampleQueues(FenceqClient client, String prefix) {
    private static final Duration LEASE_DURATION = Duration.ofHours(12);
    private static final long WAIT_MILLIS = 20_000;

    private record Expectation(String queue, String taskKey, String orderingKey, TaskState state) {}

    private static final List<Expectation> TASKS = List.of(
            new Expectation("main", "completed", "a", TaskState.COMPLETED),
            new Expectation("main", "leased", "a", TaskState.LEASED),
            new Expectation("main", "behind-leased", "a", TaskState.WAITING),
            new Expectation("main", "blocked", "b", TaskState.BLOCKED),
            new Expectation("main", "retrying", "c", TaskState.DELAYED),
            new Expectation("main", "delayed", "d", TaskState.DELAYED),
            new Expectation("main", "cancelled", "e", TaskState.CANCELLED),
            new Expectation("main", "on-paused-key", "f", TaskState.WAITING),
            new Expectation("main", "ready", "g", TaskState.READY),
            new Expectation("dead-letter", "dead", "a", TaskState.DEAD_LETTERED),
            new Expectation("paused", "ready", "a", TaskState.READY));

    /** Returns the hand-out of the task that stays leased. */
    LeasedTask createQueues() {
        createQueue("main", 3, QueueSettings.newBuilder().setTaskKeyRetentionMillis(-1));
        createQueue("dead-letter", 1, QueueSettings.newBuilder().setDeadLetter(true));
        createQueue("paused", 1, QueueSettings.newBuilder().setPaused(true).setMaxAttempts(5));
        createQueue("deleted", 1, QueueSettings.newBuilder());
        client.getAdmin().deleteQueue(prefix + "deleted");

        enqueueTask("main", "completed", "a");
        completeTask(leaseTask("main", "completed").getReceipt());
        enqueueTask("main", "leased", "a");
        LeasedTask leased = leaseTask("main", "leased");
        enqueueTask("main", "behind-leased", "a");
        enqueueTask("main", "blocked", "b");
        failTask(leaseTask("main", "blocked"), FailTaskRequest.newBuilder().setPermanent(true));
        enqueueTask("main", "retrying", "c");
        failTask(
                leaseTask("main", "retrying"),
                FailTaskRequest.newBuilder().setRetryDelayMillis(LEASE_DURATION.toMillis()));
        client.enqueueTask(prefix + "main", createTask("delayed", "d").withDelay(Duration.ofDays(1)));
        enqueueTask("main", "cancelled", "e");
        client.getAdmin()
                .cancelTask(
                        client.getTask(prefix + "main", "cancelled", "e"),
                        SuccessorAction.RELEASE_SUCCESSORS,
                        "sample");
        client.getAdmin().setOrderingKeyPaused(prefix + "main", "f", true);
        enqueueTask("main", "on-paused-key", "f");
        enqueueTask("main", "ready", "g");
        enqueueTask("dead-letter", "dead", "a");
        failTask(leaseTask("dead-letter", "dead"), FailTaskRequest.newBuilder().setPermanent(true));
        enqueueTask("paused", "ready", "a");
        return leased;
    }

    /** Checks the catalog, the task rows, the state indexes, the counts and deduplication, and changes nothing. */
    void checkUnchanged() {
        assertEquals(
                List.of(prefix + "dead-letter", prefix + "main", prefix + "paused"),
                client.getAdmin().listQueues(prefix).map(Queue::getQueue).toList());
        Queue main = client.getQueue(prefix + "main");
        assertEquals(3, main.getPartitionCount());
        assertEquals(Map.of("team", "payments"), main.getLabelsMap());
        assertEquals(
                List.of(2L, 1L, 1L, 2L, 1L),
                List.of(
                        main.getCounts().getWaiting(),
                        main.getCounts().getReady(),
                        main.getCounts().getLeased(),
                        main.getCounts().getDelayed(),
                        main.getCounts().getBlocked()));
        assertEquals(5, client.getQueue(prefix + "paused").getSettings().getMaxAttempts());
        assertTrue(isPaused("paused"));

        // The fixtures predate SCHEDULED, which BackupTest covers by itself.
        Set<TaskState> uncheckedStates = EnumSet.complementOf(
                EnumSet.of(TaskState.TASK_STATE_UNSPECIFIED, TaskState.UNRECOGNIZED, TaskState.SCHEDULED));
        for (Expectation task : TASKS) {
            TaskStatus status = client.getTask(prefix + task.queue(), task.taskKey(), task.orderingKey());
            assertEquals(task.state(), status.getState(), task.toString());
            assertEquals(
                    status.getTaskId(), enqueueTask(task.queue(), task.taskKey(), task.orderingKey()), task.toString());
            uncheckedStates.remove(task.state());
            if (task.state() == TaskState.COMPLETED || task.state() == TaskState.CANCELLED) continue;
            assertTrue(
                    client.getAdmin()
                            .listTasks(prefix + task.queue(), task.state())
                            .anyMatch(listed -> listed.getTaskKey().equals(task.taskKey())),
                    task.toString());
        }
        assertEquals(Set.of(), uncheckedStates);
        assertTrue(client.getTask(prefix + "main", "blocked", "b").toString().contains("sample error"));
    }

    /** Runs every task that is neither leased, behind the leased one, nor delayed from the start. */
    void runRemainingTasks() {
        assertFalse(isPaused("main"));
        runTask("main", "ready");
        client.getAdmin().retryTask(client.getTask(prefix + "main", "blocked", "b"), "sample");
        runTask("main", "blocked");
        client.getAdmin().retryTask(client.getTask(prefix + "main", "retrying", "c"), "sample");
        runTask("main", "retrying");
        client.getAdmin().setOrderingKeyPaused(prefix + "main", "f", false);
        runTask("main", "on-paused-key");
        client.getAdmin().redriveTask(client.getTask(prefix + "dead-letter", "dead", "a"), "sample");
        runTask("dead-letter", "dead");
        client.getAdmin().setQueuePaused(prefix + "paused", false);
        runTask("paused", "ready");
    }

    /** Exchanges the receipt of an earlier tenure, as a worker does after a takeover. */
    void finishLeasedTask(String receipt) {
        completeTask(exchangeReceipt(receipt));
        runTask("main", "behind-leased");
    }

    private String exchangeReceipt(String receipt) {
        var extension = Request.newBuilder()
                .setExtendLease(ExtendLeaseRequest.newBuilder().setReceipt(receipt));
        return client.callAsync(extension.build()).join().getExtendLease().getReceipt();
    }

    /** Only a receipt whose task, attempt and secret match the stored lease gets this rejection. */
    void checkReceiptPredatesRestore(String receipt) {
        var rejection = (FenceqException) assertThrows(CompletionException.class, () -> exchangeReceipt(receipt))
                .getCause();
        assertEquals(ErrorCode.STALE_ATTEMPT, rejection.getCode());
        assertTrue(rejection.getMessage().contains("before the store was restored"), rejection.getMessage());
    }

    void cancelLeasedTask() {
        cancelLeasedTask("main", "leased", "a");
        runTask("main", "behind-leased");
    }

    void cancelLeasedTask(String queue, String taskKey, String orderingKey) {
        var cancellation = RepairTaskRequest.newBuilder()
                .setQueue(prefix + queue)
                .setTaskKey(taskKey)
                .setOrderingKey(orderingKey)
                .setAction(RepairAction.CANCEL)
                .setSuccessors(SuccessorAction.RELEASE_SUCCESSORS)
                .setAllowLeased(true);
        client.callAsync(Request.newBuilder().setRepairTask(cancellation).build())
                .join();
    }

    boolean isPaused(String queue) {
        return client.getQueue(prefix + queue).getSettings().getPaused();
    }

    /** Returns the task's ID. */
    long enqueueTask(String queue, String taskKey, String orderingKey) {
        return client.enqueueTask(prefix + queue, createTask(taskKey, orderingKey))
                .getTaskId();
    }

    LeasedTask runTask(String queue, String expectedTaskKey) {
        LeasedTask task = leaseTask(queue, expectedTaskKey);
        completeTask(task.getReceipt());
        return task;
    }

    List<LeasedTask> leaseTasks(String queue, long waitMillis) {
        var lease = LeaseTasksRequest.newBuilder()
                .addQueues(prefix + queue)
                .setWaitMillis(waitMillis)
                .setLeaseMillis(LEASE_DURATION.toMillis());
        return client.callAsync(Request.newBuilder().setLeaseTasks(lease).build())
                .join()
                .getLeaseTasks()
                .getTasksList();
    }

    LeasedTask leaseTask(String queue, String expectedTaskKey) {
        List<LeasedTask> tasks = leaseTasks(queue, WAIT_MILLIS);
        assertEquals(
                List.of(expectedTaskKey),
                tasks.stream().map(LeasedTask::getTaskKey).toList());
        assertEquals("payload of " + expectedTaskKey, tasks.get(0).getPayload().toStringUtf8());
        assertEquals(Map.of("origin", "sample"), tasks.get(0).getHeadersMap());
        return tasks.get(0);
    }

    private void createQueue(String queue, int partitionCount, QueueSettings.Builder settings) {
        client.createQueue(CreateQueueRequest.newBuilder()
                .setQueue(prefix + queue)
                .setOrderingGroup(prefix + queue)
                .setPartitionCount(partitionCount)
                .setSettings(settings)
                .putLabels("team", "payments")
                .build());
    }

    void completeTask(LeasedTask task, CompleteTaskRequest.Builder completion) {
        sendCompletion(completion.setReceipt(task.getReceipt()));
    }

    private void completeTask(String receipt) {
        sendCompletion(CompleteTaskRequest.newBuilder().setReceipt(receipt));
    }

    private void sendCompletion(CompleteTaskRequest.Builder completion) {
        client.callAsync(Request.newBuilder().setCompleteTask(completion).build())
                .join();
    }

    void failTask(LeasedTask task, FailTaskRequest.Builder failure) {
        client.callAsync(Request.newBuilder()
                        .setFailTask(failure.setReceipt(task.getReceipt()).setError("sample error"))
                        .build())
                .join();
    }

    static TaskRequest createTask(String taskKey, String orderingKey) {
        return TaskRequest.of(taskKey, "payload of " + taskKey)
                .withOrderingKey(orderingKey)
                .withHeader("origin", "sample");
    }
}
