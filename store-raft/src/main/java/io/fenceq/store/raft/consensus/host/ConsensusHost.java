package io.fenceq.store.raft.consensus.host;

import static com.google.common.base.Preconditions.checkArgument;

import io.fenceq.store.raft.consensus.ConsensusOptions;
import io.fenceq.store.raft.consensus.ConsensusProto.ChangeMembersRequest;
import io.fenceq.store.raft.consensus.ConsensusProto.NodeRecord;
import io.fenceq.store.raft.consensus.ReplicatedLog;
import io.fenceq.store.raft.consensus.ReplicatedStateMachine;
import io.fenceq.store.raft.consensus.common.Threads;
import io.fenceq.store.raft.consensus.disk.Disk;
import io.fenceq.store.raft.consensus.library.RaftLibrary;
import io.fenceq.store.raft.consensus.log.Tuning;
import io.fenceq.store.raft.consensus.node.GroupContext;
import io.fenceq.store.raft.consensus.node.NodeIdentity;
import io.fenceq.store.raft.consensus.recovery.RecoveryState;
import io.fenceq.transport.Endpoint;
import io.fenceq.transport.Handshake;
import io.fenceq.transport.HandshakeException;
import io.fenceq.transport.TransportServer.Assignment;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The Raft groups of one store process.
 *
 * @param <R> the result of a command
 */
