package io.fenceq.core.shard.request;

import io.fenceq.core.call.ShardCall;
import io.fenceq.core.common.GroupSplits;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.proto.PartitionStatus;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.core.proto.ShardResponse;
import io.fenceq.core.shard.RequestOperation;
import io.fenceq.core.shard.Shard;
import io.fenceq.core.shard.partition.QueuePartition;
import io.fenceq.store.ReadResult;
import java.nio.ByteBuffer;

/** Creates, updates or deletes a partition as the catalog's descriptor says, and reports its counts and watermarks. */
public final class SyncPartitionOperation extends RequestOperation {
    private long maxAckWatermark = -1;

    public SyncPartitionOperation(Shard shard, ShardCall call) {
        super(shard, call);
    }

    @Override
    public void run() {
        QueueDescriptor queue = request.getSyncPartition().getQueue();
        QueuePartition partition = requirePartition(queue.getQueueId());
        if (isWaiting()) return;
        if (queue.getStatus() == QueueDescriptor.Status.DELETED && !partition.isDeleted()) partition.delete(queue);
        if (partition.isDeleted()) {
            replyAfterCommit(ShardResponse.newBuilder().setPartitionStatus(PartitionStatus.getDefaultInstance()));
            return;
        }
        boolean isCreation =
                !partition.isStored() && !request.getSyncPartition().getMayStayAbsent();
        boolean isUpdate = !partition.isAbsent()
                && queue.getVersion() > partition.getDescriptor().getVersion();
        if ((isCreation || isUpdate) && request.getSyncPartition().getRequiresLabels()) {
            replyNow(ShardResponse.newBuilder()
                    .setPartitionStatus(PartitionStatus.newBuilder().setAwaitsLabels(true)));
            return;
        }
        if (!shard.feeds.cache.requireFeed(this, queue.getGroup().getGroupId())) return;
        QueueDescriptor previous = partition.getDescriptor();
        if (partition.isAbsent()) partition.create(queue);
        if (request.getSyncPartition().getAdvanceAckWatermark()
                && partition.counters.getAckWatermark() < partition.counters.getReadWatermark()) {
            advanceAckWatermark(partition);
            if (isWaiting()) return;
        }
        boolean storesLabels = request.getSyncPartition().getStoresLabels();
        if (storesLabels) partition.storeLabels(queue);
        if (isCreation || storesLabels) partition.markChanged();
        partition.recordRedrivePolicy(queue);
        if (GroupSplits.countSplits(queue.getGroup()) > 0
                && (isCreation || queue.getGroup().getPartitionCount() > partition.getPartitionCount()))
            shard.listener.onRouteOutdated(partition);
        shard.adoptSplit(queue.getGroup());
        if (isUpdate) {
            partition.setDescriptor(queue);
            shard.lifecycle.deadlines.checkDeferredTasks();
        }
        if (isCreation || isUpdate) shard.feeds.recordQueueChanges(partition, previous);
        replyAfterCommit(ShardResponse.newBuilder()
                .setPartitionStatus(
                        partition.createStatus().toBuilder().setLacksSplit(shard.splits.isOutdated(queue.getGroup()))));
    }

    /**
     * Moves the watermark up to the oldest unfinished task, which is combined or has the first body row. Dispatch does not depend on
     * the watermark, so it costs a read only when someone asks for it, and a task has ordinary rows.
     */
    private void advanceAckWatermark(QueuePartition partition) {
        if (maxAckWatermark < 0) {
            maxAckWatermark = Math.min(
                    partition.counters.getReadWatermark(),
                    shard.combinedTasks.findMinTaskId(partition.getQueueId()) - 1);
            if (areAllTasksCombined(partition)) partition.counters.advanceAckWatermark(maxAckWatermark);
        }
        if (maxAckWatermark <= partition.counters.getAckWatermark()) return;
        ReadResult.Rows page = requireScan(
                RowKeys.forPair(RowKeys.BODY, partition.getQueueId(), partition.counters.getAckWatermark() + 1),
                RowKeys.forPair(RowKeys.BODY, partition.getQueueId(), maxAckWatermark + 1),
                1,
                partition.counters.getMaxBodyBytes());
        if (page == null) return;
        partition.counters.advanceAckWatermark(
                page.rows().isEmpty()
                        ? maxAckWatermark
                        : ByteBuffer.wrap(page.rows().get(0).key()).getLong(1 + Long.BYTES) - 1);
    }

    /** Returns false for more than a page of tasks, whose rows would take longer to visit than a scan. */
    private boolean areAllTasksCombined(QueuePartition partition) {
        long taskCount = partition.counters.getUnacknowledgedCount();
        return taskCount <= shard.context.options.maxPageRows()
                && taskCount == shard.combinedTasks.countUnfinishedTasks(partition.getQueueId());
    }
}
