package io.fenceq.store.postgres;

import static io.fenceq.store.postgres.PostgresStoreTest.ACQUIRE;
import static io.fenceq.store.postgres.PostgresStoreTest.createCommit;
import static io.fenceq.store.postgres.PostgresStoreTest.writeOnce;
import static io.fenceq.store.postgres.StoreClients.assertTakesOverAndCommits;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.store.WriteResult;
import io.fenceq.store.testing.BlockingStore;
import io.fenceq.store.testing.KnownIssue;
import io.fenceq.store.testing.RequiresPostgres;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Promotions, recoveries and copies of a database. */
@RequiresPostgres
@Timeout(300)
class DataLossDetectorTest {
    private static final long SEGMENT_BYTES = 16 << 20;

    private final StoreClients clients = new StoreClients();
    private LocalPostgres primary;
    private LocalPostgres standby;
    private BlockingStore store;

    /** That of {@link #store}. A client without it runs on another machine. */
    @TempDir
    private Path stateDirectory;

    /** The standby is asynchronous, and connects after the client. */
    @BeforeEach
    void startServers() throws Exception {
        primary = new LocalPostgres();
        standby = new LocalPostgres();
        primary.startAsPrimary();
        store = connectClient(getUrl(), stateDirectory);
        store.write(ACQUIRE);
        store.write(createCommit(1, "replicated"));
        standby.startAsStandby(primary, "first");
    }

    @AfterEach
    void stopServers() {
        clients.close();
        primary.close();
        standby.close();
    }

    @Test
    void requiresAcceptanceOfAsynchronousStandbyAndRefusesItsPromotion() throws Exception {
        String acceptingUrl = getUrl() + "&acceptAsynchronousStandbys=true";
        assertRefused(getUrl(), "acceptAsynchronousStandbys=true");
        connectClient(acceptingUrl).close();
        primary.kill();
        primary.restart();
        primary.waitUntilTrue("SELECT count(*) = 1 FROM pg_stat_replication");
        assertEquals(new WriteResult.Committed(1), store.write(createCommit(1, "replicated")));

        commitWithoutStandby();
        store.close();
        promoteStandby(standby);

        assertRefused(acceptingUrl, "a standby that was not synchronous");
        try (var exporter = new PostgresExporter(DatabaseUrl.parse(getUrl()))) {
            assertEquals(1, exporter.exportShard(0, rows -> {}).lastSequence());
        }
    }

    @Test
    void acceptsOnlySynchronousOneOfTwoStandbys() throws Exception {
        try (var synchronous = new LocalPostgres()) {
            synchronous.startAsStandby(primary, "second");
            setSynchronousStandby("second");
            standby.kill();
            store.write(createCommit(2, "confirmed"));
            store.close();
            synchronous.kill();
            promoteStandby(standby);
            promoteStandby(synchronous);

            assertRefused(getUrl(), "a standby that was not synchronous");
            assertTakesOverAndCommits(connectClient(synchronous.getUrl("postgres")), 3);
        }
    }

    @Test
    void acceptsRestartedSynchronousStandbyWithRestoreCommandForOrdinaryRole() throws Exception {
        setSynchronousStandby("first");
        executeSql(primary, "CREATE ROLE broker LOGIN IN ROLE pg_read_all_data, pg_write_all_data");
        store.close();
        standby.changeSetting("restore_command", "false");
        primary.kill();
        standby.promote();
        stopStandbyCleanly();
        standby.restart();

        assertTakesOverAndCommits(connectClient(getUrl() + "&user=broker"), 2);
    }

    /** After a crash, or without primary_conninfo, the server has the settings and state of an archive recovery. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acceptsPromotedStandbyWithRestoreCommandAfterCrashOrReconfiguration(boolean isCrash) throws Exception {
        setSynchronousStandby("first");
        store.close();
        standby.changeSetting("restore_command", "false");
        primary.kill();
        standby.promote();
        if (isCrash) {
            standby.kill();
        } else {
            standby.changeSetting("primary_conninfo", "");
            stopStandbyCleanly();
        }
        standby.restart();

        KnownIssue.expectFailure(
                "recovered from an archive", () -> assertDoesNotThrow(() -> connectClient(getUrl(), stateDirectory)));
    }

    @Test
    void recordsLossThatOnlyRunningClientCanSee() throws Exception {
        setSynchronousStandby("first");
        commitWithoutStandby();
        promoteStandby(standby);

        standby.waitUntilTrue("SELECT loss_reason IS NOT NULL FROM fenceq.timeline");
        store.close();

        assertRefused(getUrl(), "lacks commits that a broker has seen");
    }

    /** The standby's files are the same as if the primary had failed when the standby stopped. */
    @Test
    void refusesFormerSynchronousStandbyWithoutRunningClient() throws Exception {
        setSynchronousStandby("first");
        commitWithoutStandby();
        store.close();
        promoteStandby(standby);

        clients.assertRefused(getUrl(), stateDirectory, "lacks commits that a broker has seen");
        assertRefused(getUrl(), "lost confirmed writes");
    }

