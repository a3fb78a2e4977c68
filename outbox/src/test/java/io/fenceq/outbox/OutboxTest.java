package io.fenceq.outbox;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.client.ClientOptions;
import io.fenceq.client.FenceqClient;
import io.fenceq.client.FenceqException;
import io.fenceq.client.Task;
import io.fenceq.client.TaskRequest;
import io.fenceq.client.WorkerOptions;
import io.fenceq.embedded.EmbeddedServer;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.QueueSettings;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.protocol.v1.TaskStatus;
import io.fenceq.store.postgres.LocalPostgres;
import io.fenceq.store.testing.KnownIssue;
import io.fenceq.store.testing.RequiresPostgres;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;
import org.postgresql.ds.PGSimpleDataSource;

@RequiresPostgres
@Timeout(120)
class OutboxTest {
    private static final String IS_DRAINED = "SELECT count(*) = 0 FROM fenceq_outbox";
    private static final String HAS_RELAY_LOCK = "SELECT count(*) = 1 FROM pg_locks WHERE locktype = 'advisory'";

    private static LocalPostgres postgres;
    private static EmbeddedServer server;
    private static FenceqClient client;
    private static final PGSimpleDataSource DATA_SOURCE = new PGSimpleDataSource();

    private final List<OutboxRelay> relays = new ArrayList<>();
    private Connection connection;
    /** Has its own ordering group, of the same name. */
    private String queue;

    @BeforeAll
    static void startServers(@TempDir Path directory) throws Exception {
        postgres = new LocalPostgres();
        postgres.startAsPrimary();
        DATA_SOURCE.setUrl(postgres.getUrl("postgres") + "&ApplicationName=relay");
        server = EmbeddedServer.start(directory, "127.0.0.1:0", Throwable::printStackTrace);
        client = FenceqClient.connect(server.getAddress());
    }

    @AfterAll
    static void stopServers() {
        client.close();
        server.close();
        postgres.close();
    }

    @BeforeEach
    void createSchema(TestInfo test) throws SQLException {
        connection = postgres.openConnection("postgres");
        executeSql("DROP SCHEMA public CASCADE; CREATE SCHEMA public");
        Outbox.createSchema(connection);
        queue = test.getTestMethod().orElseThrow().getName()
                + test.getDisplayName().replaceAll("\\D", "");
        client.createQueue(queue, queue);
    }

    @AfterEach
    void closeConnections() throws Exception {
        stopRelays();
        connection.close();
    }

    @Test
    void relaysOnlyCommittedTasksWithTheirHeaders() throws Exception {
        startRelay();
        try (Connection transaction = beginTransaction()) {
            Outbox.addTask(transaction, queue, createTask("account-1", "rolled-back"));
            transaction.rollback();
            Outbox.addTask(transaction, queue, createTask("account-1", "charge").withHeader("tenant", "acme"));
            transaction.commit();
        }
        Task charge = receiveTasks(1, queue).get(0);
        Outbox.addTask(connection, queue, TaskRequest.of("unordered", "text"));

        assertEquals(List.of("charge", "account-1"), List.of(charge.taskKey(), charge.orderingKey()));
        assertEquals(Map.of("tenant", "acme"), charge.headers());
        assertEquals("text", receiveTasks(1, queue).get(0).payload().toStringUtf8());
    }

    @Test
    void enqueuesTasksOnceAlthoughRelayFailsAfterTheirConfirmation() throws Exception {
        // The rollback of the relay's statement leaves the sequence advanced.
        executeSql("""
                CREATE SEQUENCE failure_count;
                CREATE FUNCTION fail_statement() RETURNS trigger LANGUAGE plpgsql
                  AS $$ BEGIN RAISE 'injected failure %', nextval('failure_count'); END $$;
                CREATE TRIGGER fail_confirmation BEFORE INSERT ON fenceq_outbox_relayed EXECUTE FUNCTION fail_statement()""");
        Outbox.addTasks(connection, queue, createTasks("account-1", 2));
        startRelay();
        postgres.waitUntilTrue("SELECT last_value > 1 AND (SELECT count(*) = 2 FROM fenceq_outbox) FROM failure_count");
        stopRelays();
        assertEquals(List.of("account-1/0", "account-1/1"), listTaskKeys());

        executeSql("DROP TRIGGER fail_confirmation ON fenceq_outbox_relayed");
        startRelay();
        postgres.waitUntilTrue(IS_DRAINED);
        assertEquals(List.of("account-1/0", "account-1/1"), listTaskKeys());
    }

