package io.fenceq.protocol;

/** The receiving half of a connection. */
public interface LinkListener<F> {
    void onFrame(F frame);

    /** Bytes have arrived, which may be only a part of a frame. A link that delivers whole frames need not call it. */
    default void onBytesReceived() {}

    /** {@link Link#isWritable} may have become true. Only the links of the SDK call it. */
    default void onWritable() {}

    /** The last call: the connection could not be established, failed, or was closed by the other side. */
    void onClosed();
}
