package io.fenceq.simulation;

import static io.fenceq.simulation.runtime.Scheduler.MILLI;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.client.WorkerOptions;
import io.fenceq.core.proto.GatewayFrame;
import io.fenceq.core.proto.OwnerFrame;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.Request;
import io.fenceq.simulation.cluster.SimulatedBroker;
import io.fenceq.simulation.runtime.Network;
import io.fenceq.simulation.runtime.Node;
import io.fenceq.store.Member;
import io.fenceq.store.Store;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ManyBrokersScenarioTest {
    private static final int BROKER_COUNT = 24;

    private final Scenario scenario = new Scenario(BROKER_COUNT, BROKER_COUNT);
    private final List<String> handledTaskKeys = new ArrayList<>();

    @Test
    void sendsFewerPacketsPerTaskThanTwoPerGatewayOnASlowNetwork() {
        startWorkers(CompletableFuture.completedFuture(true));
        Network network = scenario.cluster.getNetwork();
        network.setMaxLatencyNanos(8 * MILLI);
        int taskCount = 200;
        long firstPacketCount = network.getPacketCount();
        for (int index = 0; index < taskCount; index++) scenario.enqueueTask("key" + index, "task" + index);
        scenario.runUntil(scenario.cluster.getState()::isDrained);

        long packetsPerTask = (network.getPacketCount() - firstPacketCount) / taskCount;
        assertTrue(packetsPerTask < 2 * BROKER_COUNT, "packetsPerTask=" + packetsPerTask);
    }

    @Test
    void findsTheLastFreeSlot() {
        startWorkers(new CompletableFuture<>());
        for (int index = 0; index < BROKER_COUNT; index++) {
            scenario.enqueueTask("key" + index, "task" + index);
            scenario.scheduler.runFor(100 * MILLI);
            assertEquals(index + 1, handledTaskKeys.size());
        }
    }

    @Test
    void givesANewBrokerNoShardUntilTheGatewaysHaveConnected() {
        startWorkers(new CompletableFuture<>());
        scenario.cluster.startBroker("new");
        var core = scenario.cluster.getBroker("new").getCore();
        scenario.runUntil(() -> core.getStatus().members().size() == BROKER_COUNT + 1);
        scenario.scheduler.runFor(100 * MILLI);
        assertFalse(core.isReady());
        assertEquals(0, core.getStatus().assignedShardCount());
        scenario.runUntil(core::isReady);
    }

    @Test
    void findsTheNewShardOfAQueueThatIsCreatedAgain() {
        recreateQueue();
        startWorkers(CompletableFuture.completedFuture(true));
        scenario.scheduler.runFor(200 * MILLI);
        for (int index = 0; index < 3; index++) {
            recreateQueue();
            scenario.enqueueTask("key", "task" + index);
            scenario.scheduler.runFor(200 * MILLI);
            assertEquals(index + 1, handledTaskKeys.size());
        }
    }

    @Test
    void subscribesAPoolOfOneQueueOnlyAtItsOwner() {
        recreateQueue();
        Request.Builder request = Request.newBuilder();
        request.getCreateQueueBuilder()
                .setQueue("other")
                .setOrderingGroup("other")
                .setPartitionCount(1);
        assertTrue(scenario.call(scenario.getOwner(), request).hasCreateQueue());
        startWorkers(CompletableFuture.completedFuture(true));
        scenario.scheduler.runFor(200 * MILLI);

        request = Request.newBuilder();
        request.getLeaseTasksBuilder().addQueues("other");
        Network network = scenario.cluster.getNetwork();
        long firstPacketCount = network.getPacketCount();
        Set<String> subscribedOwners = new HashSet<>();
        network.setFrameObserver((from, to, frame) -> {
            if (frame instanceof GatewayFrame gatewayFrame
                    && gatewayFrame.getSubscriptionsList().stream()
                            .anyMatch(pool -> pool.getSelectorsList().contains("other"))) subscribedOwners.add(to);
        });
        for (SimulatedBroker broker : scenario.cluster.getBrokers()) {
            var unused = scenario.submit(broker, request);
        }
        scenario.scheduler.runFor(200 * MILLI);
        assertEquals(1, subscribedOwners.size(), subscribedOwners::toString);
        long packetsPerPool = (network.getPacketCount() - firstPacketCount) / BROKER_COUNT;
        assertTrue(packetsPerPool < BROKER_COUNT, "packetsPerPool=" + packetsPerPool);
    }

    @Test
    void longPollSendsFewerPacketsThanOnePerOwner() {
        int taskCount = 50;
        for (int index = 0; index <= taskCount; index++) scenario.enqueueTask("key" + index, "task" + index);
        assertEquals(1, leaseTasks(1, 1_000).size());

        Network network = scenario.cluster.getNetwork();
        long firstPacketCount = network.getPacketCount();
        for (int index = 0; index < taskCount; index++)
            assertEquals(1, leaseTasks(1, 1_000).size());
        long packetsPerPoll = (network.getPacketCount() - firstPacketCount) / taskCount;
        assertTrue(packetsPerPoll < BROKER_COUNT, "packetsPerPoll=" + packetsPerPoll);
    }

    @Test
    void longPollFindsAReadyTaskEvenIfItsWaitIsShorterThanARoundTrip() {
        scenario.cluster.getNetwork().setMaxLatencyNanos(8 * MILLI);
        for (int index = 0; index < 10; index++) {
            scenario.enqueueTask("key" + index, "task" + index);
            assertEquals(1, leaseTasks(1, 1).size());
        }
    }

    @Test
    void onlyAPollWithoutAWaitHoldsItsTasksWhileItVisitsFurtherOwners() {
        for (int index = 0; index < 100; index++) scenario.enqueueTask("key" + index, "task" + index);
        assertEquals(1, countOwners(leaseTasks(100, 1_000)));
        assertTrue(countOwners(leaseTasks(100, 0)) > 1);
    }

    @Test
    void keepsAHealthyBrokerWhileTheStoreHasNotYetExpiredPausedOnesOfALargeCluster() {
        Node idleNode = new Node(scenario.scheduler, "idle");
        sendIdleHeartbeats(idleNode, scenario.store.connect(idleNode));
        scenario.scheduler.runFor(2_000 * MILLI);
        SimulatedBroker gateway = scenario.getOwner();
        scenario.cluster.getBrokers().stream()
                .filter(broker -> broker != gateway)
                .limit(6)
                .forEach(broker -> broker.getNode().pause());

        for (int index = 0; index < 100; index++) {
            var unused = scenario.submit(gateway, Scenario.createEnqueue("key" + index, "task" + index));
        }

        assertFalse(scenario.scheduler.runUntil(() -> !gateway.getCore().isReady(), 8_000 * MILLI));
    }

    @Test
    void answersNoCreditRequestForAPoolThatHasJustExpired() {
        recreateQueue();
        for (SimulatedBroker broker : scenario.cluster.getBrokers()) {
            var unused = scenario.submit(broker, Scenario.createPoll());
        }
        SimulatedBroker gateway = scenario.getOwner();
        scenario.startWorker(
                "worker",
                gateway,
                WorkerOptions.getDefaults().withConcurrency(3),
                task -> CompletableFuture.completedFuture(handledTaskKeys.add(task.taskKey())));
        scenario.scheduler.runFor(9_500 * MILLI);
        // The pool expires in the iteration that receives the request.
        Set<String> askedNames = new HashSet<>();
        scenario.cluster.getNetwork().setFrameObserver((from, to, frame) -> {
            if (frame instanceof OwnerFrame ownerFrame
                    && ownerFrame.getCreditRequestsCount() > 0
                    && askedNames.add(to)) {
                scenario.cluster.getBroker(to).getNode().advanceMonotonicClock(1_000 * MILLI);
            }
        });

        for (int index = 0; index < 20; index++) {
            var unused = scenario.submit(gateway, Scenario.createEnqueue("key" + index, "task" + index));
        }

        scenario.runUntil(() -> handledTaskKeys.size() == 20);
        scenario.scheduler.runFor(100 * MILLI);
        assertTrue(askedNames.size() > 1, askedNames::toString);
    }

    /** Keeps over a thousand members without shards in the view, which triples the time until a silent one expires. */
    private static void sendIdleHeartbeats(Node node, Store store) {
        for (int index = 0; index < 1_024; index++)
            store.sendHeartbeat(new Member("idle-" + index, index, "", "", true), view -> {});
        node.schedule(3_000 * MILLI, () -> sendIdleHeartbeats(node, store));
    }

    private List<LeasedTask> leaseTasks(int maxTasks, long waitMillis) {
        Request.Builder poll = Scenario.createPoll();
        poll.getLeaseTasksBuilder().setMaxTasks(maxTasks).setWaitMillis(waitMillis);
        return scenario.call(scenario.getOwner(), poll).getLeaseTasks().getTasksList();
    }

    private long countOwners(List<LeasedTask> tasks) {
        Request.Builder request = Request.newBuilder();
        request.getGetQueueBuilder().setQueue(Scenario.QUEUE);
        var queue = scenario.call(scenario.getOwner(), request).getGetQueue();
        return tasks.stream()
                .map(task -> queue.getPartitions(task.getPartition()).getOwner())
                .distinct()
                .count();
    }

    /** Gives the queue one partition, in the next shard. */
    private void recreateQueue() {
        Request.Builder request = Request.newBuilder();
        request.getDeleteQueueBuilder().setQueue(Scenario.QUEUE);
        assertTrue(scenario.call(scenario.getOwner(), request).hasDeleteQueue());
        scenario.createQueue(scenario.getOwner(), 1);
    }

    private void startWorkers(CompletableFuture<Boolean> handlerResult) {
        for (SimulatedBroker broker : scenario.cluster.getBrokers()) {
            scenario.startWorker("worker-of-" + broker.getNode().getName(), broker, task -> {
                handledTaskKeys.add(task.taskKey());
                return handlerResult;
            });
        }
    }
}
