package io.fenceq.store.raft.server;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.fenceq.store.ReadResult;
import io.fenceq.store.StoreLayout;
import io.fenceq.store.TimeoutInjector;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import io.fenceq.store.WriteTimeouts;
import io.fenceq.store.memory.InMemoryState;
import io.fenceq.store.raft.codec.ReadCodec;
import io.fenceq.store.raft.codec.WriteCodec;
import io.fenceq.store.raft.consensus.LeaderZones;
import io.fenceq.store.raft.rpc.ClusterDescription;
import io.fenceq.store.raft.rpc.Heartbeat;
import io.fenceq.store.raft.rpc.Messages;
import io.fenceq.store.raft.rpc.NodeState;
import io.fenceq.store.raft.rpc.ReplicaSet;
import io.fenceq.transport.Connection;
import io.fenceq.transport.ConnectionListener;
import io.fenceq.transport.Endpoint;
import io.fenceq.transport.EventLoops;
import io.fenceq.transport.TransportSecurity;
import io.fenceq.transport.TransportServer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.Collections;
import java.util.List;

/**
 * Serves a broker's part of the store protocol on loopback, from memory and without durability. A broker's warm-up uses it to run
 * the real store client.
 */
public final class InMemoryStoreServer implements AutoCloseable {
    private static final long CLUSTER_ID = 1;
    private static final long TERM = 1;
    private static final String NODE_NAME = "memory";

    /** Stands for the fsync, so that a broker has several commits in flight. */
    private static final long WRITE_DELAY_MILLIS = 1;

    private final EventLoop eventLoop = EventLoops.createEventLoop("fenceq-memory-store");
    private final InMemoryState state = new InMemoryState();
    private final MembershipService membership = new MembershipService(StoreServer.getNowMillis());
    private final StoreLayout layout;
    private final TimeoutInjector timeoutInjector;
    private final TransportServer server;

    public InMemoryStoreServer(int shardCount, int groupCount, WriteTimeouts writeTimeouts) throws IOException {
        layout = StoreLayout.createRoundRobin(CLUSTER_ID, groupCount, shardCount);
        // The term starts in the past, because no broker of an earlier term has to be awaited.
        membership.setLeaderTerm(TERM, StoreServer.getNowMillis() - Heartbeat.SILENCE_TIMEOUT_MILLIS);
        timeoutInjector = new TimeoutInjector(writeTimeouts, eventLoop);
        try {
            server = TransportServer.bind(
                    eventLoop,
                    TransportSecurity.PLAINTEXT,
                    "127.0.0.1:0",
                    () -> CLUSTER_ID,
                    NODE_NAME,
                    peer -> new TransportServer.Assignment(eventLoop, new ClientListener()));
        } catch (IOException e) {
            EventLoops.stopEventLoop(eventLoop);
            throw e;
        }
        var unused =
                eventLoop.scheduleWithFixedDelay(this::publishView, 0, MembershipService.TICK_MILLIS, MILLISECONDS);
    }

    /** Returns host:port. */
    public String getAddress() {
        return "127.0.0.1:" + server.getPort();
    }

    @Override
    public void close() {
        server.close();
        EventLoops.stopEventLoop(eventLoop);
    }

    private void publishView() {
        membership.publishChanges(StoreServer.getNowMillis());
    }

    private void handleWrite(Connection connection, long requestId, ByteBuf body) {
        int byteCount = body.readableBytes();
        List<WriteOperation> operations = WriteCodec.decodeRequest(Unpooled.copiedBuffer(body));
        var reply = new WriteHandler.Reply(connection, requestId);
        if (timeoutInjector.drawTimeout()) {
            timeoutInjector.injectTimeout(
                    byteCount,
                    () -> operations.forEach(state::write),
                    () -> reply.onApplied(Collections.nCopies(operations.size(), WriteResult.UNKNOWN)));
        } else {
            List<WriteResult> results = operations.stream().map(state::write).toList();
            var unused = eventLoop.schedule(() -> reply.onApplied(results), WRITE_DELAY_MILLIS, MILLISECONDS);
        }
    }

    private void handleRead(Connection connection, long requestId, ByteBuf body) {
        List<ReadResult> results = ReadCodec.decodeRequest(body).stream()
                .map(operation -> requireNonNullElse(state.read(operation), (ReadResult) ReadResult.UNAVAILABLE))
                .toList();
        ByteBuf frame = Messages.startFrame(Messages.RESULT, requestId);
        ReadCodec.encodeResults(results, frame);
        connection.send(frame);
    }

    private void sendState(Connection connection) {
        var nodeState = new NodeState(
                Collections.nCopies(layout.groupCount(), TERM),
                /* isSpaceLow= */ false,
                /* isSpaceCritical= */ false,
                /* groupsWithWriterBehind= */ List.of(),
                /* isRecoveryLocked= */ false,
                List.of(new Endpoint(NODE_NAME, getAddress())),
                List.of(),
                "",
                LeaderZones.NONE,
                "");
        connection.send(nodeState.encode(Messages.startFrame(Messages.NODE_STATE, Messages.NO_REQUEST_ID)));
    }

    private final class ClientListener implements ConnectionListener {
        @Override
        public void onOpen(Connection connection) {
            sendState(connection);
        }

        @Override
        public void onSlowFrame(Connection connection, long elapsedSeconds) {
            connection.send(Messages.encodeKeepAlive());
        }

        @Override
        public void onFrame(Connection connection, ByteBuf frame) {
            byte type = frame.readByte();
            long requestId = frame.readLong();
            switch (type) {
                // All groups share one state, so the request's group index is skipped.
                case Messages.WRITE -> handleWrite(connection, requestId, frame.skipBytes(Integer.BYTES));
                case Messages.READ -> handleRead(connection, requestId, frame.skipBytes(Integer.BYTES));
                case Messages.HEARTBEAT -> {
                    membership.handleHeartbeat(
                            new StoreServer.RemoteSubscriber(connection),
                            requestId,
                            Heartbeat.decode(frame),
                            StoreServer.getNowMillis());
                    publishView();
                }
                case Messages.DESCRIBE_CLUSTER ->
                    connection.send(new ClusterDescription(
                                    layout,
                                    List.of(new Endpoint(NODE_NAME, getAddress())),
                                    ReplicaSet.SINGLE,
                                    ByteString.EMPTY)
                            .encode(Messages.startFrame(Messages.RESULT, requestId)));
                case Messages.PING -> sendState(connection);
                default ->
                    connection.send(Messages.encodeRetry(requestId, "the in-memory store does not serve type=" + type));
            }
        }

        @Override
        public void onClose(Connection connection, String reason) {
            membership.handleDisconnect(new StoreServer.RemoteSubscriber(connection), StoreServer.getNowMillis());
        }
    }
}
