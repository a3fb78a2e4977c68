package io.fenceq.cli.cluster;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.fenceq.cli.cluster.files.ClusterFile;
import io.fenceq.cli.cluster.files.ClusterNode;
import io.fenceq.cli.cluster.files.LocalSecurity;
import io.fenceq.cli.store.MoveDisplay;
import io.fenceq.client.ClientSecurity;
import io.fenceq.store.ReplicaSetEntry;
import io.fenceq.store.StoreLayout;
import io.fenceq.store.raft.client.ReplicaSetAdmin;
import io.fenceq.store.raft.client.StoreAdmin;
import io.fenceq.transport.Addresses;
import io.fenceq.transport.LoopbackPorts;
import io.fenceq.transport.TransportSecurity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Changes the numbers of replica sets and brokers of a running local cluster. A node is in cluster.json from before its first start until
 * after its last stop, so a repeat continues an interrupted change.
 */
final class ClusterScaler implements AutoCloseable {
    private final Path directory;
    private final boolean isSecure;
    private final TransportSecurity security;
    private final Map<String, Process> startedProcessesByName = new HashMap<>();
    private ClusterFile file;

    /** The caller must exclude other scalers. */
    ClusterScaler(Path directory) throws IOException {
        this.directory = directory;
        file = ExistingCluster.readClusterFile(directory);
        ClusterFile.checkIsRunning(directory, file.nodes());
        isSecure = LocalSecurity.isSecure(file.nodes());
        security = isSecure ? LocalSecurity.loadTransportSecurity(directory) : TransportSecurity.PLAINTEXT;
    }

    /** A null count stays as it is. Returns once the shards have moved and the cluster has settled. */
    ClusterFile scaleCluster(@Nullable Integer setCount, @Nullable Integer brokerCount)
            throws IOException, InterruptedException {
        ClusterOptions.checkCounts(brokerCount == null ? 1 : brokerCount, setCount == null ? 1 : setCount);
        checkArgument(
                setCount == null || !file.listReplicaSets().isEmpty(),
                "a database has no replica sets; omit --replica-sets");
        if (setCount != null) scaleSets(setCount);
        if (brokerCount != null) scaleBrokers(brokerCount);
        ClientSecurity clientSecurity = isSecure ? LocalSecurity.loadClientSecurity(directory) : ClientSecurity.NONE;
        waitUntil(() -> SettlementCheck.findUnmetBrokerCondition(
                clientSecurity, selectRunningNodes(file.findNodes(ClusterNode.BROKER_ROLE))));
        return file;
    }

    @Override
    public void close() {
        security.close();
    }

    private void scaleSets(int setCount) throws IOException, InterruptedException {
        while (file.listReplicaSets().size() < setCount) addNodes(planReplicaSet());
        List<List<ClusterNode>> sets = file.listReplicaSets();
        List<String> seeds = Splitter.on(',').splitToList(getBroker().findOption("--store"));
        try (var admin = new ReplicaSetAdmin(security, seeds);
                var display = new MoveDisplay(MoveDisplay.DEFAULT_PARALLEL_MOVE_COUNT)) {
            StoreLayout layout = admin.readLayout();
            List<String> addedAddresses = new ArrayList<>();
            for (int index = 1; index < setCount; index++) {
                ReplicaSetEntry set = layout.findSet(index);
                if (set == null) startNodes(sets.get(index));
                if (set == null || set.isLeaving())
                    addedAddresses.add(requireNonNull(sets.get(index).get(0).address()));
            }
            for (String address : addedAddresses) waitUntil(() -> tryInitialize(address));
            Set<Integer> removedIndexes = layout.sets().stream()
                    .map(ReplicaSetEntry::index)
                    .filter(index -> index >= setCount)
                    .collect(Collectors.toSet());
            if (layout.version() > 0 || !addedAddresses.isEmpty() || !removedIndexes.isEmpty())
                layout = admin.changeSets(addedAddresses, removedIndexes, display);
            MoveDisplay.printSets(layout);
            removeStores(
                    sets.subList(setCount, sets.size()).stream()
                            .flatMap(List::stream)
                            .toList(),
                    layout);
        }
    }

    private @Nullable String tryInitialize(String address) throws InterruptedException {
        try {
            new StoreAdmin(security).initializeCluster(address, LocalCluster.INITIALIZATION_ATTEMPT_TIMEOUT);
            return null;
        } catch (IOException e) {
            return String.valueOf(e.getMessage());
        }
    }

    private List<ClusterNode> planReplicaSet() throws IOException {
        List<ClusterNode> first = file.listReplicaSets().get(0);
        int firstPort = findFreePorts(2 * first.size());
        List<ClusterNode> nodes = ClusterLayout.createReplicaSet(
                directory,
                first.get(0).withoutOption(ClusterLayout.REPLICA_SET_OPTION).command(),
                file.findNodes(ClusterNode.STORE_ROLE).size(),
                first.size(),
                firstPort,
                firstPort + first.size());
        // The removal of an earlier set with these names may have been interrupted.
        deleteDirectories(nodes);
        return nodes;
    }

