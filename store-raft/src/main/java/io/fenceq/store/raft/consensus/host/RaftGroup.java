package io.fenceq.store.raft.consensus.host;

import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.google.common.base.Throwables;
import com.google.common.collect.Maps;
import com.google.protobuf.Message;
import io.fenceq.store.raft.consensus.CatchUpStatus;
import io.fenceq.store.raft.consensus.ChecksumReport;
import io.fenceq.store.raft.consensus.CommittedLog;
import io.fenceq.store.raft.consensus.ConsensusOptions;
import io.fenceq.store.raft.consensus.ConsensusProto.ChangeMembersRequest;
import io.fenceq.store.raft.consensus.ConsensusProto.ChangeMembersResponse;
import io.fenceq.store.raft.consensus.ConsensusProto.ChecksumRequest;
import io.fenceq.store.raft.consensus.ConsensusProto.ChecksumResponse;
import io.fenceq.store.raft.consensus.ConsensusProto.GroupStatus;
import io.fenceq.store.raft.consensus.ConsensusProto.StatusRequest;
import io.fenceq.store.raft.consensus.ConsensusProto.StatusResponse;
import io.fenceq.store.raft.consensus.PreferredLeaders;
import io.fenceq.store.raft.consensus.ProposalCallback;
import io.fenceq.store.raft.consensus.ReplicatedLog;
import io.fenceq.store.raft.consensus.ReplicatedStateMachine;
import io.fenceq.store.raft.consensus.catchup.CatchUp;
import io.fenceq.store.raft.consensus.catchup.CatchUpContext;
import io.fenceq.store.raft.consensus.catchup.CatchUpLimits;
import io.fenceq.store.raft.consensus.commit.EntryApplier;
import io.fenceq.store.raft.consensus.commit.ProposalBatcher;
import io.fenceq.store.raft.consensus.commit.StateChecksums;
import io.fenceq.store.raft.consensus.common.ErrorResponses;
import io.fenceq.store.raft.consensus.common.IoAction;
import io.fenceq.store.raft.consensus.common.Positions;
import io.fenceq.store.raft.consensus.common.Ticks;
import io.fenceq.store.raft.consensus.election.Leadership;
import io.fenceq.store.raft.consensus.library.LibraryInternals;
import io.fenceq.store.raft.consensus.library.RaftNode;
import io.fenceq.store.raft.consensus.log.SegmentedLog;
import io.fenceq.store.raft.consensus.members.MemberChanges;
import io.fenceq.store.raft.consensus.network.Peer;
import io.fenceq.store.raft.consensus.network.PeerNetwork;
import io.fenceq.store.raft.consensus.node.GroupContext;
import io.fenceq.store.raft.consensus.recovery.Generations;
import io.fenceq.store.raft.consensus.recovery.Recovery;
import io.fenceq.store.raft.consensus.recovery.RecoveryState;
import io.fenceq.store.raft.consensus.recovery.VoteState;
import io.fenceq.store.raft.consensus.status.Readiness;
import io.fenceq.store.raft.consensus.status.StatusPoller;
import io.fenceq.store.raft.consensus.storage.GenerationFile;
import io.fenceq.store.raft.consensus.storage.GroupStorage;
import io.fenceq.store.raft.consensus.storage.ReplicaFiles;
import io.fenceq.transport.TransportServer.Assignment;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One replica of one Raft group: assembles its parts, routes its requests, and starts and stops it. */
@SuppressWarnings("FutureReturnValueIgnored") // Each callback handles both outcomes.
final class RaftGroup<R> implements ReplicatedLog<R> {

    private static final long TRANSFER_TIMEOUT_MILLIS = 2_000;

    private static final int MAX_INLINE_APPLY_BYTES = 384 << 10;

    private record Running(
            RaftNode node,
            EntryApplier<?> applier,
            CatchUp catchUp,
            LeaderPlacement leaderPlacement,
            MemberChanges memberChanges) {}

    private final GroupContext context;
    private final ReplicatedStateMachine<R> stateMachine;
    private final Leadership leadership;
    private final ProposalBatcher<R> batcher;
    private final StateChecksums checksums = new StateChecksums();

    private final ReplicaFiles files;
    private final Generations generations;
    private final StatusPoller poller;
    private final Recovery recovery;
    private final PeerNetwork network;
    private final EventLoopIo io;
    private final CatchUpLog catchUpLog;
    private final BooleanSupplier isLoopServingLeader;
    private final Supplier<String> slowNodeSource;
    private final BooleanSupplier isRecoveryLocked;
    private volatile CatchUpStatus catchUpStatus = CatchUpStatus.BEHIND;
    private volatile @Nullable Running running;
    private volatile boolean isHalted;
    private volatile boolean hasLockedPeer;
    private volatile boolean isPreferredInZone;

