package io.fenceq.simulation.check;

import static io.fenceq.simulation.check.Violation.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.fenceq.core.common.Receipt;
import io.fenceq.core.proto.TaskRecord;
import io.fenceq.protocol.v1.CompleteTaskRequest;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.RepairTaskRequest;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.SuccessorAction;
import io.fenceq.protocol.v1.TaskEvent;
import io.fenceq.protocol.v1.TaskState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;

/**
 * G4: an attempt is committed before its hand-out and has one holder; attempt numbers only increase; only the latest
 * attempt, with a receipt of the current tenure, reports an outcome; and only an operator ends a lease early.
 */
final class FencedAttempts implements Invariant {
    private record AttemptId(int shard, long taskId, int attempt) {}

    /** {@code nextQueue} is empty unless a completion has a next step. */
    private record Report(AttemptId attempt, long tenureEpoch, TaskRecord.Outcome outcome, String nextQueue) {
        boolean hasContinued(CommittedTask task) {
            return task.laterSteps.stream()
                    .anyMatch(step -> step.previousAttempt() == attempt.attempt()
                            && step.queue().getName().equals(nextQueue));
        }
    }

    private final CommittedState state;
    private final Map<AttemptId, String> holdersByAttempt = new HashMap<>();
    private final Set<AttemptId> pushedAttempts = new HashSet<>();
    private final Set<Report> receivedReports = new HashSet<>();
    private final Set<RepairTaskRequest> cancellationsWithAllowLeased = new HashSet<>();
    private final PurgeSelections purgeSelections = new PurgeSelections();

    FencedAttempts(CommittedState state) {
        this.state = state;
    }

    @Override
    public void checkCommit(AppliedCommit commit) {
        purgeSelections.observeCommit(commit);
        for (AppliedCommit.TaskChange change : commit.changes()) {
            CommittedTask task = change.task();
            TaskRecord before = change.before();
            checkInvariant(
                    task.record.getAttempt() >= before.getAttempt(), "%s had attempt=%s", task, before.getAttempt());
            checkInvariant(
                    task.record.getFailureCount() <= task.record.getAttempt(),
                    "%s has failureCount=%s",
                    task,
                    task.record.getFailureCount());
            checkInvariant(
                    before.getState() != TaskState.LEASED
                            || task.record.getState() != TaskState.LEASED
                            || change.hasNewAttempt()
                            || task.record.getDeadlineMillis() >= before.getDeadlineMillis(),
                    "the lease of %s was shortened",
                    task);
            if (task.record.getContinuationsCount() > before.getContinuationsCount()) {
                var report = new Report(
                        getAttemptId(task.shard, before),
                        commit.lease().tenureEpoch(),
                        TaskRecord.Outcome.COMPLETED,
                        task.getCurrentQueue().getName());
                checkInvariant(
                        before.getOutcome() == TaskRecord.Outcome.OPEN
                                && receivedReports.contains(report)
                                && report.hasContinued(task),
                        "%s continued without a receipt of its open attempt and the current tenure",
                        task);
            } else if (change.hasEntered(TaskState.COMPLETED)) {
                checkInvariant(
                        isReported(commit, task.record, TaskRecord.Outcome.COMPLETED),
                        "%s completed without a receipt of its latest attempt and the current tenure",
                        task);
                checkInvariant(
                        before.getOutcome() == TaskRecord.Outcome.OPEN,
                        "%s completed after outcome=%s",
                        task,
                        before.getOutcome());
            } else if (before.getState() == TaskState.LEASED
                    && (change.hasNewAttempt() || task.record.getState() != TaskState.LEASED)) {
                // A gateway releases an attempt that no client has seen.
                boolean isHeld = holdersByAttempt.containsKey(getAttemptId(task.shard, before));
                checkInvariant(
                        !isHeld
                                || before.getDeadlineMillis() <= task.shard.timeMillis
                                || isReported(commit, before, TaskRecord.Outcome.FAILED)
                                || isReported(commit, before, TaskRecord.Outcome.RELEASED)
                                || (change.hasEntered(TaskState.CANCELLED) && mayCancelLease(task)),
                        "the lease of attempt=%s of %s ended before its deadline",
                        before.getAttempt(),
                        task);
            }
            checkInvariant(
                    change.hasNewAttempt()
                            || task.record.getOutcome() != TaskRecord.Outcome.OPEN
                            || before.getOutcome() == TaskRecord.Outcome.OPEN,
                    "%s was reopened after outcome=%s",
                    task,
                    before.getOutcome());
        }
    }

    /** A leased task can be the successor of a dead-lettered one. */
    private boolean mayCancelLease(CommittedTask task) {
        if (purgeSelections.includesTask(task)) return true;
        return cancellationsWithAllowLeased.stream()
                .anyMatch(repair -> repair.getTaskKey().equals(task.getCurrentTaskKey())
                        || (repair.getSuccessors() == SuccessorAction.CANCEL_SUCCESSORS
                                && task.key != null
                                && state.getTasks(repair.getTaskKey()).stream()
                                        .anyMatch(named -> Objects.equals(named.key, task.key)
                                                && named.record.getHistoryList().stream()
                                                        .anyMatch(event ->
                                                                event.getType() == TaskEvent.Type.DEAD_LETTERED))));
    }

    private boolean isReported(AppliedCommit commit, TaskRecord record, TaskRecord.Outcome outcome) {
        return receivedReports.contains(
                new Report(getAttemptId(commit.shard(), record), commit.lease().tenureEpoch(), outcome, ""));
    }

    private static AttemptId getAttemptId(CommittedShard shard, TaskRecord record) {
        return new AttemptId(shard.id, record.getTaskId(), record.getAttempt());
    }

