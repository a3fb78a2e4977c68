package io.fenceq.store.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.primitives.Ints;
import io.fenceq.transport.EventLoops;
import io.fenceq.transport.Handshake;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.Callable;

/** Sends one client a frame that never ends, at one byte per tick of the client's timer. */
public final class IncompleteFrameServer implements AutoCloseable {
    /** Exceeds the silence timeout of each client. */
    private static final int TICK_COUNT = 200;

    public final EventLoop clientLoop = EventLoops.createEventLoop("client");

    private final ServerSocket server;

    public IncompleteFrameServer() throws IOException {
        server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    }

    public String getAddress() {
        return "127.0.0.1:" + server.getLocalPort();
    }

    /** {@code runTick} connects at its first call, and returns whether the client has timed out. */
    public void assertTimesOutOnlyWithoutBytes(Callable<Boolean> runTick) throws Exception {
        try (Socket socket = acceptSocket(runTick)) {
            socket.getOutputStream().write(Handshake.readFrame(socket.getInputStream()));
            socket.getOutputStream().write(Ints.toByteArray(TICK_COUNT + 1));
            for (int index = 0; index < TICK_COUNT; index++) {
                socket.getOutputStream().write(0);
                // The event loop polls its sockets between two rounds of scheduled tasks.
                assertFalse(clientLoop.schedule(runTick, 1, MILLISECONDS).get(), "timed out while bytes arrived");
            }
            for (int index = 0; !clientLoop.submit(runTick).get(); index++)
                assertTrue(index < TICK_COUNT, "no timeout after " + TICK_COUNT + " silent ticks");
        }
    }

    /** Runs the first tick, and returns the server's socket before the handshake. */
    public Socket acceptSocket(Callable<Boolean> runTick) throws Exception {
        assertFalse(clientLoop.submit(runTick).get());
        Socket socket = server.accept();
        socket.setTcpNoDelay(true);
        return socket;
    }

    @Override
    public void close() throws IOException {
        EventLoops.stopEventLoop(clientLoop);
        server.close();
    }
}
