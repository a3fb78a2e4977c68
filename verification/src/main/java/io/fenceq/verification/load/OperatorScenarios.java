package io.fenceq.verification.load;

import static io.fenceq.verification.history.ViolationType.ACCEPTED_STALE_RECEIPT;
import static io.fenceq.verification.history.ViolationType.APPLIED_REFUSED_REQUEST;
import static io.fenceq.verification.history.ViolationType.CONCURRENT_LEASE;
import static io.fenceq.verification.history.ViolationType.CORRUPTED_TASK;
import static io.fenceq.verification.history.ViolationType.DUPLICATED_TASK;
import static io.fenceq.verification.history.ViolationType.EXCEEDED_RATE_LIMIT;
import static io.fenceq.verification.history.ViolationType.LOST_TASK;
import static io.fenceq.verification.history.ViolationType.REORDERED_TASK;
import static io.fenceq.verification.history.ViolationType.WRONG_STATUS;
import static io.fenceq.verification.load.ScenarioQueue.checkEqual;

import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import io.fenceq.protocol.v1.Deduplication;
import io.fenceq.protocol.v1.EnqueueTaskResponse;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.ListTasksResponse;
import io.fenceq.protocol.v1.OrderingKey;
import io.fenceq.protocol.v1.OrderingKeyMatch;
import io.fenceq.protocol.v1.Queue;
import io.fenceq.protocol.v1.QueueSettings;
import io.fenceq.protocol.v1.RepairAction;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.SearchTasksResponse;
import io.fenceq.protocol.v1.SuccessorAction;
import io.fenceq.protocol.v1.TaskEvent;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.protocol.v1.TaskStatus;
import io.fenceq.verification.history.RateLimitChecker;
import io.fenceq.verification.report.Counter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * The operations whose results can be predicted only on a queue without other clients. Each scenario creates a queue, uses it
 * while the run's faults continue, and deletes it. Its expectations allow for lost hand-outs and for calls that apply late.
 */
final class OperatorScenarios {
    private interface Scenario {
        void run(ScenarioQueue queue) throws InterruptedException;
    }

    private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();
    private static final int PARTITION_COUNT = 3;
    private static final int RATE_LIMITED_POLL_COUNT = 4;

    private final RunContext context;
    private final ProblemCaller caller;
    private final List<Scenario> scenarios = List.of(
            this::enqueueAtomically,
            OperatorScenarios::inspectTasks,
            OperatorScenarios::blockAndRepair,
            OperatorScenarios::limitDispatchRate,
            this::shareRateLimit,
            OperatorScenarios::repeatUndoneChange,
            OperatorScenarios::deduplicateTasks,
            FlowScenarios::continueTask,
            FlowScenarios::waitForResult,
            FlowScenarios::correctBlockedTask,
            FlowScenarios::awaitSignals,
            FlowScenarios::scheduleTasks,
            SchedulingScenarios::alternateFairnessKeys,
            SchedulingScenarios::inheritPriority,
            SchedulingScenarios::limitLeases,
            SchedulingScenarios::shareLeaseLimit,
            OperatorScenarios::cancelLeasedTask);

    OperatorScenarios(RunContext context, ProblemCaller caller) {
        this.context = context;
        this.caller = caller;
    }

    int getScenarioCount() {
        return scenarios.size();
    }

    void runScenario(int scenarioIndex, int round) throws InterruptedException {
        var queue = new ScenarioQueue(caller, context.codec().getScenarioQueueName(scenarioIndex, round));
        try {
            scenarios.get(scenarioIndex).run(queue);
            queue.deleteQueue();
            context.statistics().incrementCounter(Counter.SCENARIO);
        } catch (ScenarioQueue.Violation violation) {
            context.checker()
                    .getViolations()
                    .addViolation(violation.type, String.valueOf(violation.getMessage()), queue.name);
        }
    }

    private void enqueueAtomically(ScenarioQueue queue) throws InterruptedException {
        queue.createQueue(PARTITION_COUNT);
        List<String> taskKeys = List.of("a0", "a1", "a2", "a3");
        CompletableFuture<Response> firstTry =
                caller.sendRequest(queue.createBatch(taskKeys).build());
        do {
            OrderingKey key = queue.getOrderingKey("a", "");
            if (key.hasCurrentTask())
                checkEqual(LOST_TASK, "the successor count during a batch", 3L, key.getSuccessorCount());
        } while (!firstTry.isDone());
        List<Long> taskIds = queue.enqueueTasks(taskKeys);
        checkEqual(
                REORDERED_TASK,
                "the order of " + taskIds,
                true,
                Comparators.isInStrictOrder(taskIds, Comparator.naturalOrder()));

        Request.Builder conflicting = queue.createBatch(List.of("a4", "a0", "a5"));
        conflicting.getEnqueueTasksBuilder().getTasksBuilder(1).setPayload(ByteString.EMPTY);
        queue.checkRefused(DUPLICATED_TASK, conflicting, ErrorCode.TASK_KEY_CONFLICT);
        queue.checkRefused(APPLIED_REFUSED_REQUEST, queue.createTaskQuery("a4"), ErrorCode.TASK_NOT_FOUND);
        queue.checkRefused(LOST_TASK, queue.createDeletion(), ErrorCode.QUEUE_CONFLICT);
        checkEqual(REORDERED_TASK, "the order of hand-outs", taskKeys, queue.drainTaskKeys());
    }

