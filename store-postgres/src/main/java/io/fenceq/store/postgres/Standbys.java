package io.fenceq.store.postgres;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;

/** Reads which standbys the primary has, and for which of them its commits wait. */
final class Standbys {
    /**
     * A standby has no database, unlike a subscriber, and replays WAL, unlike a backup or an archiver. Without
     * pg_read_all_stats, the state of every receiver is null, and only its name suggests that it is no standby. The former
     * connection of a receiver can outlast its replacement's start, and is omitted.
     */
    private static final String RECEIVERS = """
            SELECT r.state IS NULL AS is_hidden, r.sync_state IN ('sync', 'quorum') AS is_awaited, r.sync_state = 'async' AS is_unlisted,
              a.datid IS NULL AND CASE WHEN r.state IS NOT NULL THEN r.replay_lsn IS NOT NULL ELSE r.application_name
                NOT IN ('pg_basebackup', 'pg_receivewal', 'barman_receive_wal', 'barman_streaming_backup') END AS is_standby
            FROM pg_stat_replication r JOIN pg_stat_activity a USING (pid)
            WHERE NOT EXISTS (SELECT FROM pg_stat_replication later
              WHERE later.application_name = r.application_name AND later.backend_start > greatest(r.backend_start, r.reply_time)
                AND later.replay_lsn IS NOT NULL AND r.reply_time IS NOT NULL)""";

    /** The number of receivers that must store a commit. */
    private static final String QUORUM_SIZE = """
            CASE WHEN current_setting('synchronous_standby_names') = '' THEN 0
            ELSE coalesce(substring(current_setting('synchronous_standby_names') FROM '^[^(]*\\m(\\d+)\\s*\\(')::int, 1) END""";

    /** No member of a quorum has every commit if more receivers are awaited than required. */
    private static final String READ_STATE = """
            SELECT count(*) FILTER (WHERE is_standby) AS standby_count,
              count(*) FILTER (WHERE is_standby AND is_hidden) AS hidden_standby_count,
              count(*) FILTER (WHERE is_standby AND is_unlisted) AS unlisted_standby_count,
              CASE WHEN count(*) FILTER (WHERE is_awaited) > %1$s THEN 0
                ELSE count(*) FILTER (WHERE is_standby AND is_awaited) END AS synchronous_standby_count,
              count(*) FILTER (WHERE is_awaited AND NOT is_standby) >= %1$s AS commits_without_standby,
              count(*) FILTER (WHERE is_awaited OR is_hidden) >= %1$s AS has_quorum
            FROM (%2$s) receivers""".formatted(QUORUM_SIZE, RECEIVERS);

    /**
     * The number of standbys only rises. One that has disconnected can return, and would replay a lower number while it catches
     * up, as if it were one of the synchronous ones. The number of synchronous ones does not fall while no commit can be
     * confirmed and all connected standbys are in synchronous_standby_names, because none of them then loses its status.
     */
    private static final String RECORD_STATE = """
            WITH state AS (%s), next AS (
              SELECT s.standby_count, CASE WHEN s.has_quorum OR s.unlisted_standby_count > 0 THEN s.synchronous_standby_count
                ELSE greatest(t.synchronous_standby_count, s.synchronous_standby_count) END AS synchronous_standby_count
              FROM state s, fenceq.timeline t
            ), updated AS (
              UPDATE fenceq.timeline t
              SET standby_count = greatest(t.standby_count, s.standby_count), synchronous_standby_count = s.synchronous_standby_count
              FROM next s
              WHERE (t.standby_count >= s.standby_count AND t.synchronous_standby_count = s.synchronous_standby_count) IS NOT TRUE
            )
            SELECT has_quorum, s.standby_count > 0 AND commits_without_standby,
              has_quorum AND s.synchronous_standby_count > 0 AND t.standby_count > s.synchronous_standby_count
            FROM state s, fenceq.timeline t""".formatted(READ_STATE);

    /**
     * @param hasQuorum the result of {@link Standbys#hasQuorum}
     * @param hasUnprovableStandby whether a synchronous standby would be refused, because it cannot be told from another one
     */
    record State(boolean hasQuorum, boolean hasOnlyAsynchronousStandbys, boolean hasUnprovableStandby) {}

    private Standbys() {}

    /**
     * Refuses a role that cannot see the state of a standby, and commits that wait for no standby unless {@code url} accepts
     * those. While the latter depends on a receiver that is not connected, throws an exception that is no refusal.
     */
    static void checkConfiguration(Connection connection, DatabaseUrl url) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet state = statement.executeQuery(READ_STATE)) {
            state.next();
            if (state.getInt("hidden_standby_count") > 0) {
                throw Schema.createRefusal(
                        "the server has standbys, and the role cannot see whether they are synchronous; run GRANT pg_read_all_stats TO "
                                + statement.enquoteIdentifier(
                                        connection.getMetaData().getUserName(), false));
            }
            if (state.getInt("standby_count") == 0 || url.acceptsAsynchronousStandbys()) return;
            if (!state.getBoolean("has_quorum"))
                throw new SQLException(
                        "commits wait for a receiver of synchronous_standby_names that is not connected");
            if (state.getBoolean("commits_without_standby")) {
                throw Schema.createRefusal(
                        "the server has only asynchronous standbys, whose promotion loses confirmed writes; name a standby in synchronous_standby_names, or accept that risk with the URL parameter "
                                + DatabaseUrl.ACCEPT_ASYNCHRONOUS_STANDBYS + "=true");
            }
        }
    }

    /** Returns false if commits wait for a synchronous standby that is not connected. */
    static boolean hasQuorum(Session session) throws SQLException {
        return session.queryRow(READ_STATE, row -> row.getBoolean("has_quorum"));
    }

    static boolean hasQuorum(Connection connection) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            return Schema.queryLong(statement, "SELECT has_quorum::int FROM (" + READ_STATE + ") state") != 0;
        }
    }

    /** Stores the numbers of standbys in {@code fenceq.timeline}, which each of them replicates. */
    static State recordState(Session session) throws SQLException {
        return session.queryRow(
                RECORD_STATE, row -> new State(row.getBoolean(1), row.getBoolean(2), row.getBoolean(3)));
    }
}
