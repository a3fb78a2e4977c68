package io.fenceq.core.shard.filter;

import static io.fenceq.core.common.Context.MILLISECOND;
import static io.fenceq.core.common.Context.SECOND;

import io.fenceq.core.common.Context;
import io.fenceq.core.common.Timers;
import io.fenceq.core.format.RowDigest;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.format.RowValues;
import io.fenceq.core.lease.ForeignShardReader;
import io.fenceq.core.proto.KeySummary;
import io.fenceq.store.ReadResult;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntMaps;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Shows, without a request, that an ancestor partition would pass an enqueue on and know nothing of it. It consists of the
 * ancestor's {@link KeySummary}, and of the streams of its {@link RetiredKeyLog} that the summary names. It covers all split
 * groups of the ancestor's shard, and the partitions of one owner share it.
 *
 * <p>A summary of any age is safe. An ancestor creates no row for a key that it did not have at the summary, so that key's rows were
 * all retired by then, or belong to tasks without an ordering key, which the summary lists. An old summary only sends more
 * requests to the ancestor, and those cause the next load.
 */
public final class AncestorFilter {
    private static final long MIN_LOAD_INTERVAL_NANOS = 100 * MILLISECOND;
    private static final long IDLE_TIMEOUT_NANOS = 600 * SECOND;
    /** About 200,000 hashes, for several milliseconds of the owner. The enqueues that go to the ancestor meanwhile slow each further round trip. */
    private static final int MAX_PAGE_SEGMENTS = 200;

    private static final int HEAP_BYTES_PER_GROUP = 48;

    private final Context context;
    private final ForeignShardReader reader;
    private final FilterBudget budget;
    private final SummaryPacer pacer;
    private final int shard;
    private final Timers.Timer idleTimer;
    private final SummarySchedule schedule = new SummarySchedule(MIN_LOAD_INTERVAL_NANOS);
    private final Long2IntMap requestedPartitionCountsByGroupId = new Long2IntOpenHashMap();
    private Long2IntMap partitionCountsByGroupId = Long2IntMaps.EMPTY_MAP;

    /** What {@link #summary} takes of the budget. */
    private long summaryBytes;

    private boolean isLoading;
    private boolean isUsed;

    /** Has no filters and no groups. */
    private KeySummary summary = KeySummary.getDefaultInstance();

    private List<BloomFilter> unretiredRows = List.of();
    /** Has the streams before the log limit of {@link #summary}. Null if all of them have expired. */
    private @Nullable BloomFilter retiredRows;

    AncestorFilter(Context context, ForeignShardReader reader, FilterBudget budget, SummaryPacer pacer, int shard) {
        this.context = context;
        this.reader = reader;
        this.budget = budget;
        this.shard = shard;
        this.pacer = pacer;
        idleTimer = context.timers.create(this::releaseIfIdle);
    }

    /** No group has the ID 0. */
    public static byte[] createSummaryKey() {
        return RowKeys.forGroup(RowKeys.KEY_SUMMARY, 0);
    }

    /** The other queries are meaningful only if this returns true. */
    public boolean coversPartition(long groupId, int partition) {
        isUsed = true;
        return partition < partitionCountsByGroupId.get(groupId);
    }

    public boolean mayHaveKey(RowDigest digest) {
        for (int index = 0; index < unretiredRows.size(); index++) {
            if (unretiredRows.get(index).mayContain(digest.low())) return true;
        }
        return false;
    }

    /** For the row of a task key, which may also have been discarded, or of a deduplication ID. */
    public boolean mayHaveTask(RowDigest digest) {
        return mayHaveKey(digest) || (retiredRows != null && retiredRows.mayContain(RetiredKeyLog.computeHash(digest)));
    }

    public long getTaskIdFloor() {
        return summary.getTaskIdFloor();
    }

    /** Call when a request must visit the ancestor, which a later summary might have excluded. */
    public void loadIfDue(long groupId, int partitionCount) {
        if (partitionCount > requestedPartitionCountsByGroupId.get(groupId)) {
            requestedPartitionCountsByGroupId.put(groupId, partitionCount);
            schedule.restart();
        }
        if (isLoading || !schedule.isDue(context.getNanos()) || !pacer.hasCapacity(context.getNanos())) return;
        isLoading = true;
        pacer.beginTransfer();
        reader.readRows(shard, List.of(createSummaryKey()), result -> {
            byte[] value = result.values().get(0);
            pacer.endTransfer(context.getNanos(), value == null ? 0 : value.length);
            KeySummary next = value == null ? null : RowValues.parseValue(KeySummary.parser(), value);
            if (next != null && budget.tryReserveBytes(estimateBytes(next))) listStreams(next);
            else endLoad();
        });
    }

