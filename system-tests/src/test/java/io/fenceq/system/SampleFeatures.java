package io.fenceq.system;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Iterables;
import io.fenceq.client.FenceqAdmin;
import io.fenceq.client.FenceqClient;
import io.fenceq.client.TaskRequest;
import io.fenceq.client.WorkerOptions;
import io.fenceq.protocol.v1.AwaitSignal;
import io.fenceq.protocol.v1.CompleteTaskRequest;
import io.fenceq.protocol.v1.CreateQueueRequest;
import io.fenceq.protocol.v1.FailTaskRequest;
import io.fenceq.protocol.v1.GroupEvent;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.NextStep;
import io.fenceq.protocol.v1.Queue;
import io.fenceq.protocol.v1.QueueSettings;
import io.fenceq.protocol.v1.TaskEvent;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.protocol.v1.UpdateGroupRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * What the fixtures hold from release 0.5.0 on, beside {@link SampleFlows}. Each feature has its own ordering group, which has
 * the name of its first queue.
 */
final class SampleFeatures {
    private static final int QUEUE_COUNT = 8;
    private static final long WAIT_MILLIS = 20_000;
    private static final long EMPTY_POLL_MILLIS = 300;
    private static final Duration RETENTION = Duration.ofDays(365);
    private static final int SPLIT_PARTITION_COUNT = 4;
    private static final List<String> SPLIT_KEYS = List.of("a", "b", "c", "d", "e", "f", "g", "h");
    /** An owner loads its key filters, which the summary of a split needs, only after 65 reads of absent rows. */
    private static final int FILTER_LOAD_TASK_COUNT = 80;

    private final FenceqClient client;
    private final FenceqAdmin admin;
    private final String prefix;
    private final SampleQueues queues;

    SampleFeatures(FenceqClient client, String queuePrefix) {
        this.client = client;
        admin = client.getAdmin();
        prefix = "feature-" + queuePrefix;
        queues = new SampleQueues(client, prefix);
    }

    void createQueues() {
        createResultSignalsAndCorrection();
        createFeed();
        createFairTasks();
        createInheritedPriority();
        createLeaseLimits();
        createSplitGroup();
        createCombinedTask();
    }

    /** These tasks have combined rows for under a second, so kill the cluster right afterwards. The backup lacks them. */
    void createYoungTasks() {
        queues.enqueueTask("combined", "successor", "leased");
        queues.enqueueTask("limited", "held", "held");
    }

    void checkYoungTasks() {
        assertEquals(
                TaskState.WAITING,
                client.getTask(prefix + "combined", "successor", "leased").getState());
        assertEquals(
                TaskState.READY,
                client.getTask(prefix + "limited", "held", "held").getState());
    }

    void checkAndRunTasks() {
        var names = admin.listQueues(prefix).map(Queue::getQueue).toList();
        assertEquals(QUEUE_COUNT, names.size());
        // A restore pauses every queue.
        for (String queue : names) admin.setQueuePaused(queue, false);
        createYoungTasks();
        checkYoungTasks();
        checkResultSignalsAndCorrection();
        checkFeed();
        checkFairTasks();
        checkInheritedPriority();
        checkLeaseLimits();
        checkSplitGroup();
        checkCombinedTask();
    }

    private void createResultSignalsAndCorrection() {
        createQueue("steps", "steps", QueueSettings.newBuilder());
        queues.completeTask(
                enqueueAndLease("steps", "answered"),
                CompleteTaskRequest.newBuilder().setResult(copyFromUtf8("approved")));

        var signal = AwaitSignal.newBuilder().setName("settled").setTimeoutMillis(RETENTION.toMillis());
        var step = NextStep.newBuilder()
                .setQueue(prefix + "steps")
                .setPayload(copyFromUtf8("second step"))
                .setAwaitSignal(signal);
        queues.completeTask(
                enqueueAndLease("steps", "awaiting"),
                CompleteTaskRequest.newBuilder().setNextStep(step));
        client.sendSignal(prefix + "steps", "awaiting", "awaiting", "early", copyFromUtf8("kept"));

        queues.failTask(
                enqueueAndLease("steps", "corrected"),
                FailTaskRequest.newBuilder().setPermanent(true));
        admin.correctTask(
                client.getTask(prefix + "steps", "corrected", "corrected"), copyFromUtf8("new payload"), "sample");
    }

