package io.fenceq.store.move;

import io.fenceq.store.LayoutRow;
import io.fenceq.store.ReplicaSetEntry;
import io.fenceq.store.Seals;
import io.fenceq.store.ShardLocation;
import io.fenceq.store.ShardMove;
import io.fenceq.store.SlotStore;
import io.fenceq.store.StoreLayout;
import io.fenceq.store.stream.StreamGapException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;

/**
 * One run of a command that adds or removes replica sets, and moves shards until the sets are even. It continues the work of any
 * earlier run, which stops when it notices that.
 */
public final class Rebalancer {
    /** An earlier command can fence a copy until it has noticed its successor. */
    private static final int MAX_ATTEMPTS_PER_MOVE = 4;

    /** A plan is followed by another if the source's log has outrun a copy. */
    private static final int MAX_PLAN_COUNT = 4;

    /** Each publication makes every broker compute its placement again. */
    private static final Duration PUBLICATION_INTERVAL = Duration.ofMillis(250);

    private static final Duration LOAD_SAMPLE_DURATION = Duration.ofSeconds(1);

    /** Lets brokers leave an emptied set before its nodes are stopped, and lets a backup that has just begun to read it ask for a hold. */
    private static final Duration REMOVAL_DELAY = Duration.ofSeconds(3);

    /** The process around a run. */
    public interface Host {
        /** Starts one move. The host limits how many run at once. */
        void startMove(Runnable move);

        void sleep(Duration duration) throws InterruptedException;

        /** Receives the layout before the first of its moves starts. */
        void onPlanned(StoreLayout layout);

        /** Receives the layout a few times a second. */
        void onProgress(StoreLayout layout);

        /** Runs once if the removal of a set has to wait for a continuous backup. */
        default void onWaitingForBackup(int setIndex) {}

        /** Runs before a set without shards is removed although it does not answer. */
        default void onUnreachableSet(int setIndex) {}
    }

    private final SlotStore store;
    private final ShardMover mover;
    private final Host host;
    private final long moverId;
    private volatile boolean isStopped;

    public Rebalancer(ShardMover mover, Host host) {
        this.mover = mover;
        this.host = host;
        store = mover.store();
        moverId = mover.randomIds().getAsLong();
    }

    /** Returns the final layout. An index in {@code removedIndexes} that the store lacks counts as removed. */
    public StoreLayout changeSets(List<NewReplicaSet> addedSets, Set<Integer> removedIndexes)
            throws IOException, InterruptedException {
        try {
            StoreLayout layout = startChange(addedSets, removedIndexes);
            for (int planCount = 0; ; planCount++) {
                if (layout.moves().isEmpty()) layout = planMoves(layout);
                if (layout.moves().isEmpty()) return removeLeavingSets(layout);
                if (planCount == MAX_PLAN_COUNT) {
                    throw new IOException("the store deleted commits before "
                            + layout.moves().size() + " copies had read them; repeat the command under less load");
                }
                host.onPlanned(layout);
                layout = runMoves(layout, this::moveShard);
            }
        } finally {
            isStopped = true;
        }
    }

    private StoreLayout startChange(List<NewReplicaSet> addedSets, Set<Integer> removedIndexes)
            throws IOException, InterruptedException {
        if (removedIndexes.contains(0))
            throw new IOException("replica set 0 holds the layout and the membership, and cannot be removed");
        StoreLayout previous = LayoutRow.readLayout(store);
        checkNotRecovering(previous);
        for (NewReplicaSet set : addedSets) set.bindTo(store, previous);
        store.adoptLayout(previous);
        // An added set can get an index that the command names for removal, so the sets are identified first.
        Set<Long> removedIds = previous.sets().stream()
                .filter(set -> removedIndexes.contains(set.index()))
                .map(ReplicaSetEntry::id)
                .collect(Collectors.toSet());
        Set<Long> unreachableIds = findUnreachableEmptySets(previous, removedIds);
        StoreLayout layout = LayoutRow.updateLayout(store, current -> {
            checkNotRecovering(current);
            StoreLayout changed = current.withMoverId(moverId);
            for (NewReplicaSet set : addedSets) changed = set.addTo(changed);
            for (ReplicaSetEntry set : current.sets()) {
                if (unreachableIds.contains(set.id()) && isEmpty(current, set))
                    changed = removeEmptySet(changed, set.index());
                else if (removedIds.contains(set.id())) changed = changed.withSet(set.withLeaving(true));
            }
            return changed;
        });
        LayoutRow.writeCopies(store, layout);
        boolean isPlanOutdated = !listRemainingSets(layout).equals(listRemainingSets(previous));
        return isPlanOutdated ? runMoves(layout, move -> !mover.cancelMove(move)) : layout;
    }

