package io.fenceq.cli.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import io.fenceq.cli.api.ClusterStatusCommand;
import io.fenceq.cli.backup.Backup;
import io.fenceq.cli.backup.UntilOption;
import io.fenceq.cli.cluster.files.ClusterNode;
import io.fenceq.cli.cluster.files.LocalSecurity;
import io.fenceq.cli.node.StoreTimeoutOptions;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "cluster",
        description = "Start or stop a cluster on this machine, or show the status of any cluster.",
        subcommands = {ClusterCommand.UpCommand.class, ClusterCommand.DownCommand.class, ClusterStatusCommand.class})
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

        @Option(names = "--stores", paramLabel = "N", description = "The number of store nodes.")
        int storeCount = 3;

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
                    databaseUrl);
            checkArgument(until.time == null || backupPath != null, "--until needs --restore");
            Backup backup = backupPath == null ? null : Backup.locateBackup(backupPath, until.time);
            LocalCluster cluster = LocalCluster.startOrRestore(options, node -> configureNode(options, node), backup);
            if (isDetached) cluster.detach();

            PrintStream out = System.out;
            for (ClusterNode node : cluster.getBrokers())
                printNode(node, (isSecure ? "https://" : "http://") + node.httpAddress());
            for (ClusterNode node : cluster.getStores()) printNode(node, String.valueOf(node.address()));
            out.println("Client addresses: " + String.join(",", cluster.getHttpAddresses()));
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
            boolean canWarmUp =
                    Runtime.getRuntime().availableProcessors() >= 2 * (options.brokerCount() + options.storeCount());
            ClusterNode warmNode = canWarmUp ? node.withoutOption("--warm-up-seconds") : node;
            return isSecure ? LocalSecurity.configureNode(options.dataDirectory(), warmNode) : warmNode;
        }

        private static void printNode(ClusterNode node, String address) {
            System.out.printf("%-10s %-23s pid %d%n", node.name(), address, node.pid());
        }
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
