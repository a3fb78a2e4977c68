package io.fenceq.broker.sqs;

import static io.fenceq.broker.sqs.SqsException.checkRange;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.util.concurrent.RateLimiter;
import io.fenceq.broker.sqs.QueueConfigs.QueueConfig;
import io.fenceq.broker.sqs.SqsModel.ReceiveInput;
import io.fenceq.protocol.TaskHeaders;
import io.fenceq.protocol.v1.EnqueueTaskRequest;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.ExtendLeaseRequest;
import io.fenceq.protocol.v1.LeaseTasksRequest;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.Problem;
import io.fenceq.protocol.v1.Request;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One ReceiveMessage request. As in SQS, it is a receive that moves a message to its dead-letter queue. */
final class ReceiveAction {
    private static final Logger LOG = LoggerFactory.getLogger(ReceiveAction.class);
    private static final RateLimiter WARNING_LIMITER = RateLimiter.create(1);
    private static final String WORKER_ID = "sqs";

    /** A receive leases again if all its tasks went to the dead-letter queue, up to this many times in all, and up to this long after its wait. */
    private static final int MAX_POLL_COUNT = 100;

    private static final long MAX_OVERRUN_MILLIS = 4_000;

    private final SqsCall call;
    private final QueueConfigs configs;
    private final QueueConfig config;
    private final LeaseTasksRequest.Builder poll;
    private final long waitMillis;
    private int pollCount;

    private ReceiveAction(SqsCall call, QueueConfigs configs, QueueConfig config, ReceiveInput input) {
        this.configs = configs;
        this.call = call;
        this.config = config;
        int waitSeconds = requireNonNullElse(input.waitTimeSeconds(), config.waitSeconds());
        waitMillis = 1000L * checkRange("WaitTimeSeconds", waitSeconds, 0, QueueAttributes.MAX_WAIT_SECONDS);
        int maxMessageCount = requireNonNullElse(input.maxNumberOfMessages(), 1);
        poll = LeaseTasksRequest.newBuilder()
                .addQueues(config.queue())
                .setWorkerId(WORKER_ID)
                .setRequiresConfirmation(config.redrivePolicy() != null)
                .setReuseRequestId(true)
                .setMaxTasks(checkRange("MaxNumberOfMessages", maxMessageCount, 1, Batches.MAX_ENTRY_COUNT));
        if (input.visibilityTimeout() != null) {
            poll.setLeaseMillis(QueueAttributes.convertToLeaseMillis(
                    ReceiptActions.checkVisibilityTimeout(input.visibilityTimeout())));
        }
        if (input.receiveRequestAttemptId() != null) {
            poll.setRequestId(SqsNames.checkId("ReceiveRequestAttemptId", input.receiveRequestAttemptId()));
        }
    }

    static CompletableFuture<?> receiveMessages(SqsCall call, QueueConfigs configs, ReceiveInput input) {
        var messages = new ReceivedMessages(input);
        return configs.runWithConfig(
                        call,
                        SqsNames.parseQueueUrl(input.queueUrl()),
                        config -> new ReceiveAction(call, configs, config, input).leaseTasks())
                .thenApply(tasks -> {
                    if (tasks.isEmpty()) return Map.of();
                    var output = Map.of(
                            "Messages",
                            tasks.stream().map(messages::convertTask).toList());
                    for (LeasedTask task : tasks) {
                        if (task.getUnconfirmed())
                            call.submitAfterResponse(Request.newBuilder()
                                    .setExtendLease(createExtension(task).setConfirmOnly(true)));
                    }
                    return output;
                });
    }

    private CompletableFuture<List<LeasedTask>> leaseTasks() {
        pollCount++;
        call.releaseResponses();
        poll.setWaitMillis(Math.max(0, waitMillis - call.getElapsedMillis()));
        return call.executeRequest(Request.newBuilder()
                        .setExpectedQueueId(config.queueId())
                        .setLeaseTasks(poll))
                .thenCompose(response -> {
                    List<LeasedTask> leased = response.getLeaseTasks().getTasksList();
                    if (leased.stream().allMatch(task -> countEarlierReceives(task) == 0))
                        return completedFuture(leased);
                    return moveDeadLetters(leased)
                            .thenCompose(tasks -> tasks.isEmpty()
                                            && pollCount < MAX_POLL_COUNT
                                            && call.getElapsedMillis() < waitMillis + MAX_OVERRUN_MILLIS
                                    ? leaseTasks()
                                    : completedFuture(tasks));
                });
    }

