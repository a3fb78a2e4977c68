package io.fenceq.client;

import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Problem;

/**
 * An enqueue was rejected because an earlier one with its ordering key failed. Repeat the failed and the rejected
 * calls in their order, or call {@link FenceqClient#resumeOrderingKey}.
 */
public final class OrderingKeySuspendedException extends FenceqException {
    private static final long serialVersionUID = 1;

    OrderingKeySuspendedException(String detail, boolean mayBeApplied) {
        super(Problem.newBuilder()
                .setCode(mayBeApplied ? ErrorCode.OUTCOME_UNKNOWN : ErrorCode.UNAVAILABLE)
                .setDetail(detail)
                .build());
    }
}
