package io.fenceq.store.raft.rpc;

/** How much of its disk reserve a node has left. */
public enum SpaceLevel {
    SUFFICIENT,
    /** See {@link io.fenceq.store.Store#isSpaceLow}. */
    LOW,
    /** See {@link io.fenceq.store.Store#isSpaceCritical}. */
    CRITICAL;

    public boolean isLow() {
        return this != SUFFICIENT;
    }
}
