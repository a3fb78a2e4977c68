package io.fenceq.store.postgres;

import static io.fenceq.store.postgres.DataLossDetectorTest.executeSql;
import static io.fenceq.store.postgres.PostgresStoreTest.ACQUIRE;
import static io.fenceq.store.postgres.PostgresStoreTest.createCommit;
import static io.fenceq.store.postgres.PostgresStoreTest.writeOnce;
import static io.fenceq.store.postgres.StoreClients.assertTakesOverAndCommits;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.hash.Hashing;
import io.fenceq.store.Member;
import io.fenceq.store.Store;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import io.fenceq.store.testing.BlockingStore;
import io.fenceq.store.testing.RequiresPostgres;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Crashes, and starts on an earlier copy of the server's files, which the database alone cannot tell apart. */
@RequiresPostgres
class WitnessTest {
    /** The task IDs of lower epochs are below 2^53. */
    private static final long SMALL_ID_EPOCH_LIMIT = 1L << 33;

    /** Leaves the schema of 0.4.0. */
    private static final String UNDO_MIGRATION = """
            DROP TABLE fenceq.timeline, fenceq.witnesses, fenceq.verified_start, fenceq.server_starts;
            DELETE FROM fenceq.migrations WHERE version = 4""";

    private final StoreClients clients = new StoreClients();
    private LocalPostgres server;
    private LocalPostgres copy;
    private BlockingStore store;
    private String url;

    @TempDir
    private Path stateDirectory;

    @BeforeEach
    void startServer() throws Exception {
        server = new LocalPostgres();
        copy = new LocalPostgres();
        server.startAsPrimary();
        url = server.getUrl("postgres").replace("//", "//127.0.0.1:" + copy.getPort() + ",");
        store = clients.connectClient(url, stateDirectory);
        store.write(ACQUIRE);
    }

    @AfterEach
    void stopServers() {
        clients.close();
        server.close();
        copy.close();
    }

    @Test
    void refusesEarlierCopyAfterClientRestart() throws Exception {
        copyFiles();
        store.write(createCommit(1, "lost"));
        store.close();
        replaceServerWithCopy();

        clients.assertRefused(url, stateDirectory, "lacks commits that a broker has seen");
        clients.assertRefused(url, null, "lacks commits that a broker has seen");
    }

    @Test
    void detectsLossThroughIdleMember() throws Exception {
        BlockingStore idleClient = clients.connectClient(url, null);
        copyFiles();
        store.write(createCommit(1, "lost"));
        store.close();
        var member = new Member("idle", 1, "127.0.0.1:1", "127.0.0.1:2", false);
        BlockingStore.retryUntil(
                () -> {
                    idleClient.sendHeartbeatsUntil(member, view -> true);
                    return assertDoesNotThrow(this::countWitnesses);
                },
                witnessCount -> witnessCount == 2);
        replaceServerWithCopy();

        copy.waitUntilTrue("SELECT loss_reason LIKE 'it lacks commits%' FROM fenceq.timeline");
    }

    @Test
    void opensNoSessionBeforeLastWitnessHasCheckedServer() throws Exception {
        var layout = store.callOnStoreThread(Store::getLayout);
        store.close();
        server.kill();
        server.restart();
        Executable openSession = () -> Session.open(DatabaseUrl.parse(url), layout, new DataLossDetector(null))
                .close();

        String message = assertThrows(SQLException.class, openSession).getMessage();
        assertTrue(message.contains("1 of its clients have yet to check"), message);
        clients.connectClient(url, stateDirectory);
        assertDoesNotThrow(openSession);
    }

    /** The lost history includes a server start that has raised the epochs too. */
    @Test
    void reusesNoEpochOfUndetectedLoss() throws Exception {
        store.close();
        copyFiles();
        server.kill();
        server.restart();
        long lostEpoch = 0;
        try (BlockingStore lostClient = clients.connectClient(url, stateDirectory)) {
            for (int sequence = 1; sequence <= 10; sequence++)
                lostEpoch = assertTakesOverAndCommits(lostClient, sequence);
        }
        replaceServerWithCopy();

        long epoch = assertTakesOverAndCommits(clients.connectClient(url, null), 1);

        assertTrue(epoch > lostEpoch && epoch < SMALL_ID_EPOCH_LIMIT, "epoch=" + epoch + ", lostEpoch=" + lostEpoch);
    }

