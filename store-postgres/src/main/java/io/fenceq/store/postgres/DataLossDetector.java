package io.fenceq.store.postgres;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a database that has lost confirmed writes, or may have. Thread safe.
 *
 * <p>The one row of {@code fenceq.timeline} records where brokers last used the database, and which standbys were
 * synchronous. Every copy carries that row, so it can be judged without any broker's memory. Each new session also looks for
 * the last commit of its own {@link Witness} and those in the {@link WitnessFiles}, and after a {@link ServerStart} waits until the other
 * clients have done so. A verdict is stored in {@code loss_reason}. See journal/undetected-database-loss.md.
 */
final class DataLossDetector implements AutoCloseable {
    /** A condition of every write. */
    static final String HAS_NO_LOSS = "(SELECT loss_reason IS NULL FROM fenceq.timeline)";

    /** Excludes backups, and subscribers, which connect to a database. Without pg_read_all_stats, only application_name and pid are visible. */
    private static final String STANDBYS = """
            pg_stat_replication WHERE state IS DISTINCT FROM 'backup'
              AND application_name NOT IN ('pg_basebackup', 'pg_receivewal', 'barman_receive_wal', 'barman_streaming_backup')
              AND pid IN (SELECT pid FROM pg_stat_activity WHERE datid IS NULL)""";

    /** pg_upgrade changes system_id and keeps table_oids. A dump or a subscription changes table_oids. */
    private static final String CURRENT_IDENTITY = """
            SELECT system_identifier AS system_id, left(pg_walfile_name(pg_current_wal_insert_lsn()), 8) AS timeline_id,
              (SELECT oid FROM pg_database WHERE datname = current_database()) AS database_oid,
              ARRAY['fenceq.cluster'::regclass::oid, 'fenceq.leases'::regclass::oid] AS table_oids
            FROM pg_control_system()""";

    /** synchronous_names is null while no synchronous standby is connected, or without pg_read_all_stats. */
    private static final String CURRENT_REPLICATION = """
            SELECT current_setting('synchronous_standby_names') <> '' AS is_synchronous,
              array_agg(DISTINCT application_name) AS synchronous_names
            FROM pg_stat_replication WHERE sync_state IN ('sync', 'quorum')""";

    /** The application_name with which this server was a standby. No row without primary_conninfo or pg_read_all_settings. */
    private static final String OWN_STANDBY_NAME = """
            SELECT coalesce(substring(setting FROM '\\mapplication_name *= *''([^'']+)'),
              substring(setting FROM '\\mapplication_name *= *([^ &]+)'),
              nullif(current_setting('cluster_name'), ''), 'walreceiver')::name::text
            FROM pg_settings WHERE name = 'primary_conninfo' AND setting <> ''""";

    /** Whether the recovery ended as an archive does: at the end of a WAL segment, less a cut record of up to 4 pages. */
    private static final String IS_AT_END_OF_SEGMENT = """
            SELECT mod(pg_last_wal_replay_lsn() - '0/0'::pg_lsn, bytes_per_wal_segment)
              NOT BETWEEN 1 AND bytes_per_wal_segment - 4 * database_block_size
            FROM pg_control_init()""";

    /** Also requires that nothing came from a live primary. A failed attempt to stream sets the receive LSN to a segment's start. */
    private static final String HAS_REPLAYED_ONLY_WHOLE_SEGMENTS = """
            SELECT mod(pg_last_wal_receive_lsn() - '0/0'::pg_lsn, bytes_per_wal_segment) = 0 AND (%s)
              AND (pg_last_xact_replay_timestamp() > pg_postmaster_start_time()) IS NOT TRUE
            FROM pg_control_init()""".formatted(IS_AT_END_OF_SEGMENT);

    /** A promoted server may have no standby yet. Any later synchronous commit replicates this one too. */
    static final String COMMIT_LOCALLY = " RETURNING set_config('synchronous_commit', 'local', true)";

