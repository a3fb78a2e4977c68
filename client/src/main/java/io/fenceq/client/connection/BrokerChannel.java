package io.fenceq.client.connection;

import static io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2CodecUtil.CONNECTION_STREAM_ID;
import static io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE;
import static io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_WINDOW_SIZE;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.grpc.netty.shaded.io.netty.buffer.ByteBuf;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.EventLoop;
import io.grpc.netty.shaded.io.netty.handler.codec.ByteToMessageDecoder;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.DefaultHttp2FrameReader;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.DefaultHttp2FrameWriter;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2CodecUtil;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Error;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Exception;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Flags;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2FrameAdapter;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2FrameTypes;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Headers;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Settings;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP/2 connection to a broker, which ends with its last stream. It takes further streams only until it is retired, so a
 * stream that replaces a failed one never gets the connection of that. It uses Netty's frame codec directly, because the
 * queues and flow controllers of gRPC and Netty would take a quarter of a worker's CPU. See journal/client-http2.md.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write reaches exceptionCaught.
final class BrokerChannel extends ByteToMessageDecoder implements BrokerSocket.Listener {
    /** How long the broker may take to end the last call after this side has closed it. */
    private static final long CLOSE_TIMEOUT_MILLIS = 1_000;

    /** The flow-control window for the input of each stream, and of the connection. */
    private static final int RECEIVE_WINDOW_BYTES = 8 << 20;

    final String address;

    private final EventLoop eventLoop;
    private final BrokerSocket socket;
    private final Runnable onRetired;
    private final Runnable flushAction = this::flush;
    private final DefaultHttp2FrameReader reader = new DefaultHttp2FrameReader();
    private final DefaultHttp2FrameWriter writer = new DefaultHttp2FrameWriter();
    private final FrameListener frameListener = new FrameListener();

    /** The link of stream 2 * index + 1, or null once that has ended. */
    private final List<@Nullable Http2StreamListener> links = new ArrayList<>(1);

    /** Null until the socket is connected. */
    private @Nullable ChannelHandlerContext context;

    private long sendWindowBytes = DEFAULT_WINDOW_SIZE;
    private int initialSendWindowBytes = DEFAULT_WINDOW_SIZE;
    private int receivedBytesSinceUpdate;

    private boolean isSocketWritable = true;
    private boolean isFlushScheduled;
    private boolean isRetired;

    BrokerChannel(EventLoop eventLoop, String address, @Nullable SslContext tlsContext, Runnable onRetired) {
        this.eventLoop = eventLoop;
        this.address = address;
        this.onRetired = onRetired;
        socket = new BrokerSocket(this, eventLoop, address, tlsContext);
    }

    void connect(Executor resolverExecutor) {
        socket.connect(resolverExecutor);
    }

    /** Returns the ID of the stream of {@code link}. */
    int addLink(Http2StreamListener link) {
        links.add(link);
        return 2 * links.size() - 1;
    }

    boolean isConnected() {
        return context != null;
    }

    boolean isWritable() {
        return isSocketWritable;
    }

    @Override
    public void notifyBytesReceived() {
        for (int index = 0; index < links.size(); index++) {
            Http2StreamListener link = links.get(index);
            if (link != null) link.notifyBytesReceived();
        }
    }

    void retire() {
        if (!isRetired) onRetired.run();
        isRetired = true;
    }

    /** Call it when this side has closed a link. The broker then ends the call. */
    void recordClosedLink() {
        retire();
        if (!getLinks().stream().allMatch(Http2StreamListener::isClosed)) return;
        eventLoop.schedule(
                () -> fail(new ClosedChannelException()),
                isConnected() ? CLOSE_TIMEOUT_MILLIS : 0,
                TimeUnit.MILLISECONDS);
    }

    /** Closes the socket and ends all links. */
    @Override
    public void fail(Throwable cause) {
        retire();
        List<Http2StreamListener> endedLinks = getLinks();
        links.clear();
        socket.close();
        for (Http2StreamListener link : endedLinks) link.handleFailure(cause);
    }

