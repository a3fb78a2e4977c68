package io.fenceq.outbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.io.Resources;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.fenceq.client.TaskRequest;
import io.fenceq.protocol.v1.EnqueueTaskRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Function;

/**
 * Adds tasks within a PostgreSQL transaction. An {@link OutboxRelay} enqueues a task if and only if that transaction commits, and
 * the tasks of one ordering key in the commit order of their transactions. The tables are in the connection's current schema.
 */
public final class Outbox {
    private static final int SCHEMA_VERSION = 1;
    private static final int MAX_ROWS_PER_STATEMENT = 5_000;

    /** The arguments of the advisory lock that excludes other relays and replays. */
    static final String RELAY_LOCK = "1718709858, 'fenceq_outbox'::regclass::oid::int";

    /** The arguments of the advisory lock that closing relays share until they have recorded their results. It excludes replays. */
    static final String CLOSING_LOCK = "1718709859, 'fenceq_outbox'::regclass::oid::int";

    /** The conflict clause locks an existing row without writing a new version. */
    private static final String LOCK_KEYS = """
            INSERT INTO fenceq_outbox_keys SELECT unnest(?::text[])
            ON CONFLICT (ordering_key) DO UPDATE SET ordering_key = excluded.ordering_key WHERE false""";

    private static final String INSERT_ROWS = """
            INSERT INTO fenceq_outbox (queue, ordering_key, task_key, payload, options)
            SELECT ?, * FROM unnest(?::text[], ?::text[], ?::bytea[], ?::bytea[])""";

    /** Above READ COMMITTED, the transaction's snapshot lacks tables that were created while it waited for the lock. */
    private static final String FIND_SCHEMA = """
            SELECT to_regclass(quote_ident(current_schema()) || '.fenceq_outbox_state') IS NOT NULL AS is_created,
              EXISTS (SELECT FROM pg_tables WHERE (schemaname, tablename) = (current_schema(), 'fenceq_outbox_state')) AS is_in_snapshot""";

    /** A relay takes the closing lock before it releases the other, so they must be tried in this order. */
    private static final String CHECK_REPLAY = """
            SELECT CASE WHEN pg_try_advisory_xact_lock(%s) THEN pg_try_advisory_xact_lock(%s) ELSE false END, expired_through
            FROM fenceq_outbox_state""".formatted(RELAY_LOCK, CLOSING_LOCK);

    private static final String RESTORE_ROWS = """
            WITH restored AS (DELETE FROM fenceq_outbox_relayed WHERE relayed_at >= ? RETURNING *)
            INSERT INTO fenceq_outbox (id, queue, ordering_key, task_key, payload, options)
            SELECT id, queue, ordering_key, task_key, payload, options FROM restored""";

    private interface Transaction<T> {
        T run() throws SQLException;
    }

    private Outbox() {}

    /** Creates the tables unless they exist. Several processes may call this at once. */
    public static void createSchema(Connection connection) throws SQLException {
        var unused = runInTransaction(connection, () -> {
            try (Statement statement = connection.createStatement()) {
                statement.execute("SELECT pg_advisory_xact_lock(1718709858, 0)");
                try (ResultSet schema = statement.executeQuery(FIND_SCHEMA)) {
                    schema.next();
                    if (schema.getBoolean("is_in_snapshot")) checkSchema(connection);
                    else if (!schema.getBoolean("is_created")) statement.execute(readSchema());
                }
            }
            return true;
        });
    }

    /** See {@link #addTasks}. */
    public static void addTask(Connection transaction, String queue, TaskRequest task) throws SQLException {
        addTasks(transaction, queue, List.of(task));
    }

    /**
     * Adds {@code tasks} in list order within the caller's {@code transaction}, or in their own if that is in auto-commit mode.
     * Their ordering keys stay locked until the transaction ends. One call locks them in sorted order; two transactions that
     * make several calls with the same keys in different orders can deadlock.
     */
    public static void addTasks(Connection transaction, String queue, List<TaskRequest> tasks) throws SQLException {
        List<EnqueueTaskRequest> requests =
                tasks.stream().map(task -> task.toProto(queue)).toList();
        SortedSet<String> orderingKeys = new TreeSet<>();
        for (EnqueueTaskRequest request : requests) {
            if (request.hasOrderingKey()) orderingKeys.add(request.getOrderingKey());
        }
        var unused = runInTransaction(transaction, () -> {
            // IDs are assigned before the commit. The lock lasts until the commit, so a key's IDs are in commit order.
            for (List<String> keys : Iterables.partition(orderingKeys, MAX_ROWS_PER_STATEMENT)) {
                try (PreparedStatement lock = transaction.prepareStatement(LOCK_KEYS)) {
                    lock.setObject(1, keys.toArray(String[]::new));
                    lock.executeUpdate();
                }
            }
            for (List<EnqueueTaskRequest> rows : Lists.partition(requests, MAX_ROWS_PER_STATEMENT))
                insertRows(transaction, queue, rows);
            return true;
        });
    }

