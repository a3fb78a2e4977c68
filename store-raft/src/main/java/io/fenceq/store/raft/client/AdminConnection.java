package io.fenceq.store.raft.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fenceq.store.raft.rpc.Messages;
import io.fenceq.transport.Addresses;
import io.fenceq.transport.Connection;
import io.fenceq.transport.ConnectionListener;
import io.fenceq.transport.Endpoint;
import io.fenceq.transport.Frames;
import io.fenceq.transport.Handshake;
import io.fenceq.transport.Purpose;
import io.fenceq.transport.TransportSecurity;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Sends requests to one node. It connects for the first request, and again after a failure. */
@SuppressWarnings("FutureReturnValueIgnored") // The clean-up cannot fail.
final class AdminConnection implements ConnectionListener {
    /** Suits every request that a node answers from memory. */
    private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(5);

    record Request<T>(byte type, Consumer<ByteBuf> bodyEncoder, Function<ByteBuf, T> resultDecoder, Duration timeout) {
        static <T> Request<T> withoutBody(byte type, Function<ByteBuf, T> resultDecoder) {
            return new Request<>(type, body -> {}, resultDecoder, DEFAULT_TIMEOUT);
        }
    }

    /** The node found the request invalid, and it had no effect. */
    static final class RejectionException extends IOException {
        private static final long serialVersionUID = 1;

        RejectionException(String message) {
            super(message);
        }
    }

    private record Call<T>(Request<T> request, CompletableFuture<T> result) {
        void completeWith(ByteBuf body) {
            result.complete(request.resultDecoder().apply(body));
        }
    }

    private final EventLoop eventLoop;
    private final TransportSecurity security;
    private final Endpoint endpoint;
    private final Handshake handshake;
    private final Map<Long, Call<?>> callsByRequestId = new HashMap<>();
    private @Nullable Connection connection;
    private long lastRequestId;

    /** The handshake fails if the node is not of {@code clusterId}. {@link Handshake#UNKNOWN_CLUSTER_ID} matches any node. */
    AdminConnection(
            EventLoop eventLoop, TransportSecurity security, Endpoint endpoint, long clusterId, String clientName) {
        Addresses.parseAddress(endpoint.address());
        this.eventLoop = eventLoop;
        this.security = security;
        this.endpoint = endpoint;
        this.handshake = new Handshake(Purpose.STORE_CLIENT, 0, clusterId, clientName);
    }

    /** Sends one request to a node of any cluster, on a connection of its own. */
    static <T> CompletableFuture<T> sendSingleRequest(
            EventLoop eventLoop, TransportSecurity security, Endpoint endpoint, String clientName, Request<T> request) {
        AdminConnection node =
                new AdminConnection(eventLoop, security, endpoint, Handshake.UNKNOWN_CLUSTER_ID, clientName);
        return node.sendRequest(request).whenComplete((value, failure) -> node.disconnect("closed locally"));
    }

    /** May be called on any thread. The result completes on the event loop; a failure is an {@link IOException} of one line. */
    <T> CompletableFuture<T> sendRequest(Request<T> request) {
        Call<T> call = new Call<>(request, new CompletableFuture<>());
        eventLoop.execute(() -> startCall(call));
        return call.result();
    }

    /** Fails the requests that have been sent so far. May be called on any thread. */
    void close() {
        eventLoop.execute(() -> disconnect("closed locally"));
    }

    private void startCall(Call<?> call) {
        if (connection == null) connection = Connection.connect(eventLoop, security, endpoint, handshake, this);
        long requestId = ++lastRequestId;
        callsByRequestId.put(requestId, call);
        ByteBuf frame = Messages.startFrame(call.request().type(), requestId);
        call.request().bodyEncoder().accept(frame);
        connection.send(frame);
        long timeoutMillis = call.request().timeout().toMillis();
        Future<?> timeout = eventLoop.schedule(
                () -> disconnect("no reply within " + timeoutMillis + " ms"), timeoutMillis, MILLISECONDS);
        call.result().whenComplete((value, failure) -> {
            timeout.cancel(false);
            callsByRequestId.remove(requestId);
        });
    }

    @Override
    public void onFrame(Connection source, ByteBuf frame) {
        byte type = frame.readByte();
        Call<?> call = callsByRequestId.get(frame.readLong());
        if (call == null) return;
        if (type == Messages.RESULT) {
            call.completeWith(frame);
        } else {
            String message = describeFailure(Frames.readString(frame));
            call.result()
                    .completeExceptionally(
                            type == Messages.REJECTED ? new RejectionException(message) : new IOException(message));
        }
    }

    @Override
    public void onClose(Connection closed, String reason) {
        if (closed.equals(connection)) disconnect(reason);
    }

    private void disconnect(String reason) {
        if (connection != null) connection.close();
        connection = null;
        for (Call<?> call : List.copyOf(callsByRequestId.values()))
            call.result().completeExceptionally(new IOException(describeFailure(reason)));
    }

    private String describeFailure(String reason) {
        return "store node " + endpoint.address() + ": " + reason;
    }
}
