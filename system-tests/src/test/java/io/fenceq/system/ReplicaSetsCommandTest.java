package io.fenceq.system;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.fenceq.cli.backup.BlockingWriter;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.proto.CatalogRecord;
import io.fenceq.store.DataLossMarker;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.Mutations;
import io.fenceq.store.Store;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import io.fenceq.store.raft.StoreNode;
import io.fenceq.store.raft.StoreNodeOptions;
import io.fenceq.store.raft.client.RaftStoreClient;
import io.fenceq.store.raft.client.StoreAdmin;
import io.fenceq.store.raft.rpc.ReplicaSet;
import io.fenceq.store.testing.BlockingStore;
import io.fenceq.transport.EventLoops;
import io.fenceq.transport.LoopbackPorts;
import io.fenceq.transport.TransportSecurity;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** `store replica-sets` and the commands beside it, on sets of one node in this process. */
@Timeout(300)
@ExtendWith(NodeClassArchive.class)
class ReplicaSetsCommandTest {
    private static final int SHARD_COUNT = 8;
    private static final long OWNER = 7;

    /** No table of the brokers has this first byte, so a restore leaves the value unchanged. */
    private static final byte[] KEY = {0x7f};

    @TempDir
    Path directory;

    private final Map<String, StoreNode> nodesByAddress = new HashMap<>();
    private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();

    @AfterEach
    void stopNodes() {
        nodesByAddress.values().forEach(StoreNode::close);
        assertEquals(List.of(), fatalErrors);
    }

    @Test
    void reportsAnInvalidOptionValueAsAUsageError() throws Exception {
        String address = startSet(options -> options);
        for (String option : List.of("--add=nonsense", "--parallel-moves=0", "--remove=-1")) {
            CommandOutcome outcome = changeSets(address, option);
            assertEquals(2, outcome.exitStatus(), option + ": " + outcome.output());
        }
    }

    @Test
    void leavesAValidSetUnusedIfAnotherCannotJoin() throws Exception {
        String first = startSet(options -> options);
        String valid = startSet(options -> options);
        String used = startSet(options -> options);
        writeRows(used, "used");

        assertFails("has been used by broker", changeSets(first, "--add=" + valid + "," + used));

        changeSets(used, "--add=" + valid).assertSuccess("");
        assertRows(used, "used");
    }

    @Test
    void refusesSetsThatCannotJoinAndStopsAtAFullDisk() throws Exception {
        String first = startSet(options -> options);
        String used = startSet(options -> options);
        writeRows(first, "first");
        writeRows(used, "used");
        assertFails("has been used by broker", changeSets(first, "--add=" + used));
        assertFails(
                "--shards 8 --groups 2", changeSets(first, "--add=" + startSet(options -> options.setGroupCount(1))));
        assertFails("cannot be removed", changeSets(first, "--remove=0"));
        assertRows(used, "used");

        String full = startSet(options -> options.setDiskQuotaBytes(1));
        assertFails("replica set 1 are nearly full", changeSets(first, "--add=" + full));
        assertFails("belongs to another store", changeSets(used, "--add=" + full));
        assertRows(first, "first");
        changeSets(first, "--remove=1").assertSuccess("Replica set 1 has been removed");
        assertRows(first, "first");
    }

