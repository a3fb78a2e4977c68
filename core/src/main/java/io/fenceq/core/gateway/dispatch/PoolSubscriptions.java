package io.fenceq.core.gateway.dispatch;

import static io.fenceq.core.common.Context.SECOND;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.fenceq.core.access.Principal;
import io.fenceq.core.common.Context;
import io.fenceq.core.common.Selectors;
import io.fenceq.core.common.Timers;
import io.fenceq.core.gateway.routing.Call;
import io.fenceq.core.gateway.routing.OwnerLink;
import io.fenceq.core.gateway.routing.QueueRoute;
import io.fenceq.core.gateway.routing.Subrequests;
import io.fenceq.core.membership.KnownMembership;
import io.fenceq.core.membership.OwnerThread;
import io.fenceq.core.proto.PoolShards;
import io.fenceq.core.proto.PoolSubscription;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The owners at which one pool is subscribed: those of its queues' shards, or all while it does not know them. A pool of exact
 * names looks its queues up. A pool with a prefix also subscribes at the catalog's owner, which sends it the shards. See
 * docs/dispatch.md.
 */
public final class PoolSubscriptions {
    /** A queue that is created again can lie in other shards. Its old owner reports that, unless a failure intervenes. */
    private static final long MEAN_LOOK_UP_INTERVAL_NANOS = 60 * SECOND;

    /** Lets a subscription reach its owner before the look-up that covers the time without it. */
    private static final long LOOK_UP_DELAY_NANOS = SECOND / 2;

    /**
     * A new pool with a prefix waits this long for its shards, and then subscribes everywhere. That costs more in a larger
     * cluster, whose catalog also has more pools to answer at a start.
     */
    private static final long MIN_CATALOG_TIMEOUT_NANOS = SECOND / 2;

    private static final long CATALOG_TIMEOUT_NANOS_PER_BROKER = SECOND / 100;

    private final WorkerPools pools;
    private final WorkerPool pool;
    private final Set<OwnerLink> links = new LinkedHashSet<>();
    private final Timers.Timer lookUpTimer;
    private final Timers.Timer catalogTimer;
    private final boolean hasPrefix;

    /** Null if the pool has a prefix or needs every owner, and empty until the first look-up ends. */
    private @Nullable List<QueueRoute> routes;

    /** The shards of the pool's queues, or null if it needs every owner. It is replaced, and never changed. */
    private @Nullable BitSet shards = new BitSet();

    private Set<Long> ownerIds = Set.of();
    private Set<Long> ownerIncarnations = Set.of();

    /** Makes the results of earlier look-ups void. */
    private int lookUpId;

    private boolean isLookUpReserved;

    /** Increases whenever a deletion has been reported, or its report may have been missed. */
    private int version;

    /** The partition counts, by queue ID, that the catalog had after the queues' owners had this version's subscriptions. */
    private Map<Long, Integer> confirmedPartitionCounts = Map.of();

    PoolSubscriptions(WorkerPools pools, WorkerPool pool) {
        this.pools = pools;
        this.pool = pool;
        lookUpTimer = pools.context.timers.create(this::lookUpRoutes);
        catalogTimer = pools.context.timers.create(() -> setShards(null));
        hasPrefix = pool.selectors.stream().anyMatch(Selectors::isPrefix);
    }

    void start() {
        KnownMembership membership = pools.router.membership;
        if (!hasPrefix) {
            routes = List.of();
            lookUpRoutes();
        } else if (membership.hasFullMesh() && !membership.getView().members().isEmpty()) {
            setShards(null);
        } else {
            catalogTimer.scheduleWithin(MIN_CATALOG_TIMEOUT_NANOS
                    + CATALOG_TIMEOUT_NANOS_PER_BROKER
                            * membership.getView().members().size());
            subscribeAtOwners();
        }
    }

    Set<OwnerLink> getLinks() {
        return links;
    }

    /** Returns null if the pool needs every owner. The set is empty before the first look-up, and replaced on a change. */
    public @Nullable Set<Long> getOwnerIncarnations() {
        return shards == null ? null : ownerIncarnations;
    }

