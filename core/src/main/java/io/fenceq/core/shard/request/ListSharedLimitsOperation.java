package io.fenceq.core.shard.request;

import io.fenceq.core.call.ShardCall;
import io.fenceq.core.proto.ShardResponse;
import io.fenceq.core.shard.RequestOperation;
import io.fenceq.core.shard.Shard;

/** Answers a {@code SharedLimitSurvey}. Its commit shows that no later owner has leases of which this one knows nothing. */
final class ListSharedLimitsOperation extends RequestOperation {
    ListSharedLimitsOperation(Shard shard, ShardCall call) {
        super(shard, call);
    }

    @Override
    public void run() {
        replyAfterCommit(
                ShardResponse.newBuilder().addAllSharedLimitHashes(shard.partitions.leaseLimits.listSharedLimits()));
    }
}
