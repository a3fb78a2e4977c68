package io.fenceq.core.shard.catalog;

import io.fenceq.core.proto.ShardRequest;
import io.fenceq.core.proto.ShardResponse;
import io.fenceq.core.shard.RequestOperation;
import io.fenceq.core.shard.Shard;
import java.util.function.Consumer;

/** Reports or records that the labels of all queues have their copies. */
public final class LabelMigrationOperation extends RequestOperation {
    public LabelMigrationOperation(Shard shard, ShardRequest request, Consumer<ShardResponse.Builder> responder) {
        super(shard, request, responder);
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
