package io.fenceq.verification.history;

import static io.fenceq.verification.history.ViolationType.APPLIED_REFUSED_REQUEST;
import static io.fenceq.verification.history.ViolationType.CONCURRENT_LEASE;
import static io.fenceq.verification.history.ViolationType.CORRUPTED_TASK;
import static io.fenceq.verification.history.ViolationType.DECREASED_ATTEMPT;
import static io.fenceq.verification.history.ViolationType.DUPLICATED_TASK;
import static io.fenceq.verification.history.ViolationType.EARLY_HAND_OUT;
import static io.fenceq.verification.history.ViolationType.LOST_TASK;
import static io.fenceq.verification.history.ViolationType.REDELIVERED_FINISHED_TASK;
import static io.fenceq.verification.history.ViolationType.SKIPPED_TASK;
import static java.util.Objects.requireNonNull;

import io.fenceq.protocol.v1.EnqueueTaskResponse;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Checks G1-G5 online, from what the clients of one process send and receive. Thread-safe.
 *
 * <p>Callers record a request before they send it and a response after they receive it. A rule then fires only if no
 * delay of any message explains the history. The one clock is the callers' own; the rules on durations assume only
 * that it runs at nearly the rate of the servers' clocks.
 */
public final class HistoryChecker {
    private final ViolationLog violations = new ViolationLog();
    private final LongAdder unverifiedHandOutCount = new LongAdder();
    private final LongSupplier clock;
    private final DispatchListener listener;
    private final FinishedTasks finishedTasks;
    private final TaskTable tasks;
    private final ReceiptChecker receipts;
    private final ReadChecker reads;
    private final OperatorChecker operations;

    /** {@code finishedTaskCapacity} is the number of finished tasks that are remembered, at 32 bytes each. */
    public HistoryChecker(
            int queueCount,
            int partitionCount,
            int finishedTaskCapacity,
            LongSupplier clock,
            DispatchListener listener) {
        this.clock = clock;
        this.listener = listener;
        this.finishedTasks = new FinishedTasks(finishedTaskCapacity);
        this.tasks = new TaskTable(queueCount, partitionCount, finishedTasks, violations, listener);
        this.receipts = new ReceiptChecker(tasks, violations, clock);
        this.reads = new ReadChecker(tasks, violations, clock);
        this.operations = new OperatorChecker(tasks, violations, clock);
    }

    /** Prepares for splits up to {@code maxPartitionCount}. Call it before the first task. Returns the live counts of tasks by partition index. */
    public AtomicLongArray allowSplits(int maxPartitionCount) {
        tasks.allowSplits(maxPartitionCount);
        return requireNonNull(tasks.getSplitTaskCounts());
    }

    /** Accepts {@code partitionCount} from now on. Call it for each queue of the group, after {@link #allowSplits}. */
    public void recordSplitRequested(int queueIndex, int partitionCount) {
        tasks.getPartitionCounts(queueIndex).addCount(partitionCount);
    }

    public ReceiptChecker getReceipts() {
        return receipts;
    }

    public ReadChecker getReads() {
        return reads;
    }

    public OperatorChecker getOperations() {
        return operations;
    }

    public ViolationLog getViolations() {
        return violations;
    }

    /** Counts the hand-outs of finished tasks that were too old to be checked. */
    public long getUnverifiedHandOutCount() {
        return unverifiedHandOutCount.sum();
    }

    // ---- Producers ----

    public TaskHistory recordEnqueueCalled(TaskDescription description) {
        return tasks.addTask(description, clock.getAsLong());
    }

    /** Records the success of the first enqueue of {@code task} or of a repeat, called at {@code calledNanos}. */
    public void recordEnqueueAccepted(TaskHistory task, long calledNanos, EnqueueTaskResponse response) {
        synchronized (task.lock) {
            if (task.acknowledgedNanos < calledNanos && !response.getDuplicate()) {
                violations.addViolation(DUPLICATED_TASK, "a repeated enqueue was accepted as new", task);
            }
            task.acknowledgedNanos = Math.min(task.acknowledgedNanos, clock.getAsLong());
            tasks.recordTaskId(
                    task.selectByTaskId(response.getTaskId()), response.getPartition(), response.getTaskId());
        }
    }

    /** Records the final failure of the first enqueue of {@code task}, before its ordering key is resumed. */
    public void recordEnqueueFailed(TaskHistory task, boolean isOutcomeUnknown) {
        synchronized (task.lock) {
            task.hasUndefinedOrder = true;
            if (isOutcomeUnknown) {
                return;
            }
            if (task.taskId != 0) {
                violations.addViolation(APPLIED_REFUSED_REQUEST, "a delivered task's enqueue was refused", task);
                return;
            }
            task.isRefused = true;
            tasks.finishTask(task, clock.getAsLong());
        }
    }

    // ---- Hand-outs ----

