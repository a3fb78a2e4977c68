package io.fenceq.core.shard.request;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.fenceq.core.call.ShardCall;
import io.fenceq.core.common.Receipt;
import io.fenceq.core.format.MutableTaskRecord;
import io.fenceq.core.metrics.CoreMetrics.Counter;
import io.fenceq.core.proto.Continuation;
import io.fenceq.core.proto.GroupRecord;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.core.proto.ShardResponse;
import io.fenceq.core.proto.TaskRecord.Outcome;
import io.fenceq.core.ratelimit.PartitionLimiter.Permit;
import io.fenceq.core.shard.CallerChecks;
import io.fenceq.core.shard.RequestOperation;
import io.fenceq.core.shard.Shard;
import io.fenceq.core.shard.TaskViews;
import io.fenceq.core.shard.partition.QueuePartition;
import io.fenceq.core.shard.row.TaskRow;
import io.fenceq.protocol.IdempotencyKeys;
import io.fenceq.protocol.v1.CompleteTaskRequest;
import io.fenceq.protocol.v1.CompleteTaskResponse;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.ExtendLeaseRequest;
import io.fenceq.protocol.v1.ExtendLeaseResponse;
import io.fenceq.protocol.v1.FailTaskRequest;
import io.fenceq.protocol.v1.NextStep;
import io.fenceq.protocol.v1.ReleaseTaskRequest;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.TaskEvent;
import io.fenceq.protocol.v1.TaskState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Completes, continues, fails, releases or extends an attempt, after checking its receipt. */
final class ReceiptOperation extends RequestOperation {
    /** Bounds the task's record, which has an entry for each step. */
    private static final int MAX_STEPS = 100;

    /** What a next step may add to a disk whose space is critical. The largest result adds as much. */
    private static final int MAX_STEP_GROWTH_BYTES = 4 << 10;

    private static final String ISSUED_BEFORE_LOSS = "was issued before the store was restored or recovered";

    /** Stands for a completion that was decoded in place. */
    private static final Request PLAIN_COMPLETION = Request.newBuilder()
            .setCompleteTask(CompleteTaskRequest.getDefaultInstance())
            .build();

    private final Request clientRequest;
    private final Receipt receipt;
    private @Nullable LeaseRestoration restoration;

    ReceiptOperation(Shard shard, ShardCall call) {
        super(shard, call);
        clientRequest = request.hasRequest() ? request.getRequest() : PLAIN_COMPLETION;
        receipt = requireNonNull(call.receipt);
    }

    @Override
    public void run() {
        if (receipt.tenureEpoch() > shard.tenure.getTenureEpoch() && !shard.dataLoss.isBeforeLoss(receipt)) {
            // A later owner issued the receipt, so this commit is fenced and the gateway retries. Otherwise it is
            // forged.
            failAfterCommit(ErrorCode.INVALID_ARGUMENT, "receipt was not issued by this cluster");
            return;
        }
        TaskRow task = requireTask(receipt.taskRow());
        if (isWaiting() || answerEarlierStep(task)) return;
        // Anyone can compute a task's row key, so only the secret entitles a caller to learn of a task beyond its
        // scope.
        boolean hasSecret = task.record.leaseSecret != 0 && task.record.leaseSecret == receipt.secret();
        boolean isVisible = task.exists() && (hasSecret || !CallerChecks.isForeignTask(this, task, receipt.taskId()));
        if (isWaiting() || (isVisible && !CallerChecks.checkTask(this, task))) return;
        Outcome outcome = task.record.outcome;
        boolean isLatestAttempt = task.record.taskId == receipt.taskId() && task.record.attempt == receipt.attempt();
        if (!(isVisible && isLatestAttempt) && shard.dataLoss.isBeforeLoss(receipt)) {
            rejectStale(ErrorCode.STALE_ATTEMPT, ISSUED_BEFORE_LOSS);
        } else if (!isVisible) {
            failAfterCommit(ErrorCode.TASK_NOT_FOUND, "receipt names no known task: taskId=" + receipt.taskId());
        } else if (!isLatestAttempt) {
            answerSupersededAttempt(task.record);
        } else if (outcome == getRequestedOutcome()
                && outcome != Outcome.OPEN
                && !hasNextStep()
                && !hasOtherResult(task)) {
            replyWithOutcome(!isOwnEffect(task.record.completionCallId, call.callId));
        } else if (outcome != Outcome.OPEN) {
            rejectStale(ErrorCode.STALE_ATTEMPT, "has ended; the task is " + task.getState());
        } else if (task.record.leaseSecret != receipt.secret()) {
            failAfterCommit(ErrorCode.INVALID_ARGUMENT, "receipt was not issued by this cluster");
        } else if (shard.dataLoss.isBeforeLoss(receipt)) {
            rejectStale(ErrorCode.STALE_ATTEMPT, ISSUED_BEFORE_LOSS);
        } else if (clientRequest.getExtendLease().getConfirmOnly()) {
            shard.lifecycle.setAttemptConfirmed(task, true);
            replyAfterCommit(Response.newBuilder()
                    .setExtendLease(ExtendLeaseResponse.newBuilder()
                            .setReceipt(task.createReceipt().format())));
        } else if (clientRequest.hasExtendLease()) {
            extendLease(task, clientRequest.getExtendLease());
        } else if (isRepeatedLeaseRelease(task)) {
            replyWithOutcome(true);
        } else if (receipt.tenureEpoch() < shard.tenure.getTenureEpoch()) {
            rejectStale(
                    ErrorCode.STALE_EPOCH, "is from an earlier owner; extend the lease to exchange it, then repeat");
        } else if (hasNextStep()) {
            continueTask(task, clientRequest.getCompleteTask().getNextStep());
        } else {
            endAttempt(task);
        }
    }

