package io.fenceq.transport;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts the connections of one cluster on one port. */
@SuppressWarnings("FutureReturnValueIgnored") // Channel failures arrive as pipeline events.
public final class TransportServer implements AutoCloseable {
    /** Connections beyond this count are closed at once. */
    private static final int MAX_CONNECTIONS = 16_384;

    private static final Logger LOG = LoggerFactory.getLogger(TransportServer.class);

    private final ChannelGroup acceptedChannels = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE, true);
    private final LongSupplier clusterId;
    private final String nodeName;
    private final Acceptor acceptor;
    private final Channel serverChannel;

    /** Decides, on the server's event loop, where a connection runs. */
    public interface Acceptor {
        Assignment acceptConnection(Handshake peer) throws HandshakeException;
    }

    /** The connection moves to {@code eventLoop} before {@code listener} receives its first event. */
    public record Assignment(EventLoop eventLoop, ConnectionListener listener) {}

    /**
     * Listens on {@code address} (host:port; port 0 selects a free port). Blocks, so call it outside {@code eventLoop}.
     *
     * @param clusterId read at each handshake; a peer is refused if both IDs are known and differ
     * @throws IOException with a one-line message if the address cannot be bound
     */
    public static TransportServer bind(
            EventLoop eventLoop,
            TransportSecurity security,
            String address,
            LongSupplier clusterId,
            String nodeName,
            Acceptor acceptor)
            throws IOException {
        return new TransportServer(eventLoop, security, address, clusterId, nodeName, acceptor);
    }

    private TransportServer(
            EventLoop eventLoop,
            TransportSecurity security,
            String address,
            LongSupplier clusterId,
            String nodeName,
            Acceptor acceptor)
            throws IOException {
        this.clusterId = clusterId;
        this.nodeName = nodeName;
        this.acceptor = acceptor;
        serverChannel = bindPort(eventLoop, address, channel -> {
            if (acceptedChannels.size() >= MAX_CONNECTIONS) {
                channel.close();
                return;
            }
            acceptedChannels.add(channel);
            channel.pipeline().addLast(new ServerHandshakeHandler(security));
        });
    }

    /** Like {@link #bind}, for any protocol: passes each accepted channel to {@code initializer}, on {@code eventLoop}. */
    public static Channel bindPort(EventLoop eventLoop, String address, Consumer<Channel> initializer)
            throws IOException {
        InetSocketAddress resolved = Addresses.resolveAddress(Addresses.parseAddress(address));
        if (resolved.isUnresolved()) throw new IOException("cannot listen on " + address + ": unknown host");
        ChannelFuture bound = new ServerBootstrap()
                .group(eventLoop)
                .channel(EventLoops.getServerChannelClass())
                .option(ChannelOption.SO_REUSEADDR, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        initializer.accept(channel);
                    }
                })
                .bind(resolved)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new IOException(
                    "cannot listen on " + address + ": " + Connection.describe(bound.cause()), bound.cause());
        }
        return bound.channel();
    }

    public int getPort() {
        return ((InetSocketAddress) serverChannel.localAddress()).getPort();
    }

    /** Closes the port and every accepted connection. Blocks, so call it outside the event loops, before they stop. */
    @Override
    public void close() {
        serverChannel.close().awaitUninterruptibly();
        acceptedChannels.close().awaitUninterruptibly();
    }

    private final class ServerHandshakeHandler extends HandshakeHandler {
        ServerHandshakeHandler(TransportSecurity security) {
            super(security, null);
        }

        @Override
        void onHandshake(Channel channel, Handshake peer, String peerIdentity) throws HandshakeException {
            long localClusterId = clusterId.getAsLong();
            if (peer.isOfAnotherCluster(localClusterId)) {
                throw new HandshakeException(
                        "node " + nodeName + " has clusterId " + localClusterId + ", not " + peer.clusterId());
            }
            Assignment assignment = acceptor.acceptConnection(peer);
            Handshake reply = new Handshake(peer.purpose(), peer.channelIndex(), localClusterId, nodeName);
            // The peer sends nothing until it has the reply, so no frame is in flight while the channel moves.
            channel.deregister()
                    .addListener(deregistered -> assignment
                            .eventLoop()
                            .register(channel)
                            .addListener(registered -> {
                                if (!registered.isSuccess() || !channel.isActive()) return;
                                channel.writeAndFlush(reply.encode());
                                new Connection(assignment.eventLoop(), assignment.listener())
                                        .open(channel, peer, peerIdentity);
                            }));
        }

        @Override
        void onFailure(Channel channel, String reason) {
            LOG.debug("Refused the connection from {}: {}", channel.remoteAddress(), reason);
            channel.writeAndFlush(Handshake.encodeRefusal(reason)).addListener(ChannelFutureListener.CLOSE);
        }
    }
}
