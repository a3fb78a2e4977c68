package io.fenceq.transport;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.net.HostAndPort;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An ordered stream of frames between two nodes. It never reconnects. {@link #send} and {@link #close} may be called from
 * any thread, and the other instance methods only on the connection's event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Channel failures arrive as pipeline events.
public final class Connection {
    /** A connection with more unsent bytes than this is closed, because its peer has stopped reading. */
    public static final int MAX_OUTBOUND_BYTES = 2 * Frames.MAX_FRAME_BYTES;

    private static final int CONNECT_TIMEOUT_MILLIS = 1_000;

    /** Netty reports the unsent bytes only relative to these marks, and only above them. */
    private static final WriteBufferWaterMark WRITABLE_BYTES = new WriteBufferWaterMark(2 << 20, 4 << 20);

    private static final Logger LOG = LoggerFactory.getLogger(Connection.class);

    private final EventLoop eventLoop;
    private final ConnectionListener listener;
    private final Runnable flushTask = this::runScheduledFlush;
    private final List<ByteBuf> framesBeforeOpen = new ArrayList<>();
    private long bytesBeforeOpen;
    private @Nullable Channel channel;
    private @Nullable Handshake peer;
    private String peerIdentity = "";
    private boolean isFlushScheduled;
    private boolean isClosed;

    Connection(EventLoop eventLoop, ConnectionListener listener) {
        this.eventLoop = eventLoop;
        this.listener = listener;
    }

    /**
     * Starts to resolve and connect to {@code endpoint}, and returns at once, on any thread. Frames sent meanwhile are
     * transmitted after the handshake, and so only to the expected node. {@code eventLoop} comes from {@link EventLoops}.
     */
    public static Connection connect(
            EventLoop eventLoop,
            TransportSecurity security,
            Endpoint endpoint,
            Handshake local,
            ConnectionListener listener) {
        HostAndPort parsedAddress = Addresses.parseAddress(endpoint.address());
        Connection connection = new Connection(eventLoop, listener);
        HostResolver.SYSTEM
                .resolveAddress(parsedAddress)
                .thenAcceptAsync(
                        resolved -> connection.connectChannel(
                                resolved,
                                connection.new ClientHandshakeHandler(security, parsedAddress, endpoint, local)),
                        eventLoop);
        return connection;
    }

    public EventLoop getEventLoop() {
        return eventLoop;
    }

    /** Returns the peer's handshake, which is known from {@link ConnectionListener#onOpen} on. */
    public Handshake getPeer() {
        return requireNonNull(peer, "the handshake is not complete");
    }

    /** Returns the subject of an open connection's peer certificate, or "anonymous" without TLS. */
    public String getPeerIdentity() {
        return peerIdentity;
    }

    /** Returns whether the peer of an open connection is on this host. */
    public boolean isLocal() {
        InetAddress remote = ((InetSocketAddress) requireNonNull(channel).remoteAddress()).getAddress();
        return remote.isLoopbackAddress() || remote.equals(((InetSocketAddress) channel.localAddress()).getAddress());
    }

    /** Returns whether the handshake succeeded and the connection has not been closed. */
    public boolean isOpen() {
        return peer != null && !isClosed;
    }

    /**
     * Sends and releases {@code frame}, which comes from {@link Frames#allocateFrame}. All frames of one event loop
     * iteration share one system call. A closed connection discards the frame.
     *
     * @throws IllegalArgumentException if the body exceeds {@link Frames#MAX_FRAME_BYTES}
     */
    public void send(ByteBuf frame) {
        int bodyBytes = frame.writerIndex() - Frames.HEADER_BYTES;
        if (bodyBytes > Frames.MAX_FRAME_BYTES) {
            frame.release();
            throw new IllegalArgumentException("frame of " + bodyBytes + " bytes exceeds " + Frames.MAX_FRAME_BYTES);
        }
        Frames.writeHeader(frame);
        if (eventLoop.inEventLoop()) {
            writeFrame(frame);
        } else if (!tryExecute(() -> writeFrame(frame))) {
            frame.release();
        }
    }

    /** Transmits the frames sent so far without waiting for the end of the event loop iteration. */
    public void flush() {
        if (isOpen()) requireNonNull(channel).flush();
    }

    private void runScheduledFlush() {
        isFlushScheduled = false;
        flush();
    }

    /** Transmits as many unsent frames as the socket accepts without waiting, and closes the connection. */
    public void close() {
        if (eventLoop.inEventLoop()) {
            flush();
            closeWithReason("closed locally");
        } else {
            tryExecute(this::close);
        }
    }

    private void writeFrame(ByteBuf frame) {
        if (isClosed) {
            frame.release();
        } else if (getUnsentBytes() + frame.readableBytes() > MAX_OUTBOUND_BYTES) {
            frame.release();
            closeWithReason("more than " + MAX_OUTBOUND_BYTES + " bytes are unsent");
        } else if (peer == null) {
            bytesBeforeOpen += frame.readableBytes();
            framesBeforeOpen.add(frame);
        } else {
            requireNonNull(channel).write(frame, channel.voidPromise());
            if (!isFlushScheduled) {
                isFlushScheduled = true;
                EventLoops.runAfterIteration(eventLoop, flushTask);
            }
        }
    }

    /** Returns the bytes that wait for the socket. Small values are rounded up to a few MiB. */
    public long getUnsentBytes() {
        if (peer == null) return bytesBeforeOpen;
        Channel openChannel = requireNonNull(channel);
        // An inactive channel reports Long.MAX_VALUE, and its close event follows.
        return openChannel.isActive() ? WRITABLE_BYTES.low() + openChannel.bytesBeforeWritable() : 0;
    }

    private void connectChannel(InetSocketAddress address, ClientHandshakeHandler handler) {
        if (isClosed) return;
        if (address.isUnresolved()) {
            closeWithReason("unknown host " + address.getHostString());
            return;
        }
        ChannelFuture connected = new Bootstrap()
                .group(eventLoop)
                .channel(EventLoops.getSocketChannelClass())
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .handler(handler)
                .connect(address);
        channel = connected.channel();
        connected.addListener(result -> {
            if (result.isSuccess()) {
                connected.channel().writeAndFlush(handler.local.encode());
            } else {
                closeWithReason(describe(result.cause()));
            }
        });
    }

    void open(Channel openChannel, Handshake peerHandshake, String identity) {
        peerIdentity = identity;
        channel = openChannel;
        peer = peerHandshake;
        openChannel.config().setAllocator(Frames.ALLOCATOR).setWriteBufferWaterMark(WRITABLE_BYTES);
        openChannel.config().setOption(ChannelOption.TCP_NODELAY, true);
        openChannel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
        List<ByteBuf> frames = List.copyOf(framesBeforeOpen);
        framesBeforeOpen.clear();
        frames.forEach(this::writeFrame);
        HandshakeHandler.startFrames(openChannel, peerHandshake.purpose(), new FrameHandler());
    }

    /** Drops unsent frames, and passes {@code reason} to the listener. Only for the connection's event loop. */
    public void closeWithReason(String reason) {
        if (isClosed) return;
        isClosed = true;
        framesBeforeOpen.forEach(ByteBuf::release);
        framesBeforeOpen.clear();
        if (channel != null && channel.isOpen()) channel.close();
        tryExecute(() -> listener.onClose(this, reason));
    }

    /** Returns false if the event loop has stopped, which also closed its channels. */
    private boolean tryExecute(Runnable task) {
        try {
            eventLoop.execute(task);
            return true;
        } catch (RejectedExecutionException e) {
            return false;
        }
    }

    static String describe(Throwable cause) {
        return cause.getMessage() != null ? cause.getMessage() : cause.toString();
    }

    private final class ClientHandshakeHandler extends HandshakeHandler {
        private final Endpoint endpoint;
        private final Handshake local;

        ClientHandshakeHandler(TransportSecurity security, HostAndPort address, Endpoint endpoint, Handshake local) {
            super(security, address);
            this.endpoint = endpoint;
            this.local = local;
        }

        @Override
        void onHandshake(Channel openChannel, Handshake peerHandshake, String identity) throws HandshakeException {
            if (peerHandshake.isOfAnotherCluster(local.clusterId())) {
                throw new HandshakeException(
                        "the peer has clusterId " + peerHandshake.clusterId() + ", expected " + local.clusterId());
            }
            endpoint.checkNodeName(peerHandshake.nodeName());
            if (!isClosed) open(openChannel, peerHandshake, identity);
        }

        @Override
        void onFailure(Channel failedChannel, String reason) {
            closeWithReason(reason);
        }
    }

    private final class FrameHandler extends SimpleChannelInboundHandler<ByteBuf> {
        /** Whether the current read has completed a frame. The first one has completed the handshake. */
        private boolean hasReadFrame = true;

        private boolean isInFrame;
        private long frameStartNanos;
        private long reportedSeconds;

        @Override
        public void handlerAdded(ChannelHandlerContext context) {
            try {
                listener.onOpen(Connection.this);
            } catch (RuntimeException e) {
                exceptionCaught(context, e);
            }
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
            hasReadFrame = true;
            if (!isClosed) listener.onFrame(Connection.this, frame);
        }

        @Override
        public void channelReadComplete(ChannelHandlerContext context) {
            if (!hasReadFrame && !isClosed) listener.onBytesReceived(Connection.this);
            if (!hasReadFrame && !isClosed) reportSlowFrame();
            isInFrame = !hasReadFrame;
            hasReadFrame = false;
        }

        private void reportSlowFrame() {
            if (!isInFrame) {
                frameStartNanos = System.nanoTime();
                reportedSeconds = 0;
            }
            long elapsedSeconds = NANOSECONDS.toSeconds(System.nanoTime() - frameStartNanos);
            if (elapsedSeconds > reportedSeconds) listener.onSlowFrame(Connection.this, elapsedSeconds);
            reportedSeconds = elapsedSeconds;
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            closeWithReason("closed by the peer");
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            if (!isClosed && !(cause instanceof IOException)) {
                LOG.warn(
                        "Closing the {} connection to {}",
                        getPeer().purpose(),
                        getPeer().nodeName(),
                        cause);
            }
            closeWithReason(describe(cause));
        }
    }
}
