package io.fenceq.system;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import io.fenceq.cli.backup.Backup;
import io.fenceq.cli.backup.BackupRestorer;
import io.fenceq.cli.backup.BackupSummary;
import io.fenceq.cli.backup.BlockingWriter;
import io.fenceq.cli.cluster.ClusterOptions;
import io.fenceq.cli.cluster.LocalCluster;
import io.fenceq.cli.cluster.files.ClusterNode;
import io.fenceq.client.FenceqClient;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.proto.FormatRecord;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.store.Mutations;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import io.fenceq.store.memory.InMemoryCluster;
import io.fenceq.store.raft.client.RaftStoreClient;
import io.fenceq.store.testing.BlockingStore;
import io.fenceq.transport.EventLoops;
import io.fenceq.transport.TransportSecurity;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every release must open the data of every earlier one, and refuse the data of a later one. */
@Timeout(300)
@ExtendWith(NodeClassArchive.class)
class UpgradeTest {
    private static final Path FIXTURE_DIRECTORY = Path.of("src/test/fixtures");
    private static final int UNKNOWN_VERSION = 99;
    /** The ledgers of maxLeased are absent here, because a store cannot scan their tables. */
    private static final List<Byte> FEATURE_TABLES = List.of(
            RowKeys.NAMESPACE,
            RowKeys.PAUSED_KEY,
            RowKeys.RETIRED_COUNT,
            RowKeys.RETIRED_HASHES,
            RowKeys.SPLIT,
            RowKeys.KEY_SUMMARY,
            RowKeys.FAIR_READY,
            RowKeys.INHERITING_READY,
            RowKeys.EVENTS,
            RowKeys.COMBINED_TASK);

    @TempDir
    Path directory;

    static List<Path> listFixtures() throws IOException {
        return FormatFixture.listFiles(FIXTURE_DIRECTORY);
    }

    @Test
    @EnabledIfSystemProperty(named = FormatFixture.NEW_FIXTURE_PROPERTY, matches = ".+")
    void createsFixture() throws Exception {
        Path archive = Files.createDirectories(FIXTURE_DIRECTORY)
                .resolve(System.getProperty(FormatFixture.NEW_FIXTURE_PROPERTY));
        FormatFixture.createArchive(directory.resolve("source"), archive);
        opensDataDirectoryWhole(archive);
    }

    @ParameterizedTest
    @MethodSource("listFixtures")
    void opensDataDirectoryWhole(Path fixture) throws Exception {
        FormatFixture.extractArchive(fixture, directory);
        FormatFixture.markAsOriginal(directory);
        try (var cluster = LocalCluster.start(FormatFixture.createClusterOptions(directory));
                var client = FenceqClient.connect(cluster.getHttpAddresses().get(0))) {
            for (String prefix : FormatFixture.QUEUE_PREFIXES)
                FormatFixture.checkAndRunAllTasks(client, fixture, directory, prefix);
        }
    }

    @Test
    void latestFixtureHasEveryKindOfStateFile() throws IOException {
        FormatFixture.extractArchive(Iterables.getLast(listFixtures()), directory);
        List<String> extensions =
                FormatFixture.listFiles(directory.resolve(FormatFixture.STORE_NAME + "/state")).stream()
                        .map(MoreFiles::getFileExtension)
                        .toList();
        assertTrue(extensions.containsAll(List.of("sst", "blob", "segment", "index")), extensions.toString());
    }

    /** Whether the samples produce these rows depends on the owner's state, such as its credits. */
    @ParameterizedTest
    @ValueSource(strings = {"src/test/fixtures", "src/test/postgres-fixtures"})
    void latestFixtureHasRowsOfEveryFeature(Path fixtureDirectory) throws Exception {
        FormatFixture.extractArchive(Iterables.getLast(FormatFixture.listFiles(fixtureDirectory)), directory);
        Backup backup = Backup.locateBackup(directory.resolve(FormatFixture.BACKUP_FILE_NAME), null);
        int shardCount = backup.readShardCount();
        var cluster = new InMemoryCluster(shardCount);
        BackupRestorer.restoreBackup(backup, (eventLoop, unused) -> completedFuture(cluster.connect(eventLoop)));

        EventLoop eventLoop = EventLoops.createEventLoop("test");
        try (var store = new BlockingStore(cluster.connect(eventLoop), eventLoop)) {
            for (byte table : FEATURE_TABLES) {
                List<ReadOperation> scans = IntStream.range(0, shardCount)
                        .<ReadOperation>mapToObj(shard -> new ReadOperation.Scan(
                                shard, Long.MAX_VALUE, 0, new byte[] {table}, new byte[] {(byte) (table + 1)}, 1, 1))
                        .toList();
                assertTrue(
                        store.read(scans).stream()
                                .anyMatch(result ->
                                        !((ReadResult.Rows) result).rows().isEmpty()),
                        String.format("no row of table=0x%02x", table));
            }
        } finally {
            EventLoops.stopEventLoop(eventLoop);
        }
    }

