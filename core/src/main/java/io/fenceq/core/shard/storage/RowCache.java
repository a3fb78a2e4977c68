package io.fenceq.core.shard.storage;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.fenceq.core.environment.PreloadBatch;
import io.fenceq.core.environment.Preloadable;
import io.fenceq.core.environment.Preloader;
import io.fenceq.core.format.RowDigest;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.lease.Tenure;
import io.fenceq.store.Mutations;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows of one shard that are in memory. {@link Row} states the invariant that keeps them consistent. */
public final class RowCache implements Preloadable {
    private static final int EXPECTED_ROW_BYTES = 128;
    private static final int MIN_CHANGED_ROW_CAPACITY = 10;

    /** Rows that each have one pin until their commit is released. */
    private final class WrittenRows implements Tenure.CommitCallback {
        final List<Row> rows;

        WrittenRows(int expectedCount) {
            rows = new ArrayList<>(expectedCount);
        }

        @Override
        public void onCommitted() {
            if (equals(lastWrittenRows)) lastWrittenRows = null;
            for (int index = 0; index < rows.size(); index++) {
                if (index > 0) Preloader.preloadChunk(rows, index);
                unpin(rows.get(index));
            }
        }

        @Override
        public int preloadMemory() {
            return rows.size() + (isClosed ? 1 : 0);
        }

        @Override
        public void addChildren(List<Preloadable> children) {
            Preloader.addFirstChunk(rows, children);
        }
    }

    private final ShardStorage storage;
    private final CacheBudget budget;
    private final RowTable tasks;
    private final RowTable orderingKeys;
    /** The rows of all other tables. */
    private final Map<ByteString, Row> rowsByKey = new HashMap<>();

    private final List<Row> uncountedRows = new ArrayList<>();
    /** Null until the open batch changes a row, so that the list is in the processor's cache. */
    private @Nullable List<Row> changedRows;

    /** That of the latest sealed batch that changed a row. */
    private int lastChangedRowCount;

    /** Those of the latest sealed batch that changed a row, until that is released. */
    private @Nullable WrittenRows lastWrittenRows;

    private boolean isClosed;

    RowCache(ShardStorage storage, CacheBudget budget) {
        this.storage = storage;
        this.budget = budget;
        tasks = new RowTable(storage.tenure.getOwnerId());
        orderingKeys = new RowTable(storage.tenure.getOwnerId());
    }

    /** Returns the row, pinned for the caller. Starts to read it if it is not in memory. */
    @SuppressWarnings("unchecked") // A key's table determines the type of its row.
    public <R extends Row> R acquireRow(ByteString key, BiFunction<ShardStorage, ByteString, R> factory) {
        Row row = rowsByKey.get(key);
        if (row == null) {
            row = factory.apply(storage, key);
            rowsByKey.put(key, row);
            loadRow(row, EXPECTED_ROW_BYTES);
        }
        pin(row);
        return (R) row;
    }

    /** Like {@link #acquireRow(ByteString, BiFunction)}, for {@link RowKeys#TASK} or {@link RowKeys#KEY}. */
    @SuppressWarnings("unchecked") // A table determines the type of its rows.
    public <R extends DigestRow> R acquireRow(
            byte table, RowDigest digest, int expectedKibibytes, BiFunction<ShardStorage, RowDigest, R> factory) {
        DigestRow row = getTable(table).find(digest);
        if (row == null) {
            row = factory.apply(storage, digest);
            getTable(table).add(row);
            loadRow(row, EXPECTED_ROW_BYTES + (expectedKibibytes << 10));
        }
        pin(row);
        return (R) row;
    }

    /** Like {@link #acquireRow(byte, RowDigest, int, BiFunction)}, but it reads no row that the shard's filters exclude. */
    @SuppressWarnings("unchecked") // A table determines the type of its rows.
    public <R extends DigestRow> R acquireFilteredRow(
            byte table, RowDigest digest, BiFunction<ShardStorage, RowDigest, R> factory) {
        DigestRow row = getTable(table).find(digest);
        if (row == null) {
            if (!storage.filters.isAbsent(table, digest)) return acquireRow(table, digest, 0, factory);
            row = factory.apply(storage, digest);
            addLoadedRow(row);
        }
        pin(row);
        return (R) row;
    }

    /** Returns null if the row is not in memory. It neither reads nor pins the row. */
    public @Nullable Row findRow(byte table, RowDigest digest) {
        return getTable(table).find(digest);
    }

    @Override
    public int preloadMemory() {
        return uncountedRows.size() + (changedRows == null ? 0 : changedRows.size());
    }

    @Override
    public void addChildren(List<Preloadable> children) {
        if (changedRows != null) Preloader.addFirstChunk(changedRows, children);
    }

    /** Adds the memory with which {@link #findRow} begins to {@code batch}. */
    public void preloadSlot(byte table, RowDigest digest, PreloadBatch batch) {
        getTable(table).preloadSlot(digest.low(), batch);
    }

    int preloadSlot(DigestRow row) {
        return getTable(row.getTable()).preloadSlot(row.digestLow);
    }

