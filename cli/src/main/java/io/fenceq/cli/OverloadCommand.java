package io.fenceq.cli;

import io.fenceq.verification.stress.OverloadRun;
import java.io.IOException;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "overload",
        description = "Offer a local cluster a multiple of its capacity, and measure what that costs other queues.")
final class OverloadCommand extends StressCommand {
    @Option(names = "--queues", paramLabel = "N", description = "The queues that share the load.")
    int queueCount = 12;

    @Option(names = "--slots", paramLabel = "N", description = "The slots of their workers together.")
    int slotCount = 6_000;

    @Option(names = "--load-factor", paramLabel = "X", description = "The overload, as a multiple of the capacity.")
    double loadFactor = 3;

    @Option(names = "--warmup-seconds", paramLabel = "N", description = "The load before the first measurement.")
    int warmUpSeconds = 20;

    @Option(names = "--seconds", paramLabel = "N", description = "The length of each measurement of throughput.")
    int seconds = 5;

    @Option(
            names = "--isolation-seconds",
            paramLabel = "N",
            description = "That of each measurement of other queues' latency.")
    int isolationSeconds = 20;

    @Option(names = "--stalled-tasks", paramLabel = "N", description = "The tasks of 256 KiB for the stalled workers.")
    int stalledTaskCount = 400;

    @Override
    void runBenchmark(RunningCluster cluster, Consumer<String> output) throws IOException, InterruptedException {
        OverloadRun.run(
                new OverloadRun.Options(
                        queueCount, slotCount, loadFactor, warmUpSeconds, seconds, isolationSeconds, stalledTaskCount),
                cluster.getHttpAddresses(),
                output);
    }
}
