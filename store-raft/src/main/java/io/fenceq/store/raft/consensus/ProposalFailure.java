package io.fenceq.store.raft.consensus;

/** Why a proposal has no result. */
public enum ProposalFailure {
    /** The command was not appended. {@link ReplicatedLog#getLeaderName} may name the leader. */
    NOT_LEADER,
    /** The command was not appended, because too many bytes are waiting for the log. */
    OVERLOADED,
    /** Leadership ended while the command was in the log. It may still be applied. */
    OUTCOME_UNKNOWN
}
