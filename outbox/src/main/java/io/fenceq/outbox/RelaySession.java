package io.fenceq.outbox;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.fenceq.protocol.v1.EnqueueTaskRequest;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.sql.DataSource;

/** The statements of a relay, on one connection. One thread uses it. */
final class RelaySession implements AutoCloseable {
    static final int PAGE_ROWS = 1_000;

    /** Keeps a statement on a slow link from looking stalled. */
    private static final int MAX_READ_BYTES = 1 << 20;

    /** A relay or server that is silent for this long has failed. */
    private static final int TIMEOUT_MILLIS = 30_000;

    /**
     * The table's size changes far faster than its statistics, so the planner is restricted to indexes. A lost commit only
     * repeats enqueues. The timeouts release the lock of a paused or disconnected relay.
     */
    private static final String SETTINGS = """
            SET enable_seqscan = off; SET enable_bitmapscan = off; SET enable_sort = off; SET jit = off;
            SET default_transaction_isolation = 'read committed'; SET synchronous_commit = off; SET client_min_messages = warning;
            SET idle_session_timeout = %1$s; SET idle_in_transaction_session_timeout = %1$s; SET tcp_user_timeout = %1$s""".formatted(TIMEOUT_MILLIS);

    /** No timeout of the server applies to a relay that stalls within a statement while its connection stays intact. */
    private static final String TERMINATE_STALLED_RELAY = """
            SELECT pg_terminate_backend(pid) FROM pg_stat_activity a
            WHERE (datname, usename) = (current_database(), current_user) AND state = 'active'
              AND wait_event IN ('ClientRead', 'ClientWrite') AND state_change < now() - %s * interval '1 ms'
              AND EXISTS (SELECT FROM pg_locks l WHERE l.pid = a.pid AND l.locktype = 'advisory' AND l.granted
                AND (l.classid::int, l.objid::int) = (%s))""".formatted(TIMEOUT_MILLIS, Outbox.RELAY_LOCK);

    /** There is no watermark of IDs, which would skip a row whose transaction commits after one with a higher ID. */
    private static final String READ_PAGE = """
            SELECT id, relay_key, octet_length(payload) + octet_length(options), failure_count > 0,
              retry_at > statement_timestamp(), last_error LIKE '%%OUTCOME_UNKNOWN:%%', queue,
              failure_count = 0 AND (SELECT current_setting('synchronous_standby_names') <> '')
            FROM fenceq_outbox WHERE relay_key > ? ORDER BY relay_key, id LIMIT %s""".formatted(PAGE_ROWS);

    private static final String READ_REQUESTS =
            "SELECT id, xmin::text, queue, ordering_key, task_key, payload, options FROM fenceq_outbox WHERE id = ANY (?)";

    /**
     * A row counts as confirmed only while it is the version and the task that was sent. A row that an operator has locked is skipped, here and
     * for a failure, and so is sent again.
     */
    private static final String RECORD_CONFIRMATIONS = """
            WITH relayed AS (
              DELETE FROM fenceq_outbox WHERE ctid = ANY (ARRAY(
                SELECT o.ctid FROM unnest(?::bigint[], ?::text[], ?::text[], ?::text[], ?::text[])
                  sent(id, version, queue, ordering_key, task_key),
                  LATERAL (SELECT ctid FROM fenceq_outbox WHERE id = sent.id AND xmin::text = sent.version
                    AND (queue, ordering_key, task_key) IS NOT DISTINCT FROM (sent.queue, sent.ordering_key, sent.task_key)
                    FOR UPDATE SKIP LOCKED) o))
              RETURNING *)
            INSERT INTO fenceq_outbox_relayed
            SELECT statement_timestamp(), id, queue, ordering_key, task_key, payload, options FROM relayed""";

    /** The delay doubles from 0.1 s to 6.4 s. No later error shows that an earlier try was not applied. */
    private static final String RECORD_FAILURES = """
            UPDATE fenceq_outbox o SET failure_count = failure_count + 1,
              last_error = f.error || CASE WHEN o.last_error LIKE '%OUTCOME_UNKNOWN%' AND f.error NOT LIKE '%OUTCOME_UNKNOWN%'
                THEN '; an earlier try ended with OUTCOME_UNKNOWN' ELSE '' END,
              retry_at = statement_timestamp() + interval '0.1 s' * (1 << least(failure_count, 6))
            FROM unnest(?::bigint[], ?::text[]) f(id, error)
            WHERE o.id = (SELECT id FROM fenceq_outbox WHERE id = f.id FOR UPDATE SKIP LOCKED)""";

    /** After a crash or a cancelled wait, a primary shows commits that its synchronous standbys lack. A later commit waits for them. */
    private static final String AWAIT_STANDBYS = """
            BEGIN; SET LOCAL synchronous_commit TO DEFAULT; UPDATE fenceq_outbox_state SET version = version; COMMIT""";