    private static void inspectTasks(ScenarioQueue queue) throws InterruptedException {
        queue.createQueue(PARTITION_COUNT);
        queue.enqueueTasks(List.of("a0", "a1", "a2", "b0", "c0"));
        checkEqual(
                WRONG_STATUS,
                "the search for a task key",
                List.of("a1"),
                getTaskKeys(searchTasks(queue, "a1").getTasksList()));
        checkEqual(
                WRONG_STATUS,
                "the search for an absent key",
                SearchTasksResponse.getDefaultInstance(),
                searchTasks(queue, "d"));
        checkEqual(
                WRONG_STATUS,
                "the search for an ordering key",
                List.of(queue.name),
                searchTasks(queue, "b").getOrderingKeysList().stream()
                        .map(OrderingKeyMatch::getQueue)
                        .toList());
        checkEqual(
                WRONG_STATUS,
                "the list of ready tasks",
                List.of("a0", "b0", "c0"),
                listTaskKeys(queue, TaskState.READY));

        List<TaskStatus> successors = new ArrayList<>();
        String pageToken = "";
        do {
            OrderingKey key = queue.getOrderingKey("a", pageToken);
            checkEqual(WRONG_STATUS, "the key's status", OrderingKey.Status.AWAITING_WORKER, key.getStatus());
            successors.addAll(key.getSuccessorsList());
            pageToken = key.getNextPageToken();
        } while (!pageToken.isEmpty());
        checkEqual(WRONG_STATUS, "the list of successors", List.of("a1", "a2"), getTaskKeys(successors));

        Request.Builder listing = Request.newBuilder();
        listing.getListQueuesBuilder().setPrefix(queue.name);
        checkEqual(
                WRONG_STATUS,
                "the list of queues with their waiting counts",
                List.of(2L),
                queue.call(listing).getListQueues().getQueuesList().stream()
                        .map(listed -> listed.getCounts().getWaiting())
                        .toList());
        checkEqual(
                LOST_TASK,
                "the number of delivered tasks",
                5,
                queue.drainTaskKeys().size());
    }

    private static void blockAndRepair(ScenarioQueue queue) throws InterruptedException {
        queue.createQueue(PARTITION_COUNT);
        queue.updateSettings(QueueSettings.newBuilder().setMaxAttempts(2));
        queue.enqueueTasks(List.of("a0", "a1", "b0", "b1"));
        while (queue.getQueue().getCounts().getBlocked() < 2) {
            for (LeasedTask task : queue.leaseTasks(2)) {
                checkEqual(
                        REORDERED_TASK,
                        "the position of " + task.getTaskKey(),
                        '0',
                        task.getTaskKey().charAt(1));
                Request.Builder failure = Request.newBuilder();
                failure.getFailTaskBuilder().setReceipt(task.getReceipt()).setError("declined");
                queue.call(failure, ErrorCode.STALE_ATTEMPT, ErrorCode.STALE_EPOCH);
            }
        }
        TaskStatus blocked = queue.getTask("a0");
        checkEqual(WRONG_STATUS, "the failure count at maxAttempts=2", 2, blocked.getFailureCount());
        checkEqual(
                WRONG_STATUS,
                "the last event",
                TaskEvent.Type.BLOCKED,
                blocked.getHistory(blocked.getHistoryCount() - 1).getType());
        Request.Builder payloadQuery = Request.newBuilder();
        payloadQuery
                .getGetTaskPayloadBuilder()
                .setQueue(queue.name)
                .setTaskKey("a0")
                .setOrderingKey("a");
        checkEqual(
                CORRUPTED_TASK,
                "the payload of a blocked task",
                "a0",
                queue.call(payloadQuery).getGetTaskPayload().getPayload().toStringUtf8());
        queue.updateSettings(QueueSettings.newBuilder().setMaxAttempts(0));

        Request.Builder retry = Request.newBuilder();
        retry.getRepairTasksBuilder()
                .setQueue(queue.name)
                .setAction(RepairAction.RETRY)
                .setState(TaskState.BLOCKED)
                .setDryRun(true);
        queue.call(retry);
        checkEqual(
                WRONG_STATUS,
                "the list of blocked tasks after a dry run",
                List.of("a0", "b0"),
                listTaskKeys(queue, TaskState.BLOCKED));
        retry.getRepairTasksBuilder().setDryRun(false).setOrderingKey("a");
        while (queue.getTask("a0").getState() == TaskState.BLOCKED) queue.call(retry);
        checkEqual(
                WRONG_STATUS,
                "the list of blocked tasks after a retry",
                List.of("b0"),
                listTaskKeys(queue, TaskState.BLOCKED));

        Request.Builder cancellation = Request.newBuilder();
        cancellation
                .getRepairTasksBuilder()
                .setQueue(queue.name)
                .setAction(RepairAction.CANCEL)
                .setSuccessors(SuccessorAction.CANCEL_SUCCESSORS)
                .setState(TaskState.BLOCKED);
        while (queue.getTask("b0").getState() == TaskState.BLOCKED) queue.call(cancellation);
        checkEqual(REORDERED_TASK, "the order of hand-outs", List.of("a0", "a1"), queue.drainTaskKeys());
        checkEqual(
                WRONG_STATUS,
                "the history of a drained key",
                List.of("a1 COMPLETED", "a0 COMPLETED"),
                queue.listKeyHistory("a"));
        checkEqual(
                WRONG_STATUS,
                "the history of a cancelled key",
                Set.of("b1 CANCELLED", "b0 CANCELLED"),
                Set.copyOf(queue.listKeyHistory("b")));
    }

