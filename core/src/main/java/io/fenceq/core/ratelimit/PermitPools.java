package io.fenceq.core.ratelimit;

import static java.util.Objects.requireNonNull;

import io.fenceq.core.common.Context;
import io.fenceq.core.proto.LimitReference;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.protocol.v1.QueueSettings;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The permit pools of one owner: one for each rate limit that its partitions use. See journal/rate-limits.md. */
public final class PermitPools {
    record Key(LimitReference limit, boolean isForSkipped) {}

    final Context context;
    final RetainedLimiters retainedLimiters;
    final RequestWindow requestWindow = new RequestWindow();
    private final Map<Key, RatePermitPool> poolsByKey = new HashMap<>();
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

    public PermitSource getSource() {
        return requireNonNull(source);
    }

    /** Returns whether a lease needs a permit. */
    public static boolean hasLimit(QueueSettings settings) {
        return settings.getMaxDispatchPerSecond() > 0 || ShardLeaseLimits.mayHaveLimit(settings);
    }

    long allocateTurn() {
        return nextTurn++;
    }

    RatePermitPool acquireOwnPool(QueueDescriptor queue) {
        var limit = LimitReference.newBuilder().setQueueId(queue.getQueueId());
        limit.getRateBuilder()
                .setVersion(queue.getVersion())
                .setPerSecond(queue.getSettings().getMaxDispatchPerSecond());
        return acquirePool(
                new Key(limit.build(), /* isForSkipped= */ false),
                queue.getGroup().getFirstShard());
    }

    RatePermitPool acquireSharedPool(QueueDescriptor queue, boolean isForSkipped) {
        var limit =
                LimitReference.newBuilder().setSharedName(queue.getSettings().getRateLimit());
        return acquirePool(new Key(limit.build(), isForSkipped), Context.CATALOG_SHARD);
    }

    private RatePermitPool acquirePool(Key key, int bucketShard) {
        RatePermitPool pool = poolsByKey.computeIfAbsent(
                key, unused -> new RatePermitPool(this, key, bucketShard, () -> poolsByKey.remove(key)));
        pool.acquire();
        return pool;
    }
}
