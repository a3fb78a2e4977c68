package io.fenceq.core.shard;

import io.fenceq.core.format.RowKeys;
import io.fenceq.core.shard.operation.IndexPages;
import io.fenceq.core.shard.operation.Operation;
import io.fenceq.core.shard.partition.QueuePartition;
import io.fenceq.core.shard.row.TaskRow;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.store.ReadResult;
import java.util.List;

/** Applies a changed shared delay to one page of a partition's delayed tasks, and continues with the next page. */
final class SharedDelayRescheduling extends Operation {
    private final Shard shard;
    private final QueuePartition partition;
    private final int passNumber;
    private final long fromTaskId;

    SharedDelayRescheduling(Shard shard, QueuePartition partition, int passNumber, long fromTaskId) {
        super(shard.operations);
        this.shard = shard;
        this.partition = requirePartition(partition.getQueueId());
        this.passNumber = passNumber;
        this.fromTaskId = fromTaskId;
    }

    @Override
    public void run() {
        if (!partition.sharedDelay.isCurrentPass(passNumber) || partition.isDeleted()) return;
        byte table = RowKeys.getStateTable(TaskState.DELAYED);
        ReadResult.Rows page = requireScan(
                RowKeys.forPair(table, partition.getQueueId(), fromTaskId),
                RowKeys.forPair(table, partition.getQueueId(), Long.MAX_VALUE),
                shard.context.options.maxPageRows());
        if (page == null) return;
        page = IndexPages.limitPage(page);
        List<TaskRow> tasks = requireTasks(page);
        if (isWaiting()) return;
        for (TaskRow task : tasks) {
            if (task.getState() == TaskState.DELAYED && task.record.sharedDelayStartMillis != 0) {
                shard.lifecycle.endDelay(this, task);
            }
        }
        if (isWaiting()) return;
        if (page.hasMore()) {
            long lastTaskId = IndexPages.parsePointer(
                            page.rows().get(page.rows().size() - 1))
                    .taskId();
            shard.operations.execute(new SharedDelayRescheduling(shard, partition, passNumber, lastTaskId + 1));
        } else {
            partition.sharedDelay.finishPass();
        }
    }
}
