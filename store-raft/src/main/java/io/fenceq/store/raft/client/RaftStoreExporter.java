package io.fenceq.store.raft.client;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.StoreExporter;
import io.fenceq.store.raft.client.AdminConnection.Request;
import io.fenceq.store.raft.rpc.ClusterDescription;
import io.fenceq.store.raft.rpc.ExportChunk;
import io.fenceq.store.raft.rpc.Messages;
import io.fenceq.store.raft.rpc.ReplicaSet;
import io.fenceq.transport.Endpoint;
import io.fenceq.transport.EventLoops;
import io.fenceq.transport.TransportSecurity;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;

/** Exports shards from one snapshot per group. The leaders take all of them in one pause of their writes. */
public final class RaftStoreExporter implements StoreExporter {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(15);
    /** Well below the time after which a node releases an unused snapshot. */
    private static final Duration KEEP_ALIVE_INTERVAL = Duration.ofSeconds(30);

    /** Each failed try can delay the store's writes by a second. */
    private static final int MAX_SNAPSHOT_TRIES = 5;

    private static final Duration SNAPSHOT_RETRY_DELAY = Duration.ofSeconds(3);
    private static final String CLIENT_NAME = "backup";

    private record GroupId(int setIndex, int group) {}

    private record NodeId(Endpoint endpoint, long clusterId) {}

    private record Export(NodeId node, int group, long id, int firstShard) {}

    private final EventLoop eventLoop = EventLoops.createEventLoop("fenceq-export");
    private final TransportSecurity security;
    private final List<ClusterDescription> sets;
    private final Map<NodeId, AdminConnection> connectionsByNode = new HashMap<>();
    private final Map<GroupId, Export> exportsByGroup = new HashMap<>();
    private long keepAliveNanos;

    /** {@code seedAddresses} must include a running node of each replica set, and satisfy {@link ClusterDiscovery}. */
    public RaftStoreExporter(TransportSecurity security, List<String> seedAddresses)
            throws IOException, InterruptedException {
        this.security = security;
        try {
            sets = StoreAdmin.retryCall(
                    CONNECT_TIMEOUT,
                    new ClusterDiscovery(eventLoop, security, seedAddresses, CLIENT_NAME)::describeSets);
        } catch (IOException | InterruptedException e) {
            close();
            throw e;
        }
    }

    @Override
    public int getShardCount() {
        return sets.get(0).layout().getShardCount();
    }

    @Override
    public LeaseRecord exportShard(int shard, ChunkConsumer consumer) throws IOException, InterruptedException {
        if (exportsByGroup.isEmpty()) {
            openExports();
            checkBinding();
            keepAliveNanos = System.nanoTime();
        }
        Export export = requireNonNull(exportsByGroup.get(getGroupId(shard)));
        byte[] nextKey = {};
        while (true) {
            keepExportsAlive();
            ExportChunk chunk = readChunk(export, shard, nextKey);
            consumer.acceptChunk(chunk.rows());
            nextKey = chunk.nextKey();
            if (nextKey.length == 0) return chunk.lease();
        }
    }

    @Override
    public void close() {
        EventLoops.stopEventLoop(eventLoop);
    }

    private void checkBinding() throws IOException, InterruptedException {
        long clusterId = ShardedStore.computeClusterId(
                sets.stream().map(ClusterDescription::layout).toList());
        for (ClusterDescription set : sets) {
            Export export = requireNonNull(
                    exportsByGroup.get(new GroupId(set.replicaSet().index(), 0)));
            LeaseRecord lease =
                    readChunk(export, ReplicaSet.IDENTITY_SHARD, new byte[0]).lease();
            if (ShardedStore.isBoundToOtherSets(lease, clusterId))
                throw ShardedStore.createBindingError(set.replicaSet());
        }
    }

    /** The other groups are idle while one large shard is read. */
    private void keepExportsAlive() throws IOException, InterruptedException {
        if (System.nanoTime() - keepAliveNanos < KEEP_ALIVE_INTERVAL.toNanos()) return;
        for (Export export : exportsByGroup.values()) readChunk(export, export.firstShard(), new byte[0]);
        keepAliveNanos = System.nanoTime();
    }

