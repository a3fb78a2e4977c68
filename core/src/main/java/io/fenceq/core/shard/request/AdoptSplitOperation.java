package io.fenceq.core.shard.request;

import io.fenceq.core.call.ShardCall;
import io.fenceq.core.proto.ShardResponse;
import io.fenceq.core.shard.RequestOperation;
import io.fenceq.core.shard.Shard;

/** Tells an ancestor partition of a split. Its queues adopt the split from the catalog when the shard next refuses their routes. */
final class AdoptSplitOperation extends RequestOperation {
    AdoptSplitOperation(Shard shard, ShardCall call) {
        super(shard, call);
    }

    @Override
    public void run() {
        shard.adoptSplit(request.getAdoptSplit());
        replyAfterCommit(ShardResponse.newBuilder());
    }
}