    private static final String HAS_CLOSING_RELAY = """
            SELECT EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND mode = 'ShareLock' AND (classid::int, objid::int) = (%s)
              AND database = (SELECT oid FROM pg_database WHERE datname = current_database()))""".formatted(Outbox.CLOSING_LOCK);

    /** The next transaction of a deleted key creates its row again. */
    private static final String DELETE_EXPIRED_ROWS = """
            WITH expired AS (
              DELETE FROM fenceq_outbox_relayed WHERE ctid = ANY (ARRAY(
                SELECT ctid FROM fenceq_outbox_relayed WHERE relayed_at < now() - ? * interval '1 ms' ORDER BY relayed_at LIMIT ?))
              RETURNING relayed_at, ordering_key
            ), deleted_keys AS (
              DELETE FROM fenceq_outbox_keys WHERE ctid = ANY (ARRAY(
                SELECT ctid FROM fenceq_outbox_keys WHERE ordering_key = ANY (ARRAY(SELECT ordering_key COLLATE "C" FROM expired))
                FOR UPDATE SKIP LOCKED))
            ), advanced AS (
              UPDATE fenceq_outbox_state SET expired_through = latest FROM (SELECT max(relayed_at) AS latest FROM expired) e
              WHERE expired_through < latest
            )
            SELECT count(*) FROM expired""";

    /**
     * A row without its content.
     *
     * @param isInDoubt whether its latest try had an unknown outcome
     * @param awaitsStandby whether {@link #awaitStandbys} must precede its try
     */
    record Row(
            long id,
            String relayKey,
            int byteCount,
            boolean hasFailed,
            boolean isDelayed,
            boolean isInDoubt,
            String queue,
            boolean awaitsStandby) {
        /** An operator may assume that such a row is not enqueued, and correct or delete it. */
        boolean wasRefused() {
            return hasFailed && !isInDoubt;
        }
    }

    /** {@code version} changes with each update of the row. */
    record Content(long rowId, String version, EnqueueTaskRequest request) {}

    private final Connection connection;

    /** Throws if the outbox's tables are missing or of an unknown version. */
    RelaySession(DataSource dataSource) throws SQLException {
        connection = dataSource.getConnection();
        try (Statement statement = connection.createStatement()) {
            connection.setAutoCommit(true);
            connection.setNetworkTimeout(Runnable::run, TIMEOUT_MILLIS);
            statement.execute(SETTINGS);
            Outbox.checkSchema(connection);
        } catch (SQLException | RuntimeException e) {
            close();
            throw e;
        }
    }

    /** Returns whether this is now the only active relay. It stays so until {@link #unlock} or its close. */
    boolean tryLock() throws SQLException {
        try (Statement statement = connection.createStatement()) {
            try (ResultSet result = statement.executeQuery(
                    "SELECT pg_try_advisory_lock(" + Outbox.RELAY_LOCK
                            + "), has_function_privilege('pg_terminate_backend(int, bigint)', 'EXECUTE'), pg_is_in_recovery()")) {
                result.next();
                // The locks of a standby exclude no session of its primary, and its rows can be outdated.
                if (result.getBoolean(3))
                    throw new SQLException("the database is a standby; a relay needs the primary");
                if (result.getBoolean(1) || !result.getBoolean(2)) return result.getBoolean(1);
            }
            statement.execute(TERMINATE_STALLED_RELAY);
            return false;
        }
    }

