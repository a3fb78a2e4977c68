package io.fenceq.verification.history;

import io.fenceq.protocol.v1.TaskState;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** What the clients know about one task. Producers hold it as a handle. Guarded by {@link #lock}. */
public final class TaskHistory {
    static final long NEVER = Long.MAX_VALUE;

    /** Beyond this many attempts of one task, the lowest are no longer compared with new ones. */
    private static final int MAX_RETAINED_ATTEMPTS = 32;

    final TaskDescription description;
    final Object lock;
    final KeyHistory key;
    final long calledNanos;

    /** Zero until a response or hand-out reveals it. */
    long taskId;

    @Nullable
    PartitionHistory partition;

    @Nullable
    TaskHistory previousTask;

    @Nullable
    TaskHistory nextTask;

    @Nullable
    AttemptHistory highestAttempt;

    long acknowledgedNanos = NEVER;

    /** Its enqueue failed or it was redriven, so it may commit after tasks that were enqueued later. */
    boolean hasUndefinedOrder;

    boolean isCancellationSent;

    /** It was committed before a cancellation of its predecessor and all successors was sent. */
    boolean mustBeCancelled;

    /** The history that continues this one after a redrive. */
    @Nullable
    TaskHistory redrivenTask;

    int attemptBeforeRedrive;

    /** The enqueue failed with an error that means "not applied". */
    boolean isRefused;

    /** When the task became known to be finished: by a confirmation, a successor's hand-out or a watermark. */
    long finishedNanos = NEVER;

    /** Once finished: no higher attempt can exist. */
    int finalAttemptLimit;

    /** The attempt whose completion was confirmed, or zero. */
    int completedAttempt;

    /** Rebuilt from {@link FinishedTasks}, and thus without the details of its attempts. */
    boolean isRestored;

    TaskHistory(TaskDescription description, Object lock, KeyHistory key, long calledNanos) {
        this.description = description;
        this.lock = lock;
        this.key = key;
        this.calledNanos = calledNanos;
    }

    public TaskDescription getDescription() {
        return description;
    }

    boolean isFinished() {
        return finishedNanos != NEVER;
    }

    /** Returns the highest attempt that can be the last one if the task is finished now, or -1 if it cannot be. */
    int findFinalAttemptLimit() {
        if (highestAttempt == null) {
            return mayBeCancelled() ? 0 : -1;
        }
        return isCancellationSent || highestAttempt.mayHaveFinishedTask() ? highestAttempt.number : -1;
    }

    private boolean mayBeCancelled() {
        return isCancellationSent
                || (highestAttempt == null
                        && (key.pendingSuccessorCancellationCount > 0 || calledNanos < key.successorsCancelledNanos));
    }

    boolean mayHaveFinishedAs(TaskState state) {
        return switch (state) {
            case CANCELLED -> mayBeCancelled();
            case DEAD_LETTERED -> highestAttempt != null && highestAttempt.isDeadLetterSent;
            default -> highestAttempt != null && highestAttempt.isCompletionSent && !highestAttempt.isSuperseded;
        };
    }

    /** Returns this history, or its continuation after a redrive if {@code otherTaskId} is a new ID. */
    TaskHistory selectByTaskId(long otherTaskId) {
        return redrivenTask != null && otherTaskId != taskId ? redrivenTask : this;
    }

    @Nullable
    AttemptHistory findAttempt(int number) {
        AttemptHistory attempt = highestAttempt;
        while (attempt != null && attempt.number > number) {
            attempt = attempt.lowerAttempt;
        }
        return attempt != null && attempt.number == number ? attempt : null;
    }

    void insertAttempt(AttemptHistory attempt) {
        AttemptHistory higher = null;
        AttemptHistory lower = highestAttempt;
        while (lower != null && lower.number > attempt.number) {
            higher = lower;
            lower = lower.lowerAttempt;
        }
        attempt.lowerAttempt = lower;
        if (higher == null) {
            highestAttempt = attempt;
        } else {
            higher.lowerAttempt = attempt;
        }
        for (int count = 2; lower != null; count++, lower = lower.lowerAttempt) {
            if (count == MAX_RETAINED_ATTEMPTS) {
                lower.lowerAttempt = null;
            }
        }
    }

    /** Returns when an attempt above {@code number} was first received, or {@link #NEVER}. */
    long findSupersededNanos(int number) {
        long earliestNanos = NEVER;
        for (var attempt = highestAttempt; attempt != null && attempt.number > number; attempt = attempt.lowerAttempt) {
            earliestNanos = Math.min(earliestNanos, attempt.firstReceivedNanos);
        }
        return earliestNanos;
    }

    /** Formats a time relative to the enqueue call, or nothing if it is not set. */
    String formatTime(String label, long nanos) {
        return nanos == NEVER || nanos == Long.MIN_VALUE
                ? ""
                : String.format(Locale.ROOT, ", %s %+.1f ms", label, (nanos - calledNanos) / 1e6);
    }

    @Override
    public String toString() {
        var text = new StringBuilder()
                .append("task " + description.index() + " (queue " + description.queueIndex())
                .append(", key " + description.keyIndex() + ", ID " + taskId)
                .append(hasUndefinedOrder ? ", failed or redriven" : "")
                .append(formatTime("acknowledged", acknowledgedNanos))
                .append(formatTime("finished", finishedNanos))
                .append(')');
        for (var attempt = highestAttempt; attempt != null; attempt = attempt.lowerAttempt) {
            text.append(", ").append(attempt);
        }
        return text.toString();
    }
}
