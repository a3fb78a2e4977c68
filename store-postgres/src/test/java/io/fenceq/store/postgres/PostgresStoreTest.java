package io.fenceq.store.postgres;

import static io.fenceq.store.testing.BlockingStore.retryUntil;
import static io.fenceq.store.testing.ReadResults.formatResult;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.base.Throwables;
import com.google.common.io.Resources;
import io.fenceq.store.Member;
import io.fenceq.store.MembershipView;
import io.fenceq.store.Mutations;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import io.fenceq.store.Store;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import io.fenceq.store.WriteTimeouts;
import io.fenceq.store.memory.InMemoryState;
import io.fenceq.store.testing.BlockingStore;
import io.fenceq.store.testing.RandomOperations;
import io.fenceq.store.testing.RequiresPostgres;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** What is particular to PostgreSQL. Each test has a database of its own. */
@RequiresPostgres
@Timeout(180)
class PostgresStoreTest {
    private static final int SHARD_COUNT = 4;
    static final long OWNER = 7;
    static final WriteOperation ACQUIRE = new WriteOperation.AcquireLease(0, OWNER, 0, "a", 1);
    private static final String COUNT_BLOCKED_SESSIONS =
            "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'";
    private static LocalPostgres server;
    private static int databaseCount;

    private final ScheduledExecutorService storeThread = Executors.newSingleThreadScheduledExecutor();
    private final List<BlockingStore> stores = new ArrayList<>();
    private final String database = "test_" + databaseCount++;

    @BeforeAll
    static void startServer() throws Exception {
        server = new LocalPostgres();
        server.startAsPrimary();
    }

    @AfterAll
    static void stopServer() {
        server.close();
    }

    @BeforeEach
    void createDatabase() throws SQLException {
        try (Connection connection = server.openConnection("postgres");
                Statement statement = connection.createStatement()) {
            statement.execute("CREATE DATABASE " + database);
        }
    }

    @AfterEach
    void closeStores() {
        stores.forEach(BlockingStore::close);
        storeThread.shutdownNow();
    }

    @ParameterizedTest
    @ValueSource(strings = {"read committed", "repeatable read", "serializable"})
    void createsOneClusterWhenBrokersStartTogether(String defaultIsolation) {
        executeSql("ALTER DATABASE " + database + " SET default_transaction_isolation = '" + defaultIsolation + "'");
        var url = DatabaseUrl.parse(server.getUrl(database));
        var connections = IntStream.range(0, 4)
                .mapToObj(index -> PostgresStore.connect(storeThread, url, SHARD_COUNT, WriteTimeouts.NONE))
                .toList();
        connections.forEach(connection -> stores.add(new BlockingStore(connection.join(), storeThread)));

        assertEquals(
                1,
                connections.stream()
                        .map(store -> store.join().getLayout())
                        .distinct()
                        .count());
        assertEquals(Schema.VERSION, executeSql("SELECT count(*) FROM fenceq.migrations"));
    }

    @Test
    void keepsConnectingAfterTransientServerError() throws Exception {
        connect().close();
        var url = DatabaseUrl.parse(server.getUrl(database));
        try (Connection connection = server.openConnection(database);
                Statement statement = connection.createStatement()) {
            statement.execute("BEGIN; LOCK fenceq.migrations");
            var pending = PostgresStore.connect(storeThread, url, SHARD_COUNT, WriteTimeouts.NONE);
            // Longer than the session's lock_timeout.
            assertThrows(TimeoutException.class, () -> pending.get(4, TimeUnit.SECONDS));
            statement.execute("COMMIT");
            stores.add(new BlockingStore(pending.get(), storeThread));
        }
    }

