package io.fenceq.store.postgres;

import static com.google.common.base.Preconditions.checkState;

import io.fenceq.store.StoreLayout;
import java.net.SocketTimeoutException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLWarning;

/** One connection to a cluster's database. One thread uses it, and any thread may close it. */
final class Session implements AutoCloseable {
    /**
     * The tables change size far faster than their statistics, so the planner is restricted to nested loops over
     * indexes. These also lock shards in the order of the parameters, which is ascending. The timeouts bound how long a
     * paused or disconnected broker holds locks. The other settings override defaults of the server, database or role.
     */
    private static final String SETTINGS = """
            SET statement_timeout = 0; SET search_path = pg_catalog;
            SELECT set_config(name, '0', false) FROM unnest(ARRAY['idle_session_timeout', 'transaction_timeout']) name
              WHERE current_setting(name, true) IS NOT NULL;
            SET enable_seqscan = off; SET enable_bitmapscan = off; SET enable_hashjoin = off; SET enable_mergejoin = off;
            SET enable_indexscan = on; SET enable_tidscan = on; SET enable_nestloop = on;
            SET jit = off; SET max_parallel_workers_per_gather = 0; SET standard_conforming_strings = on;
            SET plan_cache_mode = force_generic_plan; SET default_transaction_isolation = 'read committed';
            SET client_min_messages = warning; SET lock_timeout = '3s'; SET idle_in_transaction_session_timeout = '2s';
            SET tcp_keepalives_idle = 5; SET tcp_keepalives_interval = 1; SET tcp_keepalives_count = 5;
            SET tcp_user_timeout = '10s'
            """;

    /** No server timeout applies to a session whose client stalls between the protocol messages of one statement. */
    private static final String TERMINATE_STALLED_SESSIONS = """
            SELECT pg_terminate_backend(pid) FROM pg_stat_activity a
            WHERE (datname, usename) = (current_database(), current_user) AND backend_xid IS NOT NULL
              AND state = 'active' AND wait_event IN ('ClientRead', 'ClientWrite')
              AND abs(extract(epoch FROM clock_timestamp() - query_start)) > 3
              AND EXISTS (SELECT FROM pg_locks l JOIN pg_class c ON c.oid = l.relation
                WHERE l.pid = a.pid AND c.relnamespace = 'fenceq'::regnamespace AND l.mode <> 'AccessShareLock')""";

    interface RowHandler {
        void handleRow(ResultSet row) throws SQLException;
    }

    interface RowMapper<T> {
        T mapRow(ResultSet row) throws SQLException;
    }

    interface Check {
        /** Throws if {@code session} must not be used. */
        void checkNewSession(Session session) throws SQLException;
    }

    interface Action {
        void run() throws SQLException;
    }

    private final Connection connection;
    private final Runnable onTimeout;
    private Witness.Run run = Witness.Run.UNKNOWN;
    private Action precondition = () -> {};

    private Session(DatabaseUrl url, Connection connection) throws SQLException {
        this.connection = connection;
        onTimeout = url.createTimeoutHandler(connection);
    }

    static Connection openConfiguredConnection(DatabaseUrl url) throws SQLException {
        return url.openConnection(connection -> {});
    }

    /** Connects, and refuses a database that is unsafe or does not hold the cluster of {@code layout}. */
    static Session open(DatabaseUrl url, StoreLayout layout, Check check) throws SQLException {
        List<Session> checkedSessions = new ArrayList<>();
        var unused = url.openConnection(connection -> {
            if (!Schema.checkDatabase(connection).equals(layout)) {
                throw Schema.createRefusal("the database now holds another cluster; restart this broker to join it");
            }
            Session session = new Session(url, connection);
            session.executeQuery(TERMINATE_STALLED_SESSIONS, row -> {});
            check.checkNewSession(session);
            checkedSessions.add(session);
        });
        return checkedSessions.get(0);
    }

    /** Connects without looking for lost commits, and refuses a URL with two primaries. */
    static Session openAtOnlyPrimary(DatabaseUrl url) throws SQLException {
        return new Session(url, url.openConnection(connection -> {
            Schema.checkDatabase(connection);
            checkIsOnlyPrimary(url, connection);
        }));
    }

