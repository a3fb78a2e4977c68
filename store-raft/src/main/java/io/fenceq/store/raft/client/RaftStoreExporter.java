package io.fenceq.store.raft.client;

import io.fenceq.store.LeaseRecord;
import io.fenceq.store.StoreExporter;
import io.fenceq.store.raft.client.AdminConnection.Request;
import io.fenceq.store.raft.rpc.ClusterDescription;
import io.fenceq.store.raft.rpc.ExportChunk;
import io.fenceq.store.raft.rpc.Messages;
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
import java.util.function.Function;

/** Exports shards from one snapshot per group, which the group's leader takes when its first shard is exported. */
public final class RaftStoreExporter implements StoreExporter {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);
    private static final String CLIENT_NAME = "backup";

    private record GroupId(int setIndex, int group) {}

    private record Export(String address, long id) {}

    private final EventLoop eventLoop = EventLoops.createEventLoop("fenceq-export");
    private final TransportSecurity security;
    private final List<String> seedAddresses;
    private final ClusterDescription anySet;
    private final Map<Integer, ClusterDescription> descriptionsBySetIndex = new HashMap<>();
    private final Map<String, AdminConnection> connectionsByAddress = new HashMap<>();
    private final Map<GroupId, Export> exportsByGroup = new HashMap<>();

    /** {@code seedAddresses} must include a running node of each replica set whose shards are exported. */
    public RaftStoreExporter(TransportSecurity security, List<String> seedAddresses)
            throws IOException, InterruptedException {
        this.security = security;
        this.seedAddresses = seedAddresses;
        try {
            anySet = StoreAdmin.retryCall(
                    CONNECT_TIMEOUT, () -> StoreAdmin.getFirstResult(seedAddresses, this::describeSet));
        } catch (IOException | InterruptedException e) {
            close();
            throw e;
        }
    }

    @Override
    public int getShardCount() {
        return anySet.layout().getShardCount();
    }

    @Override
    public LeaseRecord exportShard(int shard, ChunkConsumer consumer) throws IOException, InterruptedException {
        int setIndex = anySet.replicaSet().getSetIndex(shard);
        int group = getDescription(setIndex).layout().getGroup(shard);
        Export export = openExport(new GroupId(setIndex, group));
        byte[] nextKey = {};
        while (true) {
            byte[] fromKey = nextKey;
            Request<ExportChunk> request = new Request<>(
                    Messages.READ_EXPORT,
                    body -> body.writeInt(group)
                            .writeLong(export.id())
                            .writeInt(shard)
                            .writeBytes(fromKey),
                    ExportChunk::decode,
                    TIMEOUT);
            ExportChunk chunk = callAnyNode(List.of(export.address()), address -> sendRequest(address, request));
            consumer.acceptChunk(chunk.rows());
            nextKey = chunk.nextKey();
            if (nextKey.length == 0) return chunk.lease();
        }
    }

    @Override
    public void close() {
        EventLoops.stopEventLoop(eventLoop);
    }

    private Export openExport(GroupId id) throws IOException, InterruptedException {
        Export export = exportsByGroup.get(id);
        if (export != null) return export;
        Request<Long> request =
                new Request<>(Messages.OPEN_EXPORT, body -> body.writeInt(id.group()), ByteBuf::readLong, TIMEOUT);
        export = callAnyNode(
                getDescription(id.setIndex()).replicaAddresses(),
                address -> sendRequest(address, request).thenApply(exportId -> new Export(address, exportId)));
        exportsByGroup.put(id, export);
        return export;
    }

    private CompletableFuture<ClusterDescription> describeSet(String address) {
        return sendRequest(address, Request.withoutBody(Messages.DESCRIBE_CLUSTER, ClusterDescription::decode));
    }

    private CompletableFuture<ClusterDescription> describeSet(String address, int setIndex) {
        return describeSet(address)
                .thenCompose(description -> description.replicaSet().index() == setIndex
                        ? CompletableFuture.completedFuture(description)
                        : CompletableFuture.failedFuture(
                                new IOException("no node of replica set " + setIndex + " answers")));
    }

    private ClusterDescription getDescription(int setIndex) throws IOException, InterruptedException {
        ClusterDescription description = descriptionsBySetIndex.get(setIndex);
        if (description == null) {
            description = callAnyNode(seedAddresses, address -> describeSet(address, setIndex));
            descriptionsBySetIndex.put(setIndex, description);
        }
        return description;
    }

    private <T> CompletableFuture<T> sendRequest(String address, Request<T> request) {
        return connectionsByAddress
                .computeIfAbsent(address, key -> new AdminConnection(eventLoop, security, key, CLIENT_NAME))
                .sendRequest(request);
    }

    private static <T> T callAnyNode(List<String> addresses, Function<String, CompletableFuture<T>> call)
            throws IOException, InterruptedException {
        return StoreAdmin.retryCall(TIMEOUT, () -> StoreAdmin.getFirstResult(addresses, call));
    }
}
