package io.fenceq.broker.connection;

import com.google.common.collect.Lists;
import io.fenceq.broker.http.Exchange;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2LocalFlowController;
import io.netty.handler.codec.http2.Http2RemoteFlowController;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.handler.codec.http2.HttpConversionUtil;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An exchange on an HTTP/2 stream. For gRPC, it also reads and writes single frames. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the stream, which ends the exchange.
public final class Http2Exchange extends Exchange {
    /** Receives the input of a streaming call. The client gets more window only by {@link #acknowledgeInput}. */
    public interface DataListener {
        void onData(ByteBuf data, boolean isLast);
    }

    private static final Http2Flags NO_FLAGS = new Http2Flags();

    private final Http2Handler handler;
    private final ChannelHandlerContext context;
    private final Http2RemoteFlowController outputWindows;
    private final Http2Connection streams;
    private final Http2Stream connectionStream;
    private final Http2Stream stream;
    private final Http2Headers requestHeaders;
    private @Nullable DataListener dataListener;
    private int maxInputWindowBytes = Integer.MAX_VALUE;

    Http2Exchange(Http2Handler handler, ChannelHandlerContext context, Http2Stream stream, Http2Headers headers) {
        super(
                handler.clientConnection,
                HttpMethod.valueOf(headers.method().toString()),
                headers.path().toString(),
                headers.authority() != null ? headers.authority() : headers.get(HttpHeaderNames.HOST));
        this.handler = handler;
        this.context = context;
        this.stream = stream;
        requestHeaders = headers;
        outputWindows = handler.encoder().flowController();
        streams = handler.connection();
        connectionStream = streams.connectionStream();
    }

    @Override
    public List<String> listHeaderValues(CharSequence name) {
        return requestHeaders.contains(name)
                ? Lists.transform(requestHeaders.getAll(name), Object::toString)
                : List.of();
    }

    @Override
    public void drainConnection() {
        handler.sendGoAway(context);
    }

    /** Instead of {@link #readBody}. Input is discarded again after the trailers. */
    public void setDataListener(DataListener dataListener) {
        this.dataListener = dataListener;
    }

    /** Lets the client send another {@code byteCount} bytes, of those that the {@link DataListener} has received. */
    public void acknowledgeInput(int byteCount) {
        try {
            if (handler.decoder().flowController().consumeBytes(stream, byteCount)) handler.scheduleFlush(context);
        } catch (Http2Exception e) {
            handler.onError(context, /* outbound= */ false, e);
        }
    }

    /** Limits the window that {@link #acknowledgeInput} restores. That of the connection, and so of its other calls, stays. */
    public void limitInputWindow(int maxBytes) {
        maxInputWindowBytes = maxBytes;
        updateInputWindow();
    }

    /** Call it also after a change of the initial window, which neither keeps the limit nor renews a used window. */
    void updateInputWindow() {
        Http2LocalFlowController inputWindows = handler.decoder().flowController();
        int delta = Math.min(maxInputWindowBytes, inputWindows.initialWindowSize())
                - inputWindows.initialWindowSize(stream);
        try {
            inputWindows.incrementWindowSize(stream, delta);
            if (delta >= 0) handler.scheduleFlush(context);
        } catch (Http2Exception e) {
            handler.onError(context, /* outbound= */ false, e);
        }
    }

    /** Takes back the client's window, or restores it. HTTP/2 can do so only for all calls of a connection, so it needs this to be the only one. */
    public void setInputSuspended(boolean isSuspended) {
        handler.setInputSuspended(context, isSuspended && !sharesConnection());
    }

    public boolean hasSentHeaders() {
        return stream.isHeadersSent();
    }

    public void writeHeaders(Http2Headers headers) {
        if (!isAnswered()) writeHeadersFrame(headers, /* isLast= */ false);
    }

    /**
     * Writes the {@code byteCount} bytes that {@code encoder} appends to its argument. If they fit one frame and both
     * windows, they skip the flow controller's queue, and share a buffer with the connection's other such frames.
     */
    public ChannelFuture writeData(int byteCount, Consumer<ByteBuf> encoder) {
        if (isAnswered()) return context.newSucceededFuture();
        if (!tryConsumeWindows(byteCount)) {
            ByteBuf data = context.alloc().directBuffer(byteCount);
            encoder.accept(data);
            return handler.queueData(context, stream.id(), data, /* isLast= */ false);
        }
        return handler.batcher.writeFrame(Http2CodecUtil.FRAME_HEADER_LENGTH + byteCount, sharesConnection(), data -> {
            Http2CodecUtil.writeFrameHeader(data, byteCount, Http2FrameTypes.DATA, NO_FLAGS, stream.id());
            encoder.accept(data);
        });
    }

    @Override
    public void flush() {
        handler.flush(context);
    }

    public long getConnectionId() {
        return handler.connectionId;
    }

    public boolean sharesConnection() {
        return streams.numActiveStreams() > 1;
    }

    /** Finishes the response. Does nothing if the exchange is answered or has ended. */
    public void sendTrailers(Http2Headers trailers) {
        if (tryAnswer()) endAfterWrite(writeHeadersFrame(trailers, /* isLast= */ true));
    }

    @Override
    protected ChannelFuture writeResponse(FullHttpResponse response) {
        boolean hasBody = !method.equals(HttpMethod.HEAD);
        ChannelFuture written =
                writeHeadersFrame(HttpConversionUtil.toHttp2Headers(response, /* validateHeaders= */ false), !hasBody);
        if (hasBody) {
            written = handler.queueData(context, stream.id(), response.content(), /* isLast= */ true);
        }
        endAfterWrite(written);
        return written;
    }

    @Override
    protected void writeContinue() {
        writeHeaders(new DefaultHttp2Headers().status(HttpResponseStatus.CONTINUE.codeAsText()));
        handler.scheduleFlush(context);
    }

    /** Resets the stream, or closes the connection if the client has not even read an earlier reset. */
    @Override
    protected void abort() {
        if (stream.isResetSent()) {
            connection.abort();
            return;
        }
        // After NO_ERROR, a client keeps the complete response that it has received.
        Http2Error error = isEnded() ? Http2Error.NO_ERROR : Http2Error.CANCEL;
        handler.resetStream(context, stream.id(), error.code(), context.newPromise());
        handler.scheduleFlush(context);
    }

    /** Returns the number of bytes for which the client gets window at once. */
    int receiveFrame(ByteBuf data, boolean isLast) {
        if (dataListener != null && !isAnswered()) {
            dataListener.onData(data, isLast);
            return 0;
        }
        receiveData(data, isLast);
        return data.readableBytes();
    }

    private boolean tryConsumeWindows(int byteCount) {
        if (byteCount > Http2CodecUtil.MAX_FRAME_SIZE_LOWER_BOUND
                || stream.isResetSent()
                || outputWindows.hasFlowControlled(stream)
                || byteCount > outputWindows.windowSize(stream)
                || byteCount > outputWindows.windowSize(connectionStream)) return false;
        try {
            outputWindows.incrementWindowSize(stream, -byteCount);
            outputWindows.incrementWindowSize(connectionStream, -byteCount);
            return true;
        } catch (Http2Exception e) {
            throw new IllegalStateException("a window overflowed although it was reduced by " + byteCount, e);
        }
    }

    private ChannelFuture writeHeadersFrame(Http2Headers headers, boolean isLast) {
        return handler.encoder().writeHeaders(context, stream.id(), headers, 0, isLast, context.newPromise());
    }

    private void endAfterWrite(ChannelFuture lastWrite) {
        lastWrite.addListener(written -> end());
        handler.scheduleFlush(context);
    }
}