    private static void limitDispatchRate(ScenarioQueue queue) throws InterruptedException {
        queue.createQueue(PARTITION_COUNT);
        List<String> taskKeys =
                IntStream.rangeClosed('a', 'z').mapToObj(Character::toString).toList();
        queue.enqueueTasks(taskKeys);
        for (double rate : new double[] {0.001, 4}) {
            queue.updateSettings(QueueSettings.newBuilder().setMaxDispatchPerSecond(rate));
            checkRateLimit(List.of(queue), rate);
        }
        queue.updateSettings(QueueSettings.newBuilder().setMaxDispatchPerSecond(1_000));
        queue.drainTaskKeys();
        checkEqual(
                LOST_TASK,
                "the number of completed tasks",
                (long) taskKeys.size(),
                queue.getQueue().getCounts().getCompleted());
    }

    private void shareRateLimit(ScenarioQueue queue) throws InterruptedException {
        double rate = 4;
        Request.Builder request = Request.newBuilder();
        request.getSetRateLimitBuilder().setRateLimit(queue.name).setMaxDispatchPerSecond(rate);
        queue.call(request);
        var otherQueue = new ScenarioQueue(caller, queue.name + ".other");
        List<ScenarioQueue> queues = List.of(queue, otherQueue);
        for (ScenarioQueue member : queues) {
            member.createQueue(PARTITION_COUNT);
            member.updateSettings(QueueSettings.newBuilder().setRateLimit(queue.name));
            member.enqueueTasks(List.of("a", "b", "c", "d", "e", "f", "g", "h"));
        }
        checkRateLimit(queues, rate);

        request.getDeleteRateLimitBuilder().setRateLimit(queue.name);
        queue.checkRefused(WRONG_STATUS, request, ErrorCode.RATE_LIMIT_IN_USE);
        for (ScenarioQueue member : queues) {
            member.updateSettings(QueueSettings.newBuilder().setRateLimit(""));
            member.drainTaskKeys();
        }
        queue.call(request);
        otherQueue.deleteQueue();
    }

    private static void checkRateLimit(List<ScenarioQueue> queues, double rate) throws InterruptedException {
        var checker = new RateLimitChecker(rate);
        for (int pollIndex = 0; pollIndex < RATE_LIMITED_POLL_COUNT; pollIndex++) {
            ScenarioQueue queue = queues.get(pollIndex % queues.size());
            long sentNanos = System.nanoTime();
            List<LeasedTask> tasks = queue.leaseTasks(100);
            checkEqual(
                    EXCEEDED_RATE_LIMIT,
                    "compliance with maxDispatchPerSecond=" + rate,
                    true,
                    checker.recordPoll(sentNanos, System.nanoTime(), tasks.size()));
            for (LeasedTask task : tasks) queue.completeTask(task);
        }
    }

