package io.fenceq.simulation;

import static io.fenceq.simulation.runtime.Scheduler.MILLI;
import static io.fenceq.simulation.runtime.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.client.Task;
import io.fenceq.core.common.PeerFrames;
import io.fenceq.core.environment.BrokerOptions;
import io.fenceq.core.proto.GatewayFrame;
import io.fenceq.core.proto.ShardRequest;
import io.fenceq.protocol.v1.ClientFrame;
import io.fenceq.protocol.v1.Request;
import io.fenceq.simulation.cluster.SimulatedCluster;
import io.fenceq.simulation.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** The longest wait of a task when brokers or the store fail under load. The clock is virtual, so it counts no CPU time. */
class FailoverScenarioTest {
    private final Scheduler scheduler = new Scheduler(42, null);
    private final SimulatedCluster cluster =
            new SimulatedCluster(scheduler, new SimulatedCluster.Topology(3, 12, 1, BrokerOptions.getDefaults()));
    private long longestWaitNanos;
    private int repeatedAttemptCount;

    @Test
    void waitsForNoTimeoutWhenBrokerIsKilledAndRestarts() {
        SteadyLoad load = startLoad(createSettings());

        cluster.getBroker("broker-0").getNode().kill();
        scheduler.runFor(SECOND);
        cluster.startBroker("broker-0");
        scheduler.runFor(6 * SECOND);

        assertFinishesWithLongestWaitBelow(load, 100 * MILLI);
    }

    @Test
    void doesNotWaitForPausedBrokerWhenReconnecting() {
        SteadyLoad load = startLoad(createSettings());
        cluster.getBroker("broker-0").getNode().pause();
        scheduler.runFor(3 * SECOND);
        longestWaitNanos = 0;

        cluster.getBroker("broker-1").getNode().kill();
        scheduler.runFor(4 * SECOND);

        assertFinishesWithLongestWaitBelow(load, 850 * MILLI);
    }

    @Test
    void catchesUpAfterStoreOutageWithoutVisitingPartitionsOfSharedGroup() {
        SteadyLoad.Settings settings = createSettings();
        settings.isGroupShared = true;
        settings.areKeysShared = true;
        SteadyLoad load = startLoad(settings);
        List<Request> clientRequests = new ArrayList<>();
        List<ShardRequest> shardRequests = new ArrayList<>();
        cluster.getNetwork().setFrameObserver((from, to, frame) -> {
            if (frame instanceof ClientFrame clientFrame) clientRequests.addAll(clientFrame.getRequestsList());
            if (frame instanceof GatewayFrame gatewayFrame)
                shardRequests.addAll(PeerFrames.parseRequests(gatewayFrame));
        });

        cluster.getStore().setGroupAvailable(0, false);
        scheduler.runFor(2 * SECOND);
        cluster.getStore().setGroupAvailable(0, true);

        assertFinishesWithLongestWaitBelow(load, 3 * SECOND);
        assertTrue(clientRequests.stream().anyMatch(Request::hasGetQueue), "no producer looked up a group");
        assertEquals(
                0, shardRequests.stream().filter(ShardRequest::hasSyncPartition).count());
    }

    @Test
    void sendsWaitingProducerAFrameEvery200Millis() {
        SteadyLoad load = startLoad(createSettings());
        cluster.getStore().setGroupAvailable(0, false);
        scheduler.runFor(500 * MILLI);
        var frameCount = new AtomicInteger();
        cluster.getNetwork().setFrameObserver((from, to, frame) -> {
            if (from.equals("broker-0") && to.equals("producer-0")) frameCount.incrementAndGet();
        });

        scheduler.runFor(1_250 * MILLI);

        assertTrue(frameCount.get() >= 6, "frameCount=" + frameCount);
        cluster.getStore().setGroupAvailable(0, true);
        load.finish();
    }

    private static SteadyLoad.Settings createSettings() {
        var settings = new SteadyLoad.Settings();
        settings.queueCount = 12;
        settings.partitionCount = 3;
        settings.keyCountPerQueue = 8;
        settings.workerCount = 12;
        settings.slotCount = 4;
        settings.handlerNanos = 20 * MILLI;
        settings.ratePerSecond = 200;
        return settings;
    }

    private SteadyLoad startLoad(SteadyLoad.Settings settings) {
        assertTrue(scheduler.runUntil(cluster::isSettled, Scenario.TIMEOUT_NANOS));
        var load = new SteadyLoad(cluster, settings, (task, waitNanos, isSuccessor) -> recordHandOut(task, waitNanos));
        load.start();
        scheduler.runFor(SECOND);
        return load;
    }

    private void recordHandOut(Task task, long waitNanos) {
        longestWaitNanos = Math.max(longestWaitNanos, waitNanos);
        repeatedAttemptCount += task.attempt() - 1;
    }

    private void assertFinishesWithLongestWaitBelow(SteadyLoad load, long limitNanos) {
        load.finish();
        assertTrue(longestWaitNanos < limitNanos, "longestWaitNanos=" + longestWaitNanos);
        assertEquals(0, repeatedAttemptCount);
    }
}
