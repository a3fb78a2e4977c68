package io.fenceq.client.producer;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.protocol.v1.QueueShards;
import org.junit.jupiter.api.Test;

class QueueShardTableTest {
    private final QueueShardTable table = new QueueShardTable();

    @Test
    void findsNearlyAllOfHalfAMillionQueues() {
        int queueCount = 500_000;
        for (int index = 0; index < queueCount; index++) addHint("merchant." + index, index % 8192, 1 + index % 7);

        int foundCount = 0;
        for (int index = 0; index < queueCount; index++) {
            long entry = table.findEntry("merchant." + index);
            if (QueueShardTable.getFirstShard(entry) == index % 8192
                    && QueueShardTable.getPartitionCount(entry) == 1 + index % 7) foundCount++;
        }

        assertTrue(foundCount >= queueCount * 0.99, "foundCount=" + foundCount);
        assertEquals(QueueShardTable.NO_ENTRY, table.findEntry("absent"));
    }

    @Test
    void replacesAHintAndIgnoresOneThatDoesNotFit() {
        addHint("payments", 1, 2);
        addHint("payments", 3, 4);
        addHint("payments", 5, 0);
        addHint("payments", -1, 6);

        assertEquals(3, QueueShardTable.getFirstShard(table.findEntry("payments")));
        assertEquals(4, QueueShardTable.getPartitionCount(table.findEntry("payments")));
    }

    private void addHint(String queue, int firstShard, int partitionCount) {
        table.addHint(QueueShards.newBuilder()
                .setQueue(queue)
                .setFirstShard(firstShard)
                .setPartitionCount(partitionCount)
                .build());
    }
}
