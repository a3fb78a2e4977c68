package io.fenceq.tools;

import io.fenceq.cli.cluster.LocalCluster;
import io.fenceq.tools.run.ReportOptions;
import io.fenceq.tools.run.TemporaryCluster;
import io.fenceq.verification.load.LoadRun;
import io.fenceq.verification.load.RunOptions;
import io.fenceq.verification.report.RunResult;
import io.fenceq.verification.workload.Workload;
import io.fenceq.verification.workload.WorkloadReader;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.UnaryOperator;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "demo",
        description = "Run a payments load on a temporary cluster while store writes time out and nodes are killed,"
                + " and check the guarantees.")
final class DemoCommand implements Callable<Integer> {
    private static final double STORE_TIMEOUT_RATE = 0.005;
    private static final long STORE_TIMEOUT_MILLIS = 1000;
    private static final String KILLED_BROKER = "broker-0";

    @Mixin
    ReportOptions report = new ReportOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        report.checkWritable();
        Workload workload = WorkloadReader.readBuiltIn("demo", Map.of());
        report.printLine("Starting 3 brokers and 3 store replicas. 0.5% of the store's writes will time out.");
        try (var temporary =
                TemporaryCluster.start(STORE_TIMEOUT_RATE, STORE_TIMEOUT_MILLIS, UnaryOperator.identity())) {
            RunResult result = runWithFaults(workload, temporary);
            List<String> failures = result.getFailures();
            if (!failures.isEmpty()) {
                temporary.keepDirectory();
                report.printLine("The logs are in " + temporary.getDirectory());
            }
            return report.publishResult(result, failures, Map.of());
        }
    }

    private RunResult runWithFaults(Workload workload, TemporaryCluster temporary)
            throws IOException, InterruptedException {
        LocalCluster cluster = temporary.getCluster();
        long intervalMillis = workload.measuredSeconds() * 1000L / 3;
        try (var run = LoadRun.start(workload, RunOptions.of(cluster.getHttpAddresses(), 1, report::printLine))) {
            Thread.sleep(workload.warmupSeconds() * 1000L + intervalMillis);
            cluster.killNode(KILLED_BROKER);
            run.recordEvent("killed " + KILLED_BROKER + " with SIGKILL; the others take over its shards");
            Thread.sleep(intervalMillis);
            String leaderName = temporary.findStoreLeaderName(0);
            cluster.killNode(leaderName);
            run.recordEvent("killed " + leaderName + ", a store leader, with SIGKILL");
            return run.finishRun();
        }
    }
}
