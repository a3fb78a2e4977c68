package io.fenceq.store.raft.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.hash.Hashing;
import io.fenceq.store.Store;
import io.fenceq.store.StoreLayout;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import io.fenceq.store.raft.codec.WriteCodec;
import io.fenceq.store.raft.rpc.ClusterDescription;
import io.fenceq.store.raft.rpc.ExportChunk;
import io.fenceq.store.raft.rpc.GroupLeader;
import io.fenceq.store.raft.rpc.Lists;
import io.fenceq.store.raft.rpc.LoggedOperations;
import io.fenceq.store.raft.rpc.Messages;
import io.fenceq.store.raft.rpc.ReplicaSet;
import io.fenceq.store.raft.rpc.StreamChunk;
import io.fenceq.store.stream.CommitPage;
import io.fenceq.store.stream.LogPosition;
import io.fenceq.store.stream.RowPage;
import io.fenceq.store.stream.ShardStream;
import io.fenceq.store.stream.StreamGapException;
import io.fenceq.store.stream.StreamPosition;
import io.fenceq.store.stream.StreamThrottle;
import io.fenceq.transport.EventLoops;
import io.fenceq.transport.TransportSecurity;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.function.Function;

/** The shard stream of the built-in store. The leaders serve rows from a recent snapshot, and commits from their logs. */
public final class RaftShardStream implements ShardStream {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(15);

    private final EventLoop eventLoop;
    private final Store store;

    /** Numbered as in the layout. */
    private final List<Group> groups = new ArrayList<>();

    /** {@code seedAddresses} must include a running node of each replica set, and satisfy {@link ClusterDiscovery}. */
    public static RaftShardStream connect(TransportSecurity security, List<String> seedAddresses, String clientName)
            throws IOException, InterruptedException {
        EventLoop eventLoop = EventLoops.createEventLoop("fenceq-stream");
        try {
            List<ClusterDescription> sets = StoreAdmin.retryCall(
                    CONNECT_TIMEOUT,
                    new ClusterDiscovery(eventLoop, security, seedAddresses, clientName)::describeSets);
            List<RaftStoreClient> clients = CompletableFuture.supplyAsync(
                            () -> sets.stream()
                                    .map(set ->
                                            new RaftStoreClient(eventLoop, security, set, seedAddresses, clientName))
                                    .toList(),
                            eventLoop)
                    .join();
            var stream = new RaftShardStream(eventLoop, clients);
            stream.checkBinding(sets);
            return stream;
        } catch (IOException | InterruptedException | RuntimeException e) {
            EventLoops.stopEventLoop(eventLoop);
            throw e;
        }
    }

    private RaftShardStream(EventLoop eventLoop, List<RaftStoreClient> sets) {
        this.eventLoop = eventLoop;
        store = sets.size() == 1 ? sets.get(0) : new ShardedStore(List.copyOf(sets));
        for (RaftStoreClient set : sets) {
            for (int index = 0; index < set.getLayout().groupCount(); index++) groups.add(new Group(set, index));
        }
    }

    @Override
    public StoreLayout getLayout() {
        return store.getLayout();
    }

    @Override
    public RowPage readRows(int shard, byte[] cursor, long minLogIndex) throws IOException, InterruptedException {
        Group group = getGroup(shard);
        NANOSECONDS.sleep(group.nextPageNanos - System.nanoTime());
        long startNanos = System.nanoTime();
        group.measureCommitLatency();
        StreamChunk result = StoreAdmin.retryCall(TIMEOUT, () -> group.requestRows(shard, cursor, minLogIndex));
        long endNanos = System.nanoTime();
        group.nextPageNanos = endNanos + group.throttle.computePauseNanos(endNanos - startNanos);
        return createPage(shard, result, minLogIndex);
    }

    /** The first request goes alone, because it may make the leader renew its snapshot. */
    @Override
    public List<RowPage> readFirstPages(List<Integer> shards, long minLogIndex)
            throws IOException, InterruptedException {
        byte[] cursor = {};
        List<RowPage> pages = new ArrayList<>(List.of(readRows(shards.get(0), cursor, minLogIndex)));
        List<CompletableFuture<StreamChunk>> results = shards.stream()
                .skip(1)
                .map(shard -> getGroup(shard).requestRows(shard, cursor, minLogIndex))
                .toList();
        for (CompletableFuture<StreamChunk> result : results) {
            int shard = shards.get(pages.size());
            try {
                pages.add(createPage(shard, result.get(), minLogIndex));
            } catch (ExecutionException timeout) {
                pages.add(readRows(shard, cursor, minLogIndex));
            }
        }
        return pages;
    }

