package io.fenceq.core.gateway.directory;

import static io.fenceq.core.common.Context.SECOND;

import io.fenceq.core.access.Principal;
import io.fenceq.core.common.Context;
import io.fenceq.core.common.Paging;
import io.fenceq.core.common.Selectors;
import io.fenceq.core.environment.RoleExecutor;
import io.fenceq.core.gateway.routing.Call;
import io.fenceq.core.gateway.routing.QueueRoute;
import io.fenceq.core.gateway.routing.Router;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.core.proto.ShardRequest;
import io.fenceq.core.proto.ShardResponse;
import io.fenceq.protocol.v1.ListQueuesRequest;
import io.fenceq.protocol.v1.Request;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the catalog ahead for a broker whose clients use many queues, because each miss in its cache of routes delays
 * a request by a round trip. Only misses cause page reads, so a broker that serves few queues reads none.
 * It runs on the thread of the first gateway.
 *
 * <p>A scan begins at the namespace of a missed queue and wraps around, so clients of one namespace cause reads of only that one.
 */
public final class CatalogPrefetcher {
    private static final int MISSES_PER_PAGE = 8;
    private static final int PAGE_SIZE = Paging.MAX_PAGE_SIZE;

    private static final long SCAN_INTERVAL_NANOS = 60 * SECOND;

    final RouteCache cache;
    private final Router router;
    private final RoleExecutor executor;
    private final List<QueueRoute> routes = new ArrayList<>();
    private String pageToken = "";
    /** The token of the current scan's first page, or null between scans. */
    private @Nullable String firstPageToken;

    private boolean hasWrappedAround;
    private volatile boolean hasFinishedScan;
    private int missCount;
    private long nextPageNanos;

    CatalogPrefetcher(Router router, RoleExecutor executor) {
        this.router = router;
        this.executor = executor;
        cache = new RouteCache(router.context.options.maxCachedQueues());
    }

    /** Returns up to {@code maxCount} of the routes that the latest scan has read, in its order. May be called on any thread. */
    public synchronized List<QueueRoute> listRoutes(int fromIndex, int maxCount) {
        if (fromIndex >= routes.size()) return List.of();
        return List.copyOf(routes.subList(fromIndex, Math.min(routes.size(), fromIndex + maxCount)));
    }

    /** May be called on any thread. */
    void recordMiss(QueueRoute route) {
        executor.execute(() -> readPageIfDue(route));
    }

    /** A producer has taken all of {@link #listRoutes}, and still lacks {@code route}. May be called on any thread. */
    public void recordProducerMiss(QueueRoute route) {
        if (!hasFinishedScan) recordMiss(route);
    }

    /** In a large cluster, a page has hardly any route for a gateway that gets only the enqueues of its own shards, unless the queues share a group. */
    private void readPageIfDue(QueueRoute route) {
        boolean isGroupShared = route.groupId() != route.queueId();
        if (!router.membership.hasFullMesh() && !isGroupShared && hasLocalPartition(route)) return;
        if (++missCount < MISSES_PER_PAGE || router.context.getNanos() < nextPageNanos) return;
        missCount = 0;
        if (firstPageToken == null) {
            firstPageToken = Selectors.getNamespace(route.name());
            pageToken = firstPageToken;
            hasWrappedAround = false;
        }
        String startToken = firstPageToken;
        var call = new Call(router.context, Principal.ANONYMOUS, failure -> {});
        nextPageNanos = call.deadlineNanos + SECOND;
        var listing = ListQueuesRequest.newBuilder().setPageSize(PAGE_SIZE).setPageToken(pageToken);
        router.send(
                call,
                ShardRequest.newBuilder()
                        .setShard(Context.CATALOG_SHARD)
                        .setIsReadAhead(true)
                        .setRequest(Request.newBuilder().setListQueues(listing)),
                page -> addPage(page, startToken));
    }

    private boolean hasLocalPartition(QueueRoute route) {
        return router.findOwners(QueueRoute.listShards(List.of(route))).stream()
                .anyMatch(owner -> owner.member().incarnation() == router.membership.getIncarnation());
    }

    private synchronized void addPage(ShardResponse page, String startToken) {
        if (!hasWrappedAround && pageToken.equals(startToken)) routes.clear();
        boolean hasMore = page.getHasMore() || !(hasWrappedAround || startToken.isEmpty());
        for (QueueDescriptor queue : page.getQueuesList()) {
            QueueRoute route = cache.addRouteIfSpare(QueueRoute.of(queue, router.context.layout.getShardCount(), page));
            boolean isRepeated = hasWrappedAround && queue.getName().compareTo(startToken) > 0;
            if (route == null || isRepeated || routes.size() == cache.capacity) {
                hasMore = false;
                break;
            }
            routes.add(route);
            pageToken = queue.getName();
        }
        if (!hasMore) {
            firstPageToken = null;
            hasFinishedScan = true;
        } else if (!page.getHasMore()) {
            pageToken = "";
            hasWrappedAround = true;
        }
        nextPageNanos = router.context.getNanos() + (hasMore ? page.getNextPageDelayNanos() : SCAN_INTERVAL_NANOS);
    }
}