    boolean isInOneStoreGroup() {
        return routes != null
                && shards != null
                && shards.stream()
                                .map(pools.context.layout::getGroup)
                                .distinct()
                                .limit(2)
                                .count()
                        == 1;
    }

    /** Returns null if the pool has a prefix or needs every owner, and nothing before the first look-up ends. */
    @Nullable
    List<QueueRoute> getRoutes() {
        return routes;
    }

    /** Returns whether the pool relies on the catalog's owner to tell it of further shards. */
    boolean isWatchingCatalog() {
        return hasPrefix && shards != null;
    }

    /** Returns the shards at whose owners the pool is subscribed. */
    BitSet copyRequiredShards() {
        var requiredShards = new BitSet();
        if (shards == null) requiredShards.set(0, pools.context.layout.getShardCount());
        else requiredShards.or(shards);
        if (hasPrefix) requiredShards.set(Context.CATALOG_SHARD);
        return requiredShards;
    }

    void onShardsReceived(PoolShards message) {
        catalogTimer.cancel();
        BitSet newShards = BitSet.valueOf(message.getShards().asReadOnlyByteBuffer());
        // A stale owner does not know the queues that a later one has created.
        if (!pools.router.observeTenure(Context.CATALOG_SHARD, message.getTenureEpoch()))
            newShards.or(copyRequiredShards());
        setShards(newShards.cardinality() == pools.context.layout.getShardCount() ? null : newShards);
    }

    int getVersion() {
        return version;
    }

    /** Returns whether {@code queues} are current, unless the report of a deletion or a split is on its way. */
    boolean areConfirmed(List<QueueRoute> queues) {
        return confirmedPartitionCounts.equals(getPartitionCounts(queues));
    }

    /** After a report, the catalog keeps the queue until its deletion has finished, so nothing is confirmed for a while. */
    void confirmRoutes(List<QueueRoute> queues, int probedVersion) {
        if (probedVersion == version && routes != null) confirmedPartitionCounts = getPartitionCounts(queues);
    }

    static Map<Long, Integer> getPartitionCounts(List<QueueRoute> queues) {
        return queues.stream().collect(Collectors.toMap(QueueRoute::queueId, QueueRoute::partitionCount, Math::min));
    }

    private void advanceVersion() {
        version++;
        confirmedPartitionCounts = Map.of();
    }

    private void scheduleLookUp() {
        if (isLookUpReserved || routes == null) return;
        isLookUpReserved = true;
        pools.requestLookUp(this);
    }

    /** Returns the number of queues that the look-up covers. */
    int scheduleAdmittedLookUp() {
        lookUpTimer.scheduleWithin(LOOK_UP_DELAY_NANOS);
        return pool.selectors.size();
    }

    /** Returns the link to {@code owner}, or null if there is none. */
    @CanIgnoreReturnValue
    @Nullable
    OwnerLink subscribeAtOwner(OwnerThread owner) {
        OwnerLink link = pools.router.openLink(owner);
        if (link != null) subscribe(link);
        else pools.subscriptionsWithMissingLinks.add(this);
        return link;
    }

    private void subscribe(OwnerLink link) {
        if (!links.add(link)) return;
        advanceVersion();
        scheduleLookUp();
        pool.addLink(link);
        DispatchRequests.of(link).subscriptionCount++;
        if (!isNeeded(link)) pools.subscriptionsWithUnneededLinks.add(this);
        link.append()
                .addSubscriptions(
                        PoolSubscription.newBuilder().setPoolId(pool.id).addAllSelectors(pool.selectors));
        // The owner sends lease notices only to subscribers, so earlier ones are lost.
        for (Session session : pool.sessions) link.append().addInterruptedSessionIds(session.id);
    }

    void onLinkOpened(OwnerLink link) {
        if (isNeeded(link)) subscribe(link);
    }

