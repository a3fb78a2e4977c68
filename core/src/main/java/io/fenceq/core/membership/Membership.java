package io.fenceq.core.membership;

import static io.fenceq.core.common.Context.MILLISECOND;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimap;
import com.google.common.collect.TreeMultimap;
import io.fenceq.core.common.Context;
import io.fenceq.core.common.Timers;
import io.fenceq.core.proto.PlacementState;
import io.fenceq.store.Member;
import io.fenceq.store.MembershipView;
import io.fenceq.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This broker's heartbeats, its view of the live brokers, and the placement that follows from that view. */
public final class Membership {
    private static final long HEARTBEAT_INTERVAL_NANOS = 200 * MILLISECOND;
    private static final long MAX_VIEW_AGE_NANOS = 1_500 * MILLISECOND;
    /** A thread whose heartbeat is this late lacks CPU time. That shows before the broker has any shard. */
    private static final long LATE_HEARTBEAT_NANOS = 100 * MILLISECOND;

    private static final long LAG_PERIOD_NANOS = 1_500 * MILLISECOND;
    private static final int MAX_REPORTED_PEERS = 32;
    private static final Logger LOG = LoggerFactory.getLogger(Membership.class);

    /** This broker's owners. */
    public interface LocalOwners {
        int getCount();

        /** Returns whether the thread of an owner has stopped making progress. */
        boolean isAnyStalled();

        /** Returns whether an owner has shards that it has not opened yet. */
        boolean isAnyLoading();

        /** Returns whether that owner currently gets more enqueues than it can start. */
        boolean isSaturated(int threadIndex);

        /** Returns the share of a core that the busiest owner has recently used. */
        double getUtilization();

        /** Returns whether the first gateway of the broker with {@code incarnation} has a link to the first owner. */
        boolean hasLinkFrom(long incarnation);
    }

    private final Context context;
    private final Store store;
    private final LocalOwners owners;
    private final BrokerLocation location;
    private final Timers.Timer heartbeatTimer;
    private final Timers.Timer viewTimer;
    private final List<Consumer<MembershipView>> listeners = new ArrayList<>();
    private final List<Consumer<ClusterSnapshot>> snapshotListeners = new ArrayList<>();
    private final Multimap<Integer, Integer> unreachableGroupsByThread = TreeMultimap.create();
    private final Participation participation;
    private final LoadBalancer loadBalancer;
    private Member self;
    private PlacementState state;
    private MembershipView view = new MembershipView(0, List.of());
    private MembershipView latestView = view;
    private Map<Long, Member> membersByIncarnation = Map.of();
    private Placement placement = Placement.EMPTY;
    private Set<OwnerThread> linkTargets = Set.of();
    private long freshUntilNanos;
    private long heartbeatDueNanos = Long.MAX_VALUE;
    private long lagEndNanos;
    private String ownSlowReason = "";
    private boolean isReplaced;

    public Membership(Context context, Store store, Member self, BrokerLocation location, LocalOwners owners) {
        this.location = location;
        this.owners = owners;
        this.context = context;
        this.store = store;
        state = PlacementState.newBuilder()
                .setOwnerThreadCount(owners.getCount())
                .setCapacity(location.computeCapacity(owners.getCount()))
                .setIsInStandby(true)
                .build();
        this.self = Peer.encode(self, true, state);
        participation = new Participation(context, this);
        loadBalancer = new LoadBalancer(context, this, owners);
        heartbeatTimer = context.timers.create(this::sendHeartbeat);
        heartbeatTimer.scheduleWithin(0);
        viewTimer = context.timers.create(() -> adoptView(latestView));
        store.setViewListener(this::receiveView);
    }

    /** Calls {@code listener} after each change of the view, with the previous view. */
    public void addListener(Consumer<MembershipView> listener) {
        listeners.add(listener);
    }

    /** Calls {@code listener} after each change of the view, and with each heartbeat. */
    public void addSnapshotListener(Consumer<ClusterSnapshot> listener) {
        snapshotListeners.add(listener);
    }

    public ClusterSnapshot takeSnapshot() {
        return new ClusterSnapshot(
                view,
                membersByIncarnation.keySet(),
                placement,
                linkTargets,
                context.toClockNanos(freshUntilNanos),
                store.getReplicaStatuses());
    }

    public MembershipView getView() {
        return view;
    }

    public long getIncarnation() {
        return self.incarnation();
    }

    public boolean isMember(long incarnation) {
        return membersByIncarnation.containsKey(incarnation);
    }

    boolean isAssignedHere(int shard) {
        Member owner = placement.getOwner(shard);
        return owner != null && owner.incarnation() == self.incarnation();
    }

    /** Returns whether the store confirmed the view in answer to a recent heartbeat. */
    private boolean isViewFresh() {
        return context.getNanos() < freshUntilNanos;
    }

