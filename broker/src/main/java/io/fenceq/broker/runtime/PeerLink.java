package io.fenceq.broker.runtime;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.fenceq.core.OwnerRole;
import io.fenceq.core.proto.GatewayFrame;
import io.fenceq.core.proto.OwnerFrame;
import io.fenceq.protocol.Link;
import io.fenceq.protocol.LinkListener;
import io.fenceq.store.Member;
import io.fenceq.transport.Connection;
import io.fenceq.transport.ConnectionListener;
import io.fenceq.transport.Endpoint;
import io.fenceq.transport.Frames;
import io.fenceq.transport.Handshake;
import io.fenceq.transport.TransportSecurity;
import io.netty.buffer.ByteBuf;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A connection to another broker that receives frames of type I and sends type O, on a role's thread. */
public final class PeerLink<I, O extends MessageLite> implements Link<O>, ConnectionListener {
    private static final int MAX_WRITABLE_BYTES = 8 << 20;
    private static final Logger LOG = LoggerFactory.getLogger(PeerLink.class);

    private final RoleLoop<?> roleLoop;
    private final Parser<I> parser;
    private final @Nullable Function<Link<O>, LinkListener<I>> acceptor;
    /** Of an accepted link: the frame that makes its listener send a sign of life. */
    private @Nullable I ping;

    private @Nullable Connection connection;

    /** Null until the core accepts the link, and after it closes the link. */
    private @Nullable LinkListener<I> listener;

    private PeerLink(RoleLoop<?> roleLoop, Parser<I> parser, @Nullable Function<Link<O>, LinkListener<I>> acceptor) {
        this.roleLoop = roleLoop;
        this.parser = parser;
        this.acceptor = acceptor;
    }

    public static Link<GatewayFrame> connectToOwner(
            RoleLoop<?> roleLoop,
            TransportSecurity security,
            Handshake local,
            Member owner,
            LinkListener<OwnerFrame> listener) {
        PeerLink<OwnerFrame, GatewayFrame> link = new PeerLink<>(roleLoop, OwnerFrame.parser(), null);
        link.listener = listener;
        link.connection = Connection.connect(
                roleLoop.getEventLoop(), security, new Endpoint(owner.name(), owner.peerAddress()), local, link);
        return link;
    }

    public static ConnectionListener acceptGateway(RoleLoop<?> roleLoop, OwnerRole owner) {
        var link = new PeerLink<GatewayFrame, OwnerFrame>(roleLoop, GatewayFrame.parser(), owner::acceptGateway);
        link.ping = GatewayFrame.newBuilder().setPing(true).build();
        return link;
    }

    @Override
    public void send(O frame) {
        requireNonNull(connection)
                .send(MessageBuffers.writeMessage(frame, Frames.allocateFrame(frame.getSerializedSize())));
        // A role sends one frame per link and flush, so waiting for the end of the iteration would save no system call.
        connection.flush();
    }

    @Override
    public boolean isWritable() {
        return requireNonNull(connection).getUnsentBytes() <= MAX_WRITABLE_BYTES;
    }

    @Override
    public void close() {
        listener = null;
        requireNonNull(connection).close();
    }

    @Override
    public void onOpen(Connection openConnection) {
        connection = openConnection;
        if (acceptor != null) roleLoop.runInRole(() -> listener = acceptor.apply(this));
    }

    @Override
    public void onBytesReceived(Connection source) {
        LinkListener<I> receiver = listener;
        if (receiver != null) roleLoop.runInRole(receiver::onBytesReceived);
    }

    @Override
    public void onSlowFrame(Connection source, long elapsedSeconds) {
        LinkListener<I> receiver = listener;
        I frame = ping;
        if (receiver != null && frame != null) roleLoop.runInRole(() -> receiver.onFrame(frame));
    }

    @Override
    public void onFrame(Connection source, ByteBuf body) {
        LinkListener<I> receiver = listener;
        if (receiver == null) return;
        I frame;
        try {
            frame = MessageBuffers.parseMessage(parser, body);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalArgumentException("malformed frame from another broker", e);
        }
        roleLoop.runInRole(() -> receiver.onFrame(frame));
    }

    @Override
    public void onClose(Connection source, String reason) {
        LOG.debug("A connection to another broker ended: {}", reason);
        LinkListener<I> receiver = listener;
        listener = null;
        if (receiver != null) roleLoop.runInRole(receiver::onClosed);
    }
}
