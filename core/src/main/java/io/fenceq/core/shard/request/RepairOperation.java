package io.fenceq.core.shard.request;

import io.fenceq.core.call.ShardCall;
import io.fenceq.core.format.IndexEntry;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.lease.Tenure;
import io.fenceq.core.proto.PendingCancellation;
import io.fenceq.core.shard.CallerChecks;
import io.fenceq.core.shard.Shard;
import io.fenceq.core.shard.TaskViews;
import io.fenceq.core.shard.lifecycle.TaskLifecycle;
import io.fenceq.core.shard.operation.IndexPages;
import io.fenceq.core.shard.partition.QueuePartition;
import io.fenceq.core.shard.row.DeduplicationRow;
import io.fenceq.core.shard.row.KeyRow;
import io.fenceq.core.shard.row.TaskRow;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.RepairAction;
import io.fenceq.protocol.v1.RepairTaskRequest;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.SuccessorAction;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.store.ReadResult;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.jspecify.annotations.Nullable;

/** An operator's retry, correction, cancellation, redrive or rescheduling of one task. */
final class RepairOperation extends TaskKeyOperation {
    private static final int MAX_CANCELLED_SUCCESSORS = 1_000;

    private final RepairTaskRequest repair;
    private long scannedSuccessorVersion = -1;

    RepairOperation(Shard shard, ShardCall call) {
        super(
                shard,
                call,
                call.request.getRequest().getRepairTask().getQueue(),
                call.request.getRequest().getRepairTask().getTaskKey(),
                call.request.getRequest().getRepairTask().getOrderingKey());
        repair = request.getRequest().getRepairTask();
    }

    @Override
    void runOnTask(QueuePartition partition, TaskRow task) {
        if (repair.getSuccessors() == SuccessorAction.CANCEL_SUCCESSORS
                && !CallerChecks.checkWholeGroup(this, partition)) {
            return;
        }
        if (repair.getScheduleAt() > shard.getMaxDueMillis()) {
            failAfterCommit(
                    ErrorCode.INVALID_ARGUMENT,
                    "scheduleAt=" + repair.getScheduleAt() + " must be at most " + shard.getMaxDueMillis());
            return;
        }
        if (!checkCurrentStep(task)) return;
        if (isCancelledWithPredecessor(task)) {
            replyWithStatus(partition, task);
            return;
        }
        String conflict = findConflict(task);
        if (conflict != null) {
            failAfterCommit(
                    ErrorCode.TASK_STATE_CONFLICT,
                    "taskKey=" + taskKey + " is " + task.getState() + " with taskId=" + task.record.taskId + "; "
                            + conflict);
            return;
        }

        switch (repair.getAction()) {
            case RETRY -> {
                String actor = request.getCaller().getName();
                if (task.getState() == TaskState.LEASED)
                    shard.lifecycle.withdrawCancellation(task, repair.getReason(), actor);
                else if (repair.hasPayload())
                    shard.lifecycle.correctTask(this, task, repair.getPayload(), repair.getReason(), actor);
                else shard.lifecycle.retryTask(this, task, repair.getReason(), actor);
            }
            case REDRIVE ->
                shard.lifecycle.redriveTask(
                        this, task, repair.getReason(), request.getCaller().getName());
            case RESCHEDULE ->
                shard.lifecycle.rescheduleTask(
                        task,
                        repair.getScheduleAt(),
                        repair.getReason(),
                        request.getCaller().getName());
            case RUN_NOW ->
                shard.lifecycle.runTaskNow(
                        this, task, repair.getReason(), request.getCaller().getName());
            default -> {
                if (!cancelTask(task)) return;
            }
        }
        if (!isWaiting()) replyWithStatus(partition, task);
    }

    /** A filter on waiting tasks, which sets no expectedState, also selects the successors that its first repair cancels. */
    private boolean isCancelledWithPredecessor(TaskRow task) {
        return request.hasSelection()
                && !repair.hasExpectedState()
                && repair.getSuccessors() == SuccessorAction.CANCEL_SUCCESSORS
                && task.getState() == TaskState.CANCELLED
                && repair.getExpectedTaskId() == task.record.taskId;
    }

    private void replyWithStatus(QueuePartition partition, TaskRow task) {
        replyAfterCommit(
                Response.newBuilder().setRepairTask(TaskViews.createStatus(this, task, partition, taskKey, stepKey)));
    }

