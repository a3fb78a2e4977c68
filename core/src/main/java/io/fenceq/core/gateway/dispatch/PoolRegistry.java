package io.fenceq.core.gateway.dispatch;

import static io.fenceq.core.common.Context.SECOND;

import com.google.common.primitives.Longs;
import io.fenceq.core.common.HeapSizes;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Problem;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Creates and closes the pools of one gateway, and limits their memory, which also limits that at the owners. */
public final class PoolRegistry {
    /** A pool stays subscribed this long after a poll, so that successive polls share one subscription. */
    private static final long LINGER_NANOS = 10 * SECOND;

    /**
     * Replaces that while the worker of a poll runs its tasks. The turns of queues and owners start anew with a subscription, so
     * each poll of a worker with long tasks would otherwise serve the same queue.
     */
    private static final long BUSY_LINGER_NANOS = 300 * SECOND;

    /** A pool whose next poll has come after its expiry then stays for this multiple of that interval, up to the limit. */
    private static final int LINGER_PER_POLL_INTERVAL = 4;

    private static final long MAX_BUSY_LINGER_NANOS = 86_400 * SECOND;

    // The heap size of a pool and of each of its selectors, at this gateway and one owner, without the selectors' text.
    private static final int POOL_BYTES = 1_024;
    private static final int SELECTOR_BYTES = 1_024;

    private static final int MAX_BYTES_PER_PENDING_BYTE = 2;

    /** Holds the largest valid list. */
    private static final long MIN_LIMIT_BYTES = 2 << 20;

    private final WorkerPools pools;
    private final Map<List<String>, WorkerPool> poolsBySelectors = new HashMap<>();
    private final Map<Long, WorkerPool> poolsById = new LinkedHashMap<>();
    // The pools without a session, in the order of their expiry.
    private final ObjectLinkedOpenHashSet<WorkerPool> idlePools = new ObjectLinkedOpenHashSet<>();
    // Likewise, for those whose last poll has returned tasks.
    private final Set<WorkerPool> busyPools = new TreeSet<>(
            Comparator.<WorkerPool>comparingLong(pool -> pool.expiryNanos).thenComparingLong(pool -> pool.id));
    private long byteCount;

    PoolRegistry(WorkerPools pools) {
        this.pools = pools;
    }

    Collection<WorkerPool> getPools() {
        return poolsById.values();
    }

    @Nullable
    WorkerPool findPool(long poolId) {
        return poolsById.get(poolId);
    }

    /** Closes unused pools until that of {@code selectors} fits. Returns the refusal if it does not. */
    public @Nullable Problem admitPool(List<String> selectors) {
        long maxBytes = Math.max(MIN_LIMIT_BYTES, MAX_BYTES_PER_PENDING_BYTE * pools.context.options.maxPendingBytes());
        if (byteCount <= maxBytes || poolsBySelectors.containsKey(toKey(selectors))) return null;
        closeIdlePools(maxBytes);
        if (byteCount <= maxBytes) return null;
        return Problems.create(
                ErrorCode.OVERLOADED,
                "the gateway's workers have too many distinct lists of queues; use equal lists or prefixes");
    }

    /** Returns the pool of {@code selectors}, with one more session. Call {@link #leavePool} when the session ends. */
    WorkerPool joinPool(List<String> selectors) {
        List<String> key = toKey(selectors);
        WorkerPool pool = poolsBySelectors.get(key);
        if (pool == null) {
            pool = new WorkerPool(pools, pools.createId(), key);
            pool.busyLingerNanos = chooseBusyLingerNanos(key);
            poolsBySelectors.put(key, pool);
            poolsById.put(pool.id, pool);
            byteCount += estimateBytes(pool);
            pools.startPool(pool);
        }
        pool.sessionCount++;
        idlePools.remove(pool);
        busyPools.remove(pool);
        return pool;
    }

    private long chooseBusyLingerNanos(List<String> key) {
        long intervalNanos =
                pools.pollIntervals.takeIntervalNanos(key, pools.context.toClockNanos(pools.context.getNanos()));
        return Longs.constrainToRange(
                LINGER_PER_POLL_INTERVAL * intervalNanos, BUSY_LINGER_NANOS, MAX_BUSY_LINGER_NANOS);
    }

    private void recordExpiredPool(WorkerPool pool) {
        if (pools.context.getNanos() >= pool.expiryNanos)
            pools.pollIntervals.recordExpiry(
                    pool.selectors, pools.context.toClockNanos(pool.expiryNanos - pool.busyLingerNanos));
    }

    /** A stream's worker has usually moved, and its pool would only attract announcements and credit requests. */
    void leavePool(Session session) {
        WorkerPool pool = session.pool;
        if (--pool.sessionCount > 0) return;
        if (session instanceof PollSession poll && poll.hasTasks()) {
            pool.expiryNanos = pools.context.getNanos() + pool.busyLingerNanos;
            busyPools.add(pool);
        } else if (session instanceof PollSession) {
            pool.expiryNanos = pools.context.getNanos() + LINGER_NANOS;
            idlePools.add(pool);
        } else {
            pool.expiryNanos = pools.context.getNanos();
            idlePools.addAndMoveToFirst(pool);
        }
    }

    void closeExpiredPools() {
        closeIdlePools(Long.MAX_VALUE);
    }

    private void closeIdlePools(long maxBytes) {
        closePools(idlePools, maxBytes, pool -> {});
        closePools(busyPools, maxBytes, this::recordExpiredPool);
    }

    private void closePools(Iterable<WorkerPool> poolsInExpiryOrder, long maxBytes, Consumer<WorkerPool> onClosed) {
        for (Iterator<WorkerPool> iterator = poolsInExpiryOrder.iterator(); iterator.hasNext(); ) {
            WorkerPool pool = iterator.next();
            if (byteCount <= maxBytes && pools.context.getNanos() < pool.expiryNanos) return;
            if (!pool.isUnused()) continue;
            iterator.remove();
            poolsById.remove(pool.id);
            poolsBySelectors.remove(pool.selectors);
            byteCount -= estimateBytes(pool);
            pool.subscriptions.close();
            onClosed.accept(pool);
        }
    }

    private static List<String> toKey(List<String> selectors) {
        return selectors.stream().distinct().sorted().toList();
    }

    private static long estimateBytes(WorkerPool pool) {
        return POOL_BYTES + (long) SELECTOR_BYTES * pool.selectors.size() + HeapSizes.estimateStrings(pool.selectors);
    }
}