    private void checkResultSignalsAndCorrection() {
        String queue = prefix + "steps";
        assertEquals(
                "approved",
                client.getTask(queue, "answered", "answered").getResult().toStringUtf8());

        assertEquals("settled", client.getTask(queue, "awaiting", "awaiting").getAwaitedSignal());
        assertTrue(client.sendSignal(queue, "awaiting", "awaiting", "early", copyFromUtf8("kept"))
                .getDuplicate());

        LeasedTask corrected = runNextTask("steps");
        assertEquals("new payload", corrected.getPayload().toStringUtf8());
        assertEquals(1, corrected.getCorrectionCount());

        client.sendSignal(queue, "awaiting", "awaiting", "settled", copyFromUtf8("paid"));
        assertEquals("paid", runNextTask("steps").getSignal().getPayload().toStringUtf8());
    }

    private void createFeed() {
        createQueue("feed", "feed", QueueSettings.newBuilder());
        admin.updateGroup(UpdateGroupRequest.newBuilder()
                .setGroup(prefix + "feed")
                .setEventRetentionMillis(RETENTION.toMillis())
                .build());
        queues.completeTask(enqueueAndLease("feed", "recorded"), CompleteTaskRequest.newBuilder());
    }

    private void checkFeed() {
        assertEquals(RETENTION.toMillis(), admin.getGroup(prefix + "feed").getEventRetentionMillis());
        assertEquals(
                List.of(TaskEvent.Type.ENQUEUED, TaskEvent.Type.LEASED, TaskEvent.Type.COMPLETED),
                admin.listEvents(prefix + "feed", "", Duration.ZERO).getEventsList().stream()
                        .filter(event -> event.getTaskKey().equals("recorded"))
                        .map(GroupEvent::getType)
                        .toList());
    }

    private void createFairTasks() {
        createQueue("fair", "fair", QueueSettings.newBuilder());
        for (String taskKey : List.of("batch-1", "batch-2", "batch-3", "batch-4", "single-1")) {
            String fairnessKey = taskKey.substring(0, taskKey.indexOf('-'));
            client.enqueueTask(prefix + "fair", TaskRequest.of(taskKey, "").withFairnessKey(fairnessKey));
        }
    }

    private void checkFairTasks() {
        List<String> taskKeys = new ArrayList<>();
        for (int i = 0; i < 5; i++) taskKeys.add(runNextTask("fair").getTaskKey());
        assertTrue(taskKeys.indexOf("single-1") < taskKeys.indexOf("batch-3"), taskKeys.toString());
    }

    private void createInheritedPriority() {
        createQueue("payouts", "payouts", QueueSettings.newBuilder());
        createQueue("refunds", "payouts", QueueSettings.newBuilder().setPriority(10));
        queues.enqueueTask("payouts", "ordinary", "a");
        queues.enqueueTask("payouts", "inheriting", "b");
        queues.enqueueTask("refunds", "urgent", "b");
    }

    private void checkInheritedPriority() {
        assertEquals(10, client.getTask(prefix + "payouts", "inheriting", "b").getInheritedPriority());
        queues.runTask("payouts", "inheriting");
        queues.runTask("refunds", "urgent");
        queues.runTask("payouts", "ordinary");
    }

    private void createLeaseLimits() {
        admin.setSharedMaxLeased(prefix + "limit", 2);
        client.createQueue(CreateQueueRequest.newBuilder()
                .setQueue(prefix + "limited")
                .setOrderingGroup(prefix + "limited")
                .setPartitionCount(2)
                .setSettings(QueueSettings.newBuilder().setMaxLeased(1).setRateLimit(prefix + "limit"))
                .build());
        enqueueAndLease("limited", "holding");
    }

    private void checkLeaseLimits() {
        assertEquals(2, admin.getRateLimit(prefix + "limit").getMaxLeased());
        assertEquals(List.of(), queues.leaseTasks("limited", EMPTY_POLL_MILLIS));
        queues.cancelLeasedTask("limited", "holding", "holding");
        queues.runTask("limited", "held");
    }

