package io.fenceq.cli.cluster;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.fenceq.cli.backup.Backup;
import io.fenceq.cli.backup.BackupCommand;
import io.fenceq.cli.cluster.files.ClusterFile;
import io.fenceq.cli.cluster.files.ClusterNode;
import io.fenceq.cli.cluster.files.LocalSecurity;
import io.fenceq.cli.connection.StoreLocation;
import io.fenceq.cli.output.Failures;
import io.fenceq.client.ClientSecurity;
import io.fenceq.store.StoreLayout;
import io.fenceq.store.WriteTimeouts;
import io.fenceq.store.raft.StoreNodeOptions;
import io.fenceq.store.raft.client.ReplicaSetAdmin;
import io.fenceq.store.raft.client.StoreAdmin;
import io.fenceq.store.raft.rpc.ClusterDescription;
import io.fenceq.store.raft.rpc.ReplicaSet;
import io.fenceq.transport.DurableFiles;
import io.fenceq.transport.TransportSecurity;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A cluster on this machine, with one process per node. Thread safe. The nodes stop with {@link #close}, or when this
 * JVM exits, unless the cluster is {@linkplain #detach detached}.
 */
public final class LocalCluster implements AutoCloseable {
    static final Duration START_TIMEOUT = Duration.ofMinutes(3);
    static final Duration INITIALIZATION_ATTEMPT_TIMEOUT = Duration.ofSeconds(2);

    /** {@code logOffset} is where this process's output begins in the log file. */
    private record LaunchedNode(ClusterNode node, Process process, long logOffset) {}

    private final Path dataDirectory;
    private final Map<String, LaunchedNode> nodesByName = new LinkedHashMap<>();
    private final List<String> pausedNames = new ArrayList<>();
    private final Thread shutdownHook = new Thread(this::stopAllNodes, "fenceq-cluster-shutdown");
    private final ClientSecurity clientSecurity;
    private final TransportSecurity transportSecurity;
    /** Those of the previous start. The cluster file keeps them during a restore, because they show whether it is secure. */
    private List<ClusterNode> previousBrokers = List.of();

    private boolean isInitialized;
    private boolean isClosed;

    private LocalCluster(Path dataDirectory, boolean isInitialized, boolean isSecure) throws IOException {
        clientSecurity = isSecure ? LocalSecurity.loadClientSecurity(dataDirectory) : ClientSecurity.NONE;
        transportSecurity = isSecure ? LocalSecurity.loadTransportSecurity(dataDirectory) : TransportSecurity.PLAINTEXT;
        this.dataDirectory = dataDirectory;
        this.isInitialized = isInitialized;
    }

    /**
     * Starts a cluster on new or existing data, and returns once it has settled. After a failure, no node is left
     * running.
     */
    public static LocalCluster start(ClusterOptions options) throws IOException, InterruptedException {
        return start(options, UnaryOperator.identity());
    }

    /** {@code configureNode} may change each node's command before its first start. */
    public static LocalCluster start(ClusterOptions options, UnaryOperator<ClusterNode> configureNode)
            throws IOException, InterruptedException {
        return startOrRestore(options, configureNode, null);
    }

    /** Restores {@code backupFile}, unless it is null, before the brokers start. */
    public static LocalCluster start(
            ClusterOptions options, UnaryOperator<ClusterNode> configureNode, @Nullable Path backupFile)
            throws IOException, InterruptedException {
        return startOrRestore(
                options, configureNode, backupFile == null ? null : Backup.locateBackup(backupFile, null));
    }

    static LocalCluster startOrRestore(
            ClusterOptions options, UnaryOperator<ClusterNode> configureNode, @Nullable Backup backup)
            throws IOException, InterruptedException {
        Path dataDirectory = options.dataDirectory();
        Optional<ClusterFile> existing = ClusterFile.readFrom(dataDirectory);
        if (existing.isPresent()) ExistingCluster.checkRestart(existing.get(), options);
        if (backup == null) UnfinishedRestoreFile.checkFileIsAbsent(dataDirectory);
        try {
            DurableFiles.createDirectories(dataDirectory);
        } catch (IOException e) {
            throw new IOException("cannot create the data directory: " + Failures.describeFailure(e), e);
        }
        boolean isInitialized = existing.map(ClusterFile::isInitialized).orElse(false);
        int shardCount =
                isInitialized ? ExistingCluster.getShardCount(existing.get()) : StoreNodeOptions.DEFAULT_SHARD_COUNT;
        if (backup != null && !isInitialized && options.databaseUrl() == null) {
            UnfinishedRestoreFile.createFile(dataDirectory);
            shardCount = backup.readShardCount();
        }
        List<ReplicaSet> sets =
                isInitialized ? ExistingCluster.listSetOptions(existing.get()) : ClusterLayout.listInitialSets(options);
        List<ClusterNode> nodes = ClusterLayout.planNodes(options, shardCount, sets).stream()
                .map(configureNode)
                .toList();

        boolean isSecure = LocalSecurity.isSecure(nodes);
        checkArgument(
                isSecure
                        || existing.isEmpty()
                        || !LocalSecurity.isSecure(existing.get().nodes()),
                "the cluster in %s uses TLS and tokens, so it requires --secure",
                dataDirectory);
        if (isSecure) LocalSecurity.createFiles(dataDirectory, nodes);
        LocalCluster cluster = new LocalCluster(dataDirectory, isInitialized, isSecure);
        existing.ifPresent(file -> cluster.previousBrokers = file.findNodes(ClusterNode.BROKER_ROLE));
        Runtime.getRuntime().addShutdownHook(cluster.shutdownHook);
        try {
            List<ClusterNode> delayedBrokers = new ArrayList<>();
            for (ClusterNode node : nodes) {
                if (backup != null && node.role().equals(ClusterNode.BROKER_ROLE)) delayedBrokers.add(node);
                else cluster.launchNode(node);
            }
            cluster.writeClusterFile();
            if (options.databaseUrl() == null) cluster.initializeStore(sets);
            if (backup != null) cluster.restoreAndLaunchBrokers(backup, delayedBrokers);
            cluster.waitUntilSettled(START_TIMEOUT, /* isExitFatal= */ true);
            return cluster;
        } catch (IOException | InterruptedException | RuntimeException e) {
            cluster.killAllNodes();
            cluster.close();
            throw e;
        }
    }

    public List<ClusterNode> getBrokers() {
        return createClusterFile().findNodes(ClusterNode.BROKER_ROLE);
    }

    public List<ClusterNode> getStores() {
        return createClusterFile().findNodes(ClusterNode.STORE_ROLE);
    }

    public List<String> getHttpAddresses() {
        return getBrokers().stream()
                .map(broker -> requireNonNull(broker.httpAddress()))
                .toList();
    }

    public ClusterNode findNode(String name) {
        return getNode(name).node();
    }

    /** Changes the command with which the node is next started. */
    public synchronized void reconfigureNode(String name, UnaryOperator<ClusterNode> configureNode) {
        LaunchedNode launched = getNode(name);
        nodesByName.put(
                name, new LaunchedNode(configureNode.apply(launched.node()), launched.process(), launched.logOffset()));
    }

    /** Sends SIGKILL to all nodes, waits for their exits, and lets no node start again. */
    public synchronized void killAllNodes() {
        isClosed = true;
        getLaunchedNodes().forEach(node -> node.process().destroyForcibly());
        // For a process that has exited, onExit waits for whichever one has its ID now.
        getLaunchedNodes().stream()
                .map(LaunchedNode::process)
                .filter(Process::isAlive)
                .forEach(process -> process.onExit().join());
    }

    public boolean isRunning(String name) {
        return getNode(name).process().isAlive();
    }

    /** Sends SIGKILL and waits for the exit. */
    public void killNode(String name) throws IOException, InterruptedException {
        getNode(name).process().destroyForcibly().waitFor();
    }

    /** Sends SIGTERM, waits for the exit, and returns the exit status. */
    public int stopNode(String name) throws IOException, InterruptedException {
        Process process = getNode(name).process();
        NodeProcesses.stopProcesses(List.of(process.toHandle()));
        return process.waitFor();
    }

    public synchronized void pauseNode(String name) throws IOException, InterruptedException {
        NodeProcesses.sendSignal(getNode(name).process().toHandle(), "STOP");
        pausedNames.add(name);
    }

    public synchronized void resumeNode(String name) throws IOException, InterruptedException {
        NodeProcesses.sendSignal(getNode(name).process().toHandle(), "CONT");
        pausedNames.removeIf(name::equals);
    }

    /** Starts a node that has exited, without waiting until it is ready. */
    public synchronized void restartNode(String name) throws IOException, InterruptedException {
        checkState(!isRunning(name), "node %s is still running", name);
        pausedNames.removeIf(name::equals);
        launchNode(getNode(name).node());
        writeClusterFile();
    }

    /**
     * Waits until the brokers are the members and own exactly their assigned shards, and the store nodes have caught up.
     * Nodes that are paused or have exited are left out.
     */
    public void waitUntilSettled(Duration timeout) throws IOException, InterruptedException {
        waitUntilSettled(timeout, /* isExitFatal= */ false);
    }

    /** Waits until every node has exited. */
    void waitForExit() throws InterruptedException {
        for (LaunchedNode node : getLaunchedNodes()) node.process().waitFor();
    }

    /** Lets the nodes outlive this JVM. */
    public void detach() {
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
    }

    /** Stops all nodes gracefully and keeps their data. */
    @Override
    public void close() {
        stopAllNodes();
        transportSecurity.close();
        try {
            detach();
        } catch (IllegalStateException e) {
            // The JVM is already running its shutdown hooks.
        }
    }

    private synchronized void launchNode(ClusterNode node) throws IOException {
        if (isClosed) throw new IOException("the cluster is stopping");
        long logOffset = new File(node.logFile()).length();
        Process process = NodeProcesses.startNode(dataDirectory, node);
        nodesByName.put(node.name(), new LaunchedNode(node.withPid(process.pid()), process, logOffset));
    }

    private void restoreAndLaunchBrokers(Backup backup, List<ClusterNode> brokers)
            throws IOException, InterruptedException {
        StoreLocation location = StoreLocation.parse(brokers.get(0).findOption("--store"), WriteTimeouts.NONE);
        BackupCommand.restoreBackup(backup, location, transportSecurity);
        UnfinishedRestoreFile.deleteFile(dataDirectory);
        for (ClusterNode broker : brokers) launchNode(broker);
        writeClusterFile();
    }

    private void initializeStore(List<ReplicaSet> sets) throws IOException, InterruptedException {
        ClusterFile file = createClusterFile();
        for (int index = 0; index < sets.size(); index++) {
            // An interrupted `cluster scale` can leave an added set uninitialized.
            if (!file.isInitialized() || sets.get(index).index() != index)
                initializeSet(
                        requireNonNull(file.listReplicaSets().get(index).get(0).address()));
        }
        synchronized (this) {
            isInitialized = true;
            writeClusterFile();
        }
        if (file.isInitialized() && sets.size() > 1) updateStoreAddresses();
    }

    /** The ports depend on the options of each start. An added set may not have joined the store yet. */
    private void updateStoreAddresses() throws IOException, InterruptedException {
        var admin = new StoreAdmin(transportSecurity);
        waitUntil(
                START_TIMEOUT,
                /* isExitFatal= */ true,
                () -> SettlementCheck.findUnmetStoreCondition(admin, getStores()));
        List<List<ClusterNode>> sets = createClusterFile().listReplicaSets();
        List<String> addresses = new ArrayList<>();
        StoreLayout layout = null;
        for (List<ClusterNode> nodes : sets) {
            String address = requireNonNull(nodes.get(0).address());
            ClusterDescription set = admin.describeCluster(address, START_TIMEOUT);
            if (layout == null) layout = set.findStoredLayout();
            if (layout == null) return;
            if (layout.findSetById(set.layout().clusterId()) != null) addresses.add(address);
        }
        try (var setAdmin = new ReplicaSetAdmin(transportSecurity, addresses)) {
            setAdmin.updateAddresses();
        }
    }

    private void initializeSet(String address) throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
        while (true) {
            try {
                new StoreAdmin(transportSecurity).initializeCluster(address, INITIALIZATION_ATTEMPT_TIMEOUT);
                return;
            } catch (IOException e) {
                checkNoNodeHasExited();
                if (System.nanoTime() - deadlineNanos > 0) throw e;
            }
        }
    }

    private void waitUntilSettled(Duration timeout, boolean isExitFatal) throws IOException, InterruptedException {
        waitUntil(timeout, isExitFatal, () -> {
            String unmetCondition =
                    SettlementCheck.findUnmetBrokerCondition(clientSecurity, selectActiveNodes(getBrokers()));
            return unmetCondition != null
                    ? unmetCondition
                    : SettlementCheck.findUnmetStoreCondition(
                            new StoreAdmin(transportSecurity), selectActiveNodes(getStores()));
        });
    }

    private void waitUntil(Duration timeout, boolean isExitFatal, SettlementCheck.Condition condition)
            throws IOException, InterruptedException {
        SettlementCheck.waitUntil(timeout, dataDirectory, () -> {
            if (isExitFatal) checkNoNodeHasExited();
            return condition.findUnmetCondition();
        });
    }

    private void checkNoNodeHasExited() throws IOException {
        for (LaunchedNode launched : getLaunchedNodes()) {
            if (launched.process().isAlive()) continue;
            String reason = readExitReason(launched);
            throw new IOException(launched.node().name() + " stopped: "
                    + (reason != null
                            ? reason
                            : "exit status " + launched.process().exitValue())
                    + " (log: " + launched.node().logFile() + ")");
        }
    }

    private static @Nullable String readExitReason(LaunchedNode launched) throws IOException {
        try (InputStream log = Files.newInputStream(Path.of(launched.node().logFile()))) {
            log.skipNBytes(launched.logOffset());
            return new String(log.readAllBytes(), UTF_8)
                    .lines()
                    .filter(line -> line.startsWith(Failures.ERROR_PREFIX))
                    .map(line -> line.substring(Failures.ERROR_PREFIX.length()))
                    .findFirst()
                    .orElse(null);
        }
    }

    private synchronized void stopAllNodes() {
        isClosed = true;
        try {
            // Brokers need the store to finish their commits.
            for (String name : List.copyOf(pausedNames)) resumeNode(name);
            for (List<ClusterNode> nodes : List.of(getBrokers(), getStores())) {
                NodeProcesses.stopProcesses(nodes.stream()
                        .map(node -> getNode(node.name()).process().toHandle())
                        .toList());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } finally {
            killAllNodes();
        }
    }

    private synchronized List<ClusterNode> selectActiveNodes(List<ClusterNode> nodes) {
        return nodes.stream()
                .filter(node -> isRunning(node.name()) && !pausedNames.contains(node.name()))
                .toList();
    }

    private synchronized LaunchedNode getNode(String name) {
        LaunchedNode node = nodesByName.get(name);
        checkArgument(node != null, "no node is named %s; the nodes are %s", name, nodesByName.keySet());
        return node;
    }

    private synchronized List<LaunchedNode> getLaunchedNodes() {
        return List.copyOf(nodesByName.values());
    }

    private synchronized ClusterFile createClusterFile() {
        return new ClusterFile(
                ClusterFile.FORMAT_VERSION,
                isInitialized,
                nodesByName.values().stream().map(LaunchedNode::node).toList());
    }

    private synchronized void writeClusterFile() throws IOException {
        List<ClusterNode> nodes = new ArrayList<>(createClusterFile().nodes());
        if (getBrokers().isEmpty()) nodes.addAll(previousBrokers);
        new ClusterFile(ClusterFile.FORMAT_VERSION, isInitialized, nodes).writeTo(dataDirectory);
    }
}
