package io.fenceq.store.raft.consensus.recovery;

import java.io.IOException;

/** Stops a replica that has a committed entry which its group lacks. */
public final class CommittedEntryLostException extends IOException {
    private static final long serialVersionUID = 1L;

    public CommittedEntryLostException(String finding) {
        super(finding + ". The other replicas lack confirmed writes, and this directory may have the only copy. To keep"
                + " those writes, stop the others, empty their directories and run `fenceq store recover`. To discard"
                + " them, empty this directory");
    }
}