    @Test
    void repeatsNoTaskAfterTaskKeyRetentionWithoutRelay() throws Exception {
        client.getAdmin()
                .updateQueue(
                        queue,
                        QueueSettings.newBuilder()
                                .setTaskKeyRetentionMillis(10_000)
                                .build());
        // The state after a relay has failed between its enqueue and its record of that.
        Outbox.addTask(connection, queue, createTask("account-1", "charge"));
        client.enqueueTask(queue, createTask("account-1", "charge"));
        assertEquals(List.of("charge"), receiveTaskKeys(1));
        while (hasTask("account-1", "charge")) Thread.sleep(50);
        // A repeat's age is an upper bound, so the relay starts well after the retention's end.
        Thread.sleep(1_000);

        startRelay();
        postgres.waitUntilTrue(IS_DRAINED);

        List<String> taskKeys = listTaskKeys();
        KnownIssue.expectFailure("repeated tasks", () -> assertEquals(List.of(), taskKeys, "repeated tasks"));
    }

    private boolean hasTask(String orderingKey, String taskKey) {
        try {
            client.getTask(queue, taskKey, orderingKey);
            return true;
        } catch (FenceqException e) {
            assertEquals(ErrorCode.TASK_NOT_FOUND, e.getCode());
            return false;
        }
    }

    /** The update has the effect of a failover to a standby that lacks the first transaction, and so reuses its row ID. */
    @ParameterizedTest
    @CsvSource({"true, refund", "false, refund", "true, lost", "false, lost"})
    void confirmsNoRowByResultOfEarlierRowWithItsId(boolean closesConnection, String taskKey) throws Exception {
        Outbox.addTask(connection, queue, createTask("account-1", "lost").withPredecessor(queue, "charge"));
        Outbox.addTask(connection, queue, createTask("account-2", "other"));
        startRelay();
        postgres.waitUntilTrue("SELECT count(*) = 1 FROM fenceq_outbox_relayed");
        try (Connection transaction = beginTransaction();
                var statement = transaction.createStatement()) {
            statement.execute("UPDATE fenceq_outbox SET task_key = '" + taskKey + "', payload = 'new', options = ''");
            if (closesConnection)
                executeSql("SELECT pg_terminate_backend(pid, 10000) FROM pg_locks WHERE locktype = 'advisory'");
            transaction.commit();
        }
        client.enqueueTask(queue, createTask("account-1", "charge"));

        postgres.waitUntilTrue("SELECT count(*) = 0 FROM fenceq_outbox WHERE failure_count = 0");
        if (taskKey.equals("lost")) {
            postgres.waitUntilTrue(
                    "SELECT count(*) = 1 FROM fenceq_outbox WHERE last_error LIKE '%TASK_KEY_CONFLICT%'");
        } else {
            assertEquals(List.of("other", "charge", "lost", "refund"), listTaskKeys());
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 20_000})
    void relaysOtherAccountWhileWindowOfRowsIsRetried(int keyCount) throws Exception {
        String refundQueue = queue + "-refunds";
        client.createQueue(refundQueue, refundQueue);
        Outbox.addTasks(
                connection,
                refundQueue,
                IntStream.range(0, 20_000)
                        .mapToObj(index -> createTask("account-" + index % keyCount, "refund-" + index)
                                .withPredecessor(refundQueue, "missing"))
                        .toList());
        Outbox.addTask(connection, queue, createTask("other", "payout"));
        relays.add(OutboxRelay.start(
                DATA_SOURCE, ClientOptions.of(List.of(server.getAddress())).withCallTimeout(Duration.ofMinutes(10))));

        try {
            assertEquals(List.of("payout"), receiveTaskKeys(1));
        } finally {
            // Ends the retries, for which the relay's close would wait.
            client.getAdmin().deleteQueue(refundQueue);
        }
    }