    /** Lets another relay become active. Replays stay excluded until this session closes. */
    void unlock() throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute("SELECT pg_advisory_lock_shared(" + Outbox.CLOSING_LOCK + ")");
            statement.execute("SELECT pg_advisory_unlock(" + Outbox.RELAY_LOCK + ")");
        }
    }

    /** Returns whether this or another relay has called {@link #unlock}, so that two relays can have one row in flight. */
    boolean hasClosingRelay() throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery(HAS_CLOSING_RELAY)) {
            result.next();
            return result.getBoolean(1);
        }
    }

    /** Returns once the synchronous standbys have all rows that were read before. No row may be locked. */
    void awaitStandbys() throws SQLException {
        checkState(!hasLockedRows(), "the commit would unlock rows");
        try (Statement statement = connection.createStatement()) {
            statement.execute(AWAIT_STANDBYS);
            if (statement.getWarnings() != null)
                throw new SQLException("the wait for a synchronous standby has ended early", statement.getWarnings());
        }
    }

    /** Returns the oldest rows of the keys after {@code relayKey}, ordered by key and ID. */
    List<Row> readPage(String relayKey) throws SQLException {
        List<Row> rows = new ArrayList<>();
        try (PreparedStatement query = connection.prepareStatement(READ_PAGE)) {
            query.setString(1, relayKey);
            try (ResultSet row = query.executeQuery()) {
                while (row.next()) {
                    rows.add(new Row(
                            row.getLong(1),
                            row.getString(2),
                            row.getInt(3),
                            row.getBoolean(4),
                            row.getBoolean(5),
                            row.getBoolean(6),
                            row.getString(7),
                            row.getBoolean(8)));
                }
            }
        }
        return rows;
    }

    /** Returns the contents by row ID, without those of rows that have been deleted. */
    Map<Long, Content> readContents(List<Row> rows) throws SQLException {
        return queryContents(READ_REQUESTS, rows);
    }

    /** Like {@link #readContents}, but omits locked rows, and locks the others until {@link #unlockRows}. */
    Map<Long, Content> lockContents(List<Row> rows) throws SQLException {
        if (rows.isEmpty()) return Map.of();
        connection.setAutoCommit(false);
        return queryContents(READ_REQUESTS + " FOR UPDATE SKIP LOCKED", rows);
    }

    boolean hasLockedRows() throws SQLException {
        return !connection.getAutoCommit();
    }

    /** Commits the statements since the first call of {@link #lockContents}. */
    void unlockRows() throws SQLException {
        connection.setAutoCommit(true);
    }

    private Map<Long, Content> queryContents(String sql, List<Row> rows) throws SQLException {
        Map<Long, Content> contentsById = new HashMap<>();
        for (int start = 0, end = 0; start < rows.size(); start = end) {
            for (long byteCount = 0; end < rows.size() && byteCount < MAX_READ_BYTES; end++)
                byteCount += rows.get(end).byteCount();
            try (PreparedStatement query = connection.prepareStatement(sql)) {
                query.setObject(
                        1, rows.subList(start, end).stream().mapToLong(Row::id).toArray());
                try (ResultSet row = query.executeQuery()) {
                    while (row.next()) {
                        var content = new Content(row.getLong("id"), row.getString("xmin"), decodeRequest(row));
                        contentsById.put(content.rowId(), content);
                    }
                }
            }
        }
        return contentsById;
    }

    void recordConfirmations(List<Content> contents) throws SQLException {
        if (contents.isEmpty()) return;
        List<EnqueueTaskRequest> requests =
                contents.stream().map(Content::request).toList();
        try (PreparedStatement move = connection.prepareStatement(RECORD_CONFIRMATIONS)) {
            move.setObject(1, contents.stream().mapToLong(Content::rowId).toArray());
            move.setObject(2, contents.stream().map(Content::version).toArray(String[]::new));
            move.setObject(
                    3, requests.stream().map(EnqueueTaskRequest::getQueue).toArray(String[]::new));
            Outbox.setKeyParameters(move, 4, requests);
            move.executeUpdate();
        }
    }

    void recordFailures(Map<Long, String> errorsByRowId) throws SQLException {
        if (errorsByRowId.isEmpty()) return;
        try (PreparedStatement update = connection.prepareStatement(RECORD_FAILURES)) {
            update.setObject(1, errorsByRowId.keySet().toArray(Long[]::new));
            // PostgreSQL's text cannot hold NUL, which an error can quote from a header.
            update.setObject(
                    2,
                    errorsByRowId.values().stream()
                            .map(error -> error.replace('\0', '?'))
                            .toArray(String[]::new));
            update.executeUpdate();
        }
    }

    /** Returns the number of deleted rows. */
    int deleteExpiredRows(Duration retention, int maxRowCount) throws SQLException {
        try (PreparedStatement delete = connection.prepareStatement(DELETE_EXPIRED_ROWS)) {
            delete.setLong(1, retention.toMillis());
            delete.setInt(2, maxRowCount);
            try (ResultSet result = delete.executeQuery()) {
                result.next();
                return result.getInt(1);
            }
        }
    }

    /** Aborts the connection, so that a pool does not reuse it with this session's settings and lock. */
    @Override
    public void close() throws SQLException {
        try (connection) {
            connection.abort(Runnable::run);
        }
    }

    private static EnqueueTaskRequest decodeRequest(ResultSet row) throws SQLException {
        try {
            var request = EnqueueTaskRequest.newBuilder()
                    .mergeFrom(row.getBytes("options"))
                    .setQueue(row.getString("queue"))
                    .setTaskKey(row.getString("task_key"))
                    .setPayload(ByteString.copyFrom(row.getBytes("payload")));
            String orderingKey = row.getString("ordering_key");
            return (orderingKey == null ? request : request.setOrderingKey(orderingKey)).build();
        } catch (InvalidProtocolBufferException e) {
            throw new SQLException("the options of the row id=" + row.getLong("id") + " are malformed", e);
        }
    }
}
