package io.fenceq.store.postgres;

import io.fenceq.store.Member;
import io.fenceq.store.MembershipView;
import io.fenceq.store.MutationReader;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import io.fenceq.store.Store;
import io.fenceq.store.StoreLayout;
import io.fenceq.store.TimeoutInjector;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import io.fenceq.store.WriteTimeouts;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The store on a PostgreSQL database. A commit appends to a log table, and checkpoints apply the log's net effect to the
 * row tables (journal/postgres-store.md). JDBC blocks, so each connection has its own thread.
 */
public final class PostgresStore implements Store {
    private static final int READER_COUNT = 2;
    private static final int CHECKPOINTER_COUNT = 2;
    private static final int MAX_WRITES_PER_TRANSACTION = 8;
    /** A broker that lacks a connection or its state directory for this long sends no heartbeat, and so loses its shards. */
    private static final long RECONNECT_TIMEOUT_NANOS = 1_500_000_000;
    /** An idle member commits at this interval, so that it detects the loss of other members' commits too. */
    private static final long IDLE_COMMIT_INTERVAL_NANOS = 250_000_000;
    /**
     * The SQLSTATE prefixes of failures that need an operator: a rejected connection, an unsupported feature, an invalid
     * parameter, failed authentication, a missing database, a missing privilege or table, and fenceq's own refusals.
     */
    private static final List<String> PERMANENT_STATES = List.of("08004", "0A", "22", "28", "3D", "42", "FQ");

    private static final Logger LOG = LoggerFactory.getLogger(PostgresStore.class);

    private final StoreLayout layout;
    private final RequestQueue<WriteOperation, WriteResult> writes;
    private final RequestQueue<ReadOperation, ReadResult> reads;
    private final MembershipPoller membership;
    private final TimeoutInjector timeoutInjector;
    private final @Nullable WitnessFiles witnessFiles;
    private final List<SessionThread> threads = new ArrayList<>();
    private long lastWriteNanos = System.nanoTime();

    /**
     * Connects in the background, and creates or migrates the schema. It retries while the server is unreachable, until
     * the result is cancelled. The result fails with an {@link IOException} if the server or fenceq refuses the other.
     *
     * @param shardCount applies only if the database holds no cluster yet
     * @param stateDirectory keeps the evidence of confirmed commits beyond the end of this process, unless null
     */
    public static CompletableFuture<Store> connect(
            ScheduledExecutorService storeThread,
            DatabaseUrl url,
            int shardCount,
            WriteTimeouts timeouts,
            @Nullable Path stateDirectory) {
        return connect(storeThread, url, timeouts, connection -> {
            Standbys.checkConfiguration(connection, url);
            Schema.migrate(connection, shardCount);
            return createCheckedDatabase(connection, stateDirectory);
        });
    }

    /** Connects without a state directory. */
    public static CompletableFuture<Store> connect(
            ScheduledExecutorService storeThread, DatabaseUrl url, int shardCount, WriteTimeouts timeouts) {
        return connect(storeThread, url, shardCount, timeouts, null);
    }

    /** Like {@link #connect}, but refuses a database that would need a migration, and leaves it unchanged. */
    public static CompletableFuture<Store> connectForRestore(
            ScheduledExecutorService storeThread, DatabaseUrl url, int shardCount) {
        return connect(storeThread, url, WriteTimeouts.NONE, connection -> {
            Schema.createIfAbsent(connection, shardCount);
            return createCheckedDatabase(connection, null);
        });
    }

    /** Like {@link #connectForRestore}, but also refuses a database that holds no cluster. */
    public static CompletableFuture<Store> connectToExistingCluster(
            ScheduledExecutorService storeThread, DatabaseUrl url) {
        return connect(storeThread, url, WriteTimeouts.NONE, connection -> {
            Schema.checkDatabase(connection);
            return createCheckedDatabase(connection, null);
        });
    }

