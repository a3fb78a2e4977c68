package io.fenceq.transport;

import io.netty.buffer.ByteBuf;

/** Receives a connection's events on its event loop. An exception from a method closes the connection. */
public interface ConnectionListener {
    /** The handshake succeeded. Precedes every frame. */
    default void onOpen(Connection connection) {}

    /** A read from the socket completed no frame. The peer is alive, but a large frame can take long on a slow link. */
    default void onBytesReceived(Connection connection) {}

    /**
     * Bytes of one frame have been arriving for {@code elapsedSeconds}; called once a second. The peer's pings wait behind
     * that frame, so a server must send it something unasked.
     */
    default void onSlowFrame(Connection connection, long elapsedSeconds) {}

    /** {@code frame} holds one body and is released when this method returns, unless the listener retains it. */
    void onFrame(Connection connection, ByteBuf frame);

    /**
     * The last event, also after a failed connect or a local {@link Connection#close}. It is called once, and never from
     * inside a method of {@code connection}.
     */
    void onClose(Connection connection, String reason);
}
