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
    final Context context;
    final RetainedLimiters retainedLimiters;

    private final Map<LimitReference, PermitPool> poolsByLimit = new HashMap<>();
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
            pools.add(acquirePool(limit.build(), queue.getGroup().getFirstShard()));
        }
        if (!settings.getRateLimit().isEmpty()) {
            var limit = LimitReference.newBuilder().setSharedName(settings.getRateLimit());
            pools.add(acquirePool(limit.build(), Context.CATALOG_SHARD));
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
        else poolsByLimit.remove(pool.limit);
    }

    private PermitPool acquirePool(LimitReference limit, int bucketShard) {
        PermitPool pool = poolsByLimit.computeIfAbsent(
                limit,
                key -> new PermitPool(
                        context, requireNonNull(source), key, bucketShard, () -> poolsByLimit.remove(key)));
        pool.removalTimer.cancel();
        pool.limiterCount++;
        return pool;
    }
}
