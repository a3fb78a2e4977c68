package io.fenceq.protocol;

/**
 * The sending half of a connection. The receiver gets a prefix of the sent frames, in order. No method blocks or calls
 * a {@link LinkListener} before it returns.
 */
public interface Link<F> {
    /** Queues {@code frame}, also while the connection is being established. Does nothing on a closed link. */
    void send(F frame);

    /** Like {@link #send(Object)}. A link that does not encode frames limits its buffer by {@code estimatedBytes}. */
    default void send(F frame, long estimatedBytes) {
        send(frame);
    }

    /** Returns false while the receiver is several MiB behind. The sender should then start no further large frame. */
    default boolean isWritable() {
        return true;
    }

    /**
     * Limits the flow-control window of the other side to {@code maxBytes}, once it has used what it was granted before.
     * Does nothing on a link without flow control.
     */
    default void limitInputWindow(int maxBytes) {}

    /** Closes the connection after the queued frames. This side's listener gets no further call. */
    void close();
}
