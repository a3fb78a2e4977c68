package io.fenceq.core.gateway.request;

import static io.fenceq.core.common.Context.MAX_DELAY_MILLIS;
import static io.fenceq.core.gateway.request.FieldChecks.MAX_DUE_MILLIS;
import static io.fenceq.core.gateway.request.FieldChecks.MAX_KEY_BYTES;
import static io.fenceq.core.gateway.request.FieldChecks.MAX_NAME_LENGTH;
import static io.fenceq.core.gateway.request.FieldChecks.MAX_PAYLOAD_BYTES;
import static io.fenceq.core.gateway.request.FieldChecks.abbreviate;
import static io.fenceq.core.gateway.request.FieldChecks.checkHeaders;
import static io.fenceq.core.gateway.request.FieldChecks.checkKey;
import static io.fenceq.core.gateway.request.FieldChecks.checkKeyPageToken;
import static io.fenceq.core.gateway.request.FieldChecks.checkLabels;
import static io.fenceq.core.gateway.request.FieldChecks.checkLease;
import static io.fenceq.core.gateway.request.FieldChecks.checkLength;
import static io.fenceq.core.gateway.request.FieldChecks.checkListedState;
import static io.fenceq.core.gateway.request.FieldChecks.checkName;
import static io.fenceq.core.gateway.request.FieldChecks.checkNameRange;
import static io.fenceq.core.gateway.request.FieldChecks.checkPageSize;
import static io.fenceq.core.gateway.request.FieldChecks.checkRange;
import static io.fenceq.core.gateway.request.FieldChecks.checkSelectors;
import static io.fenceq.core.gateway.request.FieldChecks.checkSize;
import static io.fenceq.core.gateway.request.FieldChecks.checkTaskKeys;
import static io.fenceq.protocol.Enqueues.MAX_BATCH_BYTES;
import static io.fenceq.protocol.Enqueues.MAX_BATCH_TASKS;
import static io.fenceq.protocol.Waits.MAX_WAIT_MILLIS;

import com.google.common.base.Utf8;
import io.fenceq.core.common.Context;
import io.fenceq.core.common.Labels;
import io.fenceq.core.common.Paging;
import io.fenceq.core.common.Receipt;
import io.fenceq.core.common.StepKey;
import io.fenceq.core.format.HistoryRows;
import io.fenceq.core.format.SignalRecords;
import io.fenceq.core.monitoring.ActivityHistory;
import io.fenceq.protocol.Changes;
import io.fenceq.protocol.Enqueues;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.BacklogOrder;
import io.fenceq.protocol.v1.CreateQueueRequest;
import io.fenceq.protocol.v1.EnqueueTaskRequest;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.LeaseTasksRequest;
import io.fenceq.protocol.v1.ListBacklogsRequest;
import io.fenceq.protocol.v1.ListEventsRequest;
import io.fenceq.protocol.v1.ListKeyHistoryRequest;
import io.fenceq.protocol.v1.NextStep;
import io.fenceq.protocol.v1.Problem;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.SendSignalRequest;
import io.fenceq.protocol.v1.Subscription;
import io.fenceq.protocol.v1.UpdateGroupRequest;
import org.jspecify.annotations.Nullable;

/** Checks every field of a client's request against the API's limits. Nothing behind it sees an invalid request. */
public final class RequestValidator {
    public static final long MAX_HEARTBEAT_MILLIS = 10_000;
    public static final int MAX_HEADER_BYTES = FieldChecks.MAX_HEADER_BYTES;

    private static final int MAX_MESSAGE_BYTES = 64 << 10;
    private static final int MAX_RESULT_BYTES = 4 << 10;

    private static final long MIN_EVENT_RETENTION_MILLIS = 1_000;
    private static final int MAX_EVENTS_PER_PAGE = 10_000;
    private static final int MAX_CURSOR_BYTES = 1 << 20;

    private final Context context;

    public RequestValidator(Context context) {
        this.context = context;
    }

    /** The tasks of a batch are not checked here, because each has a result of its own. */
    public @Nullable Problem findProblem(Request request) {
        return runChecks(() -> checkRequest(request));
    }

    @Nullable
    Problem findProblem(EnqueueTaskRequest task) {
        return runChecks(() -> checkTask(task));
    }

