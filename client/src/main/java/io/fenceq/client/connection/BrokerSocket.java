package io.fenceq.client.connection;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import io.grpc.netty.shaded.io.netty.bootstrap.Bootstrap;
import io.grpc.netty.shaded.io.netty.buffer.PooledByteBufAllocator;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelFuture;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandler;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.ChannelInboundHandlerAdapter;
import io.grpc.netty.shaded.io.netty.channel.ChannelOption;
import io.grpc.netty.shaded.io.netty.channel.EventLoop;
import io.grpc.netty.shaded.io.netty.channel.FixedRecvByteBufAllocator;
import io.grpc.netty.shaded.io.netty.channel.RecvByteBufAllocator;
import io.grpc.netty.shaded.io.netty.channel.WriteBufferWaterMark;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioSocketChannel;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslHandler;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/** The socket of a {@link BrokerChannel}. It resolves the broker's host, tries its addresses in turn, and sets up TLS. */
@SuppressWarnings("FutureReturnValueIgnored") // A failure closes the socket, which the channel observes.
final class BrokerSocket extends ChannelInboundHandlerAdapter {
    /** With one size, the pool returns the buffer that is in the CPU's cache, and a short read shows that no more is pending. */
    private static final RecvByteBufAllocator RECEIVE_BUFFERS =
            new FixedRecvByteBufAllocator(32 << 10).maxMessagesPerRead(16);

    /** Beyond this, requests wait in their connection, where they can still expire unsent. */
    static final int MAX_UNSENT_BYTES = 1 << 20;

    private static final WriteBufferWaterMark WATER_MARK =
            new WriteBufferWaterMark(MAX_UNSENT_BYTES / 2, MAX_UNSENT_BYTES);

    /** Receives the socket's plaintext, and its events. */
    interface Listener extends ChannelHandler {
        void notifyBytesReceived();

        void fail(Throwable cause);
    }

    private final Listener channel;
    private final EventLoop eventLoop;
    private final String brokerAddress;
    private final @Nullable SslContext tlsContext;
    private @Nullable Channel socket;
    private boolean isClosed;

    BrokerSocket(Listener channel, EventLoop eventLoop, String brokerAddress, @Nullable SslContext tlsContext) {
        this.channel = channel;
        this.eventLoop = eventLoop;
        this.brokerAddress = brokerAddress;
        this.tlsContext = tlsContext;
    }

    /** An IP address bypasses {@code resolverExecutor}, for which all connections of a failed broker would queue. */
    void connect(Executor resolverExecutor) {
        // A broker can advertise an invalid address, so it is parsed within the future.
        CompletableFuture.completedFuture(brokerAddress)
                .thenApply(HostAndPort::fromString)
                .thenCompose(broker -> CompletableFuture.supplyAsync(
                        () -> resolveHost(broker),
                        InetAddresses.isInetAddress(broker.getHost()) ? Runnable::run : resolverExecutor))
                .whenCompleteAsync(
                        (addresses, failure) -> {
                            if (failure == null) tryAddresses(addresses);
                            else channel.fail(failure);
                        },
                        eventLoop);
    }

    private static List<InetSocketAddress> resolveHost(HostAndPort broker) {
        try {
            return Arrays.stream(InetAddress.getAllByName(broker.getHost()))
                    .map(address -> new InetSocketAddress(address, broker.getPort()))
                    .toList();
        } catch (UnknownHostException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void tryAddresses(List<InetSocketAddress> addresses) {
        if (isClosed) return;
        ChannelFuture connection = new Bootstrap()
                .group(eventLoop)
                .channelFactory(NioSocketChannel::new)
                .option(ChannelOption.SO_KEEPALIVE, true)
                .option(ChannelOption.ALLOCATOR, PooledByteBufAllocator.DEFAULT)
                .option(ChannelOption.RECVBUF_ALLOCATOR, RECEIVE_BUFFERS)
                .option(ChannelOption.WRITE_BUFFER_WATER_MARK, WATER_MARK)
                .handler(this)
                .connect(addresses.get(0));
        // A channel that could not be created, for lack of file descriptors, cannot be closed.
        socket = connection.isDone() && !connection.isSuccess() ? null : connection.channel();
        connection.addListener(result -> {
            if (result.isSuccess()) return;
            eventLoop.execute(() -> {
                if (addresses.size() > 1) tryAddresses(addresses.subList(1, addresses.size()));
                else channel.fail(result.cause());
            });
        });
    }

    void close() {
        isClosed = true;
        if (socket != null) socket.close();
    }

    /** It is added to the socket of each address that it tries. */
    @Override
    public boolean isSharable() {
        return true;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        if (tlsContext != null) context.pipeline().addLast(createTlsHandler(tlsContext, context));
        context.pipeline().addLast(channel);
        context.fireChannelActive();
    }

    /** It holds back all output until it has verified the certificate and the host name. */
    private ChannelHandler createTlsHandler(SslContext tls, ChannelHandlerContext context) {
        HostAndPort broker = HostAndPort.fromString(brokerAddress);
        SSLEngine engine = tls.newEngine(context.alloc(), broker.getHost(), broker.getPort());
        SSLParameters parameters = engine.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm("HTTPS");
        engine.setSSLParameters(parameters);
        return new SslHandler(engine);
    }

    /** On a slow link, even a TLS record can take longer than a stream may be silent. */
    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        channel.notifyBytesReceived();
        context.fireChannelRead(bytes);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        channel.fail(cause);
    }
}
