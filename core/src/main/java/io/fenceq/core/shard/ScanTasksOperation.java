package io.fenceq.core.shard;

import io.fenceq.core.proto.ScanTasks;
import io.fenceq.core.proto.ShardRequest;
import io.fenceq.core.proto.ShardResponse;
import io.fenceq.protocol.v1.ListTasksResponse;
import io.fenceq.protocol.v1.Response;
import io.fenceq.store.ReadResult;
import java.util.List;
import java.util.function.Consumer;

/** Lists one page of a partition's tasks in one state. Its page token is the last task ID scanned. */
final class ScanTasksOperation extends RequestOperation {
    ScanTasksOperation(Shard shard, ShardRequest request, Consumer<ShardResponse.Builder> responder) {
        super(shard, request, responder);
    }

    @Override
    void run() {
        QueuePartition partition = findPartitionOrReject();
        if (partition == null) return;
        ScanTasks scan = request.getScanTasks();
        ListTasksResponse.Builder result = ListTasksResponse.newBuilder();
        if (partition.countTasks(scan.getState()) > 0) {
            byte table = RowKeys.getStateTable(scan.getState());
            ReadResult.Rows page = requireScan(
                    RowKeys.forPair(table, partition.getQueueId(), scan.getAfterTaskId() + 1),
                    RowKeys.forPair(table, partition.getQueueId(), Long.MAX_VALUE),
                    scan.getPageSize());
            if (page == null) return;
            List<TaskRow> tasks = requireTasks(page);
            if (isWaiting()) return;
            for (TaskRow task : tasks) {
                if (task.getState() == scan.getState()) result.addTasks(TaskViews.createStatus(task));
            }
            result.setNextPageToken(getNextPageToken(page));
        }
        replyAfterCommit(Response.newBuilder().setListTasks(result));
    }
}
