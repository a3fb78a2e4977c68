package io.fenceq.store.raft.consensus;

import io.fenceq.transport.Addresses;
import io.fenceq.transport.TransportSecurity;
import java.nio.file.Path;
import java.util.Map;

/**
 * The settings of one store process.
 *
 * @param directory holds the logs, votes and cluster identity; on the same file system as the state machines
 * @param peers the host:port of every replica by node name, this node included
 * @param clusterSettings opaque text that is fixed at initialization, such as the shard count; a node whose value or
 *     {@code groupCount} differs from its cluster's is refused
 */
public record ConsensusOptions(
        Path directory,
        String nodeName,
        Map<String, String> peers,
        int groupCount,
        String clusterSettings,
        TransportSecurity security) {
    public ConsensusOptions {
        peers = Map.copyOf(peers);
        peers.forEach((name, address) -> {
            NodeNames.checkName(name);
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