    private volatile boolean hasSeenAllMembersIntact;
    private CompletableFuture<?> nodeStart = CompletableFuture.completedFuture(null);
    private @Nullable Future<?> ticker;
    private boolean isSavingCommittedEntry;

    /** Opens and verifies the group's files. */
    RaftGroup(
            GroupContext context,
            ReplicatedStateMachine<R> stateMachine,
            CatchUpLog catchUpLog,
            BooleanSupplier isLoopServingLeader,
            Supplier<String> slowNodeSource,
            BooleanSupplier isRecoveryLocked)
            throws IOException {
        this.isRecoveryLocked = isRecoveryLocked;
        this.isLoopServingLeader = isLoopServingLeader;
        this.slowNodeSource = slowNodeSource;
        this.catchUpLog = catchUpLog;
        this.context = context;
        this.stateMachine = stateMachine;
        this.leadership = new Leadership(context);
        this.batcher = new ProposalBatcher<>(context, leadership, stateMachine, this::appendEntry);

        this.files = new ReplicaFiles(context, stateMachine);
        this.network = new PeerNetwork(context, files::getDurableProgress, this::handleRequest, new PeerLiveness());
        this.io = new EventLoopIo(context, network);
        this.generations = GenerationFile.loadGenerations(context, io, this::exchangeStatuses);
        this.poller = new StatusPoller(network, this::createStatusRequest, this::advanceRecovery);
        this.recovery = new Recovery(
                context.group(),
                context.getNodeName(),
                files,
                generations,
                poller,
                System::currentTimeMillis,
                () -> startNode(files.getStorage()));
        leadership.addListener(batcher::appendEntries);
    }

    Assignment getAssignment() {
        return new Assignment(context.eventLoop(), network);
    }

    void start() {
        context.runLater(() -> ticker =
                context.eventLoop().scheduleWithFixedDelay(this::onTick, 0, Ticks.TICK_MILLIS, TimeUnit.MILLISECONDS));
    }

    private void onTick() {
        IoAction tick = () -> {
            network.getPeers().forEach(Peer::maintainConnection);
            exchangeStatuses();
            recovery.onTick(context.identity().hasCluster());
            updatePreference();
            Running current = running;
            if (current != null) {
                if (context.group() == 0) context.identity().saveMemberAddresses(getMemberAddresses());

                current.catchUp().onTick(createStatus().build(), poller.getStatuses());
                catchUpStatus = current.catchUp().getStatus();
                catchUpLog.recordGroup(context.group(), catchUpStatus.isCaughtUp());
                current.leaderPlacement()
                        .onTick(getLeaderPriority(), current.applier().getAppliedIndex(), slowNodeSource.get());
                current.memberChanges().onTick(isLeader());
                saveCommittedEntry();
                if (isInitializing()) hasSeenAllMembersIntact = recovery.areAllMembersIntact();
            }
        };
        tick.runOrReport("Maintaining group " + context.group(), context.onFatalError());
    }

    private void updatePreference() {
        ConsensusOptions options = context.options();
        List<String> members =
                options.leaderZones().selectEqualMembers(options.zone(), getMembers(), network.getZones());
        isPreferredInZone = context.getNodeName()
                .equals(PreferredLeaders.findLeader(context.group(), options.groupCount(), members));
    }

    /** Returns whether this replica is the group's preferred leader among the members whose zones have its priority. */
    boolean isPreferredInZone() {
        return isPreferredInZone;
    }

    /** Each replica reports its own priority, so replicas with different options cannot pass a group back and forth. */
    private int getLeaderPriority() {
        return 2 * context.options().leaderZones().getPriority(context.options().zone()) + (isPreferredInZone ? 1 : 0);
    }

    private void saveCommittedEntry() {
        if (isSavingCommittedEntry) return;
        isSavingCommittedEntry = true;
        io.runOnDisk(
                "Renaming the progress record",
                files.getStorage()::saveCommittedEntry,
                () -> isSavingCommittedEntry = false);
    }

    private void exchangeStatuses() {
        poller.pollPeers();
        advanceRecovery();
    }

    /** May be called on any thread. */
    boolean hasLockedPeer() {
        return hasLockedPeer;
    }

