package io.fenceq.store.raft;

import static io.fenceq.store.raft.StoreCluster.TIMEOUT;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.store.LeaseRecord;
import io.fenceq.store.Store;
import io.fenceq.store.StoreLayout;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import io.fenceq.store.raft.client.RaftStoreClient;
import io.fenceq.store.raft.client.RaftStoreExporter;
import io.fenceq.store.raft.client.StoreAdmin;
import io.fenceq.store.raft.rpc.ReplicaSet;
import io.fenceq.store.testing.BlockingStore;
import io.fenceq.store.testing.KnownIssue;
import io.fenceq.transport.EventLoops;
import io.fenceq.transport.LoopbackPorts;
import io.fenceq.transport.TransportSecurity;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each replica set here has one node. */
class ReplicaSetsTest {
    private static final int SHARD_COUNT = 8;

    private final EventLoop clientLoop = EventLoops.createEventLoop("client");
    private final List<StoreNode> nodes = new ArrayList<>();

    @TempDir
    private Path directory;

    @AfterEach
    void stopNodes() {
        EventLoops.stopEventLoop(clientLoop);
        nodes.forEach(StoreNode::close);
    }

    @Test
    void spreadsShardsOverSetsAndRefusesOtherCombinationsOfSets() throws Exception {
        String first = startSet(new ReplicaSet(0, 2));
        String second = startSet(new ReplicaSet(1, 2));
        Store store = connectClient(second, first);
        StoreLayout layout = store.getLayout();
        assertEquals(List.of(0, 2, 1, 3, 0, 2, 1, 3), layout.groupByShard());
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            assertInstanceOf(WriteResult.Acquired.class, acquireShard(store, shard, 1));
        }
        Store otherClient = connectClient(first, second);
        assertEquals(layout, otherClient.getLayout());
        assertInstanceOf(WriteResult.Fenced.class, acquireShard(otherClient, 3, 2));

