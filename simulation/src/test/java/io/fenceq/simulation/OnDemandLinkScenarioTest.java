package io.fenceq.simulation;

import static io.fenceq.simulation.runtime.Scheduler.MILLI;
import static io.fenceq.simulation.runtime.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.client.WorkerOptions;
import io.fenceq.core.proto.GatewayFrame;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.simulation.cluster.SimulatedBroker;
import io.fenceq.simulation.runtime.Network;
import io.fenceq.store.ReadOperation;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A cluster that is too large for a full mesh, in which the catalog tells a pool with a prefix where to subscribe. */
class OnDemandLinkScenarioTest {
    private static final int BROKER_COUNT = 24;

    private final Scenario scenario = new Scenario(BROKER_COUNT, BROKER_COUNT);
    private final Network network = scenario.cluster.getNetwork();
    private final SimulatedBroker gateway = scenario.getOtherBroker();
    private final List<String> handledQueues = new ArrayList<>();

    /** The n-th queue after that of the scenario lies in shard n, so none of the prefix lies in the catalog's. */
    OnDemandLinkScenarioTest() {
        scenario.createQueueWithTasks("other.0", 0);
    }

    @Test
    void subscribesAPrefixOnlyAtTheOwnersOfItsQueuesAndOfTheCatalog() {
        scenario.createQueueWithTasks("eu.1", 0);
        scenario.createQueueWithTasks("other.2", 0);
        scenario.createQueueWithTasks("eu.cards.3", 0);
        Set<String> subscribedBrokers = new HashSet<>(Set.of(gateway.getNode().getName()));
        network.setFrameObserver((from, to, frame) -> {
            if (frame instanceof GatewayFrame gatewayFrame && gatewayFrame.getSubscriptionsCount() > 0)
                subscribedBrokers.add(to);
        });

        assertEquals(0, countTasks(scenario.call(gateway, createPoll("eu.*"))));
        scenario.scheduler.runFor(2 * SECOND);

        assertEquals(
                new HashSet<>(List.of(gateway.getNode().getName(), getOwnerName(0), getOwnerName(1), getOwnerName(3))),
                subscribedBrokers);
    }

    @Test
    void servesQueuesThatAreCreatedInFurtherShards() {
        startWorker();
        for (int shard = 1; shard < BROKER_COUNT; shard++) assertNewQueueIsServed("eu." + shard);
    }

    @Test
    void servesAQueueThatTheNextOwnerOfTheCatalogCreates() {
        startWorker();
        assertNewQueueIsServed("eu.1");
        scenario.crashOwner();
        for (int shard = 2; shard < 6; shard++) assertNewQueueIsServed("eu." + shard);
    }

    @Test
    void subscribesAgainAfterItsLinksHaveBroken() {
        scenario.createQueueWithTasks("eu.1", 0);
        startWorker();
        for (int index = 0; index < 1_000; index++) network.resetRandomConnection();
        scenario.createQueueWithTasks("eu.2", 1);
        scenario.enqueueToQueue("eu.1", 1);

        assertTrue(scenario.scheduler.runUntil(() -> handledQueues.size() == 2, 2 * SECOND), handledQueues::toString);
    }

    @Test
    void pollFindsTheTaskOfANewQueueWhoseShardItsPoolHasNotBeenSent() {
        for (int shard = 1; shard < 6; shard++) {
            // Each call goes to a gateway that the seed selects.
            for (int index = 0; index < 10; index++)
                assertEquals(0, countTasks(scenario.call(gateway, createPoll("eu.*"))));
            network.block(getOwnerName(0), gateway.getNode().getName());
            scenario.createQueueWithTasks("eu." + shard, 1);
            var poll = scenario.submit(gateway, createPoll("eu.*"));
            scenario.scheduler.runFor(100 * MILLI);
            network.unblock(getOwnerName(0), gateway.getNode().getName());

            assertEquals(1, countTasks(scenario.await(poll)), "shard=" + shard);
        }
    }

    @Test
    void pollOfAPrefixAndANameFindsTheTasksOfBoth() {
        scenario.createQueueWithTasks("eu.1", 1);
        scenario.createQueueWithTasks("us.2", 1);
        Request.Builder poll = createPoll("eu.*");
        poll.getLeaseTasksBuilder().addQueues("us.2");

        assertEquals(1, countTasks(scenario.call(gateway, poll)));
        assertEquals(1, countTasks(scenario.call(gateway, poll)));
    }

    @Test
    void pollSearchesAllOwnersWhileTheCatalogCannotBeRead() {
        scenario.createQueueWithTasks("eu.1", 1);
        scenario.store.setReadResultInterceptor((nodeName, operations, delivery) ->
                operations.stream().map(ReadOperation::shard).anyMatch(shard -> shard == 0));

        var poll = scenario.submit(gateway, createPoll("eu.*"));

        assertFalse(scenario.scheduler.runUntil(poll::isDone, 400 * MILLI));
        assertEquals(1, countTasks(scenario.await(poll)));
    }

    @Test
    void closesUnusedLinksAndReopensThemWithoutExcludingABroker() {
        for (int index = 0; index < 100; index++)
            assertTrue(scenario.call(gateway, Scenario.createEnqueue("key" + index, "task" + index))
                    .hasEnqueueTask());
        scenario.scheduler.runFor(50 * SECOND);
        assertTrue(countLinks() > BROKER_COUNT / 2, "linkCount=" + countLinks());

        long viewVersion = scenario.store.getViewVersion();
        scenario.scheduler.runFor(20 * SECOND);

        assertEquals(0, countLinks());
        assertEquals(viewVersion, scenario.store.getViewVersion());
        assertEquals(100, scenario.drainTaskKeys().size());
    }

    @Test
    void onlyWitnessesConnectToAJoiningBroker() {
        Set<String> connectedBrokers = new HashSet<>();
        for (int index = BROKER_COUNT; index < 100; index++) scenario.cluster.startBroker("broker-" + index);
        scenario.scheduler.runFor(10 * SECOND);
        network.setFrameObserver((from, to, frame) -> {
            if (to.equals("new")) connectedBrokers.add(from);
        });

        scenario.cluster.startBroker("new");
        scenario.runUntil(scenario.cluster.getBroker("new").getCore()::isReady);

        assertTrue(connectedBrokers.size() >= 4 && connectedBrokers.size() <= 25, connectedBrokers::toString);
    }

    private void assertNewQueueIsServed(String queue) {
        scenario.createQueueWithTasks(queue, 1);
        assertTrue(scenario.scheduler.runUntil(() -> handledQueues.contains(queue), 100 * MILLI), queue);
    }

    private void startWorker() {
        scenario.startWorker(
                "worker",
                gateway,
                "eu.*",
                WorkerOptions.getDefaults().withConcurrency(1),
                task -> CompletableFuture.completedFuture(handledQueues.add(task.queue())));
    }

    private long countLinks() {
        return network.countConnections(name -> name.startsWith("broker-"));
    }

    private String getOwnerName(int shard) {
        return scenario.store.getState().getLease(shard).ownerName();
    }

    private static int countTasks(Response response) {
        assertTrue(response.hasLeaseTasks(), response::toString);
        return response.getLeaseTasks().getTasksCount();
    }

    private static Request.Builder createPoll(String selector) {
        Request.Builder poll = Request.newBuilder();
        poll.getLeaseTasksBuilder().addQueues(selector).setLeaseMillis(3_600_000);
        return poll;
    }
}
