package io.fenceq.core.ratelimit;

import io.fenceq.core.common.Context;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/** The limiters whose partitions are exempt from eviction until their next permit. Queues are admitted in FIFO order. */
final class RetainedLimiters {
    private static final long WAITER_TIMEOUT_NANOS = 10 * Context.SECOND;

    private final Context context;
    private final int maxCount;
    private final Set<PartitionLimiter> limiters = new HashSet<>();

    /** Each waiting queue's latest request, in the order of their first ones. */
    private final Map<Long, Long> requestNanosByQueueId = new LinkedHashMap<>();

    RetainedLimiters(Context context) {
        this.context = context;
        maxCount = Math.max(2, context.options.getMaxPartitions() / 4);
    }

    boolean tryAddLimiter(PartitionLimiter limiter, long queueId) {
        if (limiters.contains(limiter)) return true;
        var requestNanos = requestNanosByQueueId.values().iterator();
        while (requestNanos.hasNext() && context.getNanos() - requestNanos.next() > WAITER_TIMEOUT_NANOS)
            requestNanos.remove();
        requestNanosByQueueId.put(queueId, context.getNanos());
        int freeCount = maxCount - limiters.size();
        if (requestNanosByQueueId.keySet().stream().limit(freeCount).noneMatch(id -> id == queueId)) return false;
        requestNanosByQueueId.remove(queueId);
        return limiters.add(limiter);
    }

    void removeLimiter(PartitionLimiter limiter) {
        limiters.remove(limiter);
    }
}