public final class ConsensusHost<R> implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ConsensusHost.class);
    private static final int MAX_WORKERS_PER_GROUP = 16;

    static {
        RaftLibrary.loadLibrary();
    }

    private final ConsensusOptions options;
    private final NodeIdentity identity;
    private final ExecutorService workers;
    private final List<RaftGroup<R>> groups = new CopyOnWriteArrayList<>();
    private final Consumer<Throwable> onFatalError;
    private final AtomicBoolean hasFailed = new AtomicBoolean();
    private volatile @Nullable EventLoop clientEventLoop;
    private volatile Supplier<String> slowNodeSource = () -> "";
    private volatile BooleanSupplier recoveryLockSource = () -> false;

    /**
     * Opens and verifies the logs, and starts to look for the other replicas.
     *
     * @param stateMachines one per group
     * @param eventLoops one per group, which blocks it during an fsync
     * @param onFatalError called at most once, on any thread, after a disk error or corrupt data has stopped every group;
     *     it must not block, and should end the process
     * @throws IOException with a one-line message if the directory cannot be used
     */
    public ConsensusHost(
            ConsensusOptions options,
            List<? extends ReplicatedStateMachine<R>> stateMachines,
            List<EventLoop> eventLoops,
            Consumer<Throwable> onFatalError,
            Disk disk)
            throws IOException {
        this(options, stateMachines, eventLoops, onFatalError, Tuning.createDefaults(disk, options.groupCount()));
    }

    public ConsensusHost(
            ConsensusOptions options,
            List<? extends ReplicatedStateMachine<R>> stateMachines,
            List<EventLoop> eventLoops,
            Consumer<Throwable> onFatalError,
            Tuning tuning)
            throws IOException {
        this.options = options;
        this.onFatalError = onFatalError;
        this.identity = new NodeIdentity(options, tuning.disk());
        if (!identity.hasCluster() && stateMachines.stream().anyMatch(state -> state.getAppliedIndex() > 0)) {
            throw new IOException("The node has state, but " + options.directory() + " names no cluster. "
                    + NodeIdentity.RESTORE_ADVICE);
        }
        this.workers = new ThreadPoolExecutor(
                0,
                MAX_WORKERS_PER_GROUP * options.groupCount(),
                10,
                TimeUnit.SECONDS,
                new SynchronousQueue<>(),
                Threads.createFactory("raft-worker"));
        CatchUpLog catchUpLog = new CatchUpLog(options.groupCount());
        try {
            for (int group = 0; group < options.groupCount(); group++) {
                GroupContext context = new GroupContext(
                        group, options, tuning, identity, eventLoops.get(group), workers, this::stopAfterError);
                groups.add(new RaftGroup<>(
                        context,
                        stateMachines.get(group),
                        catchUpLog,
                        () -> context.eventLoop().equals(clientEventLoop) && leadsAnyGroup(),
                        () -> slowNodeSource.get(),
                        () -> recoveryLockSource.getAsBoolean()));
            }
            // Only now, because each group has saved what the old sentinel file showed.
            identity.renewSentinel();
        } catch (IOException e) {
            closeFiles();
            throw e;
        }
        groups.forEach(RaftGroup::start);
    }

    /**
     * Creates a new cluster as soon as every peer is running and empty. Has no effect if any belongs to a cluster.
     *
     * @throws IllegalArgumentException if one zone would hold a majority
     */
    public void initializeCluster() {
        String refusal = identity.getInitializationRefusal();
        checkArgument(identity.hasCluster() || refusal == null, "the initialization is refused: %s", refusal);
        identity.requestInitialization();
    }

    /** Returns true from {@link #initializeCluster} until every member may vote. Until then, the cluster needs every node. */
    public boolean isInitializing() {
        return groups.stream().anyMatch(RaftGroup::isInitializing);
    }

    public RecoveryState getRecoveryState(int group) {
        return groups.get(group).getRecoveryState();
    }

    /** Describes what remains if this replica of {@code group} waits because no majority is intact, or returns null. */
    public @Nullable String findMajorityLoss(int group) {
        return groups.get(group).findMajorityLoss();
    }

    /** Lets each waiting group continue from the longest remaining log. The acceptance does not extend to a later loss. */
    public void acceptMajorityLoss() {
        groups.forEach(RaftGroup::acceptMajorityLoss);
    }

    /** Returns the epoch to which a release up to 0.4.1 had to raise every shard of {@code group}, or 0. */
    public long getLegacyMinEpoch(int group) {
        return groups.get(group).getLegacyMinEpoch();
    }

    /** Returns whether this replica of {@code group} is suspect only because its directory is a copy. */
    public boolean isCopy(int group) {
        return groups.get(group).isCopy();
    }

    /** Lets every group continue after an undetected rollback, in a term above those of the lost writes. Can be retried. */
    public CompletableFuture<Void> acceptRollback() {
        return CompletableFuture.allOf(
                groups.stream().map(RaftGroup::acceptRollback).toArray(CompletableFuture<?>[]::new));
    }

    /** Names the loop on which clients' requests arrive, so that no fsync blocks it while this node leads a group. */
    public void setClientEventLoop(EventLoop eventLoop) {
        clientEventLoop = eventLoop;
    }

    /** {@code source} returns, on any thread, the name of the replica that should not lead, or an empty string. */
    public void setSlowNodeSource(Supplier<String> source) {
        slowNodeSource = source;
    }

    /** {@code source} returns, on any thread, whether `store recover` has locked this node. */
    public void setRecoveryLockSource(BooleanSupplier source) {
        recoveryLockSource = source;
    }

    /** Returns whether another member reports a recovery lock. May be called on any thread. */
    public boolean hasLockedPeer() {
        for (RaftGroup<R> group : groups) {
            if (group.hasLockedPeer()) return true;
        }
        return false;
    }

    /** Returns the groups that this node leads whenever it is healthy and no earlier leader zone is. */
    public List<Integer> listPreferredGroups() {
        return IntStream.range(0, groups.size())
                .filter(group -> groups.get(group).isPreferredInZone())
                .boxed()
                .toList();
    }

    public boolean leadsAnyGroup() {
        return groups.stream().anyMatch(RaftGroup::isLeader);
    }

    /** See {@link io.fenceq.store.raft.consensus.status.Readiness}. Completes with one line per group that is not ready. */
    public CompletableFuture<List<String>> listUnmetConditions() {
        List<CompletableFuture<String>> conditions =
                groups.stream().map(RaftGroup::checkReadiness).toList();
        return CompletableFuture.allOf(conditions.toArray(CompletableFuture<?>[]::new))
                .thenApply(unused -> IntStream.range(0, conditions.size())
                        .filter(group -> !conditions.get(group).join().isEmpty())
                        .mapToObj(group ->
                                "group " + group + ": " + conditions.get(group).join())
                        .toList());
    }

    /** Returns the group count of the cluster to which {@code directory} belongs, or 0. */
    public static int readGroupCount(Path directory) throws IOException {
        NodeRecord saved = NodeIdentity.readRecord(directory);
        return saved == null ? 0 : saved.getCluster().getGroupCount();
    }

    /** Returns 0 until this node belongs to a cluster. */
    public long getClusterId() {
        return identity.getClusterId();
    }

    public CompletableFuture<Long> whenClusterKnown() {
        return identity.whenClusterKnown();
    }

    public ReplicatedLog<R> getLog(int group) {
        return groups.get(group);
    }

    /** Returns the names of the replicas of {@code group}, sorted, as far as this node's log has them. */
    public List<String> getMembers(int group) {
        return groups.get(group).getMembers();
    }

    /** Returns the addresses of the replicas of group 0. */
    public Map<String, String> getAddressesByMemberName() {
        return groups.get(0).getMemberAddresses();
    }

    /** Returns the replicas of all groups, sorted by name. A node that knows none returns those of its options. */
    public List<Endpoint> getMemberEndpoints() {
        Map<String, String> addressByName = new TreeMap<>();
        groups.forEach(group -> addressByName.putAll(group.getMemberAddresses()));
        if (addressByName.isEmpty()) addressByName.putAll(options.peers());
        return addressByName.entrySet().stream()
                .map(member -> new Endpoint(member.getKey(), member.getValue()))
                .toList();
    }

    /** Returns the addresses of this node and of every peer that it calls, also of removed replicas. */
    public List<String> getKnownAddresses() {
        return groups.get(0).getKnownAddresses();
    }

    /**
     * Adds and removes replicas in every group, while the groups serve. Doing both at once moves a replica. An added node
     * must be running, with a current replica among its peers, and joins once it has caught up. The future fails with an
     * {@link IllegalArgumentException} if a group would lack a majority of running, intact replicas, or have one in a
     * single zone.
     *
     * <p>May be called on any current replica. After a failure, repeating the call completes the remaining groups.
     */
    public CompletableFuture<Void> changeMembers(Set<String> addedNames, Set<String> removedNames) {
        ChangeMembersRequest request = ChangeMembersRequest.newBuilder()
                .addAllAddedNames(addedNames)
                .addAllRemovedNames(removedNames)
                .build();
        return combineChanges(groups.stream()
                .map(group -> group.changeMembers(request).thenApply(response -> response.getRefusal()))
                .toList());
    }

    /** Each of {@code refusals} is one group's refusal, which is empty if the group has applied the change. */
    static CompletableFuture<Void> combineChanges(List<CompletableFuture<String>> refusals) {
        return CompletableFuture.allOf(refusals.toArray(CompletableFuture<?>[]::new))
                .thenRun(() -> {
                    List<String> reasons = refusals.stream()
                            .map(CompletableFuture::join)
                            .filter(reason -> !reason.isEmpty())
                            .toList();
                    if (reasons.isEmpty()) return;
                    int appliedCount = refusals.size() - reasons.size();
                    checkArgument(appliedCount > 0, "%s", reasons.get(0));
                    throw new IllegalArgumentException(
                            reasons.get(0) + ". The change is partly applied, in " + appliedCount + " of "
                                    + refusals.size() + " groups, so keep the added and removed nodes running."
                                    + " To finish it, remove the cause and repeat the command; to undo it, swap --add and --remove");
                });
    }

    /** Takes over a connection of {@link Purpose#RAFT}. */
    public Assignment acceptConnection(Handshake peer) throws HandshakeException {
        if (hasFailed.get()) {
            throw new HandshakeException("the node has stopped after an error");
        }
        if (peer.channelIndex() < 0 || peer.channelIndex() >= groups.size()) {
            throw new HandshakeException("no group " + peer.channelIndex() + " with groupCount " + groups.size());
        }
        return groups.get(peer.channelIndex()).getAssignment();
    }

    private void stopAfterError(Throwable cause) {
        if (hasFailed.compareAndSet(false, true)) {
            groups.forEach(RaftGroup::halt);
            onFatalError.accept(cause);
        }
    }

    /**
     * Hands each group's leadership to another replica and stops. Blocks, so call it outside the event loops, and before
     * they and the state machines are closed.
     */
    @Override
    public void close() {
        groups.stream().map(RaftGroup::transferLeadership).toList().forEach(CompletableFuture::join);
        closeWithoutTransfer();
    }

    /** Looks like a crash to the other replicas. */
    void closeWithoutTransfer() {
        groups.forEach(RaftGroup::halt);
        try {
            for (RaftGroup<R> group : groups) {
                group.stopNode();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        closeFiles();
    }

    private void closeFiles() {
        Threads.stopExecutor(workers);
        for (RaftGroup<R> group : groups) {
            try {
                group.closeFiles();
            } catch (IOException e) {
                LOG.warn("Closing the log failed", e);
            }
        }
    }
}
