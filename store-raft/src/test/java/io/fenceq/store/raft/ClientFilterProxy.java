package io.fenceq.store.raft;

import io.fenceq.transport.Addresses;
import io.fenceq.transport.Handshake;
import io.fenceq.transport.Purpose;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Forwards the loopback connections of one store node. It can slow all traffic, and delay or drop that of its clients. */
public final class ClientFilterProxy implements AutoCloseable {
    private final ExecutorService executor = Executors.newCachedThreadPool();
    private final ServerSocket listener;
    private final Set<String> refusedCoordinatorNames = ConcurrentHashMap.newKeySet();
    private volatile boolean isDroppingClients;
    private volatile long clientDelayMillis;
    private volatile long coordinatorDelayMillis;
    private volatile int bytesPerSecond = Integer.MAX_VALUE;

    public ClientFilterProxy(String address, String nodeAddress) throws IOException {
        listener = new ServerSocket(Addresses.parseAddress(address).getPort(), 50, InetAddress.getLoopbackAddress());
        startTask(() -> {
            while (true) {
                Socket source = listener.accept();
                startTask(() -> forwardConnection(
                        source, Addresses.parseAddress(nodeAddress).getPort()));
            }
        });
    }

    void setDroppingClients(boolean isDroppingClients) {
        this.isDroppingClients = isDroppingClients;
    }

    /** Delays each direction of a client's connection. */
    void setClientDelayMillis(long clientDelayMillis) {
        this.clientDelayMillis = clientDelayMillis;
    }

    /** Delays each direction of the connections on which other nodes coordinate cuts. */
    void setCoordinatorDelayMillis(long coordinatorDelayMillis) {
        this.coordinatorDelayMillis = coordinatorDelayMillis;
    }

    /** Closes the new connections of that node's coordinator of cuts. */
    void refuseCoordinator(String nodeName) {
        refusedCoordinatorNames.add(nodeName);
    }

    /** Limits each direction of each connection. */
    public void setBytesPerSecond(int bytesPerSecond) {
        this.bytesPerSecond = bytesPerSecond;
    }

    /** The connections end when the node stops. */
    @Override
    public void close() throws IOException {
        listener.close();
        executor.shutdown();
    }

    /** A task ends with an IOException when one of its sockets closes. */
    private void startTask(Callable<Void> task) {
        var unused = executor.submit(task);
    }

    private Void forwardConnection(Socket source, int nodePort) throws IOException {
        try (source;
                Socket node = new Socket(InetAddress.getLoopbackAddress(), nodePort)) {
            byte[] handshake = Handshake.readFrame(source.getInputStream());
            Handshake peer = Handshake.decodeFrame(handshake);
            boolean isClient = !StoreCluster.NODE_NAMES.contains(peer.nodeName());
            boolean isCoordinator = !isClient && peer.purpose() == Purpose.STORE_CLIENT;
            if (isCoordinator && refusedCoordinatorNames.contains(peer.nodeName())) return null;
            node.getOutputStream().write(handshake);
            startTask(() -> copyBytes(node, source, isClient, isCoordinator));
            return copyBytes(source, node, isClient, isCoordinator);
        }
    }

    /** A stream that has lost bytes stays silent. */
    private Void copyBytes(Socket source, Socket target, boolean isClient, boolean isCoordinator) throws IOException {
        try (target) {
            target.setTcpNoDelay(true);
            byte[] buffer = new byte[1 << 16];
            boolean hasLostBytes = false;
            for (int length; (length = source.getInputStream().read(buffer)) >= 0; ) {
                hasLostBytes |= isClient && isDroppingClients;
                if (isClient) LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(clientDelayMillis));
                if (isCoordinator) LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(coordinatorDelayMillis));
                if (!hasLostBytes) writeAtLimitedRate(target, buffer, length);
            }
            return null;
        }
    }

    private void writeAtLimitedRate(Socket target, byte[] buffer, int length) throws IOException {
        for (int offset = 0; offset < length; ) {
            int rate = bytesPerSecond;
            int chunkBytes = Math.min(length - offset, rate / 100);
            target.getOutputStream().write(buffer, offset, chunkBytes);
            if (rate < Integer.MAX_VALUE) LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(chunkBytes) / rate);
            offset += chunkBytes;
        }
    }
}
