package io.fenceq.store.raft.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fenceq.store.Member;
import io.fenceq.store.MembershipView;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import io.fenceq.store.ReplicaStatus;
import io.fenceq.store.Store;
import io.fenceq.store.StoreLayout;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import io.fenceq.store.raft.codec.ReadCodec;
import io.fenceq.store.raft.codec.WriteCodec;
import io.fenceq.store.raft.rpc.ClusterDescription;
import io.fenceq.store.raft.rpc.GroupLeader;
import io.fenceq.store.raft.rpc.Messages;
import io.fenceq.store.raft.rpc.ViewUpdate;
import io.fenceq.transport.Addresses;
import io.fenceq.transport.Endpoint;
import io.fenceq.transport.Frames;
import io.fenceq.transport.Handshake;
import io.fenceq.transport.Purpose;
import io.fenceq.transport.TransportSecurity;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The built-in store's client. Its methods, connections and callbacks all run on one event loop.
 *
 * <p>Whenever a group's leader changes, the group's pending requests are sent again, in order.
 */
public final class RaftStoreClient implements Store {
    /** A request without a result by then ends as Unknown or Unavailable. The transfer of slow frames does not count. */
    static final long REQUEST_TIMEOUT_MILLIS = 3_000;

    /** A request beyond these limits is not sent, and ends like a timeout one tick later. */
    static final int MAX_PENDING_REQUESTS = 1 << 16;

    private static final long MAX_PENDING_BYTES = 3L * MAX_REQUEST_BYTES;

    private static final int EXPECTED_OPERATION_BYTES = 96;
    private static final PendingRequest.Kind<WriteResult> WRITE =
            new PendingRequest.Kind<>(Messages.WRITE, WriteCodec::decodeResults, WriteResult.UNKNOWN);
    private static final PendingRequest.Kind<ReadResult> READ =
            new PendingRequest.Kind<>(Messages.READ, ReadCodec::decodeResults, ReadResult.UNAVAILABLE);
    private static final Logger LOG = LoggerFactory.getLogger(RaftStoreClient.class);

    private final EventLoop eventLoop;
    private final StoreLayout layout;
    private final LeaderRouter router;
    private final MembershipClient membership;
    private final Future<?> ticker;

    /** In call order. */
    private final Map<Long, PendingRequest<?>> pendingById = new LinkedHashMap<>();

    private long pendingBytes;
    private long lastRequestId;
    private boolean isClosed;

    /**
     * Reads the layout from {@code seedAddresses} (host:port; at least one per replica set, unless sets have been added or removed), retrying without a time limit.
     * The result fails if the sets do not form one store. It
     * completes on {@code eventLoop}; cancel it to stop.
     *
     * @throws IllegalArgumentException if there is no address, or one is malformed
     */
    @SuppressWarnings("FutureReturnValueIgnored") // The callbacks handle both outcomes.
    public static CompletableFuture<Store> connect(
            EventLoop eventLoop, TransportSecurity security, List<String> seedAddresses, String clientName) {
        if (seedAddresses.isEmpty()) throw new IllegalArgumentException("at least one store address is required");
        seedAddresses.forEach(Addresses::parseAddress);
        var discovery = new ClusterDiscovery(eventLoop, security, seedAddresses, clientName).waitForLayout();
        var result = new CompletableFuture<Store>();
        result.whenComplete((store, failure) -> discovery.cancel(false));
        discovery.whenCompleteAsync(
                (layout, failure) -> {
                    if (failure != null) result.completeExceptionally(failure);
                    else new ShardedStore(eventLoop, security, seedAddresses, clientName, layout).bindSets(result);
                },
                eventLoop);
        return result;
    }

    /** Returns a client for the shards of one replica set, which its nodes serve in spite of their recovery locks. */
    public static CompletableFuture<Store> connectForRecovery(
            EventLoop eventLoop, TransportSecurity security, ClusterDescription cluster) {
        return CompletableFuture.supplyAsync(
                () -> new RaftStoreClient(
                        eventLoop,
                        security,
                        cluster.layout(),
                        cluster.replicas(),
                        List.of(),
                        Messages.RECOVERY_CLIENT_NAME),
                eventLoop);
    }

