package io.fenceq.transport;

/** Refuses a connection. The connecting side receives the message. */
public final class HandshakeException extends Exception {
    private static final long serialVersionUID = 1;

    public HandshakeException(String message) {
        super(message);
    }
}