    private void removeStores(List<ClusterNode> nodes, StoreLayout layout) throws IOException, InterruptedException {
        for (ReplicaSetEntry set : layout.sets()) {
            for (ReplicaSetEntry.Node member : set.nodes()) {
                if (nodes.stream().noneMatch(node -> node.name().equals(member.name()))) continue;
                throw new IOException(member.name() + " is in replica set " + set.index()
                        + " of the store, which is not its set in cluster.json; use `fenceq store replica-sets`");
            }
        }
        List<ClusterNode> remaining = file.findNodes(ClusterNode.STORE_ROLE).stream()
                .filter(node -> !nodes.contains(node))
                .toList();
        String seeds =
                ClusterLayout.listSeeds(remaining, file.listReplicaSets().get(0).size());
        writeNodes(node -> node.role().equals(ClusterNode.BROKER_ROLE) ? node.withOption("--store", seeds) : node);
        removeNodes(nodes);
        deleteDirectories(nodes);
    }

    private void scaleBrokers(int brokerCount) throws IOException, InterruptedException {
        int previousCount = file.findNodes(ClusterNode.BROKER_ROLE).size();
        for (int index = previousCount; index < brokerCount; index++) {
            int port = findFreePorts(2);
            addNodes(List.of(ClusterLayout.createBroker(directory, getBroker().command(), index, port, port + 1)));
        }
        List<ClusterNode> brokers = file.findNodes(ClusterNode.BROKER_ROLE);
        startNodes(brokers.subList(0, brokerCount).stream()
                .filter(broker -> broker.pid() == 0)
                .toList());
        removeNodes(brokers.subList(brokerCount, brokers.size()));
    }

    private ClusterNode getBroker() {
        return file.findNodes(ClusterNode.BROKER_ROLE).get(0);
    }

    /** Returns the first of {@code count} consecutive free ports above those of the cluster. */
    private int findFreePorts(int count) {
        int firstPort = 1
                + file.nodes().stream()
                        .flatMap(node -> Stream.of(
                                node.httpAddress(),
                                node.address(),
                                node.findOptionIfPresent("--peer-listen").orElse(null)))
                        .filter(Objects::nonNull)
                        .mapToInt(address -> Addresses.parseAddress(address).getPort())
                        .max()
                        .orElseThrow();
        for (int port = firstPort; port < firstPort + count; port++) {
            try {
                LoopbackPorts.checkPortIsFree(port);
            } catch (IOException inUse) {
                firstPort = port + 1;
            }
        }
        return firstPort;
    }

    private void addNodes(List<ClusterNode> nodes) throws IOException {
        if (isSecure) LocalSecurity.createFiles(directory, nodes);
        writeFile(Stream.concat(
                file.nodes().stream(),
                nodes.stream().map(node -> isSecure ? LocalSecurity.configureNode(directory, node) : node)));
    }

    private void startNodes(List<ClusterNode> nodes) throws IOException {
        for (ClusterNode started : nodes) {
            if (!selectRunningNodes(List.of(started)).isEmpty()) continue;
            Process process = NodeProcesses.startNode(directory, started);
            startedProcessesByName.put(started.name(), process);
            writeNodes(node -> node.name().equals(started.name()) ? node.withPid(process.pid()) : node);
        }
    }

    private void removeNodes(List<ClusterNode> nodes) throws IOException, InterruptedException {
        ExistingCluster.stopNodes(directory, nodes);
        writeFile(file.nodes().stream().filter(node -> !nodes.contains(node)));
    }

    private List<ClusterNode> selectRunningNodes(List<ClusterNode> nodes) throws IOException {
        List<ClusterNode> running = new ArrayList<>();
        for (ClusterNode node : nodes) {
            if (startedProcessesByName.containsKey(node.name())
                    || !ExistingCluster.findProcesses(directory, List.of(node)).isEmpty()) running.add(node);
        }
        return running;
    }

    private void deleteDirectories(List<ClusterNode> stores) throws IOException {
        for (ClusterNode store : stores) {
            Path path = directory.resolve(store.name());
            if (Files.exists(path)) MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    private void waitUntil(SettlementCheck.Condition condition) throws IOException, InterruptedException {
        SettlementCheck.waitUntil(LocalCluster.START_TIMEOUT, directory, () -> {
            for (Map.Entry<String, Process> node : startedProcessesByName.entrySet()) {
                if (!node.getValue().isAlive())
                    throw new IOException(node.getKey() + " stopped; its log is in " + directory);
            }
            return condition.findUnmetCondition();
        });
    }

    private void writeNodes(UnaryOperator<ClusterNode> change) throws IOException {
        writeFile(file.nodes().stream().map(change));
    }

    private void writeFile(Stream<ClusterNode> nodes) throws IOException {
        file = new ClusterFile(
                ClusterFile.FORMAT_VERSION,
                file.isInitialized(),
                nodes.sorted(Comparator.comparing(ClusterNode::role)).toList());
        file.writeTo(directory);
    }
}