    private static void repeatUndoneChange(ScenarioQueue queue) throws InterruptedException {
        queue.createQueue(PARTITION_COUNT);
        Request.Builder change = Request.newBuilder();
        change.getUpdateQueueBuilder()
                .setQueue(queue.name)
                .setRequestId(queue.name)
                .putLabels("team", "payments")
                .putLabels("tier", "1")
                .getSettingsBuilder()
                .setPaused(true);
        checkEqual(
                WRONG_STATUS,
                "paused",
                true,
                queue.call(change).getUpdateQueue().getSettings().getPaused());
        Request.Builder reversal = Request.newBuilder();
        reversal.getUpdateQueueBuilder()
                .setQueue(queue.name)
                .addRemovedLabels("team")
                .getSettingsBuilder()
                .setPaused(false);
        queue.call(reversal);

        queue.call(change);
        Queue current = queue.getQueue();
        checkEqual(
                WRONG_STATUS,
                "paused after a delayed copy",
                false,
                current.getSettings().getPaused());
        checkEqual(WRONG_STATUS, "the labels after a delayed copy", Map.of("tier", "1"), current.getLabelsMap());
    }

    private static void deduplicateTasks(ScenarioQueue queue) throws InterruptedException {
        queue.createQueue(1);
        var open = Deduplication.newBuilder().setId("open").setWindowMillis(HOUR_MILLIS);
        long taskId =
                queue.enqueueTask(queue.createTask("a0").setDeduplication(open)).getTaskId();
        EnqueueTaskResponse repeat = queue.enqueueTask(queue.createTask("a1").setDeduplication(open));
        checkEqual(DUPLICATED_TASK, "the task ID within the deduplication window", taskId, repeat.getTaskId());

        var closed = Deduplication.newBuilder().setId("closed").setWindowMillis(20);
        for (String taskKey : List.of("a2", "a3")) {
            checkEqual(
                    LOST_TASK,
                    "a match after the deduplication window",
                    false,
                    queue.enqueueTask(queue.createTask(taskKey).setDeduplication(closed))
                            .hasOriginal());
            Thread.sleep(2 * closed.getWindowMillis());
        }
        checkEqual(DUPLICATED_TASK, "the order of hand-outs", List.of("a0", "a2", "a3"), queue.drainTaskKeys());
    }

    private static void cancelLeasedTask(ScenarioQueue queue) throws InterruptedException {
        queue.createQueue(PARTITION_COUNT);
        queue.enqueueTasks(List.of("a0", "a1"));
        Request.Builder extension = Request.newBuilder();
        List<LeasedTask> tasks;
        do {
            tasks = queue.leaseTasks(1);
            if (!tasks.isEmpty())
                extension
                        .getExtendLeaseBuilder()
                        .setReceipt(tasks.get(0).getReceipt())
                        .setLeaseMillis(HOUR_MILLIS);
        } while (tasks.isEmpty()
                || queue.call(extension, ErrorCode.STALE_ATTEMPT).hasProblem());

        Request.Builder cancellation = Request.newBuilder();
        cancellation
                .getRepairTaskBuilder()
                .setQueue(queue.name)
                .setTaskKey("a0")
                .setOrderingKey("a")
                .setAction(RepairAction.CANCEL)
                .setSuccessors(SuccessorAction.RELEASE_SUCCESSORS);
        queue.checkRefused(CONCURRENT_LEASE, cancellation, ErrorCode.TASK_STATE_CONFLICT);
        cancellation.getRepairTaskBuilder().setAllowLeased(true);
        queue.call(cancellation, ErrorCode.TASK_STATE_CONFLICT);
        checkEqual(
                WRONG_STATUS,
                "the state after allowLeased",
                TaskState.CANCELLED,
                queue.getTask("a0").getState());
        checkEqual(
                ACCEPTED_STALE_RECEIPT, "the completion of a cancelled task", false, queue.completeTask(tasks.get(0)));
        checkEqual(REORDERED_TASK, "the order of hand-outs", List.of("a1"), queue.drainTaskKeys());
    }

    private static SearchTasksResponse searchTasks(ScenarioQueue queue, String text) throws InterruptedException {
        Request.Builder request = Request.newBuilder();
        request.getSearchTasksBuilder().setText(text).setPrefix(queue.name);
        return queue.call(request).getSearchTasks();
    }

    /** Reads pages of one task, and returns the task keys sorted. */
    private static List<String> listTaskKeys(ScenarioQueue queue, TaskState state) throws InterruptedException {
        Request.Builder request = Request.newBuilder();
        request.getListTasksBuilder().setQueue(queue.name).setState(state).setPageSize(1);
        List<TaskStatus> tasks = new ArrayList<>();
        do {
            ListTasksResponse page = queue.call(request).getListTasks();
            tasks.addAll(page.getTasksList());
            request.getListTasksBuilder().setPageToken(page.getNextPageToken());
        } while (!request.getListTasks().getPageToken().isEmpty());
        return getTaskKeys(tasks).stream().sorted().toList();
    }

    private static List<String> getTaskKeys(List<TaskStatus> tasks) {
        return tasks.stream().map(TaskStatus::getTaskKey).toList();
    }
}
