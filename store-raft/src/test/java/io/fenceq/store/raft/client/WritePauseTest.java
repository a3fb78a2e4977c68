package io.fenceq.store.raft.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import io.fenceq.store.LeaseRecord;
import io.fenceq.store.StoreLayout;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.raft.StoreCluster;
import io.fenceq.store.raft.client.AdminConnection.Request;
import io.fenceq.store.raft.codec.WriteCodec;
import io.fenceq.store.raft.rpc.ExportChunk;
import io.fenceq.store.raft.rpc.Messages;
import io.fenceq.transport.Endpoint;
import io.fenceq.transport.EventLoops;
import io.fenceq.transport.TransportSecurity;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WritePauseTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    @Test
    void snapshotLacksTheWritesThatItsPauseHasDeferred(@TempDir Path directory) throws Exception {
        EventLoop eventLoop = EventLoops.createEventLoop("test");
        try (var cluster = new StoreCluster(directory, options -> options)) {
            cluster.startAndInitialize();
            var discovery =
                    new ClusterDiscovery(eventLoop, TransportSecurity.PLAINTEXT, cluster.getAddresses(), "test");
            StoreLayout layout =
                    StoreAdmin.retryCall(TIMEOUT, discovery::findLayout).layout();
            var tryCount = new AtomicInteger();
            for (int round = 0; round < 5; round++) {
                LeaseRecord lease = StoreAdmin.retryCall(TIMEOUT, () -> {
                    int owner = tryCount.incrementAndGet();
                    return StoreAdmin.getFirstResult(
                            cluster.getAddresses(),
                            address -> acquireDuringPause(
                                    new AdminConnection(
                                            eventLoop,
                                            TransportSecurity.PLAINTEXT,
                                            Endpoint.ofAnyNode(address),
                                            layout.clusterId(),
                                            "test"),
                                    layout,
                                    owner));
                });
                assertNotEquals(tryCount.get(), lease.owner());
            }
        } finally {
            EventLoops.stopEventLoop(eventLoop);
        }
    }

    @Test
    void writeWaitsOnlyForTheTimeoutOfAnUnfinishedCut(@TempDir Path directory) throws Exception {
        EventLoop eventLoop = EventLoops.createEventLoop("test");
        try (var cluster = new StoreCluster(directory, options -> options)) {
            cluster.startAndInitialize();
            long clusterId = new StoreAdmin(TransportSecurity.PLAINTEXT)
                    .describeCluster(cluster.getAddresses().get(0), TIMEOUT)
                    .layout()
                    .clusterId();
            long term = StoreAdmin.retryCall(
                    TIMEOUT,
                    () -> StoreAdmin.getFirstResult(
                            cluster.getAddresses(),
                            address -> writeDuringCut(new AdminConnection(
                                    eventLoop,
                                    TransportSecurity.PLAINTEXT,
                                    Endpoint.ofAnyNode(address),
                                    clusterId,
                                    "test"))));
            assertEquals(0, term, "the cut has a position although a write has passed it");
        } finally {
            EventLoops.stopEventLoop(eventLoop);
        }
    }

    /** Returns the term of the cut, which is finished only after the write's reply. */
    private static CompletableFuture<Long> writeDuringCut(AdminConnection node) {
        return sendRequest(node, Messages.START_CUT, body -> body.writeInt(0).writeLong(20), ByteBuf::readLong)
                .thenCompose(pauseId -> sendRequest(
                                node,
                                Messages.WRITE,
                                body -> WriteCodec.encodeRequest(List.of(), body.writeInt(0)),
                                body -> true)
                        .thenCompose(unused -> sendRequest(
                                node,
                                Messages.FINISH_CUT,
                                body -> body.writeInt(0).writeLong(pauseId),
                                ByteBuf::readLong)));
    }

    /** Returns the snapshot's lease of the shard that {@code owner} acquires. */
    private static CompletableFuture<LeaseRecord> acquireDuringPause(
            AdminConnection node, StoreLayout layout, int owner) {
        int shard = owner % layout.getShardCount();
        int group = layout.getGroup(shard);
        List<WriteOperation> acquisition = List.of(new WriteOperation.AcquireLease(shard, owner, 0, "owner", 1));
        Consumer<ByteBuf> pause = body -> body.writeInt(group).writeLong(owner);
        return sendRequest(node, Messages.PAUSE_WRITES, pause, body -> true)
                .thenCompose(unused -> sendRequest(
                                node,
                                Messages.WRITE,
                                body -> WriteCodec.encodeRequest(acquisition, body.writeInt(group)),
                                body -> true)
                        .thenCombine(
                                sendRequest(node, Messages.OPEN_EXPORT, pause, ByteBuf::readLong),
                                (isWritten, exportId) -> exportId))
                .thenCompose(exportId -> sendRequest(
                        node,
                        Messages.READ_EXPORT,
                        body -> body.writeInt(group).writeLong(exportId).writeInt(shard),
                        ExportChunk::decode))
                .thenApply(ExportChunk::lease);
    }

    private static <T> CompletableFuture<T> sendRequest(
            AdminConnection node, byte type, Consumer<ByteBuf> encoder, Function<ByteBuf, T> decoder) {
        return node.sendRequest(new Request<>(type, encoder, decoder, TIMEOUT));
    }
}
