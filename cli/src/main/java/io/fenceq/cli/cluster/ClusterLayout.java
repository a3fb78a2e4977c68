package io.fenceq.cli.cluster;

import com.google.common.primitives.Ints;
import io.fenceq.broker.config.BrokerConfig;
import io.fenceq.cli.cluster.files.ClusterFile;
import io.fenceq.cli.cluster.files.ClusterNode;
import io.fenceq.store.raft.StoreNodeOptions;
import io.fenceq.transport.LoopbackPorts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Assigns names, ports, files and commands to the nodes of a local cluster. From the base port upward lie the brokers'
 * client ports, the store nodes' ports, the brokers' ports for each other, and the store nodes' HTTP ports.
 */
public final class ClusterLayout {
    /** The clients of a local cluster need the other cores. */
    private static final int MAX_CORES_PER_BROKER = 6;

    private ClusterLayout() {}

    /** Returns the nodes, without process IDs, or throws if one of their ports is in use. */
    public static List<ClusterNode> planNodes(ClusterOptions options) throws IOException {
        return planNodes(options, StoreNodeOptions.DEFAULT_SHARD_COUNT);
    }

    static List<ClusterNode> planNodes(ClusterOptions options, int shardCount) throws IOException {
        int basePort = selectBasePort(options);
        int firstStorePort = basePort + options.brokerCount();
        int firstPeerPort = firstStorePort + options.storeCount();
        int firstStoreHttpPort = firstPeerPort + options.brokerCount();
        Map<String, String> addressByStoreName = new LinkedHashMap<>();
        for (int index = 0; index < options.storeCount(); index++) {
            addressByStoreName.put(ClusterNode.STORE_ROLE + "-" + index, formatAddress(firstStorePort + index));
        }

        int nodeCount = options.brokerCount() + options.storeCount();
        List<String> brokerJava = NodeJvm.createJavaCommand(nodeCount, ClusterNode.BROKER_ROLE);
        List<String> storeJava = NodeJvm.createJavaCommand(nodeCount, ClusterNode.STORE_ROLE);
        int threadCount = BrokerConfig.computeThreadCount(Ints.constrainToRange(
                Runtime.getRuntime().availableProcessors() / options.brokerCount(), 1, MAX_CORES_PER_BROKER));
        Path directory = options.dataDirectory();
        List<ClusterNode> nodes = new ArrayList<>();
        for (int index = 0; index < options.brokerCount(); index++) {
            String name = ClusterNode.BROKER_ROLE + "-" + index;
            String httpAddress = formatAddress(basePort + index);
            List<String> command = createCommand(brokerJava, directory, ClusterNode.BROKER_ROLE, name);
            command.add("--client-threads=" + threadCount);
            if (options.databaseUrl() == null) command.add("--owner-threads=" + threadCount);
            command.add("--warm-up-seconds=0");
            command.add("--listen=" + httpAddress);
            command.add("--peer-listen=" + formatAddress(firstPeerPort + index));
            if (options.databaseUrl() == null) {
                command.add("--store=" + String.join(",", addressByStoreName.values()));
            } else {
                command.add("--store=" + options.databaseUrl());
                addTimeoutOptions(command, options);
            }
            nodes.add(new ClusterNode(
                    name, ClusterNode.BROKER_ROLE, 0, httpAddress, null, null, getLogFile(directory, name), command));
        }
        String storeNodes =
                addressByStoreName.entrySet().stream().map(Object::toString).collect(Collectors.joining(","));
        for (int index = 0; index < options.storeCount(); index++) {
            String name = ClusterNode.STORE_ROLE + "-" + index;
            String httpAddress = formatAddress(firstStoreHttpPort + index);
            String storeDirectory = directory.resolve(name).toString();
            List<String> command = createCommand(storeJava, directory, ClusterNode.STORE_ROLE, name);
            command.add("--data-dir=" + storeDirectory);
            command.add("--nodes=" + storeNodes);
            command.add("--http-listen=" + httpAddress);
            command.add("--shards=" + shardCount);
            if (options.storeCount() == 1) command.add("--single-replica");
            addTimeoutOptions(command, options);
            nodes.add(new ClusterNode(
                    name,
                    ClusterNode.STORE_ROLE,
                    0,
                    httpAddress,
                    addressByStoreName.get(name),
                    storeDirectory,
                    getLogFile(directory, name),
                    command));
        }
        return nodes;
    }

    private static String getLogFile(Path dataDirectory, String nodeName) {
        return dataDirectory.resolve(nodeName + ".log").toString();
    }

    private static List<String> createCommand(List<String> javaCommand, Path dataDirectory, String role, String name) {
        List<String> command = new ArrayList<>(javaCommand);
        command.addAll(List.of(role, "--name=" + name, "--pid-file=" + ClusterFile.getPidFile(dataDirectory, name)));
        return command;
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
