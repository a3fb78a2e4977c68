package io.fenceq.core.shard.catalog;

import io.fenceq.core.call.ShardCall;
import io.fenceq.core.proto.ShardResponse;
import io.fenceq.core.shard.RequestOperation;
import io.fenceq.core.shard.Shard;

/** Reports or records that the labels of all queues have their copies. */
public final class LabelMigrationOperation extends RequestOperation {
    public LabelMigrationOperation(Shard shard, ShardCall call) {
        super(shard, call);
    }

    @Override
    public void run() {
        if (request.getFinishLabelMigration()) {
            shard.format.finishLabelMigration();
            replyAfterCommit(ShardResponse.newBuilder().setAreLabelsCopied(true));
        } else {
            replyNow(ShardResponse.newBuilder().setAreLabelsCopied(shard.format.areLabelsCopied()));
        }
    }
}
