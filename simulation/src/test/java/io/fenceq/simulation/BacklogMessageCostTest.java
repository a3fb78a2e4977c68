package io.fenceq.simulation;

import static io.fenceq.simulation.runtime.Scheduler.MILLI;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.base.Splitter;
import io.fenceq.core.proto.GatewayFrame;
import io.fenceq.core.proto.OwnerFrame;
import io.fenceq.protocol.v1.Request;
import io.fenceq.simulation.cluster.SimulatedBroker;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** Frames between brokers while tasks wait for slots. Each broker has one worker and the same load at every size. */
class BacklogMessageCostTest {
    private static final long HANDLER_NANOS = 200 * MILLI;

    @Test
    void costOfABurstDoesNotGrowInProportionToTheBrokers() {
        double smallClusterCost = new BusyCluster(16).measureBurst();
        double largeClusterCost = new BusyCluster(64).measureBurst();

        assertLessThanDoubled(smallClusterCost, largeClusterCost);
    }

    @Test
    void costOfALastingBacklogDoesNotGrowInProportionToTheBrokers() {
        assertLessThanDoubled(
                new BusyCluster(40).measureLastingBacklog(), new BusyCluster(160).measureLastingBacklog());
    }

    /** A round trip of 2.5 s closes a link only if it is one of its gateway's few silent ones. There are about 4,000. */
    @Test
    void keepsLinksWhileAllAnswersAreLate() {
        int reconnectionCount = new BusyCluster(64).countReconnections(1_250 * MILLI);
        assertTrue(reconnectionCount < 64, "reconnectionCount=" + reconnectionCount);
    }

    /** Prints the figures of docs/scaling.md. 1,000 brokers need a heap of 16 GiB. */
    @Test
    @EnabledIfSystemProperty(named = "fenceq.brokerCounts", matches = ".+")
    @Timeout(value = 1, unit = TimeUnit.HOURS)
    void costStaysBoundedUpToTheGivenSizes() {
        for (String brokerCount : Splitter.on(',').split(System.getProperty("fenceq.brokerCounts"))) {
            var cluster = new BusyCluster(Integer.parseInt(brokerCount));
            double burstCost = cluster.measureBurst();
            double lastingCost = cluster.measureLastingBacklog();
            System.out.printf(
                    "brokers=%s burst=%.0f lasting=%.0f slotUtilization=%.2f%n",
                    brokerCount, burstCost, lastingCost, cluster.slotUtilization);
            assertTrue(Math.max(burstCost, lastingCost) < 100);
        }
    }

    /** One partition has all tasks, so its owner uses up its burst of announcements. */
    @Test
    void findsTheLastFreeSlotBeyondTheRateLimit() {
        int brokerCount = 80;
        var scenario = new Scenario(brokerCount, 1);
        Set<String> handledTaskKeys = new HashSet<>();
        for (SimulatedBroker broker : scenario.cluster.getBrokers()) {
            scenario.startWorker("worker-of-" + broker.getNode().getName(), broker, task -> {
                handledTaskKeys.add(task.taskKey());
                return handledTaskKeys.size() < brokerCount
                        ? new CompletableFuture<>()
                        : CompletableFuture.completedFuture(true);
            });
        }
        for (int index = 0; index < brokerCount + 10; index++) {
            String taskKey = "task" + index;
            scenario.enqueueTask(taskKey, taskKey);
            assertTrue(scenario.scheduler.runUntil(() -> handledTaskKeys.contains(taskKey), 3_000 * MILLI), taskKey);
        }
    }

    private static void assertLessThanDoubled(double smallClusterCost, double largeClusterCost) {

        assertTrue(
                largeClusterCost < 2 * smallClusterCost,
                "frames per task: " + smallClusterCost + ", and " + largeClusterCost + " with four times the brokers");
    }

    private static final class BusyCluster {
        private final Scenario scenario;
        private final List<SimulatedBroker> brokers;
        private int enqueuedCount;
        private int handledCount;
        private long frameCount;
        private double slotUtilization;
        private boolean replacesHandledTasks;

        BusyCluster(int brokerCount) {
            scenario = new Scenario(brokerCount, 2 * brokerCount);
            brokers = scenario.cluster.getBrokers();
            for (SimulatedBroker broker : brokers)
                scenario.startWorker("worker-of-" + broker.getNode().getName(), broker, task -> handleTask());
            scenario.cluster.getNetwork().setFrameObserver((from, to, frame) -> {
                if (frame instanceof OwnerFrame || frame instanceof GatewayFrame) frameCount++;
            });
        }

        double measureBurst() {
            enqueueTasks(4 * brokers.size());
            return measureFramesPerTask(enqueuedCount);
        }

        /** One task waits for every two that run. */
        double measureLastingBacklog() {
            replacesHandledTasks = true;
            enqueueTasks(3 * brokers.size() / 2);
            scenario.scheduler.runFor(10 * HANDLER_NANOS);
            double framesPerTask = measureFramesPerTask(3 * brokers.size());
            assertTrue(slotUtilization > 0.9, "slotUtilization=" + slotUtilization);
            replacesHandledTasks = false;
            scenario.runUntil(() -> handledCount == enqueuedCount);
            return framesPerTask;
        }

        int countReconnections(long delayNanos) {
            var connectionCount = new AtomicInteger();
            scenario.scheduler.runFor(1_000 * MILLI);
            Request.Builder poll = Scenario.createPoll();
            // A poll probes every owner.
            for (SimulatedBroker broker : brokers)
                assertTrue(scenario.call(broker, poll).hasLeaseTasks());
            scenario.cluster.getNetwork().setFrameObserver((from, to, frame) -> {
                if (frame instanceof GatewayFrame first
                        && first.hasGatewayId()
                        && first.getInterruptedSessionIdsCount() > 0) connectionCount.incrementAndGet();
            });
            scenario.cluster.getNetwork().setConnectionDelayNanos(delayNanos);
            for (SimulatedBroker broker : brokers) {
                var unused = scenario.submit(broker, poll);
            }
            scenario.scheduler.runFor(4 * delayNanos);
            return connectionCount.get();
        }

        private double measureFramesPerTask(int taskCount) {
            frameCount = 0;
            int finalCount = handledCount + taskCount;
            long startNanos = scenario.scheduler.getTimeNanos();
            scenario.runUntil(() -> handledCount >= finalCount);
            slotUtilization = (double) (taskCount * HANDLER_NANOS)
                    / brokers.size()
                    / (double) (scenario.scheduler.getTimeNanos() - startNanos);
            return (double) frameCount / taskCount;
        }

        private void enqueueTasks(int taskCount) {
            for (int index = 0; index < taskCount; index++, enqueuedCount++) {
                var unused = scenario.submit(
                        brokers.get(enqueuedCount % brokers.size()),
                        Scenario.createEnqueue("key" + enqueuedCount, "task" + enqueuedCount));
            }
        }

        private CompletableFuture<Boolean> handleTask() {
            var result = new CompletableFuture<Boolean>();
            scenario.scheduler.schedule(HANDLER_NANOS, () -> {
                handledCount++;
                result.complete(true);
                if (replacesHandledTasks) enqueueTasks(1);
            });
            return result;
        }
    }
}