    /** The client writes although brokers refuse the database. It cannot be a member. */
    static CompletableFuture<Store> connectForRecovery(ScheduledExecutorService storeThread, DatabaseUrl url) {
        return connect(
                storeThread,
                url,
                WriteTimeouts.NONE,
                connection -> new Database(
                        Schema.checkDatabase(connection),
                        LossRecord::enableRecoveryWrites,
                        new Witness(null),
                        null,
                        /* hasMembership= */ false));
    }

    private record Database(
            StoreLayout layout,
            Session.Check sessionCheck,
            Witness witness,
            @Nullable WitnessFiles witnessFiles,
            boolean hasMembership) {}

    private interface DatabaseInitializer {
        Database initializeDatabase(Connection connection) throws SQLException;
    }

    private static CompletableFuture<Store> connect(
            ScheduledExecutorService storeThread,
            DatabaseUrl url,
            WriteTimeouts timeouts,
            DatabaseInitializer initializer) {
        CompletableFuture<Store> result = new CompletableFuture<>();
        Thread connector = new Thread(
                () -> {
                    try {
                        Store store = new PostgresStore(storeThread, url, waitForDatabase(url, initializer), timeouts);
                        if (!result.complete(store)) store.close();
                    } catch (IOException | InterruptedException | RuntimeException e) {
                        result.completeExceptionally(e);
                    }
                },
                "fenceq-postgres-connector");
        connector.setDaemon(true);
        connector.start();
        var unused = result.whenComplete((store, failure) -> connector.interrupt());
        return result;
    }

    private static Database waitForDatabase(DatabaseUrl url, DatabaseInitializer initializer)
            throws IOException, InterruptedException {
        String loggedFailure = null;
        Database database = null;
        int untriedHostCount = url.splitByHost().size();
        while (true) {
            try {
                if (database == null) {
                    try (Connection connection = Session.openConfiguredConnection(url)) {
                        database = initializer.initializeDatabase(connection);
                    }
                }
                // A refusal of the later sessions would not stop the broker.
                Session.open(url, database.layout(), database.sessionCheck()).close();
                return database;
            } catch (SQLException e) {
                String state = String.valueOf(e.getSQLState());
                // The refused server may be a former primary.
                boolean triesNextHost = Schema.isRefusal(e) && --untriedHostCount > 0;
                if (!triesNextHost && PERMANENT_STATES.stream().anyMatch(state::startsWith))
                    throw describeFailure(url, e);
                if (!Objects.equals(loggedFailure, e.getMessage())) LOG.warn("Waiting for {}: {}", url, e.getMessage());
                loggedFailure = e.getMessage();
            }
            Thread.sleep(SessionThread.RECONNECT_INTERVAL_MILLIS);
        }
    }

    private static Database createCheckedDatabase(Connection connection, @Nullable Path stateDirectory)
            throws SQLException {
        StoreLayout layout = Schema.checkDatabase(connection);
        WitnessFiles files = stateDirectory == null ? null : new WitnessFiles(stateDirectory, layout.clusterId());
        var detector = new DataLossDetector(files);
        return new Database(layout, detector, detector.getWitness(), files, /* hasMembership= */ true);
    }

    static IOException describeFailure(DatabaseUrl url, SQLException failure) {
        return new IOException("cannot use " + url + ": " + failure.getMessage(), failure);
    }