    public @Nullable Problem findProblem(Subscription subscription) {
        return runChecks(() -> {
            checkSelectors(subscription.getQueuesList());
            if (subscription.getSessionId() == 0) throw new InvalidRequestException("sessionId is required");
            checkLength("workerId", subscription.getWorkerId(), MAX_NAME_LENGTH);
            if (subscription.hasLeaseMillis()) checkLease(subscription.getLeaseMillis());
            if (subscription.hasHeartbeatMillis()) {
                checkRange("heartbeatMillis", subscription.getHeartbeatMillis(), 1, MAX_HEARTBEAT_MILLIS);
            }
        });
    }

    public boolean hasValidShard(Receipt receipt) {
        return receipt.shard() >= 0 && receipt.shard() < context.layout.getShardCount();
    }

    static boolean isQueueName(String name) {
        return runChecks(() -> checkName("queue", name)) == null;
    }

    private static @Nullable Problem runChecks(Runnable checks) {
        try {
            checks.run();
            return null;
        } catch (InvalidRequestException invalid) {
            return Problems.create(invalid.code, String.valueOf(invalid.getMessage()));
        } catch (IllegalArgumentException malformed) {
            // Such as an unpaired surrogate in Utf8.encodedLength. The checks change no state, so the gateway can
            // continue.
            return Problems.create(ErrorCode.INVALID_ARGUMENT, "a field is malformed: " + malformed.getMessage());
        }
    }

