package io.fenceq.tools.chaos;

import static com.google.common.base.Preconditions.checkArgument;

import io.fenceq.cli.cluster.LocalCluster;
import io.fenceq.cli.cluster.files.ClusterNode;
import io.fenceq.cli.output.Failures;
import io.fenceq.store.postgres.LocalPostgres;
import io.fenceq.tools.run.ReportOptions;
import io.fenceq.tools.run.TemporaryCluster;
import io.fenceq.tools.run.WorkloadOptions;
import io.fenceq.verification.chaos.FaultSchedule;
import io.fenceq.verification.chaos.FaultSchedule.Fault;
import io.fenceq.verification.chaos.FaultType;
import io.fenceq.verification.load.LoadRun;
import io.fenceq.verification.load.RunOptions;
import io.fenceq.verification.report.RunResult;
import io.fenceq.verification.workload.Workload;
import io.fenceq.verification.workload.WorkloadReader;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "chaos",
        description = "Run a load on a temporary cluster under a seeded schedule of faults, and check the guarantees."
                + " Needs Linux.",
        sortOptions = false)
public final class ChaosCommand implements Callable<Integer> {
    private static final Duration SETTLE_TIMEOUT = Duration.ofSeconds(90);
    private static final List<String> SOAK_SPARED_NODES = List.of("broker-0", "store-0");
    private static final int SOAK_DELAY_FACTOR = 10;

    @Option(names = "--seed", paramLabel = "N", description = "Determines the faults and the load (default: random).")
    long seed = ThreadLocalRandom.current().nextInt(1_000_000);

    @Option(
            names = "--faults",
            split = ",",
            paramLabel = "FAULT",
            description = "The faults to inject (default: all): ${COMPLETION-CANDIDATES}.")
    List<FaultType> faultTypes = new ArrayList<>();

    @Option(
            names = "--postgres",
            description = "Use a temporary PostgreSQL primary and synchronous standby as the store. "
                    + LocalPostgres.BIN_VARIABLE + " must name the directory of initdb.")
    boolean usesPostgres;

    @Option(
            names = "--soak",
            description = "Wait ten times as long between faults, and never end the processes of broker-0 and store-0,"
                    + " so that a leak accumulates in them.")
    boolean isSoak;

    @Option(
            names = "--second-set-only",
            description = "A fault of one replica set affects only the second set, while set 0 keeps working.")
    boolean isSecondSetOnly;

    @Option(names = "--workload", paramLabel = "FILE", description = "Instead of the built-in workload.")
    @Nullable
    Path workloadFile;

    @Mixin
    WorkloadOptions workloadOptions = new WorkloadOptions();

    @Mixin
    ReportOptions report = new ReportOptions();

    private final Map<FaultType, Integer> faultCountsByType = new ConcurrentSkipListMap<>();
    private boolean allowsSplits;
    private int splitCount;
    private long movedShardCount;
    private final List<String> harnessFailures = new CopyOnWriteArrayList<>();

    /** A fault that affects the nodes of both layers holds the write lock. */
    private final ReadWriteLock layerLock = new ReentrantReadWriteLock(true);

    @Override
    public Integer call() throws IOException, InterruptedException {
        report.checkWritable();
        checkArgument(!isSoak || !usesPostgres, "--soak needs the built-in store, so it excludes --postgres");
        Workload workload = workloadOptions.applyRate(
                workloadFile == null
                        ? WorkloadReader.readBuiltIn("chaos", workloadOptions.getOverrides())
                        : WorkloadReader.readFile(workloadFile, workloadOptions.getOverrides()));
        allowsSplits = workload.queues().maxPartitionCount() > 0;
        checkArgument(
                !isSecondSetOnly || supportsFault(FaultType.MOVE_SHARDS),
                "--second-set-only needs two replica sets, so it excludes --postgres and --soak");
        for (FaultType type : faultTypes)
            checkArgument(
                    supportsFault(type),
                    "the fault %s does not apply to this store, to this workload or to --soak",
                    type);
        try (var database = usesPostgres ? new ChaosDatabase() : null;
                var chaosCluster = new ChaosCluster(
                        FaultInjector.STORE_TIMEOUT_RATES.get(0),
                        database,
                        isSelected(FaultType.MOVE_SHARDS) || isSecondSetOnly ? 2 : 1)) {
            TemporaryCluster temporary = chaosCluster.getTemporaryCluster();
            report.printLine("Seed " + seed + "; the cluster's logs are in " + temporary.getDirectory());
            RunResult result = runWithFaults(workload, chaosCluster);
            List<String> failures = new ArrayList<>(result.getFailures());
            failures.addAll(harnessFailures);
            if (faultCountsByType.isEmpty()) {
                failures.add("no fault was injected");
            }
            report.printLine("Faults: " + faultCountsByType);
            if (!failures.isEmpty()) {
                temporary.keepDirectory();
                report.printLine("Kept " + temporary.getDirectory() + ". The same schedule: --seed " + seed);
            }
            return report.publishResult(
                    result,
                    failures,
                    Map.of(
                            "seed",
                            seed,
                            "faultCounts",
                            faultCountsByType,
                            "splitCount",
                            splitCount,
                            "movedShardCount",
                            movedShardCount));
        }
    }