    @Test
    void migratesSchemaOfFirstRelease() throws Exception {
        executeSql("CREATE SCHEMA fenceq;"
                + "CREATE TABLE fenceq.migrations (version int PRIMARY KEY, applied_at timestamptz DEFAULT now());"
                + Resources.toString(Resources.getResource(Schema.class, "migration-1.sql"), UTF_8)
                + """
                INSERT INTO fenceq.migrations VALUES (1);
                INSERT INTO fenceq.cluster VALUES (5, 1);
                INSERT INTO fenceq.leases VALUES (0, 1, 1, 7, 'a', 1, 1, 0);
                INSERT INTO fenceq.checkpoints VALUES (0, 1, 0);
                INSERT INTO fenceq.rows VALUES (0, NULL, '\\x01', 'stored');
                INSERT INTO fenceq.members VALUES ('a', 1, '', '', false, 1, 0);""");

        BlockingStore store = connect();
        assertEquals("stored", readValue(store, 1));
        Member member = createMember("a");
        assertEquals(
                List.of(member), store.sendHeartbeatsUntil(member, view -> true).members());
    }

    @Test
    void worksInDatabaseThatPublishesAllTables() throws Exception {
        executeSql("CREATE PUBLICATION all_changes FOR ALL TABLES");
        BlockingStore store = connect();

        MembershipView view = store.sendHeartbeatsUntil(
                createMember("a"), next -> !next.members().isEmpty());

        assertEquals("a", view.members().get(0).name());
        assertEquals(0, executeSql("""
                SELECT count(*) FROM pg_class WHERE relkind = 'r' AND relnamespace = 'fenceq'::regnamespace
                AND relreplident <> 'f' AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = oid AND indisprimary)"""));
    }

    @Test
    void refusesNewerSchema() throws Exception {
        connect();
        executeSql("INSERT INTO fenceq.migrations VALUES (99)");

        assertRefused(server.getUrl(database), "the schema has version 99");
    }

    @Test
    void refusesUnloggedTable() throws Exception {
        connect().close();
        executeSql("ALTER TABLE fenceq.commits SET UNLOGGED");

        assertRefused(server.getUrl(database), "fenceq.commits is unlogged");
    }

    @ParameterizedTest
    @ValueSource(strings = {"fsync", "full_page_writes"})
    void refusesUnsafeSettingAtStartAndWhileRunning(String setting) throws Exception {
        BlockingStore store = connect();
        store.write(ACQUIRE);
        server.changeSetting(setting, "off");
        try {
            assertRefused(server.getUrl(database), setting + "=off");
            assertEquals(
                    WriteResult.UNKNOWN, writeOnce(store, createCommit(1, "a")).join());
            assertEquals(0, executeSql("SELECT max(last_sequence) FROM fenceq.leases"));
        } finally {
            server.changeSetting(setting, "on");
        }
        assertEquals(new WriteResult.Committed(1), store.write(createCommit(1, "a")));
    }

    @Test
    void worksAsSchemaOwnerAndReportsWrongPasswordWithoutIt() throws Exception {
        createRoleWithPassword("broker");
        String url = server.getUrl(database) + "&user=broker";

        assertRefused(url, "password");
        assertRefused(url + "&password=wrong-secret", "password authentication failed");
        BlockingStore store = connect(url + "&password=right%26secret", WriteTimeouts.NONE);
        assertInstanceOf(WriteResult.Acquired.class, store.write(ACQUIRE));
        assertEquals(
                1,
                store.sendHeartbeatsUntil(createMember("a"), view -> true)
                        .members()
                        .size());
    }

    @Test
    void stopsWritingWhenDatabaseHoldsAnotherCluster() throws Exception {
        BlockingStore store = connect();
        store.write(ACQUIRE);
        executeSql("UPDATE fenceq.cluster SET cluster_id = cluster_id - 1");
        executeSql(
                "SELECT count(pg_terminate_backend(pid, 60000)) FROM pg_stat_activity WHERE application_name = 'fenceq'");

        for (int attempt = 0; attempt < 2; attempt++) {
            assertEquals(
                    WriteResult.UNKNOWN, writeOnce(store, createCommit(1, "a")).join());
        }
    }

