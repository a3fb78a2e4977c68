package io.fenceq.store.raft.consensus;

/** Receives the outcome of one proposal: exactly one call, on the group's event loop. It must not block. */
public interface ProposalCallback<R> {
    /** The command is durable on a majority and was applied on this replica. */
    void onApplied(R result);

    void onFailed(ProposalFailure failure);
}
