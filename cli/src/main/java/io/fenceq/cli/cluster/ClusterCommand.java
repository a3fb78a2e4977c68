package io.fenceq.cli.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import io.fenceq.cli.api.ClusterStatusCommand;
import io.fenceq.cli.backup.Backup;
import io.fenceq.cli.backup.UntilOption;
import io.fenceq.cli.cluster.files.ClusterFile;
import io.fenceq.cli.cluster.files.ClusterNode;
import io.fenceq.cli.cluster.files.LocalSecurity;
import io.fenceq.cli.node.StoreTimeoutOptions;
import io.fenceq.cli.output.Failures;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "cluster",
        description = "Start, scale or stop a cluster on this machine, or show the status of any cluster.",
        subcommands = {
            ClusterCommand.UpCommand.class,
            ClusterCommand.ScaleCommand.class,
            ClusterCommand.DownCommand.class,
            ClusterStatusCommand.class
        })
public final class ClusterCommand {
    static final class DataDirectoryOption {
        @Option(names = "--data-dir", paramLabel = "DIR", description = "Holds the data, the logs and cluster.json.")
        Path path = Path.of("data");
    }

    @Command(
            name = "up",
            description = "Start a cluster with one process per node, on new or existing data.",
            showDefaultValues = true,
            sortOptions = false)
    static final class UpCommand implements Callable<Integer> {
        @Mixin
        DataDirectoryOption dataDirectory = new DataDirectoryOption();

        @Option(names = "--brokers", paramLabel = "N", description = "The number of brokers.")
        int brokerCount = 3;

        @Option(names = "--stores", paramLabel = "N", description = "The store nodes of each replica set.")
        int storeCount = 3;

        @Option(
                names = "--replica-sets",
                paramLabel = "N",
                description = "The number of replica sets. The default is that of the existing data, or 1.")
        @Nullable
        Integer replicaSetCount;

        @Option(
                names = "--store",
                paramLabel = "URL",
                showDefaultValue = Visibility.NEVER,
                description = "The JDBC URL of a PostgreSQL database to use instead of store nodes.")
        @Nullable
        String databaseUrl;

        @Option(
                names = "--base-port",
                paramLabel = "PORT",
                description = "The first of two ports per broker and one per store node. 0 selects free ports.")
        int basePort = 7400;

        @Option(names = "--restore", paramLabel = "BACKUP", description = "Start a new cluster from this backup.")
        @Nullable
        Path backupPath;

        @Mixin
        UntilOption until = new UntilOption();

        @Option(names = "--detach", description = "Return once the cluster is ready, and leave it running.")
        boolean isDetached;

        // Off, because a cluster on loopback is for trying things with plain curl. Turn it on if other users share the
        // machine, or to measure the cost of TLS. See journal/security.md.
        @Option(names = "--secure", description = "Use TLS on every port and require a token. Creates the files.")
        boolean isSecure;

        @Mixin
        StoreTimeoutOptions timeouts = new StoreTimeoutOptions();

        @Override
        public Integer call() throws IOException, InterruptedException {
            ClusterOptions options = new ClusterOptions(
                    dataDirectory.path,
                    brokerCount,
                    storeCount,
                    basePort,
                    timeouts.rate,
                    timeouts.timeoutMillis,
                    databaseUrl,
                    replicaSetCount != null ? replicaSetCount : countExistingSets());
            checkArgument(until.time == null || backupPath != null, "--until needs --restore");
            Backup backup = backupPath == null ? null : Backup.locateBackup(backupPath, until.time);
            LocalCluster cluster = LocalCluster.startOrRestore(options, node -> configureNode(options, node), backup);
            if (isDetached) cluster.detach();
            else
                Runtime.getRuntime()
                        .addShutdownHook(new Thread(() -> stopAddedNodes(cluster), "fenceq-scale-shutdown"));

            PrintStream out = System.out;
            printNodes(cluster.getBrokers(), cluster.getStores());
            if (isSecure) {
                out.println("Certificate authority: " + LocalSecurity.getAuthorityFile(options.dataDirectory()));
                out.println("Token for all actions: " + LocalSecurity.getAdminTokenFile(options.dataDirectory()));
            }
            out.println("Logs and cluster.json: " + options.dataDirectory());
            if (isDetached) {
                out.println("The cluster is ready. Stop it with: fenceq cluster down --data-dir "
                        + options.dataDirectory());
            } else {
                out.println("The cluster is ready. Stop it with Ctrl-C.");
                cluster.waitForExit();
            }
            return 0;
        }

