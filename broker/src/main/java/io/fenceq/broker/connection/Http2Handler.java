package io.fenceq.broker.connection;

import com.google.common.base.Ascii;
import io.fenceq.broker.config.ClientLimits;
import io.fenceq.broker.http.ClientConnection;
import io.fenceq.broker.http.Exchange;
import io.fenceq.transport.EventLoops;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpServerUpgradeHandler;
import io.netty.handler.codec.http2.AbstractHttp2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.DefaultHttp2Connection;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2RemoteFlowController;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionDecoder;
import io.netty.handler.codec.http2.Http2ConnectionEncoder;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2EventAdapter;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.handler.codec.http2.UniformStreamByteDistributor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Serves each stream of an HTTP/2 connection as an {@link Http2Exchange}. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the connection, which ends its exchanges.
final class Http2Handler extends Http2ConnectionHandler {
    /** The flow-control window for the input of each stream, and of the connection. */
    private static final int WINDOW_BYTES = 1 << 20;

    /** After a pause this long, Linux has sent its delayed acknowledgment, and no longer delays the next. */
    private static final long DELAYED_ACK_NANOS = 40_000_000;

    private static final AtomicLong LAST_CONNECTION_ID = new AtomicLong();

    final long connectionId = LAST_CONNECTION_ID.incrementAndGet();
    final FrameBatcher batcher = new FrameBatcher();
    final ClientConnection clientConnection;

    private final Consumer<Exchange> service;
    private final Http2Connection.PropertyKey exchangeKey = connection().newKey();
    private boolean isInputSuspended;
    private int queuedWriteCount;
    private long lastReadNanos;
    private boolean wasInBurst;
    private boolean isFlushScheduled;

    private Http2Handler(
            Builder builder, Http2ConnectionDecoder decoder, Http2ConnectionEncoder encoder, Http2Settings settings) {
        super(decoder, encoder, settings);
        clientConnection = builder.clientConnection;
        service = builder.service;
        var listener = new EventListener();
        decoder.frameListener(listener);
        connection().addListener(listener);
    }

    static Http2Handler create(ClientConnection clientConnection, Consumer<Exchange> service) {
        return new Builder(clientConnection, service).buildHandler();
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) throws Exception {
        context.pipeline().addBefore(context.name(), null, batcher);
        super.handlerAdded(context);
        // Netty would keep the streams until a queued task runs, while their budget is already given to other calls.
        context.channel().closeFuture().addListener(closed -> connection().close(context.voidPromise()));
        decoder()
                .flowController()
                .incrementWindowSize(
                        connection().connectionStream(), WINDOW_BYTES - Http2CodecUtil.DEFAULT_WINDOW_SIZE);
    }

