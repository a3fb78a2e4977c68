package io.fenceq.tools;

import static com.google.common.base.Preconditions.checkArgument;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import io.fenceq.simulation.SeedRunner;
import io.fenceq.tools.cost.CostCommand;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "simulate",
        description = "Check the guarantees in a deterministic simulation with faults.",
        subcommands = CostCommand.class)
final class SimulateCommand implements Callable<Integer> {
    @Option(names = "--first-seed", description = "Default: ${DEFAULT-VALUE}.")
    private long firstSeed = 1;

    @Option(names = "--seeds", description = "The number of consecutive seeds. Default: ${DEFAULT-VALUE}.")
    private int seedCount = 1_000;

    @Option(names = "--threads", description = "Default: the number of cores.")
    private int threadCount = Runtime.getRuntime().availableProcessors();

    @Option(names = "--trace", description = "Prints every message, commit and fault. Requires --seeds 1.")
    private boolean isTracing;

    @Override
    public Integer call() throws InterruptedException, ExecutionException {
        checkArgument(seedCount > 0, "--seeds must be positive: %s", seedCount);
        checkArgument(threadCount > 0, "--threads must be positive: %s", threadCount);
        checkArgument(!isTracing || seedCount == 1, "--trace requires --seeds 1, not %s", seedCount);
        // The simulated processes would log every injected fault.
        ((Logger) LoggerFactory.getLogger("io.fenceq")).setLevel(Level.OFF);
        return new SeedRunner(firstSeed, seedCount, System.out).run(threadCount, isTracing) ? 0 : 1;
    }
}
