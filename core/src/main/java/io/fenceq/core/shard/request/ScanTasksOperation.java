package io.fenceq.core.shard.request;

import io.fenceq.core.call.ShardCall;
import io.fenceq.core.format.IndexEntry;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.proto.ChangeRecord;
import io.fenceq.core.proto.ScanTasks;
import io.fenceq.core.proto.ShardResponse;
import io.fenceq.core.proto.TaskSelection;
import io.fenceq.core.shard.RequestOperation;
import io.fenceq.core.shard.Shard;
import io.fenceq.core.shard.TaskViews;
import io.fenceq.core.shard.operation.IndexPages;
import io.fenceq.core.shard.partition.QueuePartition;
import io.fenceq.core.shard.row.ChangeRow;
import io.fenceq.core.shard.row.DeduplicationRow;
import io.fenceq.core.shard.row.KeyRow;
import io.fenceq.core.shard.row.TaskRow;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.ListTasksResponse;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.store.ReadResult;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Lists one page of a partition's tasks in one state. Its page token is the last task ID scanned. */
final class ScanTasksOperation extends RequestOperation {
    private static final ReadResult.Rows EMPTY_PAGE = new ReadResult.Rows(0, List.of(), false);

    private final ScanTasks scan;

    /** 0 in a listing. See TaskSelection.snapshot_id. */
    private long snapshotId;

    /** 0 except in a purge. See ScanTasks.move_id. */
    private long moveId;

    ScanTasksOperation(Shard shard, ShardCall call) {
        super(shard, call);
        scan = request.getScanTasks();
        snapshotId = scan.getSnapshotId();
        moveId = scan.getMoveId();
    }

    @Override
    public void run() {
        if (scan.hasSnapshotId() && !requireSnapshotId()) return;
        if (scan.getIsSnapshotOnly()) {
            replyAfterCommit(ShardResponse.newBuilder());
            return;
        }
        QueuePartition partition = requirePartitionOrReject();
        if (partition == null) return;
        ShardResponse.Builder response = ShardResponse.newBuilder().setSnapshotId(snapshotId);
        if (scan.hasMoveId()) {
            long currentMoveId =
                    shard.partitions.moveTracker.getMoveId(partition.getQueueId(), snapshotId, shard.tenure);
            if (moveId == 0) moveId = currentMoveId;
            response.setMoveId(moveId).setHasMovedTasks(currentMoveId != moveId);
        }
        KeyRow key = scan.hasOrderingKey()
                ? requireKey(shard.resources.rowKeys.forOrderingKey(
                        partition.getDescriptor().getGroup().getGroupId(), scan.getOrderingKey()))
                : null;
        ReadResult.Rows page = requirePage(partition, key);
        if (page == null || isWaiting()) return;
        page = IndexPages.limitPage(page);
        List<IndexEntry> pointers =
                page.rows().stream().map(IndexPages::parsePointer).toList();
        List<TaskRow> tasks = requireListedTasks(pointers, key);
        if (isWaiting()) return;

        var result = ListTasksResponse.newBuilder().setNextPageToken(IndexPages.getNextPageToken(page));
        for (TaskRow task : tasks) result.addTasks(TaskViews.createStatus(this, task));
        if (scan.hasAfterDueMillis())
            response.setAfterDueMillis(
                    page.hasMore() ? pointers.get(pointers.size() - 1).dueMillis() : 0);
        replyAfterCommit(response.setResponse(Response.newBuilder().setListTasks(result)));
    }

    /** Returns false if the operation waits or has failed. */
    private boolean requireSnapshotId() {
        if (snapshotId >= shard.tenure.getTaskIdLimit()) {
            failAfterCommit(ErrorCode.INVALID_ARGUMENT, "pageToken has the unallocated snapshotId=" + snapshotId);
            return false;
        }
        ChangeRow change = snapshotId == 0 ? requireChange(request.getChangeId()) : null;
        DeduplicationRow purge = scan.hasMoveId()
                ? requireDeduplication(shard.resources.rowKeys.forLatestPurge(request.getQueueIds(0)))
                : null;
        if (isWaiting()) return false;
        if (snapshotId == 0) {
            ChangeRecord stored = change == null ? null : change.getOutcome();
            snapshotId = stored == null ? shard.tenure.allocateTaskId() : stored.getSnapshotId();
            if (change != null && stored == null)
                change.setOutcome(ChangeRecord.newBuilder().setSnapshotId(snapshotId));
        }
        // The selection can be that of another repair with the same request ID.
        if (purge != null && snapshotId > purge.record.getTaskId()) purge.recordPurge(snapshotId);
        return true;
    }

    private ReadResult.@Nullable Rows requirePage(QueuePartition partition, @Nullable KeyRow key) {
        long fromId = scan.getAfterTaskId() + 1;
        if (partition.countTasks(scan.getState()) == 0) return EMPTY_PAGE;
        if (scan.hasAfterDueMillis()) {
            return requireScan(
                    RowKeys.forPair(RowKeys.WALL_TIMER, scan.getAfterDueMillis(), fromId),
                    RowKeys.forTable(RowKeys.WALL_TIMER + 1),
                    scan.getPageSize());
        }
        // A task of a purge gets an ID above snapshotId if it becomes due or is redriven.
        long toId = snapshotId == 0 ? Long.MAX_VALUE : Math.max(snapshotId, moveId);
        if (fromId >= toId || (key != null && scan.getState() != TaskState.WAITING)) return EMPTY_PAGE;
        LongFunction<byte[]> toRowKey = taskId -> key == null
                ? RowKeys.forPair(RowKeys.getStateTable(scan.getState()), partition.getQueueId(), taskId)
                : RowKeys.forSuccessor(key.digest, taskId);
        return requireScan(toRowKey.apply(fromId), toRowKey.apply(toId), scan.getPageSize());
    }

    /** Returns the tasks that still belong to the page. The result is meaningless if the operation is waiting afterwards. */
    private List<TaskRow> requireListedTasks(List<IndexEntry> pointers, @Nullable KeyRow key) {
        Map<Long, TaskRow> tasksByIndexId = new LinkedHashMap<>();
        if (key != null && key.currentTaskId > scan.getAfterTaskId())
            tasksByIndexId.put(key.currentTaskId, requireTask(key.getCurrentTask()));
        for (IndexEntry pointer : pointers) tasksByIndexId.put(pointer.taskId(), requireTask(pointer));
        if (isWaiting()) return List.of();
        return tasksByIndexId.entrySet().stream()
                .filter(entry -> isListed(entry.getValue(), entry.getKey()))
                .map(Map.Entry::getValue)
                .toList();
    }

    private boolean isListed(TaskRow task, long indexId) {
        if (task.record.queueId != request.getQueueIds(0)
                || task.getState() != scan.getState()
                || task.getIndexPosition().taskId() != indexId) {
            return false;
        }
        if (snapshotId == 0) return true;
        var selection =
                TaskSelection.newBuilder().setQueueId(request.getQueueIds(0)).setSnapshotId(snapshotId);
        if (!scan.hasMoveId()) selection.setState(scan.getState());
        return TaskSelections.includesTask(selection.build(), task.record);
    }
}
