package io.fenceq.store.raft.server;

import io.fenceq.store.raft.rpc.Messages;
import io.fenceq.transport.Connection;
import io.fenceq.transport.ConnectionListener;
import io.fenceq.transport.Endpoint;
import io.fenceq.transport.Frames;
import io.fenceq.transport.Handshake;
import io.fenceq.transport.Purpose;
import io.fenceq.transport.TransportSecurity;
import io.netty.buffer.ByteBuf;
import java.util.Set;

/** Forwards frames between a client and a replica that the client does not reach. Each side ends with the other. */
final class ClientRelay implements ConnectionListener {
    /** An administrative request would be audited under this node's identity, and a nested relay could form a loop. */
    private static final Set<Byte> FORWARDED_TYPES =
            Set.of(Messages.WRITE, Messages.READ, Messages.HEARTBEAT, Messages.PING, Messages.GET_STATUS);

    private final Connection client;
    private final Connection target;

    /** @throws IllegalArgumentException if {@code targetName} is not that of a replica */
    ClientRelay(Connection client, String targetName, StoreHost host, TransportSecurity security) {
        Endpoint endpoint = host.getReplicas().stream()
                .filter(replica -> replica.name().equals(targetName))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("the target of a relay is no replica: " + targetName));
        this.client = client;
        var handshake = new Handshake(Purpose.STORE_CLIENT, 0, host.getClusterId(), host.getNodeName());
        target = Connection.connect(client.getEventLoop(), security, endpoint, handshake, this);
    }

    void forwardRequest(byte type, long requestId, ByteBuf body) {
        if (!FORWARDED_TYPES.contains(type))
            throw new IllegalArgumentException("a request of type " + type + " needs a direct connection");
        target.send(Messages.startFrame(type, requestId, body.readableBytes()).writeBytes(body));
    }

    void close() {
        target.close();
    }

    /** An empty node passes the handshake, but may have other groups than the cluster. */
    @Override
    public void onOpen(Connection connection) {
        if (connection.getPeer().clusterId() != client.getPeer().clusterId()) connection.close();
    }

    @Override
    public void onSlowFrame(Connection connection, long elapsedSeconds) {
        client.send(Messages.encodeKeepAlive());
    }

    @Override
    public void onFrame(Connection connection, ByteBuf frame) {
        client.send(Frames.allocateFrame(frame.readableBytes()).writeBytes(frame));
    }

    @Override
    public void onClose(Connection connection, String reason) {
        client.close();
    }
}
