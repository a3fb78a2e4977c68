package io.fenceq.broker.connection;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import io.fenceq.broker.config.ClientLimits;
import io.fenceq.broker.http.ClientConnection;
import io.fenceq.broker.http.Exchange;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerUpgradeHandler;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2ServerUpgradeCodec;
import io.netty.util.AsciiString;
import java.util.List;
import java.util.function.Consumer;

/** Replaces itself with the handlers of the HTTP version that a connection's first bytes show. */
final class ProtocolDetector extends ByteToMessageDecoder {
    /** The start of the HTTP/2 connection preface. */
    private static final int HTTP2_PREFIX = Ints.fromByteArray("PRI ".getBytes(UTF_8));

    private final ClientConnection connection;
    private final Consumer<Exchange> service;

    ProtocolDetector(ClientConnection connection, Consumer<Exchange> service) {
        this.connection = connection;
        this.service = service;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        if (input.readableBytes() < Integer.BYTES) return;
        boolean isHttp2 = input.getInt(input.readerIndex()) == HTTP2_PREFIX;
        if (isHttp2) ClientThreadSelector.stopCounting(context.channel());
        List<ChannelHandler> handlers =
                isHttp2 ? List.of(Http2Handler.create(connection, service)) : createHttp1Handlers();
        for (ChannelHandler handler : Lists.reverse(handlers))
            context.pipeline().addAfter(context.name(), null, handler);
        context.pipeline().remove(this);
    }

    private List<ChannelHandler> createHttp1Handlers() {
        var codec = new HttpServerCodec(
                new HttpDecoderConfig()
                        .setMaxInitialLineLength(ClientLimits.MAX_REQUEST_LINE_BYTES)
                        .setMaxHeaderSize(ClientLimits.MAX_HEADER_BYTES)
                        .setHeadersFactory(BoundedHeadersFactory.INSTANCE)
                        .setTrailersFactory(BoundedHeadersFactory.INSTANCE)
                        .setMaxChunkSize(ClientLimits.MAX_READ_BYTES),
                ClientLimits.MAX_CALLS_PER_CONNECTION);
        var handler = new Http1Handler(connection, service);
        return connection.isTls
                ? List.of(codec, handler)
                : List.of(codec, createUpgradeHandler(codec, handler), handler);
    }

    /** Upgrades only a first request without a body, because Netty would collect a body before any check or budget. */
    private ChannelHandler createUpgradeHandler(HttpServerCodec codec, Http1Handler handler) {
        return new HttpServerUpgradeHandler(
                context -> context.pipeline().remove(handler).remove(codec),
                protocol -> AsciiString.contentEquals(Http2CodecUtil.HTTP_UPGRADE_PROTOCOL_NAME, protocol)
                        ? new Http2ServerUpgradeCodec(Http2Handler.create(connection, service))
                        : null,
                /* maxContentLength= */ 0,
                DefaultHttpHeadersFactory.headersFactory(),
                DefaultHttpHeadersFactory.trailersFactory(),
                /* removeAfterFirstRequest= */ true) {
            @Override
            protected boolean shouldHandleUpgradeRequest(HttpRequest request) {
                return request.decoderResult().isSuccess()
                        && HttpUtil.getContentLength(request, 0L) == 0
                        && !HttpUtil.isTransferEncodingChunked(request);
            }
        };
    }
}
