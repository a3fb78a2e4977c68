package io.fenceq.verification.history;

import static io.fenceq.verification.history.ViolationType.DECREASED_ATTEMPT;
import static io.fenceq.verification.history.ViolationType.EARLY_HAND_OUT;
import static io.fenceq.verification.history.ViolationType.LOST_TASK;
import static io.fenceq.verification.history.ViolationType.REDELIVERED_FINISHED_TASK;
import static io.fenceq.verification.history.ViolationType.REORDERED_TASK;
import static io.fenceq.verification.history.ViolationType.WRONG_STATUS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.fenceq.protocol.v1.TaskState;
import io.fenceq.protocol.v1.TaskStatus;
import org.junit.jupiter.api.Test;

/** Histories that begin with a leased task and its waiting successor. */
class OperatorHistoryTest {
    private static final int KEY = 7;

    private final ScriptedHistory history = new ScriptedHistory();
    private final OperatorChecker operations = history.checker.getOperations();
    private final TaskHistory task = history.enqueueTask(KEY, 10);
    private final TaskHistory successor = history.enqueueTask(KEY, 11);
    private final AttemptHistory attempt = history.pushTask(task, 10, 1);

    private void failPermanently(boolean isDeadLettering) {
        operations.recordPermanentFailureSent(attempt, isDeadLettering);
        history.checker.getReceipts().recordReturnAccepted(attempt, history.readClock());
    }

    private void readStatus(long taskId, TaskState state) {
        TaskStatus status = TaskStatus.newBuilder()
                .setTaskId(taskId)
                .setState(state)
                .setAttempt(1)
                .build();
        history.checker.getReads().recordTaskStatus(task, history.readClock(), status);
    }

    @Test
    void allowsBlockedTaskToRunAfterRetry() {
        failPermanently(false);
        operations.recordRetrySent(attempt);
        history.pushTask(task, 10, 2);
        history.assertViolations();
    }

    @Test
    void detectsBlockedTaskThatRunsWithoutRetry() {
        failPermanently(false);
        history.advanceMillis(3_600_000);
        history.pushTask(task, 10, 2);
        history.assertViolations(EARLY_HAND_OUT);
    }

    @Test
    void detectsSuccessorOfBlockedTask() {
        failPermanently(false);
        history.pushTask(successor, 11, 1);
        history.assertViolations(REORDERED_TASK);
    }

    @Test
    void detectsDeadLetterWithoutItsSetting() {
        failPermanently(false);
        readStatus(10, TaskState.DEAD_LETTERED);
        history.assertViolations(WRONG_STATUS);
    }

    @Test
    void allowsSuccessorReleasedByCancellation() {
        failPermanently(false);
        operations.recordCancellationSent(task, false);
        history.pushTask(successor, 11, 1);
        readStatus(10, TaskState.CANCELLED);
        history.assertViolations();
    }

    @Test
    void detectsSuccessorCancelledAgainstTheChoice() {
        failPermanently(false);
        operations.recordCancellationSent(task, false);
        history.sampleWatermarks("a", 11, 11);
        history.checker.finishHistory();
        history.assertViolations(LOST_TASK);
    }

    @Test
    void allowsEnqueuesDuringCancellationToBeCancelledOrNot() {
        failPermanently(false);
        operations.recordCancellationSent(task, true);
        history.enqueueTask(KEY, 12);
        TaskHistory survivor = history.enqueueTask(KEY, 13);
        operations.recordSuccessorsCancelled(task);
        history.pushTask(survivor, 13, 1);
        history.assertViolations();
        assertEquals(2, history.cancelledCount);
    }

    @Test
    void allowsLateAcknowledgmentOfCancelledTaskInCallOrder() {
        acknowledgeCancelledTaskLate(12, 13);
        history.assertViolations();
    }

    /** The task's ID is below that of the key's latest hand-out, but above that of the next call. */
    @Test
    void detectsLateAcknowledgmentOfCancelledTaskOutOfCallOrder() {
        acknowledgeCancelledTaskLate(13, 12);
        history.assertViolations(REORDERED_TASK);
    }

    private void acknowledgeCancelledTaskLate(long cancelledTaskId, long nextTaskId) {
        TaskHistory cancelled = history.callEnqueue(KEY);
        failPermanently(false);
        operations.recordCancellationSent(task, true);
        operations.recordSuccessorsCancelled(task);
        for (long taskId : new long[] {nextTaskId, 14})
            history.completeTask(history.pushTask(history.enqueueTask(KEY, taskId), taskId, 1));
        history.acceptEnqueue(cancelled, cancelledTaskId, false);
    }

    @Test
    void detectsLossOfTaskEnqueuedAfterCancellation() {
        failPermanently(false);
        operations.recordCancellationSent(task, true);
        operations.recordSuccessorsCancelled(task);
        history.enqueueTask(KEY, 12);
        history.sampleWatermarks("a", 12, 12);
        history.checker.finishHistory();
        history.assertViolations(LOST_TASK);
    }

    @Test
    void detectsCancelledSuccessorThatRuns() {
        failPermanently(false);
        operations.recordCancellationSent(task, true);
        history.pushTask(successor, 11, 1);
        history.assertViolations(REDELIVERED_FINISHED_TASK);
    }

    private void redriveTask() {
        failPermanently(true);
        readStatus(10, TaskState.DEAD_LETTERED);
        operations.recordRedriveSent(task);
        readStatus(12, TaskState.WAITING);
    }

    @Test
    void allowsRedriveToTheEndOfItsKey() {
        redriveTask();
        history.acceptEnqueue(task, 12, true);
        history.completeTask(history.pushTask(successor, 11, 1));
        history.completeTask(history.pushTask(task, 12, 2));
        readStatus(10, TaskState.DEAD_LETTERED);
        history.assertViolations();
        assertEquals(2, history.dispatches.size());
    }

    @Test
    void detectsRedriveThatOvertakesOrResetsItsAttempt() {
        redriveTask();
        history.pushTask(task, 12, 1);
        history.assertViolations(REORDERED_TASK, DECREASED_ATTEMPT);
    }

    @Test
    void allowsHandOutLeasedBeforePauseOrAfterResume() {
        history.completeTask(attempt);
        operations.recordKeyPaused(KEY);
        TaskHistory heldTask = history.enqueueTask(KEY, 12);
        history.completeTask(history.pushTask(successor, 11, 1));
        operations.recordKeyResumeSent(KEY);
        history.pushTask(heldTask, 12, 1);
        history.assertViolations();
    }

    @Test
    void detectsHandOutFromPausedKey() {
        operations.recordKeyPaused(KEY + 1);
        history.pushTask(history.enqueueTask(KEY + 1, 12), 12, 1);
        history.assertViolations(EARLY_HAND_OUT);
    }

    @Test
    void detectsHandOutFromPausedQueue() {
        operations.recordQueuePaused(0);
        history.pushTask(history.enqueueTask(KEY + 1, 12), 12, 1);
        history.assertViolations(EARLY_HAND_OUT);
    }
}
