package io.fenceq.tools.cost;

import static com.google.common.base.Preconditions.checkArgument;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.fenceq.tools.run.WorkloadOptions;
import io.fenceq.verification.workload.Workload;
import io.fenceq.verification.workload.WorkloadReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Prints a {@link CostSimulation.Report} as JSON. */
@Command(
        name = "cost",
        description =
                "Count the frames per task and the links of a workload on simulated brokers. The warm-up is 15 s and"
                        + " the measured time 3 s, unless an option sets them.",
        sortOptions = false)
public final class CostCommand implements Callable<Integer> {
    private static final int MAX_BROKER_COUNT = 4_096;

    @Option(names = "--brokers", paramLabel = "N", required = true, description = "The number of brokers.")
    int brokerCount;

    @Option(names = "--workload", paramLabel = "FILE", required = true, description = "See workloads/.")
    Path workloadFile = Path.of("");

    @Mixin
    WorkloadOptions workloadOptions = new WorkloadOptions();

    @Option(
            names = "--names",
            paramLabel = "PATTERN",
            description = "How queues are named and selected: ${COMPLETION-CANDIDATES}. Default: ${DEFAULT-VALUE}.")
    NamePattern namePattern = NamePattern.NAMESPACES;

    @Option(names = "--restart", description = "Restart one broker in the measured time.")
    boolean restartsBroker;

    @Option(names = "--seed", description = "Default: ${DEFAULT-VALUE}.")
    long seed = 1;

    @Override
    public Integer call() throws IOException {
        checkArgument(
                brokerCount >= 1 && brokerCount <= MAX_BROKER_COUNT,
                "--brokers must be between 1 and %s, but is %s",
                MAX_BROKER_COUNT,
                brokerCount);
        Map<String, String> overrides = workloadOptions.getOverrides();
        overrides.putIfAbsent("warmupSeconds", "15");
        overrides.putIfAbsent("measuredSeconds", "3");
        Workload workload = workloadOptions.applyRate(WorkloadReader.readFile(workloadFile, overrides));
        checkArgument(
                workload.api() == Workload.Api.SDK && !workload.usesSqs(),
                "simulate cost runs the Java SDK, but the workload has api=%s and usesSqs=%s",
                workload.api(),
                workload.usesSqs());
        // Each simulated broker would log its start and its shards.
        ((Logger) LoggerFactory.getLogger("io.fenceq")).setLevel(Level.OFF);
        CostSimulation.Report report =
                new CostSimulation(brokerCount, workload, namePattern, seed).measureCost(restartsBroker);
        System.out.println(new JsonMapper().writerWithDefaultPrettyPrinter().writeValueAsString(report));
        return report.unhandledTaskCount() == 0 ? 0 : 1;
    }
}
