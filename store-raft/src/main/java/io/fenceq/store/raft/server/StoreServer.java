package io.fenceq.store.raft.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.fenceq.store.WriteTimeouts;
import io.fenceq.store.raft.client.CutCoordinator;
import io.fenceq.store.raft.rpc.Heartbeat;
import io.fenceq.store.raft.rpc.Messages;
import io.fenceq.store.raft.rpc.NodeState;
import io.fenceq.store.raft.rpc.NodeStatus;
import io.fenceq.store.raft.rpc.SpaceLevel;
import io.fenceq.transport.Connection;
import io.fenceq.transport.ConnectionListener;
import io.fenceq.transport.EventLoops;
import io.fenceq.transport.Frames;
import io.fenceq.transport.Handshake;
import io.fenceq.transport.TransportSecurity;
import io.fenceq.transport.TransportServer;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves a store node's client connections, all on one event loop. A request for a group of another loop costs two hand-offs. */
public final class StoreServer implements TransportServer.Acceptor, AutoCloseable {
    public static final String RECOVERY_LOCK_REASON = "a recovery is unfinished; run `fenceq store recover` again";

    private static final long SPACE_CHECK_INTERVAL_MILLIS = 1_000;
    private static final Logger LOG = LoggerFactory.getLogger(StoreServer.class);

    private final EventLoop eventLoop;
    private final TransportSecurity security;
    private final StoreHost host;
    private final List<GroupReplica> groups;
    private final WriteHandler writeHandler;
    private final AdminHandler adminHandler;
    private final StreamHandler streamHandler;
    private final ReadHandler readHandler = new ReadHandler();
    private final MembershipService membership = new MembershipService(getNowMillis());
    private final Set<Connection> connections = new HashSet<>();
    private final List<ScheduledFuture<?>> timers;
    private NodeState state;
    private SpaceLevel spaceLevel = SpaceLevel.SUFFICIENT;
    private boolean isPublishScheduled;

    public StoreServer(
            EventLoop eventLoop,
            TransportSecurity security,
            StoreHost host,
            List<GroupReplica> groups,
            WriteTimeouts writeTimeouts) {
        this.eventLoop = eventLoop;
        this.security = security;
        this.host = host;
        this.groups = groups;
        var pauses = new WritePauses(eventLoop);
        writeHandler = new WriteHandler(eventLoop, writeTimeouts, pauses);
        adminHandler = new AdminHandler(host, groups, new ExportHandler(host, groups, pauses));
        streamHandler = new StreamHandler(host, groups, pauses);
        state = readState();
        groups.forEach(group -> group.log().addLeadershipListener(this::scheduleRefresh));
        timers = List.of(
                eventLoop.scheduleWithFixedDelay(this::tickMembership, 0, MembershipService.TICK_MILLIS, MILLISECONDS),
                eventLoop.scheduleWithFixedDelay(this::checkSpace, 0, SPACE_CHECK_INTERVAL_MILLIS, MILLISECONDS));
    }

    @Override
    public TransportServer.Assignment acceptConnection(Handshake peer) {
        return new TransportServer.Assignment(eventLoop, new ClientListener());
    }

    /** May be called on any thread. */
    public CompletableFuture<NodeStatus> queryStatus() {
        return CompletableFuture.completedFuture(adminHandler).thenApplyAsync(AdminHandler::getStatus, eventLoop);
    }

    /** Waits for running reads. Call it after the connections are closed. */
    @Override
    public void close() {
        timers.forEach(timer -> timer.cancel(false));
        readHandler.close();
        streamHandler.close();
    }

    private void scheduleRefresh() {
        try {
            eventLoop.execute(this::tickMembership);
        } catch (RejectedExecutionException e) {
            LOG.debug("Ignoring a leadership change during shutdown", e);
        }
    }

    private NodeState readState() {
        return new NodeState(
                groups.stream().map(GroupReplica::getLeaderTerm).toList(),
                spaceLevel.isLow(),
                spaceLevel == SpaceLevel.CRITICAL,
                IntStream.range(0, groups.size())
                        .filter(group -> groups.get(group).log().isLeader() && host.isWriterBehind(group))
                        .boxed()
                        .toList(),
                host.isRecoveryLocked(),
                host.getReplicas(),
                host.getPreferredGroups(),
                host.getZone(),
                host.getLeaderZones(),
                host.getSlowReason());
    }

    /** Clients learn of an election from this push, so they never poll and need no reply from the old leader. */
    private void refreshState() {
        NodeState current = readState();
        membership.setLeaderTerm(current.leaderTermByGroup().get(Messages.MEMBERSHIP_GROUP), getNowMillis());
        membership.setLayout(host.getStoredLayout());
        if (current.equals(state)) return;
        state = current;
        connections.forEach(this::sendState);
    }

    private void sendState(Connection connection) {
        connection.send(state.encode(Messages.startFrame(Messages.NODE_STATE, Messages.NO_REQUEST_ID)));
    }

    private void checkSpace() {
        SpaceLevel currentLevel = host.getSpaceLevel();
        if (currentLevel == spaceLevel) return;
        spaceLevel = currentLevel;
        if (spaceLevel == SpaceLevel.CRITICAL) {
            LOG.warn("The disk of the data directory is nearly full, and only work that frees space may continue");
        } else if (spaceLevel == SpaceLevel.LOW) {
            LOG.warn("The disk of the data directory is nearly full");
        } else {
            LOG.info("The disk of the data directory has free space again");
        }
        refreshState();
    }

    private void tickMembership() {
        refreshState();
        membership.expireMembers(getNowMillis());
        membership.publishChanges(getNowMillis());
    }