    private void checkRequest(Request request) {
        checkLength("requestId", Changes.getRequestId(request), MAX_KEY_BYTES);
        if (request.getExpectedQueueId() != 0
                && !request.hasDeleteQueue()
                && !request.hasRepairTasks()
                && !request.hasEnqueueTask()
                && !request.hasEnqueueTasks()
                && !request.hasLeaseTasks()) {
            throw new InvalidRequestException(
                    "expectedQueueId applies only to enqueues, polls, deletions and repairs by filter");
        }
        switch (request.getOperationCase()) {
            case ENQUEUE_TASK -> checkTask(request.getEnqueueTask());
            case ENQUEUE_TASKS -> {
                var batch = request.getEnqueueTasks();
                checkRange("the number of tasks", batch.getTasksCount(), 1, MAX_BATCH_TASKS);
                if (Enqueues.isTooLarge(batch)) checkSize("tasks", batch.getSerializedSize(), MAX_BATCH_BYTES);
            }
            case COMPLETE_TASK -> {
                var completion = request.getCompleteTask();
                checkReceipt(completion.getReceipt());
                checkSize("result", completion.getResult().size(), MAX_RESULT_BYTES);
                if (completion.hasResult() && completion.hasNextStep())
                    throw new InvalidRequestException("result and nextStep exclude each other");
                if (completion.hasNextStep()) checkNextStep(completion.getNextStep());
            }
            case EXTEND_LEASE -> {
                var extension = request.getExtendLease();
                checkReceipt(extension.getReceipt());
                checkLength("requestId", extension.getRequestId(), MAX_KEY_BYTES);
                if (extension.hasLeaseMillis()) checkLease(extension.getLeaseMillis());
            }
            case FAIL_TASK -> {
                var failure = request.getFailTask();
                checkReceipt(failure.getReceipt());
                checkSize("error", Utf8.encodedLength(failure.getError()), MAX_MESSAGE_BYTES);
                checkRange("retryDelayMillis", failure.getRetryDelayMillis(), 0, MAX_DELAY_MILLIS);
                if (failure.hasMovedToQueue()) checkName("movedToQueue", failure.getMovedToQueue());
            }
            case RELEASE_TASK -> {
                var release = request.getReleaseTask();
                checkReceipt(release.getReceipt());
                checkLength("requestId", release.getRequestId(), MAX_KEY_BYTES);
                if (release.getKeepReceipt() && release.getDelayMillis() != 0)
                    throw new InvalidRequestException("keepReceipt and delayMillis exclude each other");
                checkRange("delayMillis", release.getDelayMillis(), 0, MAX_DELAY_MILLIS);
            }
            case LEASE_TASKS -> checkPoll(request.getLeaseTasks());
            case CREATE_QUEUE -> checkCreation(request.getCreateQueue());
            case GET_QUEUE -> checkName("queue", request.getGetQueue().getQueue());
            case END_REPLAY -> {
                if (request.getEndReplay().hasQueue())
                    checkName("queue", request.getEndReplay().getQueue());
            }
            case DELETE_QUEUE -> checkName("queue", request.getDeleteQueue().getQueue());
            case UPDATE_QUEUE -> {
                checkName("queue", request.getUpdateQueue().getQueue());
                SettingsChecks.checkSettings(request.getUpdateQueue().getSettings());
                checkLabels(request.getUpdateQueue().getLabelsMap());
                checkRange(
                        "the number of removedLabels",
                        request.getUpdateQueue().getRemovedLabelsCount(),
                        0,
                        Labels.MAX_COUNT);
            }
            case LIST_QUEUES -> {
                var listing = request.getListQueues();
                checkNameRange(listing.getPrefix(), listing.getPageToken());
                checkPageSize(listing.hasPageSize(), listing.getPageSize());
            }
            case GET_GROUP -> checkName("group", request.getGetGroup().getGroup());
            case LIST_EVENTS -> checkEventListing(request.getListEvents());
            case UPDATE_GROUP -> checkGroupUpdate(request.getUpdateGroup());
            case SET_RATE_LIMIT -> SettingsChecks.checkSharedLimit(request.getSetRateLimit());
            case GET_RATE_LIMIT ->
                checkName("rateLimit", request.getGetRateLimit().getRateLimit());
            case DELETE_RATE_LIMIT ->
                checkName("rateLimit", request.getDeleteRateLimit().getRateLimit());
            case LIST_RATE_LIMITS -> {
                var listing = request.getListRateLimits();
                checkNameRange(listing.getPrefix(), listing.getPageToken());
                checkPageSize(listing.hasPageSize(), listing.getPageSize());
            }
            case SEARCH_TASKS -> {
                var search = request.getSearchTasks();
                StepKey stepKey = StepKey.parse(search.getText());
                checkKey("text", stepKey == null ? search.getText() : stepKey.originTaskKey());
                if (!search.getPrefix().isEmpty()) checkName("prefix", search.getPrefix());
                if (search.hasQueue()) checkName("queue", search.getQueue());
            }
            case GET_CLUSTER ->
                checkRange(
                        "historySeconds",
                        Integer.toUnsignedLong(request.getGetCluster().getHistorySeconds()),
                        0,
                        ActivityHistory.MAX_SECONDS);
            case GET_TASK -> {
                var query = request.getGetTask();
                checkRange("waitMillis", query.getWaitMillis(), 0, MAX_WAIT_MILLIS);
                checkTaskKeys(query.getQueue(), query.getTaskKey(), query.hasOrderingKey(), query.getOrderingKey());
            }
            case GET_TASK_PAYLOAD -> {
                var query = request.getGetTaskPayload();
                checkTaskKeys(query.getQueue(), query.getTaskKey(), query.hasOrderingKey(), query.getOrderingKey());
                checkSize("reason", Utf8.encodedLength(query.getReason()), MAX_MESSAGE_BYTES);
            }
            case SEND_SIGNAL -> checkSignal(request.getSendSignal());
            case LIST_BACKLOGS -> checkBacklogListing(request.getListBacklogs());
            case GET_PERMISSIONS -> {}
            case LIST_TASKS -> {
                var listing = request.getListTasks();
                checkName("queue", listing.getQueue());
                checkListedState(listing.getState());
                checkPageSize(listing.hasPageSize(), listing.getPageSize());
                checkLength("pageToken", listing.getPageToken(), MAX_NAME_LENGTH);
            }
            case GET_ORDERING_KEY -> {
                var query = request.getGetOrderingKey();
                checkName("queue", query.getQueue());
                checkKey("orderingKey", query.getOrderingKey());
                checkPageSize(query.hasPageSize(), query.getPageSize());
                checkKeyPageToken(query.getPageToken());
            }
            case UPDATE_ORDERING_KEY -> {
                var update = request.getUpdateOrderingKey();
                checkName("queue", update.getQueue());
                checkKey("orderingKey", update.getOrderingKey());
                if (!update.hasPaused()) throw new InvalidRequestException("paused is required");
            }
            case LIST_KEY_HISTORY -> checkHistoryQuery(request.getListKeyHistory());
            case REPAIR_TASK -> RepairChecks.checkRepair(request.getRepairTask());
            case REPAIR_TASKS -> RepairChecks.checkBulkRepair(request.getRepairTasks());
            case OPERATION_NOT_SET -> throw new InvalidRequestException("the request has no operation");
        }
    }