    private ExportChunk readChunk(Export export, int shard, byte[] fromKey) throws IOException, InterruptedException {
        Request<ExportChunk> request = new Request<>(
                Messages.READ_EXPORT,
                body -> body.writeInt(export.group())
                        .writeLong(export.id())
                        .writeInt(shard)
                        .writeBytes(fromKey),
                ExportChunk::decode,
                TIMEOUT);
        return StoreAdmin.retryCall(TIMEOUT, () -> sendRequest(export.node(), request));
    }

    private GroupId getGroupId(int shard) {
        int setIndex = sets.get(0).replicaSet().getSetIndex(shard);
        return new GroupId(setIndex, sets.get(setIndex).layout().getGroup(shard));
    }

    private void openExports() throws IOException, InterruptedException {
        Map<GroupId, Integer> firstShardsByGroup = new HashMap<>();
        for (int shard = 0; shard < getShardCount(); shard++) firstShardsByGroup.putIfAbsent(getGroupId(shard), shard);
        for (int index = 0; index < sets.size(); index++)
            firstShardsByGroup.putIfAbsent(new GroupId(index, 0), ReplicaSet.IDENTITY_SHARD);
        for (int tryCount = 1; exportsByGroup.isEmpty(); tryCount++) {
            // No group is paused until all have a leader, and a connection to it.
            Map<GroupId, NodeId> leadersByGroup = new HashMap<>();
            for (GroupId id : firstShardsByGroup.keySet()) leadersByGroup.put(id, findLeader(id));
            long pauseId = ThreadLocalRandom.current().nextLong() | 1;
            try {
                var unused = callLeaders(
                        leadersByGroup, id -> createRequest(Messages.PAUSE_WRITES, id, pauseId, body -> true));
                callLeaders(leadersByGroup, id -> createRequest(Messages.OPEN_EXPORT, id, pauseId, ByteBuf::readLong))
                        .forEach((id, exportId) -> exportsByGroup.put(
                                id,
                                new Export(
                                        requireNonNull(leadersByGroup.get(id)),
                                        id.group(),
                                        exportId,
                                        requireNonNull(firstShardsByGroup.get(id)))));
            } catch (ExecutionException e) {
                if (tryCount == MAX_SNAPSHOT_TRIES)
                    throw new IOException(Throwables.getRootCause(e).getMessage(), e);
                Thread.sleep(SNAPSHOT_RETRY_DELAY.toMillis());
            }
        }
    }

    private NodeId findLeader(GroupId id) throws IOException, InterruptedException {
        ClusterDescription set = sets.get(id.setIndex());
        try {
            return StoreAdmin.retryCall(
                    TIMEOUT,
                    () -> StoreAdmin.getFirstResult(set.replicas(), replica -> {
                        var node = new NodeId(replica, set.layout().clusterId());
                        return sendRequest(node, createRequest(Messages.PAUSE_WRITES, id, 0, body -> node));
                    }));
        } catch (IOException e) {
            throw new IOException(
                    "group " + id.group() + " of replica set " + id.setIndex() + " has no leader: " + e.getMessage(),
                    e);
        }
    }

    private static <T> Request<T> createRequest(byte type, GroupId id, long pauseId, Function<ByteBuf, T> decoder) {
        return new Request<>(type, body -> body.writeInt(id.group()).writeLong(pauseId), decoder, TIMEOUT);
    }

    private <T> Map<GroupId, T> callLeaders(Map<GroupId, NodeId> leadersByGroup, Function<GroupId, Request<T>> requests)
            throws ExecutionException, InterruptedException {
        Map<GroupId, CompletableFuture<T>> callsByGroup = new HashMap<>();
        leadersByGroup.forEach((id, node) -> callsByGroup.put(id, sendRequest(node, requests.apply(id))));
        Map<GroupId, T> resultsByGroup = new HashMap<>();
        for (var call : callsByGroup.entrySet())
            resultsByGroup.put(call.getKey(), call.getValue().get());
        return resultsByGroup;
    }

    private <T> CompletableFuture<T> sendRequest(NodeId node, Request<T> request) {
        return connectionsByNode
                .computeIfAbsent(
                        node,
                        key -> new AdminConnection(eventLoop, security, key.endpoint(), key.clusterId(), CLIENT_NAME))
                .sendRequest(request);
    }
}
