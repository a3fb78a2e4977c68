package io.fenceq.protocol;

/** The receiving half of a connection. */
public interface LinkListener<F> {
    void onFrame(F frame);

    /** The last call: the connection could not be established, failed, or was closed by the other side. */
    void onClosed();
}
