package io.fenceq.store.raft.consensus.network;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.Message;
import io.fenceq.store.raft.consensus.ConsensusProto.Position;
import io.fenceq.store.raft.consensus.common.Ticks;
import io.fenceq.store.raft.consensus.election.ElectionPolicy;
import io.fenceq.store.raft.consensus.status.PeerProgress;
import io.fenceq.transport.Connection;
import io.fenceq.transport.ConnectionListener;
import io.netty.buffer.ByteBuf;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Another replica of a group: the connection that carries requests to it, and what it has reported. */
public final class Peer implements ConnectionListener {
    private static final Logger LOG = LoggerFactory.getLogger(Peer.class);

    /** Status polls keep a healthy connection busy, so requests need no timers of their own. */
    private static final int MAX_SILENT_TICKS = 3_000 / Ticks.TICK_MILLIS;

    private static final int MAX_RESPONSIVE_SILENT_TICKS = 500 / Ticks.TICK_MILLIS;
    private static final int MAX_ALIVE_SILENT_TICKS = ElectionPolicy.SILENT_LEADER_TIMEOUT_MILLIS / Ticks.TICK_MILLIS;
    private static final int MAX_PENDING_REQUESTS = 4_096;

    /** Marks a reply to no request. */
    static final long KEEP_ALIVE_REQUEST_ID = -1;

    private final PeerNetwork network;
    private final String name;
    private final Map<Long, Consumer<Message>> callbacksByRequestId = new HashMap<>();
    /** The address of the last open connection, or the initial one. */
    private volatile String address;
    /** Until a connection opens, the attempts alternate between {@link #address} and this one. */
    private @Nullable String alternativeAddress;
    /** Null unless the last attempt to connect is pending or has failed. */
    private @Nullable String attemptedAddress;

    private @Nullable String zone;
    private @Nullable Connection connection;
    private volatile boolean isConnected;
    private @Nullable String closeReason;
    private long nextRequestId;
    private volatile int silentTicks;
    private int ticksSinceRequest = Integer.MAX_VALUE;
    private boolean hasKeepAlivePermit;

    private final PeerProgress progress = new PeerProgress();

    Peer(PeerNetwork network, String name, String address) {
        this.network = network;
        this.name = name;
        this.address = address;
    }

    public String getName() {
        return name;
    }

    void setAlternativeAddress(String newAddress) {
        if (!newAddress.equals(address)) alternativeAddress = newAddress;
    }

    /** May be called on any thread. */
    public String getAddress() {
        return address;
    }

    /** Returns null until the peer has answered. */
    @Nullable
    String getZone() {
        return zone;
    }

    public void setZone(String zone) {
        this.zone = zone;
    }

    /** Returns true at most once per tick. */
    boolean acquireKeepAlivePermit() {
        boolean isAcquired = hasKeepAlivePermit;
        hasKeepAlivePermit = false;
        return isAcquired;
    }

    /** Returns false once the connection has closed, or no answer has come for an election timeout. May be called on any thread. */
    public boolean isAlive() {
        return isConnected && silentTicks < MAX_ALIVE_SILENT_TICKS + network.getDiskAllowanceTicks();
    }

    /** Returns whether the peer has answered within the last few ticks. */
    boolean isResponsive() {
        return isConnected && silentTicks <= MAX_RESPONSIVE_SILENT_TICKS;
    }

    /** Returns whether the peer has sent a request, on its own connection to this replica, within the last few ticks. */
    boolean isSendingRequests() {
        return ticksSinceRequest <= MAX_RESPONSIVE_SILENT_TICKS;
    }

    void recordRequest() {
        ticksSinceRequest = 0;
    }

    /** Returns whether the last connection, or attempt to connect, has failed. */
    boolean isUnreachable() {
        return closeReason != null;
    }

    public Position getProgress() {
        return progress.getProgress();
    }

    public Position getEarlierProgress() {
        return progress.getEarlierProgress();
    }

    void recordProgress(Envelope envelope) {
        progress.recordProgress(envelope.incarnation(), envelope.progress());
    }

    public void maintainConnection() {
        hasKeepAlivePermit = true;
        if (isSendingRequests()) ticksSinceRequest++;
        if (connection == null) {
            silentTicks = 0;
            attemptedAddress =
                    alternativeAddress != null && address.equals(attemptedAddress) ? alternativeAddress : address;
            connection = network.connect(this, attemptedAddress);
        } else if (silentTicks >= MAX_SILENT_TICKS + network.getDiskAllowanceTicks()) {
            connection.close();
        } else {
            int tickCount = silentTicks;
            silentTicks = tickCount + 1;
        }
    }

    /** Calls {@code callback} once, never from inside this call. A failure is an {@link ErrorResponse}. */
    public void sendRequest(Message request, Consumer<Message> callback) {
        if (connection == null || !isConnected || callbacksByRequestId.size() >= MAX_PENDING_REQUESTS) {
            network.failRequest(name, callback);
            return;
        }
        callbacksByRequestId.put(nextRequestId, callback);
        connection.send(network.encodeFrame(nextRequestId++, request));
    }

    @Override
    public void onOpen(Connection openConnection) {
        address = requireNonNull(attemptedAddress);
        attemptedAddress = null;
        alternativeAddress = null;
        if (closeReason != null) {
            LOG.info("Group {}: connected to {}", network.getGroup(), name);
        }
        isConnected = true;
        closeReason = null;
    }

    @Override
    public void onBytesReceived(Connection source) {
        silentTicks = 0;
    }

    @Override
    public void onFrame(Connection openConnection, ByteBuf frame) {
        Envelope response = network.decodeFrame(frame);
        silentTicks = 0;
        recordProgress(response);
        if (response.requestId() == KEEP_ALIVE_REQUEST_ID) network.handleKeepAlive(name);
        else requireNonNull(callbacksByRequestId.remove(response.requestId())).accept(response.message());
    }

    @Override
    public void onClose(Connection closedConnection, String reason) {
        // Attempts at two addresses can fail for alternating reasons.
        boolean isNewReason = closeReason == null || (alternativeAddress == null && !reason.equals(closeReason));
        if (isNewReason && !network.isClosed()) {
            LOG.info(
                    "Group {}: no connection to {} at {}: {}",
                    network.getGroup(),
                    name,
                    requireNonNullElse(attemptedAddress, address),
                    reason);
        }
        connection = null;
        isConnected = false;
        closeReason = reason;
        callbacksByRequestId.values().forEach(callback -> network.failRequest(name, callback));
        callbacksByRequestId.clear();
    }

    public void close() {
        if (connection != null) {
            connection.close();
        }
    }
}
