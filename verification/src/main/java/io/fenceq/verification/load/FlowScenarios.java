package io.fenceq.verification.load;

import static io.fenceq.verification.history.ViolationType.ACCEPTED_STALE_RECEIPT;
import static io.fenceq.verification.history.ViolationType.CORRUPTED_TASK;
import static io.fenceq.verification.history.ViolationType.DECREASED_ATTEMPT;
import static io.fenceq.verification.history.ViolationType.DUPLICATED_TASK;
import static io.fenceq.verification.history.ViolationType.EARLY_HAND_OUT;
import static io.fenceq.verification.history.ViolationType.LOST_TASK;
import static io.fenceq.verification.history.ViolationType.REORDERED_TASK;
import static io.fenceq.verification.history.ViolationType.SKIPPED_TASK;
import static io.fenceq.verification.history.ViolationType.WRONG_STATUS;
import static io.fenceq.verification.load.ScenarioQueue.checkEqual;

import com.google.protobuf.ByteString;
import io.fenceq.protocol.Waits;
import io.fenceq.protocol.v1.CompleteTaskRequest;
import io.fenceq.protocol.v1.EnqueueTaskRequest;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.FailTaskRequest;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.Queue;
import io.fenceq.protocol.v1.RepairAction;
import io.fenceq.protocol.v1.RepairTaskRequest;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.SendSignalRequest;
import io.fenceq.protocol.v1.Signal;
import io.fenceq.protocol.v1.SuccessorAction;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.protocol.v1.TaskStatus;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The {@link OperatorScenarios scenarios} of next steps, signals, results, corrections and scheduled tasks. */
final class FlowScenarios {
    private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

    private FlowScenarios() {}

    static void continueTask(ScenarioQueue first) throws InterruptedException {
        first.createQueue(3);
        ScenarioQueue second = first.createSibling();
        List<Long> taskIds = first.enqueueTasks(List.of("a0", "a1"));
        String stepKey = "fenceq:" + second.name + "/step-2/" + first.name + "/a0";
        Request.Builder continuation = Request.newBuilder();
        continuation
                .getCompleteTaskBuilder()
                .getNextStepBuilder()
                .setQueue(second.name)
                .setPayload(ByteString.copyFromUtf8(stepKey));
        LeasedTask task = completeStep(first, "a0", continuation.getCompleteTaskBuilder());

        LeasedTask step = awaitTask(second, stepKey);
        checkEqual(DUPLICATED_TASK, "the task ID of the next step", task.getTaskId(), step.getTaskId());
        checkEqual(DECREASED_ATTEMPT, "a higher attempt in the next step", true, step.getAttempt() > task.getAttempt());
        checkEqual(
                DUPLICATED_TASK,
                "duplicate of a repeated continuation",
                true,
                first.call(continuation).getCompleteTask().getDuplicate());
        checkEqual(DUPLICATED_TASK, "the IDs of repeated enqueues", taskIds, first.enqueueTasks(List.of("a0", "a1")));
        checkEqual(ACCEPTED_STALE_RECEIPT, "the completion of a continued step", false, first.completeTask(task));
        checkEqual(
                REORDERED_TASK,
                "the state of the successor",
                TaskState.WAITING,
                first.getTask("a1").getState());
        long ackWatermark = first.getQueue().getPartitions(task.getPartition()).getAckWatermark();
        checkEqual(SKIPPED_TASK, "an ackWatermark below the continued task", true, ackWatermark < task.getTaskId());
        for (ScenarioQueue queue : List.of(first, second))
            queue.checkRefused(LOST_TASK, queue.createDeletion(), ErrorCode.QUEUE_CONFLICT);

        checkEqual(LOST_TASK, "the hand-outs of the next queue", List.of(stepKey), second.drainTaskKeys());
        checkEqual(REORDERED_TASK, "the hand-outs after the last step", List.of("a1"), first.drainTaskKeys());
        second.deleteQueue();
    }