    /** Nothing that any process can read differs from a lossless failover. */
    @Test
    void refusesFormerSynchronousStandbyWithoutAnyWitness() throws Exception {
        setSynchronousStandby("first");
        commitWithoutStandby();
        store.close();
        promoteStandby(standby);

        KnownIssue.expectFailure("the database was accepted", () -> assertRefused(getUrl(), "lost confirmed writes"));
    }

    @Test
    void refusesLaggingQuorumStandbyAndAcceptsCurrentOne() throws Exception {
        try (var current = new LocalPostgres()) {
            current.startAsStandby(primary, "second");
            primary.changeSetting("synchronous_standby_names", "ANY 1 (\"first\", second)");
            standby.waitUntilTrue("SELECT synchronous_names = '{first,second}' FROM fenceq.timeline");
            standby.kill();
            store.write(createCommit(2, "confirmed"));
            store.close();
            promoteStandby(standby);
            current.promote();

            clients.assertRefused(getUrl(), stateDirectory, "lacks commits that a broker has seen");
            assertTakesOverAndCommits(connectClient(current.getUrl("postgres"), stateDirectory), 3);
        }
    }

    @ParameterizedTest
    @CsvSource({"recovery_target = immediate, a point in time", "'', an archive"})
    void refusesRecoveredCopyOfSynchronousCluster(String setting, String expectedReason) throws Exception {
        setSynchronousStandby("first");
        store.close();
        // Moves the point at which the standby's recovery is consistent beyond the record of the synchronous standby.
        executeSql(primary, "CHECKPOINT; CREATE TABLE after_checkpoint ()");
        standby.waitUntilTrue("SELECT to_regclass('after_checkpoint') IS NOT NULL");
        executeSql(standby, "CHECKPOINT");
        standby.kill();
        primary.kill();
        Files.move(
                standby.getDataDirectory().resolve("standby.signal"),
                standby.getDataDirectory().resolve("recovery.signal"));
        Files.writeString(
                standby.getDataDirectory().resolve("postgresql.conf"),
                "restore_command = 'false'\nrecovery_target_action = promote\n" + setting + "\n",
                StandardOpenOption.APPEND);
        standby.restart();

        assertRefused(getUrl(), expectedReason);
    }

    @Test
    void refusesCopyOfDatabaseOrTablesAndStopsOpenSessions() throws Exception {
        standby.kill();
        primary.waitUntilTrue("SELECT count(*) = 0 FROM pg_stat_replication");
        executeSql(primary, "CREATE DATABASE original");
        connectClient(primary.getUrl("original")).close();
        executeSql(primary, "CREATE DATABASE duplicate TEMPLATE original");
        assertRefused(primary.getUrl("duplicate"), "a copy of another database");

        executeSql(
                primary,
                "ALTER TABLE fenceq.cluster RENAME TO dumped; CREATE TABLE fenceq.cluster AS TABLE fenceq.dumped");
        assertRefused(getUrl(), "a copy of another database");
        assertEquals(
                WriteResult.UNKNOWN,
                writeOnce(store, createCommit(2, "refused")).join());
    }

    /** A subscriber has such a connection while it copies a table. */
    @Test
    void acceptsLogicalReplicationConnectionWithoutActiveSlot() throws Exception {
        executeSql(primary, "CREATE ROLE reader LOGIN IN ROLE pg_read_all_data, pg_write_all_data");
        String url = getUrl() + "&user=reader";
        assertRefused(url, "only asynchronous standbys");
        standby.kill();
        try (Connection subscriber = DriverManager.getConnection(primary.getUrl("postgres")
                + "&replication=database&assumeMinServerVersion=15&preferQueryMode=simple")) {
            assertTrue(subscriber.isValid(0));
            primary.waitUntilTrue("SELECT count(*) = 1 FROM pg_stat_replication");

            assertEquals(new WriteResult.Committed(2), connectClient(url).write(createCommit(2, "next")));
        }
    }

