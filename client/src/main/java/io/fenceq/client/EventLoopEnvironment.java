package io.fenceq.client;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import io.fenceq.protocol.Link;
import io.fenceq.protocol.LinkListener;
import io.fenceq.protocol.v1.ClientFrame;
import io.fenceq.protocol.v1.ServerFrame;
import io.grpc.netty.shaded.io.grpc.netty.InternalNettyChannelBuilder;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.ChannelInboundHandlerAdapter;
import io.grpc.netty.shaded.io.netty.channel.EventLoop;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioSocketChannel;
import java.net.InetSocketAddress;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** Runs a producer or worker on the Netty event loop that also serves its connections. */
final class EventLoopEnvironment implements ClientEnvironment {
    private static final int MAX_INBOUND_FRAME_BYTES = 256 << 20;

    /** A fixed window also turns off the pings with which gRPC estimates one. */
    private static final int FLOW_CONTROL_WINDOW_BYTES = 8 << 20;

    private final EventLoop eventLoop;
    private final Executor resolverExecutor;
    private final RandomGenerator random;
    private final ClientSecurity security;

    EventLoopEnvironment(
            EventLoop eventLoop, Executor resolverExecutor, RandomGenerator random, ClientSecurity security) {
        this.security = security;
        this.eventLoop = eventLoop;
        this.resolverExecutor = resolverExecutor;
        this.random = random;
    }

    @Override
    public long getTimeNanos() {
        return System.nanoTime();
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    @Override
    public void execute(Runnable action) {
        eventLoop.execute(action);
    }

    @Override
    public void schedule(long delayMillis, Runnable action) {
        var unused = eventLoop.schedule(action, delayMillis, TimeUnit.MILLISECONDS);
    }

    @Override
    public Link<ClientFrame> connect(String address, LinkListener<ServerFrame> listener) {
        try {
            return openLink(address, listener);
        } catch (IllegalArgumentException invalidAddress) {
            // A broker can advertise a host that gRPC refuses, such as one with an underscore.
            execute(listener::onClosed);
            return new Link<>() {
                @Override
                public void send(ClientFrame frame) {}

                @Override
                public void close() {}
            };
        }
    }

    /** An IP address bypasses the resolver's threads, for which all connections of a failed broker would queue. */
    private static NettyChannelBuilder createChannelBuilder(String address) {
        HostAndPort broker = HostAndPort.fromString(address);
        return InetAddresses.isInetAddress(broker.getHost())
                ? NettyChannelBuilder.forAddress(
                        new InetSocketAddress(InetAddresses.forString(broker.getHost()), broker.getPort()))
                : NettyChannelBuilder.forAddress(broker.getHost(), broker.getPort());
    }

    /** gRPC itself reports only whole messages. */
    private static Channel createChannel(LinkListener<ServerFrame> listener) {
        var channel = new NioSocketChannel();
        channel.pipeline().addFirst(new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object bytes) {
                listener.onBytesReceived();
                context.fireChannelRead(bytes);
            }
        });
        return channel;
    }

    private Link<ClientFrame> openLink(String address, LinkListener<ServerFrame> listener) {
        // One channel per stream: BrokerConnection decides when and where to reconnect, not gRPC.
        NettyChannelBuilder builder = security.configureChannel(createChannelBuilder(address))
                .eventLoopGroup(eventLoop)
                .channelFactory(() -> createChannel(listener))
                .executor(eventLoop)
                .offloadExecutor(resolverExecutor)
                .disableServiceConfigLookUp()
                .disableRetry()
                // By default gRPC follows https.proxyHost, which would show tasks and tokens to that proxy.
                .proxyDetector(target -> null)
                .flowControlWindow(FLOW_CONTROL_WINDOW_BYTES)
                .maxInboundMessageSize(MAX_INBOUND_FRAME_BYTES);
        // Each would search the class path for OpenCensus, under a lock, whenever a connection opens.
        InternalNettyChannelBuilder.setStatsEnabled(builder, false);
        InternalNettyChannelBuilder.setTracingEnabled(builder, false);
        return GrpcLink.open(builder.build(), security.createMetadata(), this, listener);
    }
}
