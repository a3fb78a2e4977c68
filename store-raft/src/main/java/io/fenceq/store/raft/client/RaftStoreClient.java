package io.fenceq.store.raft.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fenceq.store.Member;
import io.fenceq.store.MembershipView;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import io.fenceq.store.Store;
import io.fenceq.store.StoreLayout;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import io.fenceq.store.raft.codec.ReadCodec;
import io.fenceq.store.raft.codec.WriteCodec;
import io.fenceq.store.raft.rpc.ClusterDescription;
import io.fenceq.store.raft.rpc.Messages;
import io.fenceq.store.raft.rpc.NodeState;
import io.fenceq.store.raft.rpc.ViewUpdate;
import io.fenceq.transport.Addresses;
import io.fenceq.transport.Frames;
import io.fenceq.transport.Handshake;
import io.fenceq.transport.Purpose;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The built-in store's client. Its methods, connections and callbacks all run on one event loop.
 *
 * <p>It stays connected to every replica, and each replica pushes the terms in which it leads. A group's requests go to
 * the claimant with the highest term, and are sent again, in order, whenever that changes.
 */
public final class RaftStoreClient implements Store {
    /** A request without a result by then ends as Unknown or Unavailable. */
    static final long REQUEST_TIMEOUT_MILLIS = 3_000;

    /** A request beyond these limits is not sent, and ends like a timeout one tick later. */
    static final int MAX_PENDING_REQUESTS = 1 << 16;

    private static final long MAX_PENDING_BYTES = 3L * MAX_REQUEST_BYTES;

    /** A group without a leader for longer than a normal election is logged. */
    private static final long OUTAGE_LOG_DELAY_MILLIS = 2_000;

    private static final int EXPECTED_OPERATION_BYTES = 96;
    private static final PendingRequest.Kind<WriteResult> WRITE =
            new PendingRequest.Kind<>(Messages.WRITE, WriteCodec::decodeResults, WriteResult.UNKNOWN);
    private static final PendingRequest.Kind<ReadResult> READ =
            new PendingRequest.Kind<>(Messages.READ, ReadCodec::decodeResults, ReadResult.UNAVAILABLE);
    private static final Logger LOG = LoggerFactory.getLogger(RaftStoreClient.class);

    private record Leader(NodeConnection node, long term) {}

    private final EventLoop eventLoop;
    private final StoreLayout layout;
    private final List<NodeConnection> nodes;
    private final @Nullable Leader[] leaderByGroup;
    private final MembershipClient membership = new MembershipClient(this::sendToMembershipLeader);
    private final Future<?> ticker;

    /** In call order, which is also the order of their timeouts. */
    private final Map<Long, PendingRequest<?>> pendingById = new LinkedHashMap<>();

    private long pendingBytes;
    private long lastRequestId;
    private long outageMillis;
    private boolean isClosed;

    /**
     * Reads the layout from any of {@code seedAddresses} (host:port), retrying without a time limit. The result
     * completes on {@code eventLoop}; cancel it to stop.
     *
     * @throws IllegalArgumentException if there is no address, or one is malformed
     */
    public static CompletableFuture<Store> connect(EventLoop eventLoop, List<String> seedAddresses, String clientName) {
        if (seedAddresses.isEmpty()) throw new IllegalArgumentException("at least one store address is required");
        seedAddresses.forEach(Addresses::parseAddress);
        return ClusterDiscovery.discoverStore(
                eventLoop, seedAddresses, clientName, cluster -> new RaftStoreClient(eventLoop, cluster, clientName));
    }

    private RaftStoreClient(EventLoop eventLoop, ClusterDescription cluster, String clientName) {
        this.eventLoop = eventLoop;
        layout = cluster.layout();
        leaderByGroup = new Leader[layout.groupCount()];
        Handshake handshake = new Handshake(Purpose.STORE_CLIENT, 0, layout.clusterId(), clientName);
        NodeConnection.Listener listener = new NodeListener();
        nodes = cluster.replicaAddresses().stream()
                .map(address -> new NodeConnection(eventLoop, address, handshake, listener))
                .toList();
        ticker = eventLoop.scheduleWithFixedDelay(this::tick, 0, NodeConnection.TICK_MILLIS, MILLISECONDS);
    }

