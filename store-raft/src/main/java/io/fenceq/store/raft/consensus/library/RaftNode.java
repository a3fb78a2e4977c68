package io.fenceq.store.raft.consensus.library;

import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import com.alipay.sofa.jraft.util.ThreadPoolsFactory;
import com.google.protobuf.Message;
import io.fenceq.store.raft.consensus.ConsensusProto.Position;
import io.fenceq.store.raft.consensus.NodeNames;
import io.fenceq.store.raft.consensus.catchup.OnDemandSnapshots;
import io.fenceq.store.raft.consensus.commit.EntryApplier;
import io.fenceq.store.raft.consensus.commit.ProposalBatcher;
import io.fenceq.store.raft.consensus.common.ErrorResponses;
import io.fenceq.store.raft.consensus.common.Positions;
import io.fenceq.store.raft.consensus.common.Threads;
import io.fenceq.store.raft.consensus.common.Ticks;
import io.fenceq.store.raft.consensus.election.ElectionPolicy;
import io.fenceq.store.raft.consensus.members.MemberChanges;
import io.fenceq.store.raft.consensus.network.Peer;
import io.fenceq.store.raft.consensus.network.PeerNetwork;
import io.fenceq.store.raft.consensus.node.GroupContext;
import io.fenceq.store.raft.consensus.recovery.CommittedEntryLostException;
import io.fenceq.store.raft.consensus.recovery.Recovery;
import io.fenceq.store.raft.consensus.storage.GroupStorage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The Raft library's node for one group, and the gate that its requests pass in both directions. */
public final class RaftNode implements MemberChanges.Leader {
    private static final long FOLLOWER_APPLY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final AtomicLong INSTANCE_COUNT = new AtomicLong();

    private final GroupContext context;
    private final GroupStorage storage;
    private final Recovery recovery;
    private final PeerNetwork network;
    private final ElectionPolicy electionPolicy;
    private final EventLoopExecutor executor;
    private final NodeImpl node;
    private final ReplicationWindow window = new ReplicationWindow();

    private final Map<String, CatchUpPacer> pacersByPeer = new HashMap<>();
    /** The pacers whose timer is running. */
    private final Set<CatchUpPacer> polledPacers = new HashSet<>();

    private final List<LibraryQueue> queues = new ArrayList<>();
    private long lastCommitNanos = System.nanoTime();

    public RaftNode(GroupContext context, GroupStorage storage, Recovery recovery, PeerNetwork network) {
        this.context = context;
        this.storage = storage;
        this.recovery = recovery;
        this.network = network;
        this.electionPolicy = new ElectionPolicy(
                context.getNodeName(),
                this::isPeerAlive,
                context.tuning().disk().getAllowance()::getMillis,
                Ticks.getMonotonicMillis());
        // The library keeps static registries by group ID. Requests are routed by connection, so the ID can be local.
        String groupId = "group" + context.group() + "-" + INSTANCE_COUNT.incrementAndGet();
        this.executor = new EventLoopExecutor(context);
        ThreadPoolsFactory.registerThreadPool(groupId, executor);
        PeerId peerId = NodeNames.toPeerId(context.getNodeName());
        NodeManager.getInstance().addAddress(peerId.getEndpoint());
        this.node = new NodeImpl(groupId, peerId);
    }

    /** Blocks, so call it outside the event loop. */
    public void start(EntryApplier<?> applier, BooleanSupplier canWriteOnEventLoop, BooleanSupplier canApplyOnEventLoop)
            throws IOException {
        // The library asks for the snapshot storage between creating its queues and using them.
        Supplier<SnapshotStorage> snapshots = () -> {
            queues.add(new LibraryQueue(context, node, LibraryInternals.QueueKind.LOG, canWriteOnEventLoop));
            queues.add(new LibraryQueue(context, node, LibraryInternals.QueueKind.APPLY, canApplyOnEventLoop));
            return new OnDemandSnapshots(storage);
        };
        RaftNodeOptions options =
                new RaftNodeOptions(context, storage, recovery.getMembers(), snapshots, window, this::sendRequest);
        options.setFsm(applier);
        if (!node.init(options)) {
            throw new IOException("The Raft library refused the log in " + context.getDirectory());
        }
        options.setElectionPolicy(electionPolicy);
        node.resetElectionTimeoutMs(RaftNodeOptions.ELECTION_CHECK_MILLIS);
        options.disableElectionWhile(this::isElectionDisabled);
    }

