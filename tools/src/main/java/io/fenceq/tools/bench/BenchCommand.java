package io.fenceq.tools.bench;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import io.fenceq.cli.cluster.files.ClusterFile;
import io.fenceq.cli.cluster.files.ClusterNode;
import io.fenceq.cli.cluster.files.PidFile;
import io.fenceq.cli.connection.ConnectionOptions;
import io.fenceq.tools.run.ReportOptions;
import io.fenceq.tools.run.WorkloadOptions;
import io.fenceq.verification.load.LoadRun;
import io.fenceq.verification.load.RateSearch;
import io.fenceq.verification.load.RunOptions;
import io.fenceq.verification.report.DiskProbe;
import io.fenceq.verification.report.Latency;
import io.fenceq.verification.report.Percentiles;
import io.fenceq.verification.report.ReportFile;
import io.fenceq.verification.report.ReportTable;
import io.fenceq.verification.report.RunResult;
import io.fenceq.verification.workload.Workload;
import io.fenceq.verification.workload.WorkloadReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Its required options are checked in {@link #call}, because picocli would also require them of the subcommand. */
@Command(
        name = "bench",
        description = "Run an open-loop load against a cluster, and check its history against the guarantees.",
        sortOptions = false,
        subcommands = {
            BenchCommand.MergeCommand.class,
            BacklogCommand.class,
            FairnessCommand.class,
            OverloadCommand.class,
            TaskKeysCommand.class,
            RepeatsCommand.class
        })
public final class BenchCommand implements Callable<Integer> {
    private static final double SEARCH_P99_LIMIT_MILLIS = 100;

    private record SearchStep(double offeredPerSecond, double completedPerSecond, double p99Millis, boolean passed) {}

    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Option(names = "--workload", paramLabel = "FILE", description = "Required. See workloads/.")
    @Nullable
    Path workloadFile;

    @Mixin
    WorkloadOptions workloadOptions = new WorkloadOptions();

    @Mixin
    ReportOptions report = new ReportOptions();

    @Option(
            names = "--search",
            description = "Repeat the run at rising rates, to find the highest with a dispatch p99 under 100 ms.")
    boolean isSearch;

    @Option(
            names = "--case",
            paramLabel = "FIELD=VALUE,...",
            description = "Run the workload once per case, with its fields, and print a table. Repeatable.")
    List<String> cases = new ArrayList<>();

    @Option(
            names = "--server-pids",
            split = ",",
            paramLabel = "PID",
            description = "The brokers and store nodes on this machine, whose CPU time per task is reported"
                    + " (default: those of --data-dir).")
    List<Long> serverPids = new ArrayList<>();

    @Option(names = "--seed", paramLabel = "N", description = "Determines arrivals, keys and queues (default: 1).")
    long seed = 1;

    @Option(
            names = "--generator-count",
            paramLabel = "N",
            description = "The number of bench processes that share the workload (default: 1).")
    int generatorCount = 1;

    @Option(names = "--generator-index", paramLabel = "N", description = "This process among them, from 0.")
    int generatorIndex;

    @Option(
            names = "--start-at",
            paramLabel = "UNIX_SECONDS",
            description =
                    "Start the load at this time, so that all generators measure the same interval. Fails if late.")
    long startEpochSeconds;

    @Override
    public Integer call() throws IOException, InterruptedException {
        checkArgument(workloadFile != null, "bench requires --workload");
        checkArgument(
                generatorIndex >= 0 && generatorIndex < generatorCount,
                "--generator-index must be at least 0 and below --generator-count (%s), but is %s",
                generatorCount,
                generatorIndex);
        checkArgument(!isSearch || generatorCount == 1, "--search cannot be combined with --generator-count");
        if (!cases.isEmpty()) return runCases(workloadFile);
        Workload workload = workloadOptions
                .applyRate(WorkloadReader.readFile(workloadFile, workloadOptions.getOverrides()))
                .divideAmong(generatorCount);
        report.checkWritable();
        RunOptions options = createRunOptions(report::printLine);
        Percentiles fdatasyncMillis = DiskProbe.measureSyncLatency(
                Objects.requireNonNullElse(connection.dataDirectory, Path.of(System.getProperty("java.io.tmpdir"))));
        if (isSearch) {
            return searchHighestRate(workload, options, fdatasyncMillis);
        }
        RunResult result = runWorkload(workload, options).withFdatasyncMillis(fdatasyncMillis);
        return report.publishResult(result, result.getFailures(), Map.of());
    }

    private RunOptions createRunOptions(Consumer<String> progress) throws IOException {
        // The default address or FENCEQ_ADDRESS may name a production cluster, so the target of a load is explicit.
        checkArgument(
                connection.addresses != null || connection.dataDirectory != null,
                "bench requires --address or --data-dir; it ignores FENCEQ_ADDRESS, so that no load is accidental");
        List<Long> pids = new ArrayList<>();
        for (ClusterNode node : connection.readLocalNodes()) {
            PidFile.findProcess(ClusterFile.getPidFile(Objects.requireNonNull(connection.dataDirectory), node.name()))
                    .ifPresent(process -> pids.add(process.pid()));
        }
        return new RunOptions(
                connection.getAddresses(),
                connection.getAddresses(),
                connection.loadSecurity(),
                seed,
                generatorIndex,
                startEpochSeconds * 1000,
                serverPids.isEmpty() ? pids : serverPids,
                progress);
    }

    private static RunResult runWorkload(Workload workload, RunOptions options)
            throws IOException, InterruptedException {
        try (LoadRun run = LoadRun.start(workload, options)) {
            return run.finishRun();
        }
    }

    /** Stops at the first case that fails, because its backlog would disturb the next. */
    private int runCases(Path file) throws IOException, InterruptedException {
        checkArgument(
                !isSearch && generatorCount == 1 && report.file == null,
                "--case cannot be combined with --search, --generator-count or --report");
        List<Workload> workloads = new ArrayList<>();
        for (String fields : cases) {
            Map<String, String> overrides = workloadOptions.getOverrides();
            overrides.putAll(Splitter.on(',').withKeyValueSeparator('=').split(fields));
            workloads.add(workloadOptions.applyRate(WorkloadReader.readFile(file, overrides)));
        }
        RunOptions options = createRunOptions(line -> {});
        report.printLine(ReportTable.HEADER);
        for (Workload workload : workloads) {
            RunResult result = runWorkload(workload, options);
            report.printLine(ReportTable.formatRow(result));
            if (!result.getFailures().isEmpty()) return report.publishResult(result, result.getFailures(), Map.of());
        }
        return 0;
    }

    /** Reports the run at the highest rate that passed, or else the run that ended the search. */
    private int searchHighestRate(Workload workload, RunOptions options, Percentiles fdatasyncMillis)
            throws IOException, InterruptedException {
        var search = new RateSearch(workload.ratePerSecond());
        List<SearchStep> steps = new ArrayList<>();
        RunResult reported = null;
        do {
            double rate = search.getNextRate();
            RunResult result = runWorkload(workload.withRate(rate), options).withFdatasyncMillis(fdatasyncMillis);
            double p99Millis = result.getPercentiles(Latency.DISPATCH).p99();
            boolean hasPassed = result.hasKeptUp() && p99Millis < SEARCH_P99_LIMIT_MILLIS;
            var step = new SearchStep(rate, result.getCompletedPerSecond(), p99Millis, hasPassed);
            steps.add(step);
            report.printLine(String.format(
                    Locale.ROOT,
                    "%,.0f tasks/s %s: %,.0f completed/s, dispatch p99 %.1f ms",
                    rate,
                    hasPassed ? "passed" : "failed",
                    step.completedPerSecond(),
                    p99Millis));
            search.recordOutcome(hasPassed);
            // A backlog would disturb the next run.
            boolean mustStop = !result.getCorrectnessFailures().isEmpty();
            if (reported == null || hasPassed || result.getViolationCount() > 0) {
                reported = result;
            }
            if (mustStop) {
                report.printLine("The search ends: " + result.getFailures());
                break;
            }
        } while (search.hasNextRate());

        List<String> failures = new ArrayList<>(reported.getFailures());
        if (search.getHighestPassedRate() == 0) {
            failures.add("no rate passed");
        }
        report.printLine("Highest rate passed: " + (long) search.getHighestPassedRate() + " tasks/s");
        return report.publishResult(
                reported, failures, Map.of("highestPassedRate", search.getHighestPassedRate(), "search", steps));
    }

    @Command(name = "merge", description = "Combine the reports of generators that ran at the same time.")
    static final class MergeCommand implements Callable<Integer> {
        @Parameters(arity = "1..*", paramLabel = "REPORT", description = "The report of each generator.")
        List<Path> files = List.of();

        @Mixin
        ReportOptions report = new ReportOptions();

        @Override
        public Integer call() throws IOException {
            RunResult result = ReportFile.readReport(files.get(0));
            for (Path file : files.subList(1, files.size())) {
                result = result.mergeWith(ReportFile.readReport(file));
            }
            return report.publishResult(result, result.getFailures(), Map.of());
        }
    }
}
