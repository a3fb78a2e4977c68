package io.fenceq.core.gateway.routing;

/** Whether the client of a stream or of a unary call has disconnected. All calls of a stream share one instance. */
public final class CallerStatus {
    /** For the calls that a gateway makes itself. */
    static final CallerStatus INTERNAL = new CallerStatus();

    /** How long the request that is being submitted is known to have been on its way. */
    public long transitMillis;

    private boolean isDisconnected;

    public boolean isDisconnected() {
        return isDisconnected;
    }

    public void markDisconnected() {
        isDisconnected = true;
    }
}
