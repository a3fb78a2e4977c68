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

/**
 * Searches the history of an ordering key for the entry with which a task was completed or cancelled. The task's row does
 * not retain its ordering key, but that entry expires together with it. The operation waits until the search has ended.
 */
final class HistoryEntrySearch {
    private static final int MAX_PAGE_ROWS = 16;

    final long finishMillis;

    private final RequestOperation operation;
    private final Shard shard;
    private final RowDigest task;
    private final byte[] fromKey;
    private final byte[] toKey;
    private boolean hasAwaitedCommit;
    private boolean isFound;

    HistoryEntrySearch(RequestOperation operation, RowDigest key, TaskRow task) {
        this.operation = operation;
        this.task = task.digest;
        shard = operation.shard;
        finishMillis = task.record.history.getLastTime();
        long taskId = task.record.taskId;
        // The entry of a task without an ID is under a body ID, which the task has not retained.
        fromKey = HistoryRows.createKey(key, finishMillis, taskId == 0 ? Long.MAX_VALUE : taskId, 0);
        toKey = HistoryRows.createKey(key, finishMillis, taskId, 0xff);
    }

    void start() {
        operation.beginWait();
        scanPage(fromKey);
    }

    boolean isFound() {
        return isFound;
    }

    private void scanPage(byte[] pageKey) {
        shard.reader.scanRows(pageKey, toKey, MAX_PAGE_ROWS, page -> {
            isFound = page.rows().stream().anyMatch(this::isEntryOfTask);
            byte[] nextKey = RowKeys.getNextPageKey(page);
            if (isFound || operation.isEnded() || (nextKey == null && hasAwaitedCommit)) {
                operation.endWait();
            } else if (nextKey != null) {
                scanPage(nextKey);
            } else {
                // The entry may be in a batch that is not committed yet.
                hasAwaitedCommit = true;
                shard.tenure.afterCommit(() -> scanPage(fromKey));
            }
        });
    }

    private boolean isEntryOfTask(ReadResult.Row row) {
        HistoryRecord entry = RowValues.parseValue(HistoryRecord.parser(), row.value());
        return task.equals(shard.resources.rowKeys.digestKey(
                entry.getQueueId(), entry.getTaskKeyBytes().toByteArray()));
    }
}
