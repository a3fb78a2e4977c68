package io.fenceq.verification.load;

import io.fenceq.protocol.v1.Problem;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.verification.history.AttemptHistory;
import io.fenceq.verification.history.ReceiptChecker;
import io.fenceq.verification.report.Counter;

/** Translates the requests that carry a receipt, and their responses, into events of the history. */
final class ReceiptRecorder {
    private final RunContext context;
    private final ReceiptChecker checker;
    private final RunStatistics statistics;

    ReceiptRecorder(RunContext context) {
        this.context = context;
        this.checker = context.checker().getReceipts();
        this.statistics = context.statistics();
    }

    /** Call before {@code request} is sent. */
    void recordRequest(AttemptHistory attempt, Request request) {
        switch (request.getOperationCase()) {
            case COMPLETE_TASK -> checker.recordCompletionSent(attempt);
            case FAIL_TASK ->
                checker.recordReturnSent(attempt, request.getFailTask().getRetryDelayMillis());
            case RELEASE_TASK ->
                checker.recordReturnSent(attempt, request.getReleaseTask().getDelayMillis());
            default -> {}
        }
    }

    /** Returns true if {@code response} is the final answer to the attempt's outcome. */
    boolean recordResponse(AttemptHistory attempt, Request request, Response response, long sentNanos) {
        switch (response.getResultCase()) {
            case COMPLETE_TASK -> {
                statistics.recordCompletion(sentNanos);
                checker.recordCompletionAccepted(
                        attempt, sentNanos, response.getCompleteTask().getDuplicate());
            }
            case FAIL_TASK, RELEASE_TASK -> checker.recordReturnAccepted(attempt, sentNanos);
            case EXTEND_LEASE -> {
                checker.recordExtensionAccepted(
                        attempt, sentNanos, response.getExtendLease().getLeaseMillis());
                return false;
            }
            default -> {
                return recordProblem(attempt, request, response.getProblem());
            }
        }
        return true;
    }

    private boolean recordProblem(AttemptHistory attempt, Request request, Problem problem) {
        switch (problem.getCode()) {
            case STALE_ATTEMPT -> {
                statistics.incrementCounter(Counter.STALE_ATTEMPT);
                if (request.hasCompleteTask()) {
                    checker.recordCompletionRejected(attempt);
                }
                return !request.hasExtendLease();
            }
            case STALE_EPOCH -> statistics.incrementCounter(Counter.STALE_EPOCH);
            default ->
                context.checkRetryable(problem, request.getOperationCase().name());
        }
        return false;
    }
}
