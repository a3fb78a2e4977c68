package io.fenceq.tools.bench;

import static com.google.common.base.Preconditions.checkArgument;

import io.fenceq.cli.cluster.files.ClusterNode;
import io.fenceq.cli.connection.StoreLocation;
import io.fenceq.store.WriteTimeouts;
import io.fenceq.transport.TransportSecurity;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "task-keys",
        description =
                "Kill a local cluster's brokers, write retained task keys directly to its store, and restart them.")
final class TaskKeysCommand extends StressCommand {
    private static final long MAX_KEY_COUNT = 1_000_000_000_000L;

    @Option(names = "--keys", paramLabel = "N", description = "The number of task keys to add.")
    long keyCount = 1_000_000;

    @Override
    void runBenchmark(RunningCluster cluster, Consumer<String> output) throws IOException, InterruptedException {
        checkArgument(
                keyCount > 0 && keyCount <= MAX_KEY_COUNT, "--keys must be 1 to %s but is %s", MAX_KEY_COUNT, keyCount);
        List<ClusterNode> brokers = cluster.getBrokers();
        for (ClusterNode broker : brokers) cluster.killBroker(broker.name());
        long startNanos = System.nanoTime();
        StoreLocation location = StoreLocation.parse(brokers.get(0).findOption("--store"), WriteTimeouts.NONE);
        long loadedCount = TaskKeyLoader.loadTaskKeys(
                keyCount, eventLoop -> location.connect(eventLoop, TransportSecurity.PLAINTEXT, "task-keys", null));
        output.accept("Loaded %,d task keys in %d s"
                .formatted(
                        loadedCount,
                        Duration.ofNanos(System.nanoTime() - startNanos).toSeconds()));
        cluster.restartBrokers(brokers);
        output.accept(cluster.describeResources());
    }
}
