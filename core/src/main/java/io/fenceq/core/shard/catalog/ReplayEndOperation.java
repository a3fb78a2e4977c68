package io.fenceq.core.shard.catalog;

import static com.google.common.base.Preconditions.checkState;

import io.fenceq.core.call.ShardCall;
import io.fenceq.core.common.Context;
import io.fenceq.core.proto.CatalogRecord;
import io.fenceq.core.proto.ShardResponse;
import io.fenceq.core.shard.RequestOperation;
import io.fenceq.core.shard.Shard;
import io.fenceq.core.shard.row.MessageRow;

/** Records the end of a replay outside the catalog, which can then recover it after a loss of its own commits. */
public final class ReplayEndOperation extends RequestOperation {
    public ReplayEndOperation(Shard shard, ShardCall call) {
        super(shard, call);
    }

    @Override
    public void run() {
        checkState(shard.getId() != Context.CATALOG_SHARD, "endedReplayId would replace the catalog's record");
        MessageRow<CatalogRecord> row = requireMessage(CatalogOperation.CATALOG_KEY, CatalogRecord.parser());
        if (isWaiting()) return;
        row.setValue(CatalogRecord.newBuilder()
                .setReplayId(request.getEndedReplayId())
                .build());
        replyAfterCommit(ShardResponse.newBuilder());
    }
}