    private static final String UPDATE_IDENTITY =
            """
            UPDATE fenceq.timeline t
            SET (system_id, timeline_id, database_oid, table_oids) = (c.system_id, c.timeline_id, c.database_oid, c.table_oids),
              loss_reason = CASE
                WHEN t.table_oids <> c.table_oids OR (t.system_id = c.system_id AND t.database_oid <> c.database_oid)
                  THEN 'it is a copy of another database'
                WHEN t.system_id <> c.system_id THEN t.loss_reason
                WHEN EXISTS (SELECT FROM pg_settings WHERE name ~ '^recovery_target(|_lsn|_name|_time|_xid)$' AND setting <> '')
                  THEN 'it was recovered to a point in time'
                WHEN standby_name <> ALL (t.synchronous_names) THEN 'a standby that was not synchronous has been promoted'
                WHEN current_setting('restore_command') <> '' AND pg_last_wal_receive_lsn() IS NULL
                  AND (pg_last_wal_replay_lsn() IS NOT NULL
                    OR EXISTS (SELECT FROM pg_settings WHERE name = 'primary_conninfo' AND setting = ''))
                  THEN 'it was recovered from an archive'
                WHEN current_setting('restore_command') <> '' AND (%s)
                  THEN 'it was recovered from an archive in standby mode'
                WHEN NOT t.is_synchronous THEN 'a standby that was not synchronous has been promoted'
                ELSE t.loss_reason
              END
            FROM (%s) c, (SELECT (%s) AS standby_name) s
            WHERE t.loss_reason IS NULL AND (t.system_id, t.timeline_id, t.database_oid, t.table_oids)
              <> (c.system_id, c.timeline_id, c.database_oid, c.table_oids)""".formatted(HAS_REPLAYED_ONLY_WHOLE_SEGMENTS, CURRENT_IDENTITY, OWN_STANDBY_NAME) + COMMIT_LOCALLY;

    private static final String RECORD_LOSS =
            "UPDATE fenceq.timeline SET loss_reason = ? WHERE loss_reason IS NULL" + COMMIT_LOCALLY;

    private static final String READ_LOSS_REASON =
            "SELECT loss_reason FROM fenceq.timeline WHERE loss_reason IS NOT NULL";

    /** Nothing is confirmed while the synchronous standbys are disconnected, so their names stay. */
    private static final String UPDATE_REPLICATION = """
            WITH updated AS (
              UPDATE fenceq.timeline t
              SET is_synchronous = c.is_synchronous, synchronous_names = coalesce(c.synchronous_names, t.synchronous_names)
              FROM (%s) c
              WHERE t.is_synchronous <> c.is_synchronous
                OR t.synchronous_names IS DISTINCT FROM coalesce(c.synchronous_names, t.synchronous_names)
            ) %s""".formatted(CURRENT_REPLICATION, READ_LOSS_REASON);

    /** After this time, a witness is assumed to have failed together with the server. */
    private static final Duration WITNESS_TIMEOUT = Duration.ofSeconds(5);

    private final Witness witness;
    private final @Nullable WitnessFiles files;
    private final Map<OffsetDateTime, Long> firstSeenNanosByStartTime = new ConcurrentHashMap<>();
    private volatile boolean hasAcceptedSession;

    DataLossDetector(@Nullable WitnessFiles files) {
        this.files = files;
        witness = new Witness(files == null ? commit -> {} : files::saveCommit);
    }

    /** The table is no migration, because brokers of 0.4.0 would refuse a newer schema during a rolling upgrade. */
    static void createTable(Statement statement) throws SQLException {
        statement.execute("CREATE TABLE fenceq.timeline AS SELECT *, NULL::text AS loss_reason FROM (%s) i, (%s) r"
                .formatted(CURRENT_IDENTITY, CURRENT_REPLICATION));
        statement.execute("ALTER TABLE fenceq.timeline REPLICA IDENTITY FULL");
    }