    /**
     * After a restore of fenceq, makes the next relay enqueue all tasks again that were relayed since {@code since}, by the
     * database's clock. They precede the later rows of their keys. Returns their number.
     *
     * @throws SQLException if a relay is running, or if rows of that period have expired; nothing is changed then
     */
    @CanIgnoreReturnValue
    public static long replayTasks(Connection connection, Instant since) throws SQLException {
        OffsetDateTime sinceTime = since.atOffset(ZoneOffset.UTC);
        return runInTransaction(connection, () -> {
            checkSchema(connection);
            try (Statement statement = connection.createStatement();
                    ResultSet state = statement.executeQuery(CHECK_REPLAY)) {
                state.next();
                if (!state.getBoolean(1))
                    throw new SQLException("a relay is running, and could overtake the replay; stop all relays first");
                OffsetDateTime expiredThrough = state.getObject(2, OffsetDateTime.class);
                if (!sinceTime.isAfter(expiredThrough)) {
                    throw new SQLException("cannot replay since=" + since + ", because the rows through "
                            + expiredThrough.toInstant() + " have expired");
                }
            }
            try (PreparedStatement restore = connection.prepareStatement(RESTORE_ROWS)) {
                restore.setObject(1, sinceTime);
                return restore.executeLargeUpdate();
            }
        });
    }

    static void checkSchema(Connection connection) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet state = statement.executeQuery("SELECT max(version) FROM fenceq_outbox_state")) {
            state.next();
            if (state.getInt(1) != SCHEMA_VERSION) {
                throw new SQLException("the outbox has schema version " + state.getInt(1)
                        + ", but this release supports only " + SCHEMA_VERSION);
            }
        }
    }

    /** Sets two array parameters: the ordering keys and the task keys. */
    static void setKeyParameters(PreparedStatement statement, int firstIndex, List<EnqueueTaskRequest> rows)
            throws SQLException {
        statement.setObject(
                firstIndex,
                rows.stream()
                        .map(row -> row.hasOrderingKey() ? row.getOrderingKey() : null)
                        .toArray(String[]::new));
        statement.setObject(
                firstIndex + 1,
                rows.stream().map(EnqueueTaskRequest::getTaskKey).toArray(String[]::new));
    }

    private static void insertRows(Connection transaction, String queue, List<EnqueueTaskRequest> rows)
            throws SQLException {
        try (PreparedStatement insert = transaction.prepareStatement(INSERT_ROWS)) {
            insert.setString(1, queue);
            setKeyParameters(insert, 2, rows);
            insert.setObject(4, toByteArrays(rows, row -> row.getPayload().toByteArray()));
            insert.setObject(5, toByteArrays(rows, Outbox::encodeOptions));
            insert.executeUpdate();
        }
    }

    private static byte[][] toByteArrays(List<EnqueueTaskRequest> rows, Function<EnqueueTaskRequest, byte[]> encoder) {
        return rows.stream().map(encoder).toArray(byte[][]::new);
    }

    private static byte[] encodeOptions(EnqueueTaskRequest request) {
        return request.toBuilder()
                .clearQueue()
                .clearOrderingKey()
                .clearTaskKey()
                .clearPayload()
                .build()
                .toByteArray();
    }

    /** Joins the connection's transaction, unless that is in auto-commit mode. */
    private static <T> T runInTransaction(Connection connection, Transaction<T> transaction) throws SQLException {
        if (!connection.getAutoCommit()) return transaction.run();
        connection.setAutoCommit(false);
        try {
            T result = transaction.run();
            connection.commit();
            return result;
        } finally {
            if (!connection.isClosed()) {
                connection.rollback();
                connection.setAutoCommit(true);
            }
        }
    }

    private static String readSchema() {
        try {
            return Resources.toString(Resources.getResource(Outbox.class, "schema.sql"), UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
