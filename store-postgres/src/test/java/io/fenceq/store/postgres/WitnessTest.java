package io.fenceq.store.postgres;

import static io.fenceq.store.postgres.DataLossDetectorTest.executeSql;
import static io.fenceq.store.postgres.PostgresStoreTest.ACQUIRE;
import static io.fenceq.store.postgres.PostgresStoreTest.createCommit;
import static io.fenceq.store.postgres.StoreClients.assertTakesOverAndCommits;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.store.Member;
import io.fenceq.store.Store;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import io.fenceq.store.testing.BlockingStore;
import io.fenceq.store.testing.KnownIssue;
import io.fenceq.store.testing.RequiresPostgres;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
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
    private static final String DROP_TABLES_OF_UPGRADE =
            "DROP TABLE fenceq.timeline, fenceq.witnesses, fenceq.verified_start, fenceq.outages;"
                    + " DROP FUNCTION IF EXISTS fenceq.record_idle_period CASCADE";

    /** The call with which a broker of 0.4.0 sweeps the members. */
    private static final String SWEEP_MEMBERS =
            "SELECT fenceq.update_membership(NULL, 0, '', '', false, '', 0, 0, %s, 0, 1500000)"
                    .formatted(Long.MAX_VALUE);

    /** Has the effect of one sweep per 0.1 s since the last one, however slowly the test runs. */
    private static final String CONTINUE_SWEEPS = """
            DO $$ DECLARE now_micros bigint := 1e6 * extract(epoch FROM now()); BEGIN LOOP
              UPDATE fenceq.membership SET swept_at_micros = least(swept_at_micros + 100000, now_micros)
              WHERE swept_at_micros < now_micros;
              EXIT WHEN NOT FOUND;
            END LOOP; END $$""";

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
    void recordsNoLossAfterTrialRunOnCopyUnderAnotherUrl(@TempDir Path trialStateDirectory) throws Exception {
        copyFiles();
        copy.restart();
        try (BlockingStore trialClient = clients.connectClient(copy.getUrl("postgres"), trialStateDirectory)) {
            assertTakesOverAndCommits(trialClient, 1);
        }
        copy.kill();
        // A running broker commits every 0.5 s.
        store.write(WriteOperation.createLeaseProbe(0));

        clients.assertRefused(url, trialStateDirectory, "under another URL");
        assertEquals(new WriteResult.Committed(1), store.write(createCommit(1, "next")));
    }

    @Test
    void ignoresDamagedFileAndUnusableStateDirectory() throws Exception {
        store.close();
        Path file;
        try (Stream<Path> paths = Files.walk(stateDirectory)) {
            file = paths.filter(Files::isRegularFile).findFirst().orElseThrow();
        }
        byte[] content = Files.readAllBytes(file);
        content[content.length / 2] ^= 1;
        Files.write(file, content);

        assertTakesOverAndCommits(clients.connectClient(url, stateDirectory), 1);
        assertTakesOverAndCommits(clients.connectClient(url, file), 2);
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

    /** A broker of 0.4.0 ignores the verdict. */
    @Test
    void exportsNoHeartbeatTimeAfterLoss() throws Exception {
        copyFiles();
        store.write(createCommit(1, "lost"));
        store.close();
        replaceServerWithCopy();
        long expectedMillis = readEndOfHistoryMillis();
        clients.assertRefused(url, stateDirectory, "lacks commits that a broker has seen");

        executeSql(
                copy,
                "INSERT INTO fenceq.members VALUES ('old', 1, '', '', false, 1, 1e6 * extract(epoch FROM now()))");

        assertEquals(expectedMillis, readEndOfHistoryMillis());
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

        clients.assertRefused(url, stateDirectory, "a copy of another database");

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

    /** Some brokers move to a copy and return, while one stays. Every file and row is the same as after a trial run. */
    @Test
    void knownIssueRecordsLossAfterReturnFromConcurrentCopy(@TempDir Path laterStateDirectory) throws Exception {
        commitOnConcurrentCopy(laterStateDirectory);
        store.write(WriteOperation.createLeaseProbe(0));

        clients.assertRefused(url, laterStateDirectory, "lacks commits");
        KnownIssue.expectFailure("the database was accepted", () -> clients.assertRefused(url, null, "lacks commits"));
    }

    @Test
    void recordsLossOfCopyFromBeforeUpgrade() throws Exception {
        store.close();
        copyFiles();
        long copyMillis = System.currentTimeMillis();
        replaceServerWithCopy();
        executeSql(copy, DROP_TABLES_OF_UPGRADE + "; UPDATE fenceq.membership SET swept_at_micros = 0");

        clients.assertRefused(copy.getUrl("postgres"), stateDirectory, "lacks commits");
        clients.assertRefused(copy.getUrl("postgres"), null, "lacks commits");
        assertTrue(readEndOfHistoryMillis() <= copyMillis);
    }

    @ParameterizedTest
    @CsvSource({"false", "true"})
    void recordsNoLossAfterTrialRunThatPrecedesRestartOrUpgrade(boolean isUpgrade, @TempDir Path trialStateDirectory)
            throws Exception {
        commitOnConcurrentCopy(trialStateDirectory);
        store.write(createCommit(1, "kept"));
        store.close();
        if (isUpgrade) executeSql(server, DROP_TABLES_OF_UPGRADE + "; " + SWEEP_MEMBERS);
        else restartServer(server);

        // The first refusal precedes the verification of the server's start, and the second follows it.
        for (int sequence = 2; sequence <= 3; sequence++) {
            clients.assertRefused(url, trialStateDirectory, "under another URL");
            commitWithNewClient(url, isUpgrade ? null : stateDirectory, sequence);
        }
    }

    @Test
    void recordsLossOfCopyThatStartedBeforeUpgrade(@TempDir Path upgradedStateDirectory) throws Exception {
        store.close();
        copyFiles();
        copy.restart();
        executeSql(copy, DROP_TABLES_OF_UPGRADE);
        restartServer(server);
        commitWithNewClient(server.getUrl("postgres"), upgradedStateDirectory, 1);
        server.kill();

        clients.assertRefused(copy.getUrl("postgres"), upgradedStateDirectory, "lacks commits");
        clients.assertRefused(copy.getUrl("postgres"), null, "lacks commits");
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false"})
    void recordsNoLossAfterTrialRunWhileOnlyEarlierReleaseServes(
            boolean restartsBeforeTrial, boolean resumesSweeps, @TempDir Path trialStateDirectory) throws Exception {
        store.close();
        if (restartsBeforeTrial) restartServer(server);
        executeSql(server, SWEEP_MEMBERS);
        commitOnConcurrentCopy(trialStateDirectory);
        executeSql(server, CONTINUE_SWEEPS);
        if (!restartsBeforeTrial) restartServer(server);
        if (resumesSweeps) executeSql(server, SWEEP_MEMBERS);

        for (int sequence = 1; sequence <= 2; sequence++) {
            clients.assertRefused(url, trialStateDirectory, "under another URL");
            commitWithNewClient(url, stateDirectory, sequence);
        }
    }

    /** The copy's last sweep follows the lost commits, as the original's does after a trial run. */
    @ParameterizedTest
    @CsvSource({"false", "true"})
    void recordsLossOfCopyThatEarlierReleaseUsedFirst(boolean restartsCopy, @TempDir Path laterStateDirectory)
            throws Exception {
        store.close();
        waitUntilIdle();
        copyFiles();
        long copyMillis = System.currentTimeMillis();
        restartServer(server);
        commitWithNewClient(url, laterStateDirectory, 1);
        replaceServerWithCopy();
        executeSql(copy, SWEEP_MEMBERS);
        if (restartsCopy) restartServer(copy);

        clients.assertRefused(copy.getUrl("postgres"), laterStateDirectory, "lacks commits that a broker has seen");
        assertTrue(readEndOfHistoryMillis() <= copyMillis);
    }

    /** The copy and {@link #stateDirectory} are the same as if the primary had failed and restarted in standby mode. */
    @Test
    void refusesEarlierCopyOfPrimaryThatStartedInStandbyMode() throws Exception {
        store.close();
        copy.copyBaseBackup(server, "pg_basebackup");
        // Removes primary_conninfo.
        Files.writeString(copy.getDataDirectory().resolve("postgresql.auto.conf"), "");
        commitWithNewClient(url, null, 1);
        replaceServerWithCopy();
        copy.promote();

        clients.assertRefused(url, stateDirectory, "was not synchronous");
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
        server.waitUntilTrue("""
                SELECT max(greatest(committed_at, to_timestamp(swept_at_micros / 1e6))) < now() - interval '1 s'
                FROM fenceq.witnesses, fenceq.membership""");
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
