package io.fenceq.store.raft.consensus;

import io.fenceq.transport.Addresses;
import io.fenceq.transport.TransportSecurity;
import java.nio.file.Path;
import java.util.Map;

/**
 * The settings of one store process.
 *
 * @param directory holds the logs, votes and cluster identity; on the same file system as the state machines
 * @param zone the failure domain of this node, or empty
 * @param peers host:port by node name: this node, and all replicas of a new cluster or at least one of an existing one
 * @param clusterSettings opaque text that is fixed at initialization, such as the shard count; a node whose value or
 *     {@code groupCount} differs from its cluster's is refused
 * @param isSingleReplica whether the group never gets other members, so that a copy cannot predate their addition
 */
public record ConsensusOptions(
        Path directory,
        String nodeName,
        String zone,
        LeaderZones leaderZones,
        Map<String, String> peers,
        int groupCount,
        String clusterSettings,
        TransportSecurity security,
        boolean isSingleReplica) {
    public ConsensusOptions(
            Path directory,
            String nodeName,
            String zone,
            Map<String, String> peers,
            int groupCount,
            String clusterSettings,
            TransportSecurity security) {
        this(
                directory,
                nodeName,
                zone,
                LeaderZones.NONE,
                peers,
                groupCount,
                clusterSettings,
                security,
                /* isSingleReplica= */ false);
    }

    public ConsensusOptions {
        peers = Map.copyOf(peers);
        if (!zone.isEmpty()) NodeNames.checkName("zone", zone);
        peers.forEach((name, address) -> {
            NodeNames.checkName("node name", name);
            Addresses.parseAddress(address);
        });
        if (!peers.containsKey(nodeName)) {
            throw new IllegalArgumentException("peers " + peers.keySet() + " must contain nodeName " + nodeName);
        }
        if (groupCount < 1) {
            throw new IllegalArgumentException("groupCount must be at least 1, but is " + groupCount);
        }
    }
}
