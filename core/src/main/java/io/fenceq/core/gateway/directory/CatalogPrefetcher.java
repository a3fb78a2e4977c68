package io.fenceq.core.gateway.directory;

import static io.fenceq.core.common.Context.SECOND;

import io.fenceq.core.access.Principal;
import io.fenceq.core.common.Context;
import io.fenceq.core.common.Selectors;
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
 * Reads the catalog ahead for a gateway whose clients use many queues, because each miss in its cache of routes delays
 * a request by a round trip. Only misses cause page reads, so a gateway that serves few queues reads none.
 *
 * <p>A scan begins at the namespace of a missed queue and wraps around, so clients of one namespace cause reads of only that one.
 */
public final class CatalogPrefetcher {
    private static final int MISSES_PER_PAGE = 4;
    private static final int PAGE_SIZE = 256;

    private static final long SCAN_INTERVAL_NANOS = 60 * SECOND;

    private final Router router;
    private final QueueDirectory directory;
    private final List<QueueRoute> routes = new ArrayList<>();
    private String pageToken = "";
    /** The token of the current scan's first page, or null between scans. */
    private @Nullable String firstPageToken;

    private boolean hasWrappedAround;
    private int missCount;
    private long nextPageNanos;

    CatalogPrefetcher(Router router, QueueDirectory directory) {
        this.router = router;
        this.directory = directory;
    }

    /** Returns the routes that the latest scan has read so far, in its order. */
    public List<QueueRoute> getRoutes() {
        return routes;
    }

    /** In a large cluster, a page has hardly any route for a gateway that gets only the enqueues of its own shards, unless the queues share a group. */
    void recordMiss(QueueRoute route) {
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

    private void addPage(ShardResponse page, String startToken) {
        if (!hasWrappedAround && pageToken.equals(startToken)) routes.clear();
        boolean hasMore = page.getHasMore() || !(hasWrappedAround || startToken.isEmpty());
        for (QueueDescriptor queue : page.getQueuesList()) {
            QueueRoute route = directory.cacheRouteIfSpare(queue, page);
            boolean isRepeated = hasWrappedAround && queue.getName().compareTo(startToken) > 0;
            if (route == null || isRepeated || routes.size() == router.context.options.maxCachedQueues()) {
                hasMore = false;
                break;
            }
            routes.add(route);
            pageToken = queue.getName();
        }
        if (!hasMore) {
            firstPageToken = null;
        } else if (!page.getHasMore()) {
            pageToken = "";
            hasWrappedAround = true;
        }
        nextPageNanos = router.context.getNanos() + (hasMore ? page.getNextPageDelayNanos() : SCAN_INTERVAL_NANOS);
    }
}
