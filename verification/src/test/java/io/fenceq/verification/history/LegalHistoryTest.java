package io.fenceq.verification.history;

import static io.fenceq.verification.history.ScriptedHistory.LEASE_MILLIS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.verification.history.ScriptedHistory.Dispatch;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Histories that at-least-once delivery, unknown outcomes and delayed messages allow. None has a violation. */
class LegalHistoryTest {
    private static final int KEY = 7;

    private final ScriptedHistory history = new ScriptedHistory();
    private final HistoryChecker checker = history.checker;

    @AfterEach
    void assertNoViolation() {
        checker.finishHistory();
        history.assertViolations();
    }

    @Test
    void measuresDispatchFromLaterOfScheduleAndPredecessorCompletion() {
        TaskHistory first = history.enqueueTask(KEY, 10);
        TaskHistory second = history.enqueueTask(KEY, 11);
        history.advanceMillis(5);
        AttemptHistory attempt = history.pushTask(first, 10, 1);
        history.advanceMillis(150);
        history.completeTask(attempt);
        history.advanceMillis(3);
        history.completeTask(history.pushTask(second, 11, 1));
        assertEquals(List.of(new Dispatch(5, false), new Dispatch(3, true)), history.dispatches);
        assertEquals(2, history.finishedCount);
    }

    @Test
    void allowsHandOutAndCompletionBeforeEnqueueResponse() {
        TaskHistory task = history.callEnqueue(KEY);
        history.completeTask(history.pushTask(task, 10, 1));
        history.acceptEnqueue(task, 10, true);
        history.acceptEnqueue(task, 10, true);
    }

    @Test
    void allowsSuccessorAndWatermarkBeforeCompletionResponse() {
        AttemptHistory attempt = history.pushTask(history.enqueueTask(KEY, 10), 10, 1);
        TaskHistory successor = history.enqueueTask(KEY, 11);
        checker.getReceipts().recordCompletionSent(attempt);
        long sentNanos = history.readClock();
        history.sampleWatermarks("a", 11, 10);
        history.completeTask(history.pushTask(successor, 11, 1));
        checker.getReceipts().recordCompletionSent(attempt);
        checker.getReceipts().recordCompletionAccepted(attempt, history.readClock(), true);
        checker.getReceipts().recordCompletionAccepted(attempt, sentNanos, false);
        assertEquals(2, history.finishedCount);
    }

    @Test
    void allowsRedeliveryAfterExpiryAndRejectedLateCompletion() {
        TaskHistory task = history.enqueueTask(KEY, 10);
        AttemptHistory expiredAttempt = history.pushTask(task, 10, 1);
        history.advanceMillis(LEASE_MILLIS);
        AttemptHistory attempt = history.pushTask(task, 10, 3);
        checker.getReceipts().recordCompletionSent(expiredAttempt);
        history.completeTask(attempt);
        checker.getReceipts().recordCompletionRejected(expiredAttempt);
        assertEquals(1, history.dispatches.size());
    }

    @Test
    void allowsCompletionOfExpiredLeaseThatWasNotSuperseded() {
        AttemptHistory attempt = history.pushTask(history.enqueueTask(KEY, 10), 10, 1);
        history.advanceMillis(10 * LEASE_MILLIS);
        history.completeTask(attempt);
    }

    @Test
    void allowsRedeliveryAfterCompletionWithUnknownOutcome() {
        TaskHistory task = history.enqueueTask(KEY, 10);
        checker.getReceipts().recordCompletionSent(history.pushTask(task, 10, 1));
        assertFalse(checker.hasOpenTasks());
        history.advanceMillis(LEASE_MILLIS);
        AttemptHistory attempt = history.pushTask(task, 10, 2);
        assertTrue(checker.hasOpenTasks());
        history.completeTask(attempt);
    }

    @Test
    void allowsRedeliveryBeforeReleaseResponse() {
        TaskHistory task = history.enqueueTask(KEY, 10);
        AttemptHistory attempt = history.pushTask(task, 10, 1);
        checker.getReceipts().recordReturnSent(attempt, 0);
        long sentNanos = history.readClock();
        history.completeTask(history.pushTask(task, 10, 2));
        checker.getReceipts().recordReturnAccepted(attempt, sentNanos);
    }

