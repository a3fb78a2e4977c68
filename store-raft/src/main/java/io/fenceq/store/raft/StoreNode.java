package io.fenceq.store.raft;

import com.google.common.base.Throwables;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.protobuf.ByteString;
import io.fenceq.store.StoreLayout;
import io.fenceq.store.WriteResult;
import io.fenceq.store.raft.consensus.ConsensusOptions;
import io.fenceq.store.raft.consensus.LeaderZones;
import io.fenceq.store.raft.consensus.PreferredLeaders;
import io.fenceq.store.raft.consensus.SettingsMismatchException;
import io.fenceq.store.raft.consensus.disk.Disk;
import io.fenceq.store.raft.consensus.disk.TimedDisk;
import io.fenceq.store.raft.consensus.host.ConsensusHost;
import io.fenceq.store.raft.rpc.NodeStatus.DiskSpace;
import io.fenceq.store.raft.rpc.ReplicaSet;
import io.fenceq.store.raft.rpc.SpaceLevel;
import io.fenceq.store.raft.server.GroupReplica;
import io.fenceq.store.raft.server.StoreHost;
import io.fenceq.store.raft.server.StoreServer;
import io.fenceq.store.raft.state.GroupStateMachine;
import io.fenceq.store.raft.state.SnapshotExports;
import io.fenceq.store.raft.state.StorageResources;
import io.fenceq.transport.Endpoint;
import io.fenceq.transport.EventLoops;
import io.fenceq.transport.HandshakeException;
import io.fenceq.transport.TransportSecurity;
import io.fenceq.transport.TransportServer;
import io.fenceq.transport.health.HealthMonitor;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node of the built-in store: a replica of every group, and one port for its peers and clients. */
public final class StoreNode implements AutoCloseable {
    private static final int MIN_CORE_COUNT_FOR_CLIENT_LOOP = 8;
    private static final Logger LOG = LoggerFactory.getLogger(StoreNode.class);

    private static final String STATE_DIRECTORY = "state";
    private static final String RAFT_DIRECTORY = "raft";
    private static final long REPORT_TIMEOUT_SECONDS = 5;

    /** Closed in reverse order of creation. */
    private final Deque<AutoCloseable> resources = new ArrayDeque<>();

    private final StoreNodeOptions options;
    private final TransportSecurity security;
    private final Consumer<Throwable> onFatalError;
    private final Disk logDisk;
    private final LongAdder syncCount = new LongAdder();
    private final LongAdder syncNanos = new LongAdder();
    private volatile int groupCount;
    private volatile Supplier<CompletableFuture<NodeReport>> reportSupplier = CompletableFuture::new;

    private StoreNode(
            StoreNodeOptions options, TransportSecurity security, Consumer<Throwable> onFatalError, Disk logDisk) {
        this.logDisk = logDisk;
        this.options = options;
        this.security = security;
        this.onFatalError = onFatalError;
        groupCount = options.groupCount();
    }

    /**
     * Opens or creates the data directory and starts to listen. An empty node serves nothing until its cluster is
     * initialized; see {@link io.fenceq.store.raft.client.StoreAdmin#initializeCluster}.
     *
     * @param onFatalError called, on any thread, after a disk error or corrupt data; the process should then exit
     * @throws IOException with a one-line message, for example if the port or the directory is in use
     */
    public static StoreNode start(
            StoreNodeOptions options, TransportSecurity security, Consumer<Throwable> onFatalError) throws IOException {
        return start(options, security, onFatalError, new Disk());
    }

    /** Writes the Raft logs through {@code logDisk}. */
    public static StoreNode start(
            StoreNodeOptions options, TransportSecurity security, Consumer<Throwable> onFatalError, Disk logDisk)
            throws IOException {
        StoreNode node = new StoreNode(options, security, onFatalError, logDisk);
        try {
            node.openResources();
            return node;
        } catch (IOException | RuntimeException e) {
            node.close();
            throw e;
        }
    }

