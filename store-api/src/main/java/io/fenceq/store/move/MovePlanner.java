package io.fenceq.store.move;

import io.fenceq.store.ReplicaSetEntry;
import io.fenceq.store.StoreLayout;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;

/**
 * Selects the fewest moves after which the groups of the remaining sets have equally many shards. Each group gives up, and receives,
 * busy and idle shards in proportion. A shard's rows are mostly its retained tasks, so that also evens out the bytes.
 */
final class MovePlanner {
    /** Holds the catalog, and stays in set 0. */
    private static final int FIRST_SHARD = 0;

    private MovePlanner() {}

    /** Returns the new group of each shard that must move, in the order of the moves. */
    static Map<Integer, Integer> selectTargetGroups(StoreLayout layout, long[] loadsByShard) {
        Map<Integer, List<Integer>> shardsByGroup = new TreeMap<>();
        for (int group : layout.listGroups()) shardsByGroup.put(group, new ArrayList<>());
        for (int shard = 0; shard < layout.getShardCount(); shard++)
            Objects.requireNonNull(shardsByGroup.get(layout.getGroup(shard))).add(shard);
        Map<Integer, Integer> quotasByGroup = computeQuotas(layout, shardsByGroup);
        // A broker's threads have every n-th shard, so equal loads must not leave the shards in a regular order.
        Comparator<Integer> busiestFirst = Comparator.<Integer>comparingLong(shard -> -loadsByShard[shard])
                .thenComparingLong(MovePlanner::hashShard);
        List<Integer> movedShards = new ArrayList<>();
        List<Vacancy> vacancies = new ArrayList<>();
        shardsByGroup.forEach((group, shards) -> {
            int surplus = shards.size() - quotasByGroup.getOrDefault(group, 0);
            List<Integer> candidates = shards.stream()
                    .filter(shard -> shard != FIRST_SHARD)
                    .sorted(busiestFirst)
                    .toList();
            for (int index = 0; index < surplus; index++)
                movedShards.add(candidates.get((int) ((index + 0.5) * candidates.size() / surplus)));
            for (int index = 0; index < -surplus; index++) vacancies.add(new Vacancy(group, (index + 0.5) / -surplus));
        });
        movedShards.sort(busiestFirst);
        vacancies.sort(Comparator.comparingDouble(Vacancy::rank));
        Map<Integer, Integer> groupsByShard = new TreeMap<>(Comparator.comparingLong(MovePlanner::hashShard));
        for (int index = 0; index < movedShards.size(); index++)
            groupsByShard.put(movedShards.get(index), vacancies.get(index).group());
        return groupsByShard;
    }

    /** {@code rank} spreads a group's vacancies evenly from 0 to 1. */
    private record Vacancy(int group, double rank) {}

    /** The sets get equal shares first, and then the groups of each. A remainder goes to those that hold the most. */
    private static Map<Integer, Integer> computeQuotas(StoreLayout layout, Map<Integer, List<Integer>> shardsByGroup) {
        List<Integer> setIndexes = layout.sets().stream()
                .filter(set -> !set.isLeaving())
                .map(ReplicaSetEntry::index)
                .toList();
        int firstGroup = layout.getGroup(FIRST_SHARD);
        Map<Integer, Integer> quotasByGroup = new TreeMap<>();
        divideCount(layout.getShardCount(), setIndexes, layout::countShards, layout.getSetIndex(firstGroup))
                .forEach((setIndex, quota) -> quotasByGroup.putAll(divideCount(
                        quota,
                        layout.listGroups(setIndex),
                        group ->
                                Objects.requireNonNull(shardsByGroup.get(group)).size(),
                        firstGroup)));
        return quotasByGroup;
    }

    /** If {@code count} is below the number of holders, {@code pinnedHolder} gets one first. */
    private static Map<Integer, Integer> divideCount(
            int count, List<Integer> holders, IntUnaryOperator getCurrentCount, int pinnedHolder) {
        List<Integer> sorted = holders.stream()
                .sorted(Comparator.<Integer, Boolean>comparing(
                                holder -> count >= holders.size() || holder != pinnedHolder)
                        .thenComparingInt(holder -> -getCurrentCount.applyAsInt(holder)))
                .toList();
        Map<Integer, Integer> quotas = new TreeMap<>();
        for (int index = 0; index < sorted.size(); index++)
            quotas.put(sorted.get(index), count / sorted.size() + (index < count % sorted.size() ? 1 : 0));
        return quotas;
    }

    private static long hashShard(int shard) {
        return new SplittableRandom(shard).nextLong();
    }
}
