package io.fenceq.simulation.runtime;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import io.fenceq.core.proto.GatewayFrame;
import io.fenceq.protocol.Link;
import io.fenceq.protocol.LinkListener;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Connections that behave like TCP: each direction delivers a prefix of its frames in order, and a partition delays
 * them until it heals. Partitions are one-way, between node names.
 */
public final class Network {
    /** Accepts a connection from the node {@code clientName}, and returns the receiver of its frames. */
    public interface Acceptor<I, O> {
        LinkListener<I> accept(String clientName, Link<O> link);
    }

    /** A listening socket. */
    public record Server<I, O>(Node node, Acceptor<I, O> acceptor) {}

    /** Sees each frame when it is sent. */
    public interface FrameObserver {
        void onFrame(String from, String to, Message frame);
    }

    private record Route(String from, String to) {}

    private static final long MIN_LATENCY_NANOS = 20_000;
    private static final long RETRANSMISSION_NANOS = 200 * Scheduler.MILLI;

    private static final int READS_PER_SECOND = 10;

    private final Scheduler scheduler;
    private final Map<Route, Integer> blockCountsByRoute = new HashMap<>();
    private final Map<String, Long> sendDelayNanosByName = new HashMap<>();
    private final List<Endpoint<?, ?>> clientEndpoints = new ArrayList<>();
    private long maxLatencyNanos = Scheduler.MILLI / 2;
    private double stallRate;
    private long packetCount;
    private long connectionDelayNanos;
    private int bytesPerSecond = Integer.MAX_VALUE;
    private FrameObserver frameObserver = (from, to, frame) -> {};

