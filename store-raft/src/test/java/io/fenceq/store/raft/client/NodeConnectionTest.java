package io.fenceq.store.raft.client;

import io.fenceq.store.raft.IncompleteFrameServer;
import io.fenceq.transport.Handshake;
import io.fenceq.transport.Purpose;
import io.fenceq.transport.TransportSecurity;
import io.netty.buffer.ByteBuf;
import org.junit.jupiter.api.Test;

class NodeConnectionTest {
    @Test
    void staysOpenOnlyWhileBytesOfIncompleteFrameArrive() throws Exception {
        var listener = new NodeConnection.Listener() {
            @Override
            public void onStateChange() {}

            @Override
            public void onMessage(NodeConnection node, byte type, long requestId, ByteBuf body) {}
        };
        try (var server = new IncompleteFrameServer()) {
            var handshake = new Handshake(Purpose.STORE_CLIENT, 0, 1, "broker");
            var node = new NodeConnection(
                    server.clientLoop, TransportSecurity.PLAINTEXT, server.getAddress(), handshake, listener);
            server.assertTimesOutOnlyWithoutBytes(() -> {
                node.tick();
                return node.describeCondition().contains("no reply");
            });
        }
    }
}
