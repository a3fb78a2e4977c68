package io.fenceq.core.shard.request;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceq.core.call.ShardCall;
import io.fenceq.core.common.Paging;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.proto.ChangeRecord;
import io.fenceq.core.shard.CallerChecks;
import io.fenceq.core.shard.RequestOperation;
import io.fenceq.core.shard.Shard;
import io.fenceq.core.shard.TaskViews;
import io.fenceq.core.shard.operation.IndexPages;
import io.fenceq.core.shard.partition.QueuePartition;
import io.fenceq.core.shard.row.ChangeRow;
import io.fenceq.core.shard.row.DeduplicationRow;
import io.fenceq.core.shard.row.KeyRow;
import io.fenceq.core.shard.row.TaskRow;
import io.fenceq.protocol.v1.GetOrderingKeyRequest;
import io.fenceq.protocol.v1.OrderingKey;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.TaskEvent;
import io.fenceq.protocol.v1.UpdateOrderingKeyResponse;
import io.fenceq.store.ReadResult;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Inspects, pauses or resumes one ordering key. */
final class OrderingKeyOperation extends RequestOperation {
    OrderingKeyOperation(Shard shard, ShardCall call) {
        super(shard, call);
    }

    @Override
    public void run() {
        QueuePartition partition = requirePartitionOrReject();
        if (partition == null || !CallerChecks.checkWholeGroup(this, partition)) return;
        Request clientRequest = request.getRequest();
        String orderingKey = clientRequest.hasGetOrderingKey()
                ? clientRequest.getGetOrderingKey().getOrderingKey()
                : clientRequest.getUpdateOrderingKey().getOrderingKey();
        long groupId = partition.getDescriptor().getGroup().getGroupId();
        KeyRow key = requireKey(shard.resources.rowKeys.forOrderingKey(groupId, orderingKey));
        ChangeRow change = requireOwnChange();
        if (isWaiting()) return;
        boolean isRepeat = change != null && change.getOutcome() != null;
        if (call.splitCount > 0
                && !isRepeat
                && !checkCustody(new KeyCustody(this, partition, orderingKey.getBytes(UTF_8)), key)) return;
        if (clientRequest.hasGetOrderingKey()) {
            describeKey(key, clientRequest.getGetOrderingKey());
        } else {
            if (!isRepeat) {
                var update = clientRequest.getUpdateOrderingKey();
                boolean wasPaused = key.isPaused;
                shard.lifecycle.setKeyPaused(this, key, groupId, update.getPaused(), update.getTemporary());
                if (isWaiting()) return;
                if (key.isPaused != wasPaused) {
                    shard.feeds.recordOperatorEvent(
                            partition,
                            wasPaused ? TaskEvent.Type.KEY_RESUMED : TaskEvent.Type.KEY_PAUSED,
                            orderingKey,
                            request.getCaller().getName());
                }
                if (change != null)
                    recordChange(change, ChangeRecord.newBuilder().setQueueId(partition.getQueueId()));
            }
            replyAfterCommit(
                    Response.newBuilder().setUpdateOrderingKey(UpdateOrderingKeyResponse.getDefaultInstance()));
        }
    }

    /** Returns false if the operation waits or has answered. No filter knows an ancestor's changes and cancellations. */
    private boolean checkCustody(KeyCustody custody, KeyRow key) {
        if (!custody.checkAncestors(filter -> true, key.exists()) || !custody.checkDecidable(key)) return false;
        if (!custody.hasLeft(key)) return true;
        DeduplicationRow cancellation = requireDeduplication(RowKeys.forKeyCancellation(key.getKey()));
        if (!isWaiting())
            custody.passOn(request.getPassage().toBuilder().setIsRecentlyCancelled(isRecentlyCancelled(cancellation)));
        return false;
    }

    private boolean isRecentlyCancelled(DeduplicationRow cancellation) {
        return cancellation.isWindowOpen() || request.getPassage().getIsRecentlyCancelled();
    }

    private void describeKey(KeyRow key, GetOrderingKeyRequest query) {
        DeduplicationRow cancellation = requireDeduplication(RowKeys.forKeyCancellation(key.getKey()));
        long afterTaskId = Math.max(Paging.parseTaskId(query.getPageToken()), key.currentTaskId);
        ReadResult.Rows page = requireScan(
                RowKeys.forSuccessor(key.digest, afterTaskId + 1),
                RowKeys.forSuccessor(key.digest, Long.MAX_VALUE),
                Paging.getPageSize(query.getPageSize()));
        if (page == null) return;
        page = IndexPages.limitPage(page);
        List<TaskRow> successors = requireTasks(page);
        TaskRow current = key.hasCurrentTask() ? requireTask(key.getCurrentTask()) : null;
        if (isWaiting()) return;
        OrderingKey.Builder result = OrderingKey.newBuilder()
                .setStatus(getStatus(current))
                .setPaused(key.isPaused)
                .setRecentlyCancelled(isRecentlyCancelled(cancellation))
                .setSuccessorCount(key.successorCount);
        if (current != null) result.setCurrentTask(TaskViews.createStatus(this, current));
        for (TaskRow successor : successors) {
            boolean isStillListed = successor.record.isSuccessor && key.digest.equals(successor.record.keyRow);
            if (isStillListed) result.addSuccessors(TaskViews.createStatus(this, successor));
        }
        result.setNextPageToken(IndexPages.getNextPageToken(page));
        replyAfterCommit(Response.newBuilder().setGetOrderingKey(result));
    }

    private OrderingKey.Status getStatus(@Nullable TaskRow current) {
        if (current == null) return OrderingKey.Status.IDLE;
        return switch (current.getState()) {
            case WAITING -> OrderingKey.Status.KEY_PAUSED;
            case LEASED -> OrderingKey.Status.RUNNING;
            case DELAYED -> OrderingKey.Status.DELAYED;
            case BLOCKED -> OrderingKey.Status.BLOCKED;
            default ->
                shard.getPartition(current).getSettings().getPaused()
                        ? OrderingKey.Status.QUEUE_PAUSED
                        : OrderingKey.Status.AWAITING_WORKER;
        };
    }
}
