package io.fenceq.verification.load;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.net.HostAndPort;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Calls the HTTP API over HTTP/1.1, with one persistent connection per concurrent call. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends in exceptionCaught or channelInactive.
final class HttpTransport implements UnaryTransport {
    private static final int MAX_RESPONSE_BYTES = 32 << 20;

    private record Exchange(Request request, Consumer<Response> callback, Future<?> timeout) {}

    private final String host;
    private final EventLoop eventLoop;
    private final Bootstrap bootstrap;
    private final ArrayDeque<Connection> idleConnections = new ArrayDeque<>();

    HttpTransport(HostAndPort address, EventLoop eventLoop) {
        this.eventLoop = eventLoop;
        host = address.toString();
        bootstrap = new Bootstrap()
                .group(eventLoop)
                .channel(NioSocketChannel.class)
                .remoteAddress(address.getHost(), address.getPort());
    }

    @Override
    public void sendRequest(Request request, Consumer<Response> callback) {
        Connection connection = idleConnections.pollLast();
        (connection == null ? new Connection() : connection).startExchange(request, callback);
    }

    /** The event loop's shutdown closes the connections that are in use. */
    @Override
    public void close() {
        idleConnections.forEach(connection -> connection.connected.channel().close());
    }

    private final class Connection extends SimpleChannelInboundHandler<FullHttpResponse> {
        final ChannelFuture connected;
        private @Nullable Exchange exchange;

        Connection() {
            var initializer = new ChannelInitializer<>() {
                @Override
                protected void initChannel(Channel channel) {
                    channel.pipeline()
                            .addLast(
                                    new HttpClientCodec(),
                                    new HttpObjectAggregator(MAX_RESPONSE_BYTES),
                                    Connection.this);
                }
            };
            connected = bootstrap.clone().handler(initializer).connect();
        }

        void startExchange(Request request, Consumer<Response> callback) {
            Future<?> timeout = eventLoop.schedule(() -> failExchange("timeout"), TRY_TIMEOUT_SECONDS, SECONDS);
            exchange = new Exchange(request, callback, timeout);
            byte[] body = JsonCodec.encodeBody(request);
            var message = new DefaultFullHttpRequest(
                    HttpVersion.HTTP_1_1, HttpMethod.POST, JsonCodec.getPath(request), Unpooled.wrappedBuffer(body));
            message.headers()
                    .set(HttpHeaderNames.HOST, host)
                    .set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
                    .setInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
            connected.addListener(result -> {
                Channel channel = connected.channel();
                if (result.isSuccess()) channel.writeAndFlush(message, channel.voidPromise());
                else failExchange(String.valueOf(result.cause()));
            });
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpResponse message) throws IOException {
            if (exchange == null) throw new IOException("a response without a request");
            var body = new ByteBufInputStream(message.content());
            Response response = message.status().equals(HttpResponseStatus.OK)
                    ? JsonCodec.decodeResult(exchange.request(), body)
                    : JsonCodec.decodeProblem(body);
            if (HttpUtil.isKeepAlive(message)) idleConnections.add(this);
            endExchange(response);
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            failExchange("the connection closed");
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            failExchange(cause.toString());
        }

        private void failExchange(String reason) {
            idleConnections.remove(this);
            endExchange(Problems.createResponse(ErrorCode.OUTCOME_UNKNOWN, reason));
            connected.channel().close();
        }

        private void endExchange(Response response) {
            Exchange ended = exchange;
            if (ended == null) return;
            exchange = null;
            ended.timeout().cancel(false);
            ended.callback().accept(response);
        }
    }
}