    @Test
    void relaysOtherAccountWhileMoreRowsThanBothWindowsHoldAreRetried() throws Exception {
        String refundQueue = queue + "-refunds";
        client.createQueue(refundQueue, refundQueue);
        Outbox.addTasks(
                connection,
                refundQueue,
                IntStream.range(0, 45_000)
                        .mapToObj(index -> createTask("account-" + index, "refund-" + index)
                                .withPredecessor(refundQueue, "missing"))
                        .toList());
        Outbox.addTask(connection, queue, createTask("other", "payout"));
        relays.add(OutboxRelay.start(
                DATA_SOURCE, ClientOptions.of(List.of(server.getAddress())).withCallTimeout(Duration.ofMinutes(10))));

        try {
            // The row waits for the call timeout of 10 minutes, so a slow machine does not change the outcome.
            for (int pollCount = 0; pollCount < 100 && !hasTask("other", "payout"); pollCount++) Thread.sleep(100);
            List<String> taskKeys = listTaskKeys();
            KnownIssue.expectFailure("relayed tasks", () -> assertEquals(List.of("payout"), taskKeys, "relayed tasks"));
        } finally {
            // Ends the retries, for which the relay's close would wait.
            client.getAdmin().deleteQueue(refundQueue);
        }
    }

    @Test
    void enqueuesNoEarlierVersionOfRefusedRowThatOperatorHasChanged() throws Exception {
        for (String name : List.of("deleted", "corrected"))
            Outbox.addTask(connection, queue, createTask(name, name).withPredecessor(queue, "charge-" + name));
        executeSql("UPDATE fenceq_outbox SET failure_count = 6, last_error = 'PREDECESSOR_MISSING: an earlier try'");
        Outbox.addTask(connection, queue, createTask("other", "other"));
        startRelay();
        assertEquals(List.of("other"), receiveTaskKeys(1));

        executeSql("""
                DELETE FROM fenceq_outbox WHERE task_key = 'deleted';
                UPDATE fenceq_outbox SET payload = 'new', retry_at = NULL WHERE task_key = 'corrected'""");
        for (String name : List.of("deleted", "corrected"))
            client.enqueueTask(queue, createTask(name, "charge-" + name));

        postgres.waitUntilTrue(IS_DRAINED);
        stopRelays();
        assertEquals(Set.of("charge-deleted", "charge-corrected", "corrected"), Set.copyOf(listTaskKeys()));
        assertTrue(client.enqueueTask(queue, TaskRequest.of("corrected", "new").withOrderingKey("corrected"))
                .getDuplicate());
    }

    @Test
    void keepsUnknownOutcomeInErrorOfLaterTries() throws Exception {
        Outbox.addTask(connection, "mistyped", createTask("account-1", "charge"));
        executeSql("UPDATE fenceq_outbox SET failure_count = 1, last_error = 'OUTCOME_UNKNOWN: no response'");
        startRelay();

        postgres.waitUntilTrue("SELECT failure_count > 2 FROM fenceq_outbox");
        stopRelays();
        try (var statement = connection.createStatement();
                var row = statement.executeQuery("SELECT last_error FROM fenceq_outbox")) {
            assertTrue(row.next());
            assertTrue(row.getString(1).matches(".*QUEUE_NOT_FOUND.*OUTCOME_UNKNOWN"), row.getString(1));
        }
    }

    /** A next relay that starts after the task keys' retention would otherwise create those tasks again. */
    @Test
    void recordsEveryEnqueuedRowBeforeCloseReturns() throws Exception {
        Outbox.addTasks(
                connection,
                queue,
                IntStream.range(0, 10_000)
                        .mapToObj(index -> createTask("account-" + index, "payout-" + index))
                        .toList());
        startRelay();
        postgres.waitUntilTrue("SELECT count(*) > 0 FROM fenceq_outbox_relayed");
        stopRelays();

        try (var statement = connection.createStatement();
                var row = statement.executeQuery("SELECT count(*) FROM fenceq_outbox_relayed")) {
            assertTrue(row.next());
            assertEquals(listTaskKeys().size(), row.getInt(1));
        }
    }

