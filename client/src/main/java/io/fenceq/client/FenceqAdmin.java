package io.fenceq.client;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.DeleteQueueRequest;
import io.fenceq.protocol.v1.DeleteRateLimitRequest;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.GetGroupRequest;
import io.fenceq.protocol.v1.GetOrderingKeyRequest;
import io.fenceq.protocol.v1.GetRateLimitRequest;
import io.fenceq.protocol.v1.GetTaskPayloadRequest;
import io.fenceq.protocol.v1.Group;
import io.fenceq.protocol.v1.KeyHistoryEntry;
import io.fenceq.protocol.v1.ListEventsRequest;
import io.fenceq.protocol.v1.ListEventsResponse;
import io.fenceq.protocol.v1.ListKeyHistoryRequest;
import io.fenceq.protocol.v1.ListKeyHistoryResponse;
import io.fenceq.protocol.v1.ListQueuesRequest;
import io.fenceq.protocol.v1.ListQueuesResponse;
import io.fenceq.protocol.v1.ListRateLimitsRequest;
import io.fenceq.protocol.v1.ListRateLimitsResponse;
import io.fenceq.protocol.v1.ListTasksRequest;
import io.fenceq.protocol.v1.ListTasksResponse;
import io.fenceq.protocol.v1.OrderingKey;
import io.fenceq.protocol.v1.Queue;
import io.fenceq.protocol.v1.QueueSettings;
import io.fenceq.protocol.v1.RateLimit;
import io.fenceq.protocol.v1.RepairAction;
import io.fenceq.protocol.v1.RepairResult;
import io.fenceq.protocol.v1.RepairTaskRequest;
import io.fenceq.protocol.v1.RepairTasksRequest;
import io.fenceq.protocol.v1.RepairTasksResponse;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.SetRateLimitRequest;
import io.fenceq.protocol.v1.SuccessorAction;
import io.fenceq.protocol.v1.TaskPayload;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.protocol.v1.TaskStatus;
import io.fenceq.protocol.v1.UpdateGroupRequest;
import io.fenceq.protocol.v1.UpdateOrderingKeyRequest;
import io.fenceq.protocol.v1.UpdateQueueRequest;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Changes queues, and inspects and repairs tasks. Thread-safe. Every method blocks, and is retried and fails like the
 * other calls of its {@link FenceqClient}. A listing reads its pages as its stream is consumed.
 */
public final class FenceqAdmin {
    private final Function<Request.Builder, Response> caller;

    FenceqAdmin(Function<Request.Builder, Response> caller) {
        this.caller = caller;
    }

    /** Changes the settings that are present in {@code settings}. */
    @CanIgnoreReturnValue
    public Queue updateQueue(String queue, QueueSettings settings) {
        var update = UpdateQueueRequest.newBuilder().setQueue(queue).setSettings(settings);
        return caller.apply(Request.newBuilder().setUpdateQueue(update)).getUpdateQueue();
    }

    /** Stops or resumes hand-outs. Enqueues and running attempts continue. */
    @CanIgnoreReturnValue
    public Queue setQueuePaused(String queue, boolean isPaused) {
        return updateQueue(queue, QueueSettings.newBuilder().setPaused(isPaused).build());
    }

    /** Fails with QUEUE_CONFLICT if the queue has unfinished or dead-lettered tasks. Its task keys are forgotten. */
    public void deleteQueue(String queue) {
        var unused = caller.apply(Request.newBuilder()
                .setDeleteQueue(DeleteQueueRequest.newBuilder().setQueue(queue)));
    }

    /** Lists the queues whose names start with {@code prefix}, in name order and without their partitions. */
    public Stream<Queue> listQueues(String prefix) {
        var listing = ListQueuesRequest.newBuilder().setPrefix(prefix);
        return streamPages(
                        token -> caller.apply(Request.newBuilder().setListQueues(listing.setPageToken(token)))
                                .getListQueues(),
                        ListQueuesResponse::getNextPageToken)
                .flatMap(page -> page.getQueuesList().stream());
    }

