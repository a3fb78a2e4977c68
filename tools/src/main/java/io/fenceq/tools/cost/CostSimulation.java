package io.fenceq.tools.cost;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static io.fenceq.simulation.runtime.Scheduler.MILLI;
import static io.fenceq.simulation.runtime.Scheduler.SECOND;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.math.Quantiles;
import io.fenceq.core.environment.BrokerOptions;
import io.fenceq.simulation.cluster.SimulatedBroker;
import io.fenceq.simulation.cluster.SimulatedCluster;
import io.fenceq.simulation.runtime.Scheduler;
import io.fenceq.verification.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** One run of a workload on the production core, with a fixed delay per hop, no faults and no cost of CPU time. */
final class CostSimulation {
    /**
     * The figures of the measured time.
     *
     * @param linkCount the connections between brokers that are open at its end
     * @param busySlotFraction the share of the workers' slots that run a handler at its end
     * @param unhandledTaskCount the tasks of the whole run that no worker has received within the drain timeout
     * @param peerFramesPerTaskByField the frames that have each field. A frame can have several.
     */
    record Report(
            int brokerCount,
            int taskCount,
            double peerFramesPerTask,
            double clientFramesPerTask,
            double storeRequestsPerTask,
            long linkCount,
            double busySlotFraction,
            Map<String, Double> dispatchLatencyMillis,
            int unhandledTaskCount,
            Map<String, Double> peerFramesPerTaskByField) {}

    private static final int SHARD_COUNT = 1_024;
    private static final int MAX_STORE_GROUP_COUNT = 24;
    private static final long HOP_NANOS = MILLI;

    /** To the leader, to a follower, and back. */
    private static final int HOPS_PER_WRITE = 4;

    private static final long START_TIMEOUT_NANOS = 120 * SECOND;

    private final Scheduler scheduler;
    private final SimulatedCluster cluster;
    private final Workload workload;
    private final SimulatedLoad load;
    private final long seed;
    private long storeRequestCount;

    CostSimulation(int brokerCount, Workload workload, NamePattern namePattern, long seed) {
        this.workload = workload;
        this.seed = seed;
        scheduler = new Scheduler(seed, null);
        cluster = SimulatedCluster.createUnchecked(
                scheduler,
                new SimulatedCluster.Topology(
                        brokerCount,
                        SHARD_COUNT,
                        Math.min(brokerCount, MAX_STORE_GROUP_COUNT),
                        BrokerOptions.getDefaults()));
        load = new SimulatedLoad(cluster, workload, namePattern);
    }

    Report measureCost(boolean restartsBroker) {
        startLoad();
        scheduler.runFor(workload.warmupSeconds() * SECOND);

        var frames = new FrameCounter();
        List<Long> latencyNanos = new ArrayList<>();
        cluster.getNetwork().setFrameObserver(frames);
        load.setLatencyListener(latencyNanos::add);
        storeRequestCount = 0;
        if (restartsBroker)
            restartBroker(cluster.getBrokers().get(cluster.getTopology().brokerCount() - 1));
        scheduler.runFor(workload.measuredSeconds() * SECOND);
        cluster.getNetwork().setFrameObserver((from, to, frame) -> {});
        load.setLatencyListener(nanos -> {});
        checkArgument(
                !latencyNanos.isEmpty(), "no task was handed out in measuredSeconds=%s", workload.measuredSeconds());
        double taskCount = latencyNanos.size();
        double storeRequestsPerTask = storeRequestCount / taskCount;
        long linkCount = cluster.getNetwork().countConnections(name -> name.startsWith("broker-"));
        double slotCount =
                (double) workload.workers().count() * workload.workers().slotCount();
        double busySlotFraction = load.getBusySlotCount() / slotCount;

        load.stopProducers();
        scheduler.runUntil(() -> load.getUnhandledTaskCount() == 0, workload.drainTimeoutSeconds() * SECOND);
        Map<Integer, Double> percentiles =
                Quantiles.percentiles().indexes(50, 99, 100).compute(latencyNanos);
        return new Report(
                cluster.getTopology().brokerCount(),
                latencyNanos.size(),
                roundFigure(frames.peerFrameCount / taskCount),
                roundFigure(frames.clientFrameCount / taskCount),
                roundFigure(storeRequestsPerTask),
                linkCount,
                roundFigure(busySlotFraction),
                percentiles.entrySet().stream()
                        .collect(ImmutableMap.toImmutableMap(
                                entry -> entry.getKey() == 100 ? "max" : "p" + entry.getKey(),
                                entry -> roundFigure(entry.getValue() / MILLI))),
                load.getUnhandledTaskCount(),
                Maps.transformValues(frames.peerFrameCountsByField, count -> roundFigure(count / taskCount)));
    }

    private void startLoad() {
        cluster.getNetwork().setMaxLatencyNanos(HOP_NANOS / 20);
        checkState(scheduler.runUntil(cluster::isSettled, START_TIMEOUT_NANOS), "the brokers did not settle");
        load.createQueues();
        cluster.getNetwork().setConnectionDelayNanos(HOP_NANOS);
        cluster.getStore()
                .setWriteInterceptor((name, operations, delivery) -> delayStoreRequest(HOPS_PER_WRITE, delivery));
        cluster.getStore().setReadResultInterceptor((name, operations, delivery) -> delayStoreRequest(1, delivery));
        load.startWorkers();
        scheduler.runFor(SECOND);
        load.startProducers(seed);
    }

    private boolean delayStoreRequest(int hopCount, Runnable delivery) {
        storeRequestCount++;
        scheduler.schedule(hopCount * HOP_NANOS, delivery);
        return true;
    }

    private void restartBroker(SimulatedBroker broker) {
        broker.getNode()
                .addExitListener(() -> scheduler.schedule(
                        0, () -> cluster.startBroker(broker.getNode().getName())));
        broker.stopGracefully();
    }

    private static double roundFigure(double value) {
        return Math.round(value * 1_000) / 1_000.0;
    }
}