    private void advanceRecovery() {
        // This precedes the comparison after which the replica exchanges votes with a peer.
        hasLockedPeer = poller.getStatuses().entrySet().stream()
                .anyMatch(peer -> peer.getValue().getIsRecoveryLocked()
                        && peer.getValue().getMembersList().contains(peer.getKey())
                        && (!recovery.isIntact() || recovery.getMembers().contains(peer.getKey())));
        runRecoveryStep(recovery::evaluateStatuses);
    }

    private void runRecoveryStep(IoAction evaluation) {
        if (isHalted) return;
        IoAction step = () -> {
            context.identity().resolveCluster(poller.getResponses());
            if (context.identity().hasCluster()) evaluation.run();
        };
        step.runOrReport("Starting group " + context.group(), context.onFatalError());
    }

    private StatusRequest createStatusRequest(String peerName) {
        return StatusRequest.newBuilder()
                .setAddress(requireNonNull(context.options().peers().get(context.getNodeName())))
                .setIsAddedNode(context.identity().isAddedNode())
                .setGenerations(generations.getSavedPair(peerName))
                .build();
    }

    private StatusResponse createStatusFor(Peer requester) {
        return context.identity()
                .createStatus()
                .setZone(context.options().zone())
                .putAllMemberAddresses(getMemberAddresses())
                .setGroup(createStatus()
                        .setWitnessedProgress(requester.getEarlierProgress())
                        .setGenerations(generations.getSavedPair(requester.getName())))
                .build();
    }

    private GroupStatus.Builder createStatus() {
        Running current = running;
        GroupStatus.Builder status = recovery.createOwnStatus()
                .setIsLeader(isLeader())
                .setIsRecoveryLocked(isRecoveryLocked.getAsBoolean())
                .setLeaderPriority(getLeaderPriority())
                .setIsNodeCaughtUp(catchUpLog.isNodeCaughtUp())
                .setIsDiskSlow(context.tuning().disk().getAllowance().getMillis() > 0);
        if (current != null)
            current.catchUp()
                    .addToStatus(status.setAppliedIndex(current.applier().getAppliedIndex())
                            .setIsFollower(current.node().isFollower()));
        return status;
    }

    private void startNode(GroupStorage storage) {
        IoAction start = () -> {
            if (!recovery.isIntact() && !getMembers().contains(context.getNodeName()))
                context.identity().markAsAddedNode();
            RaftNode node = new RaftNode(context, storage, recovery, network);
            EntryApplier<R> applier = new EntryApplier<>(context, storage, stateMachine, leadership, checksums);
            // A group of one elects this node inside start(). The lock delays that news until running is set.
            Running started = new Running(
                    node,
                    applier,
                    createCatchUp(node),
                    new LeaderPlacement(context, node, poller, network, leadership),
                    new MemberChanges(context.group(), context.getNodeName(), node, network, poller));
            synchronized (leadership) {
                node.start(applier, () -> canWriteOnEventLoop(storage.getLog()), this::canApplyOnEventLoop);
                running = started;
            }
        };
        nodeStart = CompletableFuture.runAsync(
                () -> start.runOrReport("Starting group " + context.group(), context.onFatalError()),
                context.workers());
    }

    private CatchUp createCatchUp(RaftNode node) throws IOException {
        CatchUpLimits limits = CatchUpLimits.of(context.tuning().snapshotIntervalBytes());
        return new CatchUp(
                new CatchUpContext(
                        context.group(),
                        context.getNodeName(),
                        context.getDirectory(),
                        context.tuning().disk(),
                        limits,
                        node.getStorage(),
                        io),
                stateMachine,
                node::takeSnapshot,
                node::installSnapshot,
                new SecureRandom().nextLong());
    }

    /** A follower's loop has nothing else to do during an fsync, unless it also serves the clients of a leader. */
    private boolean canWriteOnEventLoop(SegmentedLog log) {
        return !isLeader() && !isLoopServingLeader.getAsBoolean() && !log.wasSlowRecently();
    }

    /** Larger entries are worth the hand-off, because the loop can serve reads meanwhile. */
    private boolean canApplyOnEventLoop() {
        return isLeader()
                && batcher.getBytesInFlight() <= MAX_INLINE_APPLY_BYTES
                && stateMachine.canApplyWithoutWaiting();
    }

