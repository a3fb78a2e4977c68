package io.fenceq.core.shard.partition;

import static io.fenceq.core.common.Context.MILLISECOND;

import io.fenceq.core.lease.Tenure;
import io.fenceq.core.proto.FailureReport;
import io.fenceq.core.proto.PartitionRecord;
import io.fenceq.protocol.wire.FieldWriter;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The tasks of one queue whose backoff can outlast {@link RecentFailures}, as far as they have the highest failure counts.
 * Immutable, and read only for monitoring.
 */
final class LongBackoffs {
    static final LongBackoffs EMPTY = new LongBackoffs(List.of());

    private static final long MAX_SHORT_BACKOFF_MILLIS = 60_000;
    private static final int MAX_ENTRIES = 8;

    private record Entry(int shardId, long taskId, int failureCount, long expiryNanos) {}

    private final List<Entry> entries;

    private LongBackoffs(List<Entry> entries) {
        this.entries = entries;
    }

    static LongBackoffs decode(PartitionRecord record, Tenure tenure) {
        if (record.getLongBackoffsCount() == 0) return EMPTY;
        return new LongBackoffs(record.getLongBackoffsList().stream()
                .map(report -> new Entry(
                        tenure.getShard(),
                        report.getTaskId(),
                        report.getFailureCount(),
                        tenure.toBrokerNanos(report.getExpiryMillis())))
                .toList());
    }

    /** All entries must be of the shard of {@code tenure}. */
    void writeTo(FieldWriter record, Tenure tenure, long nowNanos) {
        for (Entry entry : entries) {
            if (nowNanos >= entry.expiryNanos) continue;
            record.writeMessage(
                    PartitionRecord.LONG_BACKOFFS_FIELD_NUMBER,
                    FailureReport.newBuilder()
                            .setTaskId(entry.taskId)
                            .setFailureCount(entry.failureCount)
                            .setExpiryMillis(tenure.toShardTimeMillis(entry.expiryNanos))
                            .build());
        }
    }

    int getMaxFailureCount(long nowNanos) {
        int maxFailureCount = 0;
        for (Entry entry : entries) {
            if (nowNanos < entry.expiryNanos) maxFailureCount = Math.max(maxFailureCount, entry.failureCount);
        }
        return maxFailureCount;
    }

    LongBackoffs withFailure(int shardId, long taskId, int failureCount, long backoffMillis, long nowNanos) {
        LongBackoffs others = withoutTask(taskId);
        if (backoffMillis <= MAX_SHORT_BACKOFF_MILLIS) return others;
        long expiryNanos = nowNanos + backoffMillis * MILLISECOND + RecentFailures.FAILURE_REPORT_PERIOD_NANOS;
        return new LongBackoffs(List.of(new Entry(shardId, taskId, failureCount, expiryNanos)))
                .mergeEntries(others, nowNanos);
    }

    /** All entries must be of the task's shard, because task IDs recur across shards. */
    LongBackoffs withoutTask(long taskId) {
        return entries.isEmpty() ? this : filterEntries(entry -> entry.taskId != taskId);
    }

    LongBackoffs withoutShard(int shardId) {
        return filterEntries(entry -> entry.shardId != shardId);
    }

    LongBackoffs mergeEntries(LongBackoffs other, long nowNanos) {
        if (other.entries.isEmpty()) return this;
        return new LongBackoffs(Stream.concat(entries.stream(), other.entries.stream())
                .filter(entry -> nowNanos < entry.expiryNanos)
                .sorted(Comparator.comparingInt(Entry::failureCount).reversed())
                .limit(MAX_ENTRIES)
                .toList());
    }

    private LongBackoffs filterEntries(Predicate<Entry> isKept) {
        return entries.isEmpty()
                ? EMPTY
                : new LongBackoffs(entries.stream().filter(isKept).toList());
    }
}
