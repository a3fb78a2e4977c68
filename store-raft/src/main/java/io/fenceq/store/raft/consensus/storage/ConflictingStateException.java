package io.fenceq.store.raft.consensus.storage;

import io.fenceq.store.raft.consensus.disk.CorruptDataException;

/** The state has applied an entry for which the log has another. */
final class ConflictingStateException extends CorruptDataException {
    private static final long serialVersionUID = 1L;

    ConflictingStateException(String message) {
        super(message);
    }
}
