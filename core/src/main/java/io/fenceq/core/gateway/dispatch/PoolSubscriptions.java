package io.fenceq.core.gateway.dispatch;

import static io.fenceq.core.common.Context.SECOND;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.fenceq.core.access.Principal;
import io.fenceq.core.common.Selectors;
import io.fenceq.core.common.Timers;
import io.fenceq.core.gateway.routing.Call;
import io.fenceq.core.gateway.routing.OwnerLink;
import io.fenceq.core.gateway.routing.QueueRoute;
import io.fenceq.core.gateway.routing.Subrequests;
import io.fenceq.core.membership.OwnerThread;
import io.fenceq.core.proto.PoolSubscription;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The owners at which one pool is subscribed: those of its queues' partitions if it names existing queues only, and
 * otherwise all. So a pool per queue does not cost queues times brokers. See journal/scale.md.
 */
public final class PoolSubscriptions {
    /** A queue that is created again can lie in other shards. Its old owner reports that, unless a failure intervenes. */
    private static final long MEAN_LOOK_UP_INTERVAL_NANOS = 60 * SECOND;

    /** Lets a subscription reach its owner before the look-up that covers the time without it. */
    private static final long LOOK_UP_DELAY_NANOS = SECOND / 2;

    private final WorkerPools pools;
    private final WorkerPool pool;
    private final Set<OwnerLink> links = new LinkedHashSet<>();
    private final Timers.Timer lookUpTimer;

    /** Null if the pool needs every owner, and empty until the first look-up ends. */
    private @Nullable List<QueueRoute> routes;

    private Set<Long> ownerIds = Set.of();
    private Set<Long> ownerIncarnations = Set.of();

    /** Makes the results of earlier look-ups void. */
    private int lookUpId;

    private boolean isLookUpReserved;

    /** Increases whenever a deletion has been reported, or its report may have been missed. */
    private int version;

    /** The queues that the catalog had after their owners had this version's subscriptions. */
    private Set<Long> confirmedQueueIds = Set.of();

    PoolSubscriptions(WorkerPools pools, WorkerPool pool) {
        this.pools = pools;
        this.pool = pool;
        lookUpTimer = pools.context.timers.create(this::lookUpRoutes);
    }

    void start() {
        if (pool.selectors.stream().anyMatch(Selectors::isPrefix)) {
            setRoutes(null);
        } else {
            routes = List.of();
            lookUpRoutes();
        }
    }

    Set<OwnerLink> getLinks() {
        return links;
    }

    /** Returns null if the pool needs every owner. The set is empty before the first look-up, and replaced on a change. */
    public @Nullable Set<Long> getOwnerIncarnations() {
        return routes == null ? null : ownerIncarnations;
    }

    boolean isInOneStoreGroup() {
        return routes != null
                && routes.stream()
                                .flatMapToInt(route -> IntStream.range(0, route.partitionCount())
                                        .map(route::getShard))
                                .map(pools.context.layout::getGroup)
                                .distinct()
                                .limit(2)
                                .count()
                        == 1;
    }

    /** Returns null if the pool needs every owner, and nothing before the first look-up ends. */
    @Nullable
    List<QueueRoute> getRoutes() {
        return routes;
    }

    int getVersion() {
        return version;
    }

    /** Returns whether {@code queues} exist, unless the report of a deletion is on its way. */
    boolean areConfirmed(List<QueueRoute> queues) {
        return confirmedQueueIds.equals(getQueueIds(queues));
    }

    /** After a report, the catalog keeps the queue until its deletion has finished, so nothing is confirmed for a while. */
    void confirmRoutes(List<QueueRoute> queues, int probedVersion) {
        if (probedVersion == version && routes != null) confirmedQueueIds = getQueueIds(queues);
    }

    static Set<Long> getQueueIds(List<QueueRoute> queues) {
        return queues.stream().map(QueueRoute::queueId).collect(Collectors.toSet());
    }

    private void advanceVersion() {
        version++;
        confirmedQueueIds = Set.of();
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
        return link;
    }

    private void subscribe(OwnerLink link) {
        if (!links.add(link)) return;
        advanceVersion();
        scheduleLookUp();
        pool.addLink(link);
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
        if (links.remove(link)) advanceVersion();
    }

    void onViewChanged() {
        if (routes != null) pools.subscriptionsWithOldView.add(this);
    }

    /** Subscribes at the present owners. Returns the number of partitions that it looked up. */
    int applyView() {
        pools.subscriptionsWithOldView.remove(this);
        setRoutes(routes);
        return routes == null
                ? 0
                : routes.stream().mapToInt(QueueRoute::partitionCount).sum();
    }

    void onQueueDeleted() {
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
        pools.subscriptionsAwaitingLookUp.remove(this);
        pools.subscriptionsWithOldView.remove(this);
        pools.subscriptionsWithUnneededLinks.remove(this);
        List.copyOf(links).forEach(this::unsubscribe);
    }

    /** The pool sends nothing more through {@code link}, because the owner forgets its ID. */
    private void unsubscribe(OwnerLink link) {
        links.remove(link);
        pool.removeLink(link);
        link.append().addClosedPoolIds(pool.id);
    }

    private boolean isNeeded(OwnerLink link) {
        return routes == null || ownerIds.contains(link.ownerId);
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
                pool.selectors, (name, onRoute) -> pools.directory.refreshRoute(call, name, onRoute), newRoutes -> {
                    if (id == lookUpId) setRoutes(newRoutes);
                });
    }

    private void setRoutes(@Nullable List<QueueRoute> newRoutes) {
        routes = newRoutes;
        if (newRoutes == null) {
            pools.router.getLinks().forEach(this::subscribe);
            return;
        }
        Set<OwnerThread> owners = pools.router.findOwners(newRoutes);
        ownerIds = owners.stream().map(OwnerThread::getId).collect(Collectors.toSet());
        ownerIncarnations =
                owners.stream().map(owner -> owner.member().incarnation()).collect(Collectors.toSet());
        owners.forEach(this::subscribeAtOwner);
        if (!links.stream().allMatch(this::isNeeded)) pools.subscriptionsWithUnneededLinks.add(this);
    }
}
