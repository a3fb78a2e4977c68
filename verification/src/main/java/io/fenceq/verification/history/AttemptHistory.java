package io.fenceq.verification.history;

import static io.fenceq.verification.history.TaskHistory.NEVER;

import org.jspecify.annotations.Nullable;

/** What the clients know about one attempt. Workers hold it as a handle. Guarded by the lock of its task. */
public final class AttemptHistory {
    final TaskHistory task;
    final int number;
    final int workerIndex;
    final long firstReceivedNanos;

    /** The next lower attempt that a worker received. */
    @Nullable
    AttemptHistory lowerAttempt;

    boolean isPushed;
    long lastReceiptNanos;

    /** The lease cannot expire before this time. */
    long guaranteedUntilNanos = Long.MIN_VALUE;

    boolean isCompletionSent;
    boolean isCompletionApplied;
    boolean isDeadLetterSent;

    /** A completion got STALE_ATTEMPT, so no completion of this attempt has taken effect or ever will. */
    boolean isSuperseded;

    /** When the first failure or release was sent; from then on, the lease may have ended. */
    long returnSentNanos = NEVER;

    long returnConfirmedNanos = NEVER;

    /** Once the failure or release is confirmed, no higher attempt may be received before this time. */
    long retryNotBeforeNanos = Long.MIN_VALUE;

    AttemptHistory(TaskHistory task, int number, int workerIndex, long firstReceivedNanos) {
        this.task = task;
        this.number = number;
        this.workerIndex = workerIndex;
        this.firstReceivedNanos = firstReceivedNanos;
    }

    public TaskHistory getTask() {
        return task;
    }

    boolean mayHaveFinishedTask() {
        return (isCompletionSent && !isSuperseded) || isDeadLetterSent;
    }

    boolean isLeasedAt(long nanos) {
        return !task.isRestored && nanos < guaranteedUntilNanos && nanos < returnSentNanos;
    }

    /** Checks that this attempt could have been superseded by {@code supersededNanos}. */
    void checkSuccession(long supersededNanos, ViolationLog violations) {
        if (isLeasedAt(supersededNanos)) {
            violations.addViolation(
                    ViolationType.CONCURRENT_LEASE, "superseded while attempt " + number + " was leased", task);
        }
        if (returnConfirmedNanos != NEVER && supersededNanos < retryNotBeforeNanos) {
            violations.addViolation(
                    ViolationType.EARLY_HAND_OUT, "retried while attempt " + number + " delayed or blocked it", task);
        }
    }

    @Override
    public String toString() {
        return "attempt " + number + " (worker " + workerIndex + (isPushed ? ", pushed" : "")
                + task.formatTime("received", firstReceivedNanos)
                + task.formatTime("guaranteed until", guaranteedUntilNanos)
                + task.formatTime("return sent", returnSentNanos)
                + task.formatTime("return confirmed", returnConfirmedNanos)
                + (isCompletionSent ? ", completion sent" : "")
                + (isSuperseded ? ", superseded" : "") + ")";
    }
}