    /** A redrive, or a lease between two tries of one call, does not turn an applied failure or release into a rejection. */
    private void answerSupersededAttempt(MutableTaskRecord task) {
        List<TaskEvent> history = task.history.toList();
        boolean canBeRepeat = (clientRequest.hasFailTask() || clientRequest.hasReleaseTask())
                && receipt.taskId() >= task.getFirstTaskId()
                && !history.isEmpty();
        TaskEvent.Type type = clientRequest.hasFailTask() ? TaskEvent.Type.FAILED : TaskEvent.Type.RELEASED;
        boolean isApplied = canBeRepeat
                && history.stream()
                        .anyMatch(event -> event.getType() == type && event.getAttempt() == receipt.attempt());
        boolean isForgotten = canBeRepeat
                && history.get(0).getAttempt() >= receipt.attempt()
                && (history.get(0).getAttempt() > receipt.attempt()
                        || history.get(0).getType() != TaskEvent.Type.LEASED);
        if (isApplied && (task.attempt == receipt.attempt() || isOwnEffect(task.completionCallId, call.callId))) {
            replyWithOutcome(true);
        } else if (call.isInDoubt && (isApplied || isForgotten)) {
            rejectStale(ErrorCode.OUTCOME_UNKNOWN, "has ended, possibly by an earlier try of this call");
        } else {
            rejectStale(
                    ErrorCode.STALE_ATTEMPT, "is superseded by taskId=" + task.taskId + ", attempt=" + task.attempt);
        }
    }

    private boolean isRepeatedLeaseRelease(TaskRow task) {
        ReleaseTaskRequest release = clientRequest.getReleaseTask();
        return release.getKeepReceipt()
                && task.record.extensionIds.contains(computeExtensionId(release.getRequestIdBytes()));
    }

    private @Nullable ByteString findResult() {
        return clientRequest.getCompleteTask().hasResult()
                ? clientRequest.getCompleteTask().getResult()
                : null;
    }

    /** Without the attempt's secret, the answer is the same for every result. A task that finished under 0.5.0 has none. */
    private boolean hasOtherResult(TaskRow task) {
        ByteString result = findResult();
        if (result == null || task.record.result == null) return result != null;
        return task.record.leaseSecret != 0
                && (task.record.leaseSecret != receipt.secret() || !result.equals(task.record.result));
    }

    private boolean hasNextStep() {
        return clientRequest.getCompleteTask().hasNextStep();
    }

