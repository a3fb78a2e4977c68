package io.fenceq.store.postgres;

import io.fenceq.store.StoreLayout;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import org.jspecify.annotations.Nullable;

/** One connection to a cluster's database. One thread uses it, and any thread may close it. */
final class Session implements AutoCloseable {
    /**
     * The tables change size far faster than their statistics, so the planner is restricted to nested loops over
     * indexes. These also lock shards in the order of the parameters, which is ascending. The timeouts bound how long a
     * paused or disconnected broker holds locks.
     */
    private static final String SETTINGS = """
            SET enable_seqscan = off; SET enable_bitmapscan = off; SET enable_hashjoin = off;
            SET enable_mergejoin = off; SET jit = off; SET max_parallel_workers_per_gather = 0;
            SET plan_cache_mode = force_generic_plan; SET default_transaction_isolation = 'read committed';
            SET client_min_messages = warning; SET lock_timeout = '3s'; SET idle_in_transaction_session_timeout = '2s';
            SET tcp_keepalives_idle = 5; SET tcp_keepalives_interval = 1; SET tcp_keepalives_count = 5
            """;

    interface RowHandler {
        void handleRow(ResultSet row) throws SQLException;
    }

    interface Action {
        void run() throws SQLException;
    }

    private final Connection connection;

    private Session(Connection connection) {
        this.connection = connection;
    }

    /** Connects, and refuses a database that is unsafe or does not hold the cluster of {@code layout}. */
    static Session open(DatabaseUrl url, StoreLayout layout) throws SQLException {
        Session session = new Session(url.openConnection());
        try (Statement statement = session.connection.createStatement()) {
            if (!Schema.checkDatabase(session.connection).equals(layout)) {
                throw Schema.createRefusal("the database now holds another cluster; restart this broker to join it");
            }
            statement.execute(SETTINGS);
            return session;
        } catch (SQLException | RuntimeException e) {
            session.close();
            throw e;
        }
    }

    /** For a session whose writes need not survive a crash. */
    void disableSynchronousCommit() throws SQLException {
        executeQuery("SELECT set_config('synchronous_commit', 'off', false)", row -> {});
    }

    /** Runs one statement, which commits by itself outside {@link #runInTransaction}. */
    void executeQuery(String sql, RowHandler handler, @Nullable Object... parameters) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            for (int i = 0; i < parameters.length; i++) statement.setObject(i + 1, parameters[i]);
            try (ResultSet rows = statement.executeQuery()) {
                throwOnWarning(statement.getWarnings());
                while (rows.next()) handler.handleRow(rows);
            }
        }
    }

    /** After an exception, the caller must close this session, which rolls the transaction back. */
    void runInTransaction(Action action) throws SQLException {
        connection.setAutoCommit(false);
        action.run();
        connection.commit();
        throwOnWarning(connection.getWarnings());
        connection.setAutoCommit(true);
    }

    /** A commit whose wait for a synchronous standby was cancelled succeeds with only a warning. */
    private static void throwOnWarning(@Nullable SQLWarning warning) throws SQLException {
        if (warning != null) throw warning;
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
