package io.fenceq.store;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The replica sets of a store, and the location of each shard. A shard may have moved on from its location, which then has a {@link
 * Seals seal}. The groups are numbered set by set, so those of a removed set are unused.
 *
 * @param clusterId random; distinguishes this cluster's nodes from another's
 * @param version 0 for the layout with which the store was created, which is not stored; each change adds 1, and a recovery raises it to the clock's epoch
 * @param initialGroupCount the group count of version 0
 * @param sets ordered by index
 * @param moverId identifies the last command that has changed the sets; earlier ones stop. It is negative during a recovery.
 */
public record StoreLayout(
        long clusterId,
        long version,
        int groupsPerSet,
        int initialGroupCount,
        List<ReplicaSetEntry> sets,
        List<ShardLocation> locations,
        List<ShardMove> moves,
        long moverId) {

    /** Creates the initial layout of one replica set. */
    public StoreLayout(long clusterId, int groupCount, List<Integer> groupByShard) {
        this(clusterId, groupCount, List.of(new ReplicaSetEntry(0, clusterId, List.of(), false)), groupByShard);
    }

    /** Creates an initial layout. */
    public StoreLayout(long clusterId, int groupsPerSet, List<ReplicaSetEntry> sets, List<Integer> groupByShard) {
        this(
                clusterId,
                0,
                groupsPerSet,
                groupsPerSet * sets.size(),
                sets,
                IntStream.range(0, groupByShard.size())
                        .mapToObj(shard -> new ShardLocation(groupByShard.get(shard), shard))
                        .toList(),
                List.of(),
                0);
    }

    /** Assigns the shards to the groups in turn. */
    public static StoreLayout createRoundRobin(long clusterId, int groupCount, int shardCount) {
        return new StoreLayout(
                clusterId,
                groupCount,
                IntStream.range(0, shardCount)
                        .mapToObj(shard -> shard % groupCount)
                        .toList());
    }

    public int getShardCount() {
        return locations.size();
    }

    /** Returns a number above that of every group. */
    public int groupCount() {
        return (sets.get(sets.size() - 1).index() + 1) * groupsPerSet;
    }

    public List<Integer> groupByShard() {
        return locations.stream().map(ShardLocation::group).toList();
    }

    public ShardLocation getLocation(int shard) {
        return locations.get(shard);
    }

    public int getGroup(int shard) {
        return locations.get(shard).group();
    }

    public int getShardOfSlot(int slot) {
        return slot % locations.size();
    }

    public int getSetIndex(int group) {
        return group / groupsPerSet;
    }

    public @Nullable ReplicaSetEntry findSet(int setIndex) {
        return sets.stream().filter(set -> set.index() == setIndex).findFirst().orElse(null);
    }

    public @Nullable ReplicaSetEntry findSetById(long id) {
        return sets.stream().filter(set -> set.id() == id).findFirst().orElse(null);
    }

    public boolean hasGroup(int group) {
        return findSet(getSetIndex(group)) != null;
    }

    public List<Integer> listGroups(int setIndex) {
        return IntStream.range(setIndex * groupsPerSet, (setIndex + 1) * groupsPerSet)
                .boxed()
                .toList();
    }

    /** Returns the groups of all sets, in ascending order. */
    public List<Integer> listGroups() {
        return sets.stream().flatMap(set -> listGroups(set.index()).stream()).toList();
    }

    public int countShards(int setIndex) {
        return (int) locations.stream()
                .filter(location -> getSetIndex(location.group()) == setIndex)
                .count();
    }

    /** Returns the moves whose shards are not yet known to be at their targets. */
    public List<ShardMove> listUnfinishedMoves() {
        return moves.stream()
                .filter(move -> move.target()
                        .isAfter(getLocation(getShardOfSlot(move.target().slot()))))
                .toList();
    }

    /** Counts the unfinished moves whose {@code end}, the source or the target, is in the set with {@code setIndex}. */
    public int countMoves(int setIndex, Function<ShardMove, ShardLocation> end) {
        return (int) listUnfinishedMoves().stream()
                .filter(move -> getSetIndex(end.apply(move).group()) == setIndex)
                .count();
    }

    /** Returns whether a recovery holds the layout, which only another recovery may then take over. */
    public boolean isRecovering() {
        return moverId < 0;
    }

    public StoreLayout withVersion(long newVersion) {
        return new StoreLayout(clusterId, newVersion, groupsPerSet, initialGroupCount, sets, locations, moves, moverId);
    }

    public StoreLayout withMoverId(long newMoverId) {
        return new StoreLayout(clusterId, version, groupsPerSet, initialGroupCount, sets, locations, moves, newMoverId);
    }

    public StoreLayout withMoves(List<ShardMove> newMoves) {
        return new StoreLayout(clusterId, version, groupsPerSet, initialGroupCount, sets, locations, newMoves, moverId);
    }

    /** Adds {@code set}, or replaces the one with its index. */
    public StoreLayout withSet(ReplicaSetEntry set) {
        return withSets(Stream.concat(withoutSet(set.index()).sets.stream(), Stream.of(set)));
    }

    public StoreLayout withoutSet(int setIndex) {
        return withSets(sets.stream().filter(set -> set.index() != setIndex));
    }

    /** Takes each of {@code newLocations} that is after the current location of its shard. */
    public StoreLayout withLocations(Collection<ShardLocation> newLocations) {
        List<ShardLocation> merged = new ArrayList<>(locations);
        for (ShardLocation location : newLocations) {
            int shard = getShardOfSlot(location.slot());
            if (location.isAfter(merged.get(shard))) merged.set(shard, location);
        }
        return new StoreLayout(
                clusterId, version, groupsPerSet, initialGroupCount, sets, List.copyOf(merged), moves, moverId);
    }

    private StoreLayout withSets(Stream<ReplicaSetEntry> newSets) {
        List<ReplicaSetEntry> sorted =
                newSets.sorted(Comparator.comparingInt(ReplicaSetEntry::index)).toList();
        return new StoreLayout(clusterId, version, groupsPerSet, initialGroupCount, sorted, locations, moves, moverId);
    }
}
