package io.fenceq.simulation;

import static io.fenceq.simulation.check.Violation.checkInvariant;
import static io.fenceq.simulation.runtime.Scheduler.MILLI;
import static io.fenceq.simulation.runtime.Scheduler.SECOND;

import io.fenceq.core.environment.BrokerOptions;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.simulation.cluster.SimulatedCluster;
import io.fenceq.simulation.runtime.Scheduler;
import io.fenceq.simulation.workload.Profile;
import io.fenceq.simulation.workload.ScalingOperator;
import io.fenceq.simulation.workload.Workload;
import java.io.PrintStream;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One run. Its seed determines the topology, the limits, the workload and the faults. */
public final class Simulation {
    /** What a run did. Two runs of one seed have equal results. */
    public record Result(
            long digest,
            long eventCount,
            long simulatedMillis,
            int taskCount,
            int faultCount,
            long uncertainWriteCount) {}

    /** Longer than the slowest recovery, a dead worker's stream closing after 30 s, and shorter than a long lease. */
    private static final long DRAIN_TIMEOUT_NANOS = 120 * SECOND;

    /** Lets connections that the faults have delayed reach their final state. */
    private static final long SETTLING_NANOS = 3 * SECOND;

    /** Every seed that is a multiple of this also adds and removes replica sets. */
    private static final int MOVE_INTERVAL_SEEDS = 4;

    /** Every seed that is a multiple of this also splits ordering groups. */
    private static final int SPLIT_INTERVAL_SEEDS = 3;

    private final boolean hasSplits;
    private final Scheduler scheduler;
    private final Profile profile;
    private final SimulatedCluster cluster;

    private Simulation(long seed, @Nullable PrintStream trace) {
        scheduler = new Scheduler(seed, trace);
        profile = scheduler.drawElement(List.of(
                Profile.ALL_FAULTS,
                Profile.ALL_FAULTS,
                Profile.LONG_LEASES,
                Profile.LONG_LEASES,
                Profile.ROLLING_RESTART));
        hasSplits = seed % SPLIT_INTERVAL_SEEDS == 0;
        cluster = new SimulatedCluster(
                scheduler,
                hasSplits ? drawTopology(scheduler, profile, List.of(4, 6, 8, 12)) : drawTopology(scheduler, profile));
    }

    /** Runs {@code seed}. A failure is an AssertionError whose message has the command that replays it. */
    public static Result runSeed(long seed, @Nullable PrintStream trace) {
        return runSeed(
                seed,
                trace,
                cluster -> seed % MOVE_INTERVAL_SEEDS == 0
                        ? new ScalingOperator(cluster, mover -> mover)::isFinished
                        : () -> true);
    }

    /** {@code startClient} adds a client to the workload, and returns the test of whether that has finished. */
    static Result runSeed(
            long seed, @Nullable PrintStream trace, Function<SimulatedCluster, BooleanSupplier> startClient) {
        var simulation = new Simulation(seed, trace);
        try {
            return simulation.run(startClient);
        } catch (RuntimeException | AssertionError failure) {
            throw new AssertionError(
                    "seed " + seed + " (" + simulation.profile + ") failed at "
                            + simulation.scheduler.getTimeNanos() / MILLI + " ms: " + failure
                            + "\nReplay it with: bin/fenceq simulate --first-seed " + seed + " --seeds 1 --trace",
                    failure);
        }
    }

    static SimulatedCluster.Topology drawTopology(Scheduler scheduler, Profile profile) {
        return drawTopology(scheduler, profile, List.of(1, 2, 3, 6));
    }

