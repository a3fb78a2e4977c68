package io.fenceq.store.stream;

import java.io.IOException;

/** The store cannot continue from a reader's position, because the reader is too far behind or has read another history. */
public final class StreamGapException extends IOException {
    private static final long serialVersionUID = 1;

    public StreamGapException(String message) {
        super(message);
    }
}
