package io.fenceq.store.postgres;

import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The periods in which no broker used the database, so that the cluster can have run on a copy whose commits it lacks.
 * {@code fenceq.outages} has one row per verified {@link ServerStart}, which ends at the verification and has the time of the
 * preceding commit in {@code last_commit_at}. That column is null for other idle periods. See journal/old-copy-under-another-url.md.
 */
final class Outages {
    /** Brokers of every release sweep the members every 0.1 s, from 1.5 s after they connect. */
    private static final String LAST_SWEEP_TIME =
            "(SELECT %s FROM fenceq.membership)".formatted(formatTimestamp("nullif(swept_at_micros, 0)"));

    private static final String LAST_USE_TIME =
            "greatest(%s, %s)".formatted(ServerStart.LAST_COMMIT_TIME, LAST_SWEEP_TIME);

    private static final String IS_START_VERIFIED =
            "(SELECT started_at = pg_postmaster_start_time() FROM fenceq.verified_start)";

    /** Above the interval of a running broker's commits, and below the delay of a new session's first sweep. */
    private static final long MIN_IDLE_MICROS = 1_000_000;

    /** A common table expression that returns {@code ended_at}. */
    static final String RECORD_OUTAGE =
            "outage AS (INSERT INTO fenceq.outages SELECT %s, clock_timestamp(), %s RETURNING ended_at)"
                    .formatted(LAST_USE_TIME, ServerStart.LAST_COMMIT_TIME);

    private static final String INSERT_IDLE_PERIOD =
            "INSERT INTO fenceq.outages SELECT %s, clock_timestamp()".formatted(LAST_USE_TIME);

    private static final String RECORD_IDLE_PERIOD =
            "%s WHERE 1e6 * extract(epoch FROM clock_timestamp() - %s) > %s AND %s AND %s"
                            .formatted(
                                    INSERT_IDLE_PERIOD,
                                    LAST_USE_TIME,
                                    MIN_IDLE_MICROS,
                                    IS_START_VERIFIED,
                                    DataLossDetector.HAS_NO_LOSS)
                    + DataLossDetector.COMMIT_LOCALLY;

    /** A promoted server's clock can be behind that of {@code began_at}. An unverified start is an outage without an end. */
    private static final String READ_TIMES_BETWEEN_OUTAGES =
            """
            SELECT micros FROM unnest(?::bigint[]) micros, LATERAL (SELECT %s AS instant) t
            WHERE NOT EXISTS (SELECT FROM fenceq.outages WHERE instant BETWEEN least(began_at, ended_at) AND ended_at)
              AND (instant < %s OR %s)""".formatted(formatTimestamp("micros"), LAST_USE_TIME, IS_START_VERIFIED);

    /**
     * Once a start is verified, the last commit can follow the lost ones, unless an earlier verdict has prevented that. An
     * idle period can lack only the commits of a copy that was verified within it.
     */
    private static final String RECORD_LOSS_TIME =
            """
            UPDATE fenceq.verified_start SET lost_after = coalesce(
              (SELECT min(began_at) FROM fenceq.outages WHERE last_commit_at IS NULL AND began_at < instant AND instant <= ended_at),
              (SELECT min(last_commit_at) FROM fenceq.outages
                WHERE ended_at > instant OR (ended_at = verified_at AND started_at = pg_postmaster_start_time())))
            FROM (SELECT %s AS instant) t
            WHERE lost_after IS NULL AND %s""".formatted(formatTimestamp("?::bigint"), DataLossDetector.HAS_NO_LOSS) + DataLossDetector.COMMIT_LOCALLY;

    private Outages() {}

    /**
     * No migration, for the reason given at {@link DataLossDetector#createTable}. The first outage begins at the last use by
     * an earlier release. Its brokers verify no server start, so a trigger records the idle period that their first sweep ends.
     */
    static void createTable(Statement statement) throws SQLException {
        statement.execute("""
                CREATE TABLE fenceq.outages AS
                SELECT began_at, verified_at AS ended_at, began_at AS last_commit_at FROM fenceq.verified_start, LATERAL (
                  SELECT coalesce(greatest(max(applied_at), (SELECT %s FROM fenceq.members), %s), verified_at) AS began_at
                  FROM fenceq.migrations WHERE applied_at <> now()) t""".formatted(formatTimestamp("max(heartbeat_at_micros)"), LAST_SWEEP_TIME));
        statement.execute("ALTER TABLE fenceq.outages REPLICA IDENTITY FULL");
        statement.execute("""
                CREATE FUNCTION fenceq.record_idle_period() RETURNS trigger
                LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
                AS $$ BEGIN %s WHERE NOT %s; RETURN NEW; END $$""".formatted(INSERT_IDLE_PERIOD, IS_START_VERIFIED));
        statement.execute("""
                CREATE TRIGGER record_idle_period BEFORE UPDATE ON fenceq.membership FOR EACH ROW
                WHEN (abs(NEW.swept_at_micros - OLD.swept_at_micros) > %s)
                EXECUTE FUNCTION fenceq.record_idle_period()""".formatted(MIN_IDLE_MICROS));
    }

    /** Records the time since the database's last use, unless brokers are using it. Call before a client's first commit. */
    static void recordIdlePeriod(Session session) throws SQLException {
        session.executeQuery(RECORD_IDLE_PERIOD, row -> {});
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
