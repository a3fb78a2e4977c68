package io.fenceq.store.raft.client;

import static org.junit.jupiter.api.Assertions.assertFalse;

import io.fenceq.store.raft.IncompleteFrameServer;
import io.fenceq.store.testing.KnownIssue;
import io.fenceq.transport.Frames;
import io.fenceq.transport.Handshake;
import io.fenceq.transport.Purpose;
import io.fenceq.transport.TransportSecurity;
import io.netty.buffer.ByteBuf;
import java.net.Socket;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;

class NodeConnectionTest {
    private static final int READ_BYTES_PER_TICK = 100 << 10;
    private static final int UPLOAD_TICK_COUNT = 200;

    @Test
    void staysOpenOnlyWhileBytesOfIncompleteFrameArrive() throws Exception {
        try (var server = new IncompleteFrameServer()) {
            server.assertTimesOutOnlyWithoutBytes(createTickTask(createConnection(server)));
        }
    }

    /** The ping waits behind the frame, so the server has nothing to answer. */
    @Test
    void staysOpenWhileServerReadsLargeFrame() throws Exception {
        try (var server = new IncompleteFrameServer()) {
            NodeConnection node = createConnection(server);
            Callable<Boolean> runTick = createTickTask(node);
            try (Socket socket = server.acceptClient(runTick)) {
                int frameBytes = READ_BYTES_PER_TICK * UPLOAD_TICK_COUNT;
                server.clientLoop.execute(
                        () -> node.send(Frames.allocateFrame(frameBytes).writeZero(frameBytes)));
                KnownIssue.expectFailure("timed out during the upload", () -> {
                    for (int index = 0; index < UPLOAD_TICK_COUNT; index++) {
                        socket.getInputStream().skipNBytes(READ_BYTES_PER_TICK);
                        assertFalse(server.clientLoop.submit(runTick).get(), "timed out during the upload");
                    }
                });
            }
        }
    }

    /** The task returns whether {@code node} has timed out. */
    private static Callable<Boolean> createTickTask(NodeConnection node) {
        return () -> {
            node.tick();
            return node.describeCondition().contains("no reply");
        };
    }

    private static NodeConnection createConnection(IncompleteFrameServer server) {
        var listener = new NodeConnection.Listener() {
            @Override
            public void onStateChange() {}

            @Override
            public void onMessage(NodeConnection node, byte type, long requestId, ByteBuf body) {}
        };
        var handshake = new Handshake(Purpose.STORE_CLIENT, 0, 1, "broker");
        return new NodeConnection(
                server.clientLoop, TransportSecurity.PLAINTEXT, server.getAddress(), handshake, listener);
    }
}