    public Group getGroup(String group) {
        return caller.apply(Request.newBuilder()
                        .setGetGroup(GetGroupRequest.newBuilder().setGroup(group)))
                .getGetGroup();
    }

    /** Changes the settings of an ordering group that are present in {@code update}. */
    @CanIgnoreReturnValue
    public Group updateGroup(UpdateGroupRequest update) {
        return caller.apply(Request.newBuilder().setUpdateGroup(update)).getUpdateGroup();
    }

    /**
     * Reads the next page of a group's change feed, and waits up to {@code wait}, at most 60 s, for its first event. Pass the
     * previous page's cursor, or the empty string to start at the oldest retained event.
     */
    public ListEventsResponse listEvents(String group, String cursor, Duration wait) {
        var listing =
                ListEventsRequest.newBuilder().setGroup(group).setCursor(cursor).setWaitMillis(wait.toMillis());
        return caller.apply(Request.newBuilder().setListEvents(listing)).getListEvents();
    }

    /** Creates a rate limit or changes its rate; 0 is no limit. It holds for all queues together whose {@code rateLimit} names it. */
    @CanIgnoreReturnValue
    public RateLimit setRateLimit(String rateLimit, double maxDispatchPerSecond) {
        var update =
                SetRateLimitRequest.newBuilder().setRateLimit(rateLimit).setMaxDispatchPerSecond(maxDispatchPerSecond);
        return caller.apply(Request.newBuilder().setSetRateLimit(update)).getSetRateLimit();
    }

    /** Like {@link #setRateLimit}, for the number of tasks that are leased at a time; 0 is no limit. The rate is unchanged. */
    @CanIgnoreReturnValue
    public RateLimit setSharedMaxLeased(String rateLimit, int maxLeased) {
        var update = SetRateLimitRequest.newBuilder().setRateLimit(rateLimit).setMaxLeased(maxLeased);
        return caller.apply(Request.newBuilder().setSetRateLimit(update)).getSetRateLimit();
    }

    public RateLimit getRateLimit(String rateLimit) {
        var query = GetRateLimitRequest.newBuilder().setRateLimit(rateLimit);
        return caller.apply(Request.newBuilder().setGetRateLimit(query)).getGetRateLimit();
    }

    /** Fails with RATE_LIMIT_IN_USE while a queue names the limit. */
    public void deleteRateLimit(String rateLimit) {
        var deletion = DeleteRateLimitRequest.newBuilder().setRateLimit(rateLimit);
        var unused = caller.apply(Request.newBuilder().setDeleteRateLimit(deletion));
    }

    /** Lists the rate limits whose names start with {@code prefix}, in name order. */
    public Stream<RateLimit> listRateLimits(String prefix) {
        var listing = ListRateLimitsRequest.newBuilder().setPrefix(prefix);
        return streamPages(
                        token -> caller.apply(Request.newBuilder().setListRateLimits(listing.setPageToken(token)))
                                .getListRateLimits(),
                        ListRateLimitsResponse::getNextPageToken)
                .flatMap(page -> page.getRateLimitsList().stream());
    }

    /** Lists tasks by partition, then in commit order. The BLOCKED tasks name the blocked ordering keys. */
    public Stream<TaskStatus> listTasks(String queue, TaskState state) {
        var listing = ListTasksRequest.newBuilder().setQueue(queue).setState(state);
        return streamPages(
                        token -> caller.apply(Request.newBuilder().setListTasks(listing.setPageToken(token)))
                                .getListTasks(),
                        ListTasksResponse::getNextPageToken)
                .flatMap(page -> page.getTasksList().stream());
    }

    /** Reads an unfinished or dead-lettered task's payload. It needs the action read-payload, and is audited. */
    public TaskPayload getTaskPayload(TaskStatus task, String reason) {
        var query = GetTaskPayloadRequest.newBuilder()
                .setQueue(task.getQueue())
                .setTaskKey(task.getTaskKey())
                .setReason(reason);
        if (task.hasOrderingKey()) query.setOrderingKey(task.getOrderingKey());
        return caller.apply(Request.newBuilder().setGetTaskPayload(query)).getGetTaskPayload();
    }

