package io.fenceq.simulation;

import static io.fenceq.simulation.runtime.Scheduler.MILLI;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.core.access.Action;
import io.fenceq.core.access.Principal;
import io.fenceq.protocol.Link;
import io.fenceq.protocol.LinkListener;
import io.fenceq.protocol.v1.BrokerIdentity;
import io.fenceq.protocol.v1.ClientFrame;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.ServerFrame;
import io.fenceq.simulation.cluster.SimulatedBroker;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RouteHintScenarioTest {
    @Test
    void keepsTheWorkersOfAnAbsentBrokerAndReturnsThemGradually() {
        var settings = new LocalityProbe.Settings();
        settings.producerCount = 0;
        var probe = new LocalityProbe(settings);
        List<List<String>> hints = subscribeWorkers(probe, 100, /* slotCount= */ 1, "absent");
        assertEquals(Collections.nCopies(100, List.of("broker-0")), hints);
        hints.clear();

        probe.cluster.startBroker("absent");
        probe.scheduler.runFor(1_500 * MILLI);
        assertTrue(!hints.isEmpty() && hints.size() <= 60, hints::toString);
        probe.scheduler.runFor(3_000 * MILLI);
        assertEquals(Collections.nCopies(100, List.of()), hints);
    }

    @Test
    void keepsTheWorkersOfALargePoolOnOneStream() {
        var settings = new LocalityProbe.Settings();
        settings.producerCount = 0;

        List<List<String>> smallPoolHints =
                subscribeWorkers(new LocalityProbe(settings), 10, /* slotCount= */ 1_000, "broker-0");
        List<List<String>> largePoolHints =
                subscribeWorkers(new LocalityProbe(settings), 400, /* slotCount= */ 1_000, "broker-0");

        assertEquals(
                Collections.nCopies(10, settings.brokerCount),
                smallPoolHints.stream().map(List::size).toList());
        assertEquals(Collections.nCopies(400, List.of()), largePoolHints);
    }

    @Test
    void spreadsAReturningWorkerOnlyOnceTheRestOfItsPoolCouldHaveArrived() {
        var settings = new LocalityProbe.Settings();
        settings.producerCount = 0;
        var probe = new LocalityProbe(settings);

        List<List<String>> hints = subscribeWorkers(probe, 1, /* slotCount= */ 64, "broker-0", /* isResumed= */ true);
        probe.scheduler.runFor(9_000 * MILLI);
        assertEquals(List.of(), hints);
        probe.scheduler.runFor(1_000 * MILLI);
        assertEquals(
                List.of(settings.brokerCount), hints.stream().map(List::size).toList());
    }

    @Test
    void readsAheadFromTheMissedNamespaceAndWrapsAround() {
        var settings = new LocalityProbe.Settings();
        settings.queueCount = 900;
        settings.partitionCount = 1;
        settings.poolCount = 3;
        settings.producerCount = 0;
        var probe = new LocalityProbe(settings);
        SimulatedBroker broker = probe.cluster.getBrokers().get(0);
        List<String> hintedQueues = new ArrayList<>();
        LinkListener<ClientFrame> stream = openProducerStream(broker, Principal.ANONYMOUS, hintedQueues);

        // Each read of a page needs misses, so the producer goes on to the namespaces that follow in the scan.
        for (int poolIndex : List.of(1, 2, 0)) {
            for (int index = 299; index >= 240; index--)
                enqueueTask(probe, broker, stream, "pool-" + poolIndex + ".queue-" + (3 * index + poolIndex));
            if (poolIndex == 1) assertTrue(hintedQueues.stream().noneMatch(queue -> queue.startsWith("pool-0.")));
        }

        assertEquals(900, Set.copyOf(hintedQueues).size());
    }

    @Test
    void sendsRoutesOfUnusedQueuesOnlyWithinProducersReach() {
        var settings = new LocalityProbe.Settings();
        settings.queueCount = 400;
        settings.partitionCount = 1;
        settings.poolCount = 2;
        settings.producerCount = 0;
        var probe = new LocalityProbe(settings);
        SimulatedBroker broker = probe.cluster.getBrokers().get(0);
        Set<String> hintedQueues = new HashSet<>();
        var principal = new Principal("producer", "ID", Set.of(Action.PRODUCE), List.of("pool-1.*"));
        LinkListener<ClientFrame> stream = openProducerStream(broker, principal, hintedQueues);
        List<String> ownQueues = IntStream.range(0, 200)
                .mapToObj(index -> "pool-1.queue-" + (2 * index + 1))
                .toList();
        for (String queue : ownQueues.subList(0, 100)) enqueueTask(probe, broker, stream, queue);

        assertEquals(Set.copyOf(ownQueues), hintedQueues);
    }

    /** Returns the broker names of each hint that the workers get from broker-0, now and later. */
    private static List<List<String>> subscribeWorkers(
            LocalityProbe probe, int workerCount, int slotCount, String preferredBroker) {
        return subscribeWorkers(probe, workerCount, slotCount, preferredBroker, /* isResumed= */ false);
    }

    private static List<List<String>> subscribeWorkers(
            LocalityProbe probe, int workerCount, int slotCount, String preferredBroker, boolean isResumed) {
        SimulatedBroker broker = probe.cluster.getBroker("broker-0");
        List<List<String>> hints = new ArrayList<>();
        for (int sessionId = 1; sessionId <= workerCount; sessionId++) {
            LinkListener<ClientFrame> stream = broker.drawGateway().acceptClient(Principal.ANONYMOUS, new Link<>() {
                @Override
                public void send(ServerFrame frame) {
                    if (frame.hasWorkerHint())
                        hints.add(frame.getWorkerHint().getBrokersList().stream()
                                .map(BrokerIdentity::getName)
                                .toList());
                }

                @Override
                public void close() {}
            });
            ClientFrame.Builder frame = ClientFrame.newBuilder();
            frame.getSubscriptionBuilder()
                    .setSessionId(sessionId)
                    .setResumed(isResumed)
                    .setWorkerId("worker")
                    .addQueues("unused.*")
                    .getRoutingBuilder()
                    .setSlotCount(slotCount)
                    .setPreferredBroker(preferredBroker);
            broker.getNode().run(() -> stream.onFrame(frame.build()));
        }
        probe.scheduler.runFor(500 * MILLI);
        return hints;
    }

    private static LinkListener<ClientFrame> openProducerStream(
            SimulatedBroker broker, Principal principal, Collection<String> hintedQueues) {
        return broker.drawGateway().acceptClient(principal, new Link<>() {
            @Override
            public void send(ServerFrame frame) {
                frame.getQueueShardsList().forEach(shards -> hintedQueues.add(shards.getQueue()));
            }

            @Override
            public void close() {}
        });
    }

    private static void enqueueTask(
            LocalityProbe probe, SimulatedBroker broker, LinkListener<ClientFrame> stream, String queue) {
        Request.Builder request = Scenario.createEnqueue("account", queue);
        request.getEnqueueTaskBuilder().setQueue(queue);
        var unusedCheck = probe.cluster.getCheckers().observeRequest("producer", request.build());
        ClientFrame frame = ClientFrame.newBuilder()
                .setRequestsRouteHints(true)
                .addRequests(request)
                .build();
        broker.getNode().run(() -> stream.onFrame(frame));
        probe.scheduler.runFor(200 * MILLI);
    }
}