    /** Answers, and returns true, if the receipt's attempt has started a next step. Only an exact repeat succeeds. */
    private boolean answerEarlierStep(TaskRow task) {
        for (int i = 0; i < task.record.continuations.size(); i++) {
            Continuation continuation = task.record.continuations.get(i);
            if (continuation.getAttempt() != receipt.attempt() || continuation.getLeaseSecret() != receipt.secret())
                continue;
            NextStep step = clientRequest.getCompleteTask().getNextStep();
            if (step.getQueue().equals(continuation.getQueue())
                    && shard.resources.rowKeys.digestContent("", step.getPayload())
                            == continuation.getContentDigest()) {
                replyWithOutcome(!isOwnEffect(continuation.getCallId(), call.callId));
            } else {
                rejectStale(ErrorCode.STALE_ATTEMPT, "has ended with a next step in queue=" + continuation.getQueue());
            }
            return true;
        }
        return false;
    }

    private void continueTask(TaskRow task, NextStep step) {
        if (request.getQueueIdsCount() == 0) {
            failAfterCommit(ErrorCode.QUEUE_NOT_FOUND, "queue=" + step.getQueue() + " does not exist");
            return;
        }
        GroupRecord group = shard.getPartition(task).getDescriptor().getGroup();
        QueuePartition target = requirePartition(request.getQueueIds(0));
        if (isWaiting()) return;
        if (task.record.getStep() == MAX_STEPS) {
            failAfterCommit(ErrorCode.INVALID_ARGUMENT, "nextStep exceeds the limit of " + MAX_STEPS + " steps");
        } else if (request.getNextStepGroupId() != 0 && request.getNextStepGroupId() != group.getGroupId()) {
            failAfterCommit(
                    ErrorCode.INVALID_ARGUMENT,
                    "nextStep.queue=" + step.getQueue() + " is not in orderingGroup=" + group.getName());
        } else if (!openPartition(target) || target.getDescriptor().getGroup().getGroupId() != group.getGroupId()) {
            if (isWaiting()) return;
            // After a commit, because a later owner may have applied an earlier copy of the request.
            replyAfterCommit(ShardResponse.newBuilder().setRejection(ShardResponse.Rejection.PARTITION_OUTDATED));
        } else if (checkDiskSpace(task, step.getSerializedSize())) {
            shard.lifecycle.continueTask(this, task, target, step, call.callId);
            if (!isWaiting()) replyWithOutcome(false);
        }
    }

    /** Fails the operation, and returns false, if the disk has no room for a next step of {@code stepBytes}. */
    private boolean checkDiskSpace(TaskRow task, int stepBytes) {
        shard.partitions.diskReserve.recordOutcome(task.record.queueId, task.record.bodyBytes, stepBytes);
        if (stepBytes <= task.record.bodyBytes + MAX_STEP_GROWTH_BYTES || !shard.tenure.isStoreSpaceCritical())
            return true;
        shard.context.metrics.increment(Counter.OVERLOADED_REQUESTS);
        failAfterCommit(ErrorCode.OVERLOADED, "the store's disk is too full for a nextStep of " + stepBytes + " bytes");
        return false;
    }

    private Outcome getRequestedOutcome() {
        return switch (clientRequest.getOperationCase()) {
            case COMPLETE_TASK -> Outcome.COMPLETED;
            case FAIL_TASK -> Outcome.FAILED;
            case RELEASE_TASK -> Outcome.RELEASED;
            default -> Outcome.OPEN;
        };
    }

    private void endAttempt(TaskRow task) {
        ReleaseTaskRequest release = clientRequest.getReleaseTask();
        switch (getRequestedOutcome()) {
            case COMPLETED -> {
                ByteString result = findResult();
                if (result != null)
                    shard.partitions.diskReserve.recordOutcome(
                            task.record.queueId, task.record.bodyBytes, result.size());
                shard.lifecycle.completeAttempt(this, task, result);
            }
            case FAILED -> {
                FailTaskRequest failure = clientRequest.getFailTask();
                if (failure.hasMovedToQueue()) shard.lifecycle.finishMovedTask(this, task, failure.getMovedToQueue());
                else shard.lifecycle.failAttempt(this, task, failure);
            }
            default -> {
                if (release.getKeepReceipt())
                    shard.lifecycle.releaseLease(this, task, computeExtensionId(release.getRequestIdBytes()));
                else shard.lifecycle.releaseAttempt(this, task, release.getDelayMillis());
            }
        }
        if (isWaiting()) return;
        shard.lifecycle.setAttemptConfirmed(task, !release.getUndelivered());
        task.record.completionCallId = call.callId;
        replyWithOutcome(false);
    }

