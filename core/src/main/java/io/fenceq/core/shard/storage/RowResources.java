package io.fenceq.core.shard.storage;

import io.fenceq.core.environment.BrokerOptions;
import io.fenceq.core.format.RowEncoder;
import io.fenceq.core.shard.filter.FilterBudget;

/** What the {@link ShardStorage}s of one owner share. */
public final class RowResources {
    final Waiters.Budget waiterBudget = new Waiters.Budget();
    public final RowEncoder rowEncoder = new RowEncoder();
    public final PagedIndex.Budget readyBudget;
    public final PagedIndex.Budget successorBudget;
    public final PagedIndex.Budget timerBudget;
    final CacheBudget cacheBudget;
    public final FilterBudget filterBudget;

    public RowResources(BrokerOptions options) {
        cacheBudget = new CacheBudget(options.cacheBytes());
        filterBudget = new FilterBudget(options.filterBytes());
        readyBudget = new PagedIndex.Budget(options.maxIndexEntries() / 2);
        successorBudget = new PagedIndex.Budget(options.maxIndexEntries() / 4);
        timerBudget = new PagedIndex.Budget(options.maxIndexEntries() / 4);
    }
}
