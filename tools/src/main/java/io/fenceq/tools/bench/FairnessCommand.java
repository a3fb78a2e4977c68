package io.fenceq.tools.bench;

import io.fenceq.verification.stress.FairnessRun;
import java.io.IOException;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "fairness",
        description = "Enqueue one merchant's batch, and measure the latency of the other merchants on that queue.")
final class FairnessCommand extends StressCommand {
    @Option(names = "--tasks", paramLabel = "N", description = "The size of the batch.")
    int taskCount = 200_000;

    @Option(
            names = "--fill-rate",
            paramLabel = "N",
            description = "Enqueue at most this many tasks per second; 0 is no limit.")
    int fillTasksPerSecond;

    @Option(names = "--partitions", paramLabel = "N", description = "The partitions of the queue.")
    int partitionCount = 1;

    @Option(names = "--slots", paramLabel = "N", description = "The slots of all workers together.")
    int slotCount = 120;

    @Option(names = "--handler-millis", paramLabel = "N", description = "The duration of each task.")
    int handlerMillis = 20;

    @Option(
            names = "--probe-seconds",
            paramLabel = "N",
            description = "The length of the measurement before the batch.")
    int probeSeconds = 10;

    @Option(names = "--no-fairness-keys", description = "Enqueue all tasks without fairness keys, for comparison.")
    boolean omitsFairnessKeys;

    @Override
    void runBenchmark(RunningCluster cluster, Consumer<String> output) throws IOException, InterruptedException {
        var options = new FairnessRun.Options(
                taskCount,
                fillTasksPerSecond,
                partitionCount,
                slotCount,
                handlerMillis,
                probeSeconds,
                !omitsFairnessKeys);
        FairnessRun.run(options, cluster, output);
    }
}
