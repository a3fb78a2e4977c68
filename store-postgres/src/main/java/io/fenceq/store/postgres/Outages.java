package io.fenceq.store.postgres;

import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The periods in which the database can have lost commits. {@code fenceq.outages} has one row per verified
 * {@link ServerStart}, from the last stored commit before it to its verification. See journal/old-copy-under-another-url.md.
 */
final class Outages {
    /** A common table expression that returns {@code ended_at}. */
    static final String RECORD_OUTAGE =
            "outage AS (INSERT INTO fenceq.outages SELECT %s, clock_timestamp() RETURNING ended_at)"
                    .formatted(ServerStart.LAST_COMMIT_TIME);

    /** A promoted server's clock can be behind that of {@code began_at}. An unverified start is an outage without an end. */
    private static final String READ_TIMES_BETWEEN_OUTAGES =
            """
            SELECT micros FROM unnest(?::bigint[]) micros, LATERAL (SELECT %s AS instant) t
            WHERE NOT EXISTS (SELECT FROM fenceq.outages WHERE instant BETWEEN least(began_at, ended_at) AND ended_at)
              AND (instant < %s OR (SELECT started_at = pg_postmaster_start_time() FROM fenceq.verified_start))""".formatted(formatTimestamp("micros"), ServerStart.LAST_COMMIT_TIME);

    /** Once a start is verified, the last commit can follow the lost ones, unless an earlier verdict has prevented that. */
    private static final String RECORD_LOSS_TIME =
            """
            UPDATE fenceq.verified_start SET lost_after = (
              SELECT min(began_at) FROM fenceq.outages
              WHERE ended_at > %s OR (ended_at = verified_at AND started_at = pg_postmaster_start_time()))
            WHERE lost_after IS NULL AND %s""".formatted(formatTimestamp("?::bigint"), DataLossDetector.HAS_NO_LOSS) + DataLossDetector.COMMIT_LOCALLY;

    private Outages() {}

    /**
     * No migration, for the reason given at {@link DataLossDetector#createTable}. Brokers of 0.4.0 verified no server start,
     * and left no times but those of their heartbeats and migrations.
     */
    static void createTable(Statement statement) throws SQLException {
        statement.execute("""
                CREATE TABLE fenceq.outages AS
                SELECT verified_at AS began_at, verified_at AS ended_at FROM fenceq.verified_start
                UNION ALL
                SELECT greatest(max(applied_at), (SELECT to_timestamp(max(heartbeat_at_micros) / 1e6) FROM fenceq.members)),
                  pg_postmaster_start_time()
                FROM fenceq.migrations""");
        statement.execute("ALTER TABLE fenceq.outages REPLICA IDENTITY FULL");
    }

    /** Returns those of {@code commits} whose server was verified outside this database's outages, and so ran a copy beside it. */
    static List<Witness.Commit> findCommitsOfConcurrentCopies(Session session, List<Witness.Commit> commits)
            throws SQLException {
        Set<Long> verificationTimes = new HashSet<>();
        session.executeQuery(READ_TIMES_BETWEEN_OUTAGES, row -> verificationTimes.add(row.getLong(1)), (Object)
                commits.stream().mapToLong(Witness.Commit::verificationMicros).toArray());
        return commits.stream()
                .filter(commit -> verificationTimes.contains(commit.verificationMicros()))
                .toList();
    }

    /** Saves the start of the earliest outage in which one of {@code missingCommits} can have been lost. */
    static void recordLossTime(Session session, List<Witness.Commit> missingCommits) throws SQLException {
        session.executeQuery(
                RECORD_LOSS_TIME,
                row -> {},
                missingCommits.stream()
                        .mapToLong(Witness.Commit::verificationMicros)
                        .min()
                        .orElseThrow());
    }

    /** Exact, unlike to_timestamp. */
    private static String formatTimestamp(String microsExpression) {
        return "to_timestamp(0) + " + microsExpression + " * interval '1 microsecond'";
    }
}
