package io.fenceq.store.raft.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.fenceq.store.WriteTimeouts;
import io.fenceq.store.raft.IncompleteFrameServer;
import io.fenceq.store.raft.server.InMemoryStoreServer;
import io.fenceq.transport.Addresses;
import io.fenceq.transport.Endpoint;
import io.fenceq.transport.Frames;
import io.fenceq.transport.Handshake;
import io.fenceq.transport.Purpose;
import io.fenceq.transport.TransportSecurity;
import io.netty.buffer.ByteBuf;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;

class NodeConnectionTest {
    private static final int UPLOAD_TICK_COUNT = 200;

    @Test
    void staysOpenOnlyWhileBytesOfIncompleteFrameArrive() throws Exception {
        try (var server = new IncompleteFrameServer()) {
            server.assertTimesOutOnlyWithoutBytes(createTickTask(createConnection(server)));
        }
    }

    /** The ping waits behind the frame, which a proxy forwards to a store node at one byte per tick. */
    @Test
    void staysOpenWhileServerReadsLargeFrame() throws Exception {
        try (var proxy = new IncompleteFrameServer();
                var server = new InMemoryStoreServer(1, 1, WriteTimeouts.NONE);
                var serverSocket = new Socket(
                        InetAddress.getLoopbackAddress(),
                        Addresses.parseAddress(server.getAddress()).getPort())) {
            serverSocket.setTcpNoDelay(true);
            NodeConnection node = createConnection(proxy);
            Callable<Boolean> runTick = createTickTask(node);
            try (Socket clientSocket = proxy.acceptSocket(runTick)) {
                serverSocket.getOutputStream().write(Handshake.readFrame(clientSocket.getInputStream()));
                clientSocket.getOutputStream().write(Handshake.readFrame(serverSocket.getInputStream()));
                proxy.clientLoop.execute(
                        () -> node.send(Frames.allocateFrame(1 << 20).writeZero(1 << 20)));
                InputStream replies = serverSocket.getInputStream();

                for (int index = 0; index < UPLOAD_TICK_COUNT; index++) {
                    serverSocket
                            .getOutputStream()
                            .write(clientSocket.getInputStream().read());
                    clientSocket.getOutputStream().write(replies.readNBytes(replies.available()));
                    assertFalse(
                            proxy.clientLoop
                                    .schedule(runTick, NodeConnection.TICK_MILLIS, MILLISECONDS)
                                    .get(),
                            "timed out during the upload");
                }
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
                server.clientLoop,
                TransportSecurity.PLAINTEXT,
                Endpoint.ofAnyNode(server.getAddress()),
                handshake,
                listener);
    }
}
