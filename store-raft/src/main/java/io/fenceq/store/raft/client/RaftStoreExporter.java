package io.fenceq.store.raft.client;

import io.fenceq.store.LeaseRecord;
import io.fenceq.store.StoreExporter;
import io.fenceq.store.raft.client.AdminConnection.Request;
import io.fenceq.store.raft.rpc.ClusterDescription;
import io.fenceq.store.raft.rpc.ExportChunk;
import io.fenceq.store.raft.rpc.Messages;
import io.fenceq.store.raft.rpc.ReplicaSet;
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

/** Exports shards from one snapshot per group. The leaders take all of them when the first shard is exported. */
public final class RaftStoreExporter implements StoreExporter {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(15);
    /** Well below the time after which a node releases an unused snapshot. */
    private static final Duration KEEP_ALIVE_INTERVAL = Duration.ofSeconds(30);

    private static final String CLIENT_NAME = "backup";

    private record GroupId(int setIndex, int group) {}

    private record NodeId(String address, long clusterId) {}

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
            for (int otherShard = 0; otherShard < getShardCount(); otherShard++) openExport(otherShard);
            checkBinding();
            keepAliveNanos = System.nanoTime();
        }
        Export export = openExport(shard);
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
            Export export = openExport(set, 0, ReplicaSet.IDENTITY_SHARD);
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

    private Export openExport(int shard) throws IOException, InterruptedException {
        ClusterDescription set = sets.get(sets.get(0).replicaSet().getSetIndex(shard));
        return openExport(set, set.layout().getGroup(shard), shard);
    }

    private Export openExport(ClusterDescription set, int group, int shard) throws IOException, InterruptedException {
        var id = new GroupId(set.replicaSet().index(), group);
        Export export = exportsByGroup.get(id);
        if (export != null) return export;
        Request<Long> request =
                new Request<>(Messages.OPEN_EXPORT, body -> body.writeInt(group), ByteBuf::readLong, TIMEOUT);
        export = StoreAdmin.retryCall(
                TIMEOUT,
                () -> StoreAdmin.getFirstResult(set.replicaAddresses(), address -> {
                    var node = new NodeId(address, set.layout().clusterId());
                    return sendRequest(node, request).thenApply(exportId -> new Export(node, group, exportId, shard));
                }));
        exportsByGroup.put(id, export);
        return export;
    }

    private <T> CompletableFuture<T> sendRequest(NodeId node, Request<T> request) {
        return connectionsByNode
                .computeIfAbsent(
                        node,
                        key -> new AdminConnection(eventLoop, security, key.address(), key.clusterId(), CLIENT_NAME))
                .sendRequest(request);
    }
}