    @Test
    void keepsTenureThroughCrashUnlessWitnessIsMissing() throws Exception {
        try (BlockingStore localClient = clients.connectClient(server.getUrl("postgres"), stateDirectory)) {
            localClient.write(WriteOperation.createLeaseProbe(0));
        }
        server.kill();
        server.restart();
        assertEquals(new WriteResult.Committed(1), store.write(createCommit(1, "kept")));

        try (BlockingStore missingClient = clients.connectClient(url, null)) {
            missingClient.write(WriteOperation.createLeaseProbe(0));
        }
        server.kill();
        server.restart();

        assertInstanceOf(WriteResult.Fenced.class, store.write(createCommit(2, "fenced")));
        assertTakesOverAndCommits(store, 2);
    }

    @Test
    void ignoresDamagedFileAndRefusesUnusableStateDirectory() throws Exception {
        store.close();
        Path file;
        try (Stream<Path> paths = Files.walk(stateDirectory)) {
            file = paths.filter(Files::isRegularFile).findFirst().orElseThrow();
        }
        byte[] content = Files.readAllBytes(file);
        content[content.length / 2] ^= 1;
        Files.write(file, content);

        assertTakesOverAndCommits(clients.connectClient(url, stateDirectory), 1);
        clients.assertRefused(url, file, "cannot write to --state-dir");
    }

    @Test
    void confirmsNoCommitWhileStateDirectoryIsUnwritable() throws Exception {
        Path directory = stateDirectory.resolve(
                "postgres-" + store.callOnStoreThread(Store::getLayout).clusterId());
        Files.move(directory, stateDirectory.resolve("moved"));
        Files.createFile(directory);

        assertEquals(
                WriteResult.UNKNOWN,
                writeOnce(store, createCommit(1, "delayed")).join());
        assertEquals(
                WriteResult.UNKNOWN,
                writeOnce(store, createCommit(1, "delayed")).join());

        Files.delete(directory);
        assertEquals(new WriteResult.Committed(1), store.write(createCommit(1, "delayed")));
    }

    /** Opening a FIFO blocks as a stalled disk does. */
    @Test
    void leavesMembershipWhileStateDirectoryStalls() throws Exception {
        BlockingStore observer = clients.connectClient(url, null);
        var member = new Member("stalled", 1, "127.0.0.1:1", "127.0.0.1:2", false);
        var observerMember = new Member("observer", 1, "127.0.0.1:3", "127.0.0.1:4", false);
        store.sendHeartbeatsUntil(member, view -> view.members().contains(member));
        Path file;
        try (Stream<Path> paths = Files.walk(stateDirectory)) {
            file = paths.filter(Files::isRegularFile).findFirst().orElseThrow();
        }
        Path fifo = stateDirectory.resolve("fifo");
        assertEquals(0, new ProcessBuilder("mkfifo", fifo.toString()).start().waitFor());
        Files.move(fifo, file, StandardCopyOption.ATOMIC_MOVE);

        try {
            BlockingStore.retryUntil(
                    () -> {
                        store.callOnStoreThread(client -> {
                            client.sendHeartbeat(member, ownView -> {});
                            return true;
                        });
                        return observer.sendHeartbeatsUntil(observerMember, view -> true);
                    },
                    view -> !view.members().contains(member));
        } finally {
            // Ends the blocked write.
            try (var unused = new RandomAccessFile(file.toFile(), "rw")) {
                Files.delete(file);
            }
        }
        assertEquals(new WriteResult.Committed(1), store.write(createCommit(1, "after the stall")));
    }

    /** Until its first commit, a client's own file shows nothing about earlier clients. */
    @Test
    void keepsOldFilesUntilFirstCommit() throws Exception {
        var oldCommit = new Witness.Commit(7, 3, new Witness.Run(1, 2));
        try (var files = new WitnessFiles(stateDirectory, 1)) {
            files.saveCommit(oldCommit);
        }
        for (int commitNumber = 0; commitNumber <= 1; commitNumber++) {
            Path file = stateDirectory.resolve("postgres-1/7");
            Files.setLastModifiedTime(file, FileTime.fromMillis(0));
            try (var files = new WitnessFiles(stateDirectory, 1)) {
                files.saveCommit(new Witness.Commit(8, commitNumber, new Witness.Run(1, 2)));
            }
            assertEquals(commitNumber == 0, Files.exists(file));
        }
    }

    @Test
    void exportsTimeOfLastCommitBeforeLoss() throws Exception {
        long startMillis = System.currentTimeMillis();
        store.write(createCommit(1, "kept"));
        long endMillis = System.currentTimeMillis();
        copyFiles();
        store.write(createCommit(2, "lost"));
        store.close();
        replaceServerWithCopy();
        long exportMillis = assertHistoryEndsBetween(startMillis, endMillis);

        assertTakesOverAndCommits(clients.connectClient(url, null), 2);
        clients.assertRefused(url, stateDirectory, "lacks commits that a broker has seen");

        assertEquals(exportMillis, readEndOfHistoryMillis());
    }

