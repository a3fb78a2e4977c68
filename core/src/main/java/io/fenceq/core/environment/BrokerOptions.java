package io.fenceq.core.environment;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * The limits of a broker's buffers and caches.
 *
 * @param idBlockSize task IDs per epoch; at most 2^20
 * @param maxBatchBytes the size at which a commit is sealed, and at which a store request or a frame is sent
 * @param maxRequestsInFlight store requests of each kind that await their result, per store group. Work that arrives
 *     meanwhile joins the next request, so batches grow with load and an idle broker adds no delay.
 * @param cacheBytes cached rows that are not in use
 * @param maxPageRows the largest page of an index
 * @param maxIndexEntries index entries in memory, beyond which each index keeps only a minimal page
 * @param maxCachedQueues queue routes, which all gateways of a broker share
 * @param maxPendingEnqueues unanswered enqueues at the gateways; and at the owner, the waiting and again the started ones.
 *     A shard that is being taken over may hold a quarter of those. Other requests have four times this limit, so that workers drain an overloaded broker.
 * @param maxPendingBytes the size of those enqueues, and again of the hand-outs that await their commit
 * @param maxLeases leased tasks of typical size, beyond which only a queue without a lease gets one
 * @param loadResolution requests per second. Placement ignores a smaller load, and a smaller change of load.
 * @param maxFullMeshSize up to this many brokers, a gateway with workers has a link to every owner, and subscribes a prefix at
 *     each. A larger cluster opens links on demand. All brokers need the same value.
 * @param filterBytes the filters of task keys and ordering keys, beyond which more enqueues read the store
 */
public record BrokerOptions(
        int idBlockSize,
        int maxBatchBytes,
        int maxRequestsInFlight,
        long cacheBytes,
        int maxPageRows,
        int maxIndexEntries,
        int maxCachedQueues,
        int maxPendingEnqueues,
        long maxPendingBytes,
        int maxLeases,
        int loadResolution,
        int maxFullMeshSize,
        long filterBytes) {
    public static final int MAX_ID_BLOCK_SIZE = 1 << 20;

    private static final int MIN_EVICTED_QUEUE_LIMIT = 4_096;

    public BrokerOptions {
        checkArgument(idBlockSize >= 1 && idBlockSize <= MAX_ID_BLOCK_SIZE, "idBlockSize=%s", idBlockSize);
        checkArgument(maxRequestsInFlight >= 1, "maxRequestsInFlight=%s", maxRequestsInFlight);
        checkArgument(maxPageRows >= 1, "maxPageRows=%s", maxPageRows);
    }

    /** Returns these options with each limit on one thread's memory multiplied by {@code factor}. */
    public BrokerOptions scaleLimits(double factor) {
        return new BrokerOptions(
                idBlockSize,
                maxBatchBytes,
                maxRequestsInFlight,
                (long) (factor * (double) cacheBytes),
                maxPageRows,
                (int) (factor * maxIndexEntries),
                maxCachedQueues,
                Math.max(1, (int) (factor * maxPendingEnqueues)),
                (long) (factor * (double) maxPendingBytes),
                Math.max(1, (int) (factor * maxLeases)),
                loadResolution,
                maxFullMeshSize,
                (long) (factor * (double) filterBytes));
    }

    /** Returns how many idle partitions a shard keeps resident, which is so few that their rows fit into one page. */
    public int getMaxIdlePartitions() {
        return maxPageRows / 8;
    }

    /** Returns how many calls an owner takes through all their stages at a time. Their objects fit the second-level cache. */
    public int getChunkCallCount() {
        return Math.max(4, maxPageRows / 8);
    }

    /** Returns how many partitions an owner keeps in memory. One takes up to twice as much as a lease. */
    public int getMaxPartitions() {
        return maxLeases / 2;
    }

    /** Returns how many feeds an owner keeps in memory although they are unused. One takes a tenth as much as a lease. */
    public int getMaxFeeds() {
        return maxLeases / 2;
    }

    /**
     * Returns the number of queues with evicted partitions at which an owner refuses to start further backlogs. They then take over a
     * third of the heap, which only {@link #filterBytes} follows beyond 8 GiB.
     */
    public long getMaxEvictedQueues() {
        return Math.max(MIN_EVICTED_QUEUE_LIMIT, filterBytes / 192);
    }

    /** Returns limits in proportion to this JVM's maximum heap size. */
    public static BrokerOptions getDefaults() {
        long heapBytes = Math.min(Runtime.getRuntime().maxMemory(), 8L << 30);
        return new BrokerOptions(
                /* idBlockSize= */ MAX_ID_BLOCK_SIZE,
                /* maxBatchBytes= */ 1 << 20,
                /* maxRequestsInFlight= */ 4,
                /* cacheBytes= */ heapBytes / 16,
                /* maxPageRows= */ 1024,
                /* maxIndexEntries= */ (int) (heapBytes / 4096),
                /* maxCachedQueues= */ (int) (heapBytes / 4096),
                /* maxPendingEnqueues= */ (int) Math.min(32_768, heapBytes / 32_768),
                /* maxPendingBytes= */ Math.min(64 << 20, heapBytes / 32),
                /* maxLeases= */ (int) (heapBytes / 6144),
                /* loadResolution= */ 300,
                /* maxFullMeshSize= */ 16,
                /* filterBytes= */ Runtime.getRuntime().maxMemory() / 8);
    }
}
