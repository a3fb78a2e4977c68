package io.fenceq.store.raft.client;

import io.fenceq.store.ReplicaStatus;
import io.fenceq.store.raft.rpc.Messages;
import io.fenceq.store.raft.rpc.NodeState;
import io.fenceq.transport.Endpoint;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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

    /** Exceeds a normal election, which therefore opens no further connection. */
    private static final long SEED_CONNECT_DELAY_MILLIS = 1_000;

    /** A seed is connected anew in each cycle, because its name may meanwhile lead to a node with a later list. */
    private static final long SEED_CYCLE_MILLIS = 5_000;

    /** All nodes are asked at once, so that their applied indexes are comparable. */
    private static final long STATUS_INTERVAL_TICKS = 2_000 / NodeConnection.TICK_MILLIS;

    private static final Logger LOG = LoggerFactory.getLogger(LeaderRouter.class);

    private record Leader(NodeConnection node, long term) {}

    private final Map<Endpoint, NodeConnection> nodeByEndpoint = new HashMap<>();
    private final RelayedConnections relays = new RelayedConnections(nodeByEndpoint);
    private final Function<Endpoint, NodeConnection> nodeFactory;

    /**
     * The addresses that the user gave, which can still lead to the store after all known replicas have moved. They are
     * connected only during an outage, and only supply their lists of replicas.
     */
    private final List<NodeConnection> seeds;

    private final @Nullable Leader[] leaderByGroup;
    private long outageMillis;
    private long tickCount;

    LeaderRouter(
            int groupCount,
            List<Endpoint> replicas,
            List<String> seedAddresses,
            Function<Endpoint, NodeConnection> nodeFactory) {
        this.nodeFactory = nodeFactory;
        leaderByGroup = new Leader[groupCount];
        replicas.forEach(this::addNode);
        seeds = seedAddresses.stream().map(Endpoint::ofAnyNode).map(nodeFactory).toList();
    }

    @Nullable
    NodeConnection getLeader(int group) {
        Leader leader = leaderByGroup[group];
        return leader == null ? null : leader.node();
    }

    /** Returns the known replicas, ordered by their names. */
    List<Endpoint> listReplicas() {
        return nodeByEndpoint.keySet().stream()
                .sorted(Comparator.comparing(Endpoint::name))
                .toList();
    }

    /** Sends {@code frame} to every node that has answered on its current connection, and releases it. */
    void broadcastFrame(ByteBuf frame) {
        for (NodeConnection direct : nodeByEndpoint.values()) {
            NodeConnection node = relays.selectConnection(direct);
            if (node.hasState()) node.send(frame.retainedDuplicate());
        }
        frame.release();
    }

    /** Returns whether the leader of any group refuses requests until a recovery has finished. */
    boolean isAnyLeaderRecoveryLocked() {
        for (Leader leader : leaderByGroup) {
            if (leader != null && leader.node().isRecoveryLocked()) return true;
        }
        return false;
    }

    /** One full follower does not stop a group, but a full leader or majority soon will. */
    boolean lacksSpace(int group, Predicate<NodeConnection> isFull) {
        NodeConnection leader = getLeader(group);
        if (leader != null && isFull.test(leader)) return true;
        int fullCount = 0;
        for (NodeConnection node : nodeByEndpoint.values()) fullCount += isFull.test(node) ? 1 : 0;
        return 2 * fullCount > nodeByEndpoint.size();
    }

    long getMaxWallMillis() {
        long maxWallMillis = 0;
        for (NodeConnection direct : nodeByEndpoint.values())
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

    boolean hasEveryLeader() {
        return !Arrays.asList(leaderByGroup).contains(null);
    }

    void tick() {
        boolean hasEveryLeader = hasEveryLeader();
        updateNodes(hasEveryLeader);
        nodeByEndpoint.values().forEach(NodeConnection::tick);
        boolean needsSeeds = outageMillis % SEED_CYCLE_MILLIS >= SEED_CONNECT_DELAY_MILLIS;
        seeds.forEach(needsSeeds ? NodeConnection::tick : NodeConnection::close);
        relays.tick(outageMillis, this::isLeaderOfAnyGroup);
        if (++tickCount % STATUS_INTERVAL_TICKS == 0) nodeByEndpoint.values().forEach(NodeConnection::requestStatus);
        logOutage(hasEveryLeader);
    }

    /** A node on this host is nearer than the others of its zone. */
    List<Integer> listNearGroups(String zone) {
        boolean hasLocalNode = nodeByEndpoint.values().stream().anyMatch(NodeConnection::isLocal);
        return nodeByEndpoint.values().stream()
                .filter(node -> hasLocalNode ? node.isLocal() : node.isInZone(zone))
                .flatMap(node -> node.getPreferredGroups().stream())
                .distinct()
                .sorted()
                .toList();
    }

    /** All brokers use the list of one leader, so they agree while the nodes' options are being changed. */
    OptionalInt findZonePriority(String zone) {
        String knownZone = !zone.isEmpty()
                ? zone
                : nodeByEndpoint.values().stream()
                        .filter(NodeConnection::isLocal)
                        .map(NodeConnection::getZone)
                        .max(String::compareTo)
                        .orElse("");
        NodeConnection leader = getLeader(Messages.MEMBERSHIP_GROUP);
        return leader == null || knownZone.isEmpty() ? OptionalInt.empty() : leader.findZonePriority(knownZone);
    }

    /** If the host has a further node of this replica set, the leadership need not have left it. */
    String getLocalSlowReason() {
        List<NodeConnection> localNodes =
                nodeByEndpoint.values().stream().filter(NodeConnection::isLocal).toList();
        return localNodes.size() == 1 ? localNodes.get(0).getSlowReason() : "";
    }

    List<ReplicaStatus> getReplicaStatuses() {
        long highestIndex = nodeByEndpoint.values().stream()
                .mapToLong(NodeConnection::getAppliedIndex)
                .max()
                .orElse(0);
        return nodeByEndpoint.values().stream()
                .map(node -> node.getReplicaStatus(highestIndex))
                .toList();
    }

    void close() {
        nodeByEndpoint.values().forEach(NodeConnection::close);
        seeds.forEach(NodeConnection::close);
        relays.getConnections().forEach(NodeConnection::close);
        Arrays.fill(leaderByGroup, null);
    }

    /**
     * Follows added, moved and removed replicas. The leaders' lists are current. While a group lacks a leader, no list is
     * known to be, so every list counts and no node is removed.
     */
    private void updateNodes(boolean hasEveryLeader) {
        Stream<NodeConnection> sources = hasEveryLeader
                ? Arrays.stream(leaderByGroup).filter(Objects::nonNull).map(Leader::node)
                : Stream.concat(nodeByEndpoint.values().stream().map(relays::selectConnection), seeds.stream());
        Set<Endpoint> replicas =
                sources.flatMap(node -> node.getReplicas().stream()).collect(Collectors.toSet());
        replicas.forEach(this::addNode);
        if (!hasEveryLeader) return;
        nodeByEndpoint.values().removeIf(node -> {
            if (replicas.contains(node.getEndpoint()) || isLeaderOfAnyGroup(relays.selectConnection(node)))
                return false;
            node.close();
            return true;
        });
    }

    private boolean isLeaderOfAnyGroup(NodeConnection node) {
        return Arrays.stream(leaderByGroup)
                .anyMatch(leader -> leader != null && leader.node().equals(node));
    }

    void addNode(Endpoint replica) {
        nodeByEndpoint.computeIfAbsent(replica, nodeFactory);
    }

    private @Nullable Leader findLeader(int group) {
        Leader leader = null;
        for (NodeConnection direct : nodeByEndpoint.values()) {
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
                    nodeByEndpoint.values().stream()
                            .map(NodeConnection::describeCondition)
                            .toList());
        }
    }
}
