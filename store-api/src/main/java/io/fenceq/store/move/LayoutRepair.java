package io.fenceq.store.move;

import static java.util.Objects.requireNonNull;

import io.fenceq.store.DataLossMarker;
import io.fenceq.store.LayoutRow;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.Seals;
import io.fenceq.store.ShardLocation;
import io.fenceq.store.ShardMove;
import io.fenceq.store.SlotStore;
import io.fenceq.store.StoreLayout;
import io.fenceq.store.WriteResult;
import io.fenceq.store.stream.ShardImporter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Gives each shard one location again, after a replica set has lost writes. The loss can have undone seals, copies and changes of
 * the layout, each independently. See journal/recovery-of-moved-shards.md.
 *
 * <p>A shard continues with the latest state that any slot has in full, be it in use, sealed or a copy. If that is not in the latest
 * location that the layout or a seal names, it is copied to a later slot, because locations only advance.
 *
 * <p>Invariant: a complete state is dropped only if the {@link ShardHistory} of the survivor includes it, or the operator names it.
 * No broker may use the affected set meanwhile. After an interruption, the repair can run again.
 */
public final class LayoutRepair {
    /** An earlier command changes slots only until it notices the recovery. */
    private static final int MAX_ATTEMPT_COUNT = 5;

    /** {@code keptLocations} have rows that the shards' locations do not descend from, and serve no more. */
    public record Result(StoreLayout layout, List<ShardLocation> keptLocations) {}

    /** Only the operator can tell with which slots some shards continue. No slot has been changed. */
    public static final class UndecidedShardsException extends IOException {
        private static final long serialVersionUID = 1;

        private final transient List<ShardLocation> locations;

        private UndecidedShardsException(String message, List<ShardLocation> locations) {
            super(message);
            this.locations = List.copyOf(locations);
        }

        public List<ShardLocation> getLocations() {
            return locations;
        }
    }

    private final ShardMover mover;
    private final SlotStore store;
    private final RecoveryLease lease;
    private final long historyId;
    private final long epoch;

    /** A shard whose location is replaced gets a {@link DataLossMarker} with {@code historyId} and {@code epoch}. */
    public LayoutRepair(ShardMover mover, RecoveryLease lease, long historyId, long epoch) {
        this.mover = mover;
        store = mover.store();
        this.lease = lease;
        this.historyId = historyId;
        this.epoch = epoch;
    }

    /** Returns whether the one replica set of {@code store} shows that it has taken part in a change of the sets. */
    public static boolean hasMoves(SlotStore store) throws IOException, InterruptedException {
        return LayoutRow.findCopy(store, 0) != null
                || SlotSurvey.readUsedSlots(store).entrySet().stream()
                        .anyMatch(slot ->
                                slot.getKey().slot() >= store.getLayout().getShardCount()
                                        || Seals.isSealed(slot.getValue()));
    }

    /**
     * Requires that every set of the layout answers.
     *
     * @param recoveredSetIndex the set whose loss the operator has accepted
     * @param discardedLocations kept, diverged or unreachable slots, whose rows the operator gives up
     */
    public Result repairLayout(int recoveredSetIndex, Set<ShardLocation> discardedLocations)
            throws IOException, InterruptedException {
        for (int attemptCount = 0; attemptCount < MAX_ATTEMPT_COUNT; attemptCount++) {
            Result result = tryRepair(recoveredSetIndex, discardedLocations);
            if (result != null) return result;
        }
        throw new IOException("another process keeps moving shards");
    }