    /** Two clients alternate, so that reads meet stale caches, missing commits and concurrent checkpoints. */
    @Test
    void matchesModelAcrossClients() throws Exception {
        List<BlockingStore> clients = List.of(connect(), connect());
        InMemoryState model = new InMemoryState();
        RandomOperations generator = new RandomOperations(7, 3);
        Random random = new Random(7);
        int clientIndex = 0;
        for (int step = 0; step < 600; step++) {
            if (random.nextInt(10) == 0) clientIndex = 1 - clientIndex;
            WriteOperation write = generator.createWrite(1, model.getLease(1));
            assertEquals(model.write(write), clients.get(clientIndex).write(write), "step " + step);

            ReadOperation read = withMinSequence(
                    generator.createRead(1, model.getLease(1)),
                    model.getLease(1).lastSequence());
            BlockingStore reader = clients.get(random.nextInt(8) == 0 ? 1 - clientIndex : clientIndex);
            assertEquals(formatResult(model.read(read)), formatResult(reader.read(read)), "step " + step);
        }
    }

    @Test
    void injectsUnknownOutcomes() throws Exception {
        BlockingStore faulty = connect(server.getUrl(database), new WriteTimeouts(0.3, 1));
        faulty.write(ACQUIRE);
        long sequence = 0;
        while (!writeOnce(faulty, createCommit(++sequence, "a")).join().equals(WriteResult.UNKNOWN)) {
            assertTrue(sequence < 10_000, "no timeout was injected");
        }
        assertEquals(new WriteResult.Committed(sequence), faulty.write(createCommit(sequence, "a")));
    }

    @Test
    void takesShardFromOwnerThatCommitsContinuously() throws Exception {
        BlockingStore owner = connect();
        owner.write(ACQUIRE);
        AtomicLong sequence = new AtomicLong();
        var commits = CompletableFuture.runAsync(() -> {
            while (owner.write(createCommit(sequence.get() + 1, "a")) instanceof WriteResult.Committed) {
                sequence.incrementAndGet();
            }
        });
        retryUntil(sequence::get, value -> value > 10);

        WriteResult result = connect().write(new WriteOperation.AcquireLease(0, OWNER + 1, 1, "b", 1));

        commits.join();
        assertEquals(
                sequence.get(),
                assertInstanceOf(WriteResult.Acquired.class, result).lease().lastSequence());
    }

    @Test
    void truncatesLogAndDeletesOnlyExpiredRows() throws Exception {
        BlockingStore store = connect();
        store.write(ACQUIRE);
        Mutations.Builder mutations = new Mutations.Builder();
        for (int i = 0; i < 5_000; i++) {
            byte[] key = {(byte) (i % 2 == 0 ? 0x01 : 0xc0), (byte) (i >> 8), (byte) i};
            mutations.put(key, new byte[2_000], i < 10 ? 101 : 100);
        }
        store.write(new WriteOperation.Commit(0, OWNER, 1, 1, 99, mutations.build()));
        String countRows = "SELECT (SELECT count(*) FROM fenceq.rows) + count(*) FROM fenceq.retained_rows";
        retryUntil(() -> executeSql(countRows), count -> count == 5_000);

        store.write(new WriteOperation.Commit(0, OWNER, 1, 2, 100, Mutations.EMPTY));

        retryUntil(() -> executeSql(countRows), count -> count == 10);
        assertEquals(0, executeSql("SELECT count(*) FROM fenceq.commits"));
    }

    @Test
    void raisesViewVersionAboveOneThatTheServerLost() throws Exception {
        BlockingStore store = connect();
        long version =
                store.sendHeartbeatsUntil(createMember("a"), view -> true).version();
        executeSql("UPDATE fenceq.membership SET view_version = 1");

        MembershipView view = store.sendHeartbeatsUntil(createMember("a"), next -> next.version() > version);

        assertEquals(List.of(createMember("a")), view.members());
    }