    /** A copy may be outdated, so its receipts are invalid, and it starts with a replay. */
    @Test
    void opensCopiedDataDirectoryAndRejectsItsReceipts() throws Exception {
        FormatFixture.extractArchive(FIXTURE_DIRECTORY.resolve("0.3.0.zip"), directory);
        try (var cluster = LocalCluster.start(FormatFixture.createClusterOptions(directory));
                var client = FenceqClient.connect(cluster.getHttpAddresses().get(0))) {
            for (String prefix : FormatFixture.QUEUE_PREFIXES)
                assertTrue(client.getQueue(prefix + "main").getSettings().getPaused());
            CommandOutcome.runCommand(
                            "backup",
                            "resume",
                            "--address=" + cluster.getHttpAddresses().get(0))
                    .assertSuccess("The replay has ended");
            for (String prefix : FormatFixture.QUEUE_PREFIXES) {
                var queues = new SampleQueues(client, prefix);
                queues.checkUnchanged();
                queues.runRemainingTasks();
                queues.checkReceiptPredatesRestore(Files.readString(FormatFixture.getReceiptFile(directory, prefix)));
                queues.cancelLeasedTask();
            }
        }
    }

    @ParameterizedTest
    @MethodSource("listFixtures")
    void restoresBackup(Path fixture) throws Exception {
        FormatFixture.extractArchive(fixture, directory);
        ClusterOptions options = FormatFixture.createClusterOptions(directory.resolve("restored"));
        try (var cluster = LocalCluster.start(
                        options, UnaryOperator.identity(), directory.resolve(FormatFixture.BACKUP_FILE_NAME));
                var client = FenceqClient.connect(cluster.getHttpAddresses().get(0))) {
            for (String prefix : FormatFixture.QUEUE_PREFIXES)
                FormatFixture.checkRestoredQueues(client, fixture, prefix);
        }
    }

    /** Row format 2 awaited runAt in shard time, which has stood still since the fixture was created. */
    @Test
    void awaitsStoredRunAtOnTheWallClock() throws Exception {
        FormatFixture.extractArchive(FIXTURE_DIRECTORY.resolve("0.3.0.zip"), directory);
        try (var cluster = LocalCluster.start(FormatFixture.createClusterOptions(directory));
                var client = FenceqClient.connect(cluster.getHttpAddresses().get(0))) {
            BlockingStore.retryUntil(
                    () -> {
                        long startMillis = System.currentTimeMillis();
                        return Stream.of(TaskState.READY, TaskState.DELAYED)
                                .flatMap(state -> client.getAdmin().listTasks(FormatFixture.RUN_AT_QUEUE, state))
                                .filter(task -> task.getRemainingMillis()
                                        <= Math.max(0, Long.parseLong(task.getTaskKey()) - startMillis))
                                .count();
                    },
                    migratedCount -> migratedCount == FormatFixture.RUN_AT_TASK_COUNT);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"raft/node", "raft/group-0/vote", "state/group-0/current/STATE_FORMAT"})
    void storeNodeRefusesUnknownDiskVersionAndKeepsTheFile(String fileName) throws Exception {
        FormatFixture.extractArchive(listFixtures().get(0), directory);
        Path file = directory.resolve(FormatFixture.STORE_NAME).resolve(fileName);
        if (fileName.startsWith("state")) {
            Files.writeString(file, UNKNOWN_VERSION + "\n");
        } else {
            ByteBuffer record = ByteBuffer.wrap(Files.readAllBytes(file)).putInt(4, UNKNOWN_VERSION);
            CRC32C checksum = new CRC32C();
            checksum.update(record.slice(4, record.capacity() - 4));
            Files.write(file, record.putInt(0, (int) checksum.getValue()).array());
        }
        byte[] content = Files.readAllBytes(file);

        assertStartFails("format version " + UNKNOWN_VERSION);
        assertArrayEquals(content, Files.readAllBytes(file));
    }