    @Override
    public void checkHandOut(String clientName, LeasedTask handOut, boolean isPush) {
        CommittedTask task = state.getHandedOutTask(handOut);
        var id = new AttemptId(task.shard.id, handOut.getTaskId(), handOut.getAttempt());
        checkInvariant(
                handOut.getAttempt() >= 1 && handOut.getAttempt() <= task.record.getAttempt(),
                "attempt=%s of %s was handed out before its commit",
                handOut.getAttempt(),
                task);
        checkInvariant(
                holdersByAttempt.computeIfAbsent(id, unused -> clientName).equals(clientName),
                "%s went to two clients",
                id);
        checkInvariant(!isPush || pushedAttempts.add(id), "%s was pushed twice", id);
    }

    @Override
    public Consumer<Response> observeRequest(Request request) {
        if (request.getRepairTask().getAllowLeased()) cancellationsWithAllowLeased.add(request.getRepairTask());
        if (request.getRepairTasks().getAllStates()) return purgeSelections.observePurge(request.getRepairTasks());
        TaskRecord.Outcome outcome = switch (request.getOperationCase()) {
            case COMPLETE_TASK -> TaskRecord.Outcome.COMPLETED;
            case FAIL_TASK -> TaskRecord.Outcome.FAILED;
            case RELEASE_TASK -> TaskRecord.Outcome.RELEASED;
            case EXTEND_LEASE -> TaskRecord.Outcome.OPEN;
            default -> null;
        };
        if (outcome == null) return ANY_RESPONSE;
        Receipt receipt = requireNonNull(Receipt.parse(Receipt.getText(request)));
        var report = new Report(
                new AttemptId(receipt.shard(), receipt.taskId(), receipt.attempt()),
                receipt.tenureEpoch(),
                outcome,
                request.getCompleteTask().getNextStep().getQueue());
        receivedReports.add(report);
        CommittedTask task = state.shards.get(receipt.shard()).tasksById.get(receipt.taskId());
        checkInvariant(task != null, "a client got a receipt of %s before its commit", report.attempt());
        TaskRecord before = requireNonNull(task).record;
        return response -> {
            if (response.hasProblem()) {
                CompleteTaskRequest completion = request.getCompleteTask();
                boolean hasOtherResult = completion.hasResult()
                        && task.record.getState() == TaskState.COMPLETED
                        && !(task.record.hasResult() && task.record.getResult().equals(completion.getResult()));
                ErrorCode code = response.getProblem().getCode();
                if (!hasOtherResult || code != ErrorCode.STALE_ATTEMPT) checkRejection(report, task, code);
            } else {
                checkAcceptance(report, task, before);
            }
        };
    }

    private static void checkAcceptance(Report report, CommittedTask task, TaskRecord before) {
        if (!report.nextQueue().isEmpty()) {
            checkInvariant(report.hasContinued(task), "%s was confirmed, but is not committed: %s", report, task);
            return;
        }
        // A redrive gives the task a new ID, but no new attempt.
        boolean repeatsLatestFailure = report.outcome() == TaskRecord.Outcome.FAILED
                && before.getAttempt() == report.attempt().attempt()
                && before.getHistoryList().stream()
                        .anyMatch(event ->
                                event.getType() == TaskEvent.Type.FAILED && event.getAttempt() == before.getAttempt());
        checkInvariant(
                repeatsLatestFailure
                        || (getAttemptId(task.shard, before).equals(report.attempt())
                                && (before.getOutcome() == TaskRecord.Outcome.OPEN
                                        || before.getOutcome() == report.outcome())),
                "the stale %s was accepted for %s",
                report,
                task);
        boolean isLatest = getAttemptId(task.shard, task.record).equals(report.attempt());
        boolean isCommitted = switch (report.outcome()) {
            case COMPLETED -> isLatest && task.record.getState() == TaskState.COMPLETED;
            case FAILED, RELEASED -> !isLatest || task.record.getOutcome() == report.outcome();
            default -> true;
        };
        checkInvariant(isCommitted, "%s was confirmed before its commit: %s", report, task);
    }

    private void checkRejection(Report report, CommittedTask task, ErrorCode code) {
        boolean isLatest = getAttemptId(task.shard, task.record).equals(report.attempt());
        boolean isValid = isLatest
                && (task.record.getOutcome() == TaskRecord.Outcome.OPEN
                        || (report.outcome() == TaskRecord.Outcome.COMPLETED
                                && report.nextQueue().isEmpty()
                                && task.record.getOutcome() == TaskRecord.Outcome.COMPLETED));
        boolean isJustified = switch (code) {
            case QUEUE_NOT_FOUND -> !report.nextQueue().isEmpty(); // TruthfulResponses checks it.
            case INVALID_ARGUMENT ->
                state.queuesById.values().stream()
                        .anyMatch(queue -> queue.getName().equals(report.nextQueue())
                                && queue.getGroup().getGroupId()
                                        != task.queue.getGroup().getGroupId());
            case STALE_ATTEMPT -> !(isValid || report.hasContinued(task)) || task.isExpired();
            case STALE_EPOCH ->
                report.outcome() != TaskRecord.Outcome.OPEN
                        && report.tenureEpoch() < state.getTenureEpoch(task.shard.id);
            case TASK_NOT_FOUND -> task.isExpired();
            default ->
                code == ErrorCode.UNAVAILABLE || code == ErrorCode.OUTCOME_UNKNOWN || code == ErrorCode.OVERLOADED;
        };
        checkInvariant(isJustified, "%s was rejected with %s: %s", report, code, task);
    }
}
