package io.fenceq.store.raft.consensus.network;

import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.google.protobuf.Message;
import io.fenceq.store.raft.consensus.ConsensusProto.GroupStatus.Condition;
import io.fenceq.store.raft.consensus.ConsensusProto.Position;
import io.fenceq.store.raft.consensus.ConsensusProto.StatusRequest;
import io.fenceq.store.raft.consensus.ConsensusProto.StatusResponse;
import io.fenceq.store.raft.consensus.NodeNames;
import io.fenceq.store.raft.consensus.common.ErrorResponses;
import io.fenceq.store.raft.consensus.common.Ticks;
import io.fenceq.store.raft.consensus.node.GroupContext;
import io.fenceq.store.raft.consensus.status.PeerLinks;
import io.fenceq.transport.Addresses;
import io.fenceq.transport.Connection;
import io.fenceq.transport.ConnectionListener;
import io.fenceq.transport.Endpoint;
import io.fenceq.transport.Handshake;
import io.fenceq.transport.Purpose;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The connections of one group to its other replicas. Methods run on the event loop unless they say otherwise. */
public final class PeerNetwork implements ConnectionListener, PeerLinks {
    private static final int MAX_PEER_COUNT = 64;
    private static final int MAX_REUSED_FRAME_BYTES = 4 << 20;

    /** Answers the requests of other replicas. */
    public interface RequestHandler {
        /** {@code responder} must be called once, on any thread. */
        void handleRequest(Peer sender, Message request, Consumer<Message> responder);
    }

    /** Receives the signs of a peer's life or failure that are neither requests nor responses. */
    public interface LivenessListener {
        /** The peer's connection to this replica has closed. */
        void onDisconnect(String peerName);

        /** A part of a request of the peer has arrived. */
        default void onRequestBytes(String peerName) {}

        /** The peer has received a part of a request of this replica. */
        default void onKeepAlive(String peerName) {}
    }

    private final GroupContext context;
    private final Supplier<Position> progressSupplier;
    private final RequestHandler handler;
    private final LivenessListener listener;
    private final long incarnation = new SecureRandom().nextLong();
    private final Map<String, Peer> peersByName = new ConcurrentHashMap<>();
    private final Map<String, Connection> inboundConnectionsByName = new HashMap<>();
    private byte[] frameBytes = {};
    private boolean isClosed;

    public PeerNetwork(
            GroupContext context,
            Supplier<Position> progressSupplier,
            RequestHandler handler,
            LivenessListener listener) {
        this.context = context;
        this.progressSupplier = progressSupplier;
        this.handler = handler;
        this.listener = listener;
        context.options().peers().forEach((name, address) -> peersByName.put(name, new Peer(this, name, address)));
        peersByName.remove(context.getNodeName());
        context.identity().getLearnedAddresses().forEach(this::recordAddress);
    }

    /** A peer's disk is taken to be as slow as this node's. May be called on any thread. */
    int getDiskAllowanceTicks() {
        return context.tuning().disk().getAllowance().getMillis() / Ticks.TICK_MILLIS;
    }

    int getGroup() {
        return context.group();
    }

    public boolean isClosed() {
        return isClosed;
    }

    public Collection<Peer> getPeers() {
        return peersByName.values();
    }

    /** May be called on any thread. */
    @Nullable
    public Peer findPeer(String name) {
        return peersByName.get(name);
    }

    /** May be called on any thread. Calls {@code callback} as {@link Peer#sendRequest} does. */
    @Override
    public void sendRequest(String peerName, Message request, Consumer<Message> callback) {
        Peer peer = findPeer(peerName);
        if (peer == null) {
            failRequest(peerName, callback);
        } else if (!context.identity().hasCluster()
                && !context.options().peers().containsKey(peerName)) {
            context.runOnEventLoop(
                    () -> peer.sendRequest(request, response -> callback.accept(rejectForeignStatus(response))));
        } else {
            context.runOnEventLoop(() -> peer.sendRequest(request, callback));
        }
    }

    /** Replicas keep calling the address of a removed member, where an empty node may be meant for another cluster. */
    private Message rejectForeignStatus(Message response) {
        // A suspect replica can report outdated members.
        return response instanceof StatusResponse status
                        && status.getGroup().getCondition() == Condition.INTACT
                        && status.getGroup().getMembersList().contains(context.getNodeName())
                ? response
                : ErrorResponses.createError("The peer is not in --nodes, and does not list this node as a member");
    }

    /** May be called on any thread. An {@link ErrorResponse} fails the future with an {@link IOException}. */
    public <M extends Message> CompletableFuture<M> callPeer(String peerName, Message request, Class<M> responseClass) {
        CompletableFuture<M> result = new CompletableFuture<>();
        sendRequest(peerName, request, response -> {
            if (response instanceof ErrorResponse error) {
                result.completeExceptionally(new IOException(error.getErrorMsg()));
            } else {
                result.complete(responseClass.cast(response));
            }
        });
        return result;
    }

    void failRequest(String peerName, Consumer<Message> callback) {
        context.runLater(() -> callback.accept(ErrorResponses.createError("Node " + peerName + " is unreachable")));
    }

    Connection connect(Peer peer, String address) {
        Handshake handshake =
                new Handshake(Purpose.RAFT, context.group(), context.identity().getClusterId(), context.getNodeName());
        return Connection.connect(
                context.eventLoop(),
                context.options().security(),
                new Endpoint(peer.getName(), address),
                handshake,
                peer);
    }