    @Test
    void brokerRefusesUnknownRowVersionAndUnfinishedRestore() throws Exception {
        FormatFixture.extractArchive(listFixtures().get(0), directory);
        EventLoop eventLoop = EventLoops.createEventLoop("test");
        try (var cluster = LocalCluster.start(FormatFixture.createClusterOptions(directory));
                var store = new BlockingStore(
                        RaftStoreClient.connect(
                                        eventLoop,
                                        TransportSecurity.PLAINTEXT,
                                        List.of(cluster.getStores().get(0).address()),
                                        "test")
                                .get(),
                        eventLoop)) {
            ClusterNode broker = cluster.getBrokers().get(0);
            cluster.killNode(broker.name());
            for (var expected : Map.of(
                            UNKNOWN_VERSION, "row format version 99", 0, "the restore of shard 1 did not finish")
                    .entrySet()) {
                writeRowVersion(store, expected.getKey());
                cluster.restartNode(broker.name());
                BlockingStore.retryUntil(() -> cluster.isRunning(broker.name()), isRunning -> !isRunning);
                String log = Files.readString(Path.of(broker.logFile()));
                assertTrue(log.contains(expected.getValue()), log);
            }
        } finally {
            EventLoops.stopEventLoop(eventLoop);
        }
    }

    @Test
    void refusesDamagedTruncatedAndNewerBackup() throws Exception {
        FormatFixture.extractArchive(listFixtures().get(0), directory);
        Path file = directory.resolve(FormatFixture.BACKUP_FILE_NAME);
        byte[] intact = Files.readAllBytes(file);
        assertEquals(6, BackupSummary.verifyFile(file).queueCount());

        for (int offset = 12; offset < intact.length; offset += 97) {
            byte[] damaged = intact.clone();
            damaged[offset] ^= 1;
            assertRestoreFails(damaged, "damaged or truncated");
            assertRestoreFails(Arrays.copyOf(intact, offset), "damaged or truncated");
        }
        assertRestoreFails(Arrays.copyOf(intact, intact.length + 1), "damaged or truncated");
        assertRestoreFails(new byte[100], "not a fenceq backup");
        assertRestoreFails(ByteBuffer.wrap(intact).putInt(8, UNKNOWN_VERSION).array(), "backup format version 99");
    }

    private void assertRestoreFails(byte[] content, String expectedText) throws Exception {
        Path file = Files.write(directory.resolve("changed"), content);
        // The verification precedes the comparison of the shard counts.
        int shardCount = 2;
        var cluster = new InMemoryCluster(shardCount);
        var failure = assertThrows(
                IOException.class,
                () -> BackupRestorer.restoreBackup(
                        Backup.locateBackup(file, null),
                        (eventLoop, unused) -> completedFuture(cluster.connect(eventLoop))));
        assertTrue(failure.getMessage().contains(expectedText), failure.getMessage());
        try (var writer = new BlockingWriter(eventLoop -> completedFuture(cluster.connect(eventLoop)))) {
            for (int shard = 0; shard < shardCount; shard++) {
                assertEquals(1, writer.readLease(shard).lastSequence(), "the format row must be the only commit");
            }
        }
    }

    private void assertStartFails(String expectedText) {
        var failure = assertThrows(
                IOException.class,
                () -> LocalCluster.start(FormatFixture.createClusterOptions(directory))
                        .close());
        assertTrue(failure.getMessage().contains(expectedText), failure.getMessage());
    }

    private static void writeRowVersion(BlockingStore store, int version) {
        long owner = 1L + version;
        WriteResult result = store.write(new WriteOperation.AcquireLease(1, owner, 0, "test", 0));
        while (result instanceof WriteResult.Fenced fenced) {
            result = store.write(
                    new WriteOperation.AcquireLease(1, owner, fenced.lease().epoch(), "test", 0));
        }
        var lease = ((WriteResult.Acquired) result).lease();
        Mutations.Builder mutations = new Mutations.Builder();
        mutations.put(
                new byte[] {RowKeys.FORMAT},
                FormatRecord.newBuilder().setVersion(version).build().toByteArray(),
                Mutations.NEVER_EXPIRES);
        store.write(new WriteOperation.Commit(1, owner, lease.epoch(), lease.lastSequence() + 1, 0, mutations.build()));
    }
}
