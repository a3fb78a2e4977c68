package io.fenceq.core.shard;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.fenceq.core.common.Context;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.lease.StorePipelines;
import io.fenceq.core.ratelimit.PermitPools;
import io.fenceq.core.shard.feed.FeedCache;
import io.fenceq.core.shard.filter.AncestorFilters;
import io.fenceq.core.shard.operation.OperationMemory;
import io.fenceq.core.shard.partition.BrokerLeases;
import io.fenceq.core.shard.partition.EvictedQueue;
import io.fenceq.core.shard.partition.PartitionResources;
import io.fenceq.core.shard.row.WaitingTaskBudget;
import io.fenceq.core.shard.storage.RowResources;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** What the shards of one broker share. */
public final class ShardResources {
    private static final int MAX_PERMITTED_SCOPES = 64;

    public final PermitPools permitPools;

    final Context context;
    public final StorePipelines pipelines;
    public final RowKeys rowKeys = new RowKeys();
    final RowResources storage;
    final WaitingTaskBudget waitingTaskBudget;
    final AncestorFilters ancestorFilters;
    final FeedCache.Budget feedBudget = new FeedCache.Budget();
    public final PartitionResources partitions;
    private final List<OperationMemory> operationMemoryByGroup = new ArrayList<>();
    private final AtomicLong usedOperationBytes = new AtomicLong();

    /** A check can scan the catalog, so its success is remembered. */
    public final Cache<GroupScope, Boolean> permittedScopes = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(MAX_PERMITTED_SCOPES)
            .build();

    /** The latest time that the catalog has given to a gateway for reading a page of queues ahead. */
    public long lastReadAheadTurnNanos;

    /** {@code evictionListener} receives each queue whose {@link EvictedQueue#hasDispatchableTasks} may have changed. */
    public ShardResources(
            Context context,
            StorePipelines pipelines,
            BrokerLeases brokerLeases,
            Consumer<EvictedQueue> evictionListener) {
        this.context = context;
        this.pipelines = pipelines;
        permitPools = new PermitPools(context);
        partitions = new PartitionResources(context, brokerLeases, permitPools, evictionListener);
        storage = new RowResources(context.options);
        waitingTaskBudget = new WaitingTaskBudget(context.options, partitions.leaseBudget::getOwnWeight);
        ancestorFilters = new AncestorFilters(context, pipelines, storage.filterBudget);
    }

    OperationMemory getOperationMemory(int group) {
        while (operationMemoryByGroup.size() <= group)
            operationMemoryByGroup.add(new OperationMemory(context, usedOperationBytes));
        return operationMemoryByGroup.get(group);
    }

    /** Returns the number of leased tasks, in which one with a long history counts several times. */
    public int getLeaseCount() {
        return partitions.leaseBudget.getOwnWeight();
    }
}