    /** {@code needsReset} is false if the stream is closed in both directions. */
    void removeLink(int streamId, boolean needsReset) {
        if (findLink(streamId) == null) return;
        links.set(streamId / 2, null);
        if (getLinks().isEmpty()) {
            fail(new ClosedChannelException());
            return;
        }
        if (needsReset)
            writer.writeRstStream(
                    prepareWrite(),
                    streamId,
                    Http2Error.CANCEL.code(),
                    requireNonNull(context).voidPromise());
        recordClosedLink();
    }

    private List<Http2StreamListener> getLinks() {
        return links.stream().filter(Objects::nonNull).toList();
    }

    private @Nullable Http2StreamListener findLink(int streamId) {
        return streamId % 2 == 1 && streamId / 2 < links.size() ? links.get(streamId / 2) : null;
    }

    // ---- Output ----

    void writeHeaders(int streamId, Http2Headers headers) {
        ChannelHandlerContext output = prepareWrite();
        writer.writeHeaders(output, streamId, headers, 0, /* endStream= */ false, output.voidPromise());
    }

    /** Returns the limit of a stream's next DATA frame. {@code windowChangeBytes} is its updates minus its output so far. */
    int getMaxDataBytes(long windowChangeBytes) {
        long windowBytes = Math.min(sendWindowBytes, initialSendWindowBytes + windowChangeBytes);
        return (int) Math.max(0, Math.min(windowBytes, DEFAULT_MAX_FRAME_SIZE));
    }

    void writeData(int streamId, ByteString data, boolean isLast) {
        ChannelHandlerContext output = prepareWrite();
        sendWindowBytes -= data.size();
        // The frame writer would pass the header and the data through the pipeline as two buffers.
        ByteBuf frame = output.alloc().ioBuffer(Http2CodecUtil.FRAME_HEADER_LENGTH + data.size());
        Http2CodecUtil.writeFrameHeader(
                frame, data.size(), Http2FrameTypes.DATA, new Http2Flags().endOfStream(isLast), streamId);
        output.write(frame.writeBytes(data.toByteArray()), output.voidPromise());
    }

    /** Renews the window of {@code streamId} once half of it is used. Returns the bytes received since its last update. */
    int updateReceiveWindow(int streamId, int receivedBytes) {
        if (receivedBytes < RECEIVE_WINDOW_BYTES / 2) return receivedBytes;
        writeWindowUpdate(streamId, receivedBytes);
        return 0;
    }

    private void writeWindowUpdate(int streamId, int byteCount) {
        ChannelHandlerContext output = prepareWrite();
        writer.writeWindowUpdate(output, streamId, byteCount, output.voidPromise());
    }

    /** The flush follows the actions already queued, so that their frames share a packet. */
    private ChannelHandlerContext prepareWrite() {
        if (!isFlushScheduled) eventLoop.execute(flushAction);
        isFlushScheduled = true;
        return requireNonNull(context);
    }

    private void flush() {
        isFlushScheduled = false;
        requireNonNull(context).flush();
    }

    /** The links take turns, one frame each. */
    private void resumeOutput() {
        List<Http2StreamListener> openLinks = getLinks();
        for (boolean hasWritten = true; hasWritten; ) {
            hasWritten = false;
            for (Http2StreamListener link : openLinks) hasWritten |= link.writeNextFrame();
        }
        openLinks.forEach(Http2StreamListener::notifyIfWritable);
    }

    // ---- Events of the socket ----

    @Override
    public void channelActive(ChannelHandlerContext newContext) {
        context = newContext;
        ChannelHandlerContext output = prepareWrite();
        output.write(Http2CodecUtil.connectionPrefaceBuf(), output.voidPromise());
        var settings = new Http2Settings().pushEnabled(false).initialWindowSize(RECEIVE_WINDOW_BYTES);
        writer.writeSettings(output, settings, output.voidPromise());
        writeWindowUpdate(CONNECTION_STREAM_ID, RECEIVE_WINDOW_BYTES - DEFAULT_WINDOW_SIZE);
        resumeOutput();
    }

