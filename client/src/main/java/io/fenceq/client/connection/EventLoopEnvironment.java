package io.fenceq.client.connection;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import io.fenceq.protocol.Link;
import io.fenceq.protocol.LinkListener;
import io.fenceq.protocol.v1.ClientFrame;
import io.fenceq.protocol.v1.ServerFrame;
import io.grpc.ManagedChannel;
import io.grpc.netty.shaded.io.grpc.netty.InternalNettyChannelBuilder;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.ChannelInboundHandlerAdapter;
import io.grpc.netty.shaded.io.netty.channel.EventLoop;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioSocketChannel;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** Runs a producer, or workers, on the Netty event loop that also serves their connections. */
final class EventLoopEnvironment implements ClientEnvironment {
    private static final int MAX_INBOUND_FRAME_BYTES = 256 << 20;

    /** A fixed window also turns off the pings with which gRPC estimates one. */
    private static final int FLOW_CONTROL_WINDOW_BYTES = 8 << 20;

    private final EventLoop eventLoop;
    private final Executor resolverExecutor;
    private final RandomGenerator random;
    private final ChannelSecurity security;
    private final boolean sharesConnections;

    /** The connections that take further streams. */
    private final Map<String, BrokerChannel> channelsByAddress = new HashMap<>();

    EventLoopEnvironment(
            EventLoop eventLoop,
            Executor resolverExecutor,
            RandomGenerator random,
            ChannelSecurity security,
            boolean sharesConnections) {
        this.security = security;
        this.sharesConnections = sharesConnections;
        this.eventLoop = eventLoop;
        this.resolverExecutor = resolverExecutor;
        this.random = random;
    }

    @Override
    public long getTimeNanos() {
        return System.nanoTime();
    }

    @Override
    public boolean sharesConnections() {
        return sharesConnections;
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
    private static Channel createSocket(Runnable onBytesReceived) {
        var channel = new NioSocketChannel();
        channel.pipeline().addFirst(new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object bytes) {
                onBytesReceived.run();
                context.fireChannelRead(bytes);
            }
        });
        return channel;
    }

    private Link<ClientFrame> openLink(String address, LinkListener<ServerFrame> listener) {
        BrokerChannel channel = channelsByAddress.get(address);
        if (channel == null) {
            channel = new BrokerChannel(
                    this,
                    onBytesReceived -> createChannel(address, onBytesReceived),
                    () -> channelsByAddress.remove(address));
            if (sharesConnections) channelsByAddress.put(address, channel);
        }
        return GrpcLink.open(channel, security.metadataSupplier().get(), listener);
    }

    /** A channel ends with its connection: BrokerConnection decides when and where to reconnect, not gRPC. */
    private ManagedChannel createChannel(String address, Runnable onBytesReceived) {
        NettyChannelBuilder builder = security.channelConfigurer()
                .apply(createChannelBuilder(address))
                .eventLoopGroup(eventLoop)
                .channelFactory(() -> createSocket(onBytesReceived))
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
        return builder.build();
    }
}