    /** The only member of a configuration elects itself without a request that {@link #sendRequest} could drop. */
    private boolean isElectionDisabled() {
        return !recovery.isIntact() && getMembers().equals(List.of(context.getNodeName()));
    }

    public NodeImpl getLibraryNode() {
        return node;
    }

    public boolean isFollower() {
        return node.getNodeState() == State.STATE_FOLLOWER;
    }

    public GroupStorage getStorage() {
        return storage;
    }

    public void recordRequest(String peerName) {
        electionPolicy.recordRequest(peerName, Ticks.getMonotonicMillis());
    }

    /**
     * Counts a part of the leader's request as a heartbeat. The leader must also answer this replica, because socket buffers
     * still deliver megabytes after its process has stopped.
     */
    public void recordRequestBytes(String peerName) {
        if (electionPolicy.isExpectedLeader(peerName) && isPeerAlive(peerName))
            LibraryInternals.recordLeaderActivity(node);
    }

    /** Postpones a leader's step-down. The library alone counts from the time at which an answered request was sent. */
    public void recordFollowerActivity(String peerName) {
        LibraryInternals.recordFollowerActivity(node, NodeNames.toPeerId(peerName));
    }

    /** Starts an election if {@code peerName} was the leader. If no worker is free, the election timer does. */
    public void handleDisconnect(String peerName) {
        if (electionPolicy.recordDisconnect(peerName))
            context.tryRunOnWorker(() -> LibraryInternals.checkElectionTimeout(node));
    }

    /** Raises the current term to at least {@code term}. Blocks, and requires an intact replica, because it can campaign. */
    public void raiseTerm(long term) {
        // The library steps down for any request with a higher term, and checks no sender of this one.
        node.handleTimeoutNowRequest(
                TimeoutNowRequest.newBuilder().setTerm(term).buildPartial(), new ResponseClosure(response -> {}));
    }

    private boolean isPeerAlive(String peerName) {
        Peer peer = network.findPeer(peerName);
        return peer != null && peer.isAlive();
    }

    private void sendRequest(String peerName, Message request, Consumer<Message> callback) {
        if (request instanceof AppendEntriesRequest append) {
            int byteCount = append.getData().size();
            window.recordRequest(peerName, byteCount);
            context.runOnEventLoop(() -> {
                electionPolicy.recordLeader(context.getNodeName());
                recordSentEntries(append);
                Runnable sendAction = () -> network.sendRequest(peerName, request, response -> {
                    window.recordResponse(peerName, byteCount);
                    if (response instanceof AppendEntriesResponse) recordFollowerActivity(peerName);
                    callback.accept(response);
                });
                paceRequest(peerName, append, sendAction);
            });
        } else if (request instanceof RequestVoteRequest vote) {
            // The library treats a vote that is never answered like a rejected one.
            if (recovery.canExchangeVotesWith(peerName)
                    && recovery.canCampaign(Positions.getCandidateLastEntry(vote))
                    && admitCandidate(context.getNodeName(), vote)) {
                network.sendRequest(
                        peerName, request, response -> context.tryRunOnWorker(() -> callback.accept(response)));
            }
        } else {
            network.sendRequest(peerName, request, callback);
        }
    }

