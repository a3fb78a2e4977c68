package io.fenceq.verification.load;

import static io.fenceq.verification.history.ViolationType.CORRUPTED_TASK;
import static io.fenceq.verification.history.ViolationType.UNEXPECTED_ERROR;
import static io.fenceq.verification.history.ViolationType.WRONG_STATUS;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.fenceq.protocol.v1.EnqueueResult;
import io.fenceq.protocol.v1.EnqueueTaskRequest;
import io.fenceq.protocol.v1.EnqueueTaskResponse;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.OrderingKey;
import io.fenceq.protocol.v1.Queue;
import io.fenceq.protocol.v1.QueueSettings;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.TaskCounts;
import io.fenceq.protocol.v1.TaskStatus;
import io.fenceq.verification.history.ViolationType;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The queue of one run of an {@link OperatorScenarios scenario}, which is its only client. Every call is repeated until it has a
 * definite answer. The first letter of a task key is its ordering key.
 */
final class ScenarioQueue {
    /** A hand-out that a fault has lost holds its key this long. */
    private static final long LEASE_MILLIS = 2_000;

    private static final long POLL_WAIT_MILLIS = 500;

    /** Ends a scenario whose history contradicts the API's rules. */
    static final class Violation extends RuntimeException {
        final ViolationType type;

        Violation(ViolationType type, String detail) {
            super(detail);
            this.type = type;
        }
    }

    final String name;
    private final ProblemCaller caller;

    ScenarioQueue(ProblemCaller caller, String name) {
        this.caller = caller;
        this.name = name;
    }

    static void checkEqual(ViolationType type, String subject, Object expected, Object actual) {
        if (!expected.equals(actual))
            throw new Violation(type, subject + " is " + actual + ", but must be " + expected);
    }

    /** Returns a success, or a problem with one of {@code allowedCodes}. */
    @CanIgnoreReturnValue
    Response call(Request.Builder request, ErrorCode... allowedCodes) throws InterruptedException {
        Response response = caller.callUntilDefinite(request.build());
        if (response.hasProblem()
                && !Set.of(allowedCodes).contains(response.getProblem().getCode())) {
            throw new Violation(
                    UNEXPECTED_ERROR,
                    request.getOperationCase() + " got " + response.getProblem().getDetail());
        }
        return response;
    }

    /** The result can be any problem. */
    CompletableFuture<Response> startCall(Request.Builder request) {
        return caller.sendRequest(request.build());
    }

    void checkRefused(ViolationType type, Request.Builder request, ErrorCode code) throws InterruptedException {
        checkEqual(
                type,
                "the error of " + request.getOperationCase(),
                code,
                call(request, code).getProblem().getCode());
    }

    /** Creates a second queue in this queue's ordering group. */
    ScenarioQueue createSibling() throws InterruptedException {
        var sibling = new ScenarioQueue(caller, name + ".sibling");
        sibling.createQueue(name, getQueue().getPartitionCount());
        return sibling;
    }

    void createQueue(int partitionCount) throws InterruptedException {
        createQueue(name, partitionCount);
    }

    private void createQueue(String orderingGroup, int partitionCount) throws InterruptedException {
        Request.Builder request = Request.newBuilder();
        request.getCreateQueueBuilder()
                .setQueue(name)
                .setOrderingGroup(orderingGroup)
                .setPartitionCount(partitionCount)
                .getSettingsBuilder()
                .setLeaseMillis(LEASE_MILLIS)
                .setRetryInitialMillis(1);
        call(request);
    }

    /** Deletes the drained queue. A try whose answer was lost may have done so. */
    void deleteQueue() throws InterruptedException {
        call(createDeletion(), ErrorCode.QUEUE_NOT_FOUND);
        checkRefused(WRONG_STATUS, createQueueQuery(), ErrorCode.QUEUE_NOT_FOUND);
    }

    Request.Builder createDeletion() {
        Request.Builder request = Request.newBuilder();
        request.getDeleteQueueBuilder().setQueue(name);
        return request;
    }

    Queue getQueue() throws InterruptedException {
        return call(createQueueQuery()).getGetQueue();
    }

    private Request.Builder createQueueQuery() {
        Request.Builder request = Request.newBuilder();
        request.getGetQueueBuilder().setQueue(name);
        return request;
    }

    void updateSettings(QueueSettings.Builder settings) throws InterruptedException {
        Request.Builder request = Request.newBuilder();
        request.getUpdateQueueBuilder().setQueue(name).setSettings(settings);
        call(request);
    }