    static void waitForResult(ScenarioQueue queue) throws InterruptedException {
        queue.createQueue(3);
        queue.enqueueTasks(List.of("a0"));
        Request.Builder query = queue.createTaskQuery("a0");
        query.getGetTaskBuilder().setWaitMillis(Waits.MAX_WAIT_MILLIS);
        CompletableFuture<Response> waitResponse = queue.startCall(query);
        Request.Builder completion = Request.newBuilder();
        LeasedTask task = completeStep(
                queue, "a0", completion.getCompleteTaskBuilder().setResult(ByteString.copyFromUtf8("approved")));

        completion
                .getCompleteTaskBuilder()
                .setReceipt(task.getReceipt())
                .setResult(ByteString.copyFromUtf8("declined"));
        queue.checkRefused(ACCEPTED_STALE_RECEIPT, completion, ErrorCode.STALE_ATTEMPT);
        TaskStatus awaited = ProblemCaller.waitForResponse(waitResponse).getGetTask();
        // A fault can make the wait fail, or outlast it.
        TaskStatus status = awaited.getState() == TaskState.COMPLETED
                ? awaited
                : queue.call(query).getGetTask();
        checkEqual(WRONG_STATUS, "the result", "approved", status.getResult().toStringUtf8());
    }

    static void correctBlockedTask(ScenarioQueue queue) throws InterruptedException {
        queue.createQueue(3);
        EnqueueTaskRequest.Builder original = queue.createTask("a0").setPayload(ByteString.copyFromUtf8("wrong"));
        long taskId = queue.enqueueTask(original).getTaskId();
        queue.enqueueTasks(List.of("a1"));
        Set<String> earlierKeys = new HashSet<>();
        while (queue.getTask("a0").getState() != TaskState.BLOCKED) {
            for (LeasedTask task : queue.leaseUncheckedTasks(1)) {
                earlierKeys.add(task.getIdempotencyKey());
                var failure = FailTaskRequest.newBuilder()
                        .setReceipt(task.getReceipt())
                        .setPermanent(true);
                queue.call(Request.newBuilder().setFailTask(failure), ErrorCode.STALE_ATTEMPT, ErrorCode.STALE_EPOCH);
            }
        }
        var correction = RepairTaskRequest.newBuilder()
                .setQueue(queue.name)
                .setTaskKey("a0")
                .setOrderingKey("a")
                .setAction(RepairAction.RETRY)
                .setPayload(ByteString.copyFromUtf8("a0"));
        queue.call(Request.newBuilder().setRepairTask(correction), ErrorCode.TASK_STATE_CONFLICT);
        checkEqual(
                DUPLICATED_TASK,
                "the ID of the repeated enqueue",
                taskId,
                queue.enqueueTask(original).getTaskId());
        LeasedTask corrected = completeStep(queue, "a0", CompleteTaskRequest.newBuilder());
        checkEqual(CORRUPTED_TASK, "the number of corrections", 1, corrected.getCorrectionCount());
        checkEqual(CORRUPTED_TASK, "a new idempotency key", true, earlierKeys.add(corrected.getIdempotencyKey()));
        checkEqual(REORDERED_TASK, "the hand-outs after the corrected task", List.of("a1"), queue.drainTaskKeys());
    }

    /** The first task gets its signal while it waits, the second before it has run, and the third times out. */
    static void awaitSignals(ScenarioQueue queue) throws InterruptedException {
        queue.createQueue(3);
        List<String> taskKeys = List.of("a0", "a1", "a2");
        queue.enqueueTasks(taskKeys);
        queue.call(createSignal(queue, "a1"));
        for (String taskKey : taskKeys) {
            String stepKey = "fenceq:" + queue.name + "/step-2/" + queue.name + "/" + taskKey;
            boolean timesOut = taskKey.equals("a2");
            var continuation = CompleteTaskRequest.newBuilder();
            continuation
                    .getNextStepBuilder()
                    .setQueue(queue.name)
                    .setPayload(ByteString.copyFromUtf8(stepKey))
                    .getAwaitSignalBuilder()
                    .setName("settled")
                    .setTimeoutMillis(timesOut ? 100 : DAY_MILLIS);
            completeStep(queue, taskKey, continuation);
            if (taskKey.equals("a0")) {
                checkEqual(EARLY_HAND_OUT, "the hand-outs before the signal", List.of(), queue.leaseTasks(1));
                queue.call(createSignal(queue, taskKey));
            }
            Signal.Builder expected = Signal.newBuilder().setName("settled");
            if (timesOut) expected.setTimedOut(true);
            else expected.setPayload(ByteString.copyFromUtf8(taskKey));
            checkEqual(
                    CORRUPTED_TASK,
                    "the signal",
                    expected.build(),
                    completeStep(queue, stepKey, CompleteTaskRequest.newBuilder())
                            .getSignal());
        }
        checkEqual(
                DUPLICATED_TASK,
                "duplicate of a repeated signal",
                true,
                queue.call(createSignal(queue, "a0")).getSendSignal().getDuplicate());
        queue.checkRefused(WRONG_STATUS, createSignal(queue, "a2"), ErrorCode.TASK_STATE_CONFLICT);
    }