    @Override
    protected void decode(ChannelHandlerContext input, ByteBuf bytes, List<Object> output) throws Http2Exception {
        reader.readFrame(input, bytes, frameListener);
    }

    /** The superclass would ask the pipeline for another read, since the decoder has no output. */
    @Override
    public void channelReadComplete(ChannelHandlerContext input) {
        discardSomeReadBytes();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext output) {
        isSocketWritable = output.channel().isWritable();
        if (isSocketWritable) eventLoop.execute(this::resumeOutput);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext input, Object event) {
        if (event instanceof SslHandshakeCompletionEvent handshake && !handshake.isSuccess())
            exceptionCaught(input, handshake.cause());
    }

    /** A write can fail within a method of a link, which must not call its listener. */
    @Override
    public void exceptionCaught(ChannelHandlerContext input, Throwable cause) {
        eventLoop.execute(() -> fail(cause));
    }

    @Override
    public void channelInactive(ChannelHandlerContext input) throws Exception {
        super.channelInactive(input);
        reader.close();
        exceptionCaught(input, new ClosedChannelException());
    }

    private final class FrameListener extends Http2FrameAdapter {
        @Override
        public int onDataRead(ChannelHandlerContext input, int streamId, ByteBuf data, int padding, boolean isLast) {
            int byteCount = data.readableBytes() + padding;
            receivedBytesSinceUpdate = updateReceiveWindow(CONNECTION_STREAM_ID, receivedBytesSinceUpdate + byteCount);
            Http2StreamListener link = findLink(streamId);
            if (link != null) link.handleData(data, byteCount, isLast);
            return byteCount;
        }

        @Override
        public void onHeadersRead(
                ChannelHandlerContext input, int streamId, Http2Headers headers, int padding, boolean isLast) {
            Http2StreamListener link = findLink(streamId);
            if (link != null) link.handleHeaders(headers, isLast);
        }

        @Override
        public void onHeadersRead(
                ChannelHandlerContext input,
                int streamId,
                Http2Headers headers,
                int streamDependency,
                short weight,
                boolean isExclusive,
                int padding,
                boolean isLast) {
            onHeadersRead(input, streamId, headers, padding, isLast);
        }

        @Override
        public void onRstStreamRead(ChannelHandlerContext input, int streamId, long errorCode) {
            Http2StreamListener link = findLink(streamId);
            if (link != null) link.handleReset(errorCode);
        }

        @Override
        public void onGoAwayRead(ChannelHandlerContext input, int lastStreamId, long errorCode, ByteBuf debugData) {
            retire();
            for (int streamId = 1; streamId < 2 * links.size(); streamId += 2) {
                Http2StreamListener link = findLink(streamId);
                if (link != null && streamId > lastStreamId) link.handleReset(errorCode);
            }
        }

        @Override
        public void onSettingsRead(ChannelHandlerContext input, Http2Settings settings) throws Http2Exception {
            initialSendWindowBytes = Objects.requireNonNullElse(settings.initialWindowSize(), initialSendWindowBytes);
            Long tableBytes = settings.headerTableSize();
            if (tableBytes != null) writer.headersConfiguration().maxHeaderTableSize(tableBytes);
            writer.writeSettingsAck(prepareWrite(), input.voidPromise());
            resumeOutput();
        }

        @Override
        public void onPingRead(ChannelHandlerContext input, long data) {
            writer.writePing(prepareWrite(), /* ack= */ true, data, input.voidPromise());
        }

        @Override
        public void onWindowUpdateRead(ChannelHandlerContext input, int streamId, int byteCount) {
            Http2StreamListener link = findLink(streamId);
            if (link != null) link.addSendWindow(byteCount);
            if (streamId == CONNECTION_STREAM_ID) sendWindowBytes += byteCount;
            resumeOutput();
        }
    }
}
