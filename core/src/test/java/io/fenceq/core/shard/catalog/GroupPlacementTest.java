package io.fenceq.core.shard.catalog;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import io.fenceq.core.proto.CatalogRecord;
import io.fenceq.core.proto.GroupRecord;
import io.fenceq.core.proto.NamespaceRecord;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GroupPlacementTest {
    private static final int SHARD_COUNT = 1_024;

    private final CatalogRecord.Builder catalog = CatalogRecord.newBuilder();
    private final Map<ByteString, NamespaceRecord.Builder> namespacesByKey = new HashMap<>();

    @ParameterizedTest
    @ValueSource(ints = {2, 6, 48})
    void partitionedGroupsOfOneNamespaceTakeAllShardsRoundRobin(int partitionCount) {
        for (int index = 0; index < 3_000; index++) {
            assertEquals(
                    index * partitionCount % SHARD_COUNT,
                    placeGroup("payments." + index, partitionCount).getFirstShard());
        }
    }

    @Test
    void oneLargeNamespaceFillsAllShardsEvenly() {
        int[] groupCountsByShard = new int[SHARD_COUNT];
        for (int index = 0; index < 100_000; index++)
            groupCountsByShard[placeGroup("payments." + index, 1).getFirstShard()]++;

        IntSummaryStatistics groupCounts = Arrays.stream(groupCountsByShard).summaryStatistics();
        assertTrue(groupCounts.getMin() >= 60 && groupCounts.getMax() <= 105, groupCounts::toString);
    }

    @Test
    void namespacesThatAreFilledOneAfterAnotherEachTakeAtMostABlock() {
        var usedShards = new BitSet();
        for (int namespace = 0; namespace < 20; namespace++) {
            var shards = new BitSet();
            for (int index = 0; index < 2_000; index++)
                shards.set(placeGroup("p" + namespace + "." + index, 1).getFirstShard());
            assertTrue(shards.cardinality() <= GroupPlacement.SHARDS_PER_BLOCK, shards::toString);
            usedShards.or(shards);
        }

        assertEquals(SHARD_COUNT, usedShards.cardinality());
    }

    @Test
    void namespacesShareNoShardWhileOneIsUnused() {
        for (int index = 0; index < SHARD_COUNT; index++)
            assertEquals(
                    index,
                    placeGroup("payments.p" + index % 20 + "." + index, 1).getFirstShard());
    }

    @Test
    void eachOfTwentyNamespacesTakesATwentiethOfTheShards() {
        int[] groupCountsByShard = new int[SHARD_COUNT];
        var firstNamespaceShards = new BitSet();
        for (int index = 0; index < 40_000; index++) {
            int shard = placeGroup("payments.p" + index % 20 + "." + index, 1).getFirstShard();
            groupCountsByShard[shard]++;
            if (index % 20 == 0) firstNamespaceShards.set(shard);
        }

        assertEquals(52, firstNamespaceShards.cardinality());
        IntSummaryStatistics groupCounts = Arrays.stream(groupCountsByShard).summaryStatistics();
        assertTrue(groupCounts.getMin() >= 38 && groupCounts.getMax() <= 80, groupCounts::toString);
    }

    @Test
    void smallNamespaceBesideALargeOneGetsTheMinimum() {
        for (int index = 0; index < 40_000; index++) placeGroup("large." + index, 1);
        var shards = new BitSet();
        for (int index = 0; index < 100; index++)
            shards.set(placeGroup("small." + index, 1).getFirstShard());

        assertEquals(GroupPlacement.MIN_SHARD_COUNT, shards.cardinality());
    }

    @Test
    void removesTheRowOfAnEmptyNamespace() {
        GroupRecord first = placeGroup("a.1", 2);
        GroupRecord second = placeGroup("a.2", 3);
        NamespaceRecord namespace = getNamespace("a.1").build();

        assertNull(GroupPlacement.removeGroup(second, GroupPlacement.removeGroup(first, namespace, catalog), catalog));
        assertEquals(0, catalog.getPartitionCount());
    }

    @Test
    void removingAGroupOfAnEarlierReleaseLeavesNoNegativeCount() {
        placeGroup("a.1", 2);
        GroupRecord uncounted = GroupRecord.newBuilder().setPartitionCount(5).build();

        assertNull(GroupPlacement.removeGroup(uncounted, getNamespace("a.1").build(), catalog));
        assertEquals(0, catalog.getPartitionCount());
    }

    private GroupRecord placeGroup(String queueName, int partitionCount) {
        GroupRecord.Builder group = GroupRecord.newBuilder().setPartitionCount(partitionCount);
        GroupPlacement.placeGroup(group, getNamespace(queueName), catalog, SHARD_COUNT);
        return group.build();
    }

    private NamespaceRecord.Builder getNamespace(String queueName) {
        return namespacesByKey.computeIfAbsent(
                GroupPlacement.getNamespaceKey(queueName), key -> NamespaceRecord.newBuilder());
    }
}
