package io.fenceq.store.postgres;

import static io.fenceq.store.postgres.PostgresStoreTest.ACQUIRE;
import static io.fenceq.store.postgres.PostgresStoreTest.createCommit;
import static io.fenceq.store.postgres.PostgresStoreTest.writeOnce;
import static io.fenceq.store.postgres.StoreClients.assertTakesOverAndCommits;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.store.Member;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import io.fenceq.store.Store;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import io.fenceq.store.testing.BlockingStore;
import io.fenceq.store.testing.KnownIssue;
import io.fenceq.store.testing.RequiresPostgres;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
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
    private static final String NO_EVIDENCE = "is not known to have been synchronous";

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

        assertRefused(acceptingUrl, NO_EVIDENCE);
        try (var exporter = new PostgresExporter(DatabaseUrl.parse(getUrl()))) {
            assertEquals(1, exporter.exportShard(0, rows -> {}).lastSequence());
        }
    }

    /** After a crash, or without primary_conninfo, the server has the settings and state of an archive recovery, so it is not proven synchronous. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesPromotedStandbyWithRestoreCommandAfterCrashOrReconfiguration(boolean isCrash) throws Exception {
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

        clients.assertRefused(getUrl(), stateDirectory, NO_EVIDENCE);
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

    /** The current one would look the same if a later client had committed only on the other. */
    @Test
    void refusesLaggingAndCurrentQuorumStandby() throws Exception {
        try (var current = new LocalPostgres()) {
            current.startAsStandby(primary, "second");
            primary.changeSetting("synchronous_standby_names", "ANY 1 (\"first\", second)");
            waitForRecord(2, 0);
            standby.kill();
            store.write(createCommit(2, "confirmed"));
            store.close();
            promoteStandby(standby);
            current.promote();

            clients.assertRefused(getUrl(), stateDirectory, "lacks commits that a broker has seen");
            clients.assertRefused(current.getUrl("postgres"), stateDirectory, NO_EVIDENCE);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"recovery_target = immediate", ""})
    void refusesRecoveredCopyOfSynchronousCluster(String setting) throws Exception {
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

        assertRefused(getUrl(), NO_EVIDENCE);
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
    void requiresPrivilegeForStandbyButNotForSubscriber() throws Exception {
        executeSql(primary, "CREATE ROLE reader LOGIN IN ROLE pg_read_all_data, pg_write_all_data");
        String url = getUrl() + "&user=reader";
        assertRefused(url, "run GRANT pg_read_all_stats TO reader");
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
    void findsPrimaryThatAPoolerReportsAsStandby() throws Exception {
        var url = DatabaseUrl.parse(getUrl() + "&socketFactory=" + StaleParameterSocketFactory.class.getName());
        assertEquals(primary.getPort(), readPortOfNextConnection(url));
    }

    @Test
    void leavesRunningFormerPrimaryWhoseCommitsLackAStandby() throws Exception {
        setSynchronousStandby("first");
        var url = DatabaseUrl.parse(getUrl());
        assertEquals(primary.getPort(), readPortOfNextConnection(url));
        standby.promote();
        standby.changeSetting("synchronous_standby_names", "");
        primary.waitUntilTrue("SELECT count(*) = 0 FROM pg_stat_replication");

        readPortOfNextConnection(url);

        assertEquals(standby.getPort(), readPortOfNextConnection(url));
        assertEquals(standby.getPort(), readPortOfNextConnection(url));
    }

    /** The former primary lists a silent standby until wal_sender_timeout, so only a timeout shows that its commits wait. */
    @Test
    void leavesServerAfterTimeoutOfAStatement() throws Exception {
        var url = DatabaseUrl.parse(getUrl() + "&socketTimeout=3");
        try (Session session = Session.openAtOnlyPrimary(url)) {
            standby.promote();
            assertThrows(SQLException.class, () -> session.executeQuery("SELECT pg_sleep(60)", row -> {}));
        }

        assertEquals(standby.getPort(), readPortOfNextConnection(url));
    }

    private static long readPortOfNextConnection(DatabaseUrl url) throws SQLException {
        try (Connection connection = Session.openConfiguredConnection(url);
                Statement statement = connection.createStatement()) {
            return Schema.queryLong(statement, "SELECT inet_server_port()");
        }
    }

    /** As after a change of the primary's address, the former primary accepts no new session, and keeps its old ones. */
    @Test
    void readsNothingFromFormerPrimaryAfterCommitOnPromotedStandby() throws Exception {
        setSynchronousStandby("first");
        store.write(WriteOperation.createLeaseProbe(0));
        standby.promote();
        standby.changeSetting("synchronous_standby_names", "");
        try (Connection connection = primary.openConnection("postgres");
                Connection otherDatabase = primary.openConnection("template1");
                Statement statement = connection.createStatement()) {
            otherDatabase
                    .createStatement()
                    .execute("SET synchronous_commit = local; ALTER DATABASE postgres ALLOW_CONNECTIONS false");
            // Stands for commits that were never replicated or confirmed.
            statement.execute("""
                    SET synchronous_commit = local; UPDATE fenceq.checkpoints SET sequence = 100;
                    UPDATE fenceq.leases SET last_sequence = 100""");

            long epoch = assertTakesOverAndCommits(store, 2);

            for (int index = 0; index < 10; index++) {
                ReadResult result = store.read(new ReadOperation.Get(0, epoch, 2, List.of(new byte[] {1})));
                assertEquals(2, ((ReadResult.Values) result).sequence());
            }
        }
    }

    @Test
    void refusesStandbyThatReplayedOnlyWholeSegments() throws Exception {
        stopPrimaryAtEndOfSegment();
        standby.kill();
        promoteStandby(standby);

        assertRefused(getUrl(), NO_EVIDENCE);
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

        clients.assertRefused(getUrl(), stateDirectory, NO_EVIDENCE);
    }

    /** {@link #store} is idle as a paused broker is, so it finds its last commit on the standby. */
    @Test
    void refusesAsynchronousPromotionThatAllListedWitnessesAccept() throws Exception {
        standby.kill();
        try (BlockingStore unlistedClient = connectClient(getUrl() + "&acceptAsynchronousStandbys=true")) {
            assertTakesOverAndCommits(unlistedClient, 2);
        }
        promoteStandby(standby);

        assertRefused(getUrl(), NO_EVIDENCE);
        assertEquals(
                WriteResult.UNKNOWN,
                writeOnce(store, createCommit(2, "refused")).join());
    }

    @Test
    void refusesDetachedStandbyThatLacksCommit() throws Exception {
        detachSynchronousStandby();
        commitWithoutStandby();
        store.close();
        promoteStandby(standby);

        clients.assertRefused(getUrl(), stateDirectory, "lacks commits that a broker has seen");
    }

    /** Without a record of only synchronous standbys, this equals an earlier copy that has started in standby mode. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acceptsPrimaryThatRestartedInStandbyModeOnlyIfItsStandbyWasSynchronous(boolean isSynchronous)
            throws Exception {
        if (isSynchronous) setSynchronousStandby("first");
        restartPrimaryInStandbyMode();
        primary.changeSetting("synchronous_standby_names", "");

        if (isSynchronous) assertEquals(new WriteResult.Committed(2), store.write(createCommit(2, "next")));
        else clients.assertRefused(getUrl(), stateDirectory, NO_EVIDENCE);
    }

    /** Both standbys have the same name, and the promoted one has no primary_conninfo. */
    @Test
    void refusesAsynchronousOneOfTwoStandbysAndAcceptsOther() throws Exception {
        try (var other = new LocalPostgres()) {
            setSynchronousStandby("first");
            other.startAsStandby(primary, "first");
            primary.waitUntilTrue("SELECT count(*) = 2 FROM pg_stat_replication WHERE replay_lsn IS NOT NULL");
            waitForRecord(2, 1);
            waitUntilReplayed(other);
            other.changeSetting("primary_conninfo", "");
            other.waitUntilTrue("SELECT count(*) = 0 FROM pg_stat_wal_receiver");
            primary.waitUntilTrue("SELECT count(*) = 1 FROM pg_stat_replication");
            executeSql(primary, "UPDATE fenceq.timeline SET standby_count = NULL");
            waitForRecord(1, 1);
            store.write(createCommit(2, "confirmed"));
            store.close();
            primary.kill();
            other.promote();

            assertRefused(other.getUrl("postgres"), NO_EVIDENCE);
            standby.promote();
            assertTakesOverAndCommits(connectClient(getUrl(), stateDirectory), 3);
        }
    }

    /** The promoted server has the same files as the other standby would have while it catches up after its return. */
    @Test
    void refusesStandbyWithRecordFromOutageOfAsynchronousStandby() throws Exception {
        try (var other = new LocalPostgres()) {
            setSynchronousStandby("first");
            other.startAsStandby(primary, "second");
            waitForRecord(2, 1);
            other.kill();
            primary.waitUntilTrue("SELECT count(*) = 1 FROM pg_stat_replication");
            waitForNextRecord();
            store.write(createCommit(2, "confirmed"));
            store.close();
            primary.kill();
            standby.promote();

            clients.assertRefused(getUrl(), stateDirectory, NO_EVIDENCE);
        }
    }

    /** No commit is confirmed while the other standby is missing, so the promoted one has all. */
    @Test
    void acceptsSynchronousStandbyWhoseSynchronousPeerFailedFirst() throws Exception {
        try (var other = new LocalPostgres()) {
            other.startAsStandby(primary, "second");
            primary.changeSetting("synchronous_standby_names", "FIRST 2 (\"first\", second)");
            waitForRecord(2, 2);
            store.write(createCommit(2, "confirmed"));
            other.kill();
            primary.waitUntilTrue("SELECT count(*) = 1 FROM pg_stat_replication");
            waitForNextRecord();
            waitUntilReplayed(standby);
            store.close();
            primary.kill();
            standby.promote();
            standby.changeSetting("synchronous_standby_names", "");

            assertTakesOverAndCommits(connectClient(getUrl(), stateDirectory), 3);
        }
    }

    /** Stubs hide the server's views, because a real standby catches up too quickly. */
    @ParameterizedTest
    @CsvSource({"potential, 2", "async, 1"})
    void lowersSynchronousCountWithoutQuorumOnlyBesideAsynchronousStandby(String syncState, long expectedCount)
            throws Exception {
        store.close();
        executeSql(primary, """
                CREATE SCHEMA stub;
                CREATE VIEW stub.pg_stat_activity AS SELECT pid, NULL::oid AS datid FROM generate_series(1, 2) pid;
                CREATE VIEW stub.pg_stat_replication AS
                  SELECT *, '0/1'::pg_lsn AS replay_lsn, now() AS backend_start, now() AS reply_time
                  FROM (VALUES (1, 'a', 'streaming', 'sync'), (2, 'b', 'catchup', '%s')) r (pid, application_name, state, sync_state);
                UPDATE fenceq.timeline SET standby_count = 2, synchronous_standby_count = 2""".formatted(syncState));
        primary.changeSetting("synchronous_standby_names", "FIRST 2 (a, b)");
        try (Session session = Session.openAtOnlyPrimary(DatabaseUrl.parse(getUrl()))) {
            session.disableSynchronousCommit();
            session.executeQuery("SELECT set_config('search_path', 'stub, pg_catalog', false)", row -> {});

            assertFalse(Standbys.recordState(session).hasQuorum());
        }
        assertEquals(expectedCount, queryLong(primary, "SELECT synchronous_standby_count FROM fenceq.timeline"));
    }

    @Test
    void choosesAmongHostsDespiteNonstandardStrings() throws Exception {
        setSynchronousStandby("first");
        executeSql(primary, "ALTER DATABASE postgres SET standard_conforming_strings = off");
        assertEquals(primary.getPort(), readPortOfNextConnection(DatabaseUrl.parse(getUrl())));
    }

    /** The paused standby stands for the former connection of one that has restarted on another machine. */
    @Test
    void countsStandbyOnceWhileItsFormerConnectionRemains() throws Exception {
        try (var replacement = new LocalPostgres()) {
            waitForRecord(1, 0);
            for (ProcessHandle process : standby.getProcesses())
                assertEquals(
                        0,
                        new ProcessBuilder("kill", "-STOP", "" + process.pid())
                                .start()
                                .waitFor());
            replacement.startAsStandby(primary, "first");
            primary.waitUntilTrue("SELECT count(*) = 2 FROM pg_stat_replication WHERE replay_lsn IS NOT NULL");
            waitForNextRecord();

            assertEquals(1, queryLong(primary, "SELECT standby_count FROM fenceq.timeline"));
        }
    }

    @Test
    void refusesCurrentAsynchronousStandbyDespiteWitness() throws Exception {
        waitForRecord(1, 0);
        store.close();
        primary.kill();
        standby.promote();

        clients.assertRefused(getUrl(), stateDirectory, NO_EVIDENCE);
    }

    @Test
    void refusesAsynchronousStandbyWhileOneOfTwoWitnessesIsMissing() throws Exception {
        waitForRecord(1, 0);
        addMissingWitness();
        waitUntilReplayed(standby);
        store.close();
        primary.kill();
        standby.promote();

        clients.assertRefused(getUrl(), stateDirectory, NO_EVIDENCE);
    }

    /** The standby is cut off with {@link #store}, and so looks like one whose primary has failed. */
    @Test
    void reusesNoEpochOfUnlistedWitnessAndRefusesStandbyWhenItReturns(@TempDir Path laterStateDirectory)
            throws Exception {
        cutOffSynchronousStandby();
        long lostEpoch;
        try (BlockingStore laterClient = connectClient(getUrl(), laterStateDirectory)) {
            lostEpoch = assertTakesOverAndCommits(laterClient, 2);
        }
        store.close();
        primary.kill();
        standby.promote();

        BlockingStore client = connectClient(getUrl(), stateDirectory);
        assertTrue(assertTakesOverAndCommits(client, 2) > lostEpoch);
        clients.assertRefused(getUrl(), laterStateDirectory, "lacks commits that a broker has seen");
        assertEquals(
                WriteResult.UNKNOWN,
                writeOnce(client, createCommit(3, "refused")).join());
    }

    @ParameterizedTest
    @ValueSource(strings = {"postgres", "broker"})
    void acceptsOnlySynchronousStandbyWithoutAnyWitness(String role) throws Exception {
        setSynchronousStandby("first");
        executeSql(primary, "CREATE ROLE broker LOGIN IN ROLE pg_read_all_data, pg_write_all_data, pg_read_all_stats");
        store.write(createCommit(2, "confirmed"));
        store.close();
        primary.kill();
        standby.promote();

        assertTakesOverAndCommits(connectClient(getUrl() + "&user=" + role), 3);
    }

    /** The standby's name is in no form that brokers could compare with that at the primary. */
    @Test
    void continuesOnRestartedSynchronousStandbyDespiteMissingWitness() throws Exception {
        standby.changeSetting(
                "primary_conninfo",
                "postgresql://postgres@127.0.0.1:" + primary.getPort() + "?application_name=15%2Fmain");
        setSynchronousStandby("15/main");
        addMissingWitness();
        standby.kill();
        promoteStandby(standby);

        assertTakesOverAndCommits(store, 2);
    }

    @Test
    void refusesFormerSynchronousStandbyWithoutAnyWitness() throws Exception {
        setSynchronousStandby("first");
        commitWithoutStandby();
        store.close();
        promoteStandby(standby);

        assertRefused(getUrl(), NO_EVIDENCE);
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

        clients.assertRefused(getUrl(), stateDirectory, NO_EVIDENCE);
    }

    @Test
    void countsNoArchiverAsSynchronousStandby() throws Exception {
        Process archiver = startArchiver();
        try {
            for (String names : List.of("archiver", "ANY 1 (archiver, \"first\")")) {
                primary.changeSetting("synchronous_standby_names", names);
                primary.waitUntilTrue(
                        "SELECT sync_state = '%s' FROM pg_stat_replication WHERE application_name = 'archiver'"
                                .formatted(names.startsWith("ANY") ? "quorum" : "sync"));
                assertRefused(getUrl(), "only asynchronous standbys");
            }
            primary.changeSetting("synchronous_standby_names", "ANY 2 (archiver, \"first\")");
            waitForRecord(1, 1);
            assertTakesOverAndCommits(connectClient(getUrl()), 2);
        } finally {
            archiver.destroyForcibly().waitFor();
        }
    }

    @Test
    void refusesAsynchronousStandbyAlthoughAwaitedArchiverConnectsLater() throws Exception {
        store.close();
        primary.changeSetting("synchronous_standby_names", "archiver");
        CompletableFuture<Store> connection = clients.startConnecting(getUrl(), null);
        assertThrows(
                TimeoutException.class,
                () -> connection.get(2, TimeUnit.SECONDS).close());

        Process archiver = startArchiver();
        try {
            var failure = assertThrows(ExecutionException.class, connection::get);
            assertTrue(failure.getMessage().contains("only asynchronous standbys"), failure.getMessage());
        } finally {
            archiver.destroyForcibly().waitFor();
        }
    }

    /** The promoted server equals that of {@link #acceptsOnlySynchronousStandbyWithoutAnyWitness}. */
    @Test
    void refusesRunningStandbyThatWasCutOffAndNoLongerAwaitedWithoutAnyWitness() throws Exception {
        cutOffSynchronousStandby();
        assertEquals(new WriteResult.Committed(2), store.write(createCommit(2, "lost")));
        store.close();
        primary.kill();
        standby.promote();

        KnownIssue.expectFailure("the database was accepted", () -> assertRefused(getUrl(), "lost confirmed writes"));
        clients.assertRefused(getUrl(), stateDirectory, "lacks commits that a broker has seen");
    }

    @Test
    void isNotWritableWithoutSynchronousStandby() throws Exception {
        setSynchronousStandby("first");
        assertTrue(store.callOnStoreThread(Store::isWritable));

        standby.kill();
        BlockingStore.retryUntil(() -> store.callOnStoreThread(Store::isWritable), isWritable -> !isWritable);
        standby.restart();
        BlockingStore.retryUntil(() -> store.callOnStoreThread(Store::isWritable), isWritable -> isWritable);
    }

    @Test
    void recordsLossAfterAnotherClientHasReusedSequence() throws Exception {
        // Only the primary lets this role connect, until the other client has written.
        executeSql(primary, "CREATE ROLE delayed SUPERUSER");
        cutOffSynchronousStandby();
        store.close();
        executeSql(primary, "ALTER ROLE delayed LOGIN");
        connectClient(getUrl() + "&user=delayed&acceptAsynchronousStandbys=true")
                .write(createCommit(2, "lost"));
        primary.kill();
        standby.promote();
        assertTakesOverAndCommits(connectClient(getUrl(), stateDirectory), 2);

        executeSql(standby, "ALTER ROLE delayed LOGIN");

        standby.waitUntilTrue("SELECT loss_reason LIKE 'it lacks commits%' FROM fenceq.timeline");
    }

    private Process startArchiver() throws IOException {
        return new ProcessBuilder(
                        Path.of(System.getenv(LocalPostgres.BIN_VARIABLE), "pg_receivewal")
                                .toString(),
                        "--synchronous",
                        "--no-loop",
                        "--directory=" + Files.createDirectory(stateDirectory.resolve("wal")),
                        "--dbname=host=127.0.0.1 user=postgres application_name=archiver port=" + primary.getPort())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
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

    /** The standby keeps running, and the primary no longer waits for it. */
    private void cutOffSynchronousStandby() throws Exception {
        setSynchronousStandby("first");
        store.write(WriteOperation.createLeaseProbe(0));
        standby.changeSetting("primary_conninfo", "");
        standby.waitUntilTrue("SELECT count(*) = 0 FROM pg_stat_wal_receiver");
        primary.changeSetting("synchronous_standby_names", "");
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
        // A running broker commits every 0.5 s.
        store.write(WriteOperation.createLeaseProbe(0));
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
        waitForRecord(1, 1);
    }

    private void waitForRecord(int standbyCount, int synchronousCount) throws Exception {
        standby.waitUntilTrue("SELECT (standby_count, synchronous_standby_count) = (%s, %s) FROM fenceq.timeline"
                .formatted(standbyCount, synchronousCount));
    }

    /** Each poll of the membership first records the standbys, so the second heartbeat follows a new record. */
    private void waitForNextRecord() {
        var member = new Member("broker", 1, "127.0.0.1:1", "127.0.0.1:2", false);
        for (int index = 0; index < 2; index++) store.sendHeartbeatsUntil(member, view -> true);
    }

    /** Commits with a client that then fails together with the primary, and leaves no state directory. */
    private void addMissingWitness() throws Exception {
        try (BlockingStore client = connectClient(getUrl() + "&acceptAsynchronousStandbys=true")) {
            client.write(WriteOperation.createLeaseProbe(0));
        }
    }

    private void waitUntilReplayed(LocalPostgres server) throws Exception {
        server.waitUntilTrue("SELECT pg_last_wal_replay_lsn() - '0/0' >= "
                + queryLong(primary, "SELECT pg_current_wal_flush_lsn() - '0/0'"));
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
