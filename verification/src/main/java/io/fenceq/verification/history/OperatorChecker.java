package io.fenceq.verification.history;

import static io.fenceq.verification.history.ViolationType.EARLY_HAND_OUT;
import static io.fenceq.verification.history.ViolationType.REDELIVERED_FINISHED_TASK;
import static io.fenceq.verification.history.ViolationType.SKIPPED_TASK;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/** Records the operations that release a key without a completion, or hold it. Thread-safe. */
public final class OperatorChecker {
    private final Map<Integer, Long> pausedNanosByKey = new ConcurrentHashMap<>();
    private final Map<Integer, Long> pausedNanosByQueue = new ConcurrentHashMap<>();
    private final TaskTable tasks;
    private final ViolationLog violations;
    private final LongSupplier clock;

    OperatorChecker(TaskTable tasks, ViolationLog violations, LongSupplier clock) {
        this.tasks = tasks;
        this.violations = violations;
        this.clock = clock;
    }

    /** Records a permanent failure, which blocks the task or, if its queue is so configured, finishes it. */
    public void recordPermanentFailureSent(AttemptHistory attempt, boolean isDeadLettering) {
        TaskHistory task = attempt.task;
        synchronized (task.lock) {
            long nowNanos = clock.getAsLong();
            tasks.applyAckWatermark(task, nowNanos, SKIPPED_TASK);
            attempt.returnSentNanos = Math.min(attempt.returnSentNanos, nowNanos);
            attempt.retryNotBeforeNanos = TaskHistory.NEVER;
            attempt.isDeadLetterSent = isDeadLettering;
            if (isDeadLettering) {
                task.key.releaseSentNanos = nowNanos;
            }
        }
    }

    /** Records an operator's retry of the task that {@code attempt} blocked. */
    public void recordRetrySent(AttemptHistory attempt) {
        synchronized (attempt.task.lock) {
            attempt.retryNotBeforeNanos = Math.min(attempt.retryNotBeforeNanos, clock.getAsLong());
        }
    }

    /** Returns how many later tasks of the key of the unfinished {@code task} are unfinished. */
    public int countSuccessors(TaskHistory task) {
        synchronized (task.lock) {
            return task.key.unfinishedTaskCount - 1;
        }
    }

    /** Records the cancellation of a task that is known to be blocked, and that nothing else will release. */
    public void recordCancellationSent(TaskHistory task, boolean cancelsSuccessors) {
        synchronized (task.lock) {
            long nowNanos = clock.getAsLong();
            tasks.applyAckWatermark(task, nowNanos, SKIPPED_TASK);
            task.isCancellationSent = true;
            task.key.releaseSentNanos = nowNanos;
            if (cancelsSuccessors) {
                task.key.pendingSuccessorCancellationCount++;
                for (var successor = task.nextTask; successor != null; successor = successor.nextTask) {
                    successor.mustBeCancelled = true;
                }
            }
        }
    }

    /** Records that a cancellation with successors has taken effect, so that it cannot affect later enqueues. */
    public void recordSuccessorsCancelled(TaskHistory task) {
        synchronized (task.lock) {
            task.key.pendingSuccessorCancellationCount--;
            task.key.successorsCancelledNanos = clock.getAsLong();
        }
    }

    /** Records the redrive of a task that is known to be dead-lettered. It continues under a new task ID. */
    public void recordRedriveSent(TaskHistory task) {
        synchronized (task.lock) {
            TaskHistory redrivenTask = tasks.addTask(task.description, clock.getAsLong());
            redrivenTask.hasUndefinedOrder = true;
            redrivenTask.attemptBeforeRedrive = task.finalAttemptLimit;
            redrivenTask.acknowledgedNanos = task.acknowledgedNanos;
            task.redrivenTask = redrivenTask;
        }
    }

    public void recordKeyPaused(int keyIndex) {
        pausedNanosByKey.put(keyIndex, clock.getAsLong());
    }

    public void recordKeyResumeSent(int keyIndex) {
        pausedNanosByKey.remove(keyIndex);
    }

    public void recordQueuePaused(int queueIndex) {
        pausedNanosByQueue.put(queueIndex, clock.getAsLong());
    }

    public void recordQueueResumeSent(int queueIndex) {
        pausedNanosByQueue.remove(queueIndex);
    }

    /** Checks a hand-out of {@code task}. Only a task enqueued during a pause cannot have been leased before it. */
    void checkNotHeld(TaskHistory task) {
        if (isPausedSince(pausedNanosByKey, task.description.keyIndex(), task.calledNanos)
                || isPausedSince(pausedNanosByQueue, task.description.queueIndex(), task.calledNanos)) {
            violations.addViolation(EARLY_HAND_OUT, "its key or queue is paused", task);
        }
        if (task.mustBeCancelled) {
            violations.addViolation(REDELIVERED_FINISHED_TASK, "it was cancelled with its predecessor", task);
        }
    }

    private static boolean isPausedSince(Map<Integer, Long> pausedNanosByIndex, int index, long nanos) {
        return !pausedNanosByIndex.isEmpty() && pausedNanosByIndex.getOrDefault(index, TaskHistory.NEVER) < nanos;
    }
}
