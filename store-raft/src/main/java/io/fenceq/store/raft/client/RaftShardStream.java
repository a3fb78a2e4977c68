package io.fenceq.store.raft.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import io.fenceq.store.LayoutRow;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.ReplicaSetEntry;
import io.fenceq.store.RetryingSlotStore;
import io.fenceq.store.ShardLocation;
import io.fenceq.store.SlotStore;
import io.fenceq.store.StoreLayout;
import io.fenceq.store.raft.codec.WriteCodec;
import io.fenceq.store.raft.consensus.ConsensusProto.Position;
import io.fenceq.store.raft.rpc.ClusterDescription;
import io.fenceq.store.raft.rpc.ExportChunk;
import io.fenceq.store.raft.rpc.GroupLeader;
import io.fenceq.store.raft.rpc.LoggedOperations;
import io.fenceq.store.raft.rpc.Messages;
import io.fenceq.store.raft.rpc.OperatorAction;
import io.fenceq.store.raft.rpc.StreamChunk;
import io.fenceq.store.stream.CommitPage;
import io.fenceq.store.stream.LogPosition;
import io.fenceq.store.stream.RowPage;
import io.fenceq.store.stream.ShardStream;
import io.fenceq.store.stream.StreamGapException;
import io.fenceq.store.stream.StreamPosition;
import io.fenceq.store.stream.StreamThrottle;
import io.fenceq.transport.EventLoops;
import io.fenceq.transport.Frames;
import io.fenceq.transport.TransportSecurity;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The shard stream of the built-in store. The leaders serve rows from a recent snapshot, and commits from their logs. */
public final class RaftShardStream implements ShardStream {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(15);

    private final EventLoop eventLoop;
    private final ShardedStore store;
    private final SlotStore slotStore;
    private final CutRouter cuts;
    private final Map<Long, Group> groupsByLogId = new ConcurrentHashMap<>();

    /** {@code seedAddresses} must satisfy {@link ClusterDiscovery}. */
    public static RaftShardStream connect(TransportSecurity security, List<String> seedAddresses, String clientName)
            throws IOException, InterruptedException {
        EventLoop eventLoop = EventLoops.createEventLoop("fenceq-stream");
        try {
            SeedLayout found = StoreAdmin.retryCall(
                    CONNECT_TIMEOUT, new ClusterDiscovery(eventLoop, security, seedAddresses, clientName)::findLayout);
            var stream = new RaftShardStream(
                    eventLoop,
                    CompletableFuture.supplyAsync(
                                    () -> new ShardedStore(eventLoop, security, seedAddresses, clientName, found),
                                    eventLoop)
                            .join(),
                    new CutRouter(eventLoop, security, clientName));
            if (found.layout().version() == 0) stream.checkBinding();
            return stream;
        } catch (IOException | InterruptedException | RuntimeException e) {
            EventLoops.stopEventLoop(eventLoop);
            throw e;
        }
    }

    private RaftShardStream(EventLoop eventLoop, ShardedStore store, CutRouter cuts) {
        this.cuts = cuts;
        this.eventLoop = eventLoop;
        this.store = store;
        slotStore = new RetryingSlotStore(store, eventLoop);
    }

    /** Returns a store that shares this stream's connections and layout. */
    public SlotStore getSlotStore() {
        return slotStore;
    }

    /** Has a store node write an audit record with this process's identity. The action must not begin unless this returns. */
    public void recordAction(OperatorAction action, String arguments) throws IOException, InterruptedException {
        var unused = getGroup(0)
                .callLeader(
                        Messages.RECORD_ACTION,
                        body -> Frames.writeString(Frames.writeString(body, action.name()), arguments),
                        body -> true);
    }

    /** Records the current addresses of all sets in the layout, if one is stored. New clients find the sets through those. */
    public void updateAddresses() throws IOException, InterruptedException {
        Map<Long, List<ReplicaSetEntry.Node>> nodesBySetId = new HashMap<>();
        if (readLayout().version() == 0) return;
        for (ReplicaSetEntry set : getLayout().sets()) nodesBySetId.put(set.id(), readNodes(set));
        StoreLayout layout = LayoutRow.updateLayout(slotStore, current -> {
            StoreLayout changed = current;
            for (ReplicaSetEntry set : current.sets())
                changed = changed.withSet(set.withNodes(nodesBySetId.getOrDefault(set.id(), set.nodes())));
            return changed;
        });
        LayoutRow.writeCopies(slotStore, layout);
    }

    /** See {@link SeedLayout}. */
    boolean usesStoredAddresses() {
        return store.usesStoredAddresses();
    }

    /** Returns the nodes of {@code set} as its leader knows them. */
    private List<ReplicaSetEntry.Node> readNodes(ReplicaSetEntry set) throws IOException, InterruptedException {
        return getGroup(LayoutRow.getLocation(getLayout(), set.index()).group())
                .callLeader(Messages.DESCRIBE_CLUSTER, body -> {}, ClusterDescription::decode)
                .listNodes();
    }

    @Override
    public StoreLayout getLayout() {
        return store.getLayout();
    }

