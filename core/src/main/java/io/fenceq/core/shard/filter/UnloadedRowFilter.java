package io.fenceq.core.shard.filter;

import com.google.protobuf.ByteString;
import io.fenceq.core.environment.Preloadable;
import io.fenceq.core.format.IndexEntry;
import io.fenceq.core.format.RowDigest;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.format.TaskRecords;
import io.fenceq.core.lease.ShardReader;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.store.ReadResult;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A filter of one shard's ordering keys and unretired tasks whose rows are only in the store. It is empty while the shard has
 * no backlog. Rows enter it when they leave memory, and it forgets them only by being loaded again.
 *
 * <p>Invariant: in the state COMPLETE, each such row is in the filter or loaded in memory. A load finds the tasks in the
 * indexes of their states, and an ordering key through its current task or the index of paused keys. A row that moves
 * between indexes during the load has been in memory, and is added at its change or eviction.
 */
final class UnloadedRowFilter implements Preloadable {
    private static final int BYTES_PER_ROW = 2;
    private static final int GROWTH_FACTOR = 4;
    /** A load reads an index row and the row of each task. */
    private static final int READS_PER_TASK = 2;

    /** A summary is one row, which each owner of a later partition reads. */
    private static final int MAX_SUMMARY_BYTES = 1 << 20;

    /** Each false positive of a summary costs three further requests. */
    private static final int SUMMARY_BYTES_PER_ROW = 4;

    private enum State {
        UNLOADED,
        LOADING,
        /** The budget ended a load, which has yet to finish its pending reads. */
        ABORTING,
        COMPLETE
    }

    private final FilterLoader loader;
    private final KeyFilters.ShardRows rows;
    /** Each level is larger than the one before, and only the last takes further rows. */
    private final List<BloomFilter> levels = new ArrayList<>();

    private State state = State.UNLOADED;
    /** The reads of absent rows since the last load that a new filter would have avoided. */
    private long wastedReadCount;

    private long nextCheckReadCount;
    /** The tasks from this ID on have been in memory since the load began. */
    private long loadTaskIdLimit;

    private int pendingReadCount;

    UnloadedRowFilter(FilterLoader loader, KeyFilters.ShardRows rows) {
        this.loader = loader;
        this.rows = rows;
        nextCheckReadCount = loader.getMinWastedReadCount();
    }

    @Override
    public int preloadMemory() {
        return levels.size();
    }

    boolean mayContain(RowDigest digest) {
        if (wastedReadCount >= nextCheckReadCount) loadIfProfitable();
        return state != State.COMPLETE || hasDigest(digest);
    }

    void recordAbsentRow(RowDigest digest) {
        if (state == State.UNLOADED || (state == State.COMPLETE && hasDigest(digest))) wastedReadCount++;
    }

    void addRow(RowDigest digest) {
        if ((state != State.LOADING && state != State.COMPLETE) || hasDigest(digest)) return;
        BloomFilter level = levels.isEmpty() ? null : levels.get(levels.size() - 1);
        if (level == null || level.getHashCount() * BYTES_PER_ROW >= level.getByteCount()) level = addLevel(level);
        if (level != null) level.addHash(digest.low());
    }

    /** A lease changes a task's index without the row of its ordering key. */
    void recordTaskChange(RowDigest orderingKey) {
        if (state == State.LOADING) addUnlessLoaded(RowKeys.KEY, orderingKey);
    }

    /** Returns encoded filters that have the rows in memory too, or null. */
    @Nullable
    List<ByteString> summarizeRows() {
        long freeBytes = MAX_SUMMARY_BYTES
                - levels.stream().mapToLong(BloomFilter::getByteCount).sum();
        if (state != State.COMPLETE || freeBytes < Long.BYTES) return null;
        List<RowDigest> digests = rows.listExistingRows();
        BloomFilter loadedRows = BloomFilter.createAllocated(
                Math.min(freeBytes, Long.BYTES + (long) SUMMARY_BYTES_PER_ROW * digests.size()));
        for (RowDigest digest : digests) loadedRows.addHash(digest.low());
        return Stream.concat(Stream.of(loadedRows), levels.stream())
                .map(BloomFilter::encodeWords)
                .toList();
    }

    void close() {
        clearLevels(State.ABORTING);
    }

    private boolean hasDigest(RowDigest digest) {
        for (int index = 0; index < levels.size(); index++) {
            if (levels.get(index).mayContain(digest.low())) return true;
        }
        return false;
    }

