package io.fenceq.store.raft.client;

import io.fenceq.transport.Endpoint;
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

    private final Map<Endpoint, NodeConnection> directByEndpoint;
    private final Map<Endpoint, NodeConnection> relayedByEndpoint = new HashMap<>();
    private final Map<Endpoint, Long> unusedMillisByEndpoint = new HashMap<>();

    RelayedConnections(Map<Endpoint, NodeConnection> directByEndpoint) {
        this.directByEndpoint = directByEndpoint;
    }

    Collection<NodeConnection> getConnections() {
        return relayedByEndpoint.values();
    }

    /** Returns {@code direct}, unless it is disconnected and its node has a relayed connection. */
    NodeConnection selectConnection(NodeConnection direct) {
        return direct.hasState() ? direct : relayedByEndpoint.getOrDefault(direct.getEndpoint(), direct);
    }

    /** {@code outageMillis} is the time for which a group has had no known leader. */
    void tick(long outageMillis, Predicate<NodeConnection> isLeader) {
        unusedMillisByEndpoint.replaceAll((endpoint, unusedMillis) -> unusedMillis + NodeConnection.TICK_MILLIS);
        directByEndpoint.forEach((endpoint, direct) -> {
            if (direct.hasState() || (outageMillis < OPEN_DELAY_MILLIS && !isLeader.test(selectConnection(direct))))
                return;
            relayedByEndpoint.computeIfAbsent(endpoint, key -> direct.createRelayedConnection(this::listRelays));
            unusedMillisByEndpoint.put(endpoint, 0L);
        });
        unusedMillisByEndpoint.values().removeIf(unusedMillis -> unusedMillis >= CLOSE_DELAY_MILLIS);
        relayedByEndpoint.forEach((endpoint, relayed) -> {
            if (unusedMillisByEndpoint.containsKey(endpoint)) relayed.tick();
            else relayed.close();
        });
        relayedByEndpoint.keySet().retainAll(unusedMillisByEndpoint.keySet());
    }

    private List<Endpoint> listRelays() {
        return directByEndpoint.values().stream()
                .filter(NodeConnection::hasState)
                .map(NodeConnection::getEndpoint)
                .toList();
    }
}
