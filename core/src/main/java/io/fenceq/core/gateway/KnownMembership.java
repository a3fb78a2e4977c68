package io.fenceq.core.gateway;

import io.fenceq.core.common.Context;
import io.fenceq.core.membership.ClusterSnapshot;
import io.fenceq.store.Member;
import io.fenceq.store.MembershipView;
import io.fenceq.store.ReplicaStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A gateway's copy of its broker's membership view and placement. It follows them by a thread hand-off. */
final class KnownMembership {
    private final Context context;
    private final long incarnation;
    private final List<Runnable> listeners = new ArrayList<>();
    private ClusterSnapshot snapshot;

    KnownMembership(Context context, long incarnation, ClusterSnapshot snapshot) {
        this.context = context;
        this.incarnation = incarnation;
        this.snapshot = snapshot;
    }

    /** Runs {@code listener} after each change of the view. */
    void addListener(Runnable listener) {
        listeners.add(listener);
    }

    void setSnapshot(ClusterSnapshot newSnapshot) {
        boolean isNewView = newSnapshot.view().version() != snapshot.view().version();
        snapshot = newSnapshot;
        if (isNewView) listeners.forEach(Runnable::run);
    }

    MembershipView getView() {
        return snapshot.view();
    }

    /** Returns the incarnation of this gateway's broker. */
    long getIncarnation() {
        return incarnation;
    }

    boolean isMember(long memberIncarnation) {
        return snapshot.incarnations().contains(memberIncarnation);
    }

    boolean isExcluded(long memberIncarnation) {
        return snapshot.placement().isExcluded(memberIncarnation);
    }

    @Nullable
    Member getOwner(int shard) {
        return snapshot.placement().getOwner(shard);
    }

    Set<Member> getLinkTargets() {
        return snapshot.linkTargets();
    }

    List<ReplicaStatus> getReplicas() {
        return snapshot.replicas();
    }

    boolean isViewFresh() {
        return context.toClockNanos(context.getNanos()) - snapshot.freshUntilNanos() < 0;
    }
}
