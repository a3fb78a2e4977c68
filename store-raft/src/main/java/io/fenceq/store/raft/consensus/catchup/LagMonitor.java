package io.fenceq.store.raft.consensus.catchup;

import io.fenceq.store.raft.consensus.ConsensusProto.GroupStatus;
import io.fenceq.store.raft.consensus.ConsensusProto.GroupStatus.Condition;
import io.fenceq.store.raft.consensus.common.Positions;
import io.fenceq.store.raft.consensus.common.Ticks;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a replica has caught up: it is intact, and it has stored and applied what its leader had a moment ago.
 * Being intact is not enough, because that refers to the log as it was when the replica started.
 *
 * <p>A deterministic state machine. Lag is measured in time, which means the same at every write rate.
 */
public final class LagMonitor {
    /** A replica has caught up once its lag is at most this. */
    static final int CAUGHT_UP_LAG_TICKS = 1_000 / Ticks.TICK_MILLIS;

    /** It is behind again once its lag exceeds this, which an election or a short stall does not cause. */
    static final int BEHIND_LAG_TICKS = 10_000 / Ticks.TICK_MILLIS;

    private long tick;

    /** The leader's status at {@code targetTick}, until this replica has reached it. */
    private @Nullable GroupStatus target;

    private long targetTick;

    /** This replica has everything that the leader had at this tick. */
    private long reachedTick;

    private boolean isCaughtUp;

    public boolean isCaughtUp() {
        return isCaughtUp;
    }

    /** Records that the leader's log no longer continues this replica's. */
    void markBehind() {
        isCaughtUp = false;
        target = null;
    }

    public void onTick(GroupStatus own, Collection<GroupStatus> peers) {
        tick++;
        if (target == null || own.getIsLeader() || tick - targetTick > BEHIND_LAG_TICKS) {
            target = own.getIsLeader() ? own : findLeader(own, peers);
            targetTick = tick;
        }
        if (target != null && hasReached(own, target)) {
            target = null;
            reachedTick = targetTick;
            isCaughtUp |= tick - reachedTick <= CAUGHT_UP_LAG_TICKS;
        }
        isCaughtUp &= own.getCondition() == Condition.INTACT && tick - reachedTick <= BEHIND_LAG_TICKS;
    }

    private static @Nullable GroupStatus findLeader(GroupStatus own, Collection<GroupStatus> peers) {
        // A suspect node that is no longer a member can keep a higher term than the leader's.
        long maxTerm = peers.stream()
                .filter(peer -> peer.getCondition() != Condition.SUSPECT)
                .mapToLong(LagMonitor::getTerm)
                .reduce(getTerm(own), Math::max);
        return peers.stream()
                .filter(peer -> peer.getIsLeader() && getTerm(peer) == maxTerm)
                .findAny()
                .orElse(null);
    }

    private static long getTerm(GroupStatus status) {
        return status.getDurableProgress().getTerm();
    }

    private static boolean hasReached(GroupStatus own, GroupStatus leader) {
        return !Positions.isBefore(own.getLastEntry(), leader.getLastEntry())
                && Math.max(own.getAppliedIndex(), own.getSnapshotIndex()) >= leader.getAppliedIndex();
    }
}