    @Test
    void confirmsNoCommitThatTheStandbyLacksAndSurvivesFailover() throws Exception {
        try (var primary = new LocalPostgres();
                var standby = new LocalPostgres()) {
            primary.startAsPrimary();
            primary.changeSetting("synchronous_commit", "off");
            standby.startAsSynchronousStandby(primary);
            String url = primary.getUrl("postgres").replace("//", "//127.0.0.1:" + standby.getPort() + ",");
            BlockingStore store = connect(url, WriteTimeouts.NONE);
            BlockingStore other = connect(url, WriteTimeouts.NONE);
            store.write(ACQUIRE);
            store.write(createCommit(1, "confirmed"));
            standby.kill();

            // A cancelled wait for the standby makes the commit visible on the primary.
            var cancelled = writeOnce(store, createCommit(2, "lost"));
            primary.waitUntilTrue(
                    "SELECT bool_or(pg_cancel_backend(pid)) FROM pg_stat_activity WHERE wait_event = 'SyncRep'");
            assertEquals(WriteResult.UNKNOWN, cancelled.join());
            primary.waitUntilTrue("SELECT max(last_sequence) = 2 FROM fenceq.leases");
            assertEquals(
                    WriteResult.UNKNOWN,
                    writeOnce(other, createCommit(2, "lost")).join());

            primary.kill();
            standby.restart();
            standby.promote();
            standby.changeSetting("synchronous_standby_names", "");
            assertEquals("confirmed", readValue(store, 1));
            assertEquals(new WriteResult.Committed(2), store.write(createCommit(2, "after failover")));
            assertEquals("after failover", readValue(other, 2));
        }
    }

    /** Only a server before 15.15 can fail this test; later ones recheck a ctid by themselves. */
    @Test
    void keepsRowThatReplacesExpiredRowDuringSweep() throws Exception {
        BlockingStore store = connect();
        store.write(ACQUIRE);
        executeSql("INSERT INTO fenceq.rows VALUES (0, 0, 'replaced', ''), (0, 0, 'expired', '')");
        AtomicLong sequence = new AtomicLong();
        Function<String, Supplier<Long>> commitAndQuery = query -> () -> {
            store.write(createCommit(sequence.incrementAndGet(), "a"));
            return executeSql(query);
        };
        try (Connection connection = server.openConnection(database);
                Statement statement = connection.createStatement()) {
            statement.execute("BEGIN; UPDATE fenceq.rows SET expires_at_millis = NULL WHERE key = 'replaced'");
            retryUntil(
                    commitAndQuery.apply(COUNT_BLOCKED_SESSIONS + " AND query LIKE 'WITH deleted%'"),
                    count -> count > 0);
            statement.execute("COMMIT");
        }

        retryUntil(commitAndQuery.apply("SELECT count(*) FROM fenceq.rows WHERE key = 'expired'"), count -> count == 0);
        assertEquals(1, executeSql("SELECT count(*) FROM fenceq.rows WHERE key = 'replaced'"));
    }

    @Test
    void ignoresWarningAtConnectionStart() throws Exception {
        executeSql("ALTER DATABASE " + database + " SET default_text_search_config = 'public.dropped'");
        connect().write(ACQUIRE);
        BlockingStore store = connect();
        AtomicLong epoch = new AtomicLong(1);

        // Like an owner, this raises the epoch with each attempt, so that each needs the row lock.
        WriteResult result = retryUntil(
                () -> writeOnce(
                                store,
                                new WriteOperation.Commit(0, OWNER, epoch.incrementAndGet(), 1, 0, Mutations.EMPTY))
                        .join(),
                candidate -> !candidate.equals(WriteResult.UNKNOWN));

        assertEquals(new WriteResult.Committed(1), result);
    }

    /** Long before a transaction ID wraparound, every write gets a warning. */
    @Test
    void confirmsCommitDespiteUnrelatedWarning() throws Exception {
        BlockingStore store = connect();
        executeSql("""
                CREATE FUNCTION raise_warning() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN RAISE WARNING 'unrelated'; RETURN NEW; END$$;
                CREATE TRIGGER raise_warning BEFORE UPDATE ON fenceq.leases FOR EACH ROW EXECUTE FUNCTION raise_warning()""");

        assertInstanceOf(WriteResult.Acquired.class, store.write(ACQUIRE));
    }

    @Test
    void finishesCheckpointThatExceedsDefaultStatementTimeout() throws Exception {
        connect().close();
        executeSql("""
                CREATE FUNCTION delay_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(1.1); RETURN NEW; END';
                CREATE TRIGGER delay_row BEFORE INSERT ON fenceq.rows FOR EACH ROW EXECUTE FUNCTION delay_row()""");
        BlockingStore store =
                connect(server.getUrl(database) + "&options=-c%20statement_timeout=1s", WriteTimeouts.NONE);
        store.write(ACQUIRE);
        store.write(createCommit(1, "a"));

        retryUntil(() -> executeSql("SELECT count(*) FROM fenceq.commits"), count -> count == 0);
        assertEquals("a", readValue(store, 1));
    }

