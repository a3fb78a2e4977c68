package io.fenceq.core.shard.partition;

import static io.fenceq.core.common.Context.SECOND;

import io.fenceq.core.lease.Tenure;
import io.fenceq.core.proto.FailureReport;
import io.fenceq.core.proto.PartitionRecord;
import io.fenceq.protocol.wire.FieldWriter;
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

    static @Nullable RecentFailures decode(PartitionRecord record, Tenure tenure) {
        if (!record.hasRecentFailure()) return null;
        var failures = new RecentFailures();
        failures.maxFailureCount = record.getRecentFailure().getFailureCount();
        failures.expiryNanos = tenure.toBrokerNanos(record.getRecentFailure().getExpiryMillis());
        return failures;
    }

    void writeTo(FieldWriter record, Tenure tenure, long nowNanos) {
        if (nowNanos >= expiryNanos) return;
        record.writeMessage(
                PartitionRecord.RECENT_FAILURE_FIELD_NUMBER,
                FailureReport.newBuilder()
                        .setFailureCount(maxFailureCount)
                        .setExpiryMillis(tenure.toShardTimeMillis(expiryNanos))
                        .build());
    }

    void recordFailure(int failureCount, long nowNanos) {
        if (failureCount < getMaxFailureCount(this, nowNanos)) return;
        maxFailureCount = failureCount;
        expiryNanos = nowNanos + FAILURE_REPORT_PERIOD_NANOS;
    }
}
