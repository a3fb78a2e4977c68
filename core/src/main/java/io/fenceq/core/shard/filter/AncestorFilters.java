package io.fenceq.core.shard.filter;

import io.fenceq.core.common.Context;
import io.fenceq.core.lease.ForeignShardReader;
import io.fenceq.core.lease.StorePipelines;
import java.util.HashMap;
import java.util.Map;

/** The filters that one owner has of the shards of ancestor partitions, whoever owns those. */
public final class AncestorFilters {
    /** A shard that has lost commits may have lost the ancestor's summary too, so it shares no earlier filter. */
    private record Ancestor(int shard, long historyId) {}

    /** For the summaries of this owner's shards. */
    public final SummaryPacer writePacer = new SummaryPacer();

    private final SummaryPacer readPacer = new SummaryPacer();
    private final Context context;
    private final ForeignShardReader reader;
    private final FilterBudget budget;
    private final Map<Ancestor, AncestorFilter> filtersByAncestor = new HashMap<>();

    public AncestorFilters(Context context, StorePipelines pipelines, FilterBudget budget) {
        this.context = context;
        this.budget = budget;
        reader = new ForeignShardReader(pipelines, () -> false);
    }

    /** {@code historyId} is that of the shard which will use the filter. */
    public AncestorFilter getFilter(int ancestorShard, long historyId) {
        return filtersByAncestor.computeIfAbsent(
                new Ancestor(ancestorShard, historyId),
                key -> new AncestorFilter(context, reader, budget, readPacer, ancestorShard));
    }
}
