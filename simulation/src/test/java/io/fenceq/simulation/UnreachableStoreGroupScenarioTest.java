package io.fenceq.simulation;

import static io.fenceq.simulation.runtime.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.core.BrokerCore;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Even shards are in store group 0, which also holds the membership and the catalog, and odd shards in group 1. */
class UnreachableStoreGroupScenarioTest {
    private static final int SHARD_COUNT = 12;

    private final Scenario scenario = new Scenario(5, SHARD_COUNT, 2);

    @Test
    void movesTheShardsOfAGroupThatTheirOwnerCannotReachAndReturnsThem() {
        scenario.scheduler.runFor(6 * SECOND);
        List<String> ownerNames = listOwnerNames();
        scenario.store.setWriteInterceptor((nodeName, operations, delivery) ->
                nodeName.equals(ownerNames.get(1)) && operations.get(0).shard() % 2 == 1);

        assertQueuesWork("during");
        scenario.scheduler.runFor(20 * SECOND);
        assertQueuesWork("later");
        for (int shard = 0; shard < SHARD_COUNT; shard += 2) {
            assertEquals(ownerNames.get(shard), listOwnerNames().get(shard));
        }

        scenario.store.setWriteInterceptor((nodeName, operations, delivery) -> false);
        scenario.runUntil(() -> listOwnerNames().equals(ownerNames));
    }

    @Test
    void movesTheShardsOfAGroupToTheOnlyBrokerThatReachesIt() {
        scenario.store.setWriteInterceptor((nodeName, operations, delivery) ->
                !nodeName.equals("broker-0") && operations.get(0).shard() % 2 == 1);
        for (int index = 0; index < 100; index++) {
            var unused = scenario.submit(scenario.getOwner(), Scenario.createEnqueue("key" + index, "task" + index));
        }
        scenario.scheduler.runFor(15 * SECOND);

        assertQueuesWork("during");
    }

    @Test
    void restoresThePlacementAfterAGroupWasUnavailableToAll() {
        scenario.scheduler.runFor(6 * SECOND);
        List<String> ownerNames = listOwnerNames();
        scenario.store.setGroupAvailable(1, false);
        scenario.scheduler.runFor(30 * SECOND);

        scenario.store.setGroupAvailable(1, true);
        scenario.scheduler.runFor(2 * SECOND);

        assertTrue(scenario.cluster.isSettled());
        assertEquals(ownerNames, listOwnerNames());
        assertQueuesWork("after");
    }

    @Test
    void keepsANewBrokerInStandbyUntilItHasReachedAllGroups() {
        BrokerCore core = startBrokerWhileAGroupIsUnavailable();
        scenario.scheduler.runFor(8 * SECOND);
        assertEquals(0, core.getStatus().assignedShardCount());
        assertFalse(core.isReady());

        scenario.store.setGroupAvailable(1, true);
        assertTrue(scenario.scheduler.runUntil(core::isReady, SECOND));
    }

    @Test
    void endsTheStandbyAlthoughAGroupStaysUnavailable() {
        assertTrue(scenario.scheduler.runUntil(startBrokerWhileAGroupIsUnavailable()::isReady, 11 * SECOND));
    }

    private BrokerCore startBrokerWhileAGroupIsUnavailable() {
        scenario.store.setGroupAvailable(1, false);
        scenario.cluster.startBroker("new");
        return scenario.cluster.getBroker("new").getCore();
    }

    /** Creates a queue in each shard, and enqueues into it. A creation is tried twice. */
    private void assertQueuesWork(String prefix) {
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            Request.Builder creation = Request.newBuilder();
            creation.getCreateQueueBuilder().setQueue(prefix + shard).setOrderingGroup(prefix + shard);
            Response response = scenario.call(scenario.getOwner(), creation);
            if (response.hasProblem()) response = scenario.call(scenario.getOwner(), creation);
            assertTrue(response.hasCreateQueue(), response::toString);
            Request.Builder enqueue = Scenario.createEnqueue("key", prefix + shard);
            enqueue.getEnqueueTaskBuilder().setQueue(prefix + shard);
            assertTrue(scenario.call(scenario.getOwner(), enqueue).hasEnqueueTask());
        }
    }

    private List<String> listOwnerNames() {
        return IntStream.range(0, SHARD_COUNT)
                .mapToObj(shard -> scenario.store.getState().getLease(shard).ownerName())
                .toList();
    }
}