    /** Returns null if another process has changed a slot that was to be dropped or sealed. */
    private @Nullable Result tryRepair(int recoveredSetIndex, Set<ShardLocation> discardedLocations)
            throws IOException, InterruptedException {
        StoreLayout stored = lease.updateLayout(current -> current);
        SlotSurvey survey = SlotSurvey.takeSurvey(store);
        StoreLayout named = survey.followSeals(stored, discardedLocations);
        List<ShardLocation> unreachableLocations = named.locations().stream()
                .filter(location -> !named.hasGroup(location.group()))
                .toList();
        if (!unreachableLocations.isEmpty()) {
            throw new UndecidedShardsException(
                    "shards have moved to a replica set that the remaining layout lacks. Give that set's nodes as"
                            + " --other-sets or, if it is gone, give these slots as --discard-slots",
                    unreachableLocations);
        }
        List<List<SlotState>> statesByShard = survey.listStatesByShard(named);
        for (ShardLocation location : discardedLocations)
            checkDiscardable(location, survey, statesByShard, discardedLocations);
        statesByShard.forEach(states -> states.removeIf(state -> discardedLocations.contains(state.location())));
        Map<Integer, SlotState> survivorsByShard =
                selectSurvivors(named, statesByShard, recoveredSetIndex, discardedLocations);

        List<ShardLocation> locations = new ArrayList<>();
        List<ShardMove> moves = new ArrayList<>();
        List<SlotState> keptStates = new ArrayList<>();
        for (int shard = 0; shard < named.getShardCount(); shard++) {
            SlotState survivor = survivorsByShard.get(shard);
            ShardHistory history = survivor == null ? ShardHistory.EMPTY : survivor.history();
            for (SlotState state : statesByShard.get(shard)) {
                if (!(isForeign(state.location()) ? state.history().isEmpty() : history.includes(state.history())))
                    keptStates.add(state);
            }
            locations.add(placeSurvivor(survivor, named.getLocation(shard), moves));
        }
        // The version exceeds those of all lost layouts, so that a copy of one is never taken for a later layout.
        StoreLayout layout = lease.updateLayout(current ->
                current.withLocations(locations).withMoves(List.of()).withVersion(Math.max(current.version(), epoch)));
        LayoutRow.writeCopies(store, layout);

        Map<ShardLocation, LeaseRecord> obsoleteLeases = new LinkedHashMap<>(survey.leasesByLocation());
        for (ShardMove move : stored.moves()) obsoleteLeases.putIfAbsent(move.target(), LeaseRecord.INITIAL);
        List<ShardLocation> keptLocations =
                keptStates.stream().map(SlotState::location).toList();
        obsoleteLeases.keySet().removeAll(new HashSet<>(locations));
        keptLocations.forEach(obsoleteLeases::remove);
        moves.forEach(move -> obsoleteLeases.remove(move.source()));
        mover.dropSources(moves);
        return trySealSlots(keptStates) && tryDropSlots(obsoleteLeases, locations)
                ? new Result(layout, keptLocations)
                : null;
    }

    /** Omits a shard that has no complete state. */
    private Map<Integer, SlotState> selectSurvivors(
            StoreLayout named,
            List<List<SlotState>> statesByShard,
            int recoveredSetIndex,
            Set<ShardLocation> discardedLocations)
            throws IOException {
        Map<Integer, SlotState> survivorsByShard = new LinkedHashMap<>();
        List<ShardLocation> divergedLocations = new ArrayList<>();
        for (int shard = 0; shard < named.getShardCount(); shard++) {
            ShardLocation location = named.getLocation(shard);
            // A kept slot can lack writes from before the recovered copy, so only the operator can select it.
            boolean hasDiscardedSlot = discardedLocations.stream()
                    .anyMatch(discarded ->
                            named.getShardOfSlot(discarded.slot()) == named.getShardOfSlot(location.slot()));
            // Another empty state would hide that the shard has lost all rows.
            List<SlotState> candidates = statesByShard.get(shard).stream()
                    .filter(state -> !isForeign(state.location())
                            && (hasDiscardedSlot || !state.isKept())
                            && (!state.history().isEmpty()
                                    || state.history().emptiedEpoch() > 0
                                    || state.location().equals(location)))
                    .toList();
            List<SlotState> survivors = SlotState.selectSurvivors(
                    candidates, location, group -> named.getSetIndex(group) == recoveredSetIndex);
            if (survivors.size() == 1) survivorsByShard.put(shard, survivors.get(0));
            else survivors.forEach(state -> divergedLocations.add(state.location()));
        }
        if (!divergedLocations.isEmpty()) {
            throw new UndecidedShardsException(
                    "some shards have several slots, each with confirmed writes that the others lack. All rows have been"
                            + " kept. To finish, give all but one slot of each shard as --discard-slots",
                    divergedLocations);
        }
        return survivorsByShard;
    }

    /** An added set that has returned to the time before its addition can have used its initial slots as a store of its own. */
    private boolean isForeign(ShardLocation location) {
        StoreLayout layout = store.getLayout();
        int initialSetCount = layout.initialGroupCount() / layout.groupsPerSet();
        return location.slot() < layout.getShardCount()
                && layout.getSetIndex(location.group()) != location.slot() % initialSetCount;
    }