    @Test
    void returnsToPrimaryAfterRefusingFormerPrimary() throws Exception {
        setSynchronousStandby("first");
        primary.kill();
        standby.promote();
        assertEquals(new WriteResult.Committed(2), store.write(createCommit(2, "after failover")));
        standby.kill();
        primary.restart();
        primary.waitUntilTrue("SELECT loss_reason IS NOT NULL FROM fenceq.timeline");

        standby.restart();

        assertEquals(new WriteResult.Committed(3), store.write(createCommit(3, "after restart")));
    }

    @Test
    void recordsLossAfterAnotherClientHasReusedSequence() throws Exception {
        setSynchronousStandby("first");
        store.close();
        // Only the primary lets this role connect, until the other client has written.
        executeSql(primary, "CREATE ROLE delayed SUPERUSER");
        standby.kill();
        primary.changeSetting("synchronous_standby_names", "");
        executeSql(primary, "ALTER ROLE delayed LOGIN");
        connectClient(getUrl() + "&user=delayed&acceptAsynchronousStandbys=true")
                .write(createCommit(2, "lost"));
        promoteStandby(standby);
        assertTakesOverAndCommits(connectClient(getUrl()), 2);

        executeSql(standby, "ALTER ROLE delayed LOGIN");

        standby.waitUntilTrue("SELECT loss_reason LIKE 'it lacks commits%' FROM fenceq.timeline");
    }

    @Test
    void refusesStandbyThatReplayedOnlyWholeSegments() throws Exception {
        stopPrimaryAtEndOfSegment();
        standby.kill();
        promoteStandby(standby);

        assertRefused(getUrl(), "recovered from an archive");
    }

    @Test
    void acceptsStandbyThatStreamedUpToEndOfSegment() throws Exception {
        stopPrimaryAtEndOfSegment();
        standby.promote();

        assertTakesOverAndCommits(connectClient(getUrl()), 2);
    }

    @Test
    void acceptsSynchronousStandbyWithRestoreCommandThatRestartedBeforePromotion() throws Exception {
        setSynchronousStandby("first");
        standby.changeSetting("restore_command", "false");
        primary.kill();
        standby.kill();
        standby.restart();
        standby.waitUntilTrue("SELECT pg_last_wal_receive_lsn() IS NOT NULL");
        standby.promote();

        assertEquals(new WriteResult.Committed(2), store.write(createCommit(2, "next")));
    }

    /** A standby that has not tried to stream since its start has the state of an archive recovery. */
    @Test
    void acceptsSynchronousStandbyThatWasDetachedBeforePromotion() throws Exception {
        detachSynchronousStandby();
        store.close();
        promoteStandby(standby);

        KnownIssue.expectFailure(
                "recovered from an archive", () -> assertDoesNotThrow(() -> connectClient(getUrl(), stateDirectory)));
    }

    /** {@link #store} finds its last commit on the standby, and cannot know of the other client. */
    @Test
    void refusesDetachedStandbyThatAllListedWitnessesAccept() throws Exception {
        detachSynchronousStandby();
        primary.changeSetting("synchronous_standby_names", "");
        try (BlockingStore unlistedClient = connectClient(getUrl() + "&acceptAsynchronousStandbys=true")) {
            assertTakesOverAndCommits(unlistedClient, 2);
        }
        store.close();
        promoteStandby(standby);

        clients.assertRefused(getUrl(), stateDirectory, "recovered from an archive");
    }

    @Test
    void refusesDetachedStandbyThatLacksCommit() throws Exception {
        detachSynchronousStandby();
        commitWithoutStandby();
        store.close();
        promoteStandby(standby);

        clients.assertRefused(getUrl(), stateDirectory, "recovered from an archive");
    }

    /** The state file either lags behind the database, or was backed up at the end of the archived WAL. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesArchiveRecoveryDespiteRestoredStateFile(boolean isAtEndOfSegment) throws Exception {
        if (isAtEndOfSegment) {
            stopPrimaryAtEndOfSegment();
            standby.kill();
        } else {
            executeSql(primary, "UPDATE fenceq.witnesses SET commit_number = commit_number + 20");
            detachSynchronousStandby();
            store.close();
        }
        promoteStandby(standby);

        clients.assertRefused(getUrl(), stateDirectory, "recovered from an archive");
    }

    /** {@link #store} is idle as a paused broker is, so it finds its last commit on the standby. */
    @Test
    void refusesAsynchronousPromotionThatAllListedWitnessesAccept() throws Exception {
        standby.kill();
        try (BlockingStore unlistedClient = connectClient(getUrl() + "&acceptAsynchronousStandbys=true")) {
            assertTakesOverAndCommits(unlistedClient, 2);
        }
        promoteStandby(standby);

        assertRefused(getUrl(), "a standby that was not synchronous");
    }