    private @Nullable String findConflict(TaskRow task) {
        TaskState state = task.getState();

        if (repair.hasExpectedTaskId() && repair.getExpectedTaskId() != task.record.taskId) {
            return "expectedTaskId=" + repair.getExpectedTaskId();
        }
        if (repair.hasExpectedState() && repair.getExpectedState() != state) {
            return "expectedState=" + repair.getExpectedState();
        }
        if (repair.hasExpectedAttempt() && repair.getExpectedAttempt() != task.record.attempt) {
            return "it has attempt=" + task.record.attempt + ", not expectedAttempt=" + repair.getExpectedAttempt();
        }
        if (repair.hasExpectedScheduleAt()
                && (!task.isScheduled() || repair.getExpectedScheduleAt() != task.getWallDueMillis())) {
            return "it does not have expectedScheduleAt=" + repair.getExpectedScheduleAt();
        }
        if (request.hasSelection() && !TaskSelections.includesTask(request.getSelection(), task.record)) {
            return "it has changed since the repair began";
        }
        if (repair.hasOrderingKey()
                && !task.isRetired()
                && !repair.getOrderingKey().equals(task.record.getOrderingKey())) {
            return "it does not have orderingKey=" + repair.getOrderingKey();
        }
        if (task.hasLostStep() && repair.getAction() != RepairAction.CANCEL) {
            return "the store has lost its next step; enqueue what remains to be done, and cancel it";
        }
        if (repair.hasPayload() && state != TaskState.BLOCKED) return "only a blocked task can get another payload";
        return switch (repair.getAction()) {
            case RETRY ->
                state == TaskState.BLOCKED
                                || task.awaitsRetry()
                                || (state == TaskState.LEASED
                                        && task.record.pendingCancellation != null
                                        && !request.hasSelection())
                        ? null
                        : "only a task that is blocked or awaits a retry can be retried";
            case RESCHEDULE, RUN_NOW ->
                task.isScheduled() ? null : "only a scheduled task can be rescheduled or run now";
            case REDRIVE -> state == TaskState.DEAD_LETTERED ? null : "only a dead-lettered task can be redriven";
            default ->
                (state == TaskState.LEASED && !repair.getAllowLeased() && !repair.getAfterAttempt()) || task.isRetired()
                        ? "a leased, completed or cancelled task cannot be cancelled"
                        : null;
        };
    }

    /** Returns false if the operation waits or has failed. */
    private boolean cancelTask(TaskRow task) {
        DeduplicationRow cancellation = requireKeyCancellation(task);
        boolean isPurge = request.getSelection().getIsPurge();
        DeduplicationRow originPurge = isPurge && task.record.getOriginQueueId() != task.record.queueId
                ? requireDeduplication(shard.resources.rowKeys.forLatestPurge(task.record.getOriginQueueId()))
                : null;
        if (isWaiting()) return false;
        long successorIdLimit = task.hasOrderingKey() && !task.isScheduled() ? getSuccessorIdLimit(task) : 0;
        boolean includesSuccessors = successorIdLimit > 0;
        boolean canCancel = includesSuccessors
                ? cancelSuccessors(task, successorIdLimit)
                : shard.lifecycle.requireKeyRelease(this, task) && checkExpectedSuccessors(List.of());
        if (!canCancel) return false;
        if (isDeferred(task)) {
            shard.lifecycle.requestCancellation(
                    task,
                    PendingCancellation.newBuilder()
                            .setReason(repair.getReason())
                            .setActor(request.getCaller().getName())
                            .setSuccessorIdLimit(Math.min(successorIdLimit, shard.tenure.getTaskIdLimit()))
                            .build());
            return true;
        }
        if (cancellation != null) cancellation.openWindow(task, TaskLifecycle.CANCELLATION_WINDOW_MILLIS);
        if (originPurge != null) originPurge.recordPurgedStep(task);
        task.record.isPurged = isPurge;
        shard.lifecycle.cancelTask(task, repair.getReason(), request.getCaller().getName());
        return true;
    }

    /**
     * Returns the task ID below which successors are cancelled. A repair by filter spares those that were enqueued after it began, and
     * cannot withdraw what a pending cancellation of the one task has confirmed.
     */
    private long getSuccessorIdLimit(TaskRow task) {
        boolean cancelsSuccessors = repair.getSuccessors() == SuccessorAction.CANCEL_SUCCESSORS;
        if (!request.hasSelection()) return cancelsSuccessors ? Long.MAX_VALUE : 0;
        PendingCancellation pending = task.record.pendingCancellation;
        return Math.max(
                cancelsSuccessors ? request.getSelection().getSnapshotId() : 0,
                pending == null ? 0 : pending.getSuccessorIdLimit());
    }

    private boolean isDeferred(TaskRow task) {
        return repair.getAfterAttempt() && task.getState() == TaskState.LEASED;
    }

    /** Returns null in a repair by filter, and unless {@code task} is the current task of an ordering key. */
    private @Nullable DeduplicationRow requireKeyCancellation(TaskRow task) {
        boolean isCurrent = task.hasOrderingKey()
                && !task.record.isSuccessor
                && !task.isScheduled()
                && task.getState() != TaskState.DEAD_LETTERED;
        if (!isCurrent || request.hasSelection()) return null;
        // The cancellation needs the key's row too, so one store request reads both.
        requireKeyOf(task);
        return requireDeduplication(RowKeys.forKeyCancellation(task.record.getKeyRow()));
    }