    /** Such a set holds nothing but commits that a follower may not have read, which then reports a gap. */
    private Set<Long> findUnreachableEmptySets(StoreLayout layout, Set<Long> setIds) throws InterruptedException {
        Set<Long> unreachableIds = new HashSet<>();
        for (ReplicaSetEntry set : layout.sets()) {
            if (!setIds.contains(set.id()) || !isEmpty(layout, set)) continue;
            try {
                var unused = store.readLease(LayoutRow.getLocation(layout, set.index()));
            } catch (IOException timeout) {
                host.onUnreachableSet(set.index());
                unreachableIds.add(set.id());
            }
        }
        return unreachableIds;
    }

    /** The target of a planned move can have the shard already, or get it from a stalled command. */
    private static boolean isEmpty(StoreLayout layout, ReplicaSetEntry set) {
        return layout.countShards(set.index()) == 0 && layout.countMoves(set.index(), ShardMove::target) == 0;
    }

    /** A move whose target has been published stays in the layout only until its source is dropped. */
    private static StoreLayout removeEmptySet(StoreLayout layout, int setIndex) {
        return layout.withMoves(layout.moves().stream()
                        .filter(move -> layout.getSetIndex(move.source().group()) != setIndex)
                        .toList())
                .withoutSet(setIndex);
    }

    private static void checkNotRecovering(StoreLayout layout) throws IOException {
        if (layout.isRecovering())
            throw new IOException("`fenceq store recover` is running or was interrupted; finish it first");
    }

    private static List<Long> listRemainingSets(StoreLayout layout) {
        return layout.sets().stream()
                .filter(set -> !set.isLeaving())
                .map(ReplicaSetEntry::id)
                .toList();
    }

    private StoreLayout planMoves(StoreLayout layout) throws IOException, InterruptedException {
        if (MovePlanner.selectTargetGroups(layout, new long[layout.getShardCount()])
                .isEmpty()) return layout;
        long[] earlierSequences = readSequences(layout);
        host.sleep(LOAD_SAMPLE_DURATION);
        long[] commitCounts = readSequences(layout);
        Arrays.setAll(commitCounts, shard -> commitCounts[shard] - earlierSequences[shard]);
        Map<ShardLocation, Integer> groupsBySource = new LinkedHashMap<>();
        MovePlanner.selectTargetGroups(layout, commitCounts)
                .forEach((shard, group) -> groupsBySource.put(layout.getLocation(shard), group));
        List<ShardMove> moves = selectUnusedSlots(store, groupsBySource);
        return updateLayout(current -> current.withMoves(moves));
    }

    private long[] readSequences(StoreLayout layout) throws IOException, InterruptedException {
        long[] sequences = new long[layout.getShardCount()];
        store.readLeases(layout.locations())
                .forEach((location, lease) -> sequences[layout.getShardOfSlot(location.slot())] = lease.lastSequence());
        return sequences;
    }

    /** Returns a move of each source to the first later slot of its new group that has never been written. */
    static List<ShardMove> selectUnusedSlots(SlotStore store, Map<ShardLocation, Integer> groupsBySource)
            throws IOException, InterruptedException {
        int shardCount = store.getLayout().getShardCount();
        Map<ShardLocation, ShardLocation> targetsBySource = new LinkedHashMap<>();
        for (int slotOffset = shardCount; targetsBySource.size() < groupsBySource.size(); slotOffset += shardCount) {
            Map<ShardLocation, ShardLocation> sourcesByCandidate = new LinkedHashMap<>();
            for (Map.Entry<ShardLocation, Integer> move : groupsBySource.entrySet()) {
                if (targetsBySource.containsKey(move.getKey())) continue;
                int slot = move.getKey().slot() + slotOffset;
                if (slot >= ShardLocation.SLOT_LIMIT) {
                    throw new IOException("shard " + slot % shardCount + " has used all of its "
                            + ShardLocation.SLOT_LIMIT / shardCount + " slots; restore a backup into a new store");
                }
                sourcesByCandidate.put(new ShardLocation(move.getValue(), slot), move.getKey());
            }
            store.readLeases(sourcesByCandidate.keySet()).forEach((candidate, lease) -> {
                if (lease.epoch() == 0) targetsBySource.put(sourcesByCandidate.get(candidate), candidate);
            });
        }
        return groupsBySource.keySet().stream()
                .map(source -> new ShardMove(source, Objects.requireNonNull(targetsBySource.get(source))))
                .toList();
    }

    private interface MoveAction {
        /** Returns true after the source's seal, and false after the target's drop. */
        boolean finishMove(ShardMove move) throws IOException, InterruptedException;
    }

