package io.fenceq.core.shard.partition;

import io.fenceq.core.proto.Pull;
import io.fenceq.protocol.wire.FieldWriter;

/** The credits of one worker. Each call of {@link #onReserved} is followed by one hand-out or returned credit. */
public interface LeaseGrant {
    Pull getPull();

    long getGatewayId();

    /** Returns the broker time at which the credits arrived. */
    long getArrivalNanos();

    /** Returns whether the credits were withdrawn, so that no further lease may be decided with them. */
    boolean isWithdrawn();

    /** {@code metadataBytes} bounds the size of the hand-out without its body. */
    void onReserved(int bodyBytes, int metadataBytes);

    /** Returns the writer of one length-delimited HandOut, whose lease is committed. {@link #onHandOut} follows. */
    FieldWriter beginHandOut();

    void onHandOut(int bodyBytes);

    /** There is no hand-out. If {@code isInDoubt}, a lease may have been committed all the same. */
    void onCreditReturned(int bodyBytes, boolean isInDoubt);
}
