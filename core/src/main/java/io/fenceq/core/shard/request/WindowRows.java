package io.fenceq.core.shard.request;

import com.google.protobuf.ByteString;
import io.fenceq.core.format.RowDigest;
import io.fenceq.core.shard.RequestOperation;
import io.fenceq.core.shard.filter.AncestorFilter;
import io.fenceq.core.shard.row.DeduplicationRow;
import io.fenceq.core.shard.row.TaskRow;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The rows that can have the window of one deduplication ID for one task.
 *
 * <p>An ID has one row in each partition. In a split group, a window covers only its own ordering key. A key that finds the ID's
 * row taken by another key then uses a row of its own, and the ID's row records for how long such rows exist.
 */
final class WindowRows {
    final DeduplicationRow idRow;

    private final RequestOperation operation;
    private final long queueId;
    private final String deduplicationId;
    private final ByteString keyRow;
    private final boolean isGroupSplit;
    private @Nullable DeduplicationRow keyWindow;

    /** Requires the ID's row. {@code keyRow} is empty for a task without an ordering key. */
    WindowRows(
            RequestOperation operation, long queueId, String deduplicationId, ByteString keyRow, boolean isGroupSplit) {
        this.operation = operation;
        this.queueId = queueId;
        this.deduplicationId = deduplicationId;
        this.keyRow = keyRow;
        this.isGroupSplit = isGroupSplit;
        idRow = operation.requireDeduplication(
                operation.shard.resources.rowKeys.forDeduplication(queueId, deduplicationId));
    }

    /** Requires the rows that the loaded ones refer to. The other methods need an operation that is not waiting afterwards. */
    void requireReferencedRows(PurgedWindows purgedWindows) {
        if (idRow.isWindowOpen() && coversTask()) purgedWindows.requireRows(idRow);
        if (keyWindow == null && (idRow.hasKeyWindows() || (idRow.isWindowOpen() && !coversTask()))) {
            keyWindow = operation.requireDeduplication(
                    operation.shard.resources.rowKeys.forKeyDeduplication(queueId, keyRow, deduplicationId));
        }
        if (keyWindow != null && keyWindow.isWindowOpen()) purgedWindows.requireRows(keyWindow);
    }

    /** Returns the row that covers the task and satisfies {@code isOpen}, or null. */
    @Nullable
    DeduplicationRow findWindow(Predicate<DeduplicationRow> isOpen) {
        if (coversTask() && isOpen.test(idRow)) return idRow;
        return keyWindow != null && isOpen.test(keyWindow) ? keyWindow : null;
    }

    void openWindow(TaskRow task, long windowMillis) {
        if (keyWindow == null) {
            idRow.openWindow(task, windowMillis);
        } else {
            keyWindow.openWindow(task, windowMillis);
            idRow.recordKeyWindow(keyWindow);
        }
    }

    boolean mayExistIn(AncestorFilter ancestor) {
        return ancestor.mayHaveTask(RowDigest.fromRowKey(idRow.getKey()));
    }

    /** A window of release 0.4.0 names no ordering key, and so covers all. */
    private boolean coversTask() {
        return !isGroupSplit
                || !idRow.record.hasKeyRow()
                || idRow.record.getKeyRow().equals(keyRow);
    }
}
