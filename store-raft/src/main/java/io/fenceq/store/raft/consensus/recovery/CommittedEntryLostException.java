package io.fenceq.store.raft.consensus.recovery;

import java.io.IOException;

/** Stops a replica that has a committed entry which its group lacks. */
public final class CommittedEntryLostException extends IOException {
    private static final long serialVersionUID = 1L;

    public CommittedEntryLostException(String finding) {
        super(finding + ". If this directory predates a `fenceq store recover`, empty it. Otherwise it may have the"
                + " only copy of confirmed writes: see \"Conflicting replicas\" in docs/store.md");
    }
}