    private RunResult runWithFaults(Workload workload, ChaosCluster chaosCluster)
            throws IOException, InterruptedException {
        LocalCluster cluster = chaosCluster.getTemporaryCluster().getCluster();
        try (var run = LoadRun.start(
                        workload,
                        RunOptions.of(
                                chaosCluster.getClientAddresses(),
                                cluster.getHttpAddresses(),
                                seed,
                                report::printLine));
                var moves = new MoveInjector(chaosCluster.getTemporaryCluster(), run)) {
            Thread.sleep(TimeUnit.SECONDS.toMillis(workload.warmupSeconds()));
            long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(workload.measuredSeconds());
            var injector =
                    new FaultInjector(chaosCluster, run, isSoak ? SOAK_SPARED_NODES : List.of(), isSecondSetOnly);
            List<Thread> threads = Arrays.stream(FaultType.Layer.values())
                    .map(layer -> new Thread(
                            () -> injectFaults(
                                    layer,
                                    switch (layer) {
                                        case REPLICA_SETS -> moves::injectFault;
                                        case GROUPS ->
                                            fault -> run.splitRandomGroup(new SplittableRandom(fault.seed()));
                                        default -> injector::injectFault;
                                    },
                                    cluster,
                                    endNanos),
                            "chaos-" + layer))
                    .toList();
            threads.forEach(Thread::start);
            for (Thread thread : threads) {
                thread.join();
            }
            if (!harnessFailures.isEmpty()) {
                run.stopLoad();
            }
            run.recordEvent("no more faults");
            RunResult result = run.finishRun();
            splitCount = run.getSplitCount();
            try {
                checkNodesAreRunning(chaosCluster.getTemporaryCluster().getNodes(), cluster);
                movedShardCount = moves.finishChange();
                cluster.waitUntilSettled(SETTLE_TIMEOUT);
                if (!usesPostgres) chaosCluster.getTemporaryCluster().checkReplicasAgree();
            } catch (IOException e) {
                harnessFailures.add("after the run: " + e.getMessage());
            }
            return result;
        }
    }

    /** Runs the schedule of one layer until {@code endNanos}, or until a node fails to recover. */
    private void injectFaults(FaultType.Layer layer, FaultAction injector, LocalCluster cluster, long endNanos) {
        List<FaultType> types = Arrays.stream(FaultType.values())
                .filter(type -> type.getLayer() == layer && isSelected(type))
                .toList();
        var schedule = new FaultSchedule(types, seed ^ layer.name().hashCode());
        while (!types.isEmpty() && harnessFailures.isEmpty()) {
            Fault fault = schedule.createNextFault();
            // Moves and splits overlap with every other fault.
            Lock lock = layer == FaultType.Layer.REPLICA_SETS || layer == FaultType.Layer.GROUPS
                    ? new ReentrantLock()
                    : fault.type().isExclusive() ? layerLock.writeLock() : layerLock.readLock();
            try {
                Thread.sleep(fault.delayMillis() * (isSoak ? SOAK_DELAY_FACTOR : 1));
                lock.lock();
                try {
                    if (System.nanoTime() - endNanos > 0) {
                        return;
                    }
                    if (layer == FaultType.Layer.BROKERS) checkNodesAreRunning(cluster.getBrokers(), cluster);
                    if (layer == FaultType.Layer.STORE) checkNodesAreRunning(cluster.getStores(), cluster);
                    injector.injectFault(fault);
                    faultCountsByType.merge(fault.type(), 1, Integer::sum);
                } finally {
                    lock.unlock();
                }
            } catch (IOException | InterruptedException | RuntimeException e) {
                harnessFailures.add("at " + fault.type() + ": " + Failures.describeFailure(e));
            }
        }
    }

    private interface FaultAction {
        void injectFault(Fault fault) throws IOException, InterruptedException;
    }

    private boolean isSelected(FaultType type) {
        return supportsFault(type) && (faultTypes.isEmpty() || faultTypes.contains(type));
    }

    private boolean supportsFault(FaultType type) {
        if (type == FaultType.SPLIT_GROUP) return allowsSplits;
        // A long run would use up the slots of the shards.
        if (type == FaultType.MOVE_SHARDS) return !usesPostgres && !isSoak;
        return usesPostgres ? ChaosDatabase.supportsFault(type) : type != FaultType.FAIL_OVER_DATABASE;
    }

    private static void checkNodesAreRunning(List<ClusterNode> nodes, LocalCluster cluster) throws IOException {
        for (ClusterNode node : nodes) {
            if (!cluster.isRunning(node.name())) {
                throw new IOException(node.name() + " exited by itself; see " + node.logFile());
            }
        }
    }
}
