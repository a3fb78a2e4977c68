package io.fenceq.store.raft.consensus.network;

import io.fenceq.store.raft.IncompleteFrameServer;
import io.fenceq.store.raft.consensus.ConsensusOptions;
import io.fenceq.store.raft.consensus.disk.Disk;
import io.fenceq.store.raft.consensus.log.Tuning;
import io.fenceq.store.raft.consensus.node.GroupContext;
import io.fenceq.store.raft.consensus.node.NodeIdentity;
import io.fenceq.transport.TransportSecurity;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PeerTest {
    @Test
    void staysOpenOnlyWhileBytesOfIncompleteFrameArrive(@TempDir Path directory) throws Exception {
        try (var server = new IncompleteFrameServer()) {
            var options = new ConsensusOptions(
                    directory, "a", "", Map.of("a", server.getAddress()), 1, "", TransportSecurity.PLAINTEXT);
            var context = new GroupContext(
                    0,
                    options,
                    Tuning.createDefaults(new Disk(), 1),
                    new NodeIdentity(options, new Disk()),
                    server.clientLoop,
                    null,
                    null);
            // The server echoes the handshake, so the peer has this node's name.
            var peer = new Peer(new PeerNetwork(context, null, null, null), "a", server.getAddress());
            server.assertTimesOutOnlyWithoutBytes(() -> {
                peer.maintainConnection();
                return peer.isUnreachable();
            });
        }
    }
}
