package io.fenceq.store.raft.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fenceq.store.raft.rpc.Messages;
import io.fenceq.transport.Connection;
import io.fenceq.transport.ConnectionListener;
import io.fenceq.transport.Frames;
import io.fenceq.transport.Handshake;
import io.fenceq.transport.Purpose;
import io.fenceq.transport.TransportSecurity;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;

/** One request, on a connection of its own, to a node of any cluster. */
final class SingleCall<T> implements ConnectionListener {
    private static final long REQUEST_ID = 1;

    /** Suits every request that a node answers from memory. */
    private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(5);

    record Request<T>(byte type, Consumer<ByteBuf> bodyEncoder, Function<ByteBuf, T> resultDecoder, Duration timeout) {
        static <T> Request<T> withoutBody(byte type, Function<ByteBuf, T> resultDecoder) {
            return new Request<>(type, body -> {}, resultDecoder, DEFAULT_TIMEOUT);
        }
    }

    private final CompletableFuture<T> result = new CompletableFuture<>();
    private final String address;
    private final Function<ByteBuf, T> decoder;

    private SingleCall(String address, Function<ByteBuf, T> decoder) {
        this.address = address;
        this.decoder = decoder;
    }

    /** The result completes on {@code eventLoop}; a failure is an {@link IOException} with a one-line message. */
    @SuppressWarnings("FutureReturnValueIgnored") // The clean-up cannot fail.
    static <T> CompletableFuture<T> sendRequest(
            EventLoop eventLoop, TransportSecurity security, String address, String clientName, Request<T> request) {
        SingleCall<T> call = new SingleCall<>(address, request.resultDecoder());
        Handshake handshake = new Handshake(Purpose.STORE_CLIENT, 0, Handshake.UNKNOWN_CLUSTER_ID, clientName);
        Connection connection = Connection.connect(eventLoop, security, address, handshake, call);
        ByteBuf frame = Messages.startFrame(request.type(), REQUEST_ID);
        request.bodyEncoder().accept(frame);
        connection.send(frame);
        long timeoutMillis = request.timeout().toMillis();
        Future<?> timeout = eventLoop.schedule(
                () -> call.fail("no reply within " + timeoutMillis + " ms"), timeoutMillis, MILLISECONDS);
        call.result.whenComplete((value, failure) -> {
            timeout.cancel(false);
            connection.close();
        });
        return call.result;
    }

    @Override
    public void onFrame(Connection connection, ByteBuf frame) {
        byte type = frame.readByte();
        if (frame.readLong() != REQUEST_ID) return;
        if (type == Messages.RESULT) {
            result.complete(decoder.apply(frame));
        } else {
            fail(Frames.readString(frame));
        }
    }

    @Override
    public void onClose(Connection connection, String reason) {
        fail(reason);
    }

    private void fail(String reason) {
        if (!result.isDone()) result.completeExceptionally(new IOException("store node " + address + ": " + reason));
    }
}
