package io.fenceq.core.gateway.feed;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FeedCursorTest {
    private static final int SHARD_COUNT = 4096;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, SHARD_COUNT})
    void acceptsTheLongestCursorOfACluster(int shardCount) {
        var cursor = new FeedCursor(Long.MAX_VALUE);
        cursor.clusterId = -1;
        for (int partition = 0; partition < shardCount; partition++)
            cursor.positions.add(new FeedCursor.Position(partition, Long.MAX_VALUE / 2, Long.MAX_VALUE));

        assertEquals(cursor.positions, FeedCursor.parse("group", cursor.format("group"), shardCount).positions);
    }

    @Test
    void refusesMorePartitionsThanShards() {
        var cursor = new FeedCursor(1);
        for (int partition = 0; partition <= SHARD_COUNT; partition++)
            cursor.positions.add(new FeedCursor.Position(0, 0, 0));

        assertNull(FeedCursor.parse("group", cursor.format("group"), SHARD_COUNT));
    }
}