    @Test
    void replacesClosingRelayWhileItRetriesRow() throws Exception {
        Outbox.addTask(connection, queue, createTask("account-1", "refund").withPredecessor(queue, "charge"));
        Outbox.addTask(connection, queue, createTask("account-2", "first"));
        var relay = OutboxRelay.start(
                DATA_SOURCE, ClientOptions.of(List.of(server.getAddress())).withCallTimeout(Duration.ofMinutes(10)));
        assertEquals(List.of("first"), receiveTaskKeys(1));
        var closing = new Thread(relay::close);
        closing.start();
        try {
            postgres.waitUntilTrue(
                    "SELECT count(*) = 0 FROM pg_locks WHERE locktype = 'advisory' AND mode = 'ExclusiveLock'");
            var refusal = assertThrows(SQLException.class, () -> Outbox.replayTasks(connection, Instant.now()));
            assertTrue(refusal.getMessage().contains("a relay is running"), refusal::getMessage);
            startRelay();
            Outbox.addTask(connection, queue, createTask("account-2", "second"));

            assertEquals(List.of("second"), receiveTaskKeys(1));
        } finally {
            client.enqueueTask(queue, createTask("account-1", "charge"));
            closing.join();
        }
    }

    /** The closing relay and its successor can both have the row in flight, without its lock. */
    @Test
    void recordsNoFirstRefusalWhileRelayIsClosing() throws Exception {
        Outbox.addTask(connection, "mistyped", createTask("account-1", "charge"));
        try (var closing = new RelaySession(DATA_SOURCE)) {
            assertTrue(closing.tryLock());
            closing.unlock();
            startRelay();
            for (int index = 0; index < 10; index++) {
                Outbox.addTask(connection, queue, createTask("account-2", "other-" + index));
                postgres.waitUntilTrue("SELECT count(*) = 1 FROM fenceq_outbox");
            }

            assertFalse(closing.readPage("").get(0).hasFailed());
        }
        postgres.waitUntilTrue("SELECT count(*) = 1 FROM fenceq_outbox WHERE last_error LIKE '%QUEUE_NOT_FOUND%'");
    }

    @Test
    void refusedRowHoldsBackLaterRowOfAnotherOrderingGroup() throws Exception {
        String otherQueue = queue + "-other";
        client.createQueue(otherQueue, otherQueue);
        client.enqueueTask(otherQueue, TaskRequest.of("charge", "conflict").withOrderingKey("account-1"));
        Outbox.addTask(connection, otherQueue, createTask("account-1", "charge"));
        Outbox.addTask(connection, queue, createTask("account-1", "refund"));
        startRelay();
        postgres.waitUntilTrue("SELECT count(*) = 1 FROM fenceq_outbox WHERE failure_count > 2");

        assertEquals(List.of(), listTaskKeys());

        executeSql("DELETE FROM fenceq_outbox WHERE task_key = 'charge'");
        assertEquals(List.of("refund"), receiveTaskKeys(1));
    }

    @Test
    void relaysOtherAccountWhileOperatorLocksFailingRow() throws Exception {
        Outbox.addTask(connection, "mistyped", createTask("account-1", "charge"));
        try (Connection transaction = beginTransaction();
                var statement = transaction.createStatement()) {
            statement.execute("UPDATE fenceq_outbox SET queue = '" + queue + "'");
            startRelay();
            for (int index = 0; index < 10; index++) {
                Outbox.addTask(connection, queue, createTask("account-2", "other-" + index));
                postgres.waitUntilTrue("SELECT count(*) = 1 FROM fenceq_outbox");
            }
            transaction.commit();
        }

        postgres.waitUntilTrue(IS_DRAINED);
        assertTrue(listTaskKeys().contains("charge"));
    }

    @Test
    void relayDoesNotBecomeActiveOnStandby() throws Exception {
        try (var primary = new LocalPostgres();
                var standby = new LocalPostgres()) {
            startReplicatedOutbox(primary, standby);
            try (var session = new RelaySession(createDataSource(standby))) {
                assertFails("standby", session::tryLock);
            }
        }
    }

