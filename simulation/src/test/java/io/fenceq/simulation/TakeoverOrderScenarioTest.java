package io.fenceq.simulation;

import static io.fenceq.simulation.runtime.Scheduler.MILLI;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.core.environment.BrokerOptions;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.simulation.cluster.SimulatedBroker;
import io.fenceq.simulation.cluster.SimulatedCluster;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The store takes 2 ms for each read request, one at a time, so a takeover of many shards is bound by its reads. */
class TakeoverOrderScenarioTest {
    private static final int SHARD_COUNT = 512;

    private long storeBusyUntilNanos;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void servesTheShardForWhichARequestWaitsBeforeMostOthersAreLoaded(int seed) {
        var scenario =
                new Scenario(seed, new SimulatedCluster.Topology(2, SHARD_COUNT, 1, BrokerOptions.getDefaults()));
        SimulatedBroker survivor = scenario.getOtherBroker();
        String orderingKey = findKeyOfOtherBroker(scenario, survivor);
        int shardCount = survivor.getCore().getStatus().ownedShardCount();
        scenario.store.setReadResultInterceptor((nodeName, operations, delivery) -> {
            long nowNanos = scenario.scheduler.getTimeNanos();
            storeBusyUntilNanos = Math.max(storeBusyUntilNanos, nowNanos) + 2 * MILLI;
            scenario.scheduler.schedule(storeBusyUntilNanos - nowNanos, delivery);
            return true;
        });

        scenario.getOwner().getNode().kill();
        CompletableFuture<Response> response = scenario.submit(survivor, Scenario.createEnqueue(orderingKey, "late"));

        assertTrue(scenario.await(response).hasEnqueueTask());
        int openedCount = survivor.getCore().getStatus().ownedShardCount() - shardCount;
        assertTrue(openedCount < (SHARD_COUNT - shardCount) / 2, "openedCount=" + openedCount);
        scenario.runUntil(() -> survivor.getCore().getStatus().ownedShardCount() == SHARD_COUNT);
    }

    /** The key's partition is near the middle, and {@code broker} does not own it. */
    private static String findKeyOfOtherBroker(Scenario scenario, SimulatedBroker broker) {
        String[] keysByPartition = new String[SHARD_COUNT];
        for (int index = 0; index < SHARD_COUNT; index++)
            keysByPartition[scenario.enqueueTask("key" + index, "task" + index).getPartition()] = "key" + index;
        var query = Request.newBuilder();
        query.getGetQueueBuilder().setQueue(Scenario.QUEUE);
        var queue = scenario.callSuccessfully(query).getGetQueue();
        for (int partition = SHARD_COUNT / 2; ; partition--) {
            if (keysByPartition[partition] != null
                    && !queue.getPartitions(partition)
                            .getOwner()
                            .equals(broker.getNode().getName())) return keysByPartition[partition];
        }
    }
}