    @Test
    void allowsPushDelayedBeyondCompletionOfLaterAttempt() {
        TaskHistory task = history.enqueueTask(KEY, 10);
        long leaseStartNanos = history.readClock();
        history.advanceMillis(LEASE_MILLIS);
        history.completeTask(history.pushTask(task, 10, 2));
        history.completeTask(history.pushTask(history.enqueueTask(KEY, 11), 11, 1));
        AttemptHistory staleAttempt = history.receiveTask(task, 10, 1, 100, true, leaseStartNanos);
        checker.getReceipts().recordCompletionSent(staleAttempt);
        checker.getReceipts().recordCompletionRejected(staleAttempt);
        assertEquals(2, history.dispatches.size());
    }

    @Test
    void allowsClaimThatOvertakesItsPush() {
        TaskHistory task = history.enqueueTask(KEY, 10);
        long leaseStartNanos = history.readClock();
        history.receiveTask(task, 10, 1, 100, false, history.readClock());
        history.completeTask(history.receiveTask(task, 10, 1, 100, false, history.readClock()));
        AttemptHistory repeat = history.receiveTask(task, 10, 1, 100, true, leaseStartNanos);
        checker.getReceipts().recordCompletionSent(repeat);
        checker.getReceipts().recordCompletionAccepted(repeat, history.readClock(), true);
    }

    @Test
    void allowsFailedEnqueueToCommitAfterLaterCallOrNever() {
        TaskHistory lateTask = history.callEnqueue(KEY);
        checker.recordEnqueueFailed(lateTask, true);
        checker.recordEnqueueFailed(history.callEnqueue(KEY), true);
        checker.recordEnqueueFailed(history.callEnqueue(KEY), false);
        history.completeTask(history.pushTask(history.enqueueTask(KEY, 10), 10, 1));
        history.completeTask(history.pushTask(lateTask, 11, 1));
        history.sampleWatermarks("a", 11, 11);
        assertEquals(0, checker.finishHistory());
    }

    @Test
    void allowsUnkeyedTasksInAnyOrder() {
        TaskHistory first = history.enqueueTask(TaskDescription.NO_KEY, 10);
        history.pushTask(history.enqueueTask(TaskDescription.NO_KEY, 11), 11, 1);
        history.pushTask(first, 10, 1);
    }

    @Test
    void allowsWatermarkResponsesOutOfOrder() {
        var earlyRequest = checker.getReads().recordWatermarksRequested(0);
        history.sampleWatermarks("b", 20, 20);
        checker.getReads().recordWatermarks(earlyRequest, ScriptedHistory.createQueue("a", 10, 5));
    }

    @Test
    void allowsCompletionWithReceiptExchangedAfterTakeover() {
        AttemptHistory attempt = history.pushTask(history.enqueueTask(KEY, 10), 10, 1);
        history.sampleWatermarks("a", 10, 0);
        history.sampleWatermarks("b", 10, 0);
        checker.getReceipts().recordExtensionAccepted(attempt, history.readClock(), LEASE_MILLIS);
        history.completeTask(attempt);
    }

    @Test
    void reportsTaskThatItsQueueStillHoldsAsBacklog() {
        history.enqueueTask(KEY, 10);
        history.sampleWatermarks("a", 10, 9);
        assertEquals(1, checker.finishHistory());
        assertEquals(1, checker.describeBacklog(5).size());
    }

    @Test
    void countsHandOutOfForgottenTaskAsUnverified() {
        TaskHistory oldest = history.enqueueTask(KEY, 1);
        history.completeTask(history.pushTask(oldest, 1, 2));
        for (int taskId = 2; taskId <= ScriptedHistory.FINISHED_TASK_CAPACITY + 1; taskId++) {
            history.completeTask(history.pushTask(history.enqueueTask(KEY, taskId), taskId, 1));
        }
        history.pushTask(oldest, 1, 1);
        assertEquals(1, checker.getUnverifiedHandOutCount());
    }
}
