package io.fenceq.store.raft.client;

import io.fenceq.store.ClockSample;
import io.fenceq.store.ReplicaStatus;
import io.fenceq.store.raft.consensus.CatchUpStatus;
import io.fenceq.store.raft.rpc.Messages;
import io.fenceq.store.raft.rpc.NodeState;
import io.fenceq.store.raft.rpc.NodeStatus;
import io.fenceq.store.raft.rpc.NodeStatus.GroupStatus;
import io.fenceq.transport.Connection;
import io.fenceq.transport.ConnectionListener;
import io.fenceq.transport.Endpoint;
import io.fenceq.transport.Frames;
import io.fenceq.transport.Handshake;
import io.fenceq.transport.TransportSecurity;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a connection to one store node, and the state that the node last pushed. Delays are counted in ticks, not
 * elapsed time, so a pause of this process closes no connection.
 */
final class NodeConnection implements ConnectionListener {
    static final long TICK_MILLIS = 50;
    static final long RECONNECT_DELAY_MILLIS = 200;

    private static final long PING_INTERVAL_MILLIS = 1_000;

    /** No read, write or heartbeat has this ID. */
    private static final long STATUS_REQUEST_ID = Long.MAX_VALUE;

    private static final long RELAY_REQUEST_ID = STATUS_REQUEST_ID - 1;

    /** Replaces a connection that TCP would retransmit on for minutes. Failover does not wait for this timeout. */
    private static final long SILENCE_TIMEOUT_MILLIS = 4_000;

    /** A longer gap between the bytes of one frame is a silence, not a slow link. */
    private static final long MAX_BYTE_GAP_MILLIS = 300;

    interface Listener {
        void onStateChange();

        void onMessage(NodeConnection node, byte type, long requestId, ByteBuf body);
    }

    private final EventLoop eventLoop;
    private final TransportSecurity security;
    private final Endpoint endpoint;
    private final Handshake handshake;
    private final Listener listener;

    /** Supplies the nodes that can relay this connection; null if it is direct. */
    private @Nullable Supplier<List<Endpoint>> relaySupplier;

    private int relayAttemptCount;
    private boolean isRelayPending;
    private @Nullable Connection connection;
    private @Nullable NodeState state;
    private @Nullable NodeStatus status;
    private @Nullable ClockSample clock;
    private boolean isLocal;
    private String condition = "connecting";
    private long idleMillis = RECONNECT_DELAY_MILLIS;
    private boolean isInFrame;
    private int frameTickCount;

    NodeConnection(
            EventLoop eventLoop,
            TransportSecurity security,
            Endpoint endpoint,
            Handshake handshake,
            Listener listener) {
        this.eventLoop = eventLoop;
        this.security = security;
        this.endpoint = endpoint;
        this.handshake = handshake;
        this.listener = listener;
    }

    /** Returns another connection to this node, which tries each of {@code relays} in turn as its relay. */
    NodeConnection createRelayedConnection(Supplier<List<Endpoint>> relays) {
        var relayed = new NodeConnection(eventLoop, security, endpoint, handshake, listener);
        relayed.relaySupplier = relays;
        return relayed;
    }

    Endpoint getEndpoint() {
        return endpoint;
    }

    long getLeaderTerm(int group) {
        return state == null ? NodeState.NOT_LEADER : state.leaderTermByGroup().get(group);
    }

    boolean hasState() {
        return state != null;
    }

    /** Returns whether one frame has occupied the connection for the whole last tick, so that every reply waits for it. */
    boolean isReceivingSlowFrame() {
        return isInFrame && frameTickCount > 1 && idleMillis <= MAX_BYTE_GAP_MILLIS;
    }

    boolean isLocal() {
        return isLocal;
    }

    boolean isInZone(String zone) {
        return state != null && !zone.isEmpty() && zone.equals(state.zone());
    }

    /** Returns an empty string if the node has none, or is disconnected. */
    String getZone() {
        return state == null ? "" : state.zone();
    }

    OptionalInt findZonePriority(String zone) {
        return state == null
                ? OptionalInt.empty()
                : OptionalInt.of(state.leaderZones().getPriority(zone));
    }

    List<Integer> getPreferredGroups() {
        return state == null ? List.of() : state.preferredGroups();
    }

    String getSlowReason() {
        return state == null ? "" : state.slowReason();
    }

    boolean isSpaceLow() {
        return state != null && state.isSpaceLow();
    }

    boolean isSpaceCritical() {
        return state != null && state.isSpaceCritical();
    }

    boolean isWriterBehind(int group) {
        return state != null && state.groupsWithWriterBehind().contains(group);
    }

    boolean isRecoveryLocked() {
        return state != null && state.isRecoveryLocked();
    }

    /** Returns the replicas that this node knows of, or none while it is disconnected. */
    List<Endpoint> getReplicas() {
        return state == null ? List.of() : state.replicas();
    }

    /** Returns 0 unless the node has reported its wall clock on the current connection. */
    long getWallMillis() {
        return clock == null ? 0 : clock.estimateWallMillis();
    }

