package io.fenceq.transport;

import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Selects loopback TCP ports for nodes whose addresses must be known before they start.
 *
 * <p>Such a port is unbound while its node starts or restarts. It therefore lies below the ephemeral range, from which
 * the operating system assigns ports, and this process holds the UDP port with the same number, so that no other user
 * of this class selects it, in any process.
 */
public final class LoopbackPorts {
    public static final String HOST = "127.0.0.1";

    private static final int MIN_PORT = 20_000;
    private static final int MAX_PORT = 32_767;
    private static final int MAX_ATTEMPTS = 100;

    /** Each reservation holds a file descriptor. Beyond this count, the oldest one is released. */
    private static final int MAX_RESERVATIONS = 128;

    private static final Queue<DatagramSocket> RESERVATIONS = new ArrayDeque<>();

    private LoopbackPorts() {}

    /** Returns host:port of one reserved port. */
    public static String reserveAddress() throws IOException {
        return HOST + ":" + reservePorts(1);
    }

    /** Returns the first of {@code portCount} consecutive reserved ports. */
    public static int reservePorts(int portCount) throws IOException {
        for (int attempt = 1; ; attempt++) {
            int firstPort = ThreadLocalRandom.current().nextInt(MIN_PORT, MAX_PORT - portCount);
            try {
                for (int port = firstPort; port < firstPort + portCount; port++) reservePort(port);
                return firstPort;
            } catch (IOException e) {
                if (attempt == MAX_ATTEMPTS) {
                    throw new IOException("found no " + portCount + " consecutive free ports on " + HOST, e);
                }
            }
        }
    }

    /** Throws if a TCP listener cannot bind {@code port}. */
    public static void checkPortIsFree(int port) throws IOException {
        try (var socket = new ServerSocket()) {
            socket.bind(new InetSocketAddress(InetAddresses.forString(HOST), port));
        }
    }

    /** Reserves before it probes, so that a probe never occupies a port that another process has reserved. */
    static synchronized void reservePort(int port) throws IOException {
        RESERVATIONS.add(new DatagramSocket(new InetSocketAddress(InetAddresses.forString(HOST), port)));
        if (RESERVATIONS.size() > MAX_RESERVATIONS) RESERVATIONS.remove().close();
        checkPortIsFree(port);
    }
}