        private ClusterNode configureNode(ClusterOptions options, ClusterNode node) {
            boolean canWarmUp = Runtime.getRuntime().availableProcessors()
                    >= 2 * (options.brokerCount() + options.storeCount() * options.replicaSetCount());
            ClusterNode warmNode = canWarmUp ? node.withoutOption("--warm-up-seconds") : node;
            return isSecure ? LocalSecurity.configureNode(options.dataDirectory(), warmNode) : warmNode;
        }

        private int countExistingSets() throws IOException {
            return ClusterFile.readFrom(dataDirectory.path)
                    .filter(file -> file.isInitialized() && databaseUrl == null)
                    .map(file -> file.listReplicaSets().size())
                    .orElse(1);
        }

        /** The nodes that `cluster scale` has started are not children of this process. */
        private void stopAddedNodes(LocalCluster cluster) {
            try {
                List<ClusterNode> nodes =
                        ExistingCluster.readClusterFile(dataDirectory.path).nodes();
                Set<Long> ownPids = Stream.concat(cluster.getBrokers().stream(), cluster.getStores().stream())
                        .map(ClusterNode::pid)
                        .collect(Collectors.toSet());
                // After `cluster down`, the directory may already have the next cluster.
                if (nodes.stream().noneMatch(node -> ownPids.contains(node.pid()))) return;
                ExistingCluster.stopNodes(
                        dataDirectory.path,
                        nodes.stream()
                                .filter(node -> !ownPids.contains(node.pid()))
                                .toList());
            } catch (IOException | InterruptedException e) {
                System.err.println(Failures.ERROR_PREFIX + e.getMessage());
            }
        }
    }

    @Command(
            name = "scale",
            description = "Add or remove replica sets or brokers of a running cluster. A repeat continues a change.",
            showDefaultValues = true,
            sortOptions = false)
    static final class ScaleCommand implements Callable<Integer> {
        @Mixin
        DataDirectoryOption dataDirectory = new DataDirectoryOption();

        @Option(names = "--replica-sets", paramLabel = "N", description = "The new number of replica sets.")
        @Nullable
        Integer replicaSetCount;

        @Option(names = "--brokers", paramLabel = "N", description = "The new number of brokers.")
        @Nullable
        Integer brokerCount;

        @Override
        public Integer call() throws IOException, InterruptedException {
            checkArgument(replicaSetCount != null || brokerCount != null, "give --replica-sets, --brokers or both");
            Path directory = dataDirectory.path.toAbsolutePath().normalize();
            ExistingCluster.readClusterFile(directory);
            try (FileChannel lock = FileChannel.open(
                    directory.resolve("scale.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
                if (lock.tryLock() == null) throw new IOException("another `cluster scale` is changing " + directory);
                try (var scaler = new ClusterScaler(directory)) {
                    ClusterFile file = scaler.scaleCluster(replicaSetCount, brokerCount);
                    printNodes(file.findNodes(ClusterNode.BROKER_ROLE), file.findNodes(ClusterNode.STORE_ROLE));
                }
            }
            return 0;
        }
    }

    private static void printNodes(List<ClusterNode> brokers, List<ClusterNode> stores) {
        String scheme = LocalSecurity.isSecure(brokers) ? "https://" : "http://";
        for (ClusterNode node : Iterables.concat(brokers, stores)) {
            String address = node.address() != null ? node.address() : scheme + node.httpAddress();
            System.out.printf("%-10s %-23s pid %d%n", node.name(), address, node.pid());
        }
        System.out.println("Client addresses: "
                + brokers.stream().map(ClusterNode::httpAddress).collect(Collectors.joining(",")));
    }

    @Command(name = "down", description = "Stop a cluster and keep its data.", showDefaultValues = true)
    static final class DownCommand implements Callable<Integer> {
        @Mixin
        DataDirectoryOption dataDirectory = new DataDirectoryOption();

        @Override
        public Integer call() throws IOException, InterruptedException {
            int stoppedCount = ExistingCluster.stopCluster(dataDirectory.path);
            System.out.println("Stopped " + stoppedCount + " nodes. The data stays in " + dataDirectory.path + ".");
            return 0;
        }
    }
}
