package io.fenceq.core.shard.storage;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import io.fenceq.store.Mutations;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** The rows of one shard that are in memory. {@link Row} states the invariant that keeps them consistent. */
public final class RowCache {
    private static final int EXPECTED_ROW_BYTES = 128;

    private final ShardStorage storage;
    private final CacheBudget budget;
    private final Map<ByteString, Row> rowsByKey = new HashMap<>();
    private final List<Row> uncountedRows = new ArrayList<>();
    private List<Row> changedRows = new ArrayList<>();
    private boolean isClosed;

    RowCache(ShardStorage storage, CacheBudget budget) {
        this.storage = storage;
        this.budget = budget;
    }

    /** Returns the row, pinned for the caller. Starts to read it if it is not in memory. */
    @SuppressWarnings("unchecked") // A key's table determines the type of its row.
    public <R extends Row> R acquireRow(
            ByteString key, int expectedKibibytes, BiFunction<ShardStorage, ByteString, R> factory) {
        Row row = rowsByKey.get(key);
        if (row == null) {
            row = factory.apply(storage, key);
            rowsByKey.put(key, row);
            loadRow(row, EXPECTED_ROW_BYTES + (expectedKibibytes << 10));
        }
        pin(row);
        return (R) row;
    }

    /** Returns null if the row is not in memory. It neither reads nor pins the row. */
    public @Nullable Row findRow(ByteString key) {
        return rowsByKey.get(key);
    }

    /** Adds a row that is not in memory, and whose stored state is known without a read. The caller pins it at once. */
    public void addLoadedRow(Row row) {
        row.markLoaded();
        rowsByKey.put(row.key, row);
    }

    /** Returns a row that the running operation has required. */
    public <R extends Row> R getLoadedRow(ByteString key, Class<R> type) {
        Row row = rowsByKey.get(key);
        checkState(row != null && row.isLoaded() && row.pinCount > 0, "a %s was used without being required", type);
        return type.cast(row);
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
        } else if (row.pinCount == 0) {
            if (row.isCacheable()) budget.add(row);
            else evict(row);
        }
    }

    public void evict(Row row) {
        budget.remove(row);
        rowsByKey.remove(row.key);
        row.onEvicted();
    }

    void markChanged(Row row) {
        uncountedRows.add(row);
        if (row.writeSequence == storage.tenure.getOpenSequence()) return;
        row.writeSequence = storage.tenure.getOpenSequence();
        row.countedBytes = 0;
        pin(row);
        if (changedRows.isEmpty()) {
            List<Row> batchRows = changedRows;
            storage.tenure.afterCommit(() -> batchRows.forEach(this::unpin));
        }
        changedRows.add(row);
        storage.tenure.requestCommit(EXPECTED_ROW_BYTES);
    }

    /** Returns by how much the changed rows have grown since the last call. Call it between two atomic changes. */
    public int countAddedBytes() {
        int addedBytes = 0;
        for (int index = 0; index < uncountedRows.size(); index++) {
            Row row = uncountedRows.get(index);
            addedBytes -= row.countedBytes;
            row.countedBytes = row.countVariableBytes();
            addedBytes += row.countedBytes;
        }
        uncountedRows.clear();
        return addedBytes;
    }

    public void encodeChanges(Mutations.Builder mutations) {
        uncountedRows.clear();
        if (changedRows.isEmpty()) return;
        for (Row row : changedRows) row.encodeChanges(mutations);
        changedRows = new ArrayList<>();
    }

    /** Releases the memory of all rows. Decided changes are still encoded. */
    public void close() {
        isClosed = true;
        for (Row row : List.copyOf(rowsByKey.values())) evict(row);
    }

    /** Resumes the operations that wait for {@code row}, and releases the pin of its read. */
    public void finishLoad(Row row) {
        row.markLoaded();
        unpin(row);
    }

    private void loadRow(Row row, int expectedBytes) {
        pin(row);
        row.cancelLoad = storage.reader.readRow(row.key.toByteArray(), expectedBytes, value -> {
            if (value != null) row.decode(value);
            finishLoad(row);
        });
    }
}