        assertRefused("cover only the replica sets [1] of 2", second);
        assertRefused("set 0/2 has been used with other", first, startSet(new ReplicaSet(1, 2)));
        assertRefused("set 1/2 has been used with other", startSet(new ReplicaSet(0, 2)), second);
        assertRefused("3 replica sets", first, startSet(new ReplicaSet(1, 3)));
    }

    @Test
    void refusesAddressesOfTwoClusters() throws Exception {
        String first = startSet(ReplicaSet.SINGLE);
        String second = startSet(ReplicaSet.SINGLE);
        String alias = first.replace(LoopbackPorts.HOST, "localhost");
        String unreachable = LoopbackPorts.reserveAddress();

        assertRefused("belong to different clusters", first, unreachable, second);
        assertExportRefused("belong to different clusters", first, unreachable, second);
        assertInstanceOf(WriteResult.Acquired.class, acquireShard(connectClient(unreachable, first, alias), 0, 7));
        assertEquals(7, exportFirstShard(unreachable, first, alias).owner());
    }

    @Test
    void refusesForeignClusterWhileOwnClusterIsDown() throws Exception {
        String own = startSet(ReplicaSet.SINGLE);
        String foreign = startSet(ReplicaSet.SINGLE);
        acquireShard(connectClient(own), 0, 7);
        nodes.remove(0).close();

        CompletableFuture<Store> connection =
                RaftStoreClient.connect(clientLoop, TransportSecurity.PLAINTEXT, List.of(own, foreign), "test");
        assertThrows(
                TimeoutException.class,
                () -> connection.get(3, TimeUnit.SECONDS),
                "the client joined the foreign cluster");
    }

    /** The client has the addresses and answers of a client of the foreign cluster with one stale address. */
    @Test
    void knownIssueRefusesForeignClusterWithAMajorityOfTheAddresses() throws Exception {
        String own = startSet(ReplicaSet.SINGLE);
        String foreign = startSet(ReplicaSet.SINGLE);
        String foreignAlias = foreign.replace(LoopbackPorts.HOST, "localhost");
        nodes.remove(0).close();

        String message = "the client joined the foreign cluster";
        KnownIssue.expectFailure(
                message,
                () -> assertThrows(TimeoutException.class, () -> connectClient(own, foreign, foreignAlias), message));
    }

    @Test
    void neitherExportsNorBindsForeignSet() throws Exception {
        String first = startSet(new ReplicaSet(0, 2));
        String second = startSet(new ReplicaSet(1, 2));
        String foreign = startSet(new ReplicaSet(0, 2));
        acquireShard(connectClient(first, second), 0, 7);

        assertEquals(7, exportFirstShard(second, first).owner());
        assertExportRefused("set 1/2 has been used with other", foreign, second);
        assertExportRefused("belong to different clusters", first, second, foreign);
        assertRefused("belong to different clusters", first, second, foreign);
        assertRefused("set 1/2 has been used with other", foreign, second);
        Store foreignStore = connectClient(foreign, startSet(new ReplicaSet(1, 2)));
        assertInstanceOf(WriteResult.Acquired.class, acquireShard(foreignStore, 0, 8));
    }

    @Test
    void takesNoSnapshotFromAnotherClusterAtReplicaAddress() throws Exception {
        String address = startSet(ReplicaSet.SINGLE);
        try (var exporter = new RaftStoreExporter(TransportSecurity.PLAINTEXT, List.of(address))) {
            nodes.remove(0).close();
            directory = directory.resolve("replacement");
            startNode(address, ReplicaSet.SINGLE);
            new StoreAdmin(TransportSecurity.PLAINTEXT).initializeCluster(address, TIMEOUT);

            var failure = assertThrows(IOException.class, () -> exporter.exportShard(0, rows -> {}));
            assertTrue(failure.getMessage().contains("has clusterId"), failure.getMessage());
        }
    }

    @Test
    void refusesToStartADirectoryAsAnotherSet() throws Exception {
        String address = startSet(new ReplicaSet(0, 2));
        nodes.remove(0).close();
        IOException failure = assertThrows(IOException.class, () -> startNode(address, new ReplicaSet(1, 2)));
        assertTrue(failure.getMessage().contains("replicaSet=0/2"), failure.getMessage());
    }

    @Test
    void parsesOnlyAnIndexBelowACount() {
        assertEquals(new ReplicaSet(3, 4), ReplicaSet.parseText("3/4"));
        for (String text : List.of("4/4", "0/0", "-1/2", "1", "0/257")) {
            assertThrows(IllegalArgumentException.class, () -> ReplicaSet.parseText(text), text);
        }
    }

    private String startSet(ReplicaSet set) throws Exception {
        String address = LoopbackPorts.reserveAddress();
        startNode(address, set);
        new StoreAdmin(TransportSecurity.PLAINTEXT).initializeCluster(address, TIMEOUT);
        return address;
    }

    private void startNode(String address, ReplicaSet set) throws IOException {
        StoreNodeOptions options = StoreNodeOptions.newBuilder(
                        directory.resolve("node-" + nodes.size()), "store", Map.of("store", address))
                .setShardCount(SHARD_COUNT)
                .setGroupCount(2)
                .setReplicaSet(set)
                .setMemoryBudgetBytes(64 << 20)
                .build();
        nodes.add(StoreNode.start(options, TransportSecurity.PLAINTEXT, error -> {}));
    }

    private Store connectClient(String... addresses) throws Exception {
        return RaftStoreClient.connect(clientLoop, TransportSecurity.PLAINTEXT, List.of(addresses), "test")
                .get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    }

    private void assertRefused(String expectedText, String... addresses) {
        ExecutionException failure = assertThrows(ExecutionException.class, () -> connectClient(addresses));
        assertTrue(failure.getMessage().contains(expectedText), failure.getMessage());
    }

    private static LeaseRecord exportFirstShard(String... addresses) throws Exception {
        try (var exporter = new RaftStoreExporter(TransportSecurity.PLAINTEXT, List.of(addresses))) {
            return exporter.exportShard(0, rows -> {});
        }
    }

    private static void assertExportRefused(String expectedText, String... addresses) {
        IOException failure = assertThrows(IOException.class, () -> exportFirstShard(addresses));
        assertTrue(failure.getMessage().contains(expectedText), failure.getMessage());
    }

    private WriteResult acquireShard(Store store, int shard, long owner) {
        return new BlockingStore(store, clientLoop).write(new WriteOperation.AcquireLease(shard, owner, 0, "test", 1));
    }
}
