package io.fenceq.store.raft;

import static io.fenceq.store.raft.StoreCluster.NODE_NAMES;
import static io.fenceq.store.raft.StoreCluster.TIMEOUT;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import io.fenceq.store.DataLossMarker;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.Member;
import io.fenceq.store.Mutations;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import io.fenceq.store.ReplicaStatus;
import io.fenceq.store.Store;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import io.fenceq.store.raft.client.RaftShardStream;
import io.fenceq.store.raft.client.RaftStoreClient;
import io.fenceq.store.raft.client.RaftStoreExporter;
import io.fenceq.store.raft.client.StoreAdmin;
import io.fenceq.store.raft.consensus.ChecksumReport;
import io.fenceq.store.raft.consensus.ConsensusProto.GenerationPair;
import io.fenceq.store.raft.consensus.ConsensusProto.GenerationRecord;
import io.fenceq.store.raft.consensus.ConsensusProto.VoteRecord;
import io.fenceq.store.raft.consensus.disk.Disk;
import io.fenceq.store.raft.consensus.log.TestFiles;
import io.fenceq.store.raft.consensus.recovery.Generations;
import io.fenceq.store.raft.rpc.Messages;
import io.fenceq.store.raft.rpc.NodeStatus;
import io.fenceq.store.testing.BlockingStore;
import io.fenceq.transport.LoopbackPorts;
import io.fenceq.transport.TransportSecurity;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoreNodeTest {
    private static final int SHARD = 0;
    private static final long OWNER = 7;
    private static final byte[] LATEST_KEY = {1};
    private static final Member MEMBER = new Member("broker", 1, "127.0.0.1:1", "127.0.0.1:2", false);

    @TempDir
    private Path directory;

    private long lastSequence;

    @Test
    void keepsCommitsAndRaisesViewVersionsAcrossALeaderKillAndAKillOfAllNodes() throws Exception {
        try (StoreCluster cluster = new StoreCluster(directory, UnaryOperator.identity())) {
            for (String name : NODE_NAMES) cluster.startProcess(name);
            new StoreAdmin(TransportSecurity.PLAINTEXT)
                    .initializeCluster(cluster.getAddresses().get(0), TIMEOUT);
            BlockingStore store = connectAndAcquire(cluster);
            commitRows(store, 20);
            long firstVersion = store.sendHeartbeatsUntil(MEMBER, view -> true).version();

            String leaderName =
                    new StoreAdmin(TransportSecurity.PLAINTEXT).findLeaderName(cluster.getAddresses(), 0, TIMEOUT);
            cluster.killProcess(leaderName);
            commitRows(store, 20);
            long secondVersion = store.sendHeartbeatsUntil(MEMBER, view -> true).version();
            assertTrue(secondVersion > firstVersion);

            for (String name : NODE_NAMES) {
                if (!name.equals(leaderName)) cluster.killProcess(name);
            }
            for (String name : NODE_NAMES) cluster.startNode(name);
            assertAllRowsPresent(store);
            commitRows(store, 1);
            assertTrue(store.sendHeartbeatsUntil(MEMBER, view -> true).version() > secondVersion);
            assertEquals(
                    store.callOnStoreThread(Store::getLayout), cluster.connect().getLayout());
        }
    }

    @Test
    void appliesEachCommitOnceUnderInjectedTimeoutsAndARollingRestart() throws Exception {
        try (StoreCluster cluster = new StoreCluster(directory, options -> options.setWriteTimeouts(0.3, 10))) {
            cluster.startAndInitialize();
            BlockingStore store = connectAndAcquire(cluster);
            for (String name : NODE_NAMES) {
                commitRows(store, 30);
                cluster.stopNode(name);
                commitRows(store, 10);
                cluster.startNode(name);
            }
            assertAllRowsPresent(store);
        }
    }

    @EnabledOnOs(OS.LINUX)
    @Test
    void createsOneGroupPerHostAndLeadsEachThere() throws Exception {
        try (StoreCluster cluster =
                new StoreCluster(directory, options -> options.setGroupCount(StoreNodeOptions.AUTOMATIC_GROUP_COUNT))) {
            cluster.useSeparateHosts();
            cluster.startAndInitialize();
            BlockingStore store = connectAndAcquire(cluster);
            assertEquals(3, store.callOnStoreThread(Store::getLayout).groupCount());

            cluster.stopNode("store-1");
            cluster.startNode("store-1");
            var admin = new StoreAdmin(TransportSecurity.PLAINTEXT);
            for (int group = 0; group < 3; group++) {
                while (!admin.findLeaderName(cluster.getAddresses(), group, TIMEOUT)
                        .equals(NODE_NAMES.get(group))) commitRows(store, 1);
            }
            while (store.callOnStoreThread(client -> client.listNearGroups("")).size() < 3) commitRows(store, 1);
            assertAllRowsPresent(store);
        }
    }

    @Test
    void movesLeadershipFromASlowDiskWhoseReplicaKeepsVoting() throws Exception {
        try (StoreCluster cluster = new StoreCluster(directory, UnaryOperator.identity())) {
            cluster.startAndInitialize();
            BlockingStore store = connectAndAcquire(cluster);
            var syncDelayMillis = new AtomicInteger();
            cluster.stopNode("store-0");
            cluster.startNode("store-0", createSlowDisk(syncDelayMillis::get));
            var admin = new StoreAdmin(TransportSecurity.PLAINTEXT);
            while (!admin.findLeaderName(cluster.getAddresses(), 0, TIMEOUT).equals("store-0")) commitRows(store, 1);

            syncDelayMillis.set(200);

            while (store.callOnStoreThread(Store::getReplicaStatuses).stream()
                    .noneMatch(replica -> replica.name().equals("store-0")
                            && replica.slowReason().equals("slow_disk")
                            && replica.role() != ReplicaStatus.Role.LEADER)) commitRows(store, 1);
            while (admin.findLeaderName(cluster.getAddresses(), 0, TIMEOUT).equals("store-0")) commitRows(store, 1);
            cluster.stopNode("store-1");
            commitRows(store, 2);
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void adoptsTheGroupCountOfAnExistingCluster() throws Exception {
        var groupCount = new AtomicInteger(1);
        try (StoreCluster cluster = new StoreCluster(directory, options -> options.setGroupCount(groupCount.get()))) {
            cluster.useSeparateHosts();
            cluster.startAndInitialize();
            BlockingStore store = connectAndAcquire(cluster);
            commitRows(store, 10);
            waitUntilIntact(cluster);

            groupCount.set(StoreNodeOptions.AUTOMATIC_GROUP_COUNT);
            for (String name : NODE_NAMES) cluster.stopNode(name);
            MoreFiles.deleteRecursively(directory.resolve("store-0"), RecursiveDeleteOption.ALLOW_INSECURE);
            for (String name : NODE_NAMES) cluster.startNode(name);
            while (store.callOnStoreThread(Store::getReplicaStatuses).stream()
                    .anyMatch(replica -> replica.role() == ReplicaStatus.Role.UNREACHABLE
                            || replica.role() == ReplicaStatus.Role.RECOVERING)) commitRows(store, 1);
            cluster.stopNode("store-1");
            commitRows(store, 10);

            assertAllRowsPresent(store);
            assertFalse(Files.exists(directory.resolve("store-0/state/group-1")));
        }
    }

    @Test
    void connectsThroughOneReplicaThatKnowsTheOtherAddressAsRemoved() throws Exception {
        try (StoreCluster cluster = new StoreCluster(directory, UnaryOperator.identity())) {
            cluster.startAndInitialize();
            connectAndAcquire(cluster);
            cluster.assignAddress("store-3");
            cluster.startNode("store-3");
            List<String> seedAddresses = cluster.getAddresses().subList(0, 2);
            new StoreAdmin(TransportSecurity.PLAINTEXT)
                    .changeReplicas(seedAddresses.get(1), Set.of("store-3"), Set.of("store-0"), TIMEOUT);
            cluster.stopNode("store-0");

            try (var exporter = new RaftStoreExporter(TransportSecurity.PLAINTEXT, seedAddresses)) {
                assertTrue(exporter.exportShard(SHARD, rows -> {}).epoch() > 0);
            }
        }
    }

    @Test
    void connectsThroughTwoAddressesWhileTheFirstIsUnreachable() throws Exception {
        try (StoreCluster cluster = new StoreCluster(directory, UnaryOperator.identity())) {
            cluster.startAndInitialize();
            var expectedLayout = cluster.connect().getLayout();
            cluster.stopNode("store-0");

            assertEquals(
                    expectedLayout,
                    cluster.connect(cluster.getAddresses().subList(0, 2)).getLayout());
        }
    }

    @Test
    void connectsThroughTwoHostAliasesWhileTheFirstIsUnreachable() throws Exception {
        try (StoreCluster cluster = new StoreCluster(directory, UnaryOperator.identity())) {
            cluster.startAndInitialize();
            waitUntilIntact(cluster);
            cluster.stopNode("store-0");
            List<String> aliases = cluster.getAddresses().subList(0, 2).stream()
                    .map(address -> address.replace(LoopbackPorts.HOST, "localhost"))
                    .toList();

            assertEquals(2, cluster.connect(aliases).getLayout().groupCount());
        }
    }

    @Test
    void exportsWhileACommitTakesOverOneSecond() throws Exception {
        String address = LoopbackPorts.reserveAddress();
        var syncDelayMillis = new AtomicInteger();
        var options = StoreNodeOptions.newBuilder(directory, "store-0", Map.of("store-0", address))
                .setGroupCount(1)
                .setMemoryBudgetBytes(64 << 20);
        StoreNode node = StoreNode.start(
                options.build(), TransportSecurity.PLAINTEXT, error -> {}, createSlowDisk(syncDelayMillis::get));
        try (node) {
            new StoreAdmin(TransportSecurity.PLAINTEXT).initializeCluster(address, TIMEOUT);
            waitUntilIntact(List.of(address));
            syncDelayMillis.set(1_200);
            try (var exporter = new RaftStoreExporter(TransportSecurity.PLAINTEXT, List.of(address))) {
                assertEquals(LeaseRecord.INITIAL, exporter.exportShard(SHARD, rows -> {}));
            } finally {
                syncDelayMillis.set(0);
            }
        }
    }

    @Test
    void clientFollowsAReplicaThatWasAddedAfterItConnected() throws Exception {
        try (StoreCluster cluster = new StoreCluster(directory, UnaryOperator.identity())) {
            cluster.startAndInitialize();
            BlockingStore store = connectAndAcquire(cluster);
            cluster.assignAddress("store-3");
            cluster.assignAddress("store-4");
            commitRows(store, 15);
            cluster.startNode("store-3");
            List<String> addresses = cluster.getAddresses();
            new StoreAdmin(TransportSecurity.PLAINTEXT)
                    .changeReplicas(addresses.get(1), Set.of("store-3"), Set.of("store-0"), TIMEOUT);
            ChecksumReport report = new StoreAdmin(TransportSecurity.PLAINTEXT).compareChecksums(addresses, 0, TIMEOUT);
            assertEquals(
                    Set.of("store-1", "store-2", "store-3"),
                    report.checksumByNode().keySet());
            assertFalse(report.hasMismatch());

            cluster.startNode("store-4");
            new StoreAdmin(TransportSecurity.PLAINTEXT)
                    .changeReplicas(addresses.get(3), Set.of("store-4"), Set.of("store-1", "store-2"), TIMEOUT);
            for (String name : NODE_NAMES) cluster.stopNode(name);
            commitRows(store, 5);
            assertAllRowsPresent(store);
            assertEquals(
                    List.of("store-3", "store-4"),
                    new StoreAdmin(TransportSecurity.PLAINTEXT)
                            .getStatus(addresses.get(3), TIMEOUT)
                            .getReplicaNames());
        }
    }

    @Test
    void singleReplicaRaisesEpochsOnceAboveThoseOfLostWritesAfterEachStartFromACopy() throws Exception {
        Path dataDirectory = directory.resolve("single");
        String address = LoopbackPorts.reserveAddress();
        var options = StoreNodeOptions.newBuilder(dataDirectory, "store-0", Map.of("store-0", address))
                .setSingleReplica(true)
                .setGroupCount(2)
                .setMemoryBudgetBytes(64 << 20);
        try (StoreCluster cluster = new StoreCluster(directory, unused -> options)) {
            cluster.startNode("store-0");
            new StoreAdmin(TransportSecurity.PLAINTEXT).initializeCluster(address, TIMEOUT);
            BlockingStore store = new BlockingStore(cluster.connect(List.of(address)), cluster.clientLoop);
            assertInstanceOf(
                    WriteResult.Acquired.class,
                    store.write(new WriteOperation.AcquireLease(SHARD, OWNER, 0, "test", 0)));
            commitRows(store, 3);
            cluster.stopNode("store-0");
            TestFiles.copyDirectory(dataDirectory, directory.resolve("copy"));

            // The second restore of the same copy loses what the first one led to.
            long lostEpoch = 1;
            for (int restoreCount = 0; restoreCount < 2; restoreCount++) {
                TestFiles.copyDirectory(directory.resolve("copy"), dataDirectory);
                cluster.startNode("store-0");
                LeaseRecord lease = readLease(store, SHARD);
                assertTrue(lease.epoch() > lostEpoch + 10, lease::toString);
                assertTrue(readLease(store, SHARD + 1).epoch() > lostEpoch + 10);
                assertEquals(lastSequence, DataLossMarker.getSequenceBeforeMarker(lease));
                var marker = (ReadResult.Values) store.read(new ReadOperation.Get(
                        SHARD, lease.tenureEpoch(), lease.lastSequence(), List.of(DataLossMarker.createKey())));
                assertEquals(
                        lease.epoch(),
                        DataLossMarker.decode(ByteBuffer.wrap(marker.values().get(0)))
                                .epoch());
                lostEpoch = lease.epoch();
                cluster.stopNode("store-0");
            }
            cluster.startNode("store-0");
            assertEquals(lostEpoch, readLease(store, SHARD).epoch());
        }
    }

    /** Releases up to 0.4.1 made copies intact, and raised the epochs only at the first write. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void servesCopiesThatAnEarlierReleaseResumedOnlyIfTheirEpochsWereRaised(boolean areEpochsRaised) throws Exception {
        try (StoreCluster cluster =
                new StoreCluster(directory, options -> options.setGroupCount(1).setShardCount(1))) {
            cluster.startAndInitialize();
            BlockingStore store = connectAndAcquire(cluster);
            commitRows(store, 1);
            long epoch = readLease(store, SHARD).epoch();
            StoreAdmin admin = new StoreAdmin(TransportSecurity.PLAINTEXT);
            NODE_NAMES.forEach(cluster::stopNode);
            for (String name : NODE_NAMES) {
                Path voteFile = getGenerationFile(name).resolveSibling("vote");
                VoteRecord.Builder vote = Disk.readRecord(voteFile, VoteRecord.parser()).toBuilder();
                new Disk()
                        .writeRecord(
                                voteFile,
                                vote.setLegacyMinEpoch(areEpochsRaised ? epoch : epoch + 1)
                                        .build());
            }
            for (String name : NODE_NAMES) cluster.startNode(name);

            List<String> addresses = cluster.getAddresses();
            // Every replica has replayed its log once it has a checksum.
            BlockingStore.retryUntil(
                    () -> assertDoesNotThrow(() -> admin.compareChecksums(addresses, 0, TIMEOUT)),
                    report -> report.checksumByNode().size() == 3);
            for (String address : addresses) assertEquals(!areEpochsRaised, admin.isRecoveryLocked(address, TIMEOUT));

            Store recoveryStore = RaftStoreClient.connectForRecovery(
                            cluster.clientLoop,
                            TransportSecurity.PLAINTEXT,
                            admin.describeCluster(addresses.get(0), TIMEOUT))
                    .join();
            assertInstanceOf(
                    WriteResult.Acquired.class,
                    new BlockingStore(recoveryStore, cluster.clientLoop)
                            .write(new WriteOperation.AcquireLease(SHARD, OWNER + 1, epoch, "recovery", 0)));
            assertEquals(epoch + 1, readLease(store, SHARD).epoch());
        }
    }

    @Test
    void recoveryLockSurvivesARestartAndAdmitsOnlyTheRecovery() throws Exception {
        try (StoreCluster cluster = new StoreCluster(directory, UnaryOperator.identity())) {
            cluster.startAndInitialize();
            StoreAdmin admin = new StoreAdmin(TransportSecurity.PLAINTEXT);
            String firstAddress = cluster.getAddresses().get(0);
            assertThrows(IOException.class, () -> admin.acceptDataLoss(firstAddress, Duration.ofMillis(200)));
            for (String address : cluster.getAddresses()) admin.setRecoveryLock(address, true, TIMEOUT);
            for (String name : NODE_NAMES) {
                cluster.stopNode(name);
                cluster.startNode(name);
            }

            Store recoveryStore = RaftStoreClient.connectForRecovery(
                            cluster.clientLoop,
                            TransportSecurity.PLAINTEXT,
                            admin.describeCluster(firstAddress, TIMEOUT))
                    .join();
            assertInstanceOf(
                    WriteResult.Acquired.class,
                    new BlockingStore(recoveryStore, cluster.clientLoop)
                            .write(new WriteOperation.AcquireLease(SHARD, OWNER, 0, "recovery", 0)));
            Store store = cluster.connect();
            WriteOperation acquisition = new WriteOperation.AcquireLease(SHARD, OWNER + 1, 1, "broker", 1);
            CompletableFuture<List<WriteResult>> results = new CompletableFuture<>();
            cluster.clientLoop.execute(() -> store.write(0, List.of(acquisition), results::complete));
            assertEquals(List.of(WriteResult.UNKNOWN), results.join());
            assertFalse(cluster.clientLoop.submit(store::isWritable).get());
            FutureTask<String> backupRead = new FutureTask<>(() -> readOwnerFromStream(cluster, "backup"));
            new Thread(backupRead).start();
            assertEquals("recovery", readOwnerFromStream(cluster, Messages.RECOVERY_CLIENT_NAME));
            assertThrows(TimeoutException.class, () -> backupRead.get(1, TimeUnit.SECONDS));

            for (String address : cluster.getAddresses()) admin.setRecoveryLock(address, false, TIMEOUT);
            assertEquals("recovery", backupRead.get());
            assertInstanceOf(
                    WriteResult.Acquired.class, new BlockingStore(store, cluster.clientLoop).write(acquisition));
            BlockingStore.retryUntil(
                    () -> CompletableFuture.supplyAsync(store::isWritable, cluster.clientLoop)
                            .join(),
                    isWritable -> isWritable);
        }
    }

    /** A leader lacks its own lock if it has joined, or lost its disk, since the recovery began. */
    @Test
    void recoveryLockOfAnyReplicaStopsTheLeader() throws Exception {
        try (StoreCluster cluster = new StoreCluster(directory, options -> options.setGroupCount(1))) {
            cluster.startAndInitialize();
            StoreAdmin admin = new StoreAdmin(TransportSecurity.PLAINTEXT);
            Store store = cluster.connect();
            for (String address : cluster.getAddresses()) {
                for (boolean isLocked : List.of(true, false)) {
                    admin.setRecoveryLock(address, isLocked, TIMEOUT);
                    BlockingStore.retryUntil(
                            () -> CompletableFuture.supplyAsync(store::isWritable, cluster.clientLoop)
                                    .join(),
                            isWritable -> isWritable != isLocked);
                }
            }
        }
    }

    private static String readOwnerFromStream(StoreCluster cluster, String clientName) throws Exception {
        try (var stream = RaftShardStream.connect(TransportSecurity.PLAINTEXT, cluster.getAddresses(), clientName)) {
            return stream.readRows(stream.getLayout().getLocation(SHARD), new byte[0], 0)
                    .lease()
                    .ownerName();
        }
    }

    @Test
    void toleratesLossOfFirstNodeAsSoonAsInitializationReturns() throws Exception {
        try (StoreCluster cluster = new StoreCluster(directory, UnaryOperator.identity())) {
            cluster.startNode("store-0");
            for (String name : List.of("store-1", "store-2")) cluster.startNode(name, createSlowDisk(() -> 200));
            new StoreAdmin(TransportSecurity.PLAINTEXT)
                    .initializeCluster(cluster.getAddresses().get(0), TIMEOUT);

            cluster.stopNode("store-0");

            commitRows(connectAndAcquire(cluster), 1);
        }
    }

    @Test
    void recoveryRaisesTheGenerationOfASurvivorAboveThatWhichALostDiskSaved() throws Exception {
        try (StoreCluster cluster = new StoreCluster(directory, options -> options.setGroupCount(1))) {
            cluster.startAndInitialize();
            waitUntilIntact(cluster);
            BlockingStore.retryUntil(() -> readSavedPair("store-1", "store-0"), pair -> pair.getWitnessed() > 0);
            NODE_NAMES.forEach(cluster::stopNode);
            long lostGeneration = readSavedPair("store-1", "store-0").getWitnessed();
            // Rolls the survivor back without a change of its log.
            Files.delete(getGenerationFile("store-0"));
            for (String name : List.of("store-1", "store-2")) Disk.deleteDirectory(directory.resolve(name));
            for (String name : NODE_NAMES) cluster.startNode(name);

            StoreAdmin admin = new StoreAdmin(TransportSecurity.PLAINTEXT);
            String survivorAddress = cluster.getAddresses().get(0);
            admin.setRecoveryLock(survivorAddress, true, TIMEOUT);
            admin.acceptDataLoss(survivorAddress, TIMEOUT);

            BlockingStore.retryUntil(() -> readSavedPair("store-0", "store-1"), pair -> pair.getOwn() > lostGeneration);
        }
    }

    @Test
    void refusesInitializationWhileANodeIsMissing() throws Exception {
        try (StoreCluster cluster = new StoreCluster(directory, UnaryOperator.identity())) {
            cluster.startNode("store-0");
            cluster.startNode("store-1");
            String address = cluster.getAddresses().get(0);
            assertThrows(
                    IOException.class,
                    () -> new StoreAdmin(TransportSecurity.PLAINTEXT)
                            .initializeCluster(address, Duration.ofSeconds(1)));
            assertEquals(
                    0,
                    new StoreAdmin(TransportSecurity.PLAINTEXT)
                            .getStatus(address, TIMEOUT)
                            .clusterId());
        }
    }

    @Test
    void explainsEachStartFailureInOneLine() throws Exception {
        try (StoreCluster cluster = new StoreCluster(directory, UnaryOperator.identity())) {
            cluster.startAndInitialize();
            Map<String, String> addressByName =
                    cluster.getOptions("store-0").build().addressByNodeName();
            assertStartFails(cluster.getOptions("store-0"), "another store node is using the data directory");
            assertStartFails(
                    StoreNodeOptions.newBuilder(directory.resolve("other"), "store-0", addressByName),
                    "cannot listen on");
            Path belowFile = Files.createFile(directory.resolve("file")).resolve("data");
            assertStartFails(
                    StoreNodeOptions.newBuilder(belowFile, "store-0", addressByName),
                    "cannot write to the data directory");
            cluster.stopNode("store-0");
            assertStartFails(cluster.getOptions("store-0").setShardCount(8), "shardCount");
            assertStartFails(cluster.getOptions("store-0").setGroupCount(3), "groupCount");
            cluster.startNode("store-0");
        }
    }

    @Test
    void createsDataDirectoryThatOtherUsersCannotRead() throws Exception {
        Path path = directory.resolve("data");
        DataDirectory.lock(path, StoreNodeOptions.NO_DISK_QUOTA).close();
        assertEquals("rwx------", PosixFilePermissions.toString(Files.getPosixFilePermissions(path)));
    }

    private static Disk createSlowDisk(IntSupplier syncDelayMillis) {
        return new Disk() {
            @Override
            public void syncFile(FileChannel file) throws IOException {
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(syncDelayMillis.getAsInt()));
                super.syncFile(file);
            }
        };
    }

    private static void assertStartFails(StoreNodeOptions.Builder options, String expectedText) {
        String message = assertThrows(
                        IOException.class,
                        () -> StoreNode.start(options.build(), TransportSecurity.PLAINTEXT, error -> {}))
                .getMessage();
        assertTrue(message.contains(expectedText) && !message.contains("\n"), message);
    }

    private static BlockingStore connectAndAcquire(StoreCluster cluster) throws Exception {
        BlockingStore store = new BlockingStore(cluster.connect(), cluster.clientLoop);
        assertInstanceOf(
                WriteResult.Acquired.class, store.write(new WriteOperation.AcquireLease(SHARD, OWNER, 0, "broker", 1)));
        return store;
    }

    private Path getGenerationFile(String name) {
        return directory.resolve(name).resolve("raft/group-0/generations");
    }

    private GenerationPair readSavedPair(String name, String peerName) {
        GenerationRecord record = Objects.requireNonNullElse(
                assertDoesNotThrow(() -> Disk.readRecord(getGenerationFile(name), GenerationRecord.parser())),
                GenerationRecord.getDefaultInstance());
        return new Generations(record, (newRecord, onSaved) -> {}).getSavedPair(peerName);
    }

    private static void waitUntilIntact(StoreCluster cluster) throws Exception {
        waitUntilIntact(cluster.getAddresses());
    }

    private static void waitUntilIntact(List<String> addresses) throws Exception {
        StoreAdmin admin = new StoreAdmin(TransportSecurity.PLAINTEXT);
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        for (String address : addresses) {
            while (!admin.getStatus(address, TIMEOUT).groups().stream()
                    .allMatch(NodeStatus.GroupStatus::canServeReads)) {
                assertTrue(System.nanoTime() < deadlineNanos, address + " is still recovering");
                Thread.sleep(20);
            }
        }
    }

    private static LeaseRecord readLease(BlockingStore store, int shard) {
        var probe = new WriteOperation.AcquireLease(shard, OWNER, Long.MAX_VALUE - 1, "", 0);
        return assertInstanceOf(WriteResult.Fenced.class, store.write(probe)).lease();
    }

    /** Each commit adds a row, and overwrites {@link #LATEST_KEY}, which would expose a late repeat. */
    private void commitRows(BlockingStore store, int commitCount) {
        for (int index = 0; index < commitCount; index++) {
            byte[] sequenceBytes = Longs.toByteArray(++lastSequence);
            Mutations.Builder mutations = new Mutations.Builder();
            mutations.put(sequenceBytes, sequenceBytes, Mutations.NEVER_EXPIRES);
            mutations.put(LATEST_KEY, sequenceBytes, Mutations.NEVER_EXPIRES);
            assertEquals(
                    new WriteResult.Committed(lastSequence),
                    store.write(new WriteOperation.Commit(SHARD, OWNER, 1, lastSequence, 0, mutations.build())));
        }
    }

    private void assertAllRowsPresent(BlockingStore store) {
        ReadOperation scan =
                new ReadOperation.Scan(SHARD, 1, lastSequence, new byte[0], new byte[] {2}, Integer.MAX_VALUE, 1 << 20);
        List<ReadResult.Row> rows =
                assertInstanceOf(ReadResult.Rows.class, store.read(scan)).rows();
        assertEquals(lastSequence + 1, rows.size());
        assertArrayEquals(
                Longs.toByteArray(lastSequence), rows.get(rows.size() - 1).value());
    }
}
