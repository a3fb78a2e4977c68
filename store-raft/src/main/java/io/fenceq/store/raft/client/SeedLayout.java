package io.fenceq.store.raft.client;

import com.google.common.collect.SetMultimap;
import io.fenceq.store.ReplicaSetEntry;
import io.fenceq.store.StoreLayout;

/**
 * The store that a client has found at its seed addresses.
 *
 * <p>A copy of a store has the IDs and the stored addresses of its original, and looks like a store that has moved. So a client uses
 * stored addresses only if each set that it has reached through its seeds still has one of its own.
 *
 * @param layout has the nodes to which the client connects
 * @param seedNodesBySetId the replicas that the seeds have reported
 * @param usesStoredAddresses false if a set has new addresses, or if no seed has reported a stored layout
 */
record SeedLayout(
        StoreLayout layout, SetMultimap<Long, ReplicaSetEntry.Node> seedNodesBySetId, boolean usesStoredAddresses) {}