    @Test
    void enqueuesNoRowThatSynchronousStandbyLacks() throws Exception {
        try (var primary = new LocalPostgres();
                var standby = new LocalPostgres()) {
            startReplicatedOutbox(primary, standby);
            standby.kill();
            try (Connection writer = primary.openConnection("postgres");
                    var statement = writer.createStatement()) {
                // Such a row is visible like one whose wait a crash or a cancellation has ended.
                statement.execute("SET synchronous_commit = local");
                Outbox.addTask(writer, "mistyped", createTask("account-1", "charge"));
                Outbox.addTask(writer, queue, createTask("account-2", "payout"));
            }
            try (var unused =
                    OutboxRelay.start(createDataSource(primary), ClientOptions.of(List.of(server.getAddress())))) {
                primary.waitUntilTrue("""
                        SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND backend_type = 'client backend')
                          OR EXISTS (SELECT FROM fenceq_outbox_relayed)""");
                assertEquals(List.of(), listTaskKeys());

                standby.restart();

                assertEquals(List.of("payout"), receiveTaskKeys(1));
                try (Connection writer = primary.openConnection("postgres")) {
                    // Its retries lock the refused row.
                    for (int index = 0; index < 20; index++) {
                        Outbox.addTask(writer, queue, createTask("account-2", "other-" + index));
                        primary.waitUntilTrue("SELECT count(*) = 1 FROM fenceq_outbox");
                    }
                }
            }
        }
    }

    @Test
    void noticesCancelledWaitForStandbyAlthoughDatabaseHidesWarnings() throws Exception {
        try (var primary = new LocalPostgres();
                var standby = new LocalPostgres()) {
            startReplicatedOutbox(primary, standby);
            primary.changeSetting("client_min_messages", "error");
            standby.kill();
            try (var session = new RelaySession(createDataSource(primary))) {
                var cancellation = new FutureTask<>(() -> {
                    primary.waitUntilTrue(
                            "SELECT count(pg_cancel_backend(pid)) > 0 FROM pg_stat_activity WHERE wait_event = 'SyncRep'");
                    return null;
                });
                new Thread(cancellation).start();

                assertFails("ended early", session::awaitStandbys);
                cancellation.get();
            }
        }
    }

    private static void startReplicatedOutbox(LocalPostgres primary, LocalPostgres standby) throws Exception {
        primary.startAsPrimary();
        try (Connection writer = primary.openConnection("postgres")) {
            Outbox.createSchema(writer);
        }
        standby.startAsSynchronousStandby(primary);
    }

    private static PGSimpleDataSource createDataSource(LocalPostgres database) {
        var dataSource = new PGSimpleDataSource();
        dataSource.setUrl(database.getUrl("postgres"));
        return dataSource;
    }

    @Test
    void waitsForLockWithRoleThatMayEndNoSession() throws Exception {
        executeSql("""
                CREATE ROLE limited LOGIN IN ROLE pg_read_all_data, pg_write_all_data;
                REVOKE EXECUTE ON FUNCTION pg_terminate_backend FROM PUBLIC""");
        var dataSource = new PGSimpleDataSource();
        dataSource.setUrl(postgres.getUrl("postgres") + "&user=limited");
        try (var first = new RelaySession(dataSource);
                var second = new RelaySession(dataSource)) {
            assertEquals(List.of(true, false), List.of(first.tryLock(), second.tryLock()));
        }
    }

    /** Another relay would take one long statement on a slow link for a stall. */
    @Test
    void readsLargeRowsInSeveralStatements() throws Exception {
        Outbox.addTasks(
                connection,
                queue,
                IntStream.range(0, 10)
                        .mapToObj(index -> TaskRequest.of("large-" + index, new byte[256 << 10]))
                        .toList());
        executeSql("""
                ALTER TABLE fenceq_outbox RENAME TO stored_rows;
                CREATE VIEW fenceq_outbox AS SELECT *, statement_timestamp() AS xmin FROM stored_rows""");
        try (var session = new RelaySession(DATA_SOURCE)) {
            var contents = session.readContents(session.readPage("")).values();

            assertEquals(10, contents.size());
            assertEquals(
                    3,
                    contents.stream()
                            .map(RelaySession.Content::version)
                            .distinct()
                            .count());
        }
    }

