package io.fenceq.cli.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import io.fenceq.cli.cluster.files.ClusterFile;
import io.fenceq.cli.cluster.files.ClusterNode;
import io.fenceq.cli.cluster.files.PidFile;
import io.fenceq.store.raft.StoreNodeOptions;
import io.fenceq.store.raft.rpc.ReplicaSet;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Checks or stops a local cluster that is known only by the files in its data directory. */
public final class ExistingCluster {
    private static final long POLL_INTERVAL_MILLIS = 50;

    private ExistingCluster() {}

    /** Stops the nodes that run on {@code dataDirectory}, whoever started them, and returns their number. */
    public static int stopCluster(Path dataDirectory) throws IOException, InterruptedException {
        ClusterFile file = readClusterFile(dataDirectory);
        // Brokers need the store to finish their commits.
        return stopNodes(dataDirectory, file.findNodes(ClusterNode.BROKER_ROLE))
                + stopNodes(dataDirectory, file.findNodes(ClusterNode.STORE_ROLE));
    }

    static void checkRestart(ClusterFile existing, ClusterOptions options) throws IOException {
        Path directory = options.dataDirectory();
        if (!findProcesses(directory, existing.nodes()).isEmpty()) {
            throw new IOException("a cluster is running in " + directory + "; stop it with: fenceq cluster down"
                    + " --data-dir " + directory);
        }
        List<List<ClusterNode>> sets = existing.listReplicaSets();
        int storeCount = sets.isEmpty() ? 0 : sets.get(0).size();
        checkArgument(
                !existing.isInitialized() || options.databaseUrl() == null,
                "the cluster in %s has store nodes; use another --data-dir with --store",
                directory);
        checkArgument(
                storeCount > 0 || options.databaseUrl() != null,
                "the cluster in %s uses a database; give its URL with --store",
                directory);
        checkArgument(
                !existing.isInitialized() || storeCount == options.storeCount(),
                "the cluster in %s has %s store nodes, but --stores is %s",
                directory,
                storeCount,
                options.storeCount());
        checkArgument(
                !existing.isInitialized() || sets.size() == options.replicaSetCount(),
                "the cluster in %s has %s replica sets, but --replica-sets is %s; change that with `fenceq cluster scale`",
                directory,
                sets.size(),
                options.replicaSetCount());
        if (existing.isInitialized() && !hasStoreData(existing, directory)) {
            throw new IOException("the store directories in " + directory + " are empty; restore them, or delete "
                    + ClusterFile.getPath(directory) + " to create a new cluster");
        }
    }

    /** {@code existing} must have store nodes. The commands that earlier releases saved have no --shards. */
    static int getShardCount(ClusterFile existing) {
        return existing.findNodes(ClusterNode.STORE_ROLE)
                .get(0)
                .findOptionIfPresent("--shards")
                .map(Integer::parseInt)
                .orElse(StoreNodeOptions.DEFAULT_SHARD_COUNT);
    }

    static List<ReplicaSet> listSetOptions(ClusterFile existing) {
        return existing.listReplicaSets().stream()
                .map(nodes -> nodes.get(0)
                        .findOptionIfPresent(ClusterLayout.REPLICA_SET_OPTION)
                        .map(ReplicaSet::parseText)
                        .orElse(ReplicaSet.SINGLE))
                .toList();
    }

    static ClusterFile readClusterFile(Path dataDirectory) throws IOException {
        return ClusterFile.readFrom(dataDirectory)
                .orElseThrow(
                        () -> new IOException("no cluster: " + ClusterFile.getPath(dataDirectory) + " is missing"));
    }

    /** Returns how many of {@code nodes} were running. */
    static int stopNodes(Path dataDirectory, List<ClusterNode> nodes) throws IOException, InterruptedException {
        List<ProcessHandle> processes = findProcesses(dataDirectory, nodes);
        NodeProcesses.stopProcesses(processes);
        // An exiting process loses its command before it releases its files, which the next start needs.
        while (!Collections.disjoint(processes, findProcesses(dataDirectory, nodes)))
            Thread.sleep(POLL_INTERVAL_MILLIS);
        return processes.size();
    }

    private static boolean hasStoreData(ClusterFile cluster, Path dataDirectory) {
        return cluster.findNodes(ClusterNode.STORE_ROLE).stream()
                .map(store -> dataDirectory.resolve(store.name()).toFile().list())
                .anyMatch(fileNames -> fileNames != null && fileNames.length > 0);
    }

    static List<ProcessHandle> findProcesses(Path dataDirectory, List<ClusterNode> nodes) throws IOException {
        List<ProcessHandle> processes = new ArrayList<>();
        for (ClusterNode node : nodes) {
            PidFile.findProcess(ClusterFile.getPidFile(dataDirectory, node.name()))
                    .ifPresent(processes::add);
        }
        return processes;
    }
}
