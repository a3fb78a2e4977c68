package io.fenceq.core.common;

import com.google.common.collect.ImmutableList;
import io.fenceq.core.proto.GroupRecord;
import java.util.List;
import java.util.stream.Stream;

/**
 * The arithmetic of splits. A split multiplies a group's partition count, so a key either keeps its partition or gets a new one,
 * and all keys of a partition come from the same earlier ones. Those are its <em>ancestors</em>. See docs/splits.md.
 */
public final class GroupSplits {
    private GroupSplits() {}

    /** Returns the ancestors of {@code partition}, oldest first, and then that partition. */
    public static List<Integer> listLineage(int partition, List<Integer> earlierPartitionCounts) {
        return Stream.concat(earlierPartitionCounts.stream().map(count -> partition % count), Stream.of(partition))
                .distinct()
                .toList();
    }

    /** Returns the ancestors of {@code partition}, oldest first. */
    public static List<Integer> listAncestorShards(GroupRecord group, int partition, int shardCount) {
        return listLineage(partition, group.getEarlierPartitionCountsList()).stream()
                .filter(ancestor -> ancestor != partition)
                .map(ancestor -> (group.getFirstShard() + ancestor) % shardCount)
                .toList();
    }

    public static int countSplits(GroupRecord group) {
        return group.getEarlierPartitionCountsCount();
    }

    /** Returns the number of partitions that are ancestors. They have the lowest indexes. */
    public static int countAncestors(GroupRecord group) {
        return countSplits(group) == 0 ? 0 : group.getEarlierPartitionCounts(countSplits(group) - 1);
    }

    /** Returns the first index of each generation of partitions, followed by the partition count. Ancestors are in earlier generations. */
    public static List<Integer> listGenerationBounds(GroupRecord group) {
        return ImmutableList.<Integer>builder()
                .add(0)
                .addAll(group.getEarlierPartitionCountsList())
                .add(group.getPartitionCount())
                .build();
    }

    public static int getFirstPartitionCount(GroupRecord group) {
        return countSplits(group) == 0 ? group.getPartitionCount() : group.getEarlierPartitionCounts(0);
    }

    /** The result is at least the partition count if {@code group} has no partition in {@code shard}. */
    public static int getPartitionIndex(GroupRecord group, int shard, int shardCount) {
        return Math.floorMod(shard - group.getFirstShard(), shardCount);
    }

    /** Returns {@code group} with the splits of {@code source}, if that is a later record of the same group. */
    public static GroupRecord adoptSplits(GroupRecord group, GroupRecord source) {
        if (source.getGroupId() != group.getGroupId() || countSplits(source) <= countSplits(group)) return group;
        return group.toBuilder()
                .setPartitionCount(source.getPartitionCount())
                .clearEarlierPartitionCounts()
                .addAllEarlierPartitionCounts(source.getEarlierPartitionCountsList())
                .setSplitEpoch(source.getSplitEpoch())
                .build();
    }
}