    @Test
    void backsUpAndRecoversAStoreWhoseShardsHaveMoved() throws Exception {
        String first = startSet(options -> options);
        writeRows(first, "old");
        Path copy = directory.resolve("copy");
        restartNode(
                first,
                () -> CommandOutcome.runProcess(
                        new ProcessBuilder("cp", "-a", getPath(first).toString(), copy.toString())));
        String second = startSet(options -> options);
        changeSets(first, "--add=" + second).assertSuccess("Finished 4 of 4 moves");
        writeRows(second, "new");

        String file = directory.resolve("backup").toString();
        String restored = startSet(options -> options);
        CommandOutcome.runCommand("backup", "create", "--store=" + first, file).assertSuccess("8 shards");
        CommandOutcome.runCommand("backup", "restore", "--store=" + restored, file)
                .assertSuccess("Restored");
        assertRows(restored, "new");

        // Set 0 returns to the time before it knew of set 1.
        restartNode(first, () -> {
            MoreFiles.deleteRecursively(getPath(first), RecursiveDeleteOption.ALLOW_INSECURE);
            return Files.move(copy, getPath(first));
        });
        recoverSet(first, "--other-sets=" + second).assertSuccess("has recovered");
        try (var writer = connectWriter(first)) {
            assertEquals(4, writer.getLayout().countShards(1));
            for (int shard = 0; shard < SHARD_COUNT; shard++) {
                boolean isInFirstSet = writer.getLayout().getGroup(shard) < 2;
                assertEquals((isInFirstSet ? "old" : "new") + shard, readRow(writer, shard));
                assertEquals(isInFirstSet, DataLossMarker.isLastWrite(writer.readLease(shard)));
            }
        }
    }

    @Test
    void recoveryNamesAnotherSetThatAwaitsItsOwn() throws Exception {
        String first = startSet(options -> options);
        String second = startSet(options -> options);
        changeSets(first, "--add=" + second).assertSuccess("Finished 4 of 4 moves");
        writeRows(first, "kept");
        for (String address : List.of(first, second)) {
            Path copy = directory.resolve("copy");
            restartNode(address, () -> {
                CommandOutcome.runProcess(
                        new ProcessBuilder("cp", "-a", getPath(address).toString(), copy.toString()));
                MoreFiles.deleteRecursively(getPath(address), RecursiveDeleteOption.ALLOW_INSECURE);
                return Files.move(copy, getPath(address));
            });
        }

        assertFails(
                "the replica set of " + second + " is waiting for `store recover` too",
                recoverSet(first, "--other-sets=" + second));
        recoverSet(second, "--other-sets=" + first).assertSuccess("has recovered");
        recoverSet(first, "--other-sets=" + second).assertSuccess("has recovered");
        assertRows(first, "kept");
    }

    @Test
    void recoveryOfAnInitialSetEndsOnlyOnceItCanPauseTheOthers() throws Exception {
        UnaryOperator<StoreNodeOptions.Builder> firstOptions = options -> options.setReplicaSet(new ReplicaSet(0, 2));
        String first = startSet(firstOptions);
        String second = startSet(options -> options.setReplicaSet(new ReplicaSet(1, 2)));
        writeRows(first + "," + second, "kept");
        Path disk = directory.resolve("disk");
        nodesByAddress.remove(first).close();
        Files.move(getPath(first), disk);
        CommandOutcome.runProcess(
                new ProcessBuilder("cp", "-a", disk.toString(), getPath(first).toString()));
        startNode(first, firstOptions);

        assertFails("the replica set of " + first + " is waiting for `store recover` too", recoverSet(second));

        nodesByAddress.remove(first).close();
        MoreFiles.deleteRecursively(getPath(first), RecursiveDeleteOption.ALLOW_INSECURE);
        Files.move(disk, getPath(first));
        startNode(first, firstOptions);
        recoverSet(second).assertSuccess("has recovered");
        try (var writer = connectWriter(first + "," + second)) {
            byte[] catalog = writer.getSlotStore()
                    .readValue(
                            writer.getLayout().getLocation(0), writer.readLease(0), RowKeys.forTable(RowKeys.CATALOG));
            assertTrue(CatalogRecord.parseFrom(catalog).getIsRestored());
        }
    }

