package io.fenceq.store.raft.client;

import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import io.fenceq.store.StoreLayout;
import io.fenceq.store.WriteResult;
import io.fenceq.store.WriteTimeouts;
import io.fenceq.store.memory.InMemoryState;
import io.fenceq.store.raft.codec.WriteCodec;
import io.fenceq.store.raft.consensus.CatchUpStatus;
import io.fenceq.store.raft.consensus.ChecksumReport;
import io.fenceq.store.raft.consensus.CommittedLog;
import io.fenceq.store.raft.consensus.LeaderZones;
import io.fenceq.store.raft.consensus.ProposalCallback;
import io.fenceq.store.raft.consensus.ProposalFailure;
import io.fenceq.store.raft.consensus.ReplicatedLog;
import io.fenceq.store.raft.rpc.NodeStatus.DiskSpace;
import io.fenceq.store.raft.rpc.ReplicaSet;
import io.fenceq.store.raft.rpc.SpaceLevel;
import io.fenceq.store.raft.server.GroupReplica;
import io.fenceq.store.raft.server.StoreHost;
import io.fenceq.store.raft.server.StoreServer;
import io.fenceq.store.raft.state.SnapshotExports;
import io.fenceq.transport.Endpoint;
import io.fenceq.transport.EventLoops;
import io.fenceq.transport.TransportSecurity;
import io.fenceq.transport.TransportServer;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** A real store server with one group, whose leadership the test controls. Nodes share their state instead of a log. */
final class ScriptedNode implements StoreHost, ReplicatedLog<List<WriteResult>>, AutoCloseable {
    static final int SHARD_COUNT = 1024;

    final AtomicInteger clientConnectionCount = new AtomicInteger();
    volatile long clusterId = 1;
    final AtomicInteger overloadedProposalCount = new AtomicInteger();
    volatile List<Endpoint> replicas;
    volatile boolean isOverloaded;
    volatile boolean isWriterBehind;
    volatile SpaceLevel spaceLevel = SpaceLevel.SUFFICIENT;
    volatile Runnable beforeRead = () -> {};
    volatile Runnable beforeApply = () -> {};

    private final EventLoop eventLoop = EventLoops.createEventLoop("scripted-node");
    private final CompletableFuture<Void> resumed = new CompletableFuture<>();
    private final InMemoryState state;
    private final String name;
    private final StoreServer server;
    private final TransportServer transport;
    private volatile Runnable leadershipListener;
    private volatile long leaderTerm;
    private boolean isClosed;

    /** Adds itself to {@code replicas}, which it reports to its clients. */
    ScriptedNode(InMemoryState state, List<Endpoint> replicas, WriteTimeouts timeouts) throws IOException {
        this.state = state;
        this.replicas = replicas;
        name = "node-" + replicas.size();
        GroupReplica group = new GroupReplica(this, this::read, () -> 0, shard -> shard < SHARD_COUNT);
        server = new StoreServer(eventLoop, TransportSecurity.PLAINTEXT, this, List.of(group), timeouts);
        transport = TransportServer.bind(
                eventLoop, TransportSecurity.PLAINTEXT, "127.0.0.1:0", this::getClusterId, getNodeName(), peer -> {
                    if (peer.clusterId() == clusterId) clientConnectionCount.incrementAndGet();
                    return server.acceptConnection(peer);
                });
        replicas.add(new Endpoint(name, "127.0.0.1:" + transport.getPort()));
    }

    void setLeaderTerm(long term) {
        leaderTerm = term;
        leadershipListener.run();
    }

    /** Blocks the event loop until {@link #close}, which leaves the sockets open like a stopped process. */
    void pause() {
        CompletableFuture<Void> paused = new CompletableFuture<>();
        eventLoop.execute(() -> {
            paused.complete(null);
            resumed.join();
        });
        paused.join();
    }

    @Override
    public void close() {
        if (isClosed) return;
        isClosed = true;
        leaderTerm = 0;
        resumed.complete(null);
        transport.close();
        server.close();
        EventLoops.stopEventLoop(eventLoop);
    }

    private ReadResult read(ReadOperation operation, boolean mayReadFiles) {
        beforeRead.run();
        synchronized (state) {
            return state.read(operation);
        }
    }

    @Override
    public void proposeCommand(ByteBuffer command, ProposalCallback<List<WriteResult>> callback) {
        if (!isLeader()) {
            callback.onFailed(ProposalFailure.NOT_LEADER);
            return;
        }
        if (isOverloaded) {
            overloadedProposalCount.incrementAndGet();
            callback.onFailed(ProposalFailure.OVERLOADED);
            return;
        }
        beforeApply.run();
        synchronized (state) {
            callback.onApplied(WriteCodec.decodeRequest(Unpooled.wrappedBuffer(command)).stream()
                    .map(state::write)
                    .toList());
        }
    }

    @Override
    public boolean isLeader() {
        return leaderTerm > 0;
    }

    @Override
    public String getLeaderName() {
        return null;
    }

    @Override
    public long getTerm() {
        return leaderTerm;
    }

    @Override
    public boolean canServeReads() {
        return true;
    }

    @Override
    public Optional<CommittedLog> findCommittedLog() {
        return Optional.empty();
    }

    @Override
    public CatchUpStatus getCatchUpStatus() {
        return new CatchUpStatus(true, 0, 0);
    }

    @Override
    public void addLeadershipListener(Runnable listener) {
        leadershipListener = listener;
    }

    @Override
    public CompletableFuture<ChecksumReport> compareChecksums() {
        throw new UnsupportedOperationException();
    }

    @Override
    public String getNodeName() {
        return name;
    }

    @Override
    public long getClusterId() {
        return clusterId;
    }

    @Override
    public StoreLayout getLayout() {
        return new StoreLayout(clusterId, 1, Collections.nCopies(SHARD_COUNT, 0));
    }

    @Override
    public ReplicaSet getReplicaSet() {
        return ReplicaSet.SINGLE;
    }

    @Override
    public List<Endpoint> getReplicas() {
        return List.copyOf(replicas);
    }

    @Override
    public List<Integer> getPreferredGroups() {
        return List.of();
    }

    @Override
    public LeaderZones getLeaderZones() {
        return LeaderZones.NONE;
    }

    @Override
    public String getSlowReason() {
        return "";
    }

    @Override
    public String getZone() {
        return "";
    }

    @Override
    public List<String> getReplicaNames(int group) {
        return List.of();
    }

    @Override
    public CompletableFuture<Void> changeReplicas(Set<String> addedNames, Set<String> removedNames) {
        throw new UnsupportedOperationException();
    }

    @Override
    public String findMajorityLoss(int group) {
        return null;
    }

    @Override
    public CompletableFuture<Void> acceptDataLoss() {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean isRecoveryLocked() {
        return false;
    }

    @Override
    public void setRecoveryLock(boolean isLocked) {
        throw new UnsupportedOperationException();
    }

    @Override
    public SnapshotExports getExports(int group) {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean initializeCluster() {
        throw new UnsupportedOperationException();
    }

    @Override
    public DiskSpace getDiskSpace() {
        return new DiskSpace(1, 2);
    }

    @Override
    public boolean isWriterBehind(int group) {
        return isWriterBehind;
    }

    @Override
    public SpaceLevel getSpaceLevel() {
        return spaceLevel;
    }
}