    /** At the split, each key has a completed task, and every second key an unfinished one too. */
    private void createSplitGroup() {
        createQueue("split", "split", QueueSettings.newBuilder());
        for (int i = 0; i < FILTER_LOAD_TASK_COUNT; i++) {
            queues.completeTask(enqueueAndLease("split", "filler-" + i), CompleteTaskRequest.newBuilder());
        }
        for (String key : SPLIT_KEYS) {
            queues.enqueueTask("split", key + "-0", key);
            queues.runTask("split", key + "-0");
        }
        for (String key : SPLIT_KEYS) {
            if (staysInAncestor(key)) queues.enqueueTask("split", key + "-1", key);
        }
        admin.updateGroup(UpdateGroupRequest.newBuilder()
                .setGroup(prefix + "split")
                .setPartitionCount(SPLIT_PARTITION_COUNT)
                .build());
        for (String key : SPLIT_KEYS) queues.enqueueTask("split", key + "-2", key);
    }

    private static boolean staysInAncestor(String key) {
        return SPLIT_KEYS.indexOf(key) % 2 == 0;
    }

    private void checkSplitGroup() {
        String queue = prefix + "split";
        assertEquals(SPLIT_PARTITION_COUNT, client.getQueue(queue).getPartitionCount());
        List<String> expectedTaskKeys = new ArrayList<>();
        for (String key : SPLIT_KEYS) {
            assertTrue(
                    client.enqueueTask(queue, SampleQueues.createTask(key + "-0", key))
                            .getDuplicate(),
                    key);
            assertFalse(
                    client.enqueueTask(queue, SampleQueues.createTask(key + "-3", key))
                            .getDuplicate(),
                    key);
            if (staysInAncestor(key)) expectedTaskKeys.add(key + "-1");
            expectedTaskKeys.addAll(List.of(key + "-2", key + "-3"));
        }
        List<LeasedTask> tasks = new ArrayList<>();
        while (tasks.size() < expectedTaskKeys.size()) tasks.add(runNextTask("split"));
        assertTrue(tasks.stream().anyMatch(task -> task.getPartition() != 0), "no key has left partition 0");
        // The sort is stable, so it keeps the order of each key's hand-outs.
        tasks.sort(Comparator.comparing(LeasedTask::getOrderingKey));
        assertEquals(
                expectedTaskKeys, tasks.stream().map(LeasedTask::getTaskKey).toList());
    }

    /** The first tasks make the owner prefetch credits, so it leases the last one in the commit that creates it. That handler never ends. */
    private void createCombinedTask() {
        createQueue(
                "combined",
                "combined",
                QueueSettings.newBuilder().setLeaseMillis(Duration.ofHours(12).toMillis()));
        var received = new CompletableFuture<Void>();
        var options = WorkerOptions.getDefaults().withConcurrency(16).withShutdownTimeout(Duration.ZERO);
        client.startAsyncWorker(List.of(prefix + "combined"), options, task -> {
            if (!task.taskKey().equals("leased")) return CompletableFuture.completedFuture(null);
            received.complete(null);
            return new CompletableFuture<>();
        });
        for (String taskKey : List.of("first", "second", "third")) {
            queues.enqueueTask("combined", taskKey, taskKey);
            client.waitForTask(prefix + "combined", taskKey, taskKey, Duration.ofMillis(WAIT_MILLIS));
        }
        queues.enqueueTask("combined", "leased", "leased");
        received.join();
    }

    private void checkCombinedTask() {
        assertEquals(
                TaskState.LEASED,
                client.getTask(prefix + "combined", "leased", "leased").getState());
        queues.cancelLeasedTask("combined", "leased", "leased");
        queues.runTask("combined", "successor");
    }

    private void createQueue(String queue, String group, QueueSettings.Builder settings) {
        client.createQueue(CreateQueueRequest.newBuilder()
                .setQueue(prefix + queue)
                .setOrderingGroup(prefix + group)
                .setSettings(settings.setTaskKeyRetentionMillis(-1))
                .build());
    }

    /** The task's ordering key is its task key. */
    private LeasedTask enqueueAndLease(String queue, String taskKey) {
        queues.enqueueTask(queue, taskKey, taskKey);
        return queues.leaseTask(queue, taskKey);
    }

    private LeasedTask runNextTask(String queue) {
        LeasedTask task = Iterables.getOnlyElement(queues.leaseTasks(queue, WAIT_MILLIS));
        queues.completeTask(task, CompleteTaskRequest.newBuilder());
        return task;
    }
}
