package io.fenceq.core.shard.partition;

import io.fenceq.core.common.Context;
import io.fenceq.core.ratelimit.PermitPools;
import java.util.function.Consumer;

/** What the partitions of one owner share. */
public final class PartitionResources {
    public final LeaseBudget leaseBudget;
    final PermitPools permitPools;
    public final EvictedQueues evictedQueues;
    final PartitionBudget partitionBudget;
    final ReadyWindows readyWindows = new ReadyWindows();
    final FairnessKeyCache fairnessKeys = new FairnessKeyCache();

    /** The size of all shards' {@link IdlePartitionCache}s. */
    long idlePartitionBytes;

    final long maxIdlePartitionBytes;

    public PartitionResources(
            Context context,
            BrokerLeases brokerLeases,
            PermitPools permitPools,
            Consumer<EvictedQueue> evictionListener) {
        evictedQueues = new EvictedQueues(context, evictionListener);
        partitionBudget = new PartitionBudget(context, evictedQueues);
        this.permitPools = permitPools;
        leaseBudget = new LeaseBudget(context, brokerLeases);
        maxIdlePartitionBytes = context.options.cacheBytes() / 2;
    }
}