    @Test
    void exportsTimeOfLastCommitInReloadedDump() throws Exception {
        executeSql(server, "CREATE TABLE dumped_witnesses AS TABLE fenceq.witnesses");
        long expectedMillis = readEndOfHistoryMillis();
        store.write(createCommit(1, "lost"));
        store.close();
        executeSql(server, """
                ALTER TABLE fenceq.cluster RENAME TO dumped; CREATE TABLE fenceq.cluster AS TABLE fenceq.dumped;
                DELETE FROM fenceq.witnesses; INSERT INTO fenceq.witnesses TABLE dumped_witnesses""");

        clients.assertRefused(url, stateDirectory, "lacks commits");

        assertEquals(expectedMillis, readEndOfHistoryMillis());
    }

    @Test
    void recordsLossOfEarlierCopyUnderAnotherUrl() throws Exception {
        copyFiles();
        store.write(createCommit(1, "lost"));
        store.close();
        replaceServerWithCopy();

        clients.assertRefused(copy.getUrl("postgres"), stateDirectory, "lacks commits");
        clients.assertRefused(copy.getUrl("postgres"), null, "lacks commits that a broker has seen");
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "true, true"})
    void recordsLossOfUnlistedWitnessUnderAnotherUrl(
            boolean restartsOriginal, boolean isWitnessLate, @TempDir Path laterStateDirectory) throws Exception {
        String copyUrl = copy.getUrl("postgres");
        store.close();
        copyFiles();
        long expectedMillis = readEndOfHistoryMillis();
        if (restartsOriginal) restartServer(server);
        commitWithNewClient(url, laterStateDirectory, 1);
        replaceServerWithCopy();
        if (isWitnessLate) {
            commitWithNewClient(copyUrl, stateDirectory, 1);
            restartServer(copy);
            commitWithNewClient(copyUrl, stateDirectory, 2);
        }

        clients.assertRefused(copyUrl, laterStateDirectory, "lacks commits");
        clients.assertRefused(copyUrl, stateDirectory, "lacks commits");
        assertEquals(expectedMillis, readEndOfHistoryMillis());
    }

    @ParameterizedTest
    @CsvSource({"false", "true"})
    void recordsLossAfterReturnToIdleOriginal(boolean isWitnessLate) throws Exception {
        long startMillis = System.currentTimeMillis();
        store.write(WriteOperation.createLeaseProbe(0));
        store.close();
        waitUntilIdle();
        long endMillis = System.currentTimeMillis();
        commitOnConcurrentCopy(stateDirectory);
        if (isWitnessLate) commitWithNewClient(url, null, 1);

        clients.assertRefused(url, stateDirectory, "lacks commits");
        clients.assertRefused(url, null, "lacks commits");
        assertHistoryEndsBetween(startMillis, endMillis);
    }

    @Test
    void exportsNoTimeOfIdlePeriodThatPrecedesLoss() throws Exception {
        store.close();
        waitUntilIdle();
        commitWithNewClient(url, stateDirectory, 1);
        copyFiles();
        long expectedMillis = readEndOfHistoryMillis();
        commitWithNewClient(url, stateDirectory, 2);
        replaceServerWithCopy();
        commitWithNewClient(url, null, 2);

        clients.assertRefused(url, stateDirectory, "lacks commits");
        assertEquals(expectedMillis, readEndOfHistoryMillis());
    }

    @Test
    void recordsLossOfCopyFromBeforeUpgrade() throws Exception {
        store.close();
        copyFiles();
        long copyMillis = System.currentTimeMillis();
        replaceServerWithCopy();
        executeSql(copy, UNDO_MIGRATION + "; UPDATE fenceq.membership SET swept_at_micros = 0");

        clients.assertRefused(copy.getUrl("postgres"), stateDirectory, "lacks commits");
        clients.assertRefused(copy.getUrl("postgres"), null, "lacks commits");
        assertTrue(readEndOfHistoryMillis() <= copyMillis);
    }

    @Test
    void recordsLossOfCopyThatStartedBeforeUpgrade(@TempDir Path upgradedStateDirectory) throws Exception {
        store.close();
        copyFiles();
        copy.restart();
        executeSql(copy, UNDO_MIGRATION);
        restartServer(server);
        commitWithNewClient(server.getUrl("postgres"), upgradedStateDirectory, 1);
        server.kill();

        clients.assertRefused(copy.getUrl("postgres"), upgradedStateDirectory, "lacks commits");
        clients.assertRefused(copy.getUrl("postgres"), null, "lacks commits");
    }

    /** The copy and {@link #stateDirectory} are the same as if the primary had failed and restarted in standby mode. */
    @Test
    void refusesEarlierCopyOfPrimaryThatStartedInStandbyMode(@TempDir Path laterStateDirectory) throws Exception {
        store.close();
        copy.copyBaseBackup(server, "pg_basebackup");
        // Removes primary_conninfo.
        Files.writeString(copy.getDataDirectory().resolve("postgresql.auto.conf"), "");
        commitWithNewClient(url, laterStateDirectory, 1);
        replaceServerWithCopy();
        copy.promote();

        clients.assertRefused(url, stateDirectory, "is not known to have been synchronous");
        // After pg_upgrade, only this would show the promotion.
        copy.waitUntilTrue("SELECT loss_reason LIKE '%not known to have been synchronous' FROM fenceq.timeline");
        clients.assertRefused(url, laterStateDirectory, "lacks commits that a broker has seen");
        clients.assertRefused(url, stateDirectory, "lacks commits that a broker has seen");
    }

    @Test
    void usesNoOutdatedPrimaryThatPrecedesCurrentOneInUrl() throws Exception {
        copyFiles();
        store.write(createCommit(1, "confirmed"));
        copy.restart();

        String message =
                assertThrows(IOException.class, this::readEndOfHistoryMillis).getMessage();
        assertTrue(message.contains("two of its servers are primaries"), message);
        assertTakesOverAndCommits(clients.connectClient(url, stateDirectory), 2);
    }

    /** Some brokers move to a copy and return, while one stays. */
    @Test
    void recordsLossAfterReturnFromConcurrentCopy(@TempDir Path laterStateDirectory) throws Exception {
        commitOnConcurrentCopy(laterStateDirectory);
        long endMillis = System.currentTimeMillis();
        store.write(WriteOperation.createLeaseProbe(0));

        clients.assertRefused(url, laterStateDirectory, "lacks commits");
        clients.assertRefused(url, null, "lacks commits");
        assertTrue(readEndOfHistoryMillis() < endMillis);
    }

    @Test
    void continuesAfterRecoveryFromTrialRunWithSharedStateDirectory() throws Exception {
        store.close();
        commitOnConcurrentCopy(stateDirectory);
        clients.assertRefused(url, stateDirectory, "fenceq store recover --store URL");

        recoverDatabase(url);

        assertTakesOverAndCommits(clients.connectClient(url, stateDirectory), 2);
    }

    @Test
    void refusesDatabaseUntilRecoveryFinishesAndThenRefusesEarlierClient() throws Exception {
        long endOfHistoryMillis = readEndOfHistoryMillis();
        var detector = new DataLossDetector(null);
        var layout = store.callOnStoreThread(Store::getLayout);
        Executable openSession =
                () -> Session.open(DatabaseUrl.parse(url), layout, detector).close();
        assertDoesNotThrow(openSession);
        store.close();
        try (var interrupted = new PostgresRecovery(DatabaseUrl.parse(url))) {
            interrupted.beginRecovery();
        }
        clients.assertRefused(url, stateDirectory, "its recovery has not finished");

        recoverDatabase(url);

        try (var recovery = new PostgresRecovery(DatabaseUrl.parse(url))) {
            assertEquals(
                    new PostgresRecovery.Status(null, true, true, Instant.ofEpochMilli(endOfHistoryMillis)),
                    recovery.readStatus());
            commitWithNewClient(url, stateDirectory, 2);
            assertFalse(recovery.readStatus().isJustRecovered());
        }
        String message = assertThrows(SQLException.class, openSession).getMessage();
        assertTrue(message.contains("restart this broker"), message);
    }

    @Test
    void keepsOriginalRunningAfterTrialRunOnRecoveredCopy() throws Exception {
        copyFiles();
        store.write(createCommit(1, "only in the original"));
        copy.restart();
        clients.assertRefused(copy.getUrl("postgres"), stateDirectory, "lacks commits");
        recoverDatabase(copy.getUrl("postgres"));
        commitWithNewClient(copy.getUrl("postgres"), stateDirectory, 2);
        copy.kill();

        clients.assertRefused(url, stateDirectory, "if that was a trial, delete");
        restartServer(server);
        assertEquals(new WriteResult.Committed(2), store.write(createCommit(2, "next")));
    }

    /** Amazon Aurora refuses such functions. */
    @Test
    void callsNoWalFunctionWithoutPromotion() throws Exception {
        store.close();
        executeSql(server, """
                CREATE ROLE broker LOGIN IN ROLE pg_read_all_data, pg_write_all_data;
                REVOKE EXECUTE ON FUNCTION pg_current_wal_insert_lsn, pg_current_wal_lsn, pg_walfile_name,
                  pg_last_wal_receive_lsn, pg_last_wal_replay_lsn, pg_last_xact_replay_timestamp FROM PUBLIC""");
        restartServer(server);

        commitWithNewClient(url + "&user=broker", stateDirectory, 1);
    }

    @Test
    void migratesRecordsAndReadsStateFileOfPreviousRelease(@TempDir Path previousStateDirectory) throws Exception {
        long clusterId = store.callOnStoreThread(Store::getLayout).clusterId();
        store.close();
        executeSql(server, """
                ALTER TABLE fenceq.timeline DROP standby_count, DROP synchronous_standby_count, DROP recovered_at_micros,
                  ADD is_synchronous boolean, ADD synchronous_names text[];
                ALTER TABLE fenceq.witnesses DROP is_verified_exactly;
                CREATE TABLE fenceq.outages AS
                SELECT last_commit_at AS began_at, verified_at AS ended_at, last_commit_at FROM fenceq.server_starts;
                DROP TABLE fenceq.server_starts;
                UPDATE fenceq.timeline SET timeline_id = left(pg_walfile_name(pg_current_wal_insert_lsn()), 8);
                DELETE FROM fenceq.migrations WHERE version = 4""");
        long expectedMillis = readEndOfHistoryMillis();
        ByteBuffer content =
                ByteBuffer.allocate(36).putInt(1).putInt(12_345).putLong(7).putLong(1);
        content.putLong(1000 * System.currentTimeMillis());
        content.putInt(Hashing.crc32c().hashBytes(content.array(), 0, 32).asInt());
        Path directory = Files.createDirectory(previousStateDirectory.resolve("postgres-" + clusterId));
        Files.write(directory.resolve("7"), content.array());

        assertEquals(
                new WriteResult.Committed(1),
                clients.connectClient(url, stateDirectory).write(createCommit(1, "kept")));
        clients.assertRefused(url, previousStateDirectory, "lacks commits");
        assertEquals(expectedMillis, readEndOfHistoryMillis());
    }

    /** Makes one commit. */
    private static void recoverDatabase(String databaseUrl) throws Exception {
        var storeThread = Executors.newSingleThreadScheduledExecutor();
        try (var recovery = new PostgresRecovery(DatabaseUrl.parse(databaseUrl))) {
            recovery.beginRecovery();
            try (var writer =
                    new BlockingStore(recovery.connectStore(storeThread).get(), storeThread)) {
                assertTakesOverAndCommits(writer, 1);
            }
            recovery.finishRecovery();
        } finally {
            storeThread.shutdownNow();
        }
    }

    private void commitOnConcurrentCopy(Path clientStateDirectory) throws Exception {
        copyFiles();
        copy.restart();
        commitWithNewClient(copy.getUrl("postgres"), clientStateDirectory, 1);
        copy.kill();
    }

    private void commitWithNewClient(String clientUrl, @Nullable Path clientStateDirectory, int sequence)
            throws Exception {
        try (BlockingStore client = clients.connectClient(clientUrl, clientStateDirectory)) {
            assertTakesOverAndCommits(client, sequence);
        }
    }

    private void waitUntilIdle() throws Exception {
        server.waitUntilTrue("SELECT max(committed_at) < now() - interval '1 s' FROM fenceq.witnesses");
    }

    private long assertHistoryEndsBetween(long startMillis, long endMillis) throws IOException {
        long exportMillis = readEndOfHistoryMillis();
        assertTrue(
                startMillis <= exportMillis && exportMillis <= endMillis,
                "exportMillis=" + exportMillis + ", endMillis=" + endMillis);
        return exportMillis;
    }

    private static void restartServer(LocalPostgres runningServer) throws Exception {
        runningServer.kill();
        runningServer.restart();
    }

    private long readEndOfHistoryMillis() throws IOException {
        try (var exporter = new PostgresExporter(DatabaseUrl.parse(url))) {
            return exporter.getEndOfHistoryMillis();
        }
    }

    private void copyFiles() throws Exception {
        copy.copyBaseBackup(server, "pg_basebackup");
        Files.delete(copy.getDataDirectory().resolve("standby.signal"));
    }

    private void replaceServerWithCopy() throws Exception {
        server.kill();
        copy.restart();
    }

    private long countWitnesses() throws SQLException {
        try (Connection connection = server.openConnection("postgres")) {
            return Schema.queryLong(connection.createStatement(), "SELECT count(*) FROM fenceq.witnesses");
        }
    }
}
