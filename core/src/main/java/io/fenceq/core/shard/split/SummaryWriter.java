package io.fenceq.core.shard.split;

import static io.fenceq.core.common.Context.MILLISECOND;

import com.google.protobuf.ByteString;
import io.fenceq.core.environment.Preloadable;
import io.fenceq.core.proto.KeySummary;
import io.fenceq.core.proto.StreamPosition;
import io.fenceq.core.shard.filter.AncestorFilter;
import io.fenceq.core.shard.filter.SummaryPacer;
import io.fenceq.core.shard.filter.SummarySchedule;
import io.fenceq.core.shard.storage.ShardStorage;
import io.fenceq.store.Mutations;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/** Writes a shard's {@link KeySummary}. The filters describe the whole shard, so all its splits share one row. */
final class SummaryWriter implements Preloadable {
    private static final long MIN_INTERVAL_NANOS = 200 * MILLISECOND;
    /** A partition that finds no summary sends requests here, and so causes the next. */
    private static final long RETENTION_MILLIS = Duration.ofHours(1).toMillis();

    // These bound the size of a commit. The requests of further groups visit this shard, and further splits get a later
    // log limit.
    private static final int MAX_GROUP_COUNT = 32_768;
    private static final int MAX_CHANGED_SPLITS = 1_024;

    private static final Comparator<StreamPosition> LOG_ORDER =
            Comparator.comparingLong(StreamPosition::getTenureEpoch).thenComparingInt(StreamPosition::getStreamNumber);

    private final ShardStorage storage;
    private final SummaryPacer pacer;
    private final SummarySchedule schedule = new SummarySchedule(MIN_INTERVAL_NANOS);
    private boolean isRequested;

    SummaryWriter(ShardStorage storage, SummaryPacer pacer) {
        this.storage = storage;
        this.pacer = pacer;
    }

    @Override
    public int preloadMemory() {
        return isRequested ? 1 : 0;
    }

    /** A further group can be covered. */
    void restartSchedule() {
        schedule.restart();
        requestSummaryIfDue();
    }

    void requestSummaryIfDue() {
        long nowNanos = storage.context.getNanos();
        if (isRequested || !schedule.isDue(nowNanos) || !pacer.hasCapacity(nowNanos)) return;
        isRequested = true;
        storage.tenure.requestCommit(0);
    }

    /** Adds the splits that get a log limit to {@code changedSplits}. */
    void encodeChanges(Mutations.Builder mutations, Collection<Split> splits, Set<Split> changedSplits) {
        if (!isRequested) return;
        isRequested = false;
        long nowNanos = storage.context.getNanos();
        if (!pacer.hasCapacity(nowNanos)) return;
        schedule.recordUse(nowNanos);
        List<Split> coveredSplits = splits.stream()
                .filter(split -> split.group.getHasFilteredKeys() && split.reservedPartitionCount > 0)
                .limit(MAX_GROUP_COUNT)
                .toList();
        List<ByteString> filters = coveredSplits.isEmpty() ? null : storage.filters.summarizeUnretiredRows();
        if (filters == null) return;
        long nowMillis = storage.tenure.getShardTimeMillis();
        var summary = KeySummary.newBuilder()
                .addAllFilters(filters)
                .setLogLimit(updateLogLimits(coveredSplits, changedSplits))
                .setShardTimeMillis(nowMillis)
                .setTaskIdFloor(storage.tenure.getTaskIdLimit());
        for (Split split : coveredSplits)
            summary.addGroupsBuilder()
                    .setGroupId(split.group.getGroupId())
                    .setPartitionCount(split.reservedPartitionCount);
        byte[] value = summary.build().toByteArray();
        pacer.recordBytes(nowNanos, value.length);
        mutations.put(AncestorFilter.createSummaryKey(), value, nowMillis + RETENTION_MILLIS);
    }

    /** Returns a log limit that holds for all of {@code splits}. */
    private StreamPosition updateLogLimits(List<Split> splits, Set<Split> changedSplits) {
        StreamPosition maxLimit = splits.stream().anyMatch(split -> split.logLimit == null)
                ? storage.filters.closeLogStreams()
                : StreamPosition.getDefaultInstance();
        for (Split split : splits) {
            if (split.logLimit != null) {
                if (LOG_ORDER.compare(split.logLimit, maxLimit) > 0) maxLimit = split.logLimit;
            } else if (changedSplits.size() < MAX_CHANGED_SPLITS) {
                split.logLimit = maxLimit;
                changedSplits.add(split);
            }
        }
        return maxLimit;
    }
}
