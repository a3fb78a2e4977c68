package io.fenceq.protocol;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import io.fenceq.protocol.wire.FieldWriter;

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

    /** Sends a Protobuf {@code frame} together with the encoded {@code fields}, which the caller may reuse afterwards. */
    @SuppressWarnings("unchecked") // The builder of an F builds an F.
    default void sendWithFields(F frame, FieldWriter fields, long estimatedBytes) {
        try {
            send(
                    (F) ((MessageLite) frame)
                            .toBuilder()
                                    .mergeFrom(fields.getArray(), 0, fields.size())
                                    .build(),
                    estimatedBytes);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalArgumentException("fields is malformed", e);
        }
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

    /** Returns a positive ID if other links may share this link's connection, and with it their packets. Otherwise 0. */
    default long getConnectionId() {
        return 0;
    }

    /** Takes back the window that the other side was granted, or restores it. Does nothing on a link that cannot. */
    default void setInputSuspended(boolean isSuspended) {}

    /** Closes the connection after the queued frames. This side's listener gets no further call. */
    void close();
}
