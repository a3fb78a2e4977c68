package io.fenceq.store.raft.client;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import io.fenceq.store.LayoutCodec;
import io.fenceq.store.LayoutRow;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.MutationReader;
import io.fenceq.store.Mutations;
import io.fenceq.store.ReplicaSetEntry;
import io.fenceq.store.Seals;
import io.fenceq.store.ShardLocation;
import io.fenceq.store.StoreExporter;
import io.fenceq.store.StoreLayout;
import io.fenceq.store.raft.client.AdminConnection.Request;
import io.fenceq.store.raft.rpc.ExportChunk;
import io.fenceq.store.raft.rpc.Messages;
import io.fenceq.transport.Endpoint;
import io.fenceq.transport.EventLoops;
import io.fenceq.transport.TransportSecurity;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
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

    private record NodeId(Endpoint endpoint, long clusterId) {}

    private record Export(NodeId node, int group, long id) {}

    private final EventLoop eventLoop = EventLoops.createEventLoop("fenceq-export");
    private final TransportSecurity security;
    private final StoreLayout layout;
    private final Map<NodeId, AdminConnection> connectionsByNode = new HashMap<>();
    private final Map<Integer, Export> exportsByGroup = new HashMap<>();
    private long keepAliveNanos;

    /** That of the snapshots. */
    private StoreLayout exportedLayout;

    /** {@code seedAddresses} must satisfy {@link ClusterDiscovery}. */
    public RaftStoreExporter(TransportSecurity security, List<String> seedAddresses)
            throws IOException, InterruptedException {
        this.security = security;
        try {
            layout = StoreAdmin.retryCall(
                            CONNECT_TIMEOUT,
                            new ClusterDiscovery(eventLoop, security, seedAddresses, CLIENT_NAME)::findLayout)
                    .layout();
            exportedLayout = layout;
        } catch (IOException | InterruptedException e) {
            close();
            throw e;
        }
    }

    @Override
    public int getShardCount() {
        return layout.getShardCount();
    }

    @Override
    public LeaseRecord exportShard(int shard, ChunkConsumer consumer) throws IOException, InterruptedException {
        if (exportsByGroup.isEmpty()) {
            openExports();
            readIdentities();
            keepAliveNanos = System.nanoTime();
        }
        // If the snapshots have a seal, they also have the complete copy that it names.
        ShardLocation location = exportedLayout.getLocation(shard);
        byte[] nextKey = {};
        while (true) {
            keepExportsAlive();
            ExportChunk chunk = readChunk(getExport(location.group()), location.slot(), nextKey);
            ShardLocation target = Seals.findTarget(chunk.lease());
            if (target != null) {
                location = target;
                continue;
            }
            if (Seals.isSealed(chunk.lease())
                    || (location.slot() != shard && chunk.lease().epoch() == 0))
                throw new IOException("the store has lost " + location + "; run `fenceq store recover`");
            consumer.acceptChunk(chunk.rows());
            nextKey = chunk.nextKey();
            if (nextKey.length == 0) return chunk.lease();
        }
    }

    @Override
    public void close() {
        EventLoops.stopEventLoop(eventLoop);
    }

    private Export getExport(int group) throws IOException {
        ReplicaSetEntry set = exportedLayout.findSet(layout.getSetIndex(group));
        Export export = exportsByGroup.get(group);
        if (set == null || export == null || export.node().clusterId() != set.id())
            throw new IOException("a replica set was added as the backup began; start the backup again");
        return export;
    }

    /** Checks that the sets belong together, and reads the layout. */
    private void readIdentities() throws IOException, InterruptedException {
        for (ReplicaSetEntry set : layout.sets()) {
            Export export = requireNonNull(exportsByGroup.get(
                    LayoutRow.getLocation(layout, set.index()).group()));
            ExportChunk chunk = readChunk(export, LayoutRow.SLOT, new byte[0]);
            if (LayoutRow.isBoundToOtherStore(chunk.lease(), layout.clusterId()))
                throw ShardedStore.createBindingError(layout, set.index());
            byte[] encoded = chunk.rows().getEncoded();
            MutationReader row = new Mutations(encoded).createReader();
            if (set.index() == 0 && row.readNext()) {
                exportedLayout = LayoutCodec.decode(
                        Arrays.copyOfRange(encoded, row.getValueOffset(), row.getValueOffset() + row.getValueLength()));
            }
        }
    }

    /** The other groups are idle while one large shard is read. */
    private void keepExportsAlive() throws IOException, InterruptedException {
        if (System.nanoTime() - keepAliveNanos < KEEP_ALIVE_INTERVAL.toNanos()) return;
        for (Export export : exportsByGroup.values()) readChunk(export, LayoutRow.SLOT, new byte[0]);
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

    private void openExports() throws IOException, InterruptedException {
        for (int tryCount = 1; exportsByGroup.isEmpty(); tryCount++) {
            // No group is paused until all have a leader, and a connection to it.
            Map<Integer, NodeId> leadersByGroup = new HashMap<>();
            for (int id : layout.listGroups()) leadersByGroup.put(id, findLeader(id));
            long pauseId = ThreadLocalRandom.current().nextLong() | 1;
            try {
                var unused = callLeaders(
                        leadersByGroup, id -> createRequest(Messages.PAUSE_WRITES, id, pauseId, body -> true));
                callLeaders(leadersByGroup, id -> createRequest(Messages.OPEN_EXPORT, id, pauseId, ByteBuf::readLong))
                        .forEach((id, exportId) -> exportsByGroup.put(
                                id,
                                new Export(
                                        requireNonNull(leadersByGroup.get(id)), id % layout.groupsPerSet(), exportId)));
            } catch (ExecutionException e) {
                if (tryCount == MAX_SNAPSHOT_TRIES)
                    throw new IOException(Throwables.getRootCause(e).getMessage(), e);
                Thread.sleep(SNAPSHOT_RETRY_DELAY.toMillis());
            }
        }
    }

    private NodeId findLeader(int id) throws IOException, InterruptedException {
        ReplicaSetEntry set = requireNonNull(layout.findSet(layout.getSetIndex(id)));
        try {
            return StoreAdmin.retryCall(
                    TIMEOUT,
                    () -> StoreAdmin.getFirstResult(ShardedStore.listEndpoints(set), replica -> {
                        var node = new NodeId(replica, set.id());
                        return sendRequest(node, createRequest(Messages.PAUSE_WRITES, id, 0, body -> node));
                    }));
        } catch (IOException e) {
            throw new IOException(
                    "group " + id % layout.groupsPerSet() + " of replica set " + set.index() + " has no leader: "
                            + e.getMessage(),
                    e);
        }
    }

    private <T> Request<T> createRequest(byte type, int id, long pauseId, Function<ByteBuf, T> decoder) {
        return new Request<>(
                type, body -> body.writeInt(id % layout.groupsPerSet()).writeLong(pauseId), decoder, TIMEOUT);
    }

    private <T> Map<Integer, T> callLeaders(Map<Integer, NodeId> leadersByGroup, Function<Integer, Request<T>> requests)
            throws ExecutionException, InterruptedException {
        Map<Integer, CompletableFuture<T>> callsByGroup = new HashMap<>();
        leadersByGroup.forEach((id, node) -> callsByGroup.put(id, sendRequest(node, requests.apply(id))));
        Map<Integer, T> resultsByGroup = new HashMap<>();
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
