package io.fenceq.store.raft.consensus.recovery;

import io.fenceq.store.raft.consensus.ConsensusProto.GroupStatus;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The files of one replica, as {@link Recovery} sees them. */
public interface RecoveryStorage {
    /** Returns null while the files are damaged. */
    @Nullable
    VoteState findVotes();

    /** Returns the condition, the positions and the members. */
    GroupStatus.Builder createStatus();

    /** Replaces the log, the vote and the snapshot with those of an empty replica. */
    void discardFiles() throws IOException;

    /** Replaces the state with an empty one. */
    void discardState() throws IOException;
}
