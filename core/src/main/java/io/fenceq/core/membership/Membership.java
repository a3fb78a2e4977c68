package io.fenceq.core.membership;

import static io.fenceq.core.common.Context.MILLISECOND;

import com.google.common.collect.ImmutableSet;
import io.fenceq.core.common.Context;
import io.fenceq.core.common.Timers;
import io.fenceq.store.Member;
import io.fenceq.store.MembershipView;
import io.fenceq.store.Store;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** This broker's heartbeats, its view of the live brokers, and the placement that follows from that view. */
public final class Membership {
    private static final long HEARTBEAT_INTERVAL = 200 * MILLISECOND;
    private static final long MAX_VIEW_AGE = 1_500 * MILLISECOND;

    // A new broker takes no shards while the gateways connect and subscribe, which keeps a cold JVM busy for about a
    // second in a large cluster. See journal/scale.md.
    private static final long STANDBY_QUIET_TIME = 200 * MILLISECOND;
    private static final long MAX_STANDBY_TIME = 5_000 * MILLISECOND;

    private final Context context;
    private final Store store;
    private final Timers.Timer heartbeatTimer;
    private final List<Consumer<MembershipView>> listeners = new ArrayList<>();
    private final Map<Long, Member> membersByIncarnation = new HashMap<>();
    private final Timers.Timer activationTimer;
    private Member self;
    private boolean isStandby = true;
    private long standbyDeadlineNanos;
    private MembershipView view = new MembershipView(0, List.of());
    private Member[] ownersByShard = new Member[0];
    private Set<Member> linkTargets = Set.of();
    private long freshUntilNanos;

    public Membership(Context context, Store store, Member self) {
        this.context = context;
        this.store = store;
        this.self = withDraining(self, true);
        activationTimer = context.timers.create(() -> publishState(false));
        heartbeatTimer = context.timers.create(this::sendHeartbeat);
        heartbeatTimer.scheduleWithin(0);
        store.setViewListener(this::adoptView);
    }

    /** Calls {@code listener} after each change of the view, with the previous view. */
    public void addListener(Consumer<MembershipView> listener) {
        listeners.add(listener);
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

    /** Returns the broker to which placement assigns {@code shard}, or null if the view is empty. */
    public @Nullable Member getOwner(int shard) {
        return ownersByShard.length == 0 ? null : ownersByShard[shard];
    }

    /** Returns the brokers to which a gateway with workers connects: those that have a shard or may be about to. */
    public Set<Member> getLinkTargets() {
        return linkTargets;
    }

    public boolean isAssignedHere(int shard) {
        Member owner = getOwner(shard);
        return owner != null && owner.incarnation() == self.incarnation();
    }

    /** Returns whether the store confirmed the view in answer to a recent heartbeat. */
    public boolean isViewFresh() {
        return context.getNanos() < freshUntilNanos;
    }

    public boolean isActive() {
        return isViewFresh() && isMember(self.incarnation()) && !self.isDraining();
    }

    public void startDraining() {
        publishState(true);
    }

    /** Delays the end of the standby, because a gateway has connected. */
    public void extendStandby() {
        if (!isStandby || standbyDeadlineNanos == 0) return;
        activationTimer.cancel();
        activationTimer.scheduleBy(Math.min(standbyDeadlineNanos, context.getNanos() + STANDBY_QUIET_TIME));
    }

    public boolean isDrainingPublished() {
        return self.isDraining() && self.equals(membersByIncarnation.get(self.incarnation()));
    }

    private void publishState(boolean isDraining) {
        isStandby = false;
        activationTimer.cancel();
        self = withDraining(self, isDraining);
        sendHeartbeat();
    }

    private static Member withDraining(Member member, boolean isDraining) {
        return new Member(member.name(), member.incarnation(), member.peerAddress(), member.httpAddress(), isDraining);
    }

    private void sendHeartbeat() {
        long sentNanos = context.getNanos();
        store.sendHeartbeat(self, currentView -> {
            long maxAgeNanos = MAX_VIEW_AGE
                    * MembershipView.getHeartbeatFactor(currentView.members().size());
            freshUntilNanos = Math.max(freshUntilNanos, sentNanos + maxAgeNanos);
            adoptView(currentView);
        });
        heartbeatTimer.scheduleWithin(HEARTBEAT_INTERVAL
                * MembershipView.getHeartbeatFactor(view.members().size()));
    }

    private void adoptView(MembershipView newView) {
        if (newView.version() <= view.version()) return;
        MembershipView previousView = view;
        view = newView;
        membersByIncarnation.clear();
        for (Member member : view.members()) membersByIncarnation.put(member.incarnation(), member);
        ownersByShard = view.members().isEmpty()
                ? new Member[0]
                : Placement.assignShards(view.members(), context.layout.getShardCount());
        linkTargets = ImmutableSet.<Member>builder()
                .add(ownersByShard)
                .addAll(view.members().stream().filter(Member::isDraining).iterator())
                .build();
        if (isStandby && standbyDeadlineNanos == 0 && isMember(self.incarnation())) {
            boolean isColdStart = view.members().stream().allMatch(Member::isDraining);
            standbyDeadlineNanos = context.getNanos() + (isColdStart ? 1 : MAX_STANDBY_TIME);
            extendStandby();
        }
        for (Consumer<MembershipView> listener : listeners) listener.accept(previousView);
    }
}