    /** May be called on any thread. */
    ByteBuf encodeFrame(long requestId, Message message) {
        long clusterId = context.identity().getClusterId();
        return new Envelope(requestId, clusterId, incarnation, progressSupplier.get(), message).encodeFrame();
    }

    /** Repeats the handshake's check, because either side can learn its cluster ID after the handshake. Entries are valid until the next call. */
    Envelope decodeFrame(ByteBuf frame) {
        // Protobuf would copy direct memory twice, into new arrays.
        int length = frame.readableBytes();
        byte[] bytes = length <= frameBytes.length ? frameBytes : new byte[length + length / 4];
        if (bytes.length <= MAX_REUSED_FRAME_BYTES) frameBytes = bytes;
        frame.readBytes(bytes, 0, length);
        Envelope envelope = Envelope.decodeFrame(Unpooled.wrappedBuffer(bytes).writerIndex(length));
        long clusterId = context.identity().getClusterId();
        if (envelope.clusterId() != clusterId
                && envelope.clusterId() != Handshake.UNKNOWN_CLUSTER_ID
                && clusterId != Handshake.UNKNOWN_CLUSTER_ID) {
            throw new IllegalStateException("The peer has clusterId " + envelope.clusterId() + ", not " + clusterId);
        }
        return envelope;
    }

    /** The sender's heartbeats wait behind the incomplete frame, so its bytes and the keep-alives replace them. */
    @Override
    public void onBytesReceived(Connection connection) {
        Peer sender = findPeer(connection.getPeer().nodeName());
        if (sender == null || isClosed) return;
        sender.recordRequest();
        listener.onRequestBytes(sender.getName());
        if (sender.acquireKeepAlivePermit())
            connection.send(
                    encodeFrame(Peer.KEEP_ALIVE_REQUEST_ID, ErrorResponses.createError("A frame is still arriving")));
    }

    void handleKeepAlive(String peerName) {
        listener.onKeepAlive(peerName);
    }

    @Override
    public void onFrame(Connection connection, ByteBuf frame) {
        if (isClosed) {
            connection.close();
            return;
        }
        Envelope request = decodeFrame(frame);
        long requestId = request.requestId();
        Consumer<Message> responder = response -> connection.send(encodeFrame(requestId, response));
        String name = connection.getPeer().nodeName();
        // Not at the handshake: a caller that expects another node at this address completes that too.
        Connection previous = inboundConnectionsByName.put(name, connection);
        if (previous != null && !previous.equals(connection)) previous.close();
        // An initial member's own address can differ from the configured one on purpose, as behind a proxy.
        if (request.message() instanceof StatusRequest status
                && (status.getIsAddedNode() || !context.options().peers().containsKey(name))) {
            recordAddress(name, status.getAddress());
        }
        Peer sender = findPeer(name);
        if (sender == null) {
            responder.accept(ErrorResponses.createError("Node " + name + " is not known yet"));
            return;
        }
        sender.recordRequest();
        sender.recordProgress(request);
        handler.handleRequest(sender, request.message(), responder);
    }

    /** Returns the known addresses among {@code names}. May be called on any thread. */
    public Map<String, String> getAddresses(Collection<String> names) {
        Map<String, String> addressByName = new TreeMap<>();
        for (String name : names) {
            Peer peer = findPeer(name);
            String address =
                    peer != null ? peer.getAddress() : context.options().peers().get(name);
            if (address != null) addressByName.put(name, address);
        }
        return addressByName;
    }

    @Override
    public Collection<String> getPeerNames() {
        return peersByName.keySet();
    }

    @Override
    public boolean isUnreachable(String peerName) {
        Peer peer = findPeer(peerName);
        return peer == null || peer.isUnreachable();
    }

    @Override
    public boolean isResponsive(String peerName) {
        Peer peer = findPeer(peerName);
        return peer != null && peer.isResponsive();
    }

    /** Returns whether this replica reaches the peer, and the peer reaches it. */
    public boolean isLinked(String peerName) {
        Peer peer = findPeer(peerName);
        return peer != null && peer.isResponsive() && peer.isSendingRequests();
    }

    @Override
    public Map<String, String> getZones() {
        Map<String, String> zoneByName =
                new HashMap<>(Map.of(context.getNodeName(), context.options().zone()));
        for (Peer peer : getPeers()) {
            String zone = peer.getZone();
            if (zone != null) zoneByName.put(peer.getName(), zone);
        }
        return zoneByName;
    }

    @Override
    public void recordStatus(String peerName, StatusResponse status) {
        Peer peer = requireNonNull(findPeer(peerName));
        peer.setZone(status.getZone());
        status.getMemberAddressesMap().forEach((name, address) -> {
            if (findPeer(name) == null || context.identity().isAddedNode()) recordAddress(name, address);
        });
    }

    /** A peer that is known at another address is tried at {@code address} when that one fails. */
    private void recordAddress(String name, String address) {
        if (name.equals(context.getNodeName()) || (findPeer(name) == null && peersByName.size() >= MAX_PEER_COUNT))
            return;
        NodeNames.checkName("node name", name);
        Addresses.parseAddress(address);
        peersByName.computeIfAbsent(name, key -> new Peer(this, name, address)).setAlternativeAddress(address);
    }

    @Override
    public void onClose(Connection connection, String reason) {
        if (inboundConnectionsByName.values().remove(connection) && !isClosed)
            listener.onDisconnect(connection.getPeer().nodeName());
    }

    public void close() {
        isClosed = true;
        getPeers().forEach(Peer::close);
        inboundConnectionsByName.values().forEach(Connection::close);
    }
}