    /** Does not block. The result fails if the node has stopped, or if the thread of a group does not answer in time. */
    public CompletableFuture<NodeReport> createReport() {
        return reportSupplier.get().orTimeout(REPORT_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    /** Transfers the node's leaderships to its peers, and waits until everything is closed. */
    @Override
    public synchronized void close() {
        while (!resources.isEmpty()) {
            try {
                resources.pop().close();
            } catch (Exception e) {
                LOG.warn("Failed to close a part of the store node", e);
            }
        }
    }

    /**
     * Clients share the thread of the group that this node normally leads, so their requests need no hand-off. But that thread
     * would be the limit of a store with one group and many cores. See journal/store-throughput.md.
     */
    private EventLoop selectClientEventLoop(List<EventLoop> groupLoops, List<String> nodeNames) {
        if (groupCount == 1 && Runtime.getRuntime().availableProcessors() >= MIN_CORE_COUNT_FOR_CLIENT_LOOP) {
            EventLoop clientLoop = EventLoops.createEventLoop("fenceq-clients");
            addResource(() -> EventLoops.stopEventLoop(clientLoop));
            return clientLoop;
        }
        return groupLoops.get(PreferredLeaders.listGroups(options.nodeName(), groupCount, nodeNames).stream()
                .findFirst()
                .orElse(0));
    }

    /** An empty node learns the group count of an existing cluster from its peers, and then starts again with it. */
    private void handleConsensusError(Throwable cause) {
        if (options.groupCount() == StoreNodeOptions.AUTOMATIC_GROUP_COUNT
                && Throwables.getRootCause(cause) instanceof SettingsMismatchException mismatch
                && mismatch.getClusterGroupCount() != groupCount) {
            new Thread(() -> reopenResources(mismatch.getClusterGroupCount()), "fenceq-store-reopen").start();
        } else {
            onFatalError.accept(cause);
        }
    }

    private synchronized void reopenResources(int clusterGroupCount) {
        if (resources.isEmpty()) return;
        LOG.info("Starting again with the cluster's groupCount={}", clusterGroupCount);
        close();
        try {
            // The node has never belonged to a cluster, so these groups are empty.
            for (int group = clusterGroupCount; group < groupCount; group++) {
                for (String part : List.of(STATE_DIRECTORY, RAFT_DIRECTORY)) {
                    MoreFiles.deleteRecursively(
                            options.dataDirectory().resolve(part).resolve("group-" + group),
                            RecursiveDeleteOption.ALLOW_INSECURE);
                }
            }
            groupCount = clusterGroupCount;
            openResources();
        } catch (IOException | RuntimeException e) {
            onFatalError.accept(e);
        }
    }

    private void openResources() throws IOException {
        Path path = options.dataDirectory();
        DataDirectory directory = addResource(DataDirectory.lock(path, options.diskQuotaBytes()));
        List<String> nodeNames = List.copyOf(options.addressByNodeName().keySet());
        if (groupCount == StoreNodeOptions.AUTOMATIC_GROUP_COUNT) {
            int savedCount = ConsensusHost.readGroupCount(path.resolve(RAFT_DIRECTORY));
            groupCount = savedCount > 0 ? savedCount : options.countHosts();
        }
        StorageResources storage =
                addResource(new StorageResources(options.memoryBudgetBytes(), options.cacheBytes(), groupCount, path));
        if (options.ownsHeap()) storage.allocateAllBuffers();
        List<GroupStateMachine> states = new ArrayList<>();
        for (int group = 0; group < groupCount; group++) {
            states.add(addResource(
                    GroupStateMachine.open(path.resolve(STATE_DIRECTORY).resolve("group-" + group), storage)));
        }
        List<EventLoop> eventLoops = IntStream.range(0, groupCount)
                .mapToObj(group -> EventLoops.createEventLoop("fenceq-group-" + group))
                .toList();
        addResource(() -> eventLoops.forEach(EventLoops::stopEventLoop));
        EventLoop eventLoop = selectClientEventLoop(eventLoops, nodeNames);
        ConsensusOptions consensusOptions = new ConsensusOptions(
                path.resolve(RAFT_DIRECTORY),
                options.nodeName(),
                options.zone(),
                options.leaderZones(),
                options.addressByNodeName(),
                groupCount,
                "shardCount=" + options.shardCount()
                        + (options.replicaSet().count() == 1 ? "" : ", replicaSet=" + options.replicaSet()),
                security,
                options.isSingleReplica());
        HealthMonitor health =
                addResource(new HealthMonitor(options.nodeName(), options.zone(), Integer.MAX_VALUE, security));
        ConsensusHost<List<WriteResult>> consensus = addResource(new ConsensusHost<>(
                consensusOptions, states, eventLoops, this::handleConsensusError, new TimedDisk(logDisk, nanos -> {
                    health.recordSync(nanos);
                    syncCount.increment();
                    syncNanos.add(nanos);
                })));
        consensus.setClientEventLoop(eventLoop);
        consensus.setSlowNodeSource(health::getDrainedName);

        RecoveryLock recoveryLock = new RecoveryLock(path);
        consensus.setRecoveryLockSource(recoveryLock::hasFile);
        for (int group = 0; group < groupCount; group++)
            recoveryLock.requireMinEpoch(states.get(group), listShards(group), consensus.getLegacyMinEpoch(group));
        List<GroupReplica> groups = IntStream.range(0, groupCount)
                .mapToObj(group -> createReplica(group, consensus, states.get(group)))
                .toList();
        Host host =
                new Host(options, consensus, states, directory, recoveryLock, health, new AppliedLayout(states.get(0)));
        StoreServer server = addResource(new StoreServer(eventLoop, security, host, groups, options.writeTimeouts()));
        addResource(TransportServer.bind(
                eventLoop,
                security,
                options.listenAddress(),
                host::getClusterId,
                options.nodeName(),
                peer -> switch (peer.purpose()) {
                    case RAFT -> consensus.acceptConnection(peer);
                    case STORE_CLIENT -> server.acceptConnection(peer);
                    case HEALTH_PROBE -> health.acceptConnection();
                    case BROKER_PEER ->
                        throw new HandshakeException(options.nodeName() + " is a store node, not a broker");
                }));
        // The leadership transfer needs the connections, so the consensus host closes first.
        resources.remove(consensus);
        addResource(consensus);
        reportSupplier = () -> server.queryStatus()
                .thenCombine(
                        consensus.listUnmetConditions(),
                        (status, conditions) -> new NodeReport(
                                status, selectUnmetConditions(host, conditions), syncCount.sum(), syncNanos.sum()));
        if (options.isSingleReplica() && nodeNames.size() == 1) {
            addResource(new SingleReplicaRecovery(
                            options, recoveryLock, consensus, states, host.getLayout(), onFatalError))
                    .start();
        }
        if (!options.isKeptWhenSlow()) health.startProbing(new HealthSubject(consensus, eventLoop));
        if (recoveryLock.hasFile()) LOG.warn("Brokers are refused: {}", StoreServer.RECOVERY_LOCK_REASON);
        if (options.writeTimeouts().rate() > 0) LOG.warn("Fault injection is on: {}", options.writeTimeouts());
    }

    private static List<String> selectUnmetConditions(StoreHost host, List<String> groupConditions) {
        if (!host.isInitialized())
            return List.of("the node has not joined a store; a new one needs `fenceq store init`");
        return host.isRecoveryLocked() ? List.of(StoreServer.RECOVERY_LOCK_REASON) : groupConditions;
    }

    private <T extends AutoCloseable> T addResource(T resource) {
        resources.push(resource);
        return resource;
    }

    private GroupReplica createReplica(int group, ConsensusHost<List<WriteResult>> consensus, GroupStateMachine state) {
        return new GroupReplica(
                consensus.getLog(group), state::read, state::getAppliedIndex, shard -> isShardOfGroup(shard, group));
    }

    private List<Integer> listShards(int group) {
        return IntStream.range(0, options.shardCount())
                .filter(shard -> isShardOfGroup(shard, group))
                .boxed()
                .toList();
    }

    private boolean isShardOfGroup(int shard, int group) {
        ReplicaSet set = options.replicaSet();
        // Any group can have the slots of moved shards.
        return shard >= options.shardCount()
                || (set.getSetIndex(shard) == set.index() && set.getGroup(shard, groupCount) == group);
    }

    private record HealthSubject(ConsensusHost<?> consensus, EventLoop clientEventLoop)
            implements HealthMonitor.Subject {
        @Override
        public long getClusterId() {
            return consensus.getClusterId();
        }

        @Override
        public Map<String, String> getPeerAddresses() {
            return consensus.getAddressesByMemberName();
        }

        /** A node that leads no group runs its fsyncs on that loop. */
        @Override
        public @Nullable EventLoop getWorkLoop() {
            return consensus.leadsAnyGroup() ? clientEventLoop : null;
        }
    }

    private record Host(
            StoreNodeOptions options,
            ConsensusHost<?> consensus,
            List<GroupStateMachine> states,
            DataDirectory directory,
            RecoveryLock recoveryLock,
            HealthMonitor health,
            AppliedLayout appliedLayout)
            implements StoreHost {
        @Override
        public String getNodeName() {
            return options.nodeName();
        }

        @Override
        public long getClusterId() {
            return consensus.getClusterId();
        }

        @Override
        public StoreLayout getLayout() {
            List<Integer> groupByShard = IntStream.range(0, options.shardCount())
                    .mapToObj(shard -> options.replicaSet().getGroup(shard, states.size()))
                    .toList();
            return new StoreLayout(getClusterId(), states.size(), groupByShard);
        }

        @Override
        public ByteString getStoredLayout() {
            return appliedLayout.getEncoded();
        }

        @Override
        public ReplicaSet getReplicaSet() {
            return options.replicaSet();
        }

        @Override
        public List<Endpoint> getReplicas() {
            return consensus.getMemberEndpoints();
        }

        @Override
        public List<String> getKnownAddresses() {
            return consensus.getKnownAddresses();
        }

        @Override
        public List<Integer> getPreferredGroups() {
            return consensus.listPreferredGroups();
        }

        @Override
        public String getZone() {
            return options.zone();
        }

        @Override
        public LeaderZones getLeaderZones() {
            return options.leaderZones();
        }

        @Override
        public String getSlowReason() {
            return health.getDrainReason();
        }

        @Override
        public List<String> getReplicaNames(int group) {
            return consensus.getMembers(group);
        }

        @Override
        public CompletableFuture<Void> changeReplicas(Set<String> addedNames, Set<String> removedNames) {
            return consensus.changeMembers(addedNames, removedNames);
        }

        @Override
        public @Nullable String findMajorityLoss(int group) {
            return consensus.findMajorityLoss(group);
        }

        @Override
        public CompletableFuture<Void> acceptDataLoss() {
            // A survivor can have been rolled back too, which only the lost disks could show.
            return consensus.acceptRollback().thenRun(consensus::acceptMajorityLoss);
        }

        @Override
        public boolean isRecoveryLocked() {
            // A replica that has joined or lost its disk during the recovery has no lock of its own.
            return recoveryLock.isLocked() || consensus.hasLockedPeer();
        }

        @Override
        public boolean hasOwnRecoveryLock() {
            return recoveryLock.isLocked();
        }

        @Override
        public void setRecoveryLock(boolean isLocked) throws IOException {
            recoveryLock.setLocked(isLocked);
        }

        @Override
        public SnapshotExports getExports(int group) {
            return states.get(group).getExports();
        }

        @Override
        public boolean initializeCluster() {
            if (!isInitialized()) consensus.initializeCluster();
            return isInitialized() && !consensus.isInitializing();
        }

        @Override
        public DiskSpace getDiskSpace() {
            return directory.getDiskSpace();
        }

        @Override
        public boolean isWriterBehind(int group) {
            return states.get(group).isWriterBehind();
        }

        @Override
        public SpaceLevel getSpaceLevel() {
            return directory.getSpaceLevel(states.stream()
                    .mapToLong(GroupStateMachine::getTableFileBytes)
                    .sum());
        }
    }
}