    @Override
    public StoreLayout getLayout() {
        return layout;
    }

    @Override
    public void write(int group, List<WriteOperation> operations, Consumer<List<WriteResult>> callback) {
        int expectedBytes = EXPECTED_OPERATION_BYTES * operations.size();
        for (WriteOperation operation : operations) {
            if (operation instanceof WriteOperation.Commit commit)
                expectedBytes += commit.mutations().getEncoded().length;
        }
        ByteBuf frame = startRequest(WRITE, group, expectedBytes);
        WriteCodec.encodeRequest(operations, frame);
        submitRequest(new PendingRequest<>(WRITE, group, operations.size(), frame, callback));
    }

    @Override
    public void read(int group, List<ReadOperation> operations, Consumer<List<ReadResult>> callback) {
        ByteBuf frame = startRequest(READ, group, EXPECTED_OPERATION_BYTES * operations.size());
        ReadCodec.encodeRequest(operations, frame);
        submitRequest(new PendingRequest<>(READ, group, operations.size(), frame, callback));
    }

    /** One full follower does not stop a group, but a full leader or majority soon will. */
    @Override
    public boolean isSpaceLow(int group) {
        Leader leader = leaderByGroup[group];
        if (leader != null && leader.node().isSpaceLow()) return true;
        int lowSpaceCount = 0;
        for (NodeConnection node : nodes) lowSpaceCount += node.isSpaceLow() ? 1 : 0;
        return 2 * lowSpaceCount > nodes.size();
    }

    @Override
    public void sendHeartbeat(Member member, Consumer<MembershipView> callback) {
        membership.sendHeartbeat(member, callback);
    }

    @Override
    public void setViewListener(Consumer<MembershipView> listener) {
        membership.setViewListener(listener);
    }

    /** Closes the connections. No callback runs afterwards. */
    @Override
    public void close() {
        isClosed = true;
        ticker.cancel(false);
        nodes.forEach(NodeConnection::close);
        pendingById.values().forEach(request -> request.frame.release());
        pendingById.clear();
    }

