package io.fenceq.store.raft.client;

import io.fenceq.store.ReplicaStatus;
import io.fenceq.store.raft.rpc.NodeState;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stays connected to every store node. Each node pushes the terms in which it leads, and a group's leader is the
 * claimant with the highest term, so a paused or cut-off leader is replaced without a timeout in the client.
 */
final class LeaderRouter {
    /** A group without a leader for longer than a normal election is logged. */
    private static final long OUTAGE_LOG_DELAY_MILLIS = 2_000;

    /** All nodes are asked at once, so that their applied indexes are comparable. */
    private static final long STATUS_INTERVAL_TICKS = 2_000 / NodeConnection.TICK_MILLIS;

    private static final Logger LOG = LoggerFactory.getLogger(LeaderRouter.class);

    private record Leader(NodeConnection node, long term) {}

    private final Map<String, NodeConnection> nodeByAddress = new HashMap<>();
    private final RelayedConnections relays = new RelayedConnections(nodeByAddress);
    private final Function<String, NodeConnection> nodeFactory;
    private final @Nullable Leader[] leaderByGroup;
    private long outageMillis;
    private long tickCount;

    LeaderRouter(int groupCount, List<String> addresses, Function<String, NodeConnection> nodeFactory) {
        this.nodeFactory = nodeFactory;
        leaderByGroup = new Leader[groupCount];
        addresses.forEach(this::addNode);
    }

    @Nullable
    NodeConnection getLeader(int group) {
        Leader leader = leaderByGroup[group];
        return leader == null ? null : leader.node();
    }

    /** Sends {@code frame} to every node that has answered on its current connection, and releases it. */
    void broadcastFrame(ByteBuf frame) {
        for (NodeConnection direct : nodeByAddress.values()) {
            NodeConnection node = relays.selectConnection(direct);
            if (node.hasState()) node.send(frame.retainedDuplicate());
        }
        frame.release();
    }

    /** One full follower does not stop a group, but a full leader or majority soon will. */
    boolean isSpaceLow(int group) {
        NodeConnection leader = getLeader(group);
        if (leader != null && leader.isSpaceLow()) return true;
        int lowSpaceCount = 0;
        for (NodeConnection node : nodeByAddress.values()) lowSpaceCount += node.isSpaceLow() ? 1 : 0;
        return 2 * lowSpaceCount > nodeByAddress.size();
    }

    long getMaxWallMillis() {
        long maxWallMillis = 0;
        for (NodeConnection direct : nodeByAddress.values())
            maxWallMillis =
                    Math.max(maxWallMillis, relays.selectConnection(direct).getWallMillis());
        return maxWallMillis;
    }

    /** Passes each group whose leader or term has changed to {@code onLeaderChange}. */
    void updateLeaders(IntConsumer onLeaderChange) {
        for (int group = 0; group < leaderByGroup.length; group++) {
            Leader leader = findLeader(group);
            if (Objects.equals(leader, leaderByGroup[group])) continue;
            leaderByGroup[group] = leader;
            onLeaderChange.accept(group);
        }
    }

    void tick() {
        boolean hasEveryLeader = !Arrays.asList(leaderByGroup).contains(null);
        updateNodes(hasEveryLeader);
        nodeByAddress.values().forEach(NodeConnection::tick);
        relays.tick(outageMillis, this::isLeaderOfAnyGroup);
        if (++tickCount % STATUS_INTERVAL_TICKS == 0) nodeByAddress.values().forEach(NodeConnection::requestStatus);
        logOutage(hasEveryLeader);
    }

    /** A node on this host is nearer than the others of its zone. */
    List<Integer> listNearGroups(String zone) {
        boolean hasLocalNode = nodeByAddress.values().stream().anyMatch(NodeConnection::isLocal);
        return nodeByAddress.values().stream()
                .filter(node -> hasLocalNode ? node.isLocal() : node.isInZone(zone))
                .flatMap(node -> node.getPreferredGroups().stream())
                .distinct()
                .sorted()
                .toList();
    }

    /** If the host has a further node of this replica set, the leadership need not have left it. */
    String getLocalSlowReason() {
        List<NodeConnection> localNodes =
                nodeByAddress.values().stream().filter(NodeConnection::isLocal).toList();
        return localNodes.size() == 1 ? localNodes.get(0).getSlowReason() : "";
    }

    List<ReplicaStatus> getReplicaStatuses() {
        long highestIndex = nodeByAddress.values().stream()
                .mapToLong(NodeConnection::getAppliedIndex)
                .max()
                .orElse(0);
        return nodeByAddress.values().stream()
                .map(node -> node.getReplicaStatus(highestIndex))
                .toList();
    }

    void close() {
        nodeByAddress.values().forEach(NodeConnection::close);
        relays.getConnections().forEach(NodeConnection::close);
        Arrays.fill(leaderByGroup, null);
    }

    /** Follows added and moved replicas. Without a leader, the only reachable node may have an outdated list. */
    private void updateNodes(boolean canRemoveNodes) {
        Set<String> listedAddresses = new HashSet<>();
        nodeByAddress
                .values()
                .forEach(node ->
                        listedAddresses.addAll(relays.selectConnection(node).getReplicaAddresses()));
        listedAddresses.forEach(this::addNode);
        if (!canRemoveNodes) return;
        nodeByAddress.entrySet().removeIf(entry -> {
            NodeConnection node = entry.getValue();
            if (listedAddresses.contains(entry.getKey()) || isLeaderOfAnyGroup(relays.selectConnection(node)))
                return false;
            node.close();
            return true;
        });
    }

    private boolean isLeaderOfAnyGroup(NodeConnection node) {
        return Arrays.stream(leaderByGroup)
                .anyMatch(leader -> leader != null && leader.node().equals(node));
    }

    private void addNode(String address) {
        nodeByAddress.computeIfAbsent(address, nodeFactory);
    }

    private @Nullable Leader findLeader(int group) {
        Leader leader = null;
        for (NodeConnection direct : nodeByAddress.values()) {
            NodeConnection node = relays.selectConnection(direct);
            long term = node.getLeaderTerm(group);
            if (term > (leader == null ? NodeState.NOT_LEADER : leader.term())) leader = new Leader(node, term);
        }
        return leader;
    }

    private void logOutage(boolean hasEveryLeader) {
        if (hasEveryLeader) {
            if (outageMillis >= OUTAGE_LOG_DELAY_MILLIS) LOG.info("The store is available again");
            outageMillis = 0;
            return;
        }
        outageMillis += NodeConnection.TICK_MILLIS;
        if (outageMillis == OUTAGE_LOG_DELAY_MILLIS) {
            LOG.warn(
                    "Waiting for a store leader: {}",
                    nodeByAddress.values().stream()
                            .map(NodeConnection::describeCondition)
                            .toList());
        }
    }
}