    private void schedulePublish() {
        if (isPublishScheduled) return;
        isPublishScheduled = true;
        EventLoops.runAfterIteration(eventLoop, () -> {
            isPublishScheduled = false;
            refreshState();
            membership.publishChanges(getNowMillis());
        });
    }

    static long getNowMillis() {
        return NANOSECONDS.toMillis(System.nanoTime());
    }

    record RemoteSubscriber(Connection connection) implements MembershipService.Subscriber {
        @Override
        public boolean isConnected() {
            return connection.isOpen();
        }

        @Override
        public void sendViewUpdate(byte[] encodedUpdate) {
            connection.send(Messages.startFrame(Messages.VIEW_UPDATE, Messages.NO_REQUEST_ID)
                    .writeBytes(encodedUpdate));
        }

        @Override
        public void confirmHeartbeat(long requestId, long viewVersion) {
            connection.send(Messages.startFrame(Messages.RESULT, requestId).writeLong(viewVersion));
        }
    }

    private final class ClientListener implements ConnectionListener {
        private final CutCoordinator cuts = new CutCoordinator(eventLoop, security, host.getNodeName());
        private @Nullable ClientRelay relay;
        private @Nullable String memberName;
        private boolean isStreamAudited;

        /** {@code Long.MAX_VALUE} between frames. */
        private long frameStartMillis = Long.MAX_VALUE;

        @Override
        public void onOpen(Connection connection) {
            connections.add(connection);
            sendState(connection);
        }

        @Override
        public void onBytesReceived(Connection connection) {
            long nowMillis = getNowMillis();
            frameStartMillis = Math.min(frameStartMillis, nowMillis);
            if (memberName != null)
                membership.handleRequestBytes(
                        new RemoteSubscriber(connection), memberName, frameStartMillis, nowMillis);
        }

        @Override
        public void onSlowFrame(Connection connection, long elapsedSeconds) {
            connection.send(Messages.encodeKeepAlive());
        }

        @Override
        public void onFrame(Connection connection, ByteBuf frame) {
            frameStartMillis = Long.MAX_VALUE;
            byte type = frame.readByte();
            long requestId = frame.readLong();
            try {
                handleRequest(connection, type, requestId, frame);
            } catch (IllegalArgumentException e) {
                connection.send(Messages.encodeRejection(requestId, String.valueOf(e.getMessage())));
            } catch (IndexOutOfBoundsException e) {
                connection.send(Messages.encodeRejection(requestId, "truncated request of type " + type));
            }
        }

        @Override
        public void onClose(Connection connection, String reason) {
            connections.remove(connection);
            cuts.close();
            if (relay != null) relay.close();
            // Tools, and brokers during discovery, connect without a cluster ID and send no heartbeats.
            if (connection.getPeer().clusterId() == Handshake.UNKNOWN_CLUSTER_ID) return;
            membership.handleDisconnect(new RemoteSubscriber(connection), getNowMillis());
            schedulePublish();
        }

        private void handleRequest(Connection connection, byte type, long requestId, ByteBuf body) {
            if (relay != null) {
                relay.forwardRequest(type, requestId, body);
                return;
            }
            if ((type == Messages.WRITE || type == Messages.READ) && host.isLockedFor(connection)) {
                connection.send(Messages.encodeRetry(requestId, RECOVERY_LOCK_REASON));
                return;
            }
            switch (type) {
                case Messages.WRITE ->
                    writeHandler.handleWrite(connection, requestId, readGroup(connection, body), body);
                case Messages.READ -> readHandler.handleRead(connection, requestId, readGroup(connection, body), body);
                case Messages.HEARTBEAT -> {
                    requireClusterId(connection);
                    Heartbeat heartbeat = Heartbeat.decode(body);
                    memberName = heartbeat.member().name();
                    membership.handleHeartbeat(new RemoteSubscriber(connection), requestId, heartbeat, getNowMillis());
                    schedulePublish();
                }
                case Messages.READ_ROWS,
                        Messages.READ_COMMITS,
                        Messages.RETAIN_COMMITS,
                        Messages.TAKE_CUT,
                        Messages.GET_BACKUP_HOLD,
                        Messages.READ_END_POSITION,
                        Messages.START_CUT,
                        Messages.FINISH_CUT -> {
                    GroupReplica group = readGroup(connection, body);
                    if (!isStreamAudited)
                        AdminHandler.startAuditRecord(connection, "streamData", null)
                                .log("Operator action");
                    isStreamAudited = true;
                    if (type == Messages.TAKE_CUT) StreamHandler.takeCut(connection, requestId, cuts, body);
                    else streamHandler.handleRequest(connection, type, requestId, group, body);
                }
                case Messages.PING -> sendState(connection);
                case Messages.OPEN_RELAY -> {
                    requireClusterId(connection);
                    relay = new ClientRelay(connection, Frames.readString(body), host, security);
                    connections.remove(connection);
                    connection.send(Messages.startFrame(Messages.RESULT, requestId));
                }
                default -> adminHandler.handleRequest(connection, type, requestId, body);
            }
        }

        private GroupReplica readGroup(Connection connection, ByteBuf body) {
            requireClusterId(connection);
            return GroupReplica.readGroup(body, groups);
        }

        /** The handshake admits peers without a cluster ID, and any peer while this node has none. */
        private void requireClusterId(Connection connection) {
            long peerClusterId = connection.getPeer().clusterId();
            if (!host.isInitialized() || peerClusterId != host.getClusterId()) {
                throw new IllegalArgumentException(
                        "the request is for clusterId " + peerClusterId + ", not " + host.getClusterId());
            }
        }
    }
}