    /** Counts only the hand-outs that are known to have been passed to a consumer. */
    private static int countEarlierReceives(LeasedTask task) {
        return ReceivedMessages.getReceiveCount(task)
                - task.getUnconfirmedAttemptCount()
                - (task.getUnconfirmed() ? 0 : 1);
    }

    private static @Nullable String findDeadLetterQueue(QueueConfig config, LeasedTask task) {
        RedrivePolicy policy = config.redrivePolicy();
        return policy != null
                        && task.getQueueId() == config.queueId()
                        && countEarlierReceives(task) >= policy.maxReceiveCount()
                ? policy.getTargetQueue()
                : null;
    }

    /** Returns the tasks that remain for the caller. A move cannot be undone, so only the catalog's policy causes one. */
    private CompletableFuture<List<LeasedTask>> moveDeadLetters(List<LeasedTask> tasks) {
        QueueConfig cached = configs.findCachedConfig(config.queue());
        if (cached != null
                && tasks.stream()
                        .allMatch(task ->
                                task.getQueueId() == cached.queueId() && findDeadLetterQueue(cached, task) == null)) {
            return completedFuture(tasks);
        }
        CompletableFuture<QueueConfig> current = configs.loadConfig(call, config.queue());
        return filterTasks(
                        tasks,
                        task -> current.handle((loaded, failure) ->
                                        Optional.ofNullable(failure == null ? findDeadLetterQueue(loaded, task) : null))
                                .thenCompose(target -> target.isPresent()
                                        ? moveTask(task, target.get())
                                        : completedFuture(Optional.of(task))))
                .thenCompose(remaining -> filterTasks(remaining, this::renewLease));
    }

    /** Returns the task unless another consumer may have received it while this receive was waiting. */
    private CompletableFuture<Optional<LeasedTask>> renewLease(LeasedTask task) {
        return call.submitRequest(Request.newBuilder()
                        .setExtendLease(createExtension(task).setReturnTask(true)))
                .thenApply(response -> response.hasProblem()
                        ? Optional.empty()
                        : Optional.of(response.getExtendLease().getTask()));
    }

    private static ExtendLeaseRequest.Builder createExtension(LeasedTask task) {
        return ExtendLeaseRequest.newBuilder().setReceipt(task.getReceipt());
    }

    private static CompletableFuture<List<LeasedTask>> filterTasks(
            List<LeasedTask> tasks, Function<LeasedTask, CompletableFuture<Optional<LeasedTask>>> filter) {
        return SqsCall.collectResults(tasks.stream().map(filter).toList())
                .thenApply(remaining ->
                        remaining.stream().flatMap(Optional::stream).toList());
    }

    /**
     * Enqueues a copy and then cancels the task. After a failure in between, the lease expires and the next receive
     * repeats the move with the same task key.
     *
     * @return the task if the target refuses it, for example because the target has been deleted or the disk is nearly full
     */
    private CompletableFuture<Optional<LeasedTask>> moveTask(LeasedTask task, String target) {
        var copy = EnqueueTaskRequest.newBuilder()
                .setQueue(target)
                .setTaskKey(MessageKey.createDeadLetterKey(task).formatTaskKey())
                .setPayload(task.getPayload())
                .putAllHeaders(MessageSignals.createHeaders(task))
                .putHeaders(TaskHeaders.SOURCE_QUEUE, task.getQueue())
                // The hand-out that causes the move reaches no consumer.
                .putHeaders(
                        TaskHeaders.SOURCE_RECEIVE_COUNT,
                        Long.toString(ReceivedMessages.getTotalReceiveCount(task) - 1));
        if (task.hasOrderingKey()) copy.setOrderingKey(task.getOrderingKey());
        return call.submitRequest(Request.newBuilder().setEnqueueTask(copy)).thenCompose(response -> {
            if (response.hasProblem()) {
                Problem problem = response.getProblem();
                if (WARNING_LIMITER.tryAcquire()) {
                    LOG.warn("Cannot move a message from {} to {}: {}", task.getQueue(), target, problem.getDetail());
                }
                return completedFuture(
                        problem.getCode() == ErrorCode.OUTCOME_UNKNOWN ? Optional.empty() : Optional.of(task));
            }
            return ReceiptActions.reportMove(call, task.getReceipt(), target).thenApply(outcome -> Optional.empty());
        });
    }
}
