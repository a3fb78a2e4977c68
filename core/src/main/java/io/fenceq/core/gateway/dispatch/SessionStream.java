package io.fenceq.core.gateway.dispatch;

import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.ServerFrame;

/** What a worker's session needs from its client's stream. */
public interface SessionStream {
    boolean isWritable();

    ServerFrame.Builder append(int bytes);

    void pushTask(LeasedTask task, int bytes);

    /** Sends a go_away that has waited for the session's pulls. */
    void sendGoAwayIfDue();

    void close();
}
