package io.fenceq.core.gateway;

import static io.fenceq.core.common.Context.MILLISECOND;

import io.fenceq.core.common.Admission;
import io.fenceq.core.proto.ShardRequest;
import java.util.HashMap;
import java.util.Map;

/**
 * Limits the enqueues in flight from this gateway to one owner while the core thread of either is saturated, so that
 * completions and hand-outs, which it never limits, get the CPU first. See journal/overload.md.
 *
 * <p>The signal is the lag of the core threads, not the latency of requests: a slow or distant store makes requests slow
 * at any load, and refusing them would not help.
 */
final class EnqueueThrottle {
    // The throttle starts after this many consecutive checks with this lag, in which requests also waited this long or
    // the owner refused one. So neither a single pause nor a busy broker that keeps up starts it.
    private static final long START_LAG = 15 * MILLISECOND;
    private static final long START_WAIT = 250 * MILLISECOND;
    private static final int CHECKS_BEFORE_START = 5;

    /** Once started, the limit falls while the lag is above this, and rises otherwise. */
    private static final long TARGET_LAG = START_LAG;

    /** Longer than the SDK's maximum backoff, so that its next wave of retries meets the throttle. */
    private static final int CHECKS_WITHOUT_REFUSAL_BEFORE_END = 30;

    /**
     * The lowest limit is this share of maxPendingEnqueues, or 1,024 by default. The limit divided by the latency is the
     * rate that remains, so with less, a cluster on a slow network refuses a load that it could carry.
     */
    private static final int MIN_LIMIT_DIVISOR = 32;

    /** A shard with fewer enqueues in flight is never refused. */
    private static final int MIN_SHARD_SHARE = 4;

    private final int shardCount;
    private final int minLimit;
    private final Map<Long, Permit> permitsByRequestId = new HashMap<>();
    private int[] taskCountByShard = {};
    private int taskCount;
    private int activeShardCount;
    // 0 while the throttle is off.
    private int limit;
    private boolean hasOwnerRefused;
    private int laggingCheckCount;
    private int checkCountSinceRefusal;

    private record Permit(int shard, int taskCount) {}

    EnqueueThrottle(int shardCount, int maxPendingEnqueues) {
        minLimit = Math.max(128, maxPendingEnqueues / MIN_LIMIT_DIVISOR);
        this.shardCount = shardCount;
    }

    /** Returns whether {@code request} may be sent. Beyond the limit, only shards below an equal share are admitted. */
    boolean tryAcquire(ShardRequest request) {
        if (limit == 0) return true;
        int requestTaskCount = Admission.countEnqueues(request.getRequest());
        if (requestTaskCount == 0) return true;
        int shard = request.getShard();
        if (taskCount >= limit && taskCountByShard[shard] >= Math.max(MIN_SHARD_SHARE, limit / activeShardCount)) {
            checkCountSinceRefusal = 0;
            return false;
        }
        permitsByRequestId.put(request.getId(), new Permit(shard, requestTaskCount));
        addTasks(shard, requestTaskCount);
        return true;
    }

    /** Call when any request has ended. */
    void release(long requestId) {
        Permit permit = taskCount == 0 ? null : permitsByRequestId.remove(requestId);
        if (permit != null) addTasks(permit.shard, -permit.taskCount);
    }

    void recordOwnerRefusal() {
        hasOwnerRefused = true;
    }

    /** Call every 100 ms. {@code waitNanos} is the age of the oldest unanswered request. */
    void adjustLimit(long lagNanos, long waitNanos) {
        boolean isBehind = hasOwnerRefused || waitNanos > START_WAIT;
        hasOwnerRefused = false;
        if (limit == 0) {
            laggingCheckCount = lagNanos > START_LAG && isBehind ? laggingCheckCount + 1 : 0;
            if (laggingCheckCount < CHECKS_BEFORE_START) return;
            if (taskCountByShard.length == 0) taskCountByShard = new int[shardCount];
            laggingCheckCount = 0;
            checkCountSinceRefusal = 0;
            limit = 4 * minLimit;
        } else if (lagNanos > TARGET_LAG) {
            limit = Math.max(minLimit, limit - limit / 8);
        } else if (checkCountSinceRefusal++ == 0) {
            limit += limit / 8;
        } else if (checkCountSinceRefusal > CHECKS_WITHOUT_REFUSAL_BEFORE_END) {
            limit = 0;
        }
    }

    private void addTasks(int shard, int delta) {
        if (taskCountByShard[shard] == 0) activeShardCount++;
        taskCountByShard[shard] += delta;
        if (taskCountByShard[shard] == 0) activeShardCount--;
        taskCount += delta;
    }
}