    @Test
    void singleReplicaCopyOfAnInitialSetAwaitsTheCommand() throws Exception {
        UnaryOperator<StoreNodeOptions.Builder> secondOptions =
                options -> options.setReplicaSet(new ReplicaSet(1, 2)).setSingleReplica(true);
        String first = startSet(options -> options.setReplicaSet(new ReplicaSet(0, 2)));
        String second = startSet(secondOptions);
        writeRows(first + "," + second, "kept");
        String copy = startCopy(second, secondOptions);

        EventLoop eventLoop = EventLoops.createEventLoop("test");
        try {
            var connection =
                    RaftStoreClient.connect(eventLoop, TransportSecurity.PLAINTEXT, List.of(first, copy), "test");
            assertThrows(TimeoutException.class, () -> connection.get(3, TimeUnit.SECONDS));
        } finally {
            EventLoops.stopEventLoop(eventLoop);
        }

        CommandOutcome.runCommand(
                        "store", "recover", "--address=" + copy, "--other-sets=" + first, "--accept-data-loss")
                .assertSuccess("The store has recovered");
        assertRows(first + "," + copy, "kept");
    }

    @Test
    void tellsTheOtherSetsOfTheNewAddressOfSetZero() throws Exception {
        String first = startSet(options -> options);
        String second = startSet(options -> options);
        changeSets(first, "--add=" + second).assertSuccess("Finished 4 of 4 moves");
        writeRows(first, "kept");

        String moved = LoopbackPorts.reserveAddress();
        nodesByAddress.remove(first).close();
        Files.move(getPath(first), getPath(moved));
        startNode(moved, options -> options);

        // Without --other-sets, the node could be a copy whose original is down.
        assertFails(
                "may belong to the original of a copy",
                CommandOutcome.runCommand("store", "replicas", "--address=" + moved, "--add=node"));
        assertEquals(first, readStoredAddress(second, 0));

        CommandOutcome.runCommand("store", "replicas", "--address=" + moved, "--add=node", "--other-sets=" + second)
                .assertSuccess("node");
        assertEquals(moved, readStoredAddress(second, 0));
        assertRows(second, "kept");
    }

    @Test
    void changesTheReplicasOfAnotherSetAfterSetZeroHasMoved() throws Exception {
        String first = startSet(options -> options);
        String second = startSet(options -> options);
        changeSets(first, "--add=" + second).assertSuccess("Finished 4 of 4 moves");
        writeRows(first, "kept");
        String moved = LoopbackPorts.reserveAddress();
        nodesByAddress.remove(first).close();
        Files.move(getPath(first), getPath(moved));
        startNode(moved, options -> options);

        CommandOutcome.runCommand("store", "replicas", "--address=" + second, "--add=node", "--other-sets=" + moved)
                .assertSuccess("node");

        assertEquals(moved, readStoredAddress(second, 0));
        assertRows(moved, "kept");
        assertRows(second, "kept");
    }

    @Test
    void clientWaitsForANodeThatMayNotHaveAppliedTheRemovalOfAnInitialSet() throws Exception {
        UnaryOperator<StoreNodeOptions.Builder> firstOptions = options -> options.setReplicaSet(new ReplicaSet(0, 2));
        // A copy has no leader, like a node that starts before its peers.
        String waiting = startCopy(startSet(firstOptions), firstOptions);
        EventLoop eventLoop = EventLoops.createEventLoop("test");
        try {
            var connection = RaftStoreClient.connect(eventLoop, TransportSecurity.PLAINTEXT, List.of(waiting), "test");
            assertThrows(TimeoutException.class, () -> connection.get(3, TimeUnit.SECONDS));

            acceptCopy(waiting);

            String message =
                    assertThrows(ExecutionException.class, connection::get).getMessage();
            assertTrue(message.contains("cover only the replica sets [0] of 2"), message);
        } finally {
            EventLoops.stopEventLoop(eventLoop);
        }
    }

    @Test
    void copyOfAnAddedSetLeavesTheLayoutOfTheOriginalUnchanged() throws Exception {
        String first = startSet(options -> options);
        String second = startSet(options -> options);
        changeSets(first, "--add=" + second).assertSuccess("Finished 4 of 4 moves");

        startServingCopy(second);
        // No event signals the absence of a write.
        Thread.sleep(3_000);

        assertEquals(second, readStoredAddress(first, 1));
    }

