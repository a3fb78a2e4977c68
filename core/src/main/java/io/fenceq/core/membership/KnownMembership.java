package io.fenceq.core.membership;

import static java.util.Objects.requireNonNullElse;

import io.fenceq.core.common.Context;
import io.fenceq.store.Member;
import io.fenceq.store.MembershipView;
import io.fenceq.store.ReplicaStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A role's copy of its broker's membership view and placement. It follows them by a thread hand-off. */
public final class KnownMembership {
    private final Context context;
    private final long incarnation;
    private final List<Runnable> listeners = new ArrayList<>();
    private ClusterSnapshot snapshot;

    /** Every stream asks for it ten times a second. */
    private boolean isDrainedAsSlow;

    public KnownMembership(Context context, long incarnation, ClusterSnapshot snapshot) {
        this.context = context;
        this.incarnation = incarnation;
        this.snapshot = snapshot;
        isDrainedAsSlow = snapshot.placement().isDrainedAsSlow(incarnation);
    }

    /** Runs {@code listener} after each change of the view. */
    public void addListener(Runnable listener) {
        listeners.add(listener);
    }

    public void setSnapshot(ClusterSnapshot newSnapshot) {
        boolean isNewView = newSnapshot.view().version() != snapshot.view().version();
        snapshot = newSnapshot;
        isDrainedAsSlow = snapshot.placement().isDrainedAsSlow(incarnation);
        context.layout = requireNonNullElse(snapshot.view().layout(), context.layout);
        if (isNewView) listeners.forEach(Runnable::run);
    }

    public MembershipView getView() {
        return snapshot.view();
    }

    /** Returns the incarnation of this role's broker. */
    public long getIncarnation() {
        return incarnation;
    }

    public boolean isMember(long memberIncarnation) {
        return snapshot.incarnations().contains(memberIncarnation);
    }

    public boolean isExcluded(long memberIncarnation) {
        return snapshot.placement().isExcluded(memberIncarnation);
    }

    /** Returns whether this broker has no shards because it is slow. */
    public boolean isDrainedAsSlow() {
        return isDrainedAsSlow;
    }

    public @Nullable Member getOwner(int shard) {
        return snapshot.placement().getOwner(shard);
    }

    public @Nullable OwnerThread getOwnerThread(int shard) {
        return snapshot.placement().getOwnerThread(shard);
    }

    public List<OwnerThread> listOwnerThreads(Member member) {
        return snapshot.placement().listOwnerThreads(member);
    }

    /** Returns whether the cluster is so small that every gateway with workers keeps a link to every owner. */
    public boolean hasFullMesh() {
        return getView().members().size() <= context.options.maxFullMeshSize();
    }

    /** Returns whether {@code standbyMember} waits for a link from this broker before it takes shards. */
    public boolean isWitnessOf(Member standbyMember) {
        return snapshot.placement().isWitness(incarnation, standbyMember.incarnation());
    }

    /** Returns the first owner of each broker in standby. */
    public List<OwnerThread> getStandbyOwners() {
        return snapshot.placement().standbyOwners;
    }

    public Set<OwnerThread> getLinkTargets() {
        return snapshot.linkTargets();
    }

    public List<ReplicaStatus> getReplicas() {
        return snapshot.replicas();
    }

    public boolean isViewFresh() {
        return context.toClockNanos(context.getNanos()) - snapshot.freshUntilNanos() < 0;
    }
}
