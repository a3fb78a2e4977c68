package io.fenceq.core.membership;

import io.fenceq.store.Member;

/** One of a broker's owners. Each has its own thread, shards and links. */
public record OwnerThread(Member member, int index) {
    public static final int MAX_COUNT_PER_BROKER = 64;

    /** For one client thread and one owner thread, which leaves a core to a store node. */
    public static final int CORES_PER_THREAD = 3;

    /** Returns an ID that is unique in the cluster, because incarnations are random. */
    public long getId() {
        return member.incarnation() + index;
    }
}
