package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.core.environment.BrokerOptions;
import io.fenceq.core.format.RowKeys;
import io.fenceq.store.ReadOperation;
import java.util.List;
import org.junit.jupiter.api.Test;

/** More queues of one partition than a takeover loads. */
class PartitionCacheTest {
    private static final int QUEUE_COUNT = 1_500;

    @Test
    void readsNoPartitionAgainWhileAllFit() {
        assertEquals(0, countPartitionReads(BrokerOptions.getDefaults()));
    }

    @Test
    void readsThePartitionsBeyondTheLimit() {
        BrokerOptions defaults = BrokerOptions.getDefaults();
        BrokerOptions options = defaults.scaleLimits(QUEUE_COUNT / 2.0 / defaults.getMaxPartitions());

        assertTrue(countPartitionReads(options) >= QUEUE_COUNT / 2);
    }

    /** Creates the queues, and counts the reads of their partitions' rows while each runs one task. */
    private static long countPartitionReads(BrokerOptions options) {
        var broker = new SingleBroker(options);
        for (int index = 0; index < QUEUE_COUNT; index++)
            broker.call("create_queue {queue: 'queue-%d' ordering_group: 'group-%d'}".formatted(index, index));
        broker.advanceMillis(2_000);
        broker.takeReads();
        for (int index = 0; index < QUEUE_COUNT; index++) {
            broker.enqueueTasks("queue-" + index, "account", "charge");
            assertEquals(List.of("charge"), broker.drainTasks());
        }
        return broker.takeReads().stream()
                .filter(read -> read instanceof ReadOperation.Get get
                        && get.keys().stream().anyMatch(key -> key[0] == RowKeys.PARTITION))
                .count();
    }
}