    private void paceRequest(String peerName, AppendEntriesRequest request, Runnable sendAction) {
        long nowNanos = System.nanoTime();
        CatchUpPacer pacer = pacersByPeer.computeIfAbsent(
                peerName, name -> new CatchUpPacer(context.options().groupCount(), nowNanos));
        pacer.recordCommittedIndex(request.getCommittedIndex(), nowNanos);
        if (request.getEntriesCount() == 0) {
            sendAction.run();
            return;
        }
        pacer.addRequest(
                request.getPrevLogIndex() + request.getEntriesCount(),
                request.getData().size(),
                sendAction);
        if (!polledPacers.contains(pacer)) pollPacer(pacer);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The timer is never cancelled.
    private void pollPacer(CatchUpPacer pacer) {
        if (pacer.sendDueRequests(storage.getLog().getAppendedBytes(), System.nanoTime())) {
            polledPacers.add(pacer);
            context.eventLoop()
                    .schedule(() -> pollPacer(pacer), CatchUpPacer.POLL_INTERVAL_NANOS, TimeUnit.NANOSECONDS);
        } else {
            polledPacers.remove(pacer);
        }
    }

    private void recordSentEntries(AppendEntriesRequest request) {
        int entryCount = request.getEntriesCount();
        if (entryCount > 0) {
            long term = request.getEntries(entryCount - 1).getTerm();
            recovery.recordSentEntry(Positions.of(term, request.getPrevLogIndex() + entryCount));
        }
    }

    private boolean admitCandidate(String candidate, RequestVoteRequest request) {
        if (!request.getPreVote()) {
            electionPolicy.recordCandidate(candidate, request.getTerm());
            return true;
        }
        int logComparison = Positions.ORDER.compare(Positions.getCandidateLastEntry(request), storage.getLastEntry());
        return electionPolicy.admitPreVote(candidate, logComparison, System.nanoTime());
    }

    /** Runs on the event loop, and passes the requests that can wait for the disk to a worker. */
    public void handleRequest(String senderName, Message request, Consumer<Message> responder) {
        RpcRequestClosure done = new ResponseClosure(responder);
        if (request instanceof AppendEntriesRequest append) {
            if (!checkLeaderLog(senderName, append.getTerm(), listPositions(append))) return;
            if (append.getTerm() >= storage.getTerm()) {
                electionPolicy.recordLeader(senderName);
            }
            AppendEntriesRequest remainder = SnapshotPrefix.removeCoveredEntries(append, storage.getSnapshot());
            Message response = node.handleAppendEntriesRequest(paceCommitIndex(remainder), done);
            if (response != null) {
                responder.accept(response);
            }
        } else if (request instanceof RequestVoteRequest vote
                && recovery.canExchangeVotesWith(senderName)
                && recovery.canVoteFor(Positions.getCandidateLastEntry(vote))
                && admitCandidate(senderName, vote)) {
            context.respondOnWorker(
                    () -> vote.getPreVote() ? handlePreVote(vote) : node.handleRequestVoteRequest(vote), responder);
        } else if (request instanceof TimeoutNowRequest timeoutNow && recovery.isIntact()) {
            context.respondOnWorker(() -> node.handleTimeoutNowRequest(timeoutNow, done), done::sendResponse);

        } else {
            done.sendResponse(ErrorResponses.createError("Node " + context.getNodeName() + " abstains"));
        }
    }

    /**
     * Raft requires votes regardless of the voter's configuration, which can be outdated. The library refuses the pre-vote of a
     * candidate outside it, but stores nothing about a pre-vote, so it gets the request under the name of a member.
     */
    private Message handlePreVote(RequestVoteRequest request) {
        if (isElectionDisabled()) {
            // With an infinite timeout, the library takes the last leader to be alive.
            return RequestVoteResponse.newBuilder()
                    .setTerm(storage.getTerm())
                    .setGranted(true)
                    .build();
        }
        Configuration configuration = node.getCurrentConf();
        return node.handlePreVoteRequest(
                configuration.contains(PeerId.parsePeer(request.getServerId()))
                        ? request
                        : request.toBuilder()
                                .setServerId(configuration.getPeers().get(0).toString())
                                .build());
    }

    private static List<Position> listPositions(AppendEntriesRequest request) {
        List<Position> positions = new ArrayList<>();
        positions.add(Positions.of(request.getPrevLogTerm(), request.getPrevLogIndex()));
        for (EntryMeta entry : request.getEntriesList()) {
            positions.add(Positions.of(entry.getTerm(), request.getPrevLogIndex() + positions.size()));
        }
        return positions;
    }

    /** Stops the replica and returns false if a current leader with {@code leaderEntries} lacks a committed entry. */
    public boolean checkLeaderLog(String leaderName, long leaderTerm, List<Position> leaderEntries) {
        Position committedEntry = storage.getCommittedEntry();
        if (leaderTerm < storage.getTerm()) return true; // The library rejects the request.
        for (Position entry : leaderEntries) {
            if (Positions.areInConflict(entry, committedEntry)) {
                context.onFatalError()
                        .accept(new CommittedEntryLostException("Group " + context.group() + ": entry "
                                + Positions.format(committedEntry) + " is committed, but the leader " + leaderName
                                + " has " + Positions.format(entry)));
                return false;
            }
        }
        return true;
    }

    /** Calls {@code callback} on the event loop. */
    public void installSnapshot(InstallSnapshotRequest request, Consumer<Message> callback) {
        RpcRequestClosure done = new ResponseClosure(response -> context.runLater(() -> callback.accept(response)));
        context.respondOnWorker(() -> node.handleInstallSnapshot(request, done), done::sendResponse);
    }

    /** Calls {@code onDone} on the event loop, also after a failure. */
    public void takeSnapshot(Runnable onDone) {
        node.snapshot(status -> context.runLater(onDone));
    }

    @Override
    public List<String> getMembers() {
        return NodeNames.toSortedNames(node.getCurrentConf());
    }

    @Override
    public void changeMembers(Set<String> members, Consumer<@Nullable String> callback) {
        node.changePeers(
                NodeNames.toConfiguration(members),
                status -> callback.accept(status.isOk() ? null : String.valueOf(status.getErrorMsg())));
    }

    @Override
    public void appendEmptyEntry() {
        node.apply(new Task(ByteBuffer.wrap(new byte[] {ProposalBatcher.COMMANDS_ENTRY}), status -> {}));
    }

    /** Hides most advances of the commit index, so that a follower's apply thread wakes once for several entries. */
    private AppendEntriesRequest paceCommitIndex(AppendEntriesRequest request) {
        long nowNanos = System.nanoTime();
        if (request.getEntriesCount() > 0 && nowNanos - lastCommitNanos < FOLLOWER_APPLY_INTERVAL_NANOS) {
            return request.toBuilder().setCommittedIndex(0).build();
        }
        lastCommitNanos = nowNanos;
        return request;
    }

    /** Blocks, so call it outside the event loop, which must still be running. */
    public void stop() throws InterruptedException {
        executor.allowBlockingTasks();
        node.shutdown();
        node.join();
        queues.forEach(LibraryQueue::close);
    }

    private static final class ResponseClosure extends RpcRequestClosure {
        private final Consumer<Message> responder;
        private final AtomicBoolean hasResponded = new AtomicBoolean();

        ResponseClosure(Consumer<Message> responder) {
            super(null);
            this.responder = responder;
        }

        @Override
        public void sendResponse(Message response) {
            if (hasResponded.compareAndSet(false, true)) {
                responder.accept(response);
            }
        }
    }

    /**
     * Runs the library's callbacks on the event loop, so that a new entry reaches the followers' sockets without passing
     * through a pool. Only the callbacks of a shutdown block, and those get threads of their own.
     */
    private static final class EventLoopExecutor extends ThreadPoolExecutor {
        private volatile @Nullable GroupContext context;

        EventLoopExecutor(GroupContext context) {
            super(
                    0,
                    Integer.MAX_VALUE,
                    1,
                    TimeUnit.SECONDS,
                    new SynchronousQueue<>(),
                    Threads.createFactory("raft-stop"));
            this.context = context;
        }

        void allowBlockingTasks() {
            context = null;
        }

        @Override
        public void execute(Runnable task) {
            GroupContext current = context;
            if (current == null) {
                super.execute(task);
            } else {
                current.runLater(task);
            }
        }
    }
}
