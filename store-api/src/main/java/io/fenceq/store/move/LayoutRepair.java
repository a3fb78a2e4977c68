package io.fenceq.store.move;

import io.fenceq.store.DataLossMarker;
import io.fenceq.store.LayoutRow;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.Seals;
import io.fenceq.store.ShardLocation;
import io.fenceq.store.ShardMove;
import io.fenceq.store.SlotStore;
import io.fenceq.store.StoreLayout;
import io.fenceq.store.stream.ImportProgress;
import io.fenceq.store.stream.ShardImporter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives each shard one location again, after a replica set has lost writes. The loss can have undone seals, copies and changes of
 * the layout, each independently. A shard continues at the latest location that the layout or a seal names, or that a broker has
 * used. If that location is incomplete, the latest complete copy moves to a later slot, because locations only advance.
 * No broker may use the affected set meanwhile. After an interruption, the repair can run again.
 */
public final class LayoutRepair {
    private static final int PROBES_PER_REQUEST = 8192;

    /** {@code emptiedShards} had no complete copy left, and start again without rows. */
    public record Result(StoreLayout layout, List<Integer> emptiedShards) {}

    private final ShardMover mover;
    private final SlotStore store;
    private final long historyId;
    private final long epoch;
    private final Map<ShardLocation, LeaseRecord> leasesByLocation = new LinkedHashMap<>();

    /** A shard whose location is replaced gets a {@link DataLossMarker} with {@code historyId} and {@code epoch}. */
    public LayoutRepair(ShardMover mover, long historyId, long epoch) {
        this.mover = mover;
        store = mover.store();
        this.historyId = historyId;
        this.epoch = epoch;
    }

    /** Returns whether the one replica set of {@code store} shows that it has taken part in a change of the sets. */
    public static boolean hasMoves(SlotStore store) throws IOException, InterruptedException {
        return LayoutRow.findCopy(store, 0) != null
                || readUsedSlots(store, store.getLayout()).entrySet().stream()
                        .anyMatch(slot ->
                                slot.getKey().slot() >= store.getLayout().getShardCount()
                                        || Seals.isSealed(slot.getValue()));
    }

    /** Requires that every set of the layout answers. */
    public Result repairLayout() throws IOException, InterruptedException {
        StoreLayout layout = readLatestLayout();
        leasesByLocation.putAll(readUsedSlots(store, layout));
        List<ShardLocation> claims = new ArrayList<>();
        leasesByLocation.forEach((location, lease) -> {
            ShardLocation target = Seals.findTarget(lease);
            if (target != null) claims.add(target);
            else if (!Seals.isSealed(lease) && !ShardImporter.isImporting(lease)) claims.add(location);
        });
        layout = layout.withLocations(claims).withMoves(List.of()).withMoverId(historyId);
        List<ShardLocation> replacements = new ArrayList<>();
        List<ShardMove> moves = new ArrayList<>();
        List<Integer> emptiedShards = new ArrayList<>();
        for (ShardLocation location : layout.locations()) {
            if (!layout.hasGroup(location.group())) {
                throw new IOException("a shard has moved to replica set " + layout.getSetIndex(location.group())
                        + ", which the remaining layout lacks; give that set's nodes as --other-sets");
            }
            if (isComplete(location)) continue;
            int shard = layout.getShardOfSlot(location.slot());
            ShardLocation source = findLatestCompleteCopy(shard);
            ShardLocation latest = source != null && source.isAfter(location) ? source : location;
            // The target is in the set that lost the shard, whose recovery marks it even if this run stops after the
            // seal.
            ShardLocation target = Rebalancer.selectUnusedSlots(store, Map.of(latest, location.group()))
                    .get(0)
                    .target();
            if (source == null) {
                emptiedShards.add(shard);
            } else {
                var move = new ShardMove(source, target);
                mover.moveShard(move, () -> {});
                moves.add(move);
            }
            markDataLoss(target);
            replacements.add(target);
        }
        layout = layout.withLocations(replacements).withVersion(layout.version() + 1);
        LayoutRow.writeCopies(store, layout);
        store.adoptLayout(layout);
        layout.locations().forEach(leasesByLocation::remove);
        store.dropSlots(leasesByLocation);
        mover.dropSources(moves);
        return new Result(layout, List.copyOf(emptiedShards));
    }

    private StoreLayout readLatestLayout() throws IOException, InterruptedException {
        while (true) {
            StoreLayout known = store.getLayout();
            StoreLayout later = null;
            // Set 0 comes first, because an outdated copy can name a set that has been removed.
            for (int index = 0; later == null && index < known.sets().size(); index++) {
                StoreLayout copy =
                        LayoutRow.findCopy(store, known.sets().get(index).index());
                if (copy != null && copy.version() > known.version()) later = copy;
            }
            if (later == null) return known;
            store.adoptLayout(later);
        }
    }

    private static Map<ShardLocation, LeaseRecord> readUsedSlots(SlotStore store, StoreLayout layout)
            throws IOException, InterruptedException {
        Map<ShardLocation, LeaseRecord> leasesByLocation = new LinkedHashMap<>();
        for (int group : layout.listGroups()) {
            for (int start = 0; start < ShardLocation.SLOT_LIMIT; start += PROBES_PER_REQUEST) {
                List<ShardLocation> locations = IntStream.range(
                                start, Math.min(ShardLocation.SLOT_LIMIT, start + PROBES_PER_REQUEST))
                        .mapToObj(slot -> new ShardLocation(group, slot))
                        .toList();
                store.readLeases(locations).forEach((location, lease) -> {
                    if (lease.epoch() > 0) leasesByLocation.put(location, lease);
                });
            }
        }
        return leasesByLocation;
    }

    /** A copy that has all rows is an earlier state of its shard. */
    private boolean isComplete(ShardLocation location) throws IOException, InterruptedException {
        LeaseRecord lease = leasesByLocation.get(location);
        if (lease == null) return location.slot() < store.getLayout().getShardCount();
        if (!ShardImporter.isImporting(lease)) return !Seals.isSealed(lease);
        byte[] progress = store.readValue(location, lease, ImportProgress.createKey());
        return progress != null && ImportProgress.decode(progress).phase() != ImportProgress.Phase.COPYING;
    }

    private @Nullable ShardLocation findLatestCompleteCopy(int shard) throws IOException, InterruptedException {
        ShardLocation latest = null;
        for (ShardLocation location : leasesByLocation.keySet()) {
            if (store.getLayout().getShardOfSlot(location.slot()) == shard
                    && (latest == null || location.isAfter(latest))
                    && isComplete(location)) latest = location;
        }
        return latest;
    }

    private void markDataLoss(ShardLocation location) throws IOException, InterruptedException {
        LeaseRecord lease = store.readLease(location);
        // A copy has the epoch of its source, which an earlier recovery may have raised.
        long markerEpoch = Math.max(epoch, lease.epoch() + 2);
        store.write(location.group(), DataLossMarker.createOperations(location.slot(), lease, historyId, markerEpoch));
    }
}