    /** {@code layout} has the ID and the group count of one replica set. */
    RaftStoreClient(
            EventLoop eventLoop,
            TransportSecurity security,
            StoreLayout layout,
            List<Endpoint> replicas,
            List<String> seedAddresses,
            String clientName) {
        this.eventLoop = eventLoop;
        this.layout = layout;
        Handshake handshake = new Handshake(Purpose.STORE_CLIENT, 0, layout.clusterId(), clientName);
        NodeConnection.Listener listener = new NodeListener();
        router = new LeaderRouter(
                layout.groupCount(),
                replicas,
                seedAddresses,
                endpoint -> new NodeConnection(eventLoop, security, endpoint, handshake, listener));
        membership = new MembershipClient(router::broadcastFrame);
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

    @Override
    public boolean isSpaceLow(int group) {
        return router.lacksSpace(group, NodeConnection::isSpaceLow);
    }

    @Override
    public boolean isWriterBehind(int group) {
        NodeConnection leader = router.getLeader(group);
        return leader != null && leader.isWriterBehind(group);
    }

    @Override
    public boolean isSpaceCritical(int group) {
        return router.lacksSpace(group, NodeConnection::isSpaceCritical);
    }

    @Override
    public boolean isWritable() {
        return !router.isAnyLeaderRecoveryLocked();
    }

    @Override
    public boolean hasReachedAllGroups() {
        return router.hasEveryLeader();
    }

    @Override
    public long getWallMillis(int group) {
        return router.getMaxWallMillis();
    }

    @Override
    public List<Integer> listNearGroups(String zone) {
        return router.listNearGroups(zone);
    }

    @Override
    public OptionalInt findZonePriority(String zone) {
        return router.findZonePriority(zone);
    }

    @Override
    public String getLocalSlowReason() {
        return router.getLocalSlowReason();
    }

    @Override
    public List<ReplicaStatus> getReplicaStatuses() {
        return router.getReplicaStatuses();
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
        router.close();
        pendingById.values().forEach(request -> request.frame.release());
        pendingById.clear();
    }

    /** Sends another kind of request to the leader, with the retries of a read. At the timeout the result is an {@link IOException}. */
    <T> CompletableFuture<T> sendRequest(
            byte type, int group, Consumer<ByteBuf> encoder, Function<ByteBuf, T> decoder) {
        var kind = new PendingRequest.Kind<Optional<T>>(
                type, body -> List.of(Optional.of(decoder.apply(body))), Optional.empty());
        ByteBuf frame = startRequest(kind, group, EXPECTED_OPERATION_BYTES);
        encoder.accept(frame);
        var result = new CompletableFuture<T>();
        submitRequest(new PendingRequest<>(
                kind,
                group,
                1,
                frame,
                results -> results.get(0)
                        .ifPresentOrElse(
                                result::complete,
                                () -> result.completeExceptionally(
                                        new IOException("no leader of store group " + group + " answers")))));
        return result;
    }

    Optional<GroupLeader> findLeader(int group) {
        return Optional.ofNullable(router.getLeader(group))
                .map(node -> new GroupLeader(node.getEndpoint(), layout.clusterId(), group));
    }

    /** Returns each replica as a destination of requests for group 0. */
    List<GroupLeader> listReplicas() {
        return router.listReplicas().stream()
                .map(replica -> new GroupLeader(replica, layout.clusterId(), 0))
                .toList();
    }

    /** Ends the pending requests as if their timeouts had passed. */
    void timeOutRequests() {
        Map.copyOf(pendingById).forEach((requestId, request) -> {
            removeRequest(requestId);
            timeOutRequest(request);
        });
    }

    /** Connects to further nodes that may be replicas. */
    void addReplicas(List<Endpoint> replicas) {
        replicas.forEach(router::addNode);
    }

    /** Sends {@code frame} to every connected replica. */
    void broadcastFrame(ByteBuf frame) {
        router.broadcastFrame(frame);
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
        NodeConnection leader = router.getLeader(request.group);
        request.destination = leader;
        if (leader != null) leader.send(request.frame.retainedDuplicate());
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

    private void tick() {
        router.tick();
        long oldestStartNanos = System.nanoTime() - MILLISECONDS.toNanos(REQUEST_TIMEOUT_MILLIS);
        List<Map.Entry<Long, PendingRequest<?>>> expired = new ArrayList<>();
        pendingById.forEach((requestId, request) -> {
            request.postponeTimeoutOnSlowLink();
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
    }

    private void handleLeaderChange(int group) {
        if (group == Messages.MEMBERSHIP_GROUP) membership.handleLeaderChange();
        for (PendingRequest<?> request : pendingById.values()) {
            if (request.group == group) transmitRequest(request);
        }
    }

    private final class NodeListener implements NodeConnection.Listener {
        @Override
        public void onStateChange() {
            router.updateLeaders(RaftStoreClient.this::handleLeaderChange);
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
            if (!node.equals(router.getLeader(Messages.MEMBERSHIP_GROUP))) return;
            if (type == Messages.VIEW_UPDATE) {
                membership.handleViewUpdate(ViewUpdate.decode(body));
            } else if (type == Messages.RESULT) {
                membership.handleConfirmation(requestId, body.readLong());
            }
        }
    }
}