    /** Returns the key's current task, why it waits, and the first page of its successors. */
    public OrderingKey getOrderingKey(String queue, String orderingKey) {
        return getOrderingKeyPage(queue, orderingKey, "");
    }

    /** Lists the tasks behind the key's current task, in all queues of the ordering group. */
    public Stream<TaskStatus> listSuccessors(String queue, String orderingKey) {
        return streamPages(token -> getOrderingKeyPage(queue, orderingKey, token), OrderingKey::getNextPageToken)
                .flatMap(page -> page.getSuccessorsList().stream());
    }

    /** Lists the key's completed, cancelled and dead-lettered tasks in all queues of the group, the newest first. */
    public Stream<KeyHistoryEntry> listKeyHistory(String queue, String orderingKey) {
        return listKeyHistory(ListKeyHistoryRequest.newBuilder().setQueue(queue).setOrderingKey(orderingKey));
    }

    /** Lists the entries with {@code fromTime <= time < toTime}. */
    public Stream<KeyHistoryEntry> listKeyHistory(String queue, String orderingKey, Instant fromTime, Instant toTime) {
        return listKeyHistory(ListKeyHistoryRequest.newBuilder()
                .setQueue(queue)
                .setOrderingKey(orderingKey)
                .setFromTime(fromTime.toEpochMilli())
                .setToTime(toTime.toEpochMilli()));
    }

    private Stream<KeyHistoryEntry> listKeyHistory(ListKeyHistoryRequest.Builder query) {
        return streamPages(
                        token -> caller.apply(Request.newBuilder().setListKeyHistory(query.setPageToken(token)))
                                .getListKeyHistory(),
                        ListKeyHistoryResponse::getNextPageToken)
                .flatMap(page -> page.getEntriesList().stream());
    }

    /** Stops or resumes the key's hand-outs, in all queues of the ordering group. A running attempt continues. */
    public void setOrderingKeyPaused(String queue, String orderingKey, boolean isPaused) {
        var update = UpdateOrderingKeyRequest.newBuilder()
                .setQueue(queue)
                .setOrderingKey(orderingKey)
                .setPaused(isPaused);
        var unused = caller.apply(Request.newBuilder().setUpdateOrderingKey(update));
    }

    /** Makes a blocked task, or one that awaits a retry, ready. See {@link #repairTask} for {@code task}. */
    @CanIgnoreReturnValue
    public TaskStatus retryTask(TaskStatus task, String reason) {
        return repairTask(createRepair(task, RepairAction.RETRY, reason).build());
    }

    /**
     * Retries a blocked task with another payload, and so with a new idempotency key. Call it only if you have confirmed that no
     * earlier attempt took effect. See {@link #repairTask} for {@code task}.
     */
    @CanIgnoreReturnValue
    public TaskStatus correctTask(TaskStatus task, ByteString payload, String reason) {
        return repairTask(createRepair(task, RepairAction.RETRY, reason)
                .setPayload(payload)
                .build());
    }

    /** Finishes a task that is not leased, without running it. See {@link #repairTask} for {@code task}. */
    @CanIgnoreReturnValue
    public TaskStatus cancelTask(TaskStatus task, SuccessorAction successors, String reason) {
        return repairTask(createRepair(task, RepairAction.CANCEL, reason)
                .setSuccessors(successors)
                .build());
    }

    /** Appends a dead-lettered task to its key's order. See {@link #repairTask} for {@code task}. */
    @CanIgnoreReturnValue
    public TaskStatus redriveTask(TaskStatus task, String reason) {
        return repairTask(createRepair(task, RepairAction.REDRIVE, reason).build());
    }

