package io.fenceq.core.shard.catalog;

import io.fenceq.core.call.ShardCall;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.proto.GroupRecord;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.core.proto.ShardResponse;
import io.fenceq.core.shard.RequestOperation;
import io.fenceq.core.shard.Shard;

/** Succeeds if the caller reaches every queue of one queue's ordering group. */
public final class GroupAccessOperation extends RequestOperation {
    private final GroupAccessCheck access = new GroupAccessCheck(this);

    public GroupAccessOperation(Shard shard, ShardCall call) {
        super(shard, call);
    }

    @Override
    public void run() {
        QueueDescriptor queue = access.requireQueue(request.getCheckGroupOfQueue());
        if (isWaiting()) return;
        if (queue == null || queue.getQueueId() != request.getQueueIds(0)) {
            reject(ShardResponse.Rejection.PARTITION_OUTDATED);
            return;
        }
        var groupRow = requireMessage(
                RowKeys.forName(RowKeys.GROUP_NAME, queue.getGroup().getName()), GroupRecord.parser());
        if (access.checkCaller(groupRow)) replyAfterCommit(ShardResponse.newBuilder());
    }
}
