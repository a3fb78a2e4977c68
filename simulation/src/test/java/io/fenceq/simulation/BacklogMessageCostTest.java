package io.fenceq.simulation;

import static io.fenceq.simulation.runtime.Scheduler.MILLI;
import static io.fenceq.store.testing.KnownIssue.expectFailure;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.client.WorkerOptions;
import io.fenceq.core.proto.GatewayFrame;
import io.fenceq.core.proto.OwnerFrame;
import io.fenceq.simulation.cluster.SimulatedBroker;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** Frames between brokers while tasks wait for slots. Each broker has one worker and the same load at every size. */
class BacklogMessageCostTest {
    private static final int TASKS_PER_BROKER = 4;
    private static final long HANDLER_NANOS = 200 * MILLI;

    @Test
    void framesPerTaskDoNotGrowInProportionToTheBrokers() {
        double smallClusterCost = measureFramesPerTask(16);
        double largeClusterCost = measureFramesPerTask(64);

        expectFailure(
                "frames per task",
                () -> assertTrue(
                        largeClusterCost < 2 * smallClusterCost,
                        "frames per task: " + smallClusterCost + " with 16 brokers, " + largeClusterCost + " with 64"));
    }

    private static double measureFramesPerTask(int brokerCount) {
        var scenario = new Scenario(brokerCount, 2 * brokerCount);
        List<SimulatedBroker> brokers = scenario.cluster.getBrokers();
        Set<String> handledTaskKeys = new HashSet<>();
        for (SimulatedBroker broker : brokers) {
            scenario.startWorker(
                    "worker-of-" + broker.getNode().getName(),
                    broker,
                    WorkerOptions.getDefaults().withConcurrency(1),
                    task -> {
                        handledTaskKeys.add(task.taskKey());
                        var result = new CompletableFuture<Boolean>();
                        scenario.scheduler.schedule(HANDLER_NANOS, () -> result.complete(true));
                        return result;
                    });
        }
        var frameCount = new AtomicLong();
        scenario.cluster.getNetwork().setFrameObserver((from, to, frame) -> {
            if (frame instanceof OwnerFrame || frame instanceof GatewayFrame) frameCount.incrementAndGet();
        });

        int taskCount = TASKS_PER_BROKER * brokerCount;
        for (int index = 0; index < taskCount; index++) {
            var unused = scenario.submit(
                    brokers.get(index % brokerCount), Scenario.createEnqueue("key" + index, "task" + index));
        }
        scenario.runUntil(() -> handledTaskKeys.size() == taskCount);
        return (double) frameCount.get() / taskCount;
    }
}