    /** Returns whether this broker has taken its share of the shards, and is neither stopping nor cut off. */
    public boolean isActive() {
        Member published = membersByIncarnation.get(self.incarnation());
        return isViewFresh()
                && participation.isActive()
                && !placement.isExcluded(self.incarnation())
                && published != null
                && !published.isDraining()
                && Peer.decode(published).state().getWithheldStepCount() == 0;
    }

    /**
     * Returns whether a serving witness has neither connected to this one nor reported that it cannot. After such a
     * report, {@link BrokenLinks} excludes one of the two as soon as this one asks for shards.
     */
    boolean hasUnconnectedPeer() {
        return placement.peers.stream()
                .anyMatch(peer -> placement.isWitness(peer.getIncarnation(), self.incarnation())
                        && !peer.member().isDraining()
                        && !placement.isExcluded(peer.getIncarnation())
                        && !owners.hasLinkFrom(peer.getIncarnation())
                        && !peer.state().getUnreachableIncarnationsList().contains(self.incarnation()));
    }

    boolean isLoadingShards() {
        return owners.isAnyLoading();
    }

    boolean isSaturated() {
        return IntStream.range(0, owners.getCount()).anyMatch(owners::isSaturated);
    }

    /** Returns whether this thread has recently sent a heartbeat late. */
    boolean isLagging() {
        return context.getNanos() < lagEndNanos || context.getNanos() - LATE_HEARTBEAT_NANOS >= heartbeatDueNanos;
    }

    boolean hasReachedAllStoreGroups() {
        return store.hasReachedAllGroups();
    }

    public void startDraining() {
        participation.startStopping();
    }

    /** Delays the end of the standby, because a gateway has connected. */
    public void extendStandby() {
        participation.extendStandby();
    }

    public boolean isDrainingPublished() {
        Member published = membersByIncarnation.get(self.incarnation());
        return participation.isStopping()
                && self.isDraining()
                && (published == null ? isReplaced : published.isDraining());
    }

    /** Adds to the load of a shard that is assigned here. May be called on any thread. */
    public void recordRequests(int shard, int requestCount) {
        loadBalancer.recordRequests(shard, requestCount);
    }

    /** Publishes which members this broker's gateways do not reach. */
    public void reportUnreachablePeers(SortedSet<Long> incarnations) {
        publishState(state.toBuilder()
                .clearUnreachableIncarnations()
                .addAllUnreachableIncarnations(Iterables.limit(incarnations, MAX_REPORTED_PEERS))
                .setIsCutOffFromMajority(incarnations.size() > MAX_REPORTED_PEERS
                        && 2 * incarnations.size() >= view.members().size())
                .build());
    }

    /** Publishes which store groups answer none of the writes of one of this broker's owners. */
    public void reportUnreachableGroups(int threadIndex, List<Integer> groups) {
        unreachableGroupsByThread.replaceValues(threadIndex, groups);
        publishState(state.toBuilder()
                .clearUnreachableGroups()
                .addAllUnreachableGroups(ImmutableSet.copyOf(unreachableGroupsByThread.values()))
                .build());
    }

    /** Publishes why this process is slow; {@code reason} is empty after its recovery. */
    public void reportSlowness(String reason) {
        ownSlowReason = reason;
        updateSlowReason();
    }

    private void updateSlowReason() {
        String reason = ownSlowReason.isEmpty() ? store.getLocalSlowReason() : ownSlowReason;
        if (reason.equals(state.getSlowReason())) return;
        if (reason.isEmpty() && placement.isDrainedAsSlow(self.incarnation())) participation.startRejoining();
        PlacementState.Builder newState = state.toBuilder().setSlowReason(reason);
        if (state.getSlowReason().isEmpty()) newState.setSlowSinceViewVersion(view.version());
        publishState(newState.build());
    }

    long getRequestCount() {
        return loadBalancer.countRequests();
    }

    Placement getPlacement() {
        return placement;
    }

    PlacementState getState() {
        return state;
    }

    void publishState(PlacementState newState) {
        publishMember(self.isDraining(), newState);
    }

    void publishWithheldSteps(int stepCount) {
        boolean isDraining = stepCount == Placement.STEP_COUNT;
        publishMember(
                isDraining,
                state.toBuilder()
                        .setWithheldStepCount(isDraining ? 0 : stepCount)
                        .setIsInStandby(isDraining && !participation.isStopping())
                        .build());
    }

    /** Ends a join with the shards that this broker has now. */
    void declineWithheldShards() {
        Member joined = Peer.encode(
                self, false, state.toBuilder().clearWithheldStepCount().build());
        Placement joinedPlacement = placement.computeNext(
                view.members().stream()
                        .map(member -> member.incarnation() == self.incarnation() ? joined : member)
                        .toList(),
                Objects.requireNonNullElse(view.layout(), context.layout));
        loadBalancer.declineShards(IntStream.range(0, context.layout.getShardCount())
                .filter(shard -> joined.equals(joinedPlacement.getOwner(shard)) && !isAssignedHere(shard))
                .boxed()
                .toList());
    }

