package io.fenceq.core.gateway.dispatch;

import com.google.protobuf.ByteString;
import io.fenceq.protocol.v1.ServerFrame;

/** What a worker's session needs from its client's stream. */
public interface SessionStream {
    /** Equal for the streams of one connection, whose frames of one event loop iteration share a packet. */
    long getConnectionId();

    boolean isWritable();

    ServerFrame.Builder append(int bytes);

    /** See {@link HandOutReader#writeTask}. */
    void pushTask(HandOutReader handOut, long workerDeadlineMillis, ByteString idempotencyKey);

    /** Sends a go_away that has waited for the session's pulls. */
    void sendGoAwayIfDue();

    void close();
}
