package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.core.environment.BrokerOptions;
import io.fenceq.core.format.RowKeys;
import io.fenceq.protocol.v1.Backlog;
import io.fenceq.store.MutationReader;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.WriteOperation;
import java.util.ArrayList;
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

    @Test
    void writesNoIndexRowForTheTasksOfAShardWithFewPartitions() {
        SingleBroker broker = createBrokerWithQueues(BrokerOptions.getDefaults());
        broker.discardRecordedOperations();

        runOneTaskPerQueue(broker);
        broker.advanceMillis(2_000);

        assertEquals(0, countIndexMutations(broker));
        assertTotals(broker);
        broker.restart();
        assertTotals(broker);
    }

    @Test
    void deletesTheIndexRowsOfPartitionsThatLeaveMemory() {
        BrokerOptions defaults = BrokerOptions.getDefaults();
        SingleBroker broker =
                createBrokerWithQueues(defaults.scaleLimits(QUEUE_COUNT / 2.0 / defaults.getMaxPartitions()));
        broker.discardRecordedOperations();

        runOneTaskPerQueue(broker);
        broker.advanceMillis(2_000);

        assertTrue(countIndexMutations(broker) >= QUEUE_COUNT);
        assertTotals(broker);
        broker.restart();
        assertTotals(broker);
    }

    private static void assertTotals(SingleBroker broker) {
        List<Backlog> backlogs = new ArrayList<>();
        broker.getCore().surveyBacklog(backlogs::add);
        broker.advanceMillis(2_000);
        assertEquals(QUEUE_COUNT, backlogs.get(0).getPartitionCount());
        assertEquals(QUEUE_COUNT, backlogs.get(0).getCounts().getCompleted());
    }

    private static int countIndexMutations(SingleBroker broker) {
        int count = 0;
        for (WriteOperation write : broker.takeSnapshot()) {
            if (!(write instanceof WriteOperation.Commit commit)) continue;
            for (MutationReader reader = commit.mutations().createReader(); reader.readNext(); ) {
                if (commit.mutations().getArray()[reader.getKeyOffset()] == RowKeys.FORMAT) count++;
            }
        }
        return count;
    }

    private static SingleBroker createBrokerWithQueues(BrokerOptions options) {
        var broker = new SingleBroker(options);
        for (int index = 0; index < QUEUE_COUNT; index++)
            broker.call("create_queue {queue: 'queue-%d' ordering_group: 'group-%d'}".formatted(index, index));
        broker.advanceMillis(2_000);
        return broker;
    }

    private static void runOneTaskPerQueue(SingleBroker broker) {
        for (int index = 0; index < QUEUE_COUNT; index++) {
            broker.enqueueTasks("queue-" + index, "account", "charge");
            assertEquals(List.of("charge"), broker.drainTasks());
        }
    }

    /** Creates the queues, and counts the reads of their partitions' rows while each runs one task. */
    private static long countPartitionReads(BrokerOptions options) {
        SingleBroker broker = createBrokerWithQueues(options);
        broker.takeReads();
        runOneTaskPerQueue(broker);
        return broker.takeReads().stream()
                .filter(read -> read instanceof ReadOperation.Get get
                        && get.keys().stream().anyMatch(key -> key[0] == RowKeys.PARTITION))
                .count();
    }
}