    /** The successors of a dead-lettered task are all unfinished tasks of its key, which it held until it failed. */
    private boolean cancelSuccessors(TaskRow task, long idLimit) {
        KeyRow key = requireKeyOf(task);
        if (isWaiting()) return false;
        if (scannedSuccessorVersion != key.getSuccessorVersion()) forgetScan();
        scannedSuccessorVersion = key.getSuccessorVersion();
        ReadResult.Rows page = requireScan(
                RowKeys.forSuccessor(key.digest, task.record.taskId + 1),
                RowKeys.forSuccessor(key.digest, Long.MAX_VALUE),
                MAX_CANCELLED_SUCCESSORS + 1);
        if (page == null) return false;
        List<IndexEntry> pointers =
                page.rows().stream().map(IndexPages::parsePointer).toList();
        int selectedCount = (int)
                pointers.stream().filter(pointer -> pointer.taskId() < idLimit).count();
        boolean includesCurrent =
                task.getState() == TaskState.DEAD_LETTERED && key.hasCurrentTask() && key.currentTaskId < idLimit;
        if (selectedCount + (includesCurrent ? 1 : 0) > MAX_CANCELLED_SUCCESSORS) {
            failAfterCommit(
                    ErrorCode.TASK_STATE_CONFLICT,
                    "taskKey=" + taskKey + " has more than " + MAX_CANCELLED_SUCCESSORS
                            + " successors; pause its ordering key and cancel the key's waiting tasks by filter first");
            return false;
        }
        List<TaskRow> successors = new ArrayList<>(requireTasks(page).subList(0, selectedCount));
        TaskRow current = includesCurrent ? requireTask(key.getCurrentTask()) : null;
        if (isWaiting()) return false;
        if (current != null && current.getState() == TaskState.LEASED && !repair.getAllowLeased()) {
            failAfterCommit(
                    ErrorCode.TASK_STATE_CONFLICT,
                    "taskKey=" + taskKey + " has a leased successor with taskId=" + current.record.taskId
                            + "; pause the ordering key and repeat when that attempt has ended");
            return false;
        }
        if (current != null) successors.add(current);
        long changeBytes =
                successors.stream().mapToLong(TaskRow::countVariableBytes).sum()
                        + (long) successors.size() * repair.getReasonBytes().size();
        if (changeBytes > Tenure.MAX_CHANGE_BYTES) {
            failAfterCommit(
                    ErrorCode.TASK_STATE_CONFLICT,
                    "the successors of taskKey=" + taskKey + " have " + changeBytes
                            + " bytes of history, but one commit holds " + Tenure.MAX_CHANGE_BYTES
                            + "; pause its ordering key and cancel the key's waiting tasks by filter first");
            return false;
        }
        if (!checkExpectedSuccessors(successors)) return false;
        if (isDeferred(task)) return true;
        String actor = request.getCaller().getName();
        for (TaskRow successor : successors.subList(0, selectedCount))
            shard.lifecycle.cancelTask(successor, repair.getReason(), actor);
        // The first spared successor becomes current in this commit, so the operation cannot wait for its index page.
        boolean releasesKey = includesCurrent || key.currentTaskId == task.record.taskId;
        if (releasesKey
                && selectedCount < pointers.size()
                && key.getSuccessors().peekFirst() == null)
            key.getSuccessors().restoreFirstEntries(List.of(pointers.get(selectedCount)));
        // Last, so that it releases the key to no cancelled task.
        if (current != null) shard.lifecycle.cancelTask(current, repair.getReason(), actor);
        return true;
    }

    /** Fails the operation, and returns false, unless the successors are those that the caller has seen. */
    private boolean checkExpectedSuccessors(List<TaskRow> successors) {
        LongSummaryStatistics taskIds = successors.stream()
                .mapToLong(successor -> successor.record.taskId)
                .summaryStatistics();
        String conflict;
        if (repair.hasExpectedSuccessorCount() && repair.getExpectedSuccessorCount() != taskIds.getCount()) {
            conflict = taskIds.getCount() + " successors, not expectedSuccessorCount="
                    + repair.getExpectedSuccessorCount();
        } else if (repair.hasMaxSuccessorId() && taskIds.getMax() > repair.getMaxSuccessorId()) {
            conflict = "a successor with taskId=" + taskIds.getMax() + ", above maxSuccessorId="
                    + repair.getMaxSuccessorId();
        } else {
            return true;
        }
        failAfterCommit(ErrorCode.TASK_STATE_CONFLICT, "taskKey=" + taskKey + " has " + conflict);
        return false;
    }
}
