package io.fenceq.store.raft.client;

import io.fenceq.store.ReplicaSetEntry;
import io.fenceq.store.StoreLayout;
import java.util.Set;

/**
 * The store that a client has found at its seed addresses.
 *
 * @param layout has the nodes to which the client connects
 * @param originalNodes if the seeds are a copy of a store, the nodes that its stored layout has inherited from the original. The
 *     client must never connect to them, because they answer with the same IDs.
 */
record SeedLayout(StoreLayout layout, Set<ReplicaSetEntry.Node> originalNodes) {}