    private void handleRequest(Peer sender, Message request, Consumer<Message> responder) {
        Running current = running;
        if (current != null) current.node().recordRequest(sender.getName());
        if (request instanceof StatusRequest statusRequest) {
            runRecoveryStep(() -> recovery.evaluateRequest(sender.getName(), statusRequest));
            responder.accept(createStatusFor(sender));
        } else if (current == null || isHalted) {
            responder.accept(ErrorResponses.createError("Node " + context.getNodeName() + " is not running"));

        } else if (request instanceof ChecksumRequest checksumRequest) {
            respondWhenDone(
                    checksums
                            .getChecksum(checksumRequest.getIndex())
                            .thenApply(checksum -> ChecksumResponse.newBuilder()
                                    .setChecksum(checksum)
                                    .build()),
                    responder);
        } else if (request instanceof ChangeMembersRequest change) {
            respondWhenDone(startMemberChange(current, change), responder);
        } else if (request instanceof InstallSnapshotRequest install
                && !current.node()
                        .checkLeaderLog(
                                sender.getName(),
                                install.getTerm(),
                                List.of(Positions.of(
                                        install.getMeta().getLastIncludedTerm(),
                                        install.getMeta().getLastIncludedIndex())))) {
            responder.accept(ErrorResponses.createError("The snapshot lacks a committed entry"));
        } else if (!current.catchUp().handleRequest(sender.getName(), request, responder)) {
            current.node().handleRequest(sender.getName(), request, responder);
        }
    }

    private final class PeerLiveness implements PeerNetwork.LivenessListener {
        @Override
        public void onDisconnect(String peerName) {
            Running current = running;
            if (current != null) current.node().handleDisconnect(peerName);
        }

        @Override
        public void onRequestBytes(String peerName) {
            Running current = running;
            if (current != null) current.node().recordRequestBytes(peerName);
        }

        @Override
        public void onKeepAlive(String peerName) {
            Running current = running;
            if (current != null) current.node().recordFollowerActivity(peerName);
        }
    }

    private static void respondWhenDone(CompletableFuture<? extends Message> response, Consumer<Message> responder) {
        response.whenComplete((message, failure) ->
                responder.accept(failure == null ? message : ErrorResponses.createError(describeFailure(failure))));
    }

    private static String describeFailure(Throwable failure) {
        Throwable cause = Throwables.getRootCause(failure);
        return Objects.requireNonNullElse(cause.getMessage(), cause.toString());
    }

    private void appendEntry(Task task) {
        LibraryInternals.appendEntry(requireNonNull(running).node().getLibraryNode(), task);
    }

    @Override
    public void proposeCommand(ByteBuffer command, ProposalCallback<R> callback) {
        if (command.remaining() > MAX_COMMAND_BYTES) {
            throw new IllegalArgumentException(
                    "command of " + command.remaining() + " bytes exceeds " + MAX_COMMAND_BYTES);
        }
        batcher.submitProposal(command, callback);
    }

    @Override
    public boolean isLeader() {
        return leadership.isLeader();
    }

    @Override
    public @Nullable String getLeaderName() {
        return leadership.getLeaderName();
    }

    @Override
    public long getTerm() {
        return leadership.getTerm();
    }

    @Override
    public boolean canServeReads() {
        return running != null && !isHalted && recovery.isIntact();
    }

    @Override
    public CatchUpStatus getCatchUpStatus() {
        return isHalted ? CatchUpStatus.BEHIND : catchUpStatus;
    }

    @Override
    public Optional<CommittedLog> findCommittedLog() {
        return Optional.ofNullable(running)
                .map(current -> new StoredCommittedLog(
                        files.getStorage(), leadership, current.catchUp(), context::runOnEventLoop));
    }

    @Override
    public void addLeadershipListener(Runnable listener) {
        leadership.addListener(listener);
    }

    @Override
    public CompletableFuture<ChecksumReport> compareChecksums() {
        if (!isLeader()) {
            return CompletableFuture.failedFuture(
                    new IOException("Node " + context.getNodeName() + " does not lead group " + context.group()));
        }
        StateChecksums.IndexClosure done = new StateChecksums.IndexClosure();
        appendEntry(new Task(ByteBuffer.wrap(new byte[] {ProposalBatcher.CHECKSUM_ENTRY}), done));
        List<String> members = getMembers();
        return done.index.thenCompose(
                index -> checksums.collectChecksums(index, context.getNodeName(), members, network));
    }

    boolean isInitializing() {
        return context.identity().isInitializationRequested()
                && !hasSeenAllMembersIntact
                && !context.identity().isAddedNode()
                && context.identity().getInitialMembers().contains(context.getNodeName());
    }

    RecoveryState getRecoveryState() {
        return recovery.getState();
    }

    @Nullable
    String findMajorityLoss() {
        return recovery.findMajorityLoss();
    }

