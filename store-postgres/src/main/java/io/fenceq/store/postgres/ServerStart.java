package io.fenceq.store.postgres;

import io.fenceq.store.LeaseRecord;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A restarted or promoted server that no client may use yet. The one row of {@code fenceq.verified_start} names the last
 * start that they could use. All calls for one instance belong in one transaction.
 *
 * @param missingWitnessCount the clients that were writing when the database's history ended, and whose last commit nobody has looked for since {@code startedAt}
 */
record ServerStart(OffsetDateTime startedAt, int missingWitnessCount) {
    /** A client was writing if its last commit is this close to the database's last. */
    static final Duration LIVENESS_WINDOW = Duration.ofSeconds(5);

    /** Every commit that was confirmed before this time precedes a stored one in the WAL. */
    static final String LAST_COMMIT_TIME =
            "coalesce((SELECT max(committed_at) FROM fenceq.witnesses), (SELECT verified_at FROM fenceq.verified_start))";

    private static final String READ_VERIFICATION_MICROS =
            "SELECT (1e6 * extract(epoch FROM verified_at))::bigint FROM fenceq.verified_start";

    /** Brokers of 0.4.0 record only the times of their heartbeats, and continue them after a loss. */
    private static final String READ_END_OF_HISTORY = """
            SELECT floor(1000 * extract(epoch FROM coalesce(lost_after,
              greatest(%s, (SELECT max(sent_at) FROM fenceq.members, to_timestamp(heartbeat_at_micros / 1e6) sent_at
                WHERE sent_at < pg_postmaster_start_time() OR %s)))))
            FROM fenceq.verified_start""".formatted(LAST_COMMIT_TIME, DataLossDetector.HAS_NO_LOSS);

    /** Commits locally, because a promoted server may have no standby yet. */
    private static final String LOCK_IF_UNVERIFIED = """
            SELECT pg_postmaster_start_time(), set_config('synchronous_commit', 'local', true)
            FROM fenceq.verified_start WHERE started_at <> pg_postmaster_start_time() FOR UPDATE""";

    /**
     * The file of a killed client can lack 2 stored commits: one that it was saving, and one in progress. A file that lacks
     * more is outdated, and does not show that client's last commit.
     */
    private static final String RECORD_WITNESSES = """
            UPDATE fenceq.witnesses w SET verified_start = pg_postmaster_start_time()
            FROM unnest(?::bigint[], ?::bigint[]) c(id, commit_number)
            WHERE w.id = c.id AND (w.commit_number <= c.commit_number + 2 OR c.id = ?) RETURNING w.id""";

    private static final String COUNT_WITNESSES = """
            SELECT count(*) FILTER (WHERE verified_start IS DISTINCT FROM pg_postmaster_start_time())
            FROM fenceq.witnesses
            WHERE committed_at > (SELECT max(committed_at) FROM fenceq.witnesses) - interval '%s s'""".formatted(LIVENESS_WINDOW.toSeconds());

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
            WITH cleared AS (UPDATE fenceq.witnesses SET committed_at = NULL WHERE committed_at IS NOT NULL), %s
            UPDATE fenceq.verified_start SET started_at = pg_postmaster_start_time(), verified_at = ended_at FROM outage
            RETURNING started_at""".formatted(Outages.RECORD_OUTAGE);

    /** No migration, for the reason given at {@link DataLossDetector#createTable}. */
    static void createTable(Statement statement) throws SQLException {
        statement.execute("CREATE TABLE fenceq.verified_start AS"
                + " SELECT pg_postmaster_start_time() AS started_at, clock_timestamp() AS verified_at,"
                + " NULL::timestamptz AS lost_after");
        statement.execute("ALTER TABLE fenceq.verified_start REPLICA IDENTITY FULL");
    }

    /** Records that the database has {@code commits}. Returns null if the server's start is already verified. */
    static @Nullable ServerStart recordWitnesses(Session session, List<Witness.Commit> commits, long ownWitnessId)
            throws SQLException {
        List<OffsetDateTime> startTimes = new ArrayList<>();
        session.executeQuery(LOCK_IF_UNVERIFIED, row -> startTimes.add(row.getObject(1, OffsetDateTime.class)));
        if (startTimes.isEmpty()) return null;
        session.executeQuery(
                RECORD_WITNESSES,
                row -> {},
                commits.stream().mapToLong(Witness.Commit::witnessId).toArray(),
                commits.stream().mapToLong(Witness.Commit::number).toArray(),
                ownWitnessId);
        List<ServerStart> starts = new ArrayList<>();
        session.executeQuery(COUNT_WITNESSES, row -> starts.add(new ServerStart(startTimes.get(0), row.getInt(1))));
        return starts.get(0);
    }

    /** Returns when the last start was verified, by the server's clock. That identifies it in all later copies too. */
    static long readVerificationMicros(Session session) throws SQLException {
        long[] micros = {0};
        session.executeQuery(READ_VERIFICATION_MICROS, row -> micros[0] = row.getLong(1));
        return micros[0];
    }

    /** Returns the Unix time, by the server's clock, up to which the database has all confirmed commits. */
    static long readEndOfHistoryMillis(Statement statement) throws SQLException {
        return Schema.queryLong(statement, READ_END_OF_HISTORY);
    }

    /** Ends every tenure, and moves all further task IDs above those that lost commits can have used. */
    void raiseEpochs(Session session) throws SQLException {
        session.executeQuery(RAISE_EPOCHS, row -> {}, LeaseRecord.deriveEpochFromClock(System.currentTimeMillis()));
    }

    /** Lets all clients use the server. */
    void recordVerification(Session session) throws SQLException {
        session.executeQuery(RECORD_VERIFICATION, row -> {});
    }
}