    private void checkTask(EnqueueTaskRequest task) {
        checkTaskKeys(task.getQueue(), task.getTaskKey(), task.hasOrderingKey(), task.getOrderingKey());
        if (StepKey.parse(task.getQueue(), task.getTaskKey()) != null) {
            throw new InvalidRequestException("taskKey=" + task.getTaskKey() + " is reserved for a step in this queue");
        }
        if (!task.hasPayload()) throw new InvalidRequestException("payload is required");
        checkSize("payload", task.getPayload().size(), MAX_PAYLOAD_BYTES);
        checkRange("delayMillis", task.getDelayMillis(), 0, MAX_DELAY_MILLIS);
        if (task.getRunAt() != 0) {
            checkRange("runAt", task.getRunAt(), 0, MAX_DUE_MILLIS);
            if (task.getDelayMillis() != 0)
                throw new InvalidRequestException("delayMillis and runAt exclude each other");
        }
        if (task.hasDeduplication()) {
            var deduplication = task.getDeduplication();
            checkKey("deduplication.id", deduplication.getId());
            checkLength("deduplication.alternateId", deduplication.getAlternateId(), MAX_KEY_BYTES);
            checkRange("deduplication.windowMillis", deduplication.getWindowMillis(), 1, MAX_DELAY_MILLIS);
        }
        if (task.hasFairnessKey()) checkKey("fairnessKey", task.getFairnessKey());
        if (task.hasScheduleAt()) {
            checkRange("scheduleAt", task.getScheduleAt(), 1, MAX_DUE_MILLIS);
            if (task.getDelayMillis() != 0
                    || task.getRunAt() != 0
                    || task.hasDeduplication()
                    || task.getUseSharedDelay()) {
                throw new InvalidRequestException(
                        "scheduleAt excludes delayMillis, runAt, deduplication and useSharedDelay");
            }
        }
        if (task.getHeadersCount() > 0) checkHeaders(task.getHeadersMap());
        if (task.hasAfter()) checkPredecessor(task);
    }

    private static void checkPredecessor(EnqueueTaskRequest task) {
        if (!task.hasOrderingKey()) throw new InvalidRequestException("after requires orderingKey");
        checkKey("after.taskKey", task.getAfter().getTaskKey());
        if (Enqueues.hasPredecessorInOtherQueue(task))
            checkName("after.queue", task.getAfter().getQueue());
        else if (task.getAfter().getTaskKey().equals(task.getTaskKey()))
            throw new InvalidRequestException("after.taskKey=" + task.getTaskKey() + " names the task itself");
    }

    private static void checkNextStep(NextStep step) {
        checkName("nextStep.queue", step.getQueue());
        if (!step.hasPayload()) throw new InvalidRequestException("nextStep.payload is required");
        checkSize("nextStep.payload", step.getPayload().size(), MAX_PAYLOAD_BYTES);
        checkRange("nextStep.delayMillis", step.getDelayMillis(), 0, MAX_DELAY_MILLIS);
        if (step.hasAwaitSignal()) {
            checkName("nextStep.awaitSignal.name", step.getAwaitSignal().getName());
            checkRange(
                    "nextStep.awaitSignal.timeoutMillis",
                    step.getAwaitSignal().getTimeoutMillis(),
                    1,
                    MAX_DELAY_MILLIS);
            if (step.getDelayMillis() != 0)
                throw new InvalidRequestException("nextStep.awaitSignal and nextStep.delayMillis exclude each other");
        }
        checkHeaders(step.getHeadersMap());
    }

    private static void checkSignal(SendSignalRequest signal) {
        checkTaskKeys(signal.getQueue(), signal.getTaskKey(), signal.hasOrderingKey(), signal.getOrderingKey());
        checkName("name", signal.getName());
        if (!signal.hasPayload()) throw new InvalidRequestException("payload is required");
        checkSize("payload", signal.getPayload().size(), SignalRecords.MAX_PAYLOAD_BYTES);
    }

