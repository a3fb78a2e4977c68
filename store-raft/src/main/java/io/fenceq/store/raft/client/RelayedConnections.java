package io.fenceq.store.raft.client;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Connections through other replicas to those that this client does not reach. A leader that reaches its followers
 * stays the leader, so without them a client that reaches only the followers would wait for ever.
 */
final class RelayedConnections {
    /** Exceeds a normal election, which therefore opens no relay. */
    private static final long OPEN_DELAY_MILLIS = 1_000;

    /** A node removes a member whose last heartbeat came on a closed connection, so heartbeats move first. */
    private static final long CLOSE_DELAY_MILLIS = 3_000;

    private final Map<String, NodeConnection> directByAddress;
    private final Map<String, NodeConnection> relayedByAddress = new HashMap<>();
    private final Map<String, Long> unusedMillisByAddress = new HashMap<>();

    RelayedConnections(Map<String, NodeConnection> directByAddress) {
        this.directByAddress = directByAddress;
    }

    Collection<NodeConnection> getConnections() {
        return relayedByAddress.values();
    }

    /** Returns {@code direct}, unless it is disconnected and its node has a relayed connection. */
    NodeConnection selectConnection(NodeConnection direct) {
        return direct.hasState() ? direct : relayedByAddress.getOrDefault(direct.getAddress(), direct);
    }

    /** {@code outageMillis} is the time for which a group has had no known leader. */
    void tick(long outageMillis, Predicate<NodeConnection> isLeader) {
        unusedMillisByAddress.replaceAll((address, unusedMillis) -> unusedMillis + NodeConnection.TICK_MILLIS);
        directByAddress.forEach((address, direct) -> {
            if (direct.hasState() || (outageMillis < OPEN_DELAY_MILLIS && !isLeader.test(selectConnection(direct))))
                return;
            relayedByAddress.computeIfAbsent(address, key -> direct.createRelayedConnection(this::listRelayAddresses));
            unusedMillisByAddress.put(address, 0L);
        });
        unusedMillisByAddress.values().removeIf(unusedMillis -> unusedMillis >= CLOSE_DELAY_MILLIS);
        relayedByAddress.forEach((address, relayed) -> {
            if (unusedMillisByAddress.containsKey(address)) relayed.tick();
            else relayed.close();
        });
        relayedByAddress.keySet().retainAll(unusedMillisByAddress.keySet());
    }

    private List<String> listRelayAddresses() {
        return directByAddress.values().stream()
                .filter(NodeConnection::hasState)
                .map(NodeConnection::getAddress)
                .toList();
    }
}
