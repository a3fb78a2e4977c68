package io.fenceq.core.gateway;

import io.fenceq.core.gateway.request.SplitFrame;
import io.fenceq.protocol.LinkListener;
import io.fenceq.protocol.v1.ClientFrame;

/** Receives the frames of one client's stream. */
public interface ClientListener extends LinkListener<ClientFrame> {
    /** Keeps no reference to the array of {@code frame}. */
    void onSplitFrame(SplitFrame frame);

    @Override
    default void onFrame(ClientFrame frame) {
        onSplitFrame(SplitFrame.of(frame));
    }
}
