package io.fenceq.store;

import java.util.List;

/**
 * A replica set in a {@link StoreLayout}.
 *
 * @param index set 0 holds the layout and the membership
 * @param id the ID with which the set's nodes answer handshakes
 * @param nodes where a new client finds the set, which then names its current nodes
 * @param isLeaving whether the set is removed once it holds no shard
 */
public record ReplicaSetEntry(int index, long id, List<Node> nodes, boolean isLeaving) {
    public static final int MAX_COUNT = 256;

    /** {@code address} is host:port. */
    public record Node(String name, String address) {}

    public ReplicaSetEntry withNodes(List<Node> newNodes) {
        return new ReplicaSetEntry(index, id, newNodes, isLeaving);
    }

    public ReplicaSetEntry withLeaving(boolean isNowLeaving) {
        return new ReplicaSetEntry(index, id, nodes, isNowLeaving);
    }
}