    @Override
    public StoreLayout readLayout() throws IOException, InterruptedException {
        return LayoutRow.readLayout(slotStore);
    }

    @Override
    public Map<ShardLocation, LeaseRecord> probeLeases() throws IOException, InterruptedException {
        return slotStore.readLeases(readLayout().locations());
    }

    @Override
    public LogPosition readEndPosition(int groupIndex) throws IOException, InterruptedException {
        Group group = getGroup(groupIndex);
        return group.callLeader(Messages.READ_END_POSITION, body -> {}, group::decodePosition);
    }

    @Override
    public RowPage readRows(ShardLocation location, byte[] cursor, long minLogIndex)
            throws IOException, InterruptedException {
        Group group = getGroup(location.group());
        NANOSECONDS.sleep(group.nextPageNanos - System.nanoTime());
        long startNanos = System.nanoTime();
        group.measureCommitLatency();
        StreamChunk result =
                StoreAdmin.retryCall(TIMEOUT, () -> group.requestRows(location.slot(), cursor, minLogIndex));
        long endNanos = System.nanoTime();
        group.nextPageNanos = endNanos + group.throttle.computePauseNanos(endNanos - startNanos);
        return createPage(group, result, minLogIndex);
    }

    /** The first request goes alone, because it may make the leader renew its snapshot. */
    @Override
    public List<RowPage> readFirstPages(List<ShardLocation> locations, long minLogIndex)
            throws IOException, InterruptedException {
        byte[] cursor = {};
        List<RowPage> pages = new ArrayList<>(List.of(readRows(locations.get(0), cursor, minLogIndex)));
        Group group = getGroup(locations.get(0).group());
        List<CompletableFuture<StreamChunk>> results = locations.stream()
                .skip(1)
                .map(location -> group.requestRows(location.slot(), cursor, minLogIndex))
                .toList();
        for (CompletableFuture<StreamChunk> result : results) {
            try {
                pages.add(createPage(group, result.get(), minLogIndex));
            } catch (ExecutionException timeout) {
                pages.add(readRows(locations.get(pages.size()), cursor, minLogIndex));
            }
        }
        return pages;
    }

    private static RowPage createPage(Group group, StreamChunk result, long minLogIndex) throws StreamGapException {
        // The leader has taken this snapshot after a write of its own.
        if (result.index() < minLogIndex) {
            throw new StreamGapException(
                    "the reader is at log index " + minLogIndex + ", but the log ends at " + result.index());
        }
        ExportChunk chunk = result.chunk();
        return new RowPage(
                new LogPosition(group.logId, result.term(), result.index()),
                chunk.lease(),
                chunk.rows(),
                chunk.nextKey());
    }

    @Override
    public CommitPage readCommits(StreamPosition after, long maxLogIndex) throws IOException, InterruptedException {
        BitSet shards = new BitSet();
        after.leasesByShard().keySet().forEach(shards::set);
        LogPosition start = after.log();
        Group group = getGroupOfLog(start.logId());
        StoreLayout layout = getLayout();
        for (int slot : after.leasesByShard().keySet()) {
            ShardLocation location = layout.getLocation(layout.getShardOfSlot(slot));
            if (location.slot() == slot && !group.equals(findGroup(location.group())))
                throw new StreamGapException("the reader's position is not in the log of " + location);
        }
        LoggedOperations result = group.callLeader(
                Messages.READ_COMMITS,
                body -> body.writeLong(start.term())
                        .writeLong(start.index())
                        .writeLong(maxLogIndex)
                        .writeBytes(shards.toByteArray()),
                LoggedOperations::decode);
        if (!result.gap().isEmpty()) throw new StreamGapException(result.gap());
        return after.replayOperations(
                result.operations(), new LogPosition(group.logId, result.term(), result.index()), result.hasMore());
    }

    @Override
    public void retainCommits(long readerId, int groupIndex, long logIndex) {
        Group group = findGroup(groupIndex);
        if (group == null) return;
        eventLoop.execute(() -> {
            RaftStoreClient client = store.findClientById(group.setId);
            if (client == null) return;
            client.broadcastFrame(Messages.startFrame(Messages.RETAIN_COMMITS, Messages.NO_REQUEST_ID)
                    .writeInt(group.index)
                    .writeLong(readerId)
                    .writeLong(logIndex));
        });
    }

    @Override
    public Optional<List<LogPosition>> takeCut() throws IOException, InterruptedException {
        readLayout();
        List<Group> groups = listGroups();
        List<Position> entries;
        try {
            entries = CompletableFuture.completedFuture(groups)
                    .thenComposeAsync(this::requestCut, eventLoop)
                    .get()
                    .positions();
        } catch (ExecutionException e) {
            throw new IllegalStateException(e.getCause());
        }
        if (entries.size() != groups.size()) return Optional.empty();
        return Optional.of(Streams.zip(
                        groups.stream(),
                        entries.stream(),
                        (group, entry) -> new LogPosition(group.logId, entry.getTerm(), entry.getIndex()))
                .toList());
    }

    @Override
    public boolean hasBackupHold(int groupIndex) throws IOException, InterruptedException {
        return getGroup(groupIndex).callLeader(Messages.GET_BACKUP_HOLD, body -> {}, ByteBuf::readBoolean);
    }

