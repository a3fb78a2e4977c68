package io.fenceq.cli;

import static com.google.common.base.Preconditions.checkArgument;

import io.fenceq.cli.backup.TaskKeyLoader;
import io.fenceq.store.WriteTimeouts;
import io.fenceq.transport.TransportSecurity;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "task-keys",
        description =
                "Kill a local cluster's brokers, write retained task keys directly to its store, and restart them.",
        showDefaultValues = true)
final class TaskKeysCommand implements Callable<Integer> {
    private static final long MAX_KEY_COUNT = 1_000_000_000_000L;

    @Spec
    @SuppressWarnings("NullAway.Init") // picocli injects it.
    CommandSpec command;

    @Option(names = "--data-dir", required = true, paramLabel = "DIR", description = "The directory of the cluster.")
    @SuppressWarnings("NullAway.Init")
    Path dataDirectory;

    @Option(names = "--keys", paramLabel = "N", description = "The number of task keys to add.")
    long keyCount = 1_000_000;

    @Override
    public Integer call() throws IOException, InterruptedException {
        checkArgument(
                keyCount > 0 && keyCount <= MAX_KEY_COUNT, "--keys must be 1 to %s but is %s", MAX_KEY_COUNT, keyCount);
        var cluster = new RunningCluster(dataDirectory);
        List<ClusterNode> brokers = cluster.getBrokers();
        for (ClusterNode broker : brokers) cluster.killBroker(broker.name());
        long startNanos = System.nanoTime();
        StoreLocation location = StoreLocation.parse(brokers.get(0).findOption("--store"), WriteTimeouts.NONE);
        long loadedCount = TaskKeyLoader.loadTaskKeys(
                keyCount, eventLoop -> location.connect(eventLoop, TransportSecurity.PLAINTEXT, "task-keys"));
        PrintWriter output = command.commandLine().getOut();
        output.printf(
                "Loaded %,d task keys in %d s%n",
                loadedCount, Duration.ofNanos(System.nanoTime() - startNanos).toSeconds());
        cluster.restartBrokers(brokers);
        output.println(cluster.describeResources());
        return 0;
    }
}
