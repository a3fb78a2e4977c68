package io.fenceq.store.postgres;

import java.security.SecureRandom;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Numbers one client's write statements. Each stores its number in the client's row of {@code fenceq.witnesses}, which no
 * other client raises, so a database that lacks a confirmed statement shows that permanently.
 */
final class Witness {
    /** Common table expressions of every write statement. Their parameters are the ID and number of a {@link Commit}. */
    static final String RECORD_COMMIT = """
            witness AS (
              SELECT *, clock_timestamp() AS committed_at FROM unnest(?::bigint[], ?::bigint[]) c(id, commit_number)
              WHERE fenceq.check_durability()
            ), updated_witness AS (
              UPDATE fenceq.witnesses w
              SET commit_number = greatest(w.commit_number, n.commit_number), committed_at = n.committed_at
              FROM witness n, %s latest WHERE w.ctid = latest.ctid RETURNING w.id
            ), inserted_witness AS (
              INSERT INTO fenceq.witnesses AS w SELECT * FROM witness WHERE NOT EXISTS (SELECT FROM updated_witness)
              ON CONFLICT (id) DO UPDATE
              SET commit_number = greatest(w.commit_number, excluded.commit_number), committed_at = excluded.committed_at
            )""".formatted(LatestRowQuery.formatSubquery("fenceq.witnesses", "id", "n.id"));

    private static final String READ_MISSING_COMMITS = """
            SELECT ordinality FROM unnest(?::bigint[], ?::bigint[]) WITH ORDINALITY c(id, commit_number)
            WHERE commit_number > coalesce((SELECT commit_number FROM fenceq.witnesses WHERE id = c.id), 0)""";

    private static final String READ_COMMITS_WITHOUT_ROW = """
            SELECT ordinality FROM unnest(?::bigint[], ?::bigint[]) WITH ORDINALITY c(id, commit_number)
            WHERE NOT EXISTS (SELECT FROM fenceq.witnesses WHERE id = c.id)""";

    /**
     * @param number 0 for a client without a commit
     * @param verificationMicros {@link ServerStart#readVerificationMicros} of the server that confirmed the commit
     */
    record Commit(long witnessId, long number, long verificationMicros) {}

    private final long id = new SecureRandom().nextLong(1, Long.MAX_VALUE);
    private final Consumer<Commit> commitListener;
    private volatile Commit lastCommit = new Commit(id, 0, 0);
    private volatile long verificationMicros;
    // The writer's thread only.
    private Commit sentCommit = lastCommit;

    Witness(Consumer<Commit> commitListener) {
        this.commitListener = commitListener;
    }

    /**
     * No migration, for the reason given at {@link DataLossDetector#createTable}. Rows are never deleted, because an absent
     * row is evidence of a loss. committed_at is null unless the commit followed the last verified {@link ServerStart}.
     */
    static void createTable(Statement statement) throws SQLException {
        statement.execute("""
                CREATE TABLE fenceq.witnesses
                  (id bigint PRIMARY KEY, commit_number bigint NOT NULL, committed_at timestamptz, verified_start timestamptz)
                WITH (fillfactor = 20, vacuum_truncate = false)""");
    }

    /** Returns those of {@code commits} that the database lacks. They must have been confirmed before this call. */
    static List<Commit> findMissingCommits(Session session, List<Commit> commits) throws SQLException {
        return queryMissingCommits(session, READ_MISSING_COMMITS, commits);
    }

    /** Returns those of {@code commits} of whose witness the database has no commit at all. */
    static List<Commit> findCommitsWithoutRow(Session session, List<Commit> commits) throws SQLException {
        return queryMissingCommits(session, READ_COMMITS_WITHOUT_ROW, commits);
    }

    private static List<Commit> queryMissingCommits(Session session, String query, List<Commit> commits)
            throws SQLException {
        List<Commit> missingCommits = new ArrayList<>();
        session.executeQuery(
                query,
                row -> missingCommits.add(commits.get(row.getInt(1) - 1)),
                Columns.toParameters(toColumns(commits)));
        return missingCommits;
    }

    /** Call for each new session. Thread safe. */
    void setVerificationMicros(long micros) {
        verificationMicros = micros;
    }

    /** Returns the parameters of the next {@link #RECORD_COMMIT}. */
    Columns startCommit() {
        sentCommit = new Commit(id, sentCommit.number() + 1, verificationMicros);
        return toColumns(List.of(sentCommit));
    }

    /** The last started commit has succeeded, also on the synchronous standbys. */
    void confirmCommit() {
        lastCommit = sentCommit;
        commitListener.accept(getLastCommit());
    }

    /** Thread safe. */
    Commit getLastCommit() {
        return lastCommit;
    }

    private static Columns toColumns(List<Commit> commits) {
        var columns = new Columns(long.class, long.class);
        for (Commit commit : commits) columns.addRow(commit.witnessId(), commit.number());
        return columns;
    }
}