    @Test
    void acceptsPrimaryThatRestartedInStandbyMode() throws Exception {
        restartPrimaryInStandbyMode();

        KnownIssue.expectFailure(
                "was not synchronous", () -> assertDoesNotThrow(() -> connectClient(getUrl(), stateDirectory)));
    }

    /** A broker of 0.4.0 is such a member. It runs beside the only witness, or after that has stopped. */
    @ParameterizedTest
    @CsvSource({"2, 0", "1, 60"})
    void keepsVerdictIfMemberHasNoWitness(int memberCount, int heartbeatDelaySeconds) throws Exception {
        setSynchronousStandby("first");
        // A running client would remove these members, which have no connection.
        store.close();
        executeSql(primary, """
                INSERT INTO fenceq.members SELECT id, 1, '', '', false, id, 1e6 * (extract(epoch FROM now()) + %s)
                FROM generate_series(1, %s) id""".formatted(heartbeatDelaySeconds, memberCount));
        detachSynchronousStandby();
        promoteStandby(standby);

        clients.assertRefused(getUrl(), stateDirectory, "recovered from an archive");
    }

    private void restartPrimaryInStandbyMode() throws Exception {
        standby.kill();
        primary.kill();
        Files.move(
                standby.getDataDirectory().resolve("standby.signal"),
                primary.getDataDirectory().resolve("standby.signal"));
        primary.restart();
        primary.promote();
    }

    private void detachSynchronousStandby() throws Exception {
        setSynchronousStandby("first");
        standby.changeSetting("restore_command", "false");
        standby.changeSetting("primary_conninfo", "");
        standby.kill();
    }

    /** Leaves the standby with a restore_command, and with the WAL that an archive would have. */
    private void stopPrimaryAtEndOfSegment() throws Exception {
        setSynchronousStandby("first");
        store.close();
        standby.changeSetting("restore_command", "false");
        // Background processes of the primary can write WAL between the switch and the kill.
        while (true) {
            long segmentEnd = queryLong(primary, "SELECT ceil((pg_switch_wal() - '0/0') / " + SEGMENT_BYTES + ")")
                    * SEGMENT_BYTES;
            standby.waitUntilTrue("SELECT pg_last_wal_receive_lsn() - '0/0' >= " + segmentEnd);
            primary.kill();
            standby.waitUntilTrue("SELECT count(*) = 0 FROM pg_stat_wal_receiver WHERE status = 'streaming'");
            if (queryLong(standby, "SELECT pg_last_wal_receive_lsn() - '0/0'") == segmentEnd) return;
            primary.restart();
        }
    }

    private static long queryLong(LocalPostgres server, String sql) throws SQLException {
        try (Connection connection = server.openConnection("postgres")) {
            return Schema.queryLong(connection.createStatement(), sql);
        }
    }

    private void setSynchronousStandby(String name) throws Exception {
        primary.changeSetting("synchronous_standby_names", '"' + name + '"');
        standby.waitUntilTrue("SELECT is_synchronous AND synchronous_names = '{" + name + "}' FROM fenceq.timeline");
    }

    /** SIGTERM is a clean shutdown, after which the server shows nothing of its recovery. */
    private void stopStandbyCleanly() throws Exception {
        ProcessHandle postmaster = standby.getProcesses().get(0);
        postmaster.destroy();
        postmaster.onExit().join();
    }

    private void commitWithoutStandby() throws Exception {
        standby.kill();
        primary.changeSetting("synchronous_standby_names", "");
        assertEquals(new WriteResult.Committed(2), store.write(createCommit(2, "lost")));
    }

    private void promoteStandby(LocalPostgres stoppedStandby) throws Exception {
        primary.kill();
        stoppedStandby.restart();
        stoppedStandby.promote();
    }

    private String getUrl() {
        return primary.getUrl("postgres").replace("//", "//127.0.0.1:" + standby.getPort() + ",");
    }

    private BlockingStore connectClient(String url) throws Exception {
        return connectClient(url, null);
    }

    private BlockingStore connectClient(String url, @Nullable Path clientStateDirectory) throws Exception {
        return clients.connectClient(url, clientStateDirectory);
    }

    private void assertRefused(String url, String expectedReason) {
        clients.assertRefused(url, null, expectedReason);
    }

    static void executeSql(LocalPostgres server, String sql) throws SQLException {
        try (Connection connection = server.openConnection("postgres");
                Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }
}
