package io.fenceq.core.gateway.dispatch;

import com.google.protobuf.ByteString;
import io.fenceq.protocol.v1.ServerFrame;

/** What a worker's session needs from its client's stream. */
public interface SessionStream {
    boolean isWritable();

    ServerFrame.Builder append(int bytes);

    /** See {@link HandOutReader#writeTask}. */
    void pushTask(HandOutReader handOut, long workerDeadlineMillis, ByteString idempotencyKey);

    /** Sends a go_away that has waited for the session's pulls. */
    void sendGoAwayIfDue();

    void close();
}
