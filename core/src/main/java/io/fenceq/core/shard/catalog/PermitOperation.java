package io.fenceq.core.shard.catalog;

import com.google.protobuf.ByteString;
import io.fenceq.core.call.ShardCall;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.proto.LeaseLimitNotice;
import io.fenceq.core.proto.LimitReference;
import io.fenceq.core.proto.PermitRequest;
import io.fenceq.core.proto.PermitResponse;
import io.fenceq.core.proto.RateLimitRecord;
import io.fenceq.core.proto.ShardResponse;
import io.fenceq.core.proto.VersionedRate;
import io.fenceq.core.ratelimit.LeaseLedger;
import io.fenceq.core.shard.RequestOperation;
import io.fenceq.core.shard.Shard;
import io.fenceq.protocol.v1.ErrorCode;
import java.util.BitSet;

/** Grants permits of a limit. The grant is committed first, so that no later owner grants the same ones. */
public final class PermitOperation extends RequestOperation {
    /** More than an owner can use before the grant expires. */
    private static final int UNLIMITED_GRANT_COUNT = 1 << 24;

    public PermitOperation(Shard shard, ShardCall call) {
        super(shard, call);
    }

    @Override
    public void run() {
        PermitRequest permits = request.getRequestPermits();
        LimitReference limit = permits.getLimit();
        String name = limit.getSharedName();
        if (name.isEmpty()) {
            if (permits.hasLeases()) exchangeLeasePermits(RowKeys.forLeaseLedger(limit.getQueueId()), limit);
            else exchangeRatePermits(RowKeys.forBucket(limit.getQueueId()), limit.getRate());
            return;
        }
        RateLimitRecord shared = RateLimitOperation.requireRateLimit(this, name).getValue();
        if (isWaiting()) return;
        VersionedRate rate = shared == null ? VersionedRate.getDefaultInstance() : shared.getRate();
        if (permits.hasLeases() && rate.getMaxLeased() > 0) {
            exchangeLeasePermits(
                    RowKeys.forName(RowKeys.SHARED_LEASE_LEDGER, name),
                    limit.toBuilder()
                            .setRate(rate)
                            .setPartitionCount(shard.context.layout.getShardCount())
                            .build());
        } else if (permits.hasLeases()) {
            replyWithPermits(
                    PermitResponse.newBuilder().setIsUnlimited(true).setGrantedCount(permits.getRequestedCount()));
        } else if (shared == null) {
            failNow(ErrorCode.UNAVAILABLE, "an outdated partition names the deleted rateLimit=" + name);
        } else if (rate.getPerSecond() > 0) {
            exchangeRatePermits(RowKeys.forName(RowKeys.BUCKET, name), rate);
        } else {
            replyWithPermits(PermitResponse.newBuilder()
                    .setIsUnlimited(true)
                    .setHasMaxLeased(rate.getMaxLeased() > 0)
                    .setGrantedCount(UNLIMITED_GRANT_COUNT));
        }
    }

    private void exchangeRatePermits(ByteString rowKey, VersionedRate rate) {
        BucketRow row = requireRow(rowKey, BucketRow::new);
        if (isWaiting()) return;
        PermitResponse response = row.bucket.exchangePermits(request.getRequestPermits(), rate, getShardNanos());
        row.markChanged();
        replyWithPermits(response.toBuilder().setHasMaxLeased(rate.getMaxLeased() > 0));
    }

    private void exchangeLeasePermits(ByteString rowKey, LimitReference limit) {
        LeaseLedgerRow row = requireRow(rowKey, LeaseLedgerRow::new);
        if (isWaiting()) return;
        row.ledger.updateLimit(
                limit, shard.context.layout.getShardCount(), shard.dataLoss.getHistoryId(), getShardNanos());
        boolean areShardsKnown = applySurvey(row.ledger, limit);
        PermitResponse response = row.ledger.exchangePermits(request.getRequestPermits(), getShardNanos());
        if (areShardsKnown) sendNotices(row.ledger);
        row.markChanged();
        replyWithPermits(response.toBuilder());
    }

    /** Returns false while it is unknown which shards must report to the ledger of a shared limit. */
    private boolean applySurvey(LeaseLedger ledger, LimitReference limit) {
        if (limit.getSharedName().isEmpty() || !ledger.isCounting()) return true;
        BitSet shardsInUse = shard.partitions
                .leaseLimits
                .getSurvey()
                .findShards(limit, request.getRequestPermits().getHolderId());
        if (shardsInUse != null) ledger.skipUnusedShards(shardsInUse);
        return shardsInUse != null;
    }

    /** A notice grants nothing, so it need not await the commit. */
    private void sendNotices(LeaseLedger ledger) {
        for (LeaseLimitNotice.Builder notice : ledger.collectNotices(getShardNanos())) {
            shard.resources
                    .permitPools
                    .getSource()
                    .sendNotice(
                            LeaseLedger.getShard(notice.getHolderId()),
                            notice.setLimit(request.getRequestPermits().getLimit().toBuilder()
                                            .setRate(ledger.getRate()))
                                    .build());
        }
    }

    private long getShardNanos() {
        return shard.context.getNanos() - shard.tenure.toBrokerNanos(0);
    }

    private void replyWithPermits(PermitResponse.Builder response) {
        replyAfterCommit(ShardResponse.newBuilder().setPermits(response));
    }
}
