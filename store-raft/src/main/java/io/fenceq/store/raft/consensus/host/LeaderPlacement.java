package io.fenceq.store.raft.consensus.host;

import com.alipay.sofa.jraft.core.NodeImpl;
import io.fenceq.store.raft.consensus.ConsensusProto.Position;
import io.fenceq.store.raft.consensus.NodeNames;
import io.fenceq.store.raft.consensus.common.Positions;
import io.fenceq.store.raft.consensus.common.Ticks;
import io.fenceq.store.raft.consensus.election.Leadership;
import io.fenceq.store.raft.consensus.library.RaftNode;
import io.fenceq.store.raft.consensus.network.Peer;
import io.fenceq.store.raft.consensus.network.PeerNetwork;
import io.fenceq.store.raft.consensus.node.GroupContext;
import io.fenceq.store.raft.consensus.status.StatusPoller;
import io.fenceq.store.raft.consensus.storage.GroupStorage;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves leadership to the preferred replica, and away from a slow node or a stalled disk. Runs on the event loop. */
final class LeaderPlacement {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderPlacement.class);
    private static final int MAX_DISK_LAG_TICKS = 1_000 / Ticks.TICK_MILLIS;

    /** A node gets its groups back only after it has kept up for this long, which also spaces out failed attempts. */
    private static final int STABLE_TICKS_BEFORE_TRANSFER = 3_000 / Ticks.TICK_MILLIS;

    /** After the loss of a zone, a transfer that only spreads the groups would stop the owners while they load their shards. */
    private static final int STABLE_TICKS_WITHIN_LEADER_ZONE = 30_000 / Ticks.TICK_MILLIS;

    /** A group that has just started waits less, so that its leader is in place before the load arrives. */
    private static final int UPTIME_TICKS_PER_STABLE_TICK = 4;

    private final GroupContext context;
    private final NodeImpl node;
    private final GroupStorage storage;
    private final StatusPoller poller;
    private final PeerNetwork network;
    private final Leadership leadership;

    private final RecentProgress recentProgress = new RecentProgress();

    private final Map<String, Long> stableTicksByCandidate = new HashMap<>();
    private Position followerProgressToReach = Positions.ZERO;
    private long tickCount;
    private long nextYieldTick;
    private int diskLagTicks;

    LeaderPlacement(
            GroupContext context, RaftNode raftNode, StatusPoller poller, PeerNetwork network, Leadership leadership) {
        this.context = context;
        this.node = raftNode.getLibraryNode();
        this.storage = raftNode.getStorage();
        this.poller = poller;
        this.network = network;
        this.leadership = leadership;
    }

    /** {@code priority} and {@code appliedIndex} are this replica's, and {@code slowNodeName} is empty if no replica is slow. */
    void onTick(int priority, long appliedIndex, String slowNodeName) {
        tickCount++;
        List<String> members = storage.createStatus().getMembersList();

        yieldToHigherPriority(members, priority, slowNodeName);
        if (slowNodeName.equals(context.getNodeName())) yieldAsSlowNode();
        yieldIfDiskIsStalled();
        recentProgress.recordTick(storage.getDurableProgress(), appliedIndex);
    }

    private void yieldToHigherPriority(List<String> members, int priority, String slowNodeName) {
        List<String> candidates = members.stream()
                .filter(name -> leadership.isLeader()
                        && poller.getLeaderPriority(name) > priority
                        && !name.equals(slowNodeName)
                        && poller.hasFastDisk(name)
                        && isCaughtUp(name))
                .toList();
        stableTicksByCandidate.keySet().retainAll(candidates);
        candidates.forEach(name -> stableTicksByCandidate.merge(name, 1L, Long::sum));
        if (candidates.isEmpty()) return;
        // The replicas of a zone return at about the same time, and a second transfer would stop the group again.
        String target = Collections.max(candidates, Comparator.comparingInt(poller::getLeaderPriority));
        boolean isWithinLeaderZone = context.options()
                        .leaderZones()
                        .names()
                        .contains(context.options().zone())
                && context.options().zone().equals(network.getZones().get(target));
        long minStableTicks = Math.min(
                isWithinLeaderZone ? STABLE_TICKS_WITHIN_LEADER_ZONE : STABLE_TICKS_BEFORE_TRANSFER,
                tickCount / UPTIME_TICKS_PER_STABLE_TICK);
        if (stableTicksByCandidate.getOrDefault(target, 0L) < minStableTicks) return;
        stableTicksByCandidate.clear();
        node.transferLeadershipTo(NodeNames.toPeerId(target));
    }

    /** A transfer stops the group until its target has the whole log, so a slow leader is better than a lagging one. */
    private void yieldAsSlowNode() {
        if (leadership.isLeader() && tickCount >= nextYieldTick && transferToFastDisk(poller::isNodeCaughtUp))
            nextYieldTick = tickCount + STABLE_TICKS_BEFORE_TRANSFER;
    }

    /**
     * The followers alone can commit, so a leader with a stalled disk keeps leading until its unwritten entries reach
     * their memory limit, and then refuses every command.
     */
    private void yieldIfDiskIsStalled() {
        if (!leadership.isLeader() || !Positions.isBefore(storage.getDurableProgress(), followerProgressToReach)) {
            diskLagTicks = 0;
            followerProgressToReach =
                    network.getPeers().stream().map(Peer::getProgress).reduce(Positions.ZERO, Positions::max);
        } else if (++diskLagTicks % MAX_DISK_LAG_TICKS == 0 && transferToFastDisk(poller::isPeerIntact)) {
            LOG.warn(
                    "Group {}: handing leadership over, because the disk is {} ms behind a follower's",
                    context.group(),
                    diskLagTicks * Ticks.TICK_MILLIS);
        }
    }

    /** Returns whether {@code peerName} keeps up with this group, and no catch-up fills its link or disk. */
    private boolean isCaughtUp(String peerName) {
        Peer peer = network.findPeer(peerName);
        return peer != null
                && poller.isNodeCaughtUp(peerName)
                && recentProgress.isPeerKeepingUp(
                        peer.getProgress(), poller.getAppliedIndex(peerName), poller.getRoundTripTicks(peerName));
    }

    /** Starts to transfer leadership to the most advanced follower. Returns false if there is none to transfer to. */
    boolean transferLeadership() {
        return transferLeadership(poller::isPeerIntact);
    }

    /** An election on slow disks stops the group for several fsyncs, and a leader with such a disk gains nothing. */
    private boolean transferToFastDisk(Predicate<String> isEligible) {
        return transferLeadership(isEligible.and(poller::hasFastDisk));
    }

    private boolean transferLeadership(Predicate<String> isEligible) {
        List<String> members = storage.createStatus().getMembersList();
        return network.getPeers().stream()
                .filter(peer -> members.contains(peer.getName()) && isEligible.test(peer.getName()))
                .max(Comparator.comparing(Peer::getProgress, Positions.ORDER))
                .map(peer -> node.transferLeadershipTo(NodeNames.toPeerId(peer.getName()))
                        .isOk())
                .orElse(false);
    }
}