    @Override
    public void close() {
        eventLoop.execute(cuts::close);
        eventLoop.submit(store::close).awaitUninterruptibly();
        EventLoops.stopEventLoop(eventLoop);
    }

    /** Runs on the event loop. */
    private CompletableFuture<CutResult> requestCut(List<Group> groups) {
        List<GroupLeader> leaders = new ArrayList<>();
        List<GroupLeader> nodes = new ArrayList<>();
        for (Group group : groups) {
            RaftStoreClient client = store.findClientById(group.setId);
            Optional<GroupLeader> leader = client == null ? Optional.empty() : client.findLeader(group.index);
            if (client == null || leader.isEmpty()) return CompletableFuture.completedFuture(CutResult.LATE);
            leaders.add(leader.orElseThrow());
            if (group.index == 0) nodes.addAll(client.listReplicas());
        }
        return cuts.takeCut(Objects.requireNonNull(store.findClientById(groups.get(0).setId)), leaders, nodes);
    }

    private @Nullable Group findGroup(int groupIndex) {
        StoreLayout layout = getLayout();
        ReplicaSetEntry set = layout.findSet(layout.getSetIndex(groupIndex));
        if (set == null) return null;
        int index = groupIndex % layout.groupsPerSet();
        long logId = Hashing.sha256()
                .newHasher()
                .putLong(set.id())
                .putInt(index)
                .hash()
                .asLong();
        return groupsByLogId.computeIfAbsent(logId, unused -> new Group(set.id(), index, logId));
    }

    private List<Group> listGroups() {
        return getLayout().listGroups().stream()
                .map(this::findGroup)
                .filter(Objects::nonNull)
                .toList();
    }

    private Group getGroup(int groupIndex) throws IOException, InterruptedException {
        if (findGroup(groupIndex) == null) readLayout();
        Group group = findGroup(groupIndex);
        if (group == null) throw new StreamGapException("the replica set of group " + groupIndex + " has been removed");
        return group;
    }

    private Group getGroupOfLog(long logId) throws IOException, InterruptedException {
        Group known = groupsByLogId.get(logId);
        if (known != null && getLayout().findSetById(known.setId) != null) return known;
        readLayout();
        return listGroups().stream()
                .filter(group -> group.logId == logId)
                .findFirst()
                .orElseThrow(() -> new StreamGapException(
                        "the reader's position is of another store, or of a removed replica set"));
    }

    /** Unlike a broker, a reader binds no set. */
    private void checkBinding() throws IOException, InterruptedException {
        StoreLayout layout = getLayout();
        for (ReplicaSetEntry set : layout.sets()) {
            LeaseRecord lease = slotStore.readLease(LayoutRow.getLocation(layout, set.index()));
            if (LayoutRow.isBoundToOtherStore(lease, layout.clusterId()))
                throw ShardedStore.createBindingError(layout, set.index());
        }
    }

    private final class Group {
        final long setId;
        final int index;
        final long logId;
        final StreamThrottle throttle = new StreamThrottle();
        volatile long nextPageNanos = System.nanoTime();
        private CompletableFuture<?> measurement = CompletableFuture.completedFuture(true);

        /** {@code index} is that within the set. */
        Group(long setId, int index, long logId) {
            this.setId = setId;
            this.index = index;
            this.logId = logId;
        }

        LogPosition decodePosition(ByteBuf body) {
            return new LogPosition(logId, body.readLong(), body.readLong());
        }

        /** Times an empty write beside the next page, unless the previous one is still running. */
        synchronized void measureCommitLatency() {
            if (!measurement.isDone()) return;
            long startNanos = System.nanoTime();
            measurement = sendRequest(Messages.WRITE, body -> WriteCodec.encodeRequest(List.of(), body), body -> true)
                    .whenComplete((unused, failure) -> throttle.recordCommit(System.nanoTime() - startNanos));
        }

        CompletableFuture<StreamChunk> requestRows(int shard, byte[] cursor, long minLogIndex) {
            return sendRequest(
                    Messages.READ_ROWS,
                    body -> body.writeInt(shard).writeLong(minLogIndex).writeBytes(cursor),
                    StreamChunk::decode);
        }

        <T> T callLeader(byte type, Consumer<ByteBuf> encoder, Function<ByteBuf, T> decoder)
                throws IOException, InterruptedException {
            try {
                return StoreAdmin.retryCall(TIMEOUT, () -> sendRequest(type, encoder, decoder));
            } catch (IOException e) {
                if (readLayout().findSetById(setId) != null) throw e;
                throw new StreamGapException("a replica set was removed before its commits had been read");
            }
        }

        <T> CompletableFuture<T> sendRequest(byte type, Consumer<ByteBuf> encoder, Function<ByteBuf, T> decoder) {
            return CompletableFuture.completedFuture(setId)
                    .thenComposeAsync(
                            id -> Objects.requireNonNull(store.findClientById(id), "the replica set has been removed")
                                    .sendRequest(type, index, encoder, decoder),
                            eventLoop);
        }
    }
}
