package io.fenceq.store.postgres;

import io.fenceq.store.LeaseRecord;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A restarted, promoted or copied server that no client may use yet, and the evidence that it has every confirmed commit.
 * {@code fenceq.verified_start} and {@code fenceq.timeline} describe the last server that clients could use. All calls for
 * one instance belong in one transaction.
 *
 * @param missingWitnessCount the clients that were writing when the database's history ended, and whose last known commit has
 *     not been looked for since {@code startedAt}
 * @param isOwnWitnessListed whether the calling process is one of them
 * @param standbyCount the most standbys that brokers had seen at once when the history ended
 * @param hasAsynchronousStandby true unless brokers had recorded that every commit waited for each of them
 */
record ServerStart(
        OffsetDateTime startedAt,
        Change change,
        int missingWitnessCount,
        boolean isOwnWitnessListed,
        int standbyCount,
        boolean hasAsynchronousStandby) {
    /** How the server's identity differs from the recorded one. */
    enum Change {
        /** The same identity. An earlier copy of the server's files has it too. */
        RESTART,
        /** Another timeline, after a promotion or an archive recovery. */
        PROMOTION,
        /** Another system ID with the same tables, as after pg_upgrade. */
        UPGRADE,
        /** Other tables or another database, as after a dump. A witness's row proves nothing about the other tables. */
        COPY
    }

    /** A client was writing if its last commit is this close to the database's last. */
    static final Duration LIVENESS_WINDOW = Duration.ofSeconds(5);

    /** Every commit that was confirmed before this time precedes a stored one in the WAL. */
    static final String LAST_COMMIT_TIME =
            "coalesce((SELECT max(committed_at) FROM fenceq.witnesses), (SELECT verified_at FROM fenceq.verified_start))";

    /**
     * Reads the timeline from the control file, because some hosted servers refuse the WAL functions. Until the first
     * checkpoint after a promotion, only min_recovery_end_timeline has the new timeline.
     */
    private static final String CURRENT_IDENTITY = """
            SELECT system_identifier AS system_id,
              lpad(upper(to_hex(greatest(c.timeline_id, r.min_recovery_end_timeline))), 8, '0') AS timeline_id,
              (SELECT oid FROM pg_database WHERE datname = current_database()) AS database_oid,
              ARRAY['fenceq.cluster'::regclass::oid, 'fenceq.leases'::regclass::oid] AS table_oids
            FROM pg_control_system(), pg_control_checkpoint() c, pg_control_recovery() r""";

    /** The name of a {@link Change}, or null if the server's start is verified. */
    static final String CHANGE = """
            (SELECT CASE
              WHEN t.table_oids <> c.table_oids OR (t.system_id = c.system_id AND t.database_oid <> c.database_oid) THEN 'COPY'
              WHEN t.system_id <> c.system_id THEN 'UPGRADE'
              WHEN t.timeline_id <> c.timeline_id THEN 'PROMOTION'
              WHEN v.started_at <> pg_postmaster_start_time() THEN 'RESTART'
            END FROM fenceq.timeline t, fenceq.verified_start v, (%s) c)""".formatted(CURRENT_IDENTITY);

    /** Commits locally, because a promoted server may have no standby yet. Any later synchronous commit replicates this one too. */
    private static final String LOCK_VERIFICATION =
            "SELECT set_config('synchronous_commit', 'local', true) FROM fenceq.verified_start FOR UPDATE";

    /**
     * The database can have 2 commits that a killed client has not saved: one that it was saving, and one in progress. A
     * file that lacks more is outdated, and does not show that client's last commit.
     */
    private static final String RECORD_WITNESSES = """
            UPDATE fenceq.witnesses w SET verified_start = pg_postmaster_start_time()
            FROM unnest(?::bigint[], ?::bigint[]) c(id, commit_number)
            WHERE w.id = c.id AND (w.commit_number <= c.commit_number + 2 OR c.id = ?) RETURNING w.id""";

    private static final String READ_EVIDENCE = """
            SELECT pg_postmaster_start_time() AS started_at, %s AS change, w.*, t.standby_count,
              (t.standby_count = t.synchronous_standby_count) IS NOT TRUE AS has_asynchronous_standby
            FROM fenceq.timeline t, (
              SELECT count(*) FILTER (WHERE id = ?) > 0 AS is_own_witness_listed,
                count(*) FILTER (WHERE verified_start IS DISTINCT FROM pg_postmaster_start_time()) AS missing_witness_count
              FROM fenceq.witnesses
              WHERE committed_at > (SELECT max(committed_at) FROM fenceq.witnesses) - interval '%s s') w""".formatted(CHANGE, LIVENESS_WINDOW.toSeconds());

    /** Whether this server was running at its last commit, received that by streaming, and replayed to no recovery target. */
    private static final String READ_HAS_STREAMED = """
            SELECT pg_postmaster_start_time() < %s AND pg_last_wal_receive_lsn() >= pg_last_wal_replay_lsn()
              AND NOT EXISTS (SELECT FROM pg_settings WHERE name ~ '^recovery_target(|_lsn|_name|_time|_xid)$' AND setting <> '')""".formatted(LAST_COMMIT_TIME);

    /**
     * Lost commits followed the last stored one, and used less than one epoch per millisecond, as does this statement. A shard
     * can adopt the epoch of any other. The parameter bounds the effect of a wrong clock of the server. No owner has the ID 0.
     */
    private static final String RAISE_EPOCHS = """
            WITH raised AS MATERIALIZED (
              SELECT greatest(max(epoch) + 1, least(?, max(epoch) + 1000 * extract(epoch FROM clock_timestamp() - %s))) AS epoch
              FROM fenceq.leases
            )
            UPDATE fenceq.leases
            SET epoch = raised.epoch, tenure_epoch = CASE WHEN tenure_epoch > 0 THEN raised.epoch ELSE 0 END, owner = 0
            FROM raised RETURNING shard""".formatted(LAST_COMMIT_TIME);

    private static final String RECORD_VERIFICATION = """
            WITH cleared AS (
              UPDATE fenceq.witnesses SET committed_at = NULL WHERE committed_at IS NOT NULL
            ), identified AS (
              UPDATE fenceq.timeline SET (system_id, timeline_id, database_oid, table_oids) = (%s)
            ), inserted AS (
              INSERT INTO fenceq.server_starts SELECT clock_timestamp(), coalesce(lost_after, %s) FROM fenceq.verified_start
              RETURNING verified_at
            )
            UPDATE fenceq.verified_start SET started_at = pg_postmaster_start_time(), verified_at = i.verified_at, lost_after = NULL
            FROM inserted i RETURNING started_at""".formatted(CURRENT_IDENTITY, LAST_COMMIT_TIME);

    /** Records the server's identity, unless the database has a record. */
    static void initializeIdentity(Statement statement) throws SQLException {
        statement.execute("INSERT INTO fenceq.timeline (system_id, timeline_id, database_oid, table_oids) "
                + CURRENT_IDENTITY + " WHERE NOT EXISTS (SELECT FROM fenceq.timeline)");
    }

    /** Excludes other verifications and recoveries until the end of the transaction, which then waits for no standby. */
    static void lockVerification(Session session) throws SQLException {
        session.executeQuery(LOCK_VERIFICATION, row -> {});
    }

    /** Records that the database has {@code commits}. Returns null if the server's start is already verified. */
    static @Nullable ServerStart recordWitnesses(Session session, List<Witness.Commit> commits, long ownWitnessId)
            throws SQLException {
        if (session.queryRow("SELECT " + CHANGE + " IS NULL", row -> row.getBoolean(1))) return null;
        List<Object> parameters = new ArrayList<>(List.of(Columns.toParameters(Witness.toColumns(commits))));
        parameters.add(ownWitnessId);
        session.executeQuery(RECORD_WITNESSES, row -> {}, parameters.toArray());
        return session.queryRow(READ_EVIDENCE, ServerStart::readEvidence, ownWitnessId);
    }

    /** Lets all clients use the server. */
    static void recordVerification(Session session) throws SQLException {
        session.executeQuery(RECORD_VERIFICATION, row -> {});
    }

    /** Ends every tenure, and moves all further task IDs above those that lost commits can have used. */
    static void raiseEpochs(Session session) throws SQLException {
        session.executeQuery(RAISE_EPOCHS, row -> {}, LeaseRecord.deriveEpochFromClock(System.currentTimeMillis()));
    }

    private static ServerStart readEvidence(ResultSet row) throws SQLException {
        return new ServerStart(
                row.getObject("started_at", OffsetDateTime.class),
                Change.valueOf(row.getString("change")),
                row.getInt("missing_witness_count"),
                row.getBoolean("is_own_witness_listed"),
                row.getInt("standby_count"),
                row.getBoolean("has_asynchronous_standby"));
    }

    /**
     * Returns whether this is the same server, or every server that it can be had each commit. The record of the standbys is
     * also in every backup and in a standby that stopped long ago. It therefore counts only if the calling process or the
     * server itself was running when the history ended.
     *
     * <p>Witnesses can only object: a server that lacks a client's commits can also lack that client's row.
     */
    boolean isConfirmedByIdentity(Session session) throws SQLException {
        return switch (change) {
            case RESTART -> true;
            case UPGRADE -> !hasAsynchronousStandby;
            case PROMOTION ->
                hasOnlySynchronousStandbys()
                        && (isOwnWitnessListed || session.queryRow(READ_HAS_STREAMED, row -> row.getBoolean(1)));
            case COPY -> false;
        };
    }

    /** Returns whether a client of which the database has no row can have confirmed a lost commit. */
    boolean mayLackUnlistedWitness() {
        return !isOwnWitnessListed || !(change == Change.RESTART || hasOnlySynchronousStandbys());
    }

    boolean hasOnlySynchronousStandbys() {
        return standbyCount > 0 && !hasAsynchronousStandby;
    }
}
