package io.fenceq.core.shard;

import io.fenceq.core.format.IndexEntry;
import io.fenceq.core.shard.operation.IndexPages;
import io.fenceq.core.shard.operation.Operation;
import io.fenceq.core.shard.partition.QueuePartition;
import io.fenceq.core.shard.partition.ReadyScan;
import io.fenceq.core.shard.row.TaskRow;
import io.fenceq.core.shard.storage.PagedIndex;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.store.ReadResult;
import java.util.ArrayList;
import java.util.List;

/** Runs a {@link ReadyScan}, and keeps its partition in memory meanwhile. */
final class ReadyScanOperation extends Operation {
    private final QueuePartition partition;
    private final ReadyScan scan;
    private final int maxRows;

    ReadyScanOperation(Shard shard, QueuePartition partition, ReadyScan scan) {
        super(shard.operations);
        this.partition = requirePartition(partition.getQueueId());
        this.scan = scan;
        maxRows = shard.context.options.maxPageRows();
    }

    @Override
    public void run() {
        ReadResult.Rows page = requireScan(scan.fromKey(), scan.toKey(), maxRows);
        if (page == null || partition.isDeleted()) return;
        page = IndexPages.limitPage(page);
        List<TaskRow> tasks = new ArrayList<>();
        IndexEntry nextPosition = PagedIndex.END;
        for (ReadResult.Row row : page.rows()) {
            IndexEntry pointer = IndexPages.parsePointer(row);
            if (page.hasMore()) nextPosition = IndexEntry.createPosition(pointer.dueMillis(), pointer.taskId() + 1);
            if (!scan.filter().test(pointer)) continue;
            TaskRow task = requireTask(pointer);
            if (!isWaiting() && hasEntry(task, pointer)) tasks.add(task);
        }
        if (isWaiting() || (scan.includesKeys() && !requireKeys(tasks))) return;
        scan.visitor().accept(tasks, nextPosition);
    }

    private boolean hasEntry(TaskRow task, IndexEntry pointer) {
        return task.getState() == TaskState.READY
                && task.record.queueId == partition.getQueueId()
                && task.record.taskId == pointer.taskId()
                && (pointer.dueMillis() == 0 || pointer.dueMillis() == task.record.fairnessRound);
    }
}
