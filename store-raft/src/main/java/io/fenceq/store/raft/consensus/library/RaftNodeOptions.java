package io.fenceq.store.raft.consensus.library;

import com.alipay.sofa.jraft.JRaftServiceFactory;
import com.alipay.sofa.jraft.entity.codec.LogEntryCodecFactory;
import com.alipay.sofa.jraft.entity.codec.v2.LogEntryV2CodecFactory;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import com.alipay.sofa.jraft.util.concurrent.DefaultFixedThreadsExecutorGroup;
import com.google.protobuf.Message;
import io.fenceq.store.raft.consensus.NodeNames;
import io.fenceq.store.raft.consensus.common.Ticks;
import io.fenceq.store.raft.consensus.disk.SlowDiskAllowance;
import io.fenceq.store.raft.consensus.election.ElectionPolicy;
import io.fenceq.store.raft.consensus.node.GroupContext;
import io.fenceq.store.raft.consensus.storage.GroupStorage;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The Raft library's settings for one group, with fenceq's storage, transport and election timeout plugged in. */
final class RaftNodeOptions extends NodeOptions implements RaftRpcAdapter.RequestSender, JRaftServiceFactory {
    /** The election timer checks the leader's silence at this interval plus a random delay of at most the same. */
    static final int ELECTION_CHECK_MILLIS = 40;

    private static final int MAX_BYTES_PER_REQUEST = 256 << 10;

    private static final int MAX_BYTES_PER_FSYNC = 4 << 20;
    private static final long MAX_BYTES_IN_MEMORY = 128 << 20;
    private static final int MAX_LAG_OF_NEW_MEMBER_ENTRIES = 100;
    private static final int QUEUE_CAPACITY = 4_096;

    private final GroupStorage storage;
    private final SlowDiskAllowance diskAllowance;
    private final Supplier<SnapshotStorage> snapshotStorage;
    private final RaftRpcAdapter.RequestSender sender;
    private volatile @Nullable ElectionPolicy electionPolicy;
    private volatile BooleanSupplier isElectionDisabled = () -> false;

    RaftNodeOptions(
            GroupContext context,
            GroupStorage storage,
            List<String> members,
            Supplier<SnapshotStorage> snapshotStorage,
            ReplicationWindow window,
            RaftRpcAdapter.RequestSender sender) {
        this.storage = storage;
        diskAllowance = context.tuning().disk().getAllowance();
        this.snapshotStorage = snapshotStorage;
        this.sender = sender;
        setServiceFactory(this);
        setInitialConf(NodeNames.toConfiguration(members)); // Applies only while the log is empty.
        setSnapshotUri("unused"); // Any value turns snapshots on.
        setSnapshotIntervalSecs(0); // LogRetention triggers them by size.
        setCatchupMargin(MAX_LAG_OF_NEW_MEMBER_ENTRIES);
        setSharedTimerPool(true);
        setSharedElectionTimer(true);
        setSharedVoteTimer(true);
        setSharedStepDownTimer(true);
        setSharedSnapshotTimer(true);
        setAppendEntriesExecutors(new DefaultFixedThreadsExecutorGroup(new ExecutorService[] {context.eventLoop()}));

        RaftOptions raft = new RaftOptions() {
            @Override
            public int getMaxReplicatorInflightMsgs() {
                return window.getRequestLimit();
            }

            /** Also extends a candidate's wait for votes, whose fixed part cannot be changed. */
            @Override
            public int getMaxElectionDelayMs() {
                ElectionPolicy policy = electionPolicy;
                return ELECTION_CHECK_MILLIS + (policy == null ? 0 : policy.getBackoffMillis());
            }
        };
        setRaftOptions(raft);
        raft.setElectionHeartbeatFactor(
                ElectionPolicy.SILENT_LEADER_TIMEOUT_MILLIS / ElectionPolicy.HEARTBEAT_INTERVAL_MILLIS);
        raft.setMaxBodySize(MAX_BYTES_PER_REQUEST);

        raft.setMaxAppendBufferSize(MAX_BYTES_PER_FSYNC);
        raft.setMaxLogsInMemoryBytes(MAX_BYTES_IN_MEMORY);
        raft.setDisruptorBufferSize(QUEUE_CAPACITY);
        // The library's bytewise CRC-64 stays off: every frame and log record has a CRC-32C instead.
    }

    /** Called after the node has derived its fixed timers, the heartbeat's among them, from the long timeout. */
    void setElectionPolicy(ElectionPolicy electionPolicy) {
        this.electionPolicy = electionPolicy;
    }

    /** Called after the last derivation of a timer. The timeout is infinite while {@code condition} holds. */
    void disableElectionWhile(BooleanSupplier condition) {
        isElectionDisabled = condition;
    }

    @Override
    public int getElectionTimeoutMs() {
        if (isElectionDisabled.getAsBoolean()) return Integer.MAX_VALUE;
        ElectionPolicy policy = electionPolicy;
        return policy == null
                ? ElectionPolicy.SILENT_LEADER_TIMEOUT_MILLIS
                : policy.getTimeoutMillis(Ticks.getMonotonicMillis());
    }

    /** A leader steps down when it has not heard from a majority for this long. No read relies on it. */
    @Override
    public int getLeaderLeaseTimeoutMs() {
        return ElectionPolicy.SILENT_LEADER_TIMEOUT_MILLIS + diskAllowance.getMillis();
    }

    @Override
    public void sendRequest(String peerName, Message request, Consumer<Message> callback) {
        sender.sendRequest(peerName, request, callback);
    }

    @Override
    public LogStorage createLogStorage(String uri, RaftOptions raftOptions) {
        return storage.getLog();
    }

    @Override
    public RaftMetaStorage createRaftMetaStorage(String uri, RaftOptions raftOptions) {
        return storage;
    }

    @Override
    public SnapshotStorage createSnapshotStorage(NodeOptions nodeOptions) {
        return snapshotStorage.get();
    }

    @Override
    public LogEntryCodecFactory createLogEntryCodecFactory() {
        return LogEntryV2CodecFactory.getInstance();
    }
}