    private RowPage createPage(int shard, StreamChunk result, long minLogIndex) throws StreamGapException {
        // The leader has taken this snapshot after a write of its own.
        if (result.index() < minLogIndex) {
            throw new StreamGapException("the reader is at log index " + minLogIndex + ", but the log of shard " + shard
                    + " ends at " + result.index());
        }
        ExportChunk chunk = result.chunk();
        return new RowPage(
                new LogPosition(getGroup(shard).logId, result.term(), result.index()),
                chunk.lease(),
                chunk.rows(),
                chunk.nextKey());
    }

    @Override
    public CommitPage readCommits(StreamPosition after, long maxLogIndex) throws IOException, InterruptedException {
        BitSet shards = new BitSet();
        after.leasesByShard().keySet().forEach(shards::set);
        LogPosition start = after.log();
        if (shards.stream().anyMatch(shard -> getGroup(shard).logId != start.logId()))
            throw new StreamGapException("the reader's position is of another store, or its shards have moved");
        Group group = getGroup(shards.nextSetBit(0));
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
        Group group = groups.get(groupIndex);
        eventLoop.execute(
                () -> group.set.broadcastFrame(Messages.startFrame(Messages.RETAIN_COMMITS, Messages.NO_REQUEST_ID)
                        .writeInt(group.index)
                        .writeLong(readerId)
                        .writeLong(logIndex)));
    }

    @Override
    public Optional<List<LogPosition>> takeCut() throws InterruptedException {
        try {
            List<GroupLeader> leaders = eventLoop
                    .submit(() -> groups.stream()
                            .flatMap(group -> group.set.findLeader(group.index).stream())
                            .toList())
                    .get();
            if (leaders.size() < groups.size()) return Optional.empty();
            return groups.get(0)
                    .sendRequest(
                            Messages.TAKE_CUT,
                            body -> Lists.writeList(body, leaders, leader -> leader.encode(body)),
                            this::decodeCut)
                    .get();
        } catch (ExecutionException timeout) {
            return Optional.empty();
        }
    }

    @Override
    public void close() {
        eventLoop.submit(store::close).awaitUninterruptibly();
        EventLoops.stopEventLoop(eventLoop);
    }

    private Group getGroup(int shard) {
        return groups.get(getLayout().getGroup(shard));
    }

    /** Unlike a broker, a reader binds no set. */
    private void checkBinding(List<ClusterDescription> sets) throws IOException, InterruptedException {
        long clusterId = ShardedStore.computeClusterId(
                sets.stream().map(ClusterDescription::layout).toList());
        List<WriteOperation> probe = List.of(WriteOperation.createLeaseProbe(ReplicaSet.IDENTITY_SHARD));
        for (ClusterDescription set : sets) {
            Group group = groups.get(set.replicaSet().index() * set.layout().groupCount());
            // The cast fails for an unknown result, so that the probe is repeated.
            WriteResult.Fenced result = StoreAdmin.retryCall(
                    TIMEOUT,
                    () -> group.sendRequest(
                                    Messages.WRITE,
                                    body -> WriteCodec.encodeRequest(probe, body),
                                    WriteCodec::decodeResults)
                            .thenApply(results -> (WriteResult.Fenced) results.get(0)));
            if (ShardedStore.isBoundToOtherSets(result.lease(), clusterId))
                throw ShardedStore.createBindingError(set.replicaSet());
        }
    }

    private Optional<List<LogPosition>> decodeCut(ByteBuf body) {
        if (body.readInt() != groups.size()) return Optional.empty();
        return Optional.of(groups.stream()
                .map(group -> new LogPosition(group.logId, body.readLong(), body.readLong()))
                .toList());
    }

    private final class Group {
        final RaftStoreClient set;
        final int index;
        final long logId;
        final StreamThrottle throttle = new StreamThrottle();
        long nextPageNanos = System.nanoTime();
        private CompletableFuture<?> measurement = CompletableFuture.completedFuture(true);

        /** {@code index} is that within {@code set}. */
        Group(RaftStoreClient set, int index) {
            this.set = set;
            this.index = index;
            logId = Hashing.sha256()
                    .newHasher()
                    .putLong(set.getLayout().clusterId())
                    .putInt(index)
                    .hash()
                    .asLong();
        }

        /** Times an empty write beside the next page, unless the previous one is still running. */
        void measureCommitLatency() {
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
            return StoreAdmin.retryCall(TIMEOUT, () -> sendRequest(type, encoder, decoder));
        }

        <T> CompletableFuture<T> sendRequest(byte type, Consumer<ByteBuf> encoder, Function<ByteBuf, T> decoder) {
            return CompletableFuture.completedFuture(set)
                    .thenComposeAsync(client -> client.sendRequest(type, index, encoder, decoder), eventLoop);
        }
    }
}