    /** Returns the handle for later requests about this attempt, or null if those cannot be checked. */
    public @Nullable AttemptHistory recordHandOut(HandOut handOut) {
        TaskHistory task = tasks.findTask(handOut);
        if (task == null) {
            if (finishedTasks.isEvicted(handOut.taskIndex())) {
                unverifiedHandOutCount.increment();
            } else {
                violations.addViolation(CORRUPTED_TASK, "the task was never enqueued", handOut);
            }
            return null;
        }
        synchronized (task.lock) {
            if (!checkIdentity(task, handOut)) {
                return null;
            }
            long nowNanos = clock.getAsLong();
            tasks.applyAckWatermark(task, nowNanos, SKIPPED_TASK);
            if (!task.isFinished()) {
                tasks.finishPredecessors(task, nowNanos);
            } else if (handOut.attempt() > task.finalAttemptLimit || handOut.requestSentNanos() > task.finishedNanos) {
                violations.addViolation(REDELIVERED_FINISHED_TASK, "attempt " + handOut.attempt(), task);
            }
            operations.checkNotHeld(task);
            if (task.highestAttempt == null && !task.isRestored && task.attemptBeforeRedrive == 0) {
                recordFirstHandOut(task, nowNanos);
            }
            return recordAttempt(task, handOut, nowNanos);
        }
    }

    private boolean checkIdentity(TaskHistory task, HandOut handOut) {
        if (task.isRefused) {
            violations.addViolation(APPLIED_REFUSED_REQUEST, "a refused task was handed out", handOut);
            return false;
        }
        if (task.description.queueIndex() != handOut.queueIndex()
                || task.description.keyIndex() != handOut.keyIndex()
                || handOut.attempt() < 1) {
            violations.addViolation(CORRUPTED_TASK, "received as " + handOut, task);
            return false;
        }
        return tasks.recordTaskId(task, handOut.partition(), handOut.taskId());
    }

    private void recordFirstHandOut(TaskHistory task, long nowNanos) {
        TaskDescription description = task.description;
        if (nowNanos < ServerTime.addMillis(task.calledNanos, description.delayMillis())) {
            violations.addViolation(EARLY_HAND_OUT, "delayMillis is " + description.delayMillis(), task);
        }
        long dueNanos = description.scheduledNanos() + description.delayMillis() * 1_000_000;
        long releaseNanos = task.key.releaseSentNanos;
        listener.onFirstHandOut(description, Math.max(dueNanos, releaseNanos), nowNanos, releaseNanos > dueNanos);
    }

    private AttemptHistory recordAttempt(TaskHistory task, HandOut handOut, long nowNanos) {
        AttemptHistory attempt = task.findAttempt(handOut.attempt());
        boolean isNew = attempt == null;
        if (attempt == null) {
            attempt = new AttemptHistory(task, handOut.attempt(), handOut.workerIndex(), nowNanos);
            task.insertAttempt(attempt);
        } else if (attempt.workerIndex != handOut.workerIndex() || (attempt.isPushed && handOut.isPushed())) {
            violations.addViolation(
                    CONCURRENT_LEASE,
                    "attempt " + attempt.number + " was handed out again, to worker " + handOut.workerIndex(),
                    task);
        }
        attempt.isPushed |= handOut.isPushed();
        attempt.lastReceiptNanos = nowNanos;
        // No lease starts before its enqueue, whatever the server says.
        long startNanos = Math.max(handOut.leaseStartNanos(), task.calledNanos);
        attempt.guaranteedUntilNanos =
                Math.max(attempt.guaranteedUntilNanos, ServerTime.addMillis(startNanos, handOut.leaseMillis()));

        long supersededNanos = task.findSupersededNanos(attempt.number);
        if (attempt.number <= task.attemptBeforeRedrive
                || handOut.requestSentNanos() > supersededNanos
                || attempt.isLeasedAt(supersededNanos)) {
            violations.addViolation(DECREASED_ATTEMPT, "attempt " + attempt.number + " followed a higher one", task);
        }
        if (isNew) {
            for (var lower = attempt.lowerAttempt; lower != null; lower = lower.lowerAttempt) {
                lower.checkSuccession(nowNanos, violations);
            }
        }
        return attempt;
    }

    // ---- End of a run ----

    /** True while some task that is known to exist cannot have been finished. */
    public boolean hasOpenTasks() {
        for (TaskHistory task : tasks.getUnfinishedTasks()) {
            synchronized (task.lock) {
                if (task.taskId != 0 && !task.isFinished() && task.findFinalAttemptLimit() < 0) {
                    return true;
                }
            }
        }
        return false;
    }

    /**
     * Judges the remaining tasks by the latest watermarks.
     *
     * @return the number of tasks that their queues still hold: a backlog, not a violation
     */
    public long finishHistory() {
        long backlogCount = 0;
        for (TaskHistory task : tasks.getUnfinishedTasks()) {
            synchronized (task.lock) {
                tasks.applyAckWatermark(task, clock.getAsLong(), LOST_TASK);
                if (task.taskId != 0 && !task.isFinished()) {
                    backlogCount++;
                }
            }
        }
        return backlogCount;
    }

    /** Describes up to {@code limit} unfinished tasks that are first in their keys' order. */
    public List<String> describeBacklog(int limit) {
        return tasks.getUnfinishedTasks().stream()
                .<String>mapMulti((task, descriptions) -> {
                    synchronized (task.lock) {
                        if (task.key.firstTask == task) {
                            descriptions.accept(task.toString());
                        }
                    }
                })
                .limit(limit)
                .toList();
    }
}