    /** Adds a row that is not in memory, and whose stored state is known without a read. The caller pins it at once. */
    public void addLoadedRow(DigestRow row) {
        row.markLoaded();
        getTable(row.getTable()).add(row);
    }

    /** Returns a row that the running operation has required. */
    public Row getLoadedRow(byte table, RowDigest digest) {
        Row row = findRow(table, digest);
        checkState(
                row != null && row.isLoaded() && row.pinCount > 0,
                "the row of digest=%s was used without being required",
                digest);
        return row;
    }

    /** Returns the digests of the tasks and ordering keys that are in memory and exist. */
    List<RowDigest> listExistingRows() {
        return Stream.concat(tasks.listRows().stream(), orderingKeys.listRows().stream())
                .filter(row -> row.isLoaded() && row.exists())
                .map(row -> row.digest)
                .toList();
    }

    private RowTable getTable(byte table) {
        return table == RowKeys.TASK ? tasks : orderingKeys;
    }

    public void pin(Row row) {
        if (row.pinCount++ == 0) budget.remove(row);
    }

    public void unpin(Row row) {
        checkState(row.pinCount > 0, "unpinning a row with pinCount=%s", row.pinCount);
        row.pinCount--;
        if (isClosed) return;
        if (row.pinCount == 1 && row.cancelLoad != null) {
            // Only its read pins the row.
            row.cancelLoad.run();
            evict(row);
        } else if (row.pinCount == 0 && row.writeSequence > storage.tenure.getReleasedSequence()) {
            row.pinCount++;
            requireNonNull(lastWrittenRows).rows.add(row);
        } else if (row.pinCount == 0) {
            if (row.isCacheable()) budget.add(row);
            else evict(row);
        }
    }

    public void evict(Row row) {
        budget.remove(row);
        if (row instanceof DigestRow digestRow) getTable(digestRow.getTable()).remove(digestRow);
        else rowsByKey.remove(row.getKey());
        row.onEvicted();
    }

    void markChanged(Row row) {
        if (!row.isUncounted) uncountedRows.add(row);
        row.isUncounted = true;
        if (row.writeSequence == storage.tenure.getOpenSequence()) return;
        row.writeSequence = storage.tenure.getOpenSequence();
        row.countedBytes = 0;
        pin(row);
        if (changedRows == null) changedRows = new ArrayList<>(Math.max(MIN_CHANGED_ROW_CAPACITY, lastChangedRowCount));
        changedRows.add(row);
        storage.tenure.requestCommit(EXPECTED_ROW_BYTES);
    }

    /** Returns by how much the changed rows have grown since the last call. Call it between two atomic changes. */
    public int countAddedBytes() {
        int addedBytes = 0;
        for (int index = 0; index < uncountedRows.size(); index++) {
            Row row = uncountedRows.get(index);
            row.isUncounted = false;
            addedBytes -= row.countedBytes;
            row.countedBytes = row.countVariableBytes();
            addedBytes += row.countedBytes;
        }
        uncountedRows.clear();
        return addedBytes;
    }

    public void encodeChanges(Mutations.Builder mutations) {
        for (Row row : uncountedRows) row.isUncounted = false;
        uncountedRows.clear();
        if (changedRows == null) return;
        lastChangedRowCount = changedRows.size();
        lastWrittenRows = new WrittenRows(lastChangedRowCount);
        storage.tenure.setRelease(lastWrittenRows);
        List<Row> pinnedRows = lastWrittenRows.rows;
        // The encoding of its tasks decides whether an ordering key needs a row.
        encodeRows(changedRows, /* selectsKeys= */ false, mutations, pinnedRows);
        encodeRows(changedRows, /* selectsKeys= */ true, mutations, pinnedRows);
        changedRows = null;
    }

    private static void encodeRows(
            List<Row> rows, boolean selectsKeys, Mutations.Builder mutations, List<Row> pinnedRows) {
        for (int index = 0; index < rows.size(); index++) {
            Row row = rows.get(index);
            if ((row instanceof DigestRow keyed && keyed.getTable() == RowKeys.KEY) != selectsKeys) continue;
            row.encodeChanges(mutations);
            // A leased task and its key mostly stay pinned beyond the commit, which then need not visit them.
            if (row.pinCount > 1 && row instanceof DigestRow) row.pinCount--;
            else pinnedRows.add(row);
        }
    }

    /** Releases the memory of all rows. Decided changes are still encoded. */
    public void close() {
        isClosed = true;
        for (Row row : Iterables.concat(List.copyOf(rowsByKey.values()), tasks.listRows(), orderingKeys.listRows()))
            evict(row);
    }

    /** Resumes the operations that wait for {@code row}, and releases the pin of its read. */
    public void finishLoad(Row row) {
        row.markLoaded();
        unpin(row);
    }

    private void loadRow(Row row, int expectedBytes) {
        pin(row);
        row.cancelLoad = storage.reader.readRow(row.encodeKey(), expectedBytes, row);
    }
}