    /** Throws if the server has physical standbys, and waits for none of them. */
    static void checkStandbysAreSynchronous(Connection connection) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            if (Schema.queryLong(
                            statement,
                            "SELECT count(*) FROM " + STANDBYS
                                    + " AND current_setting('synchronous_standby_names') = ''")
                    > 0) {
                throw Schema.createRefusal(
                        "the server has only asynchronous standbys, whose promotion loses confirmed writes; set synchronous_standby_names, or accept that risk with the URL parameter "
                                + DatabaseUrl.ACCEPT_ASYNCHRONOUS_STANDBYS + "=true");
            }
        }
    }

    Witness getWitness() {
        return witness;
    }

    /** A server cannot lose a commit without closing its sessions, so only a new session needs this check. */
    void checkNewSession(Session session) throws SQLException {
        session.executeQuery(UPDATE_IDENTITY, row -> {});
        if (!hasAcceptedSession) Outages.recordIdlePeriod(session);
        List<Witness.Commit> commits = new ArrayList<>(List.of(witness.getLastCommit()));
        if (files != null) commits.addAll(files.readCommits(true));
        List<Witness.Commit> otherCommits = files == null ? List.of() : files.readCommits(false);
        // A client that has a row here has written to this database, whatever its URL was.
        List<Witness.Commit> unknownCommits =
                Outages.findCommitsOfConcurrentCopies(session, Witness.findCommitsWithoutRow(session, otherCommits));
        commits.addAll(otherCommits);
        commits.removeAll(unknownCommits);
        List<Witness.Commit> missingCommits = Witness.findMissingCommits(session, commits);
        if (!missingCommits.isEmpty()) {
            Outages.recordLossTime(session, missingCommits);
            session.executeQuery(RECORD_LOSS, row -> {}, "it lacks commits that a broker has seen");
        }
        throwOnLoss(session, READ_LOSS_REASON);
        if (files != null) checkCommitsOfOtherLocations(unknownCommits, files);

        int[] awaitedWitnessCount = {0};
        session.runInTransaction(() -> awaitedWitnessCount[0] = verifyServerStart(session, commits));
        if (awaitedWitnessCount[0] > 0) {
            throw new SQLException("the server has restarted or changed, and " + awaitedWitnessCount[0]
                    + " of its clients have yet to check it for lost commits; waiting for at most "
                    + WITNESS_TIMEOUT.toSeconds() + " s");
        }
        witness.setVerificationMicros(ServerStart.readVerificationMicros(session));
        throwOnLoss(session, READ_LOSS_REASON);
        hasAcceptedSession = true;
    }

    @Override
    public void close() {
        if (files != null) files.close();
    }

    /** Records which standbys are synchronous, and throws if any broker has recorded a loss. */
    static void updateReplicationState(Session session) throws SQLException {
        throwOnLoss(session, UPDATE_REPLICATION);
    }

    /** Refuses only this client's start, because a trial run on a copy of the database must not stop the brokers of the original. */
    private void checkCommitsOfOtherLocations(List<Witness.Commit> missingCommits, WitnessFiles files)
            throws SQLException {
        if (missingCommits.isEmpty() || hasCommitted()) return;
        throw createLossRefusal(
                "it lacks commits that a broker of this machine made under another URL (if that was a disposable copy, delete "
                        + missingCommits.stream().map(files::getFile).toList() + ")");
    }

    /** Returns the number of witnesses for which the caller must wait. */
    private int verifyServerStart(Session session, List<Witness.Commit> storedCommits) throws SQLException {
        ServerStart start = ServerStart.recordWitnesses(
                session, storedCommits, witness.getLastCommit().witnessId());
        if (start == null) return 0;
        long firstSeenNanos = firstSeenNanosByStartTime.computeIfAbsent(start.startedAt(), unused -> System.nanoTime());
        boolean hasAllWitnesses = start.missingWitnessCount() == 0;
        if (!hasAllWitnesses && System.nanoTime() - firstSeenNanos < WITNESS_TIMEOUT.toNanos())
            return start.missingWitnessCount();
        List<String> lossReasons = new ArrayList<>();
        session.executeQuery(READ_LOSS_REASON, row -> lossReasons.add(row.getString(1)));
        if (!lossReasons.isEmpty()) return 0;
        // While no known client was running, one of which the database has no row may have written.
        if (!hasAllWitnesses || !hasCommitted()) start.raiseEpochs(session);
        start.recordVerification(session);
        return 0;
    }

    private boolean hasCommitted() {
        return witness.getLastCommit().number() > 0;
    }

    private static void throwOnLoss(Session session, String query) throws SQLException {
        session.executeQuery(query, row -> {
            throw createLossRefusal(row.getString(1));
        });
    }

    private static SQLException createLossRefusal(String reason) {
        return Schema.createRefusal(
                "the database may have lost confirmed writes, because " + reason
                        + "; if this server is a former primary, stop it; otherwise stop the brokers, and move the data to a new database with `fenceq backup create` and `fenceq backup restore`, so that no task ID is reused");
    }
}