    private ByteBuf startRequest(PendingRequest.Kind<?> kind, int group, int expectedBytes) {
        Objects.checkIndex(group, layout.groupCount());
        return Messages.startFrame(kind.type(), ++lastRequestId, expectedBytes).writeInt(group);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The task checks isClosed instead of being cancelled.
    private void submitRequest(PendingRequest<?> request) {
        int frameBytes = request.frame.readableBytes();
        if (isClosed
                || pendingById.size() >= MAX_PENDING_REQUESTS
                || pendingBytes + frameBytes > MAX_PENDING_BYTES
                || frameBytes > Frames.MAX_FRAME_BYTES) {
            request.frame.release();
            if (!isClosed) eventLoop.schedule(() -> timeOutRequest(request), NodeConnection.TICK_MILLIS, MILLISECONDS);
            return;
        }
        pendingById.put(lastRequestId, request);
        pendingBytes += frameBytes;
        transmitRequest(request);
    }

    private void transmitRequest(PendingRequest<?> request) {
        Leader leader = leaderByGroup[request.group];
        request.destination = leader == null ? null : leader.node();
        if (leader != null) leader.node().send(request.frame.retainedDuplicate());
    }

    private void removeRequest(long requestId) {
        PendingRequest<?> request = pendingById.remove(requestId);
        if (request == null) return;
        pendingBytes -= request.frame.readableBytes();
        request.frame.release();
    }

    /** An exception from a callback must not cancel the periodic tick. */
    private void timeOutRequest(PendingRequest<?> request) {
        try {
            if (!isClosed) request.completeWithTimeout();
        } catch (RuntimeException e) {
            LOG.error("A store callback failed", e);
        }
    }

    private void sendToMembershipLeader(ByteBuf frame) {
        Leader leader = leaderByGroup[Messages.MEMBERSHIP_GROUP];
        if (leader == null) {
            frame.release();
        } else {
            leader.node().send(frame);
        }
    }

    private void tick() {
        nodes.forEach(NodeConnection::tick);
        long oldestStartNanos = System.nanoTime() - MILLISECONDS.toNanos(REQUEST_TIMEOUT_MILLIS);
        List<Map.Entry<Long, PendingRequest<?>>> expired = new ArrayList<>();
        pendingById.forEach((requestId, request) -> {
            if (request.startNanos - oldestStartNanos < 0) {
                expired.add(Map.entry(requestId, request));
            } else if (request.advanceRetryTimer()) {
                transmitRequest(request);
            }
        });
        for (Map.Entry<Long, PendingRequest<?>> entry : expired) {
            removeRequest(entry.getKey());
            timeOutRequest(entry.getValue());
        }
        logOutage();
    }

    private void logOutage() {
        if (!Arrays.asList(leaderByGroup).contains(null)) {
            if (outageMillis >= OUTAGE_LOG_DELAY_MILLIS) LOG.info("The store is available again");
            outageMillis = 0;
            return;
        }
        outageMillis += NodeConnection.TICK_MILLIS;
        if (outageMillis == OUTAGE_LOG_DELAY_MILLIS) {
            LOG.warn(
                    "Waiting for a store leader: {}",
                    nodes.stream().map(NodeConnection::describeCondition).toList());
        }
    }

    private @Nullable Leader findLeader(int group) {
        Leader leader = null;
        for (NodeConnection node : nodes) {
            long term = node.getLeaderTerm(group);
            if (term > (leader == null ? NodeState.NOT_LEADER : leader.term())) leader = new Leader(node, term);
        }
        return leader;
    }

    private final class NodeListener implements NodeConnection.Listener {
        @Override
        public void onStateChange() {
            for (int group = 0; group < leaderByGroup.length; group++) {
                Leader leader = findLeader(group);
                if (Objects.equals(leader, leaderByGroup[group])) continue;
                leaderByGroup[group] = leader;
                if (group == Messages.MEMBERSHIP_GROUP) membership.handleLeaderChange();
                for (PendingRequest<?> request : pendingById.values()) {
                    if (request.group == group) transmitRequest(request);
                }
            }
        }

        @Override
        public void onMessage(NodeConnection node, byte type, long requestId, ByteBuf body) {
            if (type == Messages.REJECTED) {
                LOG.error("The store rejected a request: {}", Frames.readString(body));
            }
            if (type == Messages.VIEW_UPDATE || MembershipClient.isHeartbeatReply(requestId)) {
                handleMembershipMessage(node, type, requestId, body);
                return;
            }
            PendingRequest<?> request = pendingById.get(requestId);
            if (request == null) return;
            switch (type) {
                case Messages.RESULT -> request.complete(body, () -> removeRequest(requestId));
                case Messages.RETRY -> {
                    if (node.equals(request.destination)) request.scheduleRetry();
                }
                case Messages.REJECTED -> {
                    removeRequest(requestId);
                    timeOutRequest(request);
                }
                default -> throw new IllegalArgumentException("unknown reply type " + type);
            }
        }

        /** The view of a deposed leader is not current. */
        private void handleMembershipMessage(NodeConnection node, byte type, long requestId, ByteBuf body) {
            Leader leader = leaderByGroup[Messages.MEMBERSHIP_GROUP];
            if (leader == null || !leader.node().equals(node)) return;
            if (type == Messages.VIEW_UPDATE) {
                membership.handleViewUpdate(ViewUpdate.decode(body));
            } else if (type == Messages.RESULT) {
                membership.handleConfirmation(requestId, body.readLong());
            }
        }
    }
}
