package io.fenceq.core.shard.filter;

import com.google.protobuf.ByteString;
import io.fenceq.core.common.Context;
import io.fenceq.core.environment.PreloadBatch;
import io.fenceq.core.environment.Preloadable;
import io.fenceq.core.format.RowDigest;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.lease.ShardReader;
import io.fenceq.core.lease.Tenure;
import io.fenceq.core.metrics.CoreMetrics;
import io.fenceq.core.metrics.CoreMetrics.Counter;
import io.fenceq.core.proto.StreamPosition;
import io.fenceq.store.Mutations;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One tenure's filters of the rows of tasks and ordering keys. They start unloaded, load in the background once enqueues have
 * needed reads, and describe the tenure's decided state. A tenure that has been fenced may get a wrong answer, but can commit
 * nothing that depends on it.
 *
 * <p>They know only the rows of ordering groups with {@code GroupRecord.has_filtered_keys}.
 */
public final class KeyFilters implements Preloadable {
    /** What the filters ask of their shard. */
    public interface ShardRows {
        /** Returns whether the row is in memory, and is not waiting for its read. */
        boolean isLoaded(byte table, RowDigest digest);

        /** Returns the tasks and ordering keys that are in memory and exist. */
        List<RowDigest> listExistingRows();

        long countUnretiredTasks();
    }

    private final ShardReader reader;
    private final CoreMetrics metrics;
    private final boolean isEnabled;
    private final RetiredKeyFilter retiredKeys;
    private final UnloadedRowFilter unloadedRows;

    public KeyFilters(Context context, Tenure tenure, ShardReader reader, FilterBudget budget, ShardRows rows) {
        this.reader = reader;
        metrics = context.metrics;
        isEnabled = context.options.filterBytes() > 0;
        var loader = new FilterLoader(context, tenure, reader.getBackgroundReader(), budget);
        retiredKeys = new RetiredKeyFilter(loader);
        unloadedRows = new UnloadedRowFilter(loader, rows);
    }

    /** Returns true only if a read would find no row. The row is of {@link RowKeys#TASK} or {@link RowKeys#KEY}, and not in memory. */
    public boolean isAbsent(byte table, RowDigest digest) {
        if (!isEnabled) return false;
        // Both are asked, because a probe also starts a filter's load.
        boolean mayBeRetired = table == RowKeys.TASK && retiredKeys.mayContain(digest);
        if (unloadedRows.mayContain(digest) || mayBeRetired) {
            metrics.increment(Counter.FILTER_MISSES);
            return false;
        }
        reader.skipRead(digest.toKeyBytes(table));
        return true;
    }

    /** Preloads the log that {@link #recordRetiredTask} appends to. */
    @Override
    public int preloadMemory() {
        return retiredKeys.preloadMemory();
    }

    /** Reads the memory that {@link #isAbsent} and {@link #recordRetiredTask} need for a task, partly through {@code batch}. */
    public int preloadTask(RowDigest digest, PreloadBatch batch) {
        retiredKeys.preloadTask(digest, batch);
        return unloadedRows.preloadMemory() + (reader.isClosed() ? 1 : 0);
    }

    /** Call when the row of a completed or cancelled task, of a discarded task key or of a deduplication ID is encoded. */
    public void recordRetiredTask(RowDigest digest, long expiresAtMillis) {
        retiredKeys.addTask(digest, expiresAtMillis);
    }

    /** Call when the row of any other task is encoded. */
    public void recordUnretiredTask(@Nullable RowDigest orderingKey) {
        if (orderingKey != null) unloadedRows.recordTaskChange(orderingKey);
    }

    /** Call when the stored row of an ordering key or of an unretired task leaves memory. */
    public void recordEviction(RowDigest digest) {
        unloadedRows.addRow(digest);
    }

    /** Call when a read has found no row. */
    public void recordAbsentRow(RowDigest digest) {
        unloadedRows.recordAbsentRow(digest);
    }

    /** Call after the rows of the same commit have been encoded. */
    public void encodeChanges(Mutations.Builder mutations) {
        retiredKeys.encodeChanges(mutations);
    }

    /** Returns KeySummary.filters, or null if the filters lack rows or are too large. Call it after {@link #encodeChanges}. */
    public @Nullable List<ByteString> summarizeUnretiredRows() {
        return unloadedRows.summarizeRows();
    }

    /** Returns a position before which the log has all hashes so far and no longer changes. Call it after {@link #encodeChanges}. */
    public StreamPosition closeLogStreams() {
        return retiredKeys.closeStreams();
    }

    /** The shard's reader is closed. */
    public void close() {
        retiredKeys.close();
        unloadedRows.close();
    }
}