    /** The server blocks while it sends rows that the first relay does not read. */
    @Test
    void replacesRelayThatStallsWithinStatement() throws Exception {
        try (Connection stalled = postgres.openConnection("postgres");
                var statement = stalled.createStatement()) {
            statement.execute("SELECT pg_advisory_lock(" + Outbox.RELAY_LOCK + ")");
            CopyOut rows = stalled.unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyOut("COPY (SELECT repeat('x', 1000000) FROM generate_series(1, 1000)) TO STDOUT");
            Outbox.addTask(connection, queue, createTask("account-1", "charge"));
            startRelay();

            assertEquals(List.of("charge"), receiveTaskKeys(1));
            assertThrows(SQLException.class, () -> {
                while (rows.readFromCopy() != null) {
                    // Discards the buffered rows.
                }
            });
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void createsSchemaConcurrentlyAboveReadCommitted(boolean isAutoCommit) throws Exception {
        executeSql("DROP SCHEMA public CASCADE; CREATE SCHEMA public");
        connection.setTransactionIsolation(Connection.TRANSACTION_SERIALIZABLE);
        connection.setAutoCommit(isAutoCommit);
        try (Connection first = beginTransaction()) {
            Outbox.createSchema(first);
            var second = new FutureTask<>(() -> {
                Outbox.createSchema(connection);
                return true;
            });
            new Thread(second).start();
            postgres.waitUntilTrue("SELECT count(*) = 1 FROM pg_locks WHERE NOT granted");
            first.commit();

            assertTrue(second.get());
        }
    }

    @Test
    void holdsBackOnlyKeyOfRowWhoseQueueIsMissing() throws Exception {
        String missingQueue = queue + "-charges";
        Outbox.addTask(connection, missingQueue, createTask("account-3", "charge"));
        Outbox.addTask(connection, queue, createTask("account-3", "refund"));
        Outbox.addTask(connection, queue, createTask("account-4", "independent"));
        startRelay();
        postgres.waitUntilTrue("SELECT max(failure_count) > 1 AND count(*) = 2 FROM fenceq_outbox");
        assertEquals(List.of("independent"), listTaskKeys());

        client.createQueue(missingQueue, queue);
        postgres.waitUntilTrue(IS_DRAINED);
        assertEquals(
                TaskState.WAITING, client.getTask(queue, "refund", "account-3").getState());
    }

    @Test
    void keepsCommitOrderOfConcurrentTransactions() throws Exception {
        // The first round creates the key's row, and the second finds it.
        for (String round : List.of("1", "2")) {
            try (Connection first = beginTransaction()) {
                Outbox.addTask(first, queue, createTask("account-2", "charge-" + round));
                var refund = new FutureTask<>(() -> {
                    Outbox.addTask(connection, queue, createTask("account-2", "refund-" + round));
                    return true;
                });
                new Thread(refund).start();
                postgres.waitUntilTrue("SELECT count(*) = 1 FROM pg_locks WHERE NOT granted");
                Outbox.addTask(first, queue, createTask("account-2", "fee-" + round));
                first.commit();
                refund.get();
            }
        }
        startRelay();

        assertEquals(List.of("charge-1", "fee-1", "refund-1", "charge-2", "fee-2", "refund-2"), receiveTaskKeys(6));
    }

    /** The server's lock table has about 13,000 entries. */
    @Test
    void addsMoreAccountsInOneTransactionThanServerHasLocks() throws Exception {
        Outbox.addTasks(
                connection,
                queue,
                IntStream.range(0, 20_000)
                        .mapToObj(index -> createTask("account-" + index, "payout-" + index))
                        .toList());
        startRelay();

        postgres.waitUntilTrue("SELECT count(*) = 20000 FROM fenceq_outbox_relayed");
        assertTrue(client.getTask(queue, "payout-19999", "account-19999").getTaskId() > 0);
    }

    @Test
    void relaysOtherAccountBeforeBacklogOfBusyAccount() throws Exception {
        Outbox.addTasks(connection, queue, createTasks("account-3", 10_000));
        Outbox.addTask(connection, queue, createTask("account-4", "other"));
        startRelay();

        postgres.waitUntilTrue(IS_DRAINED);
        assertTrue(client.getTask(queue, "other", "account-4").getTaskId()
                < client.getTask(queue, "account-3/2000", "account-3").getTaskId());
    }

    @Test
    void holdsBackOnlySuccessorsOfRefusedRowUntilItIsDeleted() throws Exception {
        client.enqueueTask(queue, TaskRequest.of("account-5/3", "another payload"));
        receiveTasks(1, queue);
        Outbox.addTasks(connection, queue, createTasks("account-5", 1_100));
        Outbox.addTask(connection, queue, createTask("account-6", "other"));
        startRelay();

        postgres.waitUntilTrue("""
                SELECT failure_count > 1 AND last_error LIKE '%TASK_KEY_CONFLICT%'
                  AND (SELECT count(*) = 4 FROM fenceq_outbox_relayed)
                FROM fenceq_outbox WHERE task_key = 'account-5/3'""");
        executeSql("DELETE FROM fenceq_outbox WHERE task_key = 'account-5/3'");

        assertEquals(
                IntStream.range(0, 1_100)
                        .filter(index -> index != 3)
                        .mapToObj(index -> "account-5/" + index)
                        .toList(),
                receiveTaskKeys(1_100).stream()
                        .filter(key -> !key.equals("other"))
                        .toList());
    }

    @Test
    void relaysKeyInOrderAfterItsQueueIsCorrected() throws Exception {
        Outbox.addTask(connection, "mistyped", createTask("account-7", "charge"));
        Outbox.addTask(connection, queue, createTask("account-7", "refund"));
        startRelay();
        postgres.waitUntilTrue("SELECT max(failure_count) > 1 AND count(*) = 2 FROM fenceq_outbox");

        executeSql("UPDATE fenceq_outbox SET queue = '" + queue + "'");

        assertEquals(List.of("charge", "refund"), receiveTaskKeys(2));
    }

    @Test
    void keepsOrderAcrossQueuesWhileRelaysLoseTheirConnections() throws Exception {
        String secondQueue = queue + "-second";
        client.createQueue(secondQueue, queue);
        startRelay();
        startRelay();
        var random = new Random(1);
        int taskCount = 600;
        for (int index = 0; index < taskCount; index++) {
            Outbox.addTask(
                    connection,
                    random.nextBoolean() ? queue : secondQueue,
                    createTask("account-" + random.nextInt(8), Integer.toString(index)));
            if (index % 150 != 100) continue;
            postgres.waitUntilTrue(HAS_RELAY_LOCK);
            executeSql("SELECT pg_terminate_backend(pid) FROM pg_locks WHERE locktype = 'advisory'");
        }

        Map<String, Integer> lastIndexByKey = new HashMap<>();
        for (Task task : receiveTasks(taskCount, queue, secondQueue)) {
            int index = Integer.parseInt(task.taskKey());
            assertTrue(lastIndexByKey.getOrDefault(task.orderingKey(), -1) < index, "index=" + index);
            lastIndexByKey.put(task.orderingKey(), index);
        }
    }

    @Test
    void replaysTasksAheadOfLaterRowsOnlyWithoutRelay(@TempDir Path directory) throws Exception {
        Outbox.addTask(connection, queue, createTask("account-8", "in-backup"));
        startRelay();
        postgres.waitUntilTrue(IS_DRAINED);
        Instant backupTime = Instant.now();
        Outbox.addTask(connection, queue, createTask("account-8", "charge"));
        postgres.waitUntilTrue(IS_DRAINED);
        assertFails("stop all relays first", () -> Outbox.replayTasks(connection, backupTime));
        stopRelays();
        Outbox.addTask(connection, queue, createTask("account-8", "refund"));

        assertEquals(1, Outbox.replayTasks(connection, backupTime));

        try (var restored = EmbeddedServer.start(directory, "127.0.0.1:0", Throwable::printStackTrace);
                var restoredClient = FenceqClient.connect(restored.getAddress())) {
            restoredClient.createQueue(queue, queue);
            relays.add(OutboxRelay.start(DATA_SOURCE, ClientOptions.of(List.of(restored.getAddress()))));
            postgres.waitUntilTrue(IS_DRAINED);
            assertTrue(restoredClient.getTask(queue, "charge", "account-8").getTaskId()
                    < restoredClient.getTask(queue, "refund", "account-8").getTaskId());
        }
    }

    @Test
    void deletesOnlyExpiredRowsAndRefusesTheirReplay() throws Exception {
        Outbox.addTasks(connection, queue, List.of(createTask("old", "old"), createTask("recent", "recent")));
        startRelay();
        postgres.waitUntilTrue(IS_DRAINED);

        executeSql("""
                UPDATE fenceq_outbox_relayed
                SET relayed_at = now() - CASE task_key WHEN 'old' THEN interval '8 days' ELSE interval '6 days' END""");

        postgres.waitUntilTrue("SELECT array_agg(ordering_key)::text = '{recent}' FROM fenceq_outbox_keys");
        stopRelays();
        assertFails(
                "have expired",
                () -> Outbox.replayTasks(connection, Instant.now().minus(Duration.ofDays(9))));
        assertEquals(1, Outbox.replayTasks(connection, Instant.now().minus(Duration.ofDays(7))));
    }

    @Test
    void keepsExistingSchemaAndRefusesUnknownVersion() throws Exception {
        Outbox.addTask(connection, queue, createTask("account-9", "kept"));
        Outbox.createSchema(connection);
        executeSql("UPDATE fenceq_outbox_state SET version = 99");

        assertFails("schema version 99", () -> Outbox.createSchema(connection));
        assertFails("schema version 99", this::startRelay);
        postgres.waitUntilTrue("SELECT count(*) = 1 FROM fenceq_outbox");
    }

    private void startRelay() throws SQLException {
        relays.add(OutboxRelay.start(DATA_SOURCE, ClientOptions.of(List.of(server.getAddress()))));
    }

    private void stopRelays() throws Exception {
        relays.forEach(OutboxRelay::close);
        relays.clear();
        postgres.waitUntilTrue("SELECT count(*) = 0 FROM pg_stat_activity WHERE application_name = 'relay'");
    }

    private List<String> listTaskKeys() {
        return Stream.of(TaskState.READY, TaskState.WAITING)
                .flatMap(state -> client.getAdmin().listTasks(queue, state))
                .map(TaskStatus::getTaskKey)
                .toList();
    }

    private List<String> receiveTaskKeys(int taskCount) throws Exception {
        return receiveTasks(taskCount, queue).stream().map(Task::taskKey).toList();
    }

    /** Returns the tasks in the order of their hand-outs. */
    private static List<Task> receiveTasks(int taskCount, String... queues) throws Exception {
        BlockingQueue<Task> handledTasks = new LinkedBlockingQueue<>();
        List<Task> tasks = new ArrayList<>();
        try (var unused = client.startWorker(List.of(queues), WorkerOptions.getDefaults(), handledTasks::add)) {
            while (tasks.size() < taskCount) tasks.add(handledTasks.take());
        }
        return tasks;
    }

    private static TaskRequest createTask(String orderingKey, String taskKey) {
        return TaskRequest.of(taskKey, new byte[] {1}).withOrderingKey(orderingKey);
    }

    private static List<TaskRequest> createTasks(String orderingKey, int taskCount) {
        return IntStream.range(0, taskCount)
                .mapToObj(index -> createTask(orderingKey, orderingKey + "/" + index))
                .toList();
    }

    private static Connection beginTransaction() throws SQLException {
        Connection transaction = postgres.openConnection("postgres");
        transaction.setAutoCommit(false);
        return transaction;
    }

    private static void assertFails(String expectedText, Executable action) {
        String message = assertThrows(SQLException.class, action).getMessage();
        assertTrue(message.contains(expectedText), message);
    }

    private void executeSql(String sql) throws SQLException {
        try (var statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }
}