    EnqueueTaskRequest.Builder createTask(String taskKey) {
        return EnqueueTaskRequest.newBuilder()
                .setQueue(name)
                .setTaskKey(taskKey)
                .setOrderingKey(getOrderingKeyOf(taskKey))
                .setPayload(ByteString.copyFromUtf8(taskKey));
    }

    Request.Builder createBatch(List<String> taskKeys) {
        Request.Builder request = Request.newBuilder();
        for (String taskKey : taskKeys) request.getEnqueueTasksBuilder().addTasks(createTask(taskKey));
        return request;
    }

    EnqueueTaskResponse enqueueTask(EnqueueTaskRequest.Builder task) throws InterruptedException {
        return call(Request.newBuilder().setEnqueueTask(task)).getEnqueueTask();
    }

    /** Returns the task IDs. */
    @CanIgnoreReturnValue
    List<Long> enqueueTasks(List<String> taskKeys) throws InterruptedException {
        return call(createBatch(taskKeys)).getEnqueueTasks().getResultsList().stream()
                .map(EnqueueResult::getTask)
                .map(EnqueueTaskResponse::getTaskId)
                .toList();
    }

    Request.Builder createTaskQuery(String taskKey) {
        Request.Builder request = Request.newBuilder();
        request.getGetTaskBuilder().setQueue(name).setTaskKey(taskKey).setOrderingKey(getOrderingKeyOf(taskKey));
        return request;
    }

    TaskStatus getTask(String taskKey) throws InterruptedException {
        return call(createTaskQuery(taskKey)).getGetTask();
    }

    OrderingKey getOrderingKey(String orderingKey, String pageToken) throws InterruptedException {
        Request.Builder request = Request.newBuilder();
        request.getGetOrderingKeyBuilder()
                .setQueue(name)
                .setOrderingKey(orderingKey)
                .setPageSize(1)
                .setPageToken(pageToken);
        return call(request).getGetOrderingKey();
    }

    /** Returns the task key and state of each entry, which it reads one per page. */
    List<String> listKeyHistory(String orderingKey) throws InterruptedException {
        Request.Builder request = Request.newBuilder();
        var query = request.getListKeyHistoryBuilder()
                .setQueue(name)
                .setOrderingKey(orderingKey)
                .setPageSize(1);
        List<String> entries = new ArrayList<>();
        do {
            var page = call(request).getListKeyHistory();
            page.getEntriesList().forEach(entry -> entries.add(entry.getTaskKey() + " " + entry.getState()));
            query.setPageToken(page.getNextPageToken());
        } while (!query.getPageToken().isEmpty());
        return entries;
    }

    List<LeasedTask> leaseUncheckedTasks(int maxTasks) throws InterruptedException {
        Request.Builder request = Request.newBuilder();
        request.getLeaseTasksBuilder().addQueues(name).setMaxTasks(maxTasks).setWaitMillis(POLL_WAIT_MILLIS);
        return call(request).getLeaseTasks().getTasksList();
    }

    /** The payload of each task must be its task key. */
    List<LeasedTask> leaseTasks(int maxTasks) throws InterruptedException {
        List<LeasedTask> tasks = leaseUncheckedTasks(maxTasks);
        for (LeasedTask task : tasks)
            checkEqual(
                    CORRUPTED_TASK,
                    "the payload",
                    task.getTaskKey(),
                    task.getPayload().toStringUtf8());
        return tasks;
    }

    /** Returns false if the attempt's receipt is stale. */
    @CanIgnoreReturnValue
    boolean completeTask(LeasedTask task) throws InterruptedException {
        Request.Builder request = Request.newBuilder();
        request.getCompleteTaskBuilder().setReceipt(task.getReceipt());
        return !call(request, ErrorCode.STALE_ATTEMPT, ErrorCode.STALE_EPOCH).hasProblem();
    }

    /** Completes tasks until none is unfinished, and returns their task keys in the order of their first hand-outs. */
    @CanIgnoreReturnValue
    List<String> drainTaskKeys() throws InterruptedException {
        List<String> taskKeys = new ArrayList<>();
        while (!getQueue().getCounts().toBuilder()
                .clearCompleted()
                .clearCancelled()
                .build()
                .equals(TaskCounts.getDefaultInstance())) {
            for (LeasedTask task : leaseTasks(100)) {
                if (!taskKeys.contains(task.getTaskKey())) taskKeys.add(task.getTaskKey());
                completeTask(task);
            }
        }
        return taskKeys;
    }

    private static String getOrderingKeyOf(String taskKey) {
        return taskKey.substring(0, 1);
    }
}
