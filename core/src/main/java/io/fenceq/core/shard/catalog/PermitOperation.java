package io.fenceq.core.shard.catalog;

import io.fenceq.core.call.ShardCall;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.proto.LimitReference;
import io.fenceq.core.proto.PermitResponse;
import io.fenceq.core.proto.RateLimitRecord;
import io.fenceq.core.proto.ShardResponse;
import io.fenceq.core.proto.VersionedRate;
import io.fenceq.core.shard.RequestOperation;
import io.fenceq.core.shard.Shard;
import io.fenceq.protocol.v1.ErrorCode;

/** Grants permits of a rate limit. The grant is committed first, so that no later owner grants the same tokens. */
public final class PermitOperation extends RequestOperation {
    public PermitOperation(Shard shard, ShardCall call) {
        super(shard, call);
    }

    @Override
    public void run() {
        LimitReference limit = request.getRequestPermits().getLimit();
        String name = limit.getSharedName();
        if (name.isEmpty()) {
            BucketRow row = requireRow(RowKeys.forBucket(limit.getQueueId()), BucketRow::new);
            if (!isWaiting()) exchangePermits(row, limit.getRate());
            return;
        }
        BucketRow row = requireRow(RowKeys.forName(RowKeys.BUCKET, name), BucketRow::new);
        RateLimitRecord shared = RateLimitOperation.requireRateLimit(this, name).getValue();
        if (isWaiting()) return;
        if (shared == null) failNow(ErrorCode.UNAVAILABLE, "an outdated partition names the deleted rateLimit=" + name);
        else exchangePermits(row, shared.getRate());
    }

    private void exchangePermits(BucketRow row, VersionedRate rate) {
        long shardNanos = shard.context.getNanos() - shard.tenure.toBrokerNanos(0);
        PermitResponse response = row.bucket.exchangePermits(request.getRequestPermits(), rate, shardNanos);
        row.markChanged();
        replyAfterCommit(ShardResponse.newBuilder().setPermits(response));
    }
}