    private static Request.Builder createSignal(ScenarioQueue queue, String taskKey) {
        return Request.newBuilder()
                .setSendSignal(SendSignalRequest.newBuilder()
                        .setQueue(queue.name)
                        .setTaskKey(taskKey)
                        .setOrderingKey("a")
                        .setName("settled")
                        .setPayload(ByteString.copyFromUtf8(taskKey)));
    }

    /** Leases the step until {@code completion} succeeds, and returns the attempt that it has ended. */
    private static LeasedTask completeStep(ScenarioQueue queue, String taskKey, CompleteTaskRequest.Builder completion)
            throws InterruptedException {
        while (true) {
            LeasedTask task = awaitTask(queue, taskKey);
            var request = Request.newBuilder().setCompleteTask(completion.setReceipt(task.getReceipt()));
            if (!queue.call(request, ErrorCode.STALE_ATTEMPT, ErrorCode.STALE_EPOCH)
                    .hasProblem()) return task;
        }
    }

    /** Holds unless a broker's wall clock is a day off. */
    static void scheduleTasks(ScenarioQueue queue) throws InterruptedException {
        queue.createQueue(1);
        long tomorrowMillis = System.currentTimeMillis() + DAY_MILLIS;
        for (String taskKey : List.of("a0", "a1", "a2", "a0")) {
            long taskId = queue.enqueueTask(queue.createTask(taskKey).setScheduleAt(tomorrowMillis))
                    .getTaskId();
            checkEqual(EARLY_HAND_OUT, "the ID of a scheduled task", 0L, taskId);
        }
        Queue status = queue.getQueue();
        checkEqual(
                DUPLICATED_TASK,
                "the number of scheduled tasks",
                3L,
                status.getCounts().getScheduled());
        checkEqual(WRONG_STATUS, "readWatermark", 0L, status.getPartitions(0).getReadWatermark());
        queue.checkRefused(LOST_TASK, queue.createDeletion(), ErrorCode.QUEUE_CONFLICT);
        checkEqual(
                WRONG_STATUS,
                "the state of a later task",
                TaskState.READY,
                queue.enqueueTask(queue.createTask("a3")).getState());

        endSchedule(queue, "a2", RepairTaskRequest.newBuilder().setAction(RepairAction.RUN_NOW));
        endSchedule(
                queue,
                "a1",
                RepairTaskRequest.newBuilder()
                        .setAction(RepairAction.CANCEL)
                        .setSuccessors(SuccessorAction.RELEASE_SUCCESSORS));
        endSchedule(
                queue,
                "a0",
                RepairTaskRequest.newBuilder()
                        .setAction(RepairAction.RESCHEDULE)
                        .setScheduleAt(1));
        checkEqual(REORDERED_TASK, "the order of hand-outs", List.of("a3", "a2", "a0"), queue.drainTaskKeys());
    }

    private static void endSchedule(ScenarioQueue queue, String taskKey, RepairTaskRequest.Builder repair)
            throws InterruptedException {
        repair.setQueue(queue.name).setTaskKey(taskKey).setOrderingKey("a");
        while (queue.getTask(taskKey).getState() == TaskState.SCHEDULED) {
            queue.call(Request.newBuilder().setRepairTask(repair), ErrorCode.TASK_STATE_CONFLICT);
        }
    }

    private static LeasedTask awaitTask(ScenarioQueue queue, String expectedTaskKey) throws InterruptedException {
        List<LeasedTask> tasks;
        do {
            tasks = queue.leaseTasks(1);
        } while (tasks.isEmpty());
        checkEqual(
                REORDERED_TASK,
                "the next hand-out",
                expectedTaskKey,
                tasks.get(0).getTaskKey());
        return tasks.get(0);
    }
}