    private static SimulatedCluster.Topology drawTopology(
            Scheduler scheduler, Profile profile, List<Integer> shardCounts) {
        // A rolling restart must cause no error, so its load stays within the admission limits.
        boolean isRolling = profile == Profile.ROLLING_RESTART;
        var options = new BrokerOptions(
                scheduler.drawElement(List.of(1, 3, 16, BrokerOptions.MAX_ID_BLOCK_SIZE)),
                scheduler.drawElement(List.of(1, 600, 1 << 20)),
                scheduler.drawElement(List.of(1, 2, 4)),
                scheduler.drawElement(List.of(0L, 4_000L, 1L << 20)),
                scheduler.drawElement(List.of(1, 2, 8)),
                scheduler.drawElement(List.of(0, 8, 1_000)),
                scheduler.drawElement(List.of(1, 2, 100)),
                isRolling ? 10_000 : scheduler.drawElement(List.of(8, 64, 10_000)),
                isRolling ? 1 << 24 : scheduler.drawElement(List.of(500L, 1L << 20)),
                scheduler.drawElement(List.of(3, 1_000, 1_000)),
                scheduler.drawElement(List.of(1, 1_000)),
                scheduler.drawElement(List.of(0, 16)),
                scheduler.drawElement(List.of(0L, 300L, 1L << 20, 1L << 20)));
        int shardCount = scheduler.drawElement(shardCounts);
        return new SimulatedCluster.Topology(
                // An owner announces tasks to more than four gateways one at a time.
                scheduler.drawChance(0.2) ? 7 : scheduler.getRandom().nextInt(isRolling ? 2 : 1, 5),
                shardCount,
                scheduler.getRandom().nextInt(1, Math.min(2, shardCount) + 1),
                options);
    }

    private Result run(Function<SimulatedCluster, BooleanSupplier> startClient) {
        boolean areClocksAccurate = profile == Profile.ROLLING_RESTART || scheduler.drawChance(0.6);
        scheduler.trace(() -> profile + " " + cluster.getTopology() + " areClocksAccurate=" + areClocksAccurate);
        cluster.getNetwork().setMaxLatencyNanos(scheduler.drawNanos(MILLI / 10, 4 * MILLI));
        cluster.getCheckers().setClocksAccurate(areClocksAccurate);
        var workload = new Workload(cluster, profile, areClocksAccurate);
        var faults = new FaultInjector(cluster, workload, profile, areClocksAccurate);
        long durationNanos = scheduler.drawNanos(SECOND, 15 * SECOND);
        workload.start(scheduler.drawElement(List.of(30, 100, 200)), durationNanos);
        if (hasSplits) workload.startSplits(durationNanos);
        BooleanSupplier isClientFinished = startClient.apply(cluster);
        if (profile == Profile.ROLLING_RESTART) {
            faults.runRollingRestart(durationNanos);
        } else {
            faults.runRandomFaults(durationNanos);
        }
        workload.stop();
        checkInvariant(scheduler.runUntil(isClientFinished, DRAIN_TIMEOUT_NANOS), "the added client did not finish");
        awaitDrain(workload);
        if (profile == Profile.ROLLING_RESTART) {
            Map<ErrorCode, Integer> errorCounts = cluster.getCheckers().getEnqueueErrorCounts();
            checkInvariant(errorCounts.isEmpty(), "enqueues failed in a rolling restart: %s", errorCounts);
        }
        scheduler.runFor(SETTLING_NANOS);
        cluster.getCheckers().startStarvationCheck();
        if (profile != Profile.ALL_FAULTS) {
            workload.checkSaturation();
            awaitDrain(workload);
        }
        // Turns go to owners first, so dozens of partitions at one owner are known to fall behind. See
        // docs/known-issues.md.
        if (!hasSplits) {
            workload.startLimitedBacklogs();
            awaitDrain(workload);
        }
        return new Result(
                scheduler.getDigest(),
                scheduler.getEventCount(),
                scheduler.getTimeNanos() / MILLI,
                cluster.getState().countTasks(),
                faults.getFaultCount(),
                cluster.getStore().getUncertainWriteCount());
    }

    private void awaitDrain(Workload workload) {
        boolean isDrained = scheduler.runUntil(() -> workload.isDrained() && cluster.isSettled(), DRAIN_TIMEOUT_NANOS);
        checkInvariant(
                isDrained,
                "no drain after the faults ended: isSettled=%s, tasks=%s",
                cluster.isSettled(),
                cluster.getState().getLiveTasks().stream()
                        .filter(task -> !task.getRecord().getIsSuccessor())
                        .limit(5)
                        .toList());
    }
}
