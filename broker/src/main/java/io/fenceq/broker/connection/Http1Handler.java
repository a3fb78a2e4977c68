package io.fenceq.broker.connection;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fenceq.broker.http.ClientConnection;
import io.fenceq.broker.http.Exchange;
import io.fenceq.broker.http.HttpProblems;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Serves the requests of an HTTP/1 connection, one at a time. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the connection, which ends its exchange.
final class Http1Handler extends ChannelInboundHandlerAdapter {
    /** Closing a socket that has unread input resets it, so a client that is still sending gets this long to read. */
    private static final long CLOSE_DELAY_MILLIS = 3_000;

    /** An estimate for the objects of one chunk of a body. */
    private static final int CONTENT_PART_BYTES = 128;

    private static final Pattern ABSOLUTE_TARGET = Pattern.compile("(?i)https?://(?<authority>[^/?]+)/?(?<rest>.*)");

    private final ClientConnection connection;
    private final Channel channel;
    private final Consumer<Exchange> service;

    /** The parts of later requests. While there are any, the socket is not read. */
    private final ArrayDeque<HttpObject> pipelinedParts = new ArrayDeque<>(0);

    /** Null between requests. */
    private @Nullable Http1Exchange exchange;

    Http1Handler(ClientConnection connection, Consumer<Exchange> service) {
        this.connection = connection;
        this.channel = connection.channel;
        this.service = service;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        connection.markInputDecoded();
        if (pipelinedParts.isEmpty() && !isAwaitingResponse()) {
            handlePart((HttpObject) message);
        } else {
            pipelinedParts.add((HttpObject) message);
            channel.config().setAutoRead(false);
            connection.addPipelinedBytes(estimateBytes((HttpObject) message));
        }
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        pipelinedParts.forEach(ReferenceCountUtil::release);
        pipelinedParts.clear();
    }

    private boolean isAwaitingResponse() {
        return exchange != null && exchange.isRequestComplete;
    }

    private void handlePipelinedParts() {
        while (!pipelinedParts.isEmpty() && !isAwaitingResponse()) {
            HttpObject part = pipelinedParts.remove();
            connection.addPipelinedBytes(-estimateBytes(part));
            handlePart(part);
        }
        if (pipelinedParts.isEmpty()) channel.config().setAutoRead(true);
    }

    private static int estimateBytes(HttpObject part) {
        if (part instanceof HttpRequest request)
            return Exchange.estimateHeadBytes(request.uri(), request.headers().iteratorCharSequence());
        int trailerBytes =
                part instanceof LastHttpContent last && !last.trailingHeaders().isEmpty()
                        ? Exchange.estimateHeadBytes("", last.trailingHeaders().iteratorCharSequence())
                        : 0;
        return CONTENT_PART_BYTES + ((HttpContent) part).content().readableBytes() + trailerBytes;
    }

    private void handlePart(HttpObject part) {
        try {
            if (part instanceof HttpRequest request)
                exchange = new Http1Exchange(connection, convertAbsoluteTarget(request));
            requireNonNull(exchange).receivePart(part);
        } finally {
            ReferenceCountUtil.release(part);
        }
    }

    /** RFC 9112 allows a whole URL as the target, whose authority then replaces the Host header. */
    private static HttpRequest convertAbsoluteTarget(HttpRequest request) {
        if (request.uri().startsWith("/")) return request;
        Matcher target = ABSOLUTE_TARGET.matcher(request.uri());
        if (target.matches())
            request.setUri("/" + target.group("rest")).headers().set(HttpHeaderNames.HOST, target.group("authority"));
        return request;
    }

    private final class Http1Exchange extends Exchange {
        private final HttpRequest request;
        private boolean isKeptAlive;
        private boolean isContinueSent;
        private boolean isRequestComplete;

        Http1Exchange(ClientConnection connection, HttpRequest request) {
            super(connection, request.method(), request.uri(), request.headers().get(HttpHeaderNames.HOST));
            this.request = request;
            isKeptAlive = HttpUtil.isKeepAlive(request);
        }

        void receivePart(HttpObject part) {
            if (part.decoderResult().isFailure()) {
                isKeptAlive = false;
                if (isEnded()) closeAfterDelay();
                else
                    sendResponse(HttpProblems.renderMalformedRequest(
                            part.decoderResult().cause()));
                return;
            }
            if (part instanceof HttpRequest) start(service, estimateBytes(part));
            if (part instanceof HttpContent content) {
                isRequestComplete = content instanceof LastHttpContent;
                boolean hadEnded = isEnded();
                receiveData(content.content(), isRequestComplete);
                if (hadEnded && isRequestComplete) releaseConnection();
            }
        }

        @Override
        public List<String> listHeaderValues(CharSequence name) {
            return request.headers().contains(name) ? request.headers().getAll(name) : List.of();
        }

        @Override
        public void drainConnection() {
            isKeptAlive = false;
        }

        @Override
        protected ChannelFuture writeResponse(FullHttpResponse response) {
            // Without "100 Continue" the client may omit the body, so the start of its next request is unknown.
            if (!isRequestComplete && !isContinueSent && expectsContinue()) isKeptAlive = false;
            if (isKeptAlive) HttpUtil.setKeepAlive(response.headers(), request.protocolVersion(), true);
            else response.headers().set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
            return channel.writeAndFlush(response).addListener(written -> {
                end();
                if (!written.isSuccess()) abort();
                else if (isRequestComplete) releaseConnection();
                else if (!isKeptAlive) closeAfterDelay();
            });
        }

        @Override
        protected void writeContinue() {
            isContinueSent = true;
            channel.writeAndFlush(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
        }

        @Override
        protected void abort() {
            Http1Handler.this.connection.abort();
        }

        @Override
        public void flush() {
            channel.flush();
        }

        private void closeAfterDelay() {
            Future<?> timer = getEventLoop().schedule(() -> channel.close(), CLOSE_DELAY_MILLIS, MILLISECONDS);
            channel.closeFuture().addListener(closed -> timer.cancel(false));
        }

        /** The request is read and the response is written. */
        private void releaseConnection() {
            release();
            if (!isKeptAlive) {
                channel.close();
                return;
            }
            exchange = null;
            if (!pipelinedParts.isEmpty()) getEventLoop().execute(Http1Handler.this::handlePipelinedParts);
        }
    }
}