    /** Applies {@code action} to every move of {@code plan}, and returns a layout without moves. */
    private StoreLayout runMoves(StoreLayout plan, MoveAction action) throws IOException, InterruptedException {
        Map<ShardMove, Future<Boolean>> resultsByMove = new LinkedHashMap<>();
        for (ShardMove move : plan.moves()) {
            var result = new FutureTask<>(() -> !isStopped && action.finishMove(move));
            resultsByMove.put(move, result);
            host.startMove(result);
        }
        StoreLayout layout = plan;
        Set<ShardMove> finishedMoves = new HashSet<>();
        while (!layout.moves().isEmpty()) {
            host.sleep(PUBLICATION_INTERVAL);
            List<ShardMove> sealedMoves = new ArrayList<>();
            IOException failure = null;
            for (ShardMove move : List.copyOf(resultsByMove.keySet())) {
                if (!Objects.requireNonNull(resultsByMove.get(move)).isDone()) continue;
                try {
                    if (resultsByMove.remove(move).get()) sealedMoves.add(move);
                    else finishedMoves.add(move);
                } catch (ExecutionException e) {
                    if (!(e.getCause() instanceof IOException cause)) throw new IllegalStateException(e.getCause());
                    failure = cause;
                }
            }
            layout = updateLayout(current -> current.withLocations(
                            sealedMoves.stream().map(ShardMove::target).toList())
                    .withMoves(current.moves().stream()
                            .filter(move -> !finishedMoves.contains(move))
                            .toList()));
            mover.dropSources(sealedMoves);
            finishedMoves.addAll(sealedMoves);
            host.onProgress(layout);
            if (failure != null) throw failure;
        }
        return layout;
    }

    private boolean moveShard(ShardMove move) throws IOException, InterruptedException {
        StoreLayout layout = store.getLayout();
        int targetIndex = layout.getSetIndex(move.target().group());
        ReplicaSetEntry targetSet = layout.findSet(targetIndex);
        // An earlier command may have been killed while it cancelled its plan.
        if (targetSet == null || targetSet.isLeaving() || Seals.isDropped(store.readLease(move.target())))
            return !mover.cancelMove(move);
        for (int attemptCount = 1; ; attemptCount++) {
            try {
                mover.moveShard(move, () -> checkMayCopy(move.target().group(), targetIndex));
                return true;
            } catch (StreamGapException e) {
                return !mover.cancelMove(move);
            } catch (IOException e) {
                if (isStopped || attemptCount == MAX_ATTEMPTS_PER_MOVE) throw e;
                host.sleep(PUBLICATION_INTERVAL.multipliedBy(attemptCount));
            }
        }
    }

    private void checkMayCopy(int group, int setIndex) throws IOException, InterruptedException {
        if (isStopped) throw new IOException("the command has stopped");
        if (store.isSpaceLow(group)) {
            throw new IOException("the disks of replica set " + setIndex
                    + " are nearly full; enlarge them and repeat the command, or reverse it");
        }
    }

    private StoreLayout removeLeavingSets(StoreLayout balanced) throws IOException, InterruptedException {
        if (balanced.sets().stream().anyMatch(ReplicaSetEntry::isLeaving)) host.sleep(REMOVAL_DELAY);
        for (ReplicaSetEntry set : balanced.sets()) {
            if (set.isLeaving()) waitForBackups(balanced, set.index());
        }
        StoreLayout layout = updateLayout(current -> {
            StoreLayout changed = current;
            for (ReplicaSetEntry set : current.sets()) {
                if (!set.isLeaving()) continue;
                if (current.countShards(set.index()) > 0 || !current.moves().isEmpty())
                    throw new IllegalStateException("replica set " + set.index() + " still has shards: " + current);
                changed = changed.withoutSet(set.index());
            }
            return changed;
        });
        LayoutRow.writeCopies(store, layout);
        return layout;
    }

    /** A follower finds a shard's next location in the log of its previous one. The hold of a stopped follower expires. */
    private void waitForBackups(StoreLayout layout, int setIndex) throws IOException, InterruptedException {
        boolean hasReported = false;
        for (int group : layout.listGroups()) {
            while (layout.getSetIndex(group) == setIndex && mover.stream().hasBackupHold(group)) {
                if (!hasReported) host.onWaitingForBackup(setIndex);
                hasReported = true;
                host.sleep(PUBLICATION_INTERVAL);
            }
        }
    }

    private StoreLayout updateLayout(LayoutRow.Change change) throws IOException, InterruptedException {
        return LayoutRow.updateLayout(store, current -> {
            if (current.moverId() != moverId)
                throw new IOException("a later command has taken over the change of the replica sets");
            return change.applyTo(current);
        });
    }
}
