package io.fenceq.transport;

import com.google.common.base.Throwables;
import com.google.common.net.HostAndPort;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.ssl.NotSslRecordException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Reads the peer's handshake, on either side of a connection. Exactly one of the abstract methods ends it. */
abstract class HandshakeHandler extends SimpleChannelInboundHandler<ByteBuf> {
    static final long HANDSHAKE_TIMEOUT_MILLIS = 5_000;

    private final TransportSecurity security;
    private final @Nullable HostAndPort serverAddress;
    private @Nullable Future<?> timeout;
    private boolean isFinished;

    /** {@code serverAddress} is null on the accepting side. */
    HandshakeHandler(TransportSecurity security, @Nullable HostAndPort serverAddress) {
        this.security = security;
        this.serverAddress = serverAddress;
    }

    /** A {@link HandshakeException} leads to {@link #onFailure}. */
    abstract void onHandshake(Channel channel, Handshake peer, String peerIdentity) throws HandshakeException;

    abstract void onFailure(Channel channel, String reason);

    /** Builds the pipeline of every node-to-node channel. */
    @Override
    public final void handlerAdded(ChannelHandlerContext context) {
        context.pipeline().addFirst(Frames.createDecoder(Handshake.MAX_BYTES));
        security.protectChannel(context.channel(), serverAddress);
        timeout = context.executor()
                .schedule(
                        () -> fail(context, "no handshake within " + HANDSHAKE_TIMEOUT_MILLIS + " ms"),
                        HANDSHAKE_TIMEOUT_MILLIS,
                        TimeUnit.MILLISECONDS);
    }

    /** Passes all further frames of {@code channel} to {@code frameHandler}. */
    static void startFrames(Channel channel, Purpose purpose, ChannelHandler frameHandler) {
        LengthFieldBasedFrameDecoder decoder = Frames.createDecoder(Frames.MAX_FRAME_BYTES);
        // The store's frames span many reads, and their receiver copies them anyway.
        if (purpose == Purpose.RAFT || purpose == Purpose.STORE_CLIENT)
            decoder.setCumulator(LengthFieldBasedFrameDecoder.COMPOSITE_CUMULATOR);
        channel.pipeline().replace(HandshakeHandler.class, null, frameHandler);
        channel.pipeline().replace(LengthFieldBasedFrameDecoder.class, null, decoder);
    }

    @Override
    protected final void channelRead0(ChannelHandlerContext context, ByteBuf frame) throws HandshakeException {
        if (isFinished) return;
        String peerIdentity = TransportSecurity.identifyPeer(context.channel());
        onHandshake(context.channel(), Handshake.decode(frame), peerIdentity);
        finish();
    }

    @Override
    public final void channelInactive(ChannelHandlerContext context) {
        fail(context, "closed during the handshake" + (security.usesTls() ? "" : ", as by a node that requires TLS"));
    }

    @Override
    public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        fail(context, describeFailure(cause));
    }

    private static String describeFailure(Throwable cause) {
        if (cause instanceof TooLongFrameException) return "the peer is not a fenceq node";
        if (cause.getCause() instanceof NotSslRecordException) return "the peer does not use TLS";
        return cause.getCause() instanceof SSLException
                ? "TLS failed: " + Connection.describe(Throwables.getRootCause(cause))
                : Connection.describe(cause);
    }

    private void fail(ChannelHandlerContext context, String reason) {
        if (isFinished) return;
        finish();
        onFailure(context.channel(), reason);
    }

    private void finish() {
        isFinished = true;
        if (timeout != null) timeout.cancel(false);
    }
}