    private void checkDiscardable(
            ShardLocation location,
            SlotSurvey survey,
            List<List<SlotState>> statesByShard,
            Set<ShardLocation> discardedLocations)
            throws IOException {
        if (!store.getLayout().hasGroup(location.group())) return;
        LeaseRecord slotLease = survey.leasesByLocation().get(location);
        if (slotLease != null && (Seals.isDropped(slotLease) || isForeign(location))) return;
        SlotState state = survey.statesByLocation().get(location);
        List<SlotState> others = statesByShard.get(store.getLayout().getShardOfSlot(location.slot())).stream()
                .filter(other ->
                        !isForeign(other.location()) && !other.history().isEmpty())
                .toList();
        if (state == null || others.stream().allMatch(other -> state.history().includes(other.history())))
            throw new IOException(location + " has not diverged from another slot, so it cannot be discarded");
        if (others.stream().map(SlotState::location).allMatch(discardedLocations::contains))
            throw new IOException("no slot would remain of the shard of " + location);
    }

    /** Returns the shard's location. A move of a source that was in use is added to {@code moves}. */
    private ShardLocation placeSurvivor(@Nullable SlotState survivor, ShardLocation named, List<ShardMove> moves)
            throws IOException, InterruptedException {
        if (survivor == null) {
            ShardLocation target = selectTarget(named, named.group());
            ShardHistory.createEmptied(epoch).writeMarker(store, target, LeaseRecord.INITIAL, historyId, epoch);
            return target;
        }
        ShardLocation source = survivor.location();
        boolean isOwned = SlotState.isOwned(survivor.lease());
        if (source.equals(named) && !Seals.isSealed(survivor.lease())) return source;
        if (source.isAfter(named) && isOwned) {
            // The marker of an interrupted repair can be older than commits that have been lost since.
            if (survivor.history().isMarked() && survivor.history().markerEpoch() < epoch) markDataLoss(source);
            return source;
        }
        // A source that has lost commits stays in its set, whose recovery marks it even if this run stops after the
        // seal.
        ShardLocation latest = Objects.requireNonNullElse(Seals.findTarget(survivor.lease()), source);
        ShardLocation target =
                selectTarget(latest.isAfter(named) ? latest : named, isOwned ? source.group() : named.group());
        var move = new ShardMove(source, target);
        // The stream refuses a source whose slot number the layout has in another group.
        store.adoptLayout(store.getLayout().withLocations(List.of(target)));
        if (isOwned) {
            mover.moveShard(move, () -> {});
            moves.add(move);
            markDataLoss(target);
        } else {
            mover.copyUnownedShard(move, survivor.lease());
            LeaseRecord copyLease = store.readLease(target);
            if (!ShardImporter.isImporting(copyLease)) throw new IOException("another process has used " + target);
            markDataLoss(target, copyLease, survivor.history());
        }
        return target;
    }

    private ShardLocation selectTarget(ShardLocation latest, int group) throws IOException, InterruptedException {
        return Rebalancer.selectUnusedSlots(store, Map.of(latest, group)).get(0).target();
    }

    private void markDataLoss(ShardLocation location) throws IOException, InterruptedException {
        LeaseRecord slotLease = store.readLease(location);
        ShardHistory history = ShardHistory.readHistory(store, location, slotLease);
        if (history == null) throw new IOException("another process has dropped " + location);
        markDataLoss(location, slotLease, history);
    }

    private void markDataLoss(ShardLocation location, LeaseRecord slotLease, ShardHistory history)
            throws IOException, InterruptedException {
        // A copy has the epoch of its source, which an earlier recovery may have raised.
        history.writeMarker(store, location, slotLease, historyId, Math.max(epoch, slotLease.epoch() + 2));
    }

    /** An unused copy keeps its lease, which tells where its commits were made. */
    private boolean trySealSlots(List<SlotState> states) throws IOException, InterruptedException {
        for (SlotState state : states) {
            if (!SlotState.isOwned(state.lease())) continue;
            ShardLocation location = state.location();
            WriteResult result = store.writeOperation(
                    location.group(),
                    Seals.createSealWithoutTarget(location.slot(), state.lease().epoch()));
            if (!(result instanceof WriteResult.Acquired)) return false;
        }
        return true;
    }

    private boolean tryDropSlots(Map<ShardLocation, LeaseRecord> leasesByLocation, List<ShardLocation> locations)
            throws IOException, InterruptedException {
        leasesByLocation.values().removeIf(Seals::isDropped);
        for (ShardLocation copy : List.copyOf(leasesByLocation.keySet())) {
            if (!ShardImporter.isImporting(requireNonNull(leasesByLocation.get(copy)))) continue;
            // An earlier command may be about to seal the shard's location for this copy.
            ShardLocation source = locations.get(store.getLayout().getShardOfSlot(copy.slot()));
            if (!mover.cancelMove(new ShardMove(source, copy))) return false;
            leasesByLocation.remove(copy);
        }
        store.dropSlots(leasesByLocation);
        return store.readLeases(leasesByLocation.keySet()).values().stream().allMatch(Seals::isDropped);
    }
}
