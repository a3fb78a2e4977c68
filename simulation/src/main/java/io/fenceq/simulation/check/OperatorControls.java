package io.fenceq.simulation.check;

import static io.fenceq.simulation.check.Violation.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.fenceq.core.proto.TaskRecord;
import io.fenceq.protocol.v1.RepairAction;
import io.fenceq.protocol.v1.RepairTaskRequest;
import io.fenceq.protocol.v1.RepairTasksRequest;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.SuccessorAction;
import io.fenceq.protocol.v1.TaskEvent;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.protocol.v1.TaskStatus;
import io.fenceq.simulation.runtime.Scheduler;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;

/** Only an operator or a queue setting releases a key without a completion, and pauses, delays and blocks hold. */
final class OperatorControls implements Invariant {
    private final CommittedState state;
    private final Scheduler scheduler;
    private final Set<String> cancelledTaskKeys = new HashSet<>();
    private final Set<String> keysWithCancelledSuccessors = new HashSet<>();
    private final Set<String> queuesWithBulkCancellation = new HashSet<>();
    private boolean mayCancelAnySuccessor;

    OperatorControls(CommittedState state, Scheduler scheduler) {
        this.scheduler = scheduler;
        this.state = state;
    }

    @Override
    public Consumer<Response> observeRequest(Request request) {
        RepairTaskRequest single = request.getRepairTask();
        if (single.getAction() == RepairAction.CANCEL) cancelledTaskKeys.add(single.getTaskKey());
        if (single.getSuccessors() == SuccessorAction.CANCEL_SUCCESSORS)
            keysWithCancelledSuccessors.add(single.getOrderingKey());
        RepairTasksRequest bulk = request.getRepairTasks();
        if (bulk.getAction() == RepairAction.CANCEL && !bulk.getDryRun()) {
            queuesWithBulkCancellation.add(bulk.getQueue());
            mayCancelAnySuccessor |= bulk.getSuccessors() == SuccessorAction.CANCEL_SUCCESSORS;
        }
        if (single.getAction() != RepairAction.CANCEL) return ANY_RESPONSE;
        long[] maxTaskIdsBefore =
                state.shards.stream().mapToLong(shard -> shard.maxTaskId).toArray();
        return response -> {
            if (response.hasRepairTask()) checkCancellation(single, response.getRepairTask(), maxTaskIdsBefore);
        };
    }

    private void checkCancellation(RepairTaskRequest request, TaskStatus status, long[] maxTaskIdsBefore) {
        CommittedTask task = state.findTask(request.getTaskKey(), status.getPartition(), status.getTaskId());
        checkInvariant(
                task != null && task.record.getState() == TaskState.CANCELLED,
                "the cancellation of %s was confirmed before its commit",
                task);
        if (request.getSuccessors() != SuccessorAction.CANCEL_SUCCESSORS
                || requireNonNull(task).key == null
                || status.getTaskId() == 0) return;
        for (CommittedTask other : task.shard.liveTasks) {
            checkInvariant(
                    !Objects.equals(task.key, other.key)
                            || !other.isUnfinished()
                            || other.record.getTaskId() < task.record.getTaskId()
                            || other.record.getTaskId() > maxTaskIdsBefore[task.shard.id],
                    "%s outlived the cancellation of %s with its successors",
                    other,
                    task);
        }
    }

    @Override
    public void checkCommit(AppliedCommit commit) {
        for (AppliedCommit.TaskChange change : commit.changes()) {
            CommittedTask task = change.task();
            TaskRecord before = change.before();
            if (change.hasEntered(TaskState.CANCELLED)) {
                checkInvariant(
                        cancelledTaskKeys.contains(task.getCurrentTaskKey())
                                || queuesWithBulkCancellation.contains(
                                        task.getCurrentQueue().getName())
                                || (task.key != null
                                        && (mayCancelAnySuccessor
                                                || keysWithCancelledSuccessors.contains(task.key.orderingKey()))),
                        "nobody cancelled %s",
                        task);
            }
            checkInvariant(
                    task.record.getState() != TaskState.DEAD_LETTERED
                            || task.getCurrentQueue().getSettings().getDeadLetter(),
                    "%s has no deadLetter setting",
                    task);
            if (!change.hasNewAttempt()) continue;
            // Only runs with accurate clocks use runAt.
            checkInvariant(
                    task.request.getRunAt() <= scheduler.getWallClockMillis(),
                    "%s was leased before runAt=%s",
                    task,
                    task.request.getRunAt());
            var partition = commit.shard()
                    .partitionsByQueueId
                    .get(task.getCurrentQueue().getQueueId());
            var previous =
                    commit.previousPartitions().get(task.getCurrentQueue().getQueueId());
            checkInvariant(
                    partition == null
                            || previous == null
                            || !partition.queue().equals(previous.queue())
                            || !partition.queue().getSettings().getPaused(),
                    "%s was leased from a paused queue",
                    task);
            String awaitedName = before.getSignals().getAwaitedName();
            boolean isSignaled = before.getAttempt() == before.getSkippedAttemptCount()
                    && !TaskSignalRules.hasSignal(before, awaitedName)
                    && TaskSignalRules.hasSignal(task.record, awaitedName);
            boolean isHeldBack = before.getState() == TaskState.BLOCKED
                    || (before.getState() == TaskState.DELAYED
                            && !isSignaled
                            && before.getDeadlineMillis() > task.shard.timeMillis);
            checkInvariant(
                    !isHeldBack || isRetriedAfter(task.record, before.getAttempt()),
                    "%s was leased while it was %s",
                    task,
                    before.getState());
        }
    }

    private static boolean isRetriedAfter(TaskRecord record, int attempt) {
        return record.getHistoryList().stream()
                .anyMatch(event -> event.getType() == TaskEvent.Type.RETRIED && event.getAttempt() >= attempt);
    }
}
