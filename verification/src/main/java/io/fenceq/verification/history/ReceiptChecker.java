package io.fenceq.verification.history;

import static io.fenceq.verification.history.ViolationType.ACCEPTED_STALE_RECEIPT;
import static io.fenceq.verification.history.ViolationType.APPLIED_REFUSED_REQUEST;
import static io.fenceq.verification.history.ViolationType.SKIPPED_TASK;

import java.util.function.LongSupplier;

/** The rules for requests that carry a receipt. Thread-safe. */
public final class ReceiptChecker {

    private final TaskTable tasks;
    private final ViolationLog violations;
    private final LongSupplier clock;

    ReceiptChecker(TaskTable tasks, ViolationLog violations, LongSupplier clock) {
        this.tasks = tasks;
        this.violations = violations;
        this.clock = clock;
    }

    public void recordCompletionSent(AttemptHistory attempt) {
        TaskHistory task = attempt.task;
        synchronized (task.lock) {
            long nowNanos = clock.getAsLong();
            tasks.applyAckWatermark(task, nowNanos, SKIPPED_TASK);
            if (!attempt.isCompletionSent && !task.isFinished()) {
                task.key.releaseSentNanos = nowNanos;
            }
            attempt.isCompletionSent = true;
        }
    }

    public void recordCompletionAccepted(AttemptHistory attempt, long sentNanos, boolean isDuplicate) {
        TaskHistory task = attempt.task;
        synchronized (task.lock) {
            boolean isStaleAttempt = attempt.isSuperseded
                    || attempt.returnConfirmedNanos != TaskHistory.NEVER
                    || task.findSupersededNanos(attempt.number) != TaskHistory.NEVER
                    || (task.completedAttempt != 0 && task.completedAttempt != attempt.number);
            if (isStaleAttempt) {
                reportStaleReceipt("completion of a stale attempt", attempt);
            } else if (!isDuplicate && (attempt.isCompletionApplied || sentNanos > task.finishedNanos)) {
                reportStaleReceipt("completion of a finished task", attempt);
            } else if (!isDuplicate
                    && task.partition != null
                    && task.partition.isEpochStale(attempt.lastReceiptNanos, sentNanos)) {
                reportStaleReceipt("completion with the epoch of an earlier owner", attempt);
            }
            attempt.isCompletionApplied |= !isDuplicate;
            task.completedAttempt = attempt.number;
            tasks.finishTask(task, clock.getAsLong());
        }
    }

    /** Records that a completion was answered with STALE_ATTEMPT. */
    public void recordCompletionRejected(AttemptHistory attempt) {
        TaskHistory task = attempt.task;
        synchronized (task.lock) {
            attempt.isSuperseded = true;
            if (task.completedAttempt == attempt.number
                    || (task.isFinished() && task.finalAttemptLimit == attempt.number)) {
                violations.addViolation(
                        APPLIED_REFUSED_REQUEST,
                        "only attempt " + attempt.number + " can have finished the task, but it was rejected as stale",
                        task);
            }
        }
    }

    public void recordExtensionAccepted(AttemptHistory attempt, long sentNanos, long leaseMillis) {
        TaskHistory task = attempt.task;
        synchronized (task.lock) {
            long supersededNanos = task.findSupersededNanos(attempt.number);
            attempt.lastReceiptNanos = clock.getAsLong();
            if (sentNanos > Math.min(supersededNanos, Math.min(task.finishedNanos, attempt.returnConfirmedNanos))) {
                reportStaleReceipt("extension of an ended attempt", attempt);
                return;
            }
            attempt.guaranteedUntilNanos =
                    Math.max(attempt.guaranteedUntilNanos, ServerTime.addMillis(sentNanos, leaseMillis));
            attempt.checkSuccession(supersededNanos, violations);
        }
    }

    /** Records a failure or release that asks for a delay of at least {@code delayMillis} before the next attempt. */
    public void recordReturnSent(AttemptHistory attempt, long delayMillis) {
        synchronized (attempt.task.lock) {
            if (attempt.returnSentNanos == TaskHistory.NEVER) {
                attempt.returnSentNanos = clock.getAsLong();
                attempt.retryNotBeforeNanos = ServerTime.addMillis(attempt.returnSentNanos, delayMillis);
            }
        }
    }

    public void recordReturnAccepted(AttemptHistory attempt, long sentNanos) {
        TaskHistory task = attempt.task;
        synchronized (task.lock) {
            long supersededNanos = task.findSupersededNanos(attempt.number);
            if (sentNanos > supersededNanos || task.completedAttempt == attempt.number) {
                reportStaleReceipt("failure or release of an ended attempt", attempt);
                return;
            }
            attempt.returnConfirmedNanos = Math.min(attempt.returnConfirmedNanos, clock.getAsLong());
            attempt.checkSuccession(supersededNanos, violations);
        }
    }

    private void reportStaleReceipt(String request, AttemptHistory attempt) {
        violations.addViolation(ACCEPTED_STALE_RECEIPT, request + ", attempt " + attempt.number, attempt.task);
    }
}
