package io.fenceq.store.raft.consensus.disk;

import java.io.IOException;

/** Data that was fsynced is missing or fails its checksum. */
public class CorruptDataException extends IOException {
    private static final long serialVersionUID = 1L;

    public CorruptDataException(String message) {
        super(message);
    }
}