    /** Returns null, and gives the filter up, if the budget has no room. */
    private @Nullable BloomFilter addLevel(@Nullable BloomFilter last) {
        long byteCount = last == null
                ? (long) Long.BYTES * loader.context().options.maxPageRows()
                : GROWTH_FACTOR * last.getByteCount();
        if (byteCount > loader.budget().getAvailableBytes()) {
            clearLevels(state == State.LOADING ? State.ABORTING : State.UNLOADED);
            return null;
        }
        BloomFilter level = loader.budget().createFilter(byteCount);
        boolean isAllocated = false;
        while (!isAllocated) isAllocated = level.allocateChunk();
        levels.add(level);
        return level;
    }

    private void clearLevels(State nextState) {
        levels.forEach(loader.budget()::releaseFilter);
        levels.clear();
        state = nextState;
    }

    private void addUnlessLoaded(byte table, RowDigest digest) {
        if (!rows.isLoaded(table, digest)) addRow(digest);
    }

    /** Loads once the wasted reads have cost as much as the load will, so that a large backlog is not read for few enqueues. */
    private void loadIfProfitable() {
        if (wastedReadCount < READS_PER_TASK * rows.countUnretiredTasks()) {
            // Counting the tasks visits every partition.
            nextCheckReadCount = wastedReadCount + wastedReadCount / 8 + loader.getMinWastedReadCount();
            return;
        }
        wastedReadCount = 0;
        nextCheckReadCount = loader.getMinWastedReadCount();
        clearLevels(State.LOADING);
        loadTaskIdLimit = loader.tenure().getTaskIdLimit();
        loader.runAfterCommit(() -> loader.scanTable(
                RowKeys.forTable(RowKeys.PAUSED_KEY),
                row -> addUnlessLoaded(RowKeys.KEY, RowDigest.fromRowKey(row.key(), 0)),
                () -> scanTasks(RowKeys.forTable(RowKeys.STATE_INDEX))));
    }

    /** {@code fromKey} is null after the last page. */
    private void scanTasks(byte @Nullable [] fromKey) {
        if (state == State.ABORTING) {
            state = State.UNLOADED;
        } else if (fromKey == null) {
            state = State.COMPLETE;
        } else {
            byte[] toKey = RowKeys.forTable(RowKeys.getStateTable(TaskState.SCHEDULED) + 1);
            loader.scanPage(fromKey, toKey, this::addTasks);
        }
    }

    private void addTasks(ReadResult.Rows page) {
        byte[] nextKey = getNextPageKey(page);
        for (ReadResult.Row row : page.rows()) {
            IndexEntry pointer = IndexEntry.parseEntry(row.value());
            if (pointer.taskId() >= loadTaskIdLimit) continue;
            addUnlessLoaded(RowKeys.TASK, pointer.taskRow());
            // A dead letter has left the order of its key, and a scheduled task has yet to join it.
            if (row.key()[0] < RowKeys.getStateTable(TaskState.DEAD_LETTERED)) readOrderingKey(pointer, nextKey);
        }
        if (pendingReadCount == 0) scanTasks(nextKey);
    }

    private void readOrderingKey(IndexEntry pointer, byte @Nullable [] nextKey) {
        pendingReadCount++;
        ShardReader.ValueCallback callback = value -> {
            // A task that has ended meanwhile may have no row, or no ordering key in it.
            var keyRow = value == null ? null : TaskRecords.parseRecord(value).getKeyRow();
            if (keyRow != null && !keyRow.isEmpty()) addUnlessLoaded(RowKeys.KEY, RowDigest.fromRowKey(keyRow));
            if (--pendingReadCount == 0) scanTasks(nextKey);
        };
        loader.reader().readRow(pointer.taskRow().toKeyBytes(RowKeys.TASK), pointer.recordKibibytes() << 10, callback);
    }

    /** Skips the new tasks of a queue, which could arrive faster than the scan proceeds. */
    private byte @Nullable [] getNextPageKey(ReadResult.Rows page) {
        byte[] nextKey = RowKeys.getNextPageKey(page);
        if (nextKey == null) return null;
        ByteBuffer input = ByteBuffer.wrap(nextKey);
        byte table = input.get();
        long queueId = input.getLong();
        return input.getLong() < loadTaskIdLimit ? nextKey : RowKeys.forPair(table, queueId + 1, 0);
    }
}
