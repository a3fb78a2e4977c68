package io.fenceq.core.shard.partition;

import static io.fenceq.core.common.Context.SECOND;

import org.jspecify.annotations.Nullable;

/** The highest failure count among the tasks of one partition that recently failed and were to be retried. */
final class RecentFailures {
    /** Several times the default limit on the backoff, so that a task that keeps failing is reported without gaps. */
    static final long FAILURE_REPORT_PERIOD_NANOS = 300 * SECOND;

    private int maxFailureCount;
    private long expiryNanos;

    static int getMaxFailureCount(@Nullable RecentFailures failures, long nowNanos) {
        return failures != null && nowNanos < failures.expiryNanos ? failures.maxFailureCount : 0;
    }

    void recordFailure(int failureCount, long nowNanos) {
        if (failureCount < getMaxFailureCount(this, nowNanos)) return;
        maxFailureCount = failureCount;
        expiryNanos = nowNanos + FAILURE_REPORT_PERIOD_NANOS;
    }
}