    private void listStreams(KeySummary next) {
        List<ReadResult.Row> streams = new ArrayList<>();
        scanRange(
                RetiredKeyLog.createStartKey(RowKeys.RETIRED_COUNT, next.getShardTimeMillis()),
                RowKeys.forTable(RowKeys.RETIRED_COUNT + 1),
                context.options.maxPageRows(),
                row -> {
                    if (RetiredKeyLog.isBefore(row.key(), next.getLogLimit())) streams.add(row);
                },
                () -> loadStreams(next, streams));
    }

    /** Adds the new streams to the filter in use, unless that has become too small or too large. {@code streams} are their count rows. */
    private void loadStreams(KeySummary next, List<ReadResult.Row> streams) {
        long bitCount = streams.stream()
                        .mapToLong(stream -> RetiredKeyLog.parseHashCount(stream.value()))
                        .sum()
                * RetiredKeyFilter.PREFERRED_BITS_PER_KEY;
        long preferredBytes = bitCount / Byte.SIZE;
        BloomFilter current = retiredRows;
        long byteCount = Math.min(preferredBytes, budget.getAvailableBytes());
        if (streams.isEmpty()) {
            finishLoad(next, null);
        } else if (current != null
                && current.getByteCount() <= 2 * preferredBytes
                && 2 * current.getByteCount() >= byteCount) {
            addStreams(
                    next,
                    current,
                    streams.stream()
                            .filter(stream -> !RetiredKeyLog.isBefore(stream.key(), summary.getLogLimit()))
                            .iterator());
        } else if (byteCount
                >= Math.max(
                        Long.BYTES,
                        preferredBytes * RetiredKeyFilter.MIN_BITS_PER_KEY / RetiredKeyFilter.PREFERRED_BITS_PER_KEY)) {
            allocateChunks(next, budget.createFilter(byteCount), streams);
        } else {
            budget.releaseBytes(estimateBytes(next));
            endLoad();
        }
    }

    private void allocateChunks(KeySummary next, BloomFilter created, List<ReadResult.Row> streams) {
        if (created.allocateChunk()) addStreams(next, created, streams.iterator());
        else runStep(() -> allocateChunks(next, created, streams));
    }

    private void addStreams(KeySummary next, BloomFilter target, Iterator<ReadResult.Row> streams) {
        if (!streams.hasNext()) {
            finishLoad(next, target);
            return;
        }
        byte[] countKey = streams.next().key();
        scanRange(
                RetiredKeyLog.createHashesKey(countKey, 0),
                RetiredKeyLog.createHashesKey(countKey, Long.MAX_VALUE),
                MAX_PAGE_SEGMENTS,
                row -> RetiredKeyLog.addHashesOfRow(row.value(), target),
                () -> addStreams(next, target, streams));
    }

    private void finishLoad(KeySummary next, @Nullable BloomFilter nextRetiredRows) {
        replaceSummary(next, nextRetiredRows);
        idleTimer.scheduleWithin(IDLE_TIMEOUT_NANOS);
        endLoad();
    }

    private void replaceSummary(KeySummary next, @Nullable BloomFilter nextRetiredRows) {
        if (!Objects.equals(retiredRows, nextRetiredRows)) budget.releaseFilter(retiredRows);
        retiredRows = nextRetiredRows;
        unretiredRows =
                next.getFiltersList().stream().map(BloomFilter::decodeWords).toList();
        partitionCountsByGroupId = new Long2IntOpenHashMap(next.getGroupsCount());
        for (KeySummary.Coverage group : next.getGroupsList())
            partitionCountsByGroupId.put(group.getGroupId(), group.getPartitionCount());
        budget.releaseBytes(summaryBytes);
        summaryBytes = estimateBytes(next);
        summary = next.toBuilder().clearFilters().clearGroups().build();
    }

    private static long estimateBytes(KeySummary summary) {
        return summary.getSerializedSize() + (long) HEAP_BYTES_PER_GROUP * summary.getGroupsCount();
    }

    private void endLoad() {
        isLoading = false;
        schedule.recordUse(context.getNanos());
    }

    private void releaseIfIdle() {
        if (isUsed || isLoading) {
            isUsed = false;
            idleTimer.scheduleWithin(IDLE_TIMEOUT_NANOS);
        } else {
            replaceSummary(KeySummary.getDefaultInstance(), null);
            requestedPartitionCountsByGroupId.clear();
        }
    }

    private void scanRange(
            byte[] fromKey, byte[] toKey, int maxPageRows, Consumer<ReadResult.Row> visitor, Runnable onEnd) {
        runStep(() -> reader.scanRows(shard, fromKey, toKey, maxPageRows, page -> {
            page.rows().forEach(visitor);
            byte[] nextKey = RowKeys.getNextPageKey(page);
            if (nextKey == null) onEnd.run();
            else scanRange(nextKey, toKey, maxPageRows, visitor, onEnd);
        }));
    }

    private void runStep(Runnable step) {
        context.timers.create(step).scheduleBy(budget.reserveStep(context.getNanos()));
    }
}
