package io.fenceq.core.shard.storage;

import io.fenceq.core.common.Context;
import io.fenceq.core.lease.ShardReader;
import io.fenceq.core.lease.Tenure;

/** One tenure's access to the rows of its shard: it commits through {@code tenure}, and reads through {@code reader}. */
public final class ShardStorage {
    public final Context context;
    public final RowResources resources;
    public final Tenure tenure;
    public final ShardReader reader;
    public final RowCache rows;

    /** See {@link io.fenceq.store.DataLossMarker}. It is constant once the shard has opened. */
    public long historyId;

    public ShardStorage(Context context, RowResources resources, Tenure tenure, ShardReader reader) {
        this.context = context;
        this.resources = resources;
        this.tenure = tenure;
        this.reader = reader;
        rows = new RowCache(this, resources.cacheBudget);
    }

    public int getShardId() {
        return tenure.getShard();
    }
}
