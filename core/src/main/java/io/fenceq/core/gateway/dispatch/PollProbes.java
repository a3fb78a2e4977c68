package io.fenceq.core.gateway.dispatch;

import static io.fenceq.core.common.Context.MILLISECOND;

import io.fenceq.core.access.Principal;
import io.fenceq.core.common.Context;
import io.fenceq.core.common.Timers;
import io.fenceq.core.gateway.routing.Call;
import io.fenceq.core.gateway.routing.OwnerLink;
import io.fenceq.core.gateway.routing.QueueRoute;
import io.fenceq.core.gateway.routing.Subrequests;
import io.fenceq.core.membership.OwnerThread;
import io.fenceq.core.proto.Probe;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Problem;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The evidence that a poll needs to return nothing: each shard of its queues was open at an owner that has announced its ready
 * tasks, and the routes that led to those shards were not outdated by a deletion or a split. A stopping worker needs the same answers to know that no lease notice follows.
 */
final class PollProbes {
    private static final long MAX_RETRY_DELAY_NANOS = 500 * MILLISECOND;

    private final WorkerPools pools;
    private final WorkerPool pool;
    private final long expectedQueueId;
    private final Timers.Timer retryTimer;

    /** Null if the poll has a prefix, and so concerns all shards of its pool. */
    private @Nullable List<QueueRoute> routes;

    private BitSet probedShards = new BitSet();
    private List<Long> sessionIds = List.of();

    /** See {@link Probe#getOverdueSessionId}. */
    private long overdueSessionId;

    private @Nullable Problem refusal;
    private long retryDelayNanos = 10 * MILLISECOND;
    private int pendingCount;
    private int subscriptionVersion;
    private long viewVersion = -1;

    /** The present probes repeat complete ones at the same owners, so they only verify that no shard has left. */
    private boolean isRepeat;

    /** Announced tasks also disappear when their shard moves, so the probes must be repeated after them. */
    private boolean needsRepeat;

    /** The owners at which the present probes found tasks. Each is probed until it has none. */
    private final Set<Long> ownerIdsWithTasks = new HashSet<>();

    /** A probed shard knows a split that a route lacks. Its queue can adopt that split before the pool gets a report. */
    private boolean isSplitMissing;

    private boolean hasMissedShard;
    private boolean isLookingUp;
    private boolean areRoutesCurrent;
    private boolean isClosed;

    PollProbes(WorkerPools pools, WorkerPool pool, @Nullable List<QueueRoute> routes, long expectedQueueId) {
        this.pools = pools;
        this.pool = pool;
        this.routes = routes;
        this.expectedQueueId = expectedQueueId;
        retryTimer = pools.context.timers.create(this::sendProbes);
    }

    /** Subscribes the pool at the owners of the poll's queues, and returns their number. */
    int subscribeAtOwners() {
        if (routes == null) return pool.subscriptions.getLinks().size();
        var owners = pools.router.findOwners(findShards());
        owners.forEach(pool.subscriptions::subscribeAtOwner);
        return owners.size();
    }

    /** The probes are {@linkplain #isPending pending} until the notices of {@code ids} have arrived. */
    void awaitNotices(List<Long> ids) {
        sessionIds = ids;
        // Earlier answers do not cover these sessions, so all owners are probed.
        isRepeat = false;
        needsRepeat = false;
        sendProbes();
    }

    /** Returns new probes for the same queues. They are repeated until no owner has tasks that the overdue poll must await. */
    PollProbes sendOverdueProbes(long sessionId) {
        var probes = new PollProbes(pools, pool, routes, expectedQueueId);
        probes.overdueSessionId = sessionId;
        probes.sessionIds = sessionIds;
        probes.sendProbes();
        return probes;
    }

    void sendProbes() {
        long currentViewVersion = pools.router.membership.getView().version();
        boolean wasRepeat = isRepeat;
        isRepeat = needsRepeat && !hasMissedShard && viewVersion == currentViewVersion;
        boolean probesAllOwners = !(wasRepeat && isRepeat);
        viewVersion = currentViewVersion;
        needsRepeat = false;
        hasMissedShard = false;
        Map<OwnerThread, Probe.Builder> probesByOwner = new LinkedHashMap<>();
        probedShards = findShards();
        probedShards.stream().forEach(shard -> {
            OwnerThread owner = pools.router.membership.getOwnerThread(shard);
            if (owner == null) hasMissedShard = true;
            else if (probesAllOwners || ownerIdsWithTasks.contains(owner.getId()))
                probesByOwner.computeIfAbsent(owner, key -> Probe.newBuilder()).addShards(shard);
        });
        ownerIdsWithTasks.clear();
        pendingCount = probesByOwner.size() + 1;
        probesByOwner.forEach((owner, probe) -> {
            OwnerLink link = pool.subscriptions.subscribeAtOwner(owner);
            if (link == null) {
                onAnswered(false);
                return;
            }
            DispatchRequests.of(link)
                    .pollsByProbeId
                    .put(probe.setProbeId(pools.createId()).getProbeId(), this);
            link.append()
                    .addProbes(probe.setPoolId(pool.id)
                            .setAwaitsPoolShards(pool.subscriptions.isWatchingCatalog()
                                    && probe.getShards(0) == Context.CATALOG_SHARD)
                            .addAllSessionIds(sessionIds)
                            .setOverdueSessionId(overdueSessionId));
        });
        subscriptionVersion = pool.subscriptions.getVersion();
        onAnswered(true);
    }

