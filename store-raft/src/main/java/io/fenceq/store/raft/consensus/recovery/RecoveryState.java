package io.fenceq.store.raft.consensus.recovery;

/** The states of {@link Recovery}, and the transitions between them. docs/store-internals.md has the diagram. */
public enum RecoveryState {
    /** The files are intact, and the replica waits for the peers that could show them to be outdated. */
    COMPARING,
    /** The replica is suspect, and collects statuses until they make a {@link Survey}. */
    FIRST_SURVEY,
    /** The survey shows no intact majority. */
    AWAITING_OPERATOR,
    /** The replica surveys again, with statuses that are all later than those of the first survey. */
    SECOND_SURVEY,
    /** The replica waits for the members to save generations that expose its earlier disks. */
    FENCING,
    /** The Raft node runs and accepts entries, but its log has not reached the vote floor. */
    CATCHING_UP,
    /** The replica votes, campaigns and serves. */
    INTACT,
    /** A peer has shown the disk to be outdated while the Raft node ran. The process must end. */
    STOPPED;

    boolean canChangeTo(RecoveryState next) {
        return switch (this) {
            case COMPARING -> next == INTACT || next == FIRST_SURVEY;
            case FIRST_SURVEY -> next == SECOND_SURVEY || next == AWAITING_OPERATOR;
            case AWAITING_OPERATOR -> next == FIRST_SURVEY || next == SECOND_SURVEY;
            case SECOND_SURVEY -> next == FENCING || next == AWAITING_OPERATOR;
            case FENCING -> next == CATCHING_UP || next == SECOND_SURVEY || next == AWAITING_OPERATOR;
            case CATCHING_UP -> next == INTACT;
            case INTACT -> next == STOPPED;
            case STOPPED -> false;
        };
    }

    /** Returns whether the Raft node has been allowed to start. */
    public boolean isAdmitted() {
        return this == CATCHING_UP || this == INTACT || this == STOPPED;
    }

    /** Returns what the vote file says in this state. */
    boolean hasIntactFiles() {
        return this == COMPARING || this == INTACT;
    }
}
