package io.fenceq.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ConnectionTest {
    private static final long CLUSTER_ID = 7;

    private final EventLoop acceptLoop = EventLoops.createEventLoop("accept");
    private final EventLoop echoLoop = EventLoops.createEventLoop("echo");
    private final EventLoop clientLoop = EventLoops.createEventLoop("client");
    private final BlockingQueue<String> clientEvents = new LinkedBlockingQueue<>();
    private final BlockingQueue<String> serverEvents = new LinkedBlockingQueue<>();
    private final CompletableFuture<Void> testEnded = new CompletableFuture<>();
    private final AtomicInteger receivedFrameCount = new AtomicInteger();
    private TransportServer server;

    @BeforeEach
    void startServer() throws IOException {
        server = TransportServer.bind(
                acceptLoop, TransportSecurity.PLAINTEXT, "127.0.0.1:0", () -> CLUSTER_ID, "server", peer -> {
                    if (peer.purpose() == Purpose.BROKER_PEER) throw new HandshakeException("not a broker");
                    return new TransportServer.Assignment(echoLoop, new EchoListener());
                });
    }

    @AfterEach
    void stopServer() {
        testEnded.complete(null);
        server.close();
        EventLoops.stopEventLoop(acceptLoop);
        EventLoops.stopEventLoop(echoLoop);
        EventLoops.stopEventLoop(clientLoop);
    }

    @Test
    void deliversFramesSentBeforeTheHandshakeInOrderOnTheAssignedEventLoop() throws Exception {
        Connection connection = connect(Purpose.RAFT, CLUSTER_ID);
        int[] bodySizes = {0, 1, 100_000, 8 << 20, 3};
        for (int size : bodySizes) connection.send(Frames.allocateFrame(size).writeZero(size));

        assertEquals("open server", clientEvents.take());
        for (int size : bodySizes) assertEquals("frame " + size, clientEvents.take());
        connection.close();
        assertEquals("close closed locally", clientEvents.take());
        assertEquals("close onAssignedLoop=true", serverEvents.take());
    }

    @Test
    void refusesAnotherClusterAndAnUnexpectedPurpose() throws Exception {
        connect(Purpose.STORE_CLIENT, 8);
        assertEquals("close refused: node server has clusterId 7, not 8", clientEvents.take());
        connect(Purpose.BROKER_PEER, CLUSTER_ID);
        assertEquals("close refused: not a broker", clientEvents.take());
        connect(Purpose.STORE_CLIENT, Handshake.UNKNOWN_CLUSTER_ID);
        assertEquals("open server", clientEvents.take());
    }

    @Test
    void sendsNoFrameToAnotherNodeAtTheAddress() throws Exception {
        connect(Purpose.RAFT, CLUSTER_ID, "other").send(Frames.allocateFrame(1).writeByte(1));

        assertEquals("close the address belongs to node server, not other", clientEvents.take());
        assertEquals("close onAssignedLoop=true", serverEvents.take());
        assertEquals(0, receivedFrameCount.get());
    }

    @Test
    void refusesAnUnknownWireVersion() throws Exception {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort())) {
            DataOutputStream output = new DataOutputStream(socket.getOutputStream());
            output.writeInt(8);
            output.writeInt(Handshake.MAGIC);
            output.writeShort(99);
            output.writeShort(0);
            String reply = new String(socket.getInputStream().readAllBytes(), UTF_8);
            assertTrue(reply.contains("unsupported wire version 99, expected 5; stop all nodes"), reply);
        }
    }

    @Test
    void refusesAnHttpClient() throws Exception {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort())) {
            socket.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(UTF_8));
            String reply = new String(socket.getInputStream().readAllBytes(), UTF_8);
            assertTrue(reply.endsWith("the peer is not a fenceq node"), reply);
        }
    }

    @Test
    void closesWhenThePeerStopsReading() throws Exception {
        Connection connection = connect(Purpose.RAFT, CLUSTER_ID);
        assertEquals("open server", clientEvents.take());
        echoLoop.execute(testEnded::join);
        for (int index = 0; index < 200; index++) {
            clientLoop
                    .submit(() -> connection.send(Frames.allocateFrame(1 << 20).writeZero(1 << 20)))
                    .sync();
        }
        assertEquals("close more than " + Connection.MAX_OUTBOUND_BYTES + " bytes are unsent", clientEvents.take());
    }

    @Test
    void rejectsAnOversizedFrameAndStaysOpen() throws Exception {
        Connection connection = connect(Purpose.RAFT, CLUSTER_ID);
        int size = Frames.MAX_FRAME_BYTES + 1;
        assertThrows(
                IllegalArgumentException.class,
                () -> connection.send(Frames.allocateFrame(size).writeZero(size)));
        connection.send(Frames.allocateFrame(1).writeByte(1));
        assertEquals("open server", clientEvents.take());
        assertEquals("frame 1", clientEvents.take());
    }

    @Test
    void reportsAPortInUse() {
        String address = "127.0.0.1:" + server.getPort();
        IOException failure = assertThrows(
                IOException.class,
                () -> TransportServer.bind(
                        acceptLoop, TransportSecurity.PLAINTEXT, address, () -> CLUSTER_ID, "other", peer -> null));
        assertTrue(failure.getMessage().matches("cannot listen on " + address + ": .*in use"), failure.getMessage());
    }

    private Connection connect(Purpose purpose, long clusterId) {
        return connect(purpose, clusterId, "server");
    }

    private Connection connect(Purpose purpose, long clusterId, String serverName) {
        Handshake handshake = new Handshake(purpose, 0, clusterId, "client");
        return Connection.connect(
                clientLoop,
                TransportSecurity.PLAINTEXT,
                new Endpoint(serverName, "127.0.0.1:" + server.getPort()),
                handshake,
                new ConnectionListener() {
                    @Override
                    public void onOpen(Connection connection) {
                        clientEvents.add("open " + connection.getPeer().nodeName());
                    }

                    @Override
                    public void onFrame(Connection connection, ByteBuf frame) {
                        clientEvents.add("frame " + frame.readableBytes());
                    }

                    @Override
                    public void onClose(Connection connection, String reason) {
                        clientEvents.add("close " + reason);
                    }
                });
    }

    private final class EchoListener implements ConnectionListener {
        private boolean isOnAssignedLoop = true;

        @Override
        public void onFrame(Connection connection, ByteBuf frame) {
            receivedFrameCount.incrementAndGet();
            isOnAssignedLoop &= echoLoop.inEventLoop();
            connection.send(Frames.allocateFrame(frame.readableBytes()).writeBytes(frame));
        }

        @Override
        public void onClose(Connection connection, String reason) {
            serverEvents.add("close onAssignedLoop=" + (isOnAssignedLoop && echoLoop.inEventLoop()));
        }
    }
}