    @Test
    void recoveryOfCopiedInitialSetsWritesOnlyToNamedSets() throws Exception {
        UnaryOperator<StoreNodeOptions.Builder> firstOptions = options -> options.setReplicaSet(new ReplicaSet(0, 2));
        UnaryOperator<StoreNodeOptions.Builder> secondOptions = options -> options.setReplicaSet(new ReplicaSet(1, 2));
        String first = startSet(firstOptions);
        String second = startSet(secondOptions);
        String originals = first + "," + second;
        writeRows(originals, "kept");
        String firstCopy = startCopy(first, firstOptions);
        String secondCopy = startCopy(second, secondOptions);

        assertFails("may belong to the original of a copy", recoverSet(secondCopy));
        recoverSet(firstCopy, "--other-sets=" + secondCopy).assertSuccess("has recovered");
        recoverSet(secondCopy, "--other-sets=" + firstCopy).assertSuccess("has recovered");

        assertRows(firstCopy + "," + secondCopy, "kept");
        assertOwnerUnchanged(originals);
    }

    @Test
    void recoveryOfCopiesWithAnAddedSetWritesOnlyToNamedSets() throws Exception {
        String first = startSet(options -> options);
        String second = startSet(options -> options);
        changeSets(first, "--add=" + second).assertSuccess("Finished 4 of 4 moves");
        writeRows(first, "kept");
        String firstCopy = startCopy(first, options -> options);
        String secondCopy = startCopy(second, options -> options);

        assertFails("may belong to the original of a copy", recoverSet(firstCopy));
        recoverSet(secondCopy, "--other-sets=" + firstCopy).assertSuccess("has recovered");
        recoverSet(firstCopy, "--other-sets=" + secondCopy).assertSuccess("has recovered");

        assertOwnerUnchanged(first + "," + second);
        assertEquals(first, readStoredAddress(second, 0));
        assertEquals(second, readStoredAddress(first, 1));
    }

    @Test
    void clientOfRecoveredCopiesWritesOnlyToThem() throws Exception {
        String first = startSet(options -> options);
        String second = startSet(options -> options);
        String third = startSet(options -> options);
        changeSets(first, "--add=" + second + "," + third).assertSuccess("Finished");
        writeRows(first, "original");
        String firstCopy = startCopy(first, options -> options);
        String secondCopy = startServingCopy(second);
        String thirdCopy = startServingCopy(third);

        assertFails(
                "stored for replica set 2 may belong to the original of a copy",
                recoverSet(firstCopy, "--other-sets=" + secondCopy));
        recoverSet(firstCopy, "--other-sets=" + secondCopy + "," + thirdCopy).assertSuccess("has recovered");
        writeRows(firstCopy, "copy");

        assertRows(first, "original");
        assertOwnerUnchanged(first);
        assertRows(secondCopy, "copy");
    }

    @Test
    void clientOfCopiesWithTheStoredAddressesOfTheirOriginalWritesOnlyToThem() throws Exception {
        String first = startSet(options -> options);
        String second = startSet(options -> options);
        changeSets(first, "--add=" + second).assertSuccess("Finished 4 of 4 moves");
        writeRows(first, "original");
        String firstCopy = startServingCopy(first);
        String secondCopy = startServingCopy(second);

        assertFails("may belong to the original of a copy", changeSets(firstCopy, "--remove=1"));
        writeRows(firstCopy + "," + secondCopy, "copy");

        assertRows(first, "original");
        assertRows(firstCopy + "," + secondCopy, "copy");
    }

