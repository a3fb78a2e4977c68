package io.fenceq.core.shard.request;

import io.fenceq.core.call.ShardCall;
import io.fenceq.core.proto.ShardResponse;
import io.fenceq.core.shard.RequestOperation;
import io.fenceq.core.shard.Shard;

/** Passes a notice from the ledger of a limit on leased tasks to the shard's holder. */
final class LeaseLimitNoticeOperation extends RequestOperation {
    LeaseLimitNoticeOperation(Shard shard, ShardCall call) {
        super(shard, call);
    }

    @Override
    public void run() {
        shard.partitions.leaseLimits.handleNotice(request.getLeaseLimitNotice());
        replyNow(ShardResponse.newBuilder());
    }
}
