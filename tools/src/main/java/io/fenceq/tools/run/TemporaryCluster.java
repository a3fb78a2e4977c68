package io.fenceq.tools.run;

import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.fenceq.cli.cluster.ClusterOptions;
import io.fenceq.cli.cluster.LocalCluster;
import io.fenceq.cli.cluster.files.ClusterNode;
import io.fenceq.store.raft.client.StoreAdmin;
import io.fenceq.store.raft.consensus.ChecksumReport;
import io.fenceq.transport.TransportSecurity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A local cluster in a new temporary directory. Closing it, or the exit of this JVM, kills it and deletes the data. */
public final class TemporaryCluster implements AutoCloseable {
    private static final int NODE_COUNT_PER_ROLE = 3;
    private static final Duration STORE_TIMEOUT = Duration.ofSeconds(60);

    private final Path directory;
    private final Thread shutdownHook = new Thread(this::destroyCluster, "temporary-cluster-cleanup");
    private @Nullable LocalCluster cluster;
    private boolean isDirectoryKept;

    private TemporaryCluster(Path directory) {
        this.directory = directory;
    }

    /** The store has a group per node, as it would on separate machines. */
    private static ClusterNode addGroups(ClusterNode node) {
        return node.role().equals(ClusterNode.STORE_ROLE)
                ? node.withOption("--groups", String.valueOf(NODE_COUNT_PER_ROLE))
                : node;
    }

    /** Starts 3 brokers and 3 store nodes on free ports. See {@link LocalCluster#start} for {@code configureNode}. */
    public static TemporaryCluster start(
            double storeTimeoutRate, long storeTimeoutMillis, UnaryOperator<ClusterNode> configureNode)
            throws IOException, InterruptedException {
        return start(storeTimeoutRate, storeTimeoutMillis, null, 1, configureNode);
    }

    /** With a {@code databaseUrl}, starts no store nodes. Otherwise each replica set has 3. */
    public static TemporaryCluster start(
            double storeTimeoutRate,
            long storeTimeoutMillis,
            @Nullable String databaseUrl,
            int replicaSetCount,
            UnaryOperator<ClusterNode> configureNode)
            throws IOException, InterruptedException {
        var temporary = new TemporaryCluster(Files.createTempDirectory("fenceq-"));
        var options = new ClusterOptions(
                temporary.directory,
                NODE_COUNT_PER_ROLE,
                NODE_COUNT_PER_ROLE,
                0,
                storeTimeoutRate,
                storeTimeoutMillis,
                databaseUrl,
                replicaSetCount);
        // If the start fails, the directory stays, because the error message refers to its logs.
        LocalCluster cluster = LocalCluster.start(options, node -> configureNode.apply(addGroups(node)));
        synchronized (temporary) {
            temporary.cluster = cluster;
        }
        cluster.detach();
        Runtime.getRuntime().addShutdownHook(temporary.shutdownHook);
        return temporary;
    }

    public synchronized LocalCluster getCluster() {
        return Objects.requireNonNull(cluster);
    }

    public Path getDirectory() {
        return directory;
    }

    public List<ClusterNode> getNodes() {
        return Stream.concat(getCluster().getBrokers().stream(), getCluster().getStores().stream())
                .toList();
    }

    /** Returns the store nodes of each replica set. */
    public List<List<ClusterNode>> listReplicaSets() {
        return Lists.partition(getCluster().getStores(), NODE_COUNT_PER_ROLE);
    }

    /** Returns the store node that leads the first Raft group of a replica set. */
    public String findStoreLeaderName(int setIndex) throws IOException, InterruptedException {
        return new StoreAdmin(TransportSecurity.PLAINTEXT)
                .findLeaderName(listAddresses(listReplicaSets().get(setIndex)), 0, STORE_TIMEOUT);
    }

    /** Throws unless all replicas of each set's first Raft group have the same state at one log index. */
    public void checkReplicasAgree() throws IOException, InterruptedException {
        for (List<ClusterNode> stores : listReplicaSets()) {
            ChecksumReport report = new StoreAdmin(TransportSecurity.PLAINTEXT)
                    .compareChecksums(listAddresses(stores), 0, STORE_TIMEOUT);
            if (report.hasMismatch() || report.checksumByNode().size() < NODE_COUNT_PER_ROLE) {
                throw new IOException(
                        "expected " + NODE_COUNT_PER_ROLE + " replicas with equal checksums, but got " + report);
            }
        }
    }

    private static List<String> listAddresses(List<ClusterNode> stores) {
        return stores.stream()
                .map(store -> Objects.requireNonNull(store.address()))
                .toList();
    }

    /** Keeps the logs and data for a post-mortem. */
    public synchronized void keepDirectory() {
        isDirectoryKept = true;
    }

    @Override
    public void close() {
        destroyCluster();
        try {
            Runtime.getRuntime().removeShutdownHook(shutdownHook);
        } catch (IllegalStateException e) {
            // The JVM is already running its shutdown hooks.
        }
    }

    private synchronized void destroyCluster() {
        getCluster().killAllNodes();
        try {
            if (!isDirectoryKept && Files.exists(directory)) {
                MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