    void onLinkClosed(OwnerLink link) {
        if (!links.remove(link)) return;
        advanceVersion();
        pools.subscriptionsWithMissingLinks.add(this);
    }

    /** Subscribes at the present owners. Returns the number of shards that it looked up. */
    @CanIgnoreReturnValue
    int subscribeAtOwners() {
        pools.subscriptionsWithOldView.remove(this);
        if (shards == null) {
            // These include joining brokers, whose subscriptions are then ready before their first shard.
            Set<OwnerThread> owners = pools.router.membership.getLinkTargets();
            owners.forEach(this::subscribeAtOwner);
            return owners.size();
        }
        Set<Long> incarnations = pools.router.findOwners(shards).stream()
                .map(owner -> owner.member().incarnation())
                .collect(Collectors.toSet());
        if (!incarnations.equals(ownerIncarnations)) ownerIncarnations = incarnations;
        BitSet requiredShards = copyRequiredShards();
        Set<OwnerThread> owners = pools.router.findOwners(requiredShards);
        ownerIds = owners.stream().map(OwnerThread::getId).collect(Collectors.toSet());
        owners.forEach(this::subscribeAtOwner);
        if (!links.stream().allMatch(this::isNeeded)) pools.subscriptionsWithUnneededLinks.add(this);
        return requiredShards.cardinality();
    }

    void onRouteOutdated() {
        advanceVersion();
        if (routes == null) return;
        lookUpId++;
        setRoutes(null);
    }

    /** The caller sends the frames before any further subscription, because an owner handles those first. */
    void unsubscribeUnneededLinks() {
        if (routes != null && routes.isEmpty()) return;
        pools.subscriptionsWithUnneededLinks.remove(this);
        for (OwnerLink link : List.copyOf(links)) {
            if (isNeeded(link)) continue;
            if (pool.hasCreditsAt(link)) {
                pools.subscriptionsWithUnneededLinks.add(this);
            } else {
                unsubscribe(link);
            }
        }
    }

    void close() {
        lookUpId++;
        lookUpTimer.cancel();
        catalogTimer.cancel();
        pools.subscriptionsAwaitingLookUp.remove(this);
        pools.subscriptionsWithOldView.remove(this);
        pools.subscriptionsWithMissingLinks.remove(this);
        pools.subscriptionsWithUnneededLinks.remove(this);
        List.copyOf(links).forEach(this::unsubscribe);
    }

    /** The pool sends nothing more through {@code link}, because the owner forgets its ID. */
    private void unsubscribe(OwnerLink link) {
        links.remove(link);
        pool.removeLink(link);
        DispatchRequests.of(link).subscriptionCount--;
        link.append().addClosedPoolIds(pool.id);
    }

    private boolean isNeeded(OwnerLink link) {
        return shards == null || ownerIds.contains(link.ownerId);
    }

    private void lookUpRoutes() {
        int id = ++lookUpId;
        isLookUpReserved = false;
        pools.subscriptionsAwaitingLookUp.remove(this);
        lookUpTimer.scheduleWithin(
                MEAN_LOOK_UP_INTERVAL_NANOS / 2 + pools.context.random.nextLong(MEAN_LOOK_UP_INTERVAL_NANOS));
        var call = new Call(pools.context, Principal.ANONYMOUS, failure -> {
            if (id != lookUpId) return;
            if (failure.getProblem().getRetryable() && routes != null && !routes.isEmpty()) scheduleLookUp();
            else setRoutes(null);
        });
        Subrequests.<String, QueueRoute>runAll(
                pool.selectors,
                (name, onRoute) -> pools.directory.resolveRecentRoute(call, name, onRoute),
                newRoutes -> {
                    if (id == lookUpId) setRoutes(newRoutes);
                });
    }

    private void setRoutes(@Nullable List<QueueRoute> newRoutes) {
        routes = newRoutes;
        setShards(newRoutes == null ? null : QueueRoute.listShards(newRoutes));
    }

    private void setShards(@Nullable BitSet newShards) {
        shards = newShards;
        subscribeAtOwners();
    }
}
