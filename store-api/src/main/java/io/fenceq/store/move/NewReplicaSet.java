package io.fenceq.store.move;

import io.fenceq.store.LayoutRow;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.ReplicaSetEntry;
import io.fenceq.store.Seals;
import io.fenceq.store.ShardLocation;
import io.fenceq.store.SlotStore;
import io.fenceq.store.StoreLayout;
import io.fenceq.store.WriteResult;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * A replica set that is to join a store.
 *
 * @param initialLocations those with which it was created as a store of its own, with its groups numbered from 0
 */
public record NewReplicaSet(long id, List<ReplicaSetEntry.Node> nodes, List<ShardLocation> initialLocations) {
    /** Returns {@code layout} with this set as one that stays. A new set gets the lowest unused index. */
    StoreLayout addTo(StoreLayout layout) throws IOException {
        ReplicaSetEntry known = layout.findSetById(id);
        int index = known != null
                ? known.index()
                : IntStream.range(0, ReplicaSetEntry.MAX_COUNT)
                        .filter(candidate -> layout.findSet(candidate) == null)
                        .findFirst()
                        .orElseThrow(() ->
                                new IOException("a store has at most " + ReplicaSetEntry.MAX_COUNT + " replica sets"));
        return layout.withSet(new ReplicaSetEntry(index, id, nodes, false));
    }

    /** Throws if the set has been used or belongs to another store, and changes nothing. */
    public void checkUnused(SlotStore store, StoreLayout layout) throws IOException, InterruptedException {
        if (layout.findSetById(id) != null) return;
        ShardLocation binding = LayoutRow.getLocation(layout, connectToSet(store, layout));
        LeaseRecord lease = store.readLease(binding);
        if (LayoutRow.isBoundToOtherStore(lease, layout.clusterId())) throw createError("belongs to another store");
        if (lease.epoch() > 0) return;
        var unused = readUnusedLeases(store, listInitialLocations(binding.group()));
    }

    /** Makes the set unusable for any other store. Throws unless it is unused, or bound to the store of {@code layout}. */
    void bindTo(SlotStore store, StoreLayout layout) throws IOException, InterruptedException {
        if (layout.findSetById(id) != null) return;
        int index = connectToSet(store, layout);
        ShardLocation binding = LayoutRow.getLocation(layout, index);
        if (store.readLease(binding).epoch() == 0) dropInitialSlots(store, binding.group());
        if (!(store.writeOperation(binding.group(), LayoutRow.createBinding(layout.clusterId()))
                instanceof WriteResult.Acquired)) throw createError("belongs to another store");
        StoreLayout copy = LayoutRow.findCopy(store, index);
        if (copy != null) LayoutRow.checkNoLoss(LayoutRow.findCopy(store, 0), copy);
    }

    /** Returns the index at which {@code store} now reaches this set. */
    private int connectToSet(SlotStore store, StoreLayout layout) throws IOException, InterruptedException {
        StoreLayout extended = addTo(layout);
        store.adoptLayout(extended);
        return Objects.requireNonNull(extended.findSetById(id)).index();
    }

    private List<ShardLocation> listInitialLocations(int firstGroup) {
        return initialLocations.stream()
                .map(location -> new ShardLocation(firstGroup + location.group(), location.slot()))
                .toList();
    }

    /** A drop of an unused slot fails if a broker has acquired it, and keeps any broker from doing so later. */
    private void dropInitialSlots(SlotStore store, int firstGroup) throws IOException, InterruptedException {
        List<ShardLocation> locations = listInitialLocations(firstGroup);
        store.dropSlots(readUnusedLeases(store, locations));
        var unused = readUnusedLeases(store, locations);
    }

    private Map<ShardLocation, LeaseRecord> readUnusedLeases(SlotStore store, List<ShardLocation> locations)
            throws IOException, InterruptedException {
        Map<ShardLocation, LeaseRecord> leasesByLocation = store.readLeases(locations);
        for (LeaseRecord lease : leasesByLocation.values()) {
            if (lease.epoch() > 0 && !Seals.isDropped(lease))
                throw createError("has been used by " + lease.ownerName() + "; add only a new set");
        }
        return leasesByLocation;
    }

    private IOException createError(String problem) {
        return new IOException("the replica set at " + nodes.get(0).address() + " " + problem);
    }
}
