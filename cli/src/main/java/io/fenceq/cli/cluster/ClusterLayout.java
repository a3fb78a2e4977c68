package io.fenceq.cli.cluster;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import io.fenceq.broker.config.BrokerConfig;
import io.fenceq.cli.cluster.files.ClusterFile;
import io.fenceq.cli.cluster.files.ClusterNode;
import io.fenceq.store.raft.StoreNodeOptions;
import io.fenceq.store.raft.rpc.ReplicaSet;
import io.fenceq.transport.LoopbackPorts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Assigns names, ports, files and commands to the nodes of a local cluster. From the base port upward lie the brokers'
 * client ports, the store nodes' ports, the brokers' ports for each other, and the store nodes' HTTP ports.
 */
public final class ClusterLayout {
    /** The clients of a local cluster need the other cores. */
    private static final int MAX_CORES_PER_BROKER = 6;

    static final String REPLICA_SET_OPTION = "--replica-set";

    private ClusterLayout() {}

    /** Returns the nodes, without process IDs, or throws if one of their ports is in use. */
    public static List<ClusterNode> planNodes(ClusterOptions options) throws IOException {
        return planNodes(options, StoreNodeOptions.DEFAULT_SHARD_COUNT, listInitialSets(options));
    }

    static List<ReplicaSet> listInitialSets(ClusterOptions options) {
        return IntStream.range(0, options.replicaSetCount())
                .mapToObj(index -> new ReplicaSet(index, options.replicaSetCount()))
                .toList();
    }

    /** {@code sets} has the --replica-set with which each set was created. That of an added set is 0/1. */
    static List<ClusterNode> planNodes(ClusterOptions options, int shardCount, List<ReplicaSet> sets)
            throws IOException {
        int storeCount = options.storeCount() * sets.size();
        int basePort = selectBasePort(options);
        int firstStorePort = basePort + options.brokerCount();
        int firstPeerPort = firstStorePort + storeCount;
        int firstStoreHttpPort = firstPeerPort + options.brokerCount();
        int nodeCount = options.brokerCount() + storeCount;
        List<String> brokerJava = NodeJvm.createJavaCommand(nodeCount, ClusterNode.BROKER_ROLE);
        List<String> storeJava = NodeJvm.createJavaCommand(nodeCount, ClusterNode.STORE_ROLE);
        int coreCount = Ints.constrainToRange(
                Runtime.getRuntime().availableProcessors() / options.brokerCount(), 1, MAX_CORES_PER_BROKER);
        Path directory = options.dataDirectory();
        List<ClusterNode> stores = new ArrayList<>();
        for (ReplicaSet set : sets) {
            List<String> command = new ArrayList<>(storeJava);
            command.addAll(List.of(ClusterNode.STORE_ROLE, "--shards=" + shardCount));
            if (set.count() > 1) command.add(REPLICA_SET_OPTION + "=" + set);
            if (options.storeCount() == 1) command.add("--single-replica");
            addTimeoutOptions(command, options);
            int index = stores.size();
            stores.addAll(createReplicaSet(
                    directory,
                    command,
                    index,
                    options.storeCount(),
                    firstStorePort + index,
                    firstStoreHttpPort + index));
        }
        List<String> command = new ArrayList<>(brokerJava);
        command.addAll(List.of(
                ClusterNode.BROKER_ROLE,
                "--client-threads=" + BrokerConfig.computeClientThreadCount(coreCount),
                "--http-threads=" + BrokerConfig.computeHttpThreadCount(coreCount),
                "--warm-up-seconds=0"));
        if (options.databaseUrl() == null) {
            command.add("--owner-threads=" + BrokerConfig.computeOwnerThreadCount(coreCount));
            command.add("--store=" + listSeeds(stores, options.storeCount()));
        } else {
            command.add("--store=" + options.databaseUrl());
            addTimeoutOptions(command, options);
        }
        List<ClusterNode> nodes = new ArrayList<>();
        for (int index = 0; index < options.brokerCount(); index++)
            nodes.add(createBroker(directory, command, index, basePort + index, firstPeerPort + index));
        nodes.addAll(stores);
        return nodes;
    }

    /** Returns the --store of brokers: the nodes of the initial sets. They learn of added sets from the store. */
    static String listSeeds(List<ClusterNode> stores, int nodesPerSet) {
        return IntStream.range(0, stores.size())
                .filter(index -> index < nodesPerSet
                        || stores.get(index)
                                .findOptionIfPresent(REPLICA_SET_OPTION)
                                .isPresent())
                .mapToObj(index -> stores.get(index).address())
                .collect(Collectors.joining(","));
    }

    /** {@code command} may be that of another broker. */
    static ClusterNode createBroker(Path directory, List<String> command, int index, int httpPort, int peerPort) {
        return createNode(directory, command, ClusterNode.BROKER_ROLE, index, httpPort, null)
                .withOption("--listen", formatAddress(httpPort))
                .withOption("--peer-listen", formatAddress(peerPort));
    }

    /** {@code command} may be that of another store node. The nodes have consecutive indexes and ports. */
    static List<ClusterNode> createReplicaSet(
            Path directory, List<String> command, int firstIndex, int nodeCount, int firstPort, int firstHttpPort) {
        List<ClusterNode> nodes = IntStream.range(0, nodeCount)
                .mapToObj(offset -> createNode(
                        directory,
                        command,
                        ClusterNode.STORE_ROLE,
                        firstIndex + offset,
                        firstHttpPort + offset,
                        formatAddress(firstPort + offset)))
                .toList();
        String addressesByName =
                nodes.stream().map(node -> node.name() + "=" + node.address()).collect(Collectors.joining(","));
        return nodes.stream()
                .map(node -> node.withOption("--data-dir", requireNonNull(node.dataDirectory()))
                        .withOption("--nodes", addressesByName)
                        .withOption("--http-listen", requireNonNull(node.httpAddress())))
                .toList();
    }

    private static ClusterNode createNode(
            Path directory, List<String> command, String role, int index, int httpPort, @Nullable String storeAddress) {
        String name = role + "-" + index;
        String storeDirectory =
                storeAddress == null ? null : directory.resolve(name).toString();
        String logFile = directory.resolve(name + ".log").toString();
        return new ClusterNode(name, role, 0, formatAddress(httpPort), storeAddress, storeDirectory, logFile, command)
                .withOption("--name", name)
                .withOption(
                        "--pid-file", ClusterFile.getPidFile(directory, name).toString());
    }

    private static void addTimeoutOptions(List<String> command, ClusterOptions options) {
        command.add("--store-timeout-rate=" + options.storeTimeoutRate());
        command.add("--store-timeout-millis=" + options.storeTimeoutMillis());
    }

    private static String formatAddress(int port) {
        return LoopbackPorts.HOST + ":" + port;
    }

    private static int selectBasePort(ClusterOptions options) throws IOException {
        int portCount = options.getPortCount();
        int basePort = options.basePort();
        if (basePort == 0) return LoopbackPorts.reservePorts(portCount);
        for (int port = basePort; port < basePort + portCount; port++) checkPortIsFree(port);
        return basePort;
    }

    /** Otherwise another cluster on these ports would answer in place of the new nodes. */
    private static void checkPortIsFree(int port) throws IOException {
        try {
            LoopbackPorts.checkPortIsFree(port);
        } catch (IOException e) {
            throw new IOException(
                    "cannot listen on " + formatAddress(port) + ": " + e.getMessage() + "; choose another --base-port",
                    e);
        }
    }
}
