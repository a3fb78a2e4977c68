package io.fenceq.core.shard.storage;

import io.fenceq.core.common.Context;
import io.fenceq.core.format.RowDigest;
import io.fenceq.core.lease.ShardReader;
import io.fenceq.core.lease.Tenure;
import io.fenceq.core.shard.filter.KeyFilters;
import java.util.List;
import java.util.function.LongSupplier;

/** One tenure's access to the rows of its shard: it commits through {@code tenure}, and reads through {@code reader}. */
public final class ShardStorage {
    public final Context context;
    public final RowResources resources;
    public final Tenure tenure;
    public final ShardReader reader;
    public final RowCache rows;
    public final KeyFilters filters;
    public final Waiters waiters;

    /** See {@link io.fenceq.store.DataLossMarker}. It is constant once the shard has opened. */
    public long historyId;

    public ShardStorage(
            Context context,
            RowResources resources,
            Tenure tenure,
            ShardReader reader,
            LongSupplier unretiredTaskCount) {
        this.context = context;
        this.resources = resources;
        this.tenure = tenure;
        this.reader = reader;
        waiters = new Waiters(context, tenure, resources.waiterBudget);
        rows = new RowCache(this, resources.cacheBudget);
        filters = new KeyFilters(context, tenure, reader, resources.filterBudget, new KeyFilters.ShardRows() {
            @Override
            public boolean isLoaded(byte table, RowDigest digest) {
                Row row = rows.findRow(table, digest);
                return row != null && row.isLoaded();
            }

            @Override
            public List<RowDigest> listExistingRows() {
                return rows.listExistingRows();
            }

            @Override
            public long countUnretiredTasks() {
                return unretiredTaskCount.getAsLong();
            }
        });
    }

    public int getShardId() {
        return tenure.getShard();
    }
}