    private BitSet findShards() {
        return routes == null ? pool.subscriptions.copyRequiredShards() : QueueRoute.listShards(routes);
    }

    /** The catalog's owner sends further shards before its answer. */
    private boolean hasUnprobedShard() {
        if (routes != null) return false;
        BitSet shards = findShards();
        shards.andNot(probedShards);
        return !shards.isEmpty();
    }

    void recordOwnerWithTasks(long ownerId) {
        if (overdueSessionId != 0) {
            // No announcement follows, so the retry timer repeats the probes.
            hasMissedShard = true;
        } else {
            ownerIdsWithTasks.add(ownerId);
            needsRepeat = true;
        }
    }

    void recordSplitCounts(Map<Long, Integer> splitCountsByGroupId) {
        isSplitMissing |= routes != null
                && routes.stream()
                        .anyMatch(route -> route.countSplits() < splitCountsByGroupId.getOrDefault(route.groupId(), 0));
    }

    void onAnswered(boolean isComplete) {
        hasMissedShard |= !isComplete;
        needsRepeat |= overdueSessionId == 0 && !isRepeat && pool.hasAnnouncedTasks();
        if (--pendingCount > 0 || isClosed) return;
        pools.markChanged(pool);
        hasMissedShard |= hasUnprobedShard();
        if (!hasMissedShard) return;
        retryTimer.scheduleWithin(retryDelayNanos);
        retryDelayNanos = Math.min(2 * retryDelayNanos, MAX_RETRY_DELAY_NANOS);
    }

    boolean areAnswered() {
        return pendingCount == 0;
    }

    /** Returns whether the evidence is complete, or the poll is refused. Asks the catalog if only the routes remain in doubt. */
    boolean checkComplete() {
        if (isPending()) return false;
        if (needsRepeat) {
            sendProbes();
            return false;
        }
        List<QueueRoute> probedRoutes = routes;
        if (probedRoutes == null
                || refusal != null
                || areRoutesCurrent
                || (!isSplitMissing && pool.subscriptions.areConfirmed(probedRoutes))) return true;
        isLookingUp = true;
        var call = new Call(pools.context, Principal.ANONYMOUS, failure -> {
            refusal = failure.getProblem().getRetryable() ? createUnavailable() : failure.getProblem();
            endLookUp();
        });
        Subrequests.<QueueRoute, QueueRoute>runAll(
                probedRoutes,
                (route, onRoute) -> pools.directory.refreshRoute(call, route.name(), onRoute),
                currentRoutes -> {
                    Map<Long, Integer> currentCounts = PoolSubscriptions.getPartitionCounts(currentRoutes);
                    Map<Long, Integer> probedCounts = PoolSubscriptions.getPartitionCounts(probedRoutes);
                    if (currentCounts.equals(probedCounts)) {
                        pool.subscriptions.confirmRoutes(currentRoutes, subscriptionVersion);
                    } else if (expectedQueueId != 0 && !currentCounts.keySet().equals(probedCounts.keySet())) {
                        refusal = Problems.create(
                                ErrorCode.QUEUE_NOT_FOUND, "queueId=" + expectedQueueId + " has been deleted");
                    } else if (!isClosed) {
                        routes = currentRoutes;
                        sendProbes();
                    }
                    areRoutesCurrent = true;
                    endLookUp();
                });
        return false;
    }

    /** Returns why the poll must not return an empty result, or null if it may. */
    @Nullable
    Problem findProblem() {
        return isPending() ? createUnavailable() : refusal;
    }

    void close() {
        isClosed = true;
        routes = null;
        retryTimer.cancel();
    }

    private void endLookUp() {
        isLookingUp = false;
        if (!isClosed) pools.markChanged(pool);
    }

    boolean isPending() {
        return pendingCount > 0 || hasMissedShard || isLookingUp;
    }

    private static Problem createUnavailable() {
        return Problems.create(
                ErrorCode.UNAVAILABLE,
                "the poll found no task, but a shard of its queues or the catalog did not answer in time");
    }
}
