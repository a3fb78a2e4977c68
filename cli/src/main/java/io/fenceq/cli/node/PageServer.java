package io.fenceq.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceq.transport.EventLoops;
import io.fenceq.transport.TransportSecurity;
import io.fenceq.transport.TransportServer;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** The HTTP port of a store node or a continuous backup, on a thread of its own. It answers one request per connection. */
@SuppressWarnings("FutureReturnValueIgnored") // Channel failures arrive as pipeline events.
public final class PageServer implements AutoCloseable {
    public interface Pages {
        /** The result never fails. The page is rendered on {@code executor}. */
        CompletableFuture<FullHttpResponse> renderPage(HttpRequest request, Executor executor);
    }

    /** A further connection closes the oldest, so that idle connections cannot make a probe fail. */
    public static final int MAX_CONNECTIONS = 256;

    private static final long CONNECTION_TIMEOUT_SECONDS = 10;

    private final EventLoop eventLoop = EventLoops.createEventLoop("fenceq-http");
    private final Set<Channel> channelsByAge = new LinkedHashSet<>();
    private final TransportSecurity security;
    private final Pages pages;

    /**
     * Listens on {@code address} (host:port), with TLS if {@code security} has a certificate.
     *
     * @throws IOException with a one-line message if the address cannot be bound
     */
    public PageServer(String address, TransportSecurity security, Pages pages) throws IOException {
        this.security = security;
        this.pages = pages;
        try {
            TransportServer.bindPort(eventLoop, address, this::acceptChannel);
        } catch (IOException | RuntimeException e) {
            close();
            throw e;
        }
    }

    @Override
    public void close() {
        EventLoops.stopEventLoop(eventLoop);
    }

    public static FullHttpResponse renderSnapshots(MetricSnapshots snapshots) {
        PrometheusTextFormatWriter writer = PrometheusTextFormatWriter.create();
        var output = new ByteArrayOutputStream();
        try {
            writer.write(output, snapshots);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return createResponse(HttpResponseStatus.OK, writer.getContentType(), output.toByteArray());
    }

    public static FullHttpResponse createText(HttpResponseStatus status, String text) {
        return createResponse(status, "text/plain; charset=utf-8", (text + "\n").getBytes(UTF_8));
    }

    private static FullHttpResponse createResponse(HttpResponseStatus status, String contentType, byte[] body) {
        var response = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(body));
        response.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, contentType)
                .setInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
        return response;
    }

    private void acceptChannel(Channel channel) {
        if (channelsByAge.size() >= MAX_CONNECTIONS) {
            Channel oldest = channelsByAge.iterator().next();
            channelsByAge.remove(oldest);
            oldest.close();
        }
        channelsByAge.add(channel);
        Future<?> timeout = eventLoop.schedule(() -> channel.close(), CONNECTION_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        channel.closeFuture().addListener(closed -> {
            timeout.cancel(false);
            channelsByAge.remove(channel);
        });
        if (security.usesTls())
            channel.pipeline().addLast(security.getCredentials().createHttpsHandler(channel.alloc()));
        channel.pipeline().addLast(new HttpServerCodec(), new RequestHandler());
    }

    private final class RequestHandler extends SimpleChannelInboundHandler<HttpObject> {
        private boolean hasRequest;

        @Override
        protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
            if (!(message instanceof HttpRequest request)) return;
            // The codec keeps the method of each unanswered request, so further ones must not accumulate.
            if (hasRequest) {
                context.close();
                return;
            }
            hasRequest = true;
            pages.renderPage(request, eventLoop).thenAccept(response -> {
                HttpUtil.setKeepAlive(response, false);
                context.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
            });
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }
    }
}