    /** The request that upgraded the connection from HTTP/1 becomes the first stream. */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) throws Exception {
        if (event instanceof HttpServerUpgradeHandler.UpgradeEvent upgrade) {
            HttpRequest request = upgrade.upgradeRequest();
            var headers = new DefaultHttp2Headers(/* validate= */ false);
            headers.method(request.method().asciiName()).path(request.uri());
            request.headers().forEach(header -> headers.add(Ascii.toLowerCase(header.getKey()), header.getValue()));
            receiveHeaders(context, Http2CodecUtil.HTTP_UPGRADE_STREAM_ID, headers, /* isLast= */ true);
        }
        super.userEventTriggered(context, event);
    }

    /**
     * Linux acknowledges each read of a connection that has not just sent an answer. While completions arrive in a burst, that
     * would double the packets, so it is told to acknowledge every second packet, as for any interactive connection.
     */
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
        long nowNanos = clientConnection.getNanos();
        boolean isInBurst = nowNanos - lastReadNanos < DELAYED_ACK_NANOS;
        if (isInBurst
                && !wasInBurst
                && connection().numActiveStreams() > 1
                && context.channel() instanceof EpollSocketChannel socket
                && socket.isActive()) socket.config().setTcpQuickAck(false);
        wasInBurst = isInBurst;
        lastReadNanos = nowNanos;
        super.channelRead(context, message);
    }

    /** HTTP/2 flushes after each read, and the flow controller would look for queued frames each time. */
    @Override
    public void flush(ChannelHandlerContext context) {
        if (queuedWriteCount == 0) context.flush();
        else super.flush(context);
    }

    /** Queues {@code data} in the flow controller, which sends it with the flushes that find window for it. */
    ChannelFuture queueData(ChannelHandlerContext context, int streamId, ByteBuf data, boolean isLast) {
        queuedWriteCount++;
        return encoder()
                .writeData(context, streamId, data, 0, isLast, context.newPromise())
                .addListener(written -> queuedWriteCount--);
    }

    /** Flushes at the end of the event loop's iteration, so that its responses share a system call. */
    void scheduleFlush(ChannelHandlerContext context) {
        if (isFlushScheduled) return;
        isFlushScheduled = true;
        EventLoops.runAfterIteration(context.channel().eventLoop(), () -> {
            isFlushScheduled = false;
            flush(context);
        });
    }

    /** Changes the initial window, which also changes the window of each open stream by the difference. */
    void setInputSuspended(ChannelHandlerContext context, boolean isSuspended) {
        if (isInputSuspended == isSuspended) return;
        isInputSuspended = isSuspended;
        var settings = new Http2Settings().initialWindowSize(isSuspended ? 0 : WINDOW_BYTES);
        encoder().writeSettings(context, settings, context.newPromise());
        scheduleFlush(context);
    }

    /** With the highest stream ID, the calls that the client starts before it reads the frame are still served. */
    void sendGoAway(ChannelHandlerContext context) {
        if (connection().goAwaySent()) return;
        goAway(context, Integer.MAX_VALUE, Http2Error.NO_ERROR.code(), Unpooled.EMPTY_BUFFER, context.newPromise());
        scheduleFlush(context);
    }

    private void receiveHeaders(ChannelHandlerContext context, int streamId, Http2Headers headers, boolean isLast)
            throws Http2Exception {
        clientConnection.markInputDecoded();
        Http2Stream stream = connection().stream(streamId);
        Http2Exchange exchange = stream.getProperty(exchangeKey);
        if (exchange == null) {
            if (headers.method() == null || headers.path() == null) {
                throw Http2Exception.streamError(
                        streamId, Http2Error.PROTOCOL_ERROR, "a request needs :method and :path");
            }
            setInputSuspended(context, false);
            exchange = new Http2Exchange(this, context, stream, headers);
            stream.setProperty(exchangeKey, exchange);
            exchange.start(service, Exchange.estimateHeadBytes(exchange.target, headers.iterator()));
        }
        if (isLast) exchange.receiveFrame(Unpooled.EMPTY_BUFFER, /* isLast= */ true);
    }

    private final class EventListener extends Http2EventAdapter {
        // Netty's decoder calls only this overload.
        @Override
        public void onHeadersRead(
                ChannelHandlerContext context,
                int streamId,
                Http2Headers headers,
                int streamDependency,
                short weight,
                boolean isExclusive,
                int padding,
                boolean isLast)
                throws Http2Exception {
            receiveHeaders(context, streamId, headers, isLast);
        }

        @Override
        public int onDataRead(ChannelHandlerContext context, int streamId, ByteBuf data, int padding, boolean isLast) {
            clientConnection.markInputDecoded();
            Http2Exchange exchange = connection().stream(streamId).getProperty(exchangeKey);
            return padding + (exchange == null ? data.readableBytes() : exchange.receiveFrame(data, isLast));
        }

        @Override
        public void onSettingsAckRead(ChannelHandlerContext context) throws Http2Exception {
            connection().forEachActiveStream(stream -> {
                Http2Exchange exchange = stream.getProperty(exchangeKey);
                if (exchange != null) exchange.updateInputWindow();
                return true;
            });
        }

        @Override
        public void onStreamClosed(Http2Stream stream) {
            Http2Exchange exchange = stream.getProperty(exchangeKey);
            if (exchange != null) exchange.release();
        }
    }

    private static final class Builder extends AbstractHttp2ConnectionHandlerBuilder<Http2Handler, Builder> {
        final ClientConnection clientConnection;
        final Consumer<Exchange> service;

        Builder(ClientConnection clientConnection, Consumer<Exchange> service) {
            this.clientConnection = clientConnection;
            this.service = service;
        }

        Http2Handler buildHandler() {
            var streams = new DefaultHttp2Connection(/* server= */ true);
            // The default distributor maintains a tree of priorities, which RFC 9113 deprecates.
            var distributor = new UniformStreamByteDistributor(streams);
            distributor.minAllocationChunk(Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE);
            streams.remote().flowController(new DefaultHttp2RemoteFlowController(streams, distributor));
            // The setting alone would apply only once the client acknowledges it.
            streams.remote().maxActiveStreams(ClientLimits.MAX_CALLS_PER_CONNECTION);
            return connection(streams)
                    .initialSettings(new Http2Settings()
                            .initialWindowSize(WINDOW_BYTES)
                            .maxConcurrentStreams(ClientLimits.MAX_CALLS_PER_CONNECTION)
                            .maxHeaderListSize(ClientLimits.MAX_HEADER_BYTES))
                    .decoderEnforceMaxRstFramesPerWindow(ClientLimits.MAX_CANCELLATIONS_PER_MINUTE, 60)
                    .gracefulShutdownTimeoutMillis(0)
                    .flushPreface(false) // The preface leaves with the answer to the client's first frames.
                    .build();
        }

        @Override
        protected Http2Handler build(
                Http2ConnectionDecoder decoder, Http2ConnectionEncoder encoder, Http2Settings settings) {
            return new Http2Handler(this, decoder, encoder, settings);
        }
    }
}