    private void replyWithOutcome(boolean isRepeat) {
        switch (getRequestedOutcome()) {
            case COMPLETED ->
                replyAfterCommit(
                        Response.COMPLETE_TASK_FIELD_NUMBER,
                        output -> output.writeBool(CompleteTaskResponse.DUPLICATE_FIELD_NUMBER, isRepeat));
            case FAILED -> replyAfterCommit(Response.FAIL_TASK_FIELD_NUMBER, output -> {});
            default -> replyAfterCommit(Response.RELEASE_TASK_FIELD_NUMBER, output -> {});
        }
    }

    private void extendLease(TaskRow task, ExtendLeaseRequest extension) {
        boolean isHandOut = extension.getReturnTask() || extension.getUndelivered();
        if (isHandOut && !checkHandOut(task)) return;
        if (extension.getReturnTask()) requireBody(task);
        if (isWaiting()) return;
        Permit permit = null;
        if (task.getState() != TaskState.LEASED && shard.getPartition(task).hasLimitedLeases()) {
            permit = requirePermit(shard.getPartition(task).getDescriptor());
            if (permit == null) return;
        }
        if (!isHandOut) shard.lifecycle.setAttemptConfirmed(task, true);
        long leaseMillis = extension.hasLeaseMillis() ? extension.getLeaseMillis() : task.record.leaseMillis;
        if (extension.getAllowShortening())
            shard.lifecycle.replaceLease(task, leaseMillis, computeExtensionId(extension.getRequestIdBytes()));
        // A hand-out needs its lease even if it is a copy that replaceLease ignores.
        if (!extension.getAllowShortening() || isHandOut) shard.lifecycle.extendLease(task, leaseMillis);
        if (permit != null) permit.end(/* isUsed= */ task.getState() == TaskState.LEASED);
        var response = ExtendLeaseResponse.newBuilder()
                .setReceipt(task.createReceipt().format())
                .setLeaseMillis(leaseMillis);
        if (extension.getReturnTask())
            response.setTask(IdempotencyKeys.addKey(TaskViews.createLeasedTask(shard, task, leaseMillis)));
        if (task.body != null)
            shard.tenure.afterCommit(() -> task.releaseBodyIfLeased(receipt.taskId(), receipt.attempt()));
        replyAfterCommit(Response.newBuilder().setExtendLease(response));
    }

    private @Nullable Permit requirePermit(QueueDescriptor queue) {
        if (restoration == null || restoration.queue.getVersion() != queue.getVersion()) {
            onEnded();
            restoration = new LeaseRestoration(this, queue);
        }
        return restoration.requirePermit();
    }

    @Override
    protected void onEnded() {
        if (restoration != null) restoration.close();
    }

    /** Returns whether the attempt may be handed out again. Otherwise the operation is waiting or has been answered. */
    private boolean checkHandOut(TaskRow task) {
        if (task.getState() == TaskState.LEASED) return true;
        if (request.getRequiresCurrentLease()) {
            rejectStale(ErrorCode.STALE_ATTEMPT, "has expired");
            return false;
        }
        // After an expiry, only a pause of its key makes a task wait.
        if (task.getState() != TaskState.WAITING && !shard.getPartition(task).isPaused()) return true;
        shard.lifecycle.closeAttempt(task);
        rejectStale(ErrorCode.STALE_ATTEMPT, "has expired, and its queue or ordering key is paused");
        return false;
    }

    private long computeExtensionId(ByteString requestId) {
        return requestId.isEmpty() ? call.callId : shard.resources.rowKeys.digestContent("", requestId);
    }

    private void rejectStale(ErrorCode code, String reason) {
        shard.context.metrics.increment(Counter.STALE_RECEIPTS);
        failAfterCommit(
                code, "receipt of taskId=" + receipt.taskId() + ", attempt=" + receipt.attempt() + " " + reason);
    }
}
