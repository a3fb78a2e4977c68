package io.fenceq.core.ratelimit;

import static java.util.Objects.requireNonNull;

import io.fenceq.core.common.Context;
import io.fenceq.core.proto.LimitReference;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.protocol.v1.QueueSettings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The permit pools of one owner: one for each rate limit that its partitions use. See journal/rate-limits.md. */
public final class PermitPools {
    /** The {@link PartitionLimiter skipped} partitions of a shared limit have a second pool. */
    record Key(LimitReference limit, boolean isForSkipped) {}

    final Context context;
    final RetainedLimiters retainedLimiters;

    private final Map<Key, PermitPool> poolsByKey = new HashMap<>();
    private @Nullable PermitSource source;
    private long nextTurn;

    public PermitPools(Context context) {
        this.context = context;
        retainedLimiters = new RetainedLimiters(context);
    }

    /** Call before the owner opens a shard. */
    public void setSource(PermitSource newSource) {
        source = newSource;
    }

    public static boolean hasLimit(QueueSettings settings) {
        return settings.getMaxDispatchPerSecond() > 0
                || !settings.getRateLimit().isEmpty();
    }

    /** Returns the limiter of a partition of {@code queue}, which {@link #hasLimit has a limit}. */
    public PartitionLimiter createLimiter(QueueDescriptor queue, Runnable onAvailable) {
        QueueSettings settings = queue.getSettings();
        List<PermitPool> pools = new ArrayList<>(2);
        if (settings.getMaxDispatchPerSecond() > 0) {
            var limit = LimitReference.newBuilder().setQueueId(queue.getQueueId());
            limit.getRateBuilder().setVersion(queue.getVersion()).setPerSecond(settings.getMaxDispatchPerSecond());
            pools.add(acquirePool(
                    new Key(limit.build(), /* isForSkipped= */ false),
                    queue.getGroup().getFirstShard()));
        }
        if (!settings.getRateLimit().isEmpty()) {
            var limit = LimitReference.newBuilder().setSharedName(settings.getRateLimit());
            pools.add(acquirePool(new Key(limit.build(), /* isForSkipped= */ false), Context.CATALOG_SHARD));
        }
        return new PartitionLimiter(this, pools, onAvailable);
    }

    long allocateTurn() {
        return nextTurn++;
    }

    /**
     * A pool stays while it is a waiter of its bucket, because a successor would wait behind it. One that is removed
     * still reports its last permits to the bucket.
     */
    void releasePool(PermitPool pool) {
        if (--pool.limiterCount > 0) return;
        if (context.getNanos() < pool.getWaiterExpiryNanos()) pool.removalTimer.scheduleBy(pool.getWaiterExpiryNanos());
        else poolsByKey.remove(pool.key);
    }

    /** Releases {@code pool}, which belongs to a shared limit, and returns the other pool of that limit. */
    PermitPool exchangeSharedPool(PermitPool pool) {
        releasePool(pool);
        return acquirePool(new Key(pool.key.limit(), !pool.key.isForSkipped()), Context.CATALOG_SHARD);
    }

    private PermitPool acquirePool(Key key, int bucketShard) {
        PermitPool pool = poolsByKey.computeIfAbsent(
                key,
                unused -> new PermitPool(
                        context, requireNonNull(source), key, bucketShard, () -> poolsByKey.remove(key)));
        pool.removalTimer.cancel();
        pool.limiterCount++;
        return pool;
    }
}