    private PostgresStore(
            ScheduledExecutorService storeThread, DatabaseUrl url, Database database, WriteTimeouts timeouts) {
        layout = database.layout();
        witnessFiles = database.witnessFiles();
        Session.Check sessionCheck = database.sessionCheck();
        writes = new RequestQueue<>(storeThread, WriteResult.UNKNOWN);
        reads = new RequestQueue<>(storeThread, ReadResult.UNAVAILABLE);
        membership = new MembershipPoller(storeThread);
        timeoutInjector = new TimeoutInjector(timeouts, storeThread);
        if (timeouts.rate() > 0) LOG.warn("Fault injection is on: {}", timeouts);
        CommitTails tails = new CommitTails(layout.getShardCount());
        CommitWriter writer = new CommitWriter(tails, database.witness());
        // One writer, so that requests are applied and answered in order.
        threads.add(new SessionThread(
                "writer",
                url,
                layout,
                sessionCheck,
                session -> writes.serveRequests(
                        MAX_WRITES_PER_TRANSACTION, operations -> writer.writeOperations(session, operations))));
        for (int i = 0; i < READER_COUNT; i++) {
            threads.add(new SessionThread(
                    "reader-" + i,
                    url,
                    layout,
                    sessionCheck,
                    session -> reads.serveRequests(1, new RowReader(session, tails)::readOperations)));
        }
        for (int i = 0; i < CHECKPOINTER_COUNT; i++) {
            int threadIndex = i;
            threads.add(new SessionThread(
                    "checkpointer-" + i,
                    url,
                    layout,
                    sessionCheck,
                    session -> new Checkpointer(session, tails).runPeriodically(threadIndex, CHECKPOINTER_COUNT)));
        }
        if (!database.hasMembership()) return;
        List<SessionThread> dataThreads = List.copyOf(threads);
        BooleanSupplier canServe =
                () -> dataThreads.stream().allMatch(thread -> thread.wasConnectedWithin(RECONNECT_TIMEOUT_NANOS))
                        && (witnessFiles == null || !witnessFiles.isStalledFor(RECONNECT_TIMEOUT_NANOS));
        threads.add(new SessionThread(
                "membership", url, layout, sessionCheck, session -> membership.pollRepeatedly(session, canServe)));
    }

    @Override
    public StoreLayout getLayout() {
        return layout;
    }

    /** Throws {@link IllegalArgumentException} for malformed mutations, which no checkpoint could apply */
    @Override
    public void write(int group, List<WriteOperation> operations, Consumer<List<WriteResult>> callback) {
        int byteCount = 0;
        for (WriteOperation operation : operations) {
            Objects.checkIndex(operation.shard(), layout.getShardCount());
            if (operation instanceof WriteOperation.Commit commit) byteCount += validateMutations(commit);
        }
        lastWriteNanos = System.nanoTime();
        if (timeoutInjector.drawTimeout()) {
            timeoutInjector.injectTimeout(
                    byteCount,
                    () -> writes.submitRequest(operations, results -> {}),
                    () -> callback.accept(Collections.nCopies(operations.size(), WriteResult.UNKNOWN)));
        } else {
            writes.submitRequest(operations, callback);
        }
    }

    /** Returns their size. */
    private static int validateMutations(WriteOperation.Commit commit) {
        byte[] encoded = commit.mutations().getEncoded();
        MutationReader reader = new MutationReader(encoded, 0, encoded.length);
        while (reader.readNext()) {
            // Reading validates.
        }
        return encoded.length;
    }

    @Override
    public void read(int group, List<ReadOperation> operations, Consumer<List<ReadResult>> callback) {
        for (ReadOperation operation : operations) Objects.checkIndex(operation.shard(), layout.getShardCount());
        reads.submitRequest(operations, callback);
    }

    /** PostgreSQL does not report its free disk space. */
    @Override
    public boolean isSpaceLow(int group) {
        return false;
    }

    @Override
    public boolean isWritable() {
        return membership.hasStandbyQuorum();
    }

    @Override
    public long getWallMillis(int group) {
        return membership.getServerWallMillis();
    }

    @Override
    public void sendHeartbeat(Member member, Consumer<MembershipView> callback) {
        membership.submitHeartbeat(member, callback);
        if (System.nanoTime() - lastWriteNanos < IDLE_COMMIT_INTERVAL_NANOS) return;
        lastWriteNanos = System.nanoTime();
        writes.submitRequest(List.of(), results -> {});
    }

    @Override
    public void setViewListener(Consumer<MembershipView> listener) {
        membership.setListener(listener);
    }

    @Override
    public void close() {
        writes.close();
        reads.close();
        membership.close();
        threads.forEach(SessionThread::close);
        if (witnessFiles != null) witnessFiles.close();
    }
}
