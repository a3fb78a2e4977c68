package io.fenceq.core.shard.catalog;

import io.fenceq.core.proto.CatalogRecord;
import io.fenceq.core.proto.ShardRequest;
import io.fenceq.core.proto.ShardResponse;
import io.fenceq.core.shard.RequestOperation;
import io.fenceq.core.shard.Shard;
import io.fenceq.core.shard.row.MessageRow;
import java.util.function.Consumer;

/** Reports or records that the labels of all queues have their copies. */
public final class LabelMigrationOperation extends RequestOperation {
    public LabelMigrationOperation(Shard shard, ShardRequest request, Consumer<ShardResponse.Builder> responder) {
        super(shard, request, responder);
    }

    @Override
    public void run() {
        MessageRow<CatalogRecord> row = requireMessage(CatalogOperation.CATALOG_KEY, CatalogRecord.parser());
        if (isWaiting()) return;
        CatalogRecord catalog = row.getValue();
        if (catalog == null || catalog.getAreLabelsCopied()) {
            replyNow(ShardResponse.newBuilder().setAreLabelsCopied(true));
            return;
        }
        if (request.getFinishLabelMigration())
            row.setValue(catalog.toBuilder().setAreLabelsCopied(true).build());
        replyAfterCommit(ShardResponse.newBuilder().setAreLabelsCopied(request.getFinishLabelMigration()));
    }
}
