package io.fenceq.store.postgres;

import java.sql.SQLException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The stored reason for which all brokers refuse a database until its {@link PostgresRecovery}, and the time of the loss. */
final class LossRecord {
    /** Any other reason replaces this one, which shows no loss. */
    static final String UNPROVEN_REASON =
            "its server has been promoted or replaced, and is not known to have been synchronous";

    /** The session setting with which a recovery writes to a refused database. */
    private static final String RECOVERY_SETTING = "fenceq.is_recovery";

    /** A condition of every write. */
    static final String ALLOWS_WRITE =
            "((SELECT loss_reason IS NULL FROM fenceq.timeline) OR current_setting('%s', true) = 'on')"
                    .formatted(RECOVERY_SETTING);

    /** The Unix time in milliseconds, by the server's clock, up to which the database has all confirmed commits. */
    static final String READ_END_OF_HISTORY_MILLIS =
            "SELECT floor(1000 * extract(epoch FROM coalesce(lost_after, %s))) FROM fenceq.verified_start"
                    .formatted(ServerStart.LAST_COMMIT_TIME);

    /** The parameters are the reason, and a time that precedes the lost commits if the last stored commit does not. */
    private static final String RECORD_LOSS = """
            WITH refused AS (UPDATE fenceq.timeline SET loss_reason = ? WHERE loss_reason IS NULL OR loss_reason = '%s')
            UPDATE fenceq.verified_start SET lost_after = least(lost_after, %s, %%s) RETURNING lost_after""".formatted(UNPROVEN_REASON, ServerStart.LAST_COMMIT_TIME);

    /**
     * The parameter is the verification time of the server start that confirmed a missing commit. If this database has that
     * start, it lacks what followed its own last commit of that start. Otherwise the commit was made on another copy, and
     * followed the last time before it at which a client or server of this database stopped or started.
     */
    private static final String TIME_BEFORE_MISSING_COMMIT = """
            (SELECT CASE WHEN instant IN (SELECT verified_at FROM fenceq.server_starts)
              THEN (SELECT min(last_commit_at) FROM fenceq.server_starts WHERE verified_at > instant)
              ELSE (SELECT coalesce(max(event_at) FILTER (WHERE event_at <= instant), min(event_at)) FROM (
                SELECT committed_at FROM fenceq.witnesses
                UNION ALL SELECT unnest(ARRAY[verified_at, last_commit_at]) FROM fenceq.server_starts) events(event_at))
            END FROM (SELECT to_timestamp(0) + ?::bigint * interval '1 microsecond' AS instant) t)""";

    private LossRecord() {}

    /** Lets {@code session} write to the refused database. Throws at an accepted one, such as another server of the URL. */
    static void enableRecoveryWrites(Session session) throws SQLException {
        if (readReason(session) == null)
            throw Schema.createRefusal("no recovery is in progress on this server; run the command again");
        session.executeQuery("SELECT set_config(?, 'on', false)", row -> {}, RECOVERY_SETTING);
    }

    /** Returns null unless a loss is recorded. */
    static @Nullable String readReason(Session session) throws SQLException {
        return session.queryRow("SELECT loss_reason FROM fenceq.timeline", row -> Optional.ofNullable(row.getString(1)))
                .orElse(null);
    }

    /** Records a loss after the last stored commit. An earlier reason or time remains. */
    static void recordLoss(Session session, String reason) throws SQLException {
        session.executeQuery(RECORD_LOSS.formatted("NULL"), row -> {}, reason);
    }

    /** Like {@link #recordLoss}, but other clients may have written since {@code commit} was lost. */
    static void recordMissingCommit(Session session, Witness.Commit commit) throws SQLException {
        session.executeQuery(
                RECORD_LOSS.formatted(TIME_BEFORE_MISSING_COMMIT),
                row -> {},
                "it lacks commits that a broker has seen",
                commit.run().verificationMicros());
    }
}