    @Test
    void leavesMembershipWhileOneConnectionIsMissing() throws Exception {
        executeSql("CREATE ROLE limited LOGIN; CREATE SCHEMA fenceq AUTHORIZATION limited");
        BlockingStore store = connect(server.getUrl(database) + "&user=limited", WriteTimeouts.NONE);
        connect();
        store.write(ACQUIRE);
        store.sendHeartbeatsUntil(createMember("a"), view -> !view.members().isEmpty());
        Store connection = store.callOnStoreThread(Function.identity());
        var unused = storeThread.scheduleWithFixedDelay(
                () -> connection.sendHeartbeat(createMember("a"), view -> {}), 0, 20, TimeUnit.MILLISECONDS);

        executeSql("ALTER ROLE limited CONNECTION LIMIT 5");
        assertEquals(
                1,
                executeSql(
                        "SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity WHERE usename = 'limited' AND query LIKE 'WITH swapped%'"));
        assertEquals(WriteResult.UNKNOWN, writeOnce(store, createCommit(1, "a")).join());
        waitForMemberCount(0);

        executeSql("ALTER ROLE limited CONNECTION LIMIT -1");
        waitForMemberCount(1);
    }

    @Test
    void removesClosedAndSilentMembersAfterBackwardClockStep() throws Exception {
        List<BlockingStore> members = List.of(connect(), connect());
        executeSql("""
                CREATE FUNCTION public.clock_timestamp() RETURNS timestamptz LANGUAGE sql
                  AS $$SELECT pg_catalog.clock_timestamp() + interval '1 hour'$$;
                ALTER FUNCTION fenceq.update_membership SET search_path = public, pg_catalog""");
        members.get(0).sendHeartbeatsUntil(createMember("closed"), view -> true);
        members.get(1).sendHeartbeatsUntil(createMember("silent"), view -> true);

        executeSql("ALTER FUNCTION fenceq.update_membership RESET search_path");
        members.get(0).close();

        waitForMemberCount(0);
    }

    @Test
    void deliversNoMemberThatWasCopiedFromAnotherServer() throws Exception {
        connect().close();
        executeSql("INSERT INTO fenceq.members VALUES ('copied', 1, '', '', false, 1, 0)");

        MembershipView firstView = connect().sendHeartbeatsUntil(createMember("a"), view -> true);

        assertEquals(List.of(createMember("a")), firstView.members());
    }

    @Test
    void connectsWhileAnotherClientStallsInMigration() throws Exception {
        var stalled = PostgresStore.connect(
                storeThread,
                DatabaseUrl.parse(server.getUrl(database) + "&socketFactory=" + StallingSocketFactory.class.getName()
                        + "&socketFactoryArg=CREATE+SCHEMA"),
                SHARD_COUNT,
                WriteTimeouts.NONE);
        try {
            StallingSocketFactory.STALLED_WRITES.acquire();

            assertInstanceOf(WriteResult.Acquired.class, connect().write(ACQUIRE));
        } finally {
            stalled.cancel(false);
        }
    }

    @Test
    void takesShardFromClientThatStallsWithinStatement() throws Exception {
        BlockingStore store = connect();
        try (Connection connection = server.openConnection(database);
                Statement statement = connection.createStatement()) {
            statement.execute("BEGIN; SELECT FROM fenceq.leases FOR UPDATE");
            connection.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY fenceq.rows FROM STDIN");

            assertInstanceOf(WriteResult.Acquired.class, store.write(ACQUIRE));
        }
    }

