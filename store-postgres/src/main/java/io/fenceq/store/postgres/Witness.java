package io.fenceq.store.postgres;

import java.security.SecureRandom;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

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

    /**
     * The period in which a server confirmed a commit. Both times are by the server's clock.
     *
     * @param recoveryMicros identifies the database's last {@link PostgresRecovery}, or is 0
     * @param verificationMicros identifies its last verified {@link ServerStart}, in all later copies too
     */
    record Run(long recoveryMicros, long verificationMicros) {
        static final Run UNKNOWN = new Run(0, 0);
    }

    /** {@code number} is 0 for a client without a commit. */
    record Commit(long witnessId, long number, Run run) {}

    private final long id = new SecureRandom().nextLong(1, Long.MAX_VALUE);
    private final @Nullable WitnessFiles files;
    private volatile Commit lastCommit = new Commit(id, 0, Run.UNKNOWN);
    // The writer's thread only.
    private Commit sentCommit = lastCommit;

    Witness(@Nullable WitnessFiles files) {
        this.files = files;
    }

    /** Returns those of {@code commits} that the database lacks. They must have been confirmed before this call. */
    static List<Commit> findMissingCommits(Session session, List<Commit> commits) throws SQLException {
        List<Commit> missingCommits = new ArrayList<>();
        session.executeQuery(
                READ_MISSING_COMMITS,
                row -> missingCommits.add(commits.get(row.getInt(1) - 1)),
                Columns.toParameters(toColumns(commits)));
        return missingCommits;
    }

    /**
     * Invariant: the server of each statement has every commit that this client confirmed before it. Otherwise a former primary,
     * which can keep its sessions, would show commits that the current one lacks. Thread safe.
     *
     * @param foundCommit the last commit that {@code session} has found
     */
    void bindSession(Session session, Run run, Commit foundCommit) {
        session.bindToRun(run, () -> {
            Commit commit = lastCommit;
            if (commit.number() > foundCommit.number() && !commit.run().equals(run))
                throw new SQLException("this broker has since committed on another server");
        });
    }

    /** Returns the parameters of the next {@link #RECORD_COMMIT} in {@code session}. */
    Columns startCommit(Session session) {
        sentCommit = new Commit(id, sentCommit.number() + 1, session.getRun());
        return toColumns(List.of(sentCommit));
    }

    /**
     * The last started commit has succeeded, also on the synchronous standbys. Deliver its results only if this call returns.
     */
    void confirmCommit() throws SQLException {
        lastCommit = sentCommit;
        saveLastCommit();
    }

    /** Throws if the state directory is not writable. Thread safe. */
    void saveLastCommit() throws SQLException {
        if (files != null) files.saveCommit(lastCommit);
    }

    /** Thread safe. */
    Commit getLastCommit() {
        return lastCommit;
    }

    static Columns toColumns(List<Commit> commits) {
        var columns = new Columns(long.class, long.class);
        for (Commit commit : commits) columns.addRow(commit.witnessId(), commit.number());
        return columns;
    }
}