    /** Changes when a scheduled task joins its key's order. See {@link #repairTask} for {@code task}. */
    @CanIgnoreReturnValue
    public TaskStatus rescheduleTask(TaskStatus task, Instant scheduleAt, String reason) {
        return repairTask(createRepair(task, RepairAction.RESCHEDULE, reason)
                .setScheduleAt(TaskRequest.toDueMillis(scheduleAt))
                .build());
    }

    /** Appends a scheduled task to its key's order at once. See {@link #repairTask} for {@code task}. */
    @CanIgnoreReturnValue
    public TaskStatus runTaskNow(TaskStatus task, String reason) {
        return repairTask(createRepair(task, RepairAction.RUN_NOW, reason).build());
    }

    /**
     * Repairs one task, and returns its new status. After an unknown outcome the call is not repeated: inspect the task.
     * The methods that take a {@link TaskStatus} call this one, and fail
     * with TASK_STATE_CONFLICT if the task's ID, state or attempt has changed since that status was read.
     */
    @CanIgnoreReturnValue
    public TaskStatus repairTask(RepairTaskRequest repair) {
        return caller.apply(Request.newBuilder().setRepairTask(repair)).getRepairTask();
    }

    /**
     * Repairs every task that matches the filter, each on its own, and passes each result to {@code onResult}. A result
     * has a problem if its task was not repaired, or not certainly. A dry run only reports the matching tasks.
     *
     * <p>Once a task may have been repaired, any failure is OUTCOME_UNKNOWN and names the request ID. A repeat with that
     * ID repairs the rest of the same selection.
     */
    public void repairTasks(RepairTasksRequest repair, Consumer<RepairResult> onResult) {
        RepairTasksRequest.Builder request = repair.toBuilder().clearPageToken();
        if (repair.getRequestId().isEmpty())
            request.setRequestId(UUID.randomUUID().toString());
        boolean mayBeApplied = false;
        do {
            RepairTasksResponse page;
            try {
                page = caller.apply(Request.newBuilder().setRepairTasks(request))
                        .getRepairTasks();
            } catch (FenceqException failure) {
                if (!mayBeApplied && !failure.isOutcomeUnknown()) throw failure;
                throw new FenceqException(Problems.create(
                                ErrorCode.OUTCOME_UNKNOWN,
                                "the repair may be partly applied; repeat it with requestId=" + request.getRequestId()
                                        + ". A page failed with " + failure.getMessage()))
                        .attachCallerStack();
            }
            for (RepairResult result : page.getResultsList()) {
                mayBeApplied |= !repair.getDryRun()
                        && (!result.hasProblem() || result.getProblem().getCode() == ErrorCode.OUTCOME_UNKNOWN);
                onResult.accept(result);
            }
            request.setPageToken(page.getNextPageToken());
        } while (!request.getPageToken().isEmpty());
    }

    private OrderingKey getOrderingKeyPage(String queue, String orderingKey, String pageToken) {
        var query = GetOrderingKeyRequest.newBuilder()
                .setQueue(queue)
                .setOrderingKey(orderingKey)
                .setPageToken(pageToken);
        return caller.apply(Request.newBuilder().setGetOrderingKey(query)).getGetOrderingKey();
    }

    private static RepairTaskRequest.Builder createRepair(TaskStatus task, RepairAction action, String reason) {
        var repair = RepairTaskRequest.newBuilder()
                .setQueue(task.getQueue())
                .setTaskKey(task.getTaskKey())
                .setAction(action)
                .setReason(reason)
                .setExpectedTaskId(task.getTaskId())
                .setExpectedState(task.getState())
                .setExpectedAttempt(task.getAttempt());
        return task.hasOrderingKey() ? repair.setOrderingKey(task.getOrderingKey()) : repair;
    }

    private static <P> Stream<P> streamPages(Function<String, P> readPage, Function<P, String> getNextPageToken) {
        return Stream.iterate(readPage.apply(""), Objects::nonNull, page -> {
            String token = getNextPageToken.apply(page);
            return token.isEmpty() ? null : readPage.apply(token);
        });
    }
}
