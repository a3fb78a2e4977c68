package io.fenceq.core.shard.partition;

import com.google.common.collect.Iterables;
import io.fenceq.core.format.IndexEntry;
import io.fenceq.core.format.RecordCopies;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.shard.row.TaskRow;
import io.fenceq.core.shard.storage.PagedIndex;
import io.fenceq.core.shard.storage.ShardStorage;
import io.fenceq.store.ReadResult;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Loads the next ready tasks of one partition's backlog into the row cache, with one scan for all of their bodies.
 *
 * <p>A scan costs as much as several point reads. It pays only if most bodies in its range belong to ready tasks, and if
 * the cache keeps them until they are leased. Otherwise point reads resume, and a later scan tries again.
 */
final class BodyReadAhead {
    private static final int POINT_READS_BEFORE_SCAN = 16;
    private static final int MIN_TASKS_PER_SCAN = 4;
    private static final int MAX_TASKS_PER_SCAN = 128;
    private static final int MAX_BYTES_PER_SCAN = 64 << 10;
    private static final int MAX_ROWS_PER_TASK = 2;

    /** Bounds the deleted rows that a scan passes. */
    private static final long MAX_TASK_ID_SPAN = 16_384;

    private final ShardStorage storage;
    private final long queueId;
    private int scanTaskCount;
    private long lastScannedTaskId;

    BodyReadAhead(ShardStorage storage, long queueId) {
        this.storage = storage;
        this.queueId = queueId;
    }

    /** Call before leasing {@code first}, which was just taken from {@code index}. */
    void readAhead(IndexEntry first, PagedIndex index) {
        if (!TaskRow.canRestore(storage, first)) return;
        if (first.taskId() <= lastScannedTaskId) scanTaskCount = 0;
        // Small pages lower the thresholds, so that small backlogs take the same paths as large ones.
        int pageRows = storage.context.options.maxPageRows();
        if (++scanTaskCount < Math.min(POINT_READS_BEFORE_SCAN, pageRows / 4)) return;

        List<IndexEntry> pointers = new ArrayList<>();
        long byteCount = 0;
        long previousTaskId = 0;
        for (IndexEntry pointer : Iterables.concat(List.of(first), index.peekFirst(scanTaskCount))) {
            // An index with ranks interleaves several ascending runs of task IDs.
            if (pointer.taskId() <= previousTaskId || pointer.taskId() - first.taskId() > MAX_TASK_ID_SPAN) continue;
            previousTaskId = pointer.taskId();
            byteCount += pointer.bodyBytes();
            if (byteCount > MAX_BYTES_PER_SCAN) break;
            if (TaskRow.canRestore(storage, pointer)) pointers.add(pointer);
        }
        if (pointers.size() < Math.min(MIN_TASKS_PER_SCAN, pageRows / 4 + 1)) return;
        scanTaskCount = Math.min(MAX_TASKS_PER_SCAN, 2 * scanTaskCount);
        scanBodies(pointers);
    }

    private void scanBodies(List<IndexEntry> pointers) {
        Map<Long, TaskRow> tasksById = new LinkedHashMap<>();
        for (IndexEntry pointer : pointers) {
            TaskRow task = TaskRow.restoreRow(storage, pointer.taskRow(), RecordCopies.restoreReadyRecord(pointer));
            task.beginBodyRead();
            tasksById.put(pointer.taskId(), task);
        }
        lastScannedTaskId = pointers.get(pointers.size() - 1).taskId();
        storage.reader.scanRows(
                RowKeys.forPair(RowKeys.BODY, queueId, pointers.get(0).taskId()),
                RowKeys.forPair(RowKeys.BODY, queueId, lastScannedTaskId + 1),
                MAX_ROWS_PER_TASK * pointers.size(),
                page -> {
                    for (ReadResult.Row row : page.rows()) {
                        TaskRow task =
                                tasksById.remove(ByteBuffer.wrap(row.key()).getLong(1 + Long.BYTES));
                        if (task != null) task.endBodyRead(row.key(), row.value());
                    }
                    if (tasksById.size() > pointers.size() / 2) scanTaskCount = 0;
                    tasksById.forEach((taskId, task) -> task.readBody(RowKeys.forPair(RowKeys.BODY, queueId, taskId)));
                });
    }
}
