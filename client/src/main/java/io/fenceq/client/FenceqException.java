package io.fenceq.client;

import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Problem;

/** The final failure of a call, after any retries. */
public class FenceqException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final Problem problem;

    FenceqException(Problem problem) {
        super(problem.getCode() + ": " + problem.getDetail());
        this.problem = problem;
    }

    /** Reports {@code problem}, or an unknown outcome if an earlier try {@code mayBeApplied}. */
    static FenceqException create(Problem problem, boolean mayBeApplied) {
        if (!mayBeApplied || problem.getCode() == ErrorCode.OUTCOME_UNKNOWN) return new FenceqException(problem);
        return new FenceqException(Problems.create(
                ErrorCode.OUTCOME_UNKNOWN,
                "an earlier try may have been applied; the last failed with " + problem.getCode() + ": "
                        + problem.getDetail()));
    }

    public ErrorCode getCode() {
        return problem.getCode();
    }

    /** Returns whether the same call can succeed later. */
    public boolean isRetryable() {
        return problem.getRetryable();
    }

    /** Returns whether the call was, or may still be, applied. If false, it certainly was not. */
    public boolean isOutcomeUnknown() {
        return problem.getCode() == ErrorCode.OUTCOME_UNKNOWN;
    }

    /** Records nothing: the event loop's stack says nothing about the call, and an outage fails many calls at once. */
    @Override
    public synchronized Throwable fillInStackTrace() {
        return this;
    }

    /** Records the stack of the thread that waited for the call. */
    FenceqException attachCallerStack() {
        super.fillInStackTrace();
        return this;
    }
}