    private void publishMember(boolean isDraining, PlacementState newState) {
        if (isDraining == self.isDraining() && newState.equals(state)) return;
        state = newState;
        self = Peer.encode(self, isDraining, state);
        sendHeartbeat();
    }

    private void sendHeartbeat() {
        if (context.getNanos() - LATE_HEARTBEAT_NANOS >= heartbeatDueNanos)
            lagEndNanos = context.getNanos() + LAG_PERIOD_NANOS;
        // Without heartbeats this broker leaves the view, and others take over the stalled owner's shards.
        if (!owners.isAnyStalled()) refreshView();
        // The replicas' statuses also change while the store does not answer.
        publishSnapshot();
        long intervalNanos = HEARTBEAT_INTERVAL_NANOS
                * MembershipView.getHeartbeatFactor(view.members().size());
        heartbeatDueNanos = context.getNanos() + intervalNanos;
        heartbeatTimer.scheduleWithin(intervalNanos);
    }

    private void refreshView() {
        long sentNanos = context.getNanos();
        store.sendHeartbeat(self, currentView -> {
            long maxAgeNanos = MAX_VIEW_AGE_NANOS
                    * MembershipView.getHeartbeatFactor(currentView.members().size());
            freshUntilNanos = Math.max(freshUntilNanos, sentNanos + maxAgeNanos);
            adoptView(currentView);
            checkReplacement();
            store.findZonePriority(location.zone())
                    .ifPresent(priority -> publishState(
                            state.toBuilder().setZonePriority(priority).build()));
            updateClaim();
            updateSlowReason();
            publishSnapshot();
        });
    }

    private void checkReplacement() {
        boolean wasReplaced = isReplaced;
        isReplaced = !isMember(self.incarnation()) && view.hasOtherIncarnation(self);
        if (isReplaced && !wasReplaced)
            LOG.error(
                    "Another running broker has --name {}. This one owns no shards and is not ready until that one stops.",
                    self.name());
    }

    /**
     * Of the views that arrive before one flush, only the last is adopted. A broker that worked through each would fall
     * behind with its heartbeats, and its expiry would cause further views. See journal/scale.md.
     */
    private void receiveView(MembershipView newView) {
        if (newView.version() > latestView.version()) latestView = newView;
        // This cannot wait for the adoption, because an overdue heartbeat would claim all shards again.
        if (latestView.version() > view.version()
                && latestView.members().stream().noneMatch(member -> member.incarnation() == self.incarnation()))
            participation.onRemoved();
        viewTimer.scheduleWithin(0);
    }

    private void adoptView(MembershipView newView) {
        if (newView.version() <= view.version()) return;
        MembershipView previousView = view;
        view = newView;
        membersByIncarnation = Maps.uniqueIndex(view.members(), Member::incarnation);
        Placement previousPlacement = placement;
        placement = placement.computeNext(view.members(), Objects.requireNonNullElse(view.layout(), context.layout));
        loadBalancer.onOwnersChanged(placement.listChangedOwners(previousPlacement));
        linkTargets = ImmutableSet.<OwnerThread>builder()
                .addAll(placement.listOwners())
                .addAll(view.members().stream()
                        .filter(Member::isDraining)
                        .flatMap(member -> placement.listOwnerThreads(member).stream())
                        .iterator())
                .build();
        if (isMember(self.incarnation()))
            participation.onRegistered(view.members().stream().allMatch(Member::isDraining));
        for (Consumer<MembershipView> listener : listeners) listener.accept(previousView);
        publishSnapshot();
        updateClaim();
    }

    private void updateClaim() {
        if (context.layout.groupCount() == 1 || !self.equals(membersByIncarnation.get(self.incarnation()))) return;
        List<Integer> nearGroups = BrokerLocation.selectGroups(
                BrokerLocation.mergeNearGroups(
                        store.listNearGroups(location.zone()), state.getNearGroupsList(), context.layout),
                location.listPreferredGroups(context.layout));
        PlacementState.Builder newState = state.toBuilder().clearNearGroups().addAllNearGroups(nearGroups);
        var newSelf = new Peer(self, newState.build());
        List<Peer> peers = placement.peers.stream()
                .filter(peer -> peer.getZonePriority() == state.getZonePriority())
                .map(peer -> peer.getIncarnation() == self.incarnation() ? newSelf : peer)
                .toList();
        publishState(newState.setClaimedGroup(GroupClaims.selectGroup(newSelf, peers, context.layout.groupCount()))
                .build());
    }

    private void publishSnapshot() {
        ClusterSnapshot snapshot = takeSnapshot();
        for (Consumer<ClusterSnapshot> listener : snapshotListeners) listener.accept(snapshot);
    }
}