    /** Two hosts of {@code url} can be addresses of one server, which its start time identifies. */
    static void checkIsOnlyPrimary(DatabaseUrl url, Connection primary) throws SQLException {
        long startMicros = readStartMicros(primary);
        for (DatabaseUrl hostUrl : url.splitByHost()) {
            try (Connection other = openConfiguredConnection(hostUrl)) {
                if (readStartMicros(other) == startMicros) continue;
            } catch (SQLException standbyOrUnreachable) {
                continue;
            }
            throw Schema.createRefusal(
                    "two of its servers are primaries; stop the former primary, or list only the current one");
        }
    }

    private static long readStartMicros(Connection connection) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            return Schema.queryLong(statement, "SELECT (1e6 * extract(epoch FROM pg_postmaster_start_time()))::bigint");
        }
    }

    /** Every connection starts here, so that none depends on the server's defaults. */
    static void configureConnection(Connection connection) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(SETTINGS);
        }
        // The driver would report the warnings of the connection's start as those of a commit.
        connection.clearWarnings();
    }

    /** {@code newPrecondition} precedes each further statement, and throws if this session must no longer be used. */
    void bindToRun(Witness.Run serverRun, Action newPrecondition) {
        run = serverRun;
        precondition = newPrecondition;
    }

    Witness.Run getRun() {
        return run;
    }

    /** For a session whose writes need not survive a crash. */
    void disableSynchronousCommit() throws SQLException {
        executeQuery("SELECT set_config('synchronous_commit', 'off', false)", row -> {});
    }

    /** Runs one statement, which commits by itself outside {@link #runInTransaction}. */
    void executeQuery(String sql, RowHandler handler, @Nullable Object... parameters) throws SQLException {
        precondition.run();
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            for (int i = 0; i < parameters.length; i++) statement.setObject(i + 1, parameters[i]);
            try (ResultSet rows = statement.executeQuery()) {
                throwOnWarning(statement.getWarnings());
                while (rows.next()) handler.handleRow(rows);
            }
        } catch (SQLException e) {
            reportTimeout(e);
            throw e;
        }
    }

    /** Like {@link #executeQuery}, for a statement that returns exactly one row. */
    <T> T queryRow(String sql, RowMapper<T> mapper, Object... parameters) throws SQLException {
        List<T> values = new ArrayList<>();
        executeQuery(sql, row -> values.add(mapper.mapRow(row)), parameters);
        checkState(values.size() == 1, "expected one row, got %s: %s", values.size(), sql);
        return values.get(0);
    }

    /** After an exception, the caller must close this session, which rolls the transaction back. */
    void runInTransaction(Action action) throws SQLException {
        connection.setAutoCommit(false);
        action.run();
        try {
            connection.commit();
        } catch (SQLException e) {
            reportTimeout(e);
            throw e;
        }
        throwOnWarning(connection.getWarnings());
        connection.setAutoCommit(true);
    }

    private void reportTimeout(SQLException failure) {
        if (failure.getCause() instanceof SocketTimeoutException) onTimeout.run();
    }

    /** A commit whose wait for a synchronous standby was cancelled succeeds with only a warning. That has no SQLSTATE of its own, and its text may be translated. */
    private static void throwOnWarning(@Nullable SQLWarning warning) throws SQLException {
        for (SQLWarning next = warning; next != null; next = next.getNextWarning()) {
            String sourceFile = next instanceof PSQLWarning serverWarning
                    ? serverWarning.getServerErrorMessage().getFile()
                    : null;
            if (sourceFile == null || sourceFile.endsWith("syncrep.c")) throw next;
        }
    }

    @Override
    public void close() {
        closeConnection(connection);
    }

    /** Closes the socket without waiting for the server, which fails a statement in progress. */
    static void closeConnection(Connection connection) {
        try {
            connection.abort(Runnable::run);
        } catch (SQLException e) {
            throw new IllegalStateException("abort fails only without an executor", e);
        }
    }
}