    @Test
    void clientThatStartsOnCopiesWhileTheOriginalIsDownNeverReachesIt() throws Exception {
        String first = startSet(options -> options);
        String second = startSet(options -> options);
        changeSets(first, "--add=" + second).assertSuccess("Finished 4 of 4 moves");
        writeRows(first, "original");
        String firstCopy = startServingCopy(first);
        String secondCopy = startServingCopy(second);
        nodesByAddress.remove(first).close();

        assertFails("may belong to the original of a copy", changeSets(firstCopy, "--remove=1"));

        nodesByAddress.remove(second).close();
        EventLoop eventLoop = EventLoops.createEventLoop("test");
        try {
            Store store = RaftStoreClient.connect(
                            eventLoop, TransportSecurity.PLAINTEXT, List.of(firstCopy, secondCopy), "test")
                    .get();
            assertEquals(2, eventLoop.submit(store::getReplicaStatuses).get().size());
        } finally {
            EventLoops.stopEventLoop(eventLoop);
        }
    }

    @Test
    void clientThatLearnsTheLayoutOfACopyAfterItsStartNeverReachesTheOriginal() throws Exception {
        String first = startSet(options -> options);
        String firstCopy = startServingCopy(first);
        String second = startSet(options -> options);
        changeSets(first, "--add=" + second).assertSuccess("Finished 4 of 4 moves");
        // A node that has not replayed its log reports no layout either.
        EventLoop eventLoop = EventLoops.createEventLoop("test");
        try (var original = connectWriter(first)) {
            Store store = RaftStoreClient.connect(eventLoop, TransportSecurity.PLAINTEXT, List.of(firstCopy), "test")
                    .get();
            eventLoop.submit(() -> store.adoptLayout(original.getLayout())).get();

            assertEquals(1, eventLoop.submit(store::getReplicaStatuses).get().size());
        } finally {
            EventLoops.stopEventLoop(eventLoop);
        }
    }

    @Test
    void setThatIsAddedToCopiesLeadsNoClientToTheOriginal() throws Exception {
        String first = startSet(options -> options);
        String second = startSet(options -> options);
        changeSets(first, "--add=" + second).assertSuccess("Finished 4 of 4 moves");
        writeRows(first, "original");
        String copies = startServingCopy(first) + "," + startServingCopy(second);
        String third = startSet(options -> options);

        changeSets(copies, "--add=" + third).assertSuccess("Finished");

        assertEquals(copies, readStoredAddress(third, 0) + "," + readStoredAddress(third, 1));
        assertRows(third, "original");
    }

    private static void assertOwnerUnchanged(String addresses) throws Exception {
        try (var writer = connectWriter(addresses)) {
            for (int shard = 0; shard < SHARD_COUNT; shard++)
                assertEquals(OWNER, writer.readLease(shard).owner());
        }
    }

    /** Returns the address of a new node on a copy of the directory of {@code address}, which keeps running. */
    private String startCopy(String address, UnaryOperator<StoreNodeOptions.Builder> configure) throws Exception {
        String copy = LoopbackPorts.reserveAddress();
        nodesByAddress.remove(address).close();
        CommandOutcome.runProcess(new ProcessBuilder(
                "cp", "-a", getPath(address).toString(), getPath(copy).toString()));
        startNode(address, configure);
        startNode(copy, configure);
        return copy;
    }

    /** Like {@link #startCopy}, but the copy serves with an unchanged layout, as one from a block-level snapshot does. */
    @CanIgnoreReturnValue
    private String startServingCopy(String address) throws Exception {
        String copy = startCopy(address, options -> options);
        acceptCopy(copy);
        return copy;
    }

    private static void acceptCopy(String copy) throws Exception {
        var admin = new StoreAdmin(TransportSecurity.PLAINTEXT);
        admin.setRecoveryLock(copy, /* isLocked= */ true, Duration.ofMinutes(1));
        BlockingStore.retryUntil(
                () -> assertDoesNotThrow(() -> {
                    admin.acceptDataLoss(copy, Duration.ofMinutes(1));
                    return admin.getStatus(copy, Duration.ofMinutes(1));
                }),
                status -> status.groups().stream().allMatch(group -> group.canServeReads()));
        admin.setRecoveryLock(copy, /* isLocked= */ false, Duration.ofMinutes(1));
    }

