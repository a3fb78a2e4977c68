package io.fenceq.broker.connection;

import com.google.common.base.Throwables;
import com.google.common.net.HostAndPort;
import io.fenceq.broker.config.ClientLimits;
import io.fenceq.broker.http.CallerClass;
import io.fenceq.broker.http.ClientConnection;
import io.fenceq.broker.http.ConnectionBudget;
import io.fenceq.broker.http.Exchange;
import io.fenceq.core.common.MemoryBudget;
import io.fenceq.transport.EventLoops;
import io.fenceq.transport.TransportSecurity;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Listens for clients, and passes each of their requests to one service on the connection's event loop. */
@SuppressWarnings("FutureReturnValueIgnored") // A refused connection needs no further action.
public final class ClientPort {
    private final EventLoop acceptorLoop = EventLoops.createEventLoop("fenceq-acceptor");
    private final ChannelGroup connections = new DefaultChannelGroup(acceptorLoop, /* stayClosed= */ true);
    private final Map<EventLoop, ReadThrottle.Schedule> schedulesByEventLoop = new ConcurrentHashMap<>();
    private final @Nullable ClientTls tls;
    private final MemoryBudget inputBudget;
    private final Map<CallerClass, ConnectionBudget> connectionBudgets;
    private final Consumer<Exchange> service;
    private final Channel listeningChannel;

    /** Starts listening, or throws with a one-line message. */
    public ClientPort(
            HostAndPort address,
            EventLoopGroup eventLoops,
            TransportSecurity security,
            MemoryBudget inputBudget,
            Map<CallerClass, ConnectionBudget> connectionBudgets,
            Consumer<Exchange> service)
            throws IOException {
        this.inputBudget = inputBudget;
        this.connectionBudgets = connectionBudgets;
        this.service = service;
        try {
            tls = security.usesTls() ? new ClientTls(security) : null;
            var socketAddress = new InetSocketAddress(address.getHost(), address.getPort());
            if (socketAddress.isUnresolved()) throw new IOException("unknown host");
            ChannelFuture bound =
                    createBootstrap(eventLoops).bind(socketAddress).awaitUninterruptibly();
            if (!bound.isSuccess()) throw new IOException(bound.cause());
            listeningChannel = bound.channel();
        } catch (IOException e) {
            EventLoops.stopEventLoop(acceptorLoop);
            throw new IOException(
                    "cannot listen on " + address + ": "
                            + Throwables.getRootCause(e).getMessage(),
                    e);
        }
    }

    public int getPort() {
        return ((InetSocketAddress) listeningChannel.localAddress()).getPort();
    }

    public int getConnectionCount() {
        return connections.size();
    }

    /** The open connections continue. */
    public void stopListening() {
        listeningChannel.close().awaitUninterruptibly();
    }

    /** Closes all connections, and waits up to {@code timeout} for that. */
    public void close(Duration timeout) {
        connections.close().awaitUninterruptibly(timeout.toMillis());
        EventLoops.stopEventLoop(acceptorLoop);
    }

    private ServerBootstrap createBootstrap(EventLoopGroup eventLoops) {
        // A read that fills its buffer is followed by another system call, so the smallest buffer fits a usual message.
        var readBuffers = new AdaptiveRecvByteBufAllocator(1 << 10, 2 << 10, ClientLimits.MAX_READ_BYTES)
                .maxMessagesPerRead(ClientLimits.MAX_READS_PER_ITERATION);
        ServerBootstrap bootstrap = new ServerBootstrap()
                .group(acceptorLoop, eventLoops)
                .channel(EventLoops.getServerChannelClass())
                .childOption(ChannelOption.RECVBUF_ALLOCATOR, readBuffers)
                // The broker's output budget limits unsent bytes, so HTTP/2 need not split large writes.
                .childOption(ChannelOption.WRITE_BUFFER_WATER_MARK, new WriteBufferWaterMark(0, Integer.MAX_VALUE))
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) throws SSLException {
                        acceptConnection(channel);
                    }
                });
        if (Epoll.isAvailable()) {
            // Otherwise the stream of a client whose machine has failed would stay open for a quarter of an hour.
            bootstrap.childOption(EpollChannelOption.TCP_USER_TIMEOUT, (int) ClientLimits.IDLE_TIMEOUT.toMillis());
        }
        return bootstrap;
    }

    private void acceptConnection(Channel channel) throws SSLException {
        if (connections.size() >= ClientLimits.MAX_CONNECTION_COUNT) {
            channel.close();
            return;
        }
        connections.add(channel);
        if (tls != null) channel.pipeline().addLast(tls.getContext().newHandler(channel.alloc()));
        var connection = new ClientConnection(channel, tls != null, inputBudget, connectionBudgets);
        var schedule =
                schedulesByEventLoop.computeIfAbsent(channel.eventLoop(), eventLoop -> new ReadThrottle.Schedule());
        channel.pipeline()
                .addLast(
                        new ReadThrottle(connection, schedule),
                        new ProtocolDetector(connection, service),
                        FailureHandler.INSTANCE);
        channel.pipeline().addFirst(new InputMeter(connection));
    }
}