    private void checkCreation(CreateQueueRequest creation) {
        checkName("queue", creation.getQueue());
        if (creation.getOrderingGroup().isEmpty()) {
            throw new InvalidRequestException(
                    "orderingGroup is required: queues of one group share the order of their ordering"
                            + " keys, and an independent queue names itself");
        }
        checkName("orderingGroup", creation.getOrderingGroup());
        if (creation.hasPartitionCount()) checkPartitionCount(creation.getPartitionCount());
        SettingsChecks.checkSettings(creation.getSettings());
        checkLabels(creation.getLabelsMap());
    }

    private void checkPartitionCount(int partitionCount) {
        checkRange("partitionCount", Integer.toUnsignedLong(partitionCount), 1, context.layout.getShardCount());
    }

    private void checkGroupUpdate(UpdateGroupRequest update) {
        checkName("group", update.getGroup());
        if (update.hasPartitionCount()) checkPartitionCount(update.getPartitionCount());
        if (update.getEventRetentionMillis() != 0)
            checkRange(
                    "eventRetentionMillis",
                    update.getEventRetentionMillis(),
                    MIN_EVENT_RETENTION_MILLIS,
                    MAX_DELAY_MILLIS);
    }

    private static void checkEventListing(ListEventsRequest listing) {
        checkName("group", listing.getGroup());
        checkLength("cursor", listing.getCursor(), MAX_CURSOR_BYTES);
        checkRange("waitMillis", listing.getWaitMillis(), 0, MAX_WAIT_MILLIS);
        if (listing.hasPageSize())
            checkRange("pageSize", Integer.toUnsignedLong(listing.getPageSize()), 1, MAX_EVENTS_PER_PAGE);
    }

    private static void checkBacklogListing(ListBacklogsRequest listing) {
        if (listing.getSortByValue() == 0 || listing.getSortBy() == BacklogOrder.UNRECOGNIZED)
            throw new InvalidRequestException("sortBy is required");
        checkNameRange(listing.getPrefix(), "");
        if (listing.hasQueue()) checkName("queue", listing.getQueue());
        checkPageSize(listing.hasPageSize(), listing.getPageSize());
        checkLength("pageToken", listing.getPageToken(), MAX_NAME_LENGTH);
        long rank = Paging.parseTaskId(listing.getPageToken());
        if (rank < 0 || rank >= ClusterRequests.MAX_RANK)
            throw new InvalidRequestException("pageToken=" + listing.getPageToken() + " is not of this listing");
    }

    private static void checkPoll(LeaseTasksRequest poll) {
        checkSelectors(poll.getQueuesList());
        if (poll.hasMaxTasks()) checkRange("maxTasks", Integer.toUnsignedLong(poll.getMaxTasks()), 1, MAX_BATCH_TASKS);
        checkRange("waitMillis", poll.getWaitMillis(), 0, MAX_WAIT_MILLIS);
        if (poll.hasLeaseMillis()) checkLease(poll.getLeaseMillis());
        checkLength("workerId", poll.getWorkerId(), MAX_NAME_LENGTH);
        checkLength("requestId", poll.getRequestId(), MAX_KEY_BYTES);
    }

    private void checkReceipt(String text) {
        Receipt receipt = Receipt.parse(text);
        if (receipt == null || !hasValidShard(receipt)) {
            throw new InvalidRequestException(text.isEmpty() ? "receipt is required" : "receipt is malformed");
        }
    }

    private static void checkHistoryQuery(ListKeyHistoryRequest query) {
        checkName("queue", query.getQueue());
        checkKey("orderingKey", query.getOrderingKey());
        checkRange("fromTime", query.getFromTime(), 0, HistoryRows.MAX_TIME_MILLIS);
        if (query.hasToTime())
            checkRange("toTime", query.getToTime(), query.getFromTime(), HistoryRows.MAX_TIME_MILLIS);
        checkPageSize(query.hasPageSize(), query.getPageSize());
        if (!KeyHistoryPage.isPageToken(query.getPageToken())) {
            throw new InvalidRequestException("pageToken=" + abbreviate(query.getPageToken()) + " is malformed");
        }
    }
}
