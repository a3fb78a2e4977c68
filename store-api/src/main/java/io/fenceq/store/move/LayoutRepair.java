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
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives each shard one location again, after a replica set has lost writes. The loss can have undone seals, copies and changes of
 * the layout, each independently. A shard continues with the latest state that any slot has in full, be it in use, sealed or a copy.
 * If that is not in the latest location that the layout or a seal names, or that a broker has used, it is copied to a later slot,
 * because locations only advance.
 * No broker may use the affected set meanwhile. After an interruption, the repair can run again.
 */
public final class LayoutRepair {
    private static final int PROBES_PER_REQUEST = 8192;

    /** {@code emptiedShards} had no complete copy left, and start again without rows. */
    public record Result(StoreLayout layout, List<Integer> emptiedShards) {}

    /** Orders the states of one shard. {@code slot} is where the state was committed, even if another slot has a copy of it. */
    private record Version(int slot, long epoch, long sequence) {
        private static final Comparator<Version> ORDER = Comparator.comparingInt(Version::slot)
                .thenComparingLong(Version::epoch)
                .thenComparingLong(Version::sequence);

        /** A seal follows its freeze by one epoch, and by the commit of the hand-over. */
        static Version of(int slot, LeaseRecord lease) {
            int sealCount = Seals.isSealed(lease) ? 1 : 0;
            return new Version(slot, lease.epoch() - sealCount, lease.lastSequence() - sealCount);
        }

        boolean isAfter(@Nullable Version other) {
            return other == null || ORDER.compare(this, other) > 0;
        }
    }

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
            else if (isOwned(lease)) claims.add(location);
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
            int shard = layout.getShardOfSlot(location.slot());
            ShardLocation source = findLatestCopy(location);
            if (location.equals(source)) continue;
            ShardLocation latest = source != null && source.isAfter(location) ? source : location;
            // The target is in the set that lost the shard, whose recovery marks it even if this run stops after the
            // seal.
            ShardLocation target = Rebalancer.selectUnusedSlots(store, Map.of(latest, location.group()))
                    .get(0)
                    .target();
            if (source == null) {
                emptiedShards.add(shard);
            } else if (isOwned(getLease(source))) {
                var move = new ShardMove(source, target);
                mover.moveShard(move, () -> {});
                moves.add(move);
            } else {
                mover.copyUnownedShard(new ShardMove(source, target), getLease(source));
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

    private static boolean isOwned(LeaseRecord lease) {
        return !Seals.isSealed(lease) && !ShardImporter.isImporting(lease);
    }

    private LeaseRecord getLease(ShardLocation location) {
        return leasesByLocation.getOrDefault(location, LeaseRecord.INITIAL);
    }

    /** Returns null unless {@code location} has all rows of a state of its shard. */
    private @Nullable Version readVersion(ShardLocation location) throws IOException, InterruptedException {
        LeaseRecord lease = getLease(location);
        boolean isMissing =
                lease.epoch() == 0 && location.slot() >= store.getLayout().getShardCount();
        if (isMissing || Seals.isDropped(lease)) return null;
        if (!ShardImporter.isImporting(lease)) return Version.of(location.slot(), lease);
        byte[] row = store.readValue(location, lease, ImportProgress.createKey());
        if (row == null) return null;
        ImportProgress progress = ImportProgress.decode(row);
        return progress.phase() == ImportProgress.Phase.COPYING ? null : Version.of(progress.shard(), progress.lease());
    }

    /** Returns the slot with the latest state of the shard at {@code location}, which wins a tie, or null if none has a state. */
    private @Nullable ShardLocation findLatestCopy(ShardLocation location) throws IOException, InterruptedException {
        StoreLayout layout = store.getLayout();
        Version latestVersion = readVersion(location);
        boolean isComplete = latestVersion != null;
        ShardLocation latest = isComplete ? location : null;
        for (ShardLocation copy : leasesByLocation.keySet()) {
            if (copy.equals(location) || layout.getShardOfSlot(copy.slot()) != layout.getShardOfSlot(location.slot()))
                continue;
            Version version = readVersion(copy);
            if (version != null && version.isAfter(latestVersion)) {
                latest = copy;
                latestVersion = version;
            }
        }
        // In a set that has lost nothing, a broker and a running move may have advanced since the leases were read.
        boolean hasAdvanced = isComplete
                && !location.equals(latest)
                && !store.readLease(location).equals(getLease(location));
        return hasAdvanced ? location : latest;
    }

    private void markDataLoss(ShardLocation location) throws IOException, InterruptedException {
        LeaseRecord lease = store.readLease(location);
        // A copy has the epoch of its source, which an earlier recovery may have raised.
        long markerEpoch = Math.max(epoch, lease.epoch() + 2);
        store.write(location.group(), DataLossMarker.createOperations(location.slot(), lease, historyId, markerEpoch));
    }
}
