package io.fenceq.core.shard.request;

import io.fenceq.core.format.HistoryRows;
import io.fenceq.core.format.RowDigest;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.format.RowValues;
import io.fenceq.core.proto.HistoryRecord;
import io.fenceq.core.shard.RequestOperation;
import io.fenceq.core.shard.Shard;
import io.fenceq.core.shard.row.TaskRow;
import io.fenceq.store.ReadResult;
import java.util.Arrays;

/**
 * Decides whether a task has an ordering key. A completed or cancelled task does not retain its key, so the operation waits for a
 * search of that key's history, whose entry expires together with the task.
 */
final class OrderingKeyComparison {
    private static final int MAX_PAGE_ROWS = 16;

    private final RequestOperation operation;
    private final Shard shard;
    private final TaskRow task;
    private final RowDigest key;

    /** The end of the latest search's range, or empty. */
    private byte[] toKey = new byte[0];

    private boolean hasHistoryEntry;

    OrderingKeyComparison(RequestOperation operation, TaskRow task, RowDigest key) {
        this.operation = operation;
        this.task = task;
        this.key = key;
        shard = operation.shard;
    }

    /** Call before each use of {@link #isMatch}, once the task's row is loaded. */
    void requireHistoryEntry() {
        if (!needsHistoryEntry()) return;
        byte[] searchedToKey = toKey;
        toKey = HistoryRows.createKey(key, task.record.history.getLastTime(), task.record.taskId, 0xff);
        if (Arrays.equals(toKey, searchedToKey)) return;
        // The entry of a task without an ID is under a body ID, which the task has not retained.
        long maxTaskId = task.record.taskId == 0 ? Long.MAX_VALUE : task.record.taskId;
        byte[] fromKey = HistoryRows.createKey(key, task.record.history.getLastTime(), maxTaskId, 0);
        operation.beginWait();
        // A missing entry may be in a batch that is not committed yet.
        scanPage(fromKey, () -> shard.tenure.afterCommit(() -> scanPage(fromKey, operation::endWait)));
    }

    boolean isMatch() {
        return needsHistoryEntry() ? hasHistoryEntry : task.isRetired() || key.equals(task.record.keyRow);
    }

    /** A task that release 0.4.0 or an earlier one has finished names no queue, and may have no history entry. */
    private boolean needsHistoryEntry() {
        return task.exists() && task.isRetired() && task.record.retiredQueueId != 0;
    }

    private void scanPage(byte[] fromKey, Runnable onAbsent) {
        shard.reader.scanRows(fromKey, toKey, MAX_PAGE_ROWS, page -> {
            hasHistoryEntry = page.rows().stream().anyMatch(this::isEntryOfTask);
            byte[] nextKey = RowKeys.getNextPageKey(page);
            if (hasHistoryEntry || operation.isEnded()) operation.endWait();
            else if (nextKey == null) onAbsent.run();
            else scanPage(nextKey, onAbsent);
        });
    }

    private boolean isEntryOfTask(ReadResult.Row row) {
        HistoryRecord entry = RowValues.parseValue(HistoryRecord.parser(), row.value());
        return task.digest.equals(shard.resources.rowKeys.digestKey(
                entry.getQueueId(), entry.getTaskKeyBytes().toByteArray()));
    }
}
