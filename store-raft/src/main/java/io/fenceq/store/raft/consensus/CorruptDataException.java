package io.fenceq.store.raft.consensus;

import java.io.IOException;

/** Data that was fsynced is missing or fails its checksum. */
final class CorruptDataException extends IOException {
    private static final long serialVersionUID = 1L;

    CorruptDataException(String message) {
        super(message);
    }
}