    void requestStatus() {
        if (state != null) send(Messages.startFrame(Messages.GET_STATUS, STATUS_REQUEST_ID));
    }

    long getAppliedIndex() {
        return status == null
                ? 0
                : status.groups().stream().mapToLong(GroupStatus::appliedIndex).sum();
    }

    /** Returns the answer to the last {@link #requestStatus} on the current connection. */
    ReplicaStatus getReplicaStatus(long highestAppliedIndex) {
        if (status == null)
            return new ReplicaStatus(
                    endpoint.name(), endpoint.address(), ReplicaStatus.Role.UNREACHABLE, 0, 0, 0, 0, 0, 0, "");
        List<GroupStatus> groups = status.groups();
        ReplicaStatus.Role role = ReplicaStatus.Role.FOLLOWER;
        if (groups.stream().anyMatch(GroupStatus::isLeader)) role = ReplicaStatus.Role.LEADER;
        // A node can lead one group while it still copies another.
        if (!status.isCaughtUp()) role = ReplicaStatus.Role.RECOVERING;
        // Groups that have finished still count, so that the progress does not fall back.
        List<CatchUpStatus> copies = groups.stream().map(GroupStatus::catchUp).toList();
        if (copies.stream().allMatch(copy -> copy.isCaughtUp() || copy.checkpointBytes() == 0)) copies = List.of();
        return new ReplicaStatus(
                endpoint.name(),
                endpoint.address(),
                role,
                getAppliedIndex(),
                highestAppliedIndex - getAppliedIndex(),
                status.diskSpace().freeBytes(),
                status.diskSpace().totalBytes(),
                copies.stream().mapToLong(CatchUpStatus::copiedBytes).sum(),
                copies.stream().mapToLong(CatchUpStatus::checkpointBytes).sum(),
                getSlowReason());
    }

    String describeCondition() {
        return endpoint.address() + ": " + condition;
    }

    /** Releases {@code frame}. Without a connection it is discarded, and a state change follows. */
    void send(ByteBuf frame) {
        if (connection == null) {
            frame.release();
        } else {
            connection.send(frame);
        }
    }

    void tick() {
        idleMillis += TICK_MILLIS;
        frameTickCount++;
        if (connection == null) {
            if (idleMillis < RECONNECT_DELAY_MILLIS) return;
            idleMillis = 0;
            if (relaySupplier == null) connection = Connection.connect(eventLoop, security, endpoint, handshake, this);
            else connectThroughRelay(relaySupplier.get());
        } else if (idleMillis >= SILENCE_TIMEOUT_MILLIS) {
            disconnect("no reply within " + SILENCE_TIMEOUT_MILLIS + " ms");
        } else if (idleMillis % PING_INTERVAL_MILLIS == 0) {
            send(Messages.startFrame(Messages.PING, Messages.NO_REQUEST_ID));
        }
    }

    void close() {
        if (connection != null) connection.close();
        connection = null;
        state = null;
        status = null;
        clock = null;
        isInFrame = false;
    }

    @Override
    public void onOpen(Connection opened) {
        isLocal = opened.isLocal();

        // The handshake has refused every other known cluster ID. An empty node could still join another cluster.
        if (opened.getPeer().clusterId() != handshake.clusterId()) disconnect("not initialized");
    }

    @Override
    public void onBytesReceived(Connection source) {
        idleMillis = 0;
        if (!isInFrame) frameTickCount = 0;
        isInFrame = true;
    }

    @Override
    public void onFrame(Connection source, ByteBuf frame) {
        idleMillis = 0;
        isInFrame = false;
        byte type = frame.readByte();
        long requestId = frame.readLong();
        if (isRelayPending) {
            // The frames up to the reply describe the relay itself.
            if (type == Messages.RESULT && requestId == RELAY_REQUEST_ID) isRelayPending = false;
            else if (requestId == RELAY_REQUEST_ID) disconnect("the relay was refused");
        } else if (type == Messages.NODE_STATE) {
            state = NodeState.decode(frame);
            condition = "connected";
            if (status == null) requestStatus();
            listener.onStateChange();
        } else if (type == Messages.RESULT && requestId == STATUS_REQUEST_ID) {
            status = NodeStatus.decode(frame);
            clock = new ClockSample(frame.readLong(), System.nanoTime());
        } else {
            listener.onMessage(this, type, requestId, frame);
        }
    }

    @Override
    public void onClose(Connection closed, String reason) {
        if (closed.equals(connection)) disconnect(reason);
    }

    private void connectThroughRelay(List<Endpoint> relays) {
        if (relays.isEmpty()) return;
        Endpoint relay = relays.get(Math.floorMod(relayAttemptCount++, relays.size()));
        connection = Connection.connect(eventLoop, security, relay, handshake, this);
        isRelayPending = true;
        send(Frames.writeString(Messages.startFrame(Messages.OPEN_RELAY, RELAY_REQUEST_ID), endpoint.name()));
    }

    private void disconnect(String reason) {
        close();
        condition = reason;
        idleMillis = 0;
        listener.onStateChange();
    }
}