    public Network(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    public void setMaxLatencyNanos(long maxLatencyNanos) {
        this.maxLatencyNanos = maxLatencyNanos;
    }

    /** Sets the fraction of frames that stall their direction of a connection, for up to 2 s. */
    public void setStallRate(double stallRate) {
        this.stallRate = stallRate;
    }

    /** Adds a fixed one-way delay to all connections, but not to calls of the store. */
    public void setConnectionDelayNanos(long connectionDelayNanos) {
        this.connectionDelayNanos = connectionDelayNanos;
    }

    /** Makes each frame arrive in parts, at this rate. Calls of the store are not limited. */
    public void setBytesPerSecond(int bytesPerSecond) {
        this.bytesPerSecond = bytesPerSecond;
    }

    /** Delays everything that the node {@code name} sends, calls of the store included. */
    public void setSendDelayNanos(String name, long delayNanos) {
        sendDelayNanosByName.put(name, delayNanos);
    }

    long getSendDelayNanos(String name) {
        return sendDelayNanosByName.getOrDefault(name, 0L);
    }

    public void setFrameObserver(FrameObserver frameObserver) {
        this.frameObserver = frameObserver;
    }

    public void block(String from, String to) {
        blockCountsByRoute.merge(new Route(from, to), 1, Integer::sum);
    }

    public void unblock(String from, String to) {
        blockCountsByRoute.computeIfPresent(new Route(from, to), (route, count) -> count == 1 ? null : count - 1);
    }

    public static String formatMessage(Message message) {
        return TextFormat.printer().emittingSingleLine(true).printToString(message);
    }

    boolean isBlocked(String from, String to) {
        return !blockCountsByRoute.isEmpty() && blockCountsByRoute.containsKey(new Route(from, to));
    }

    /** Returns the number of packets so far, those of the store included. */
    public long getPacketCount() {
        return packetCount;
    }

    /** Returns the number of open connections from the nodes whose names match. */
    public long countConnections(Predicate<String> isClientName) {
        return clientEndpoints.stream()
                .filter(endpoint -> !endpoint.isClosed && isClientName.test(endpoint.node.getName()))
                .count();
    }

    long drawLatencyNanos() {
        packetCount++;
        return scheduler.drawChance(stallRate)
                ? scheduler.drawNanos(5 * Scheduler.MILLI, 2 * Scheduler.SECOND)
                : scheduler.getRandom().nextLong(MIN_LATENCY_NANOS, maxLatencyNanos);
    }

    /** Breaks a random connection and loses its frames in flight. Each side notices at a different time. */
    public void resetRandomConnection() {
        clientEndpoints.removeIf(endpoint -> endpoint.isClosed || !endpoint.node.isAlive());
        if (clientEndpoints.isEmpty()) return;
        Endpoint<?, ?> endpoint = scheduler.drawElement(clientEndpoints);
        endpoint.reset();
        if (endpoint.peer != null) endpoint.peer.reset();
    }

    /**
     * Connects {@code client} to the node {@code serverName}.
     *
     * @param listeningServer returns that node's current or last process
     */
    public <I extends Message, O extends Message> Link<I> connect(
            Node client, String serverName, Supplier<Server<I, O>> listeningServer, LinkListener<O> listener) {
        var endpoint = new Endpoint<I, O>(client, serverName);
        endpoint.listener = listener;
        clientEndpoints.add(endpoint);
        endpoint.transmit(() -> {
            Server<I, O> server = listeningServer.get();
            if (!server.node().isAlive()) {
                endpoint.reset();
                return;
            }
            var accepted = new Endpoint<O, I>(server.node(), client.getName());
            accepted.peer = endpoint;
            endpoint.peer = accepted;
            server.node().run(() -> accepted.listener = server.acceptor().accept(client.getName(), accepted));
        });
        return endpoint;
    }

    /** One side of a connection, which sends frames of type S and receives those of type R. */
    private final class Endpoint<S extends Message, R extends Message> implements Link<S> {
        final Node node;
        final String peerName;
        final ArrayDeque<Runnable> packets = new ArrayDeque<>();

        @Nullable
        Endpoint<R, S> peer;

        @Nullable
        LinkListener<R> listener;

        boolean isClosed;
        boolean isReset;
        long lastArrivalNanos;
        int stalledPacketCount;

        Endpoint(Node node, String peerName) {
            this.node = node;
            this.peerName = peerName;
            node.addExitListener(this::close);
        }

        @Override
        public void send(S frame) {
            if (isClosed || !node.isAlive()) return;
            traceFrame("->", frame);
            frameObserver.onFrame(node.getName(), peerName, frame);
            if (bytesPerSecond < Integer.MAX_VALUE) transmitParts(frame);
            transmit(() -> {
                Endpoint<R, S> receiver = requireNonNull(peer);
                if (receiver.node.isAlive()) {
                    receiver.node.run(() -> receiver.receive(frame));
                } else if (!isBlocked(peerName, node.getName())) {
                    reset();
                }
            });
        }

        @Override
        public void close() {
            if (isClosed) return;
            isClosed = true;
            transmit(() -> requireNonNull(peer).notifyClosed());
        }

        /** As in a real broker, an owner answers each second of an incomplete frame like a ping. */
        @SuppressWarnings("unchecked") // The ping has the class of the frame.
        void transmitParts(S frame) {
            for (int part = 1; part <= frame.getSerializedSize() / (bytesPerSecond / READS_PER_SECOND); part++) {
                lastArrivalNanos =
                        Math.max(lastArrivalNanos, scheduler.getTimeNanos()) + Scheduler.SECOND / READS_PER_SECOND;
                boolean isPing = frame instanceof GatewayFrame && part % READS_PER_SECOND == 0;
                transmit(() -> {
                    Endpoint<R, S> receiver = requireNonNull(peer);
                    receiver.node.run(() -> {
                        if (isPing)
                            receiver.receive(
                                    (S) GatewayFrame.newBuilder().setPing(true).build());
                        else if (!receiver.isClosed)
                            requireNonNull(receiver.listener).onBytesReceived();
                    });
                });
            }
        }

        void receive(R frame) {
            if (isClosed) return;
            traceFrame("<-", frame);
            requireNonNull(listener).onFrame(frame);
        }

        void reset() {
            if (isReset) return;
            isReset = true;
            scheduler.schedule(drawLatencyNanos(), this::notifyClosed);
        }

        void notifyClosed() {
            node.run(() -> {
                if (isClosed) return;
                isClosed = true;
                scheduler.trace(() -> node.getName() + " <- " + peerName + " closed");
                requireNonNull(listener).onClosed();
            });
        }

        void transmit(Runnable packet) {
            packets.add(packet);
            long nowNanos = scheduler.getTimeNanos();
            lastArrivalNanos = Math.max(
                    lastArrivalNanos,
                    nowNanos + connectionDelayNanos + getSendDelayNanos(node.getName()) + drawLatencyNanos());
            scheduler.schedule(lastArrivalNanos - nowNanos, () -> {
                if (stalledPacketCount++ == 0) deliverStalledPackets();
            });
        }

        void deliverStalledPackets() {
            if (!isReset && isBlocked(node.getName(), peerName)) {
                scheduler.schedule(RETRANSMISSION_NANOS, this::deliverStalledPackets);
                return;
            }
            for (; stalledPacketCount > 0; stalledPacketCount--) {
                Runnable packet = packets.remove();
                if (!isReset) packet.run();
            }
        }

        void traceFrame(String direction, Message frame) {
            if (frame.equals(frame.getDefaultInstanceForType())) return;
            scheduler.trace(() -> node.getName() + " " + direction + " " + peerName + " " + formatMessage(frame));
        }
    }
}
