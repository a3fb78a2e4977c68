package io.fenceq.core.membership;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.HashMultiset;
import io.fenceq.store.Member;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlacementTest {
    private static final int SHARD_COUNT = 8192;

    @Test
    void boundsTheLoadOfEveryBroker() {
        var loads = HashMultiset.create(Arrays.asList(Placement.assignShards(createMembers(400, -1), SHARD_COUNT)));
        assertEquals(400, loads.elementSet().size());
        for (var load : loads.entrySet())
            assertTrue(load.getCount() <= Math.ceil(1.25 * SHARD_COUNT / 400), load.toString());
    }

    @Test
    void movesFewShardsBesidesThoseOfADrainingBroker() {
        Member[] before = Placement.assignShards(createMembers(400, -1), SHARD_COUNT);
        Member[] after = Placement.assignShards(createMembers(400, 7), SHARD_COUNT);
        long movedCount = IntStream.range(0, SHARD_COUNT)
                .filter(shard -> !before[shard].equals(after[shard]))
                .count();
        assertTrue(Arrays.stream(after).noneMatch(Member::isDraining));
        assertTrue(movedCount <= 2 * SHARD_COUNT / 400, "movedCount=" + movedCount);
    }

    @Test
    void movesAProportionalShareWhenEachBrokerHasFewShards() {
        int shardCount = 1024;
        Member[] before = Placement.assignShards(createMembers(400, -1), shardCount);
        long movedCount = 0;
        for (int drainingIndex = 0; drainingIndex < 400; drainingIndex++) {
            Member[] after = Placement.assignShards(createMembers(400, drainingIndex), shardCount);
            movedCount += IntStream.range(0, shardCount)
                    .filter(shard -> !before[shard].equals(after[shard]))
                    .count();
        }
        assertTrue(movedCount <= 1.4 * shardCount, "movedCount=" + movedCount);
    }

    private static List<Member> createMembers(int count, int drainingIndex) {
        return IntStream.range(0, count)
                .mapToObj(i -> new Member("broker-" + i, i, "", "", i == drainingIndex))
                .toList();
    }
}
