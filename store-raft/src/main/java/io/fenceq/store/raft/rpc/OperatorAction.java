package io.fenceq.store.raft.rpc;

/** A command that changes a store through ordinary writes, and therefore announces itself for the audit log before the first. */
public enum OperatorAction {
    CHANGE_REPLICA_SETS,
    PROMOTE_STANDBY,
    SWITCHOVER
}