    @Test
    void readsPasswordFileForEachHost(@TempDir Path directory) throws Exception {
        createRoleWithPassword("several_hosts");
        Path file = Files.writeString(
                directory.resolve("pgpass"), "127.0.0.1:" + server.getPort() + ":*:several_hosts:right&secret\n");
        System.setProperty("org.postgresql.pgpassfile", file.toString());
        try (var stopped = new LocalPostgres()) {
            String url = server.getUrl(database).replace("//", "//127.0.0.1:" + stopped.getPort() + ",")
                    + "&user=several_hosts";

            assertInstanceOf(
                    WriteResult.Acquired.class, connect(url, WriteTimeouts.NONE).write(ACQUIRE));
        } finally {
            System.clearProperty("org.postgresql.pgpassfile");
        }
    }

    private void createRoleWithPassword(String role) throws Exception {
        executeSql("CREATE ROLE " + role + " LOGIN PASSWORD 'right&secret'");
        executeSql("CREATE SCHEMA fenceq AUTHORIZATION " + role);
        Path rules = server.getDataDirectory().resolve("pg_hba.conf");
        Files.writeString(rules, "host all " + role + " 127.0.0.1/32 scram-sha-256\n" + Files.readString(rules));
        server.changeSetting("syslog_ident", role); // Waits for a reload, which includes the rules.
    }

    private void waitForMemberCount(int expectedCount) {
        retryUntil(() -> executeSql("SELECT count(*) FROM fenceq.members"), count -> count == expectedCount);
    }

    private BlockingStore connect() throws Exception {
        return connect(server.getUrl(database), WriteTimeouts.NONE);
    }

    private BlockingStore connect(String url, WriteTimeouts timeouts) throws Exception {
        var store = new BlockingStore(
                PostgresStore.connect(storeThread, DatabaseUrl.parse(url), SHARD_COUNT, timeouts)
                        .get(),
                storeThread);
        stores.add(store);
        return store;
    }

    private void assertRefused(String url, String expectedReason) {
        Throwable failure = assertThrows(ExecutionException.class, () -> connect(url, WriteTimeouts.NONE))
                .getCause();
        assertInstanceOf(IOException.class, failure);
        assertTrue(failure.getMessage().contains(expectedReason), failure.getMessage());
        assertFalse(Throwables.getStackTraceAsString(failure).contains("secret"));
    }

    /** Returns the first value of the result, or 0 if there is no result. */
    private long executeSql(String sql) {
        try (Connection connection = server.openConnection(database);
                Statement statement = connection.createStatement()) {
            if (!statement.execute(sql)) return 0;
            ResultSet result = statement.getResultSet();
            result.next();
            return result.getLong(1);
        } catch (SQLException e) {
            throw new AssertionError(e);
        }
    }

    static CompletableFuture<WriteResult> writeOnce(BlockingStore store, WriteOperation operation) {
        return store.callOnStoreThread(connection -> {
            CompletableFuture<WriteResult> result = new CompletableFuture<>();
            connection.write(0, List.of(operation), results -> result.complete(results.get(0)));
            return result;
        });
    }

    static WriteOperation createCommit(long sequence, String value) {
        Mutations.Builder mutations = new Mutations.Builder();
        mutations.put(new byte[] {1}, value.getBytes(UTF_8), Mutations.NEVER_EXPIRES);
        return new WriteOperation.Commit(0, OWNER, 1, sequence, 0, mutations.build());
    }

    private static String readValue(BlockingStore store, long minSequence) {
        ReadResult result = store.read(new ReadOperation.Get(0, 1, minSequence, List.of(new byte[] {1})));
        return new String(((ReadResult.Values) result).values().get(0), UTF_8);
    }

    private static ReadOperation withMinSequence(ReadOperation read, long minSequence) {
        return read instanceof ReadOperation.Scan scan
                ? new ReadOperation.Scan(
                        scan.shard(),
                        scan.tenureEpoch(),
                        minSequence,
                        scan.fromKey(),
                        scan.toKey(),
                        scan.maxRows(),
                        scan.maxBytes())
                : new ReadOperation.Get(
                        read.shard(), read.tenureEpoch(), minSequence, ((ReadOperation.Get) read).keys());
    }

    private static Member createMember(String name) {
        return new Member(name, 1, "127.0.0.1:1", "127.0.0.1:2", false);
    }
}