    void acceptMajorityLoss() {
        recovery.acceptMajorityLoss();
    }

    long getLegacyMinEpoch() {
        VoteState votes = files.findVotes();
        return votes == null ? 0 : votes.getRecord().getLegacyMinEpoch();
    }

    boolean isCopy() {
        VoteState votes = files.findVotes();
        return votes != null && votes.isCopy();
    }

    CompletableFuture<Void> acceptRollback() {
        return CompletableFuture.completedFuture(null)
                .thenComposeAsync(unused -> startRecoveryTerm(), context.eventLoop());
    }

    private CompletableFuture<Void> startRecoveryTerm() {
        // A suspect replica gets its term and generations from its survey.
        if (!recovery.isIntact()) return CompletableFuture.completedFuture(null);
        try {
            Running current = running;
            if (current == null || isHalted) throw new IOException("Group " + context.group() + " is not running");
            long term = recovery.acceptRollback();
            return CompletableFuture.runAsync(() -> current.node().raiseTerm(term), context.workers());
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /** Returns the members, sorted by name, or none while a suspect replica has no survey. */
    List<String> getMembers() {
        return recovery.getMembers();
    }

    /** Returns the addresses of the members in this replica's log, and during a change also those of the old ones. */
    Map<String, String> getMemberAddresses() {
        return network.getAddresses(files.getAllMembers());
    }

    /** Completes, on the event loop, with why this replica is not ready, or with an empty string. */
    CompletableFuture<String> checkReadiness() {
        return CompletableFuture.completedFuture(null)
                .thenApplyAsync(
                        unused -> isHalted
                                ? "this replica has stopped"
                                : Readiness.findUnmetCondition(
                                        context.getNodeName(),
                                        createStatus().build(),
                                        Maps.filterKeys(poller.getStatuses(), network::isLinked)),
                        context.eventLoop());
    }

    List<String> getKnownAddresses() {
        return Stream.concat(
                        context.options().peers().values().stream(),
                        network.getPeers().stream().map(Peer::getAddress))
                .distinct()
                .toList();
    }

    /** Has the group's leader carry out {@code request}. */
    CompletableFuture<ChangeMembersResponse> changeMembers(ChangeMembersRequest request) {
        Running current = running;
        String leaderName = getLeaderName();
        if (current == null || leaderName == null) {
            return CompletableFuture.failedFuture(new IOException("Group " + context.group() + " has no leader"));
        }
        if (!leaderName.equals(context.getNodeName())) {
            return network.callPeer(leaderName, request, ChangeMembersResponse.class);
        }
        return CompletableFuture.completedFuture(request)
                .thenComposeAsync(change -> startMemberChange(current, change), context.eventLoop());
    }

    private CompletableFuture<ChangeMembersResponse> startMemberChange(Running current, ChangeMembersRequest request) {
        if (!context.options().isSingleReplica() || getMembers().size() > 1 || request.getAddedNamesCount() == 0)
            return current.memberChanges().changeMembers(request);
        return CompletableFuture.completedFuture(ChangeMembersResponse.newBuilder()
                .setRefusal("Adding replicas is refused: node " + context.getNodeName() + " runs with --single-replica")
                .build());
    }

    /** Hands leadership over. The future completes once another replica leads, or at a timeout, and never fails. */
    CompletableFuture<Void> transferLeadership() {
        CompletableFuture<Void> transfer = new CompletableFuture<>();
        context.runLater(() -> {
            leadership.addListener(() -> {
                if (getLeaderName() != null) {
                    transfer.complete(null);
                }
            });
            Running current = running;
            if (current == null
                    || isHalted
                    || !isLeader()
                    || !current.leaderPlacement().transferLeadership()) {
                transfer.complete(null);
            }
        });
        return transfer.completeOnTimeout(null, TRANSFER_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Makes the replica silent, as if its process had ended. Does not block; may be called on any thread. */
    void halt() {
        isHalted = true;
        context.runOnEventLoop(() -> {
            if (ticker != null) {
                ticker.cancel(false);
            }
            network.close();
            leadership.close();
        });
    }

    /** Waits for the Raft node to stop. Call it outside the event loop, after {@link #halt}. */
    void stopNode() throws InterruptedException {
        CompletableFuture.supplyAsync(() -> nodeStart, context.eventLoop())
                .join()
                .join();
        io.close();
        Running current = running;
        if (current != null) {
            current.node().stop();
        }
    }

    void closeFiles() throws IOException {
        files.close();
    }
}