    private static String readStoredAddress(String address, int setIndex) throws Exception {
        return new StoreAdmin(TransportSecurity.PLAINTEXT)
                .describeCluster(address, Duration.ofMinutes(1))
                .findStoredLayout()
                .findSet(setIndex)
                .nodes()
                .get(0)
                .address();
    }

    private static CommandOutcome changeSets(String address, String change) throws Exception {
        return CommandOutcome.runCommand("store", "replica-sets", "--address=" + address, change);
    }

    private static CommandOutcome recoverSet(String address, String... options) throws Exception {
        return CommandOutcome.runCommand(Stream.concat(
                        Stream.of(
                                "store", "recover", "--address=" + address, "--accept-data-loss", "--outdated-copies"),
                        Stream.of(options))
                .toArray(String[]::new));
    }

    private static void assertFails(String expectedText, CommandOutcome outcome) {
        assertTrue(outcome.exitStatus() != 0 && outcome.output().contains(expectedText), outcome.output());
    }

    private String startSet(UnaryOperator<StoreNodeOptions.Builder> configure) throws Exception {
        String address = LoopbackPorts.reserveAddress();
        startNode(address, configure);
        new StoreAdmin(TransportSecurity.PLAINTEXT).initializeCluster(address, Duration.ofMinutes(1));
        return address;
    }

    private void restartNode(String address, Callable<?> whileStopped) throws Exception {
        nodesByAddress.remove(address).close();
        whileStopped.call();
        startNode(address, options -> options);
    }

    private void startNode(String address, UnaryOperator<StoreNodeOptions.Builder> configure) throws IOException {
        StoreNodeOptions.Builder options = StoreNodeOptions.newBuilder(
                        getPath(address), "node", Map.of("node", address))
                .setShardCount(SHARD_COUNT)
                .setGroupCount(2)
                .setMemoryBudgetBytes(64 << 20);
        nodesByAddress.put(
                address,
                StoreNode.start(configure.apply(options).build(), TransportSecurity.PLAINTEXT, fatalErrors::add));
    }

    private Path getPath(String address) {
        return directory.resolve(address.replace(':', '-'));
    }

    private static BlockingWriter connectWriter(String addresses) throws Exception {
        return new BlockingWriter(loop ->
                RaftStoreClient.connect(loop, TransportSecurity.PLAINTEXT, List.of(addresses.split(",")), "test"));
    }

    private static void writeRows(String address, String prefix) throws Exception {
        try (var writer = connectWriter(address)) {
            for (int shard = 0; shard < SHARD_COUNT; shard++) {
                var acquisition = new WriteOperation.AcquireLease(
                        shard, OWNER, writer.readLease(shard).epoch(), "broker", 1);
                LeaseRecord lease = writer.writeOperation(acquisition, WriteResult.Acquired.class)
                        .lease();
                var rows = new Mutations.Builder();
                rows.put(KEY, (prefix + shard).getBytes(StandardCharsets.UTF_8), Mutations.NEVER_EXPIRES);
                writer.writeOperation(
                        new WriteOperation.Commit(
                                shard, OWNER, lease.epoch(), lease.lastSequence() + 1, 0, rows.build()),
                        WriteResult.Committed.class);
            }
        }
    }

    private static void assertRows(String address, String prefix) throws Exception {
        try (var writer = connectWriter(address)) {
            for (int shard = 0; shard < SHARD_COUNT; shard++) assertEquals(prefix + shard, readRow(writer, shard));
        }
    }

    private static String readRow(BlockingWriter writer, int shard) throws Exception {
        byte[] value =
                writer.getSlotStore().readValue(writer.getLayout().getLocation(shard), writer.readLease(shard), KEY);
        return new String(value, StandardCharsets.UTF_8);
    }
}
