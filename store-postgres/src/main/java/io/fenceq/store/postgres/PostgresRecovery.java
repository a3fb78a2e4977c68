package io.fenceq.store.postgres;

import io.fenceq.store.Store;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;

/**
 * Lets brokers use a database that may have lost confirmed writes. Between {@link #beginRecovery} and {@link #finishRecovery},
 * the caller starts a new history in every shard through {@link #connectStore}. Brokers refuse the database throughout, so
 * all steps can be repeated after an interruption.
 */
public final class PostgresRecovery implements AutoCloseable {
    /**
     * What the database has recorded about a loss.
     *
     * @param lossReason null unless a broker has recorded a loss
     * @param isVerified whether brokers or a recovery have accepted the server since its start
     * @param isJustRecovered whether a recovery has finished, and no client has written since
     * @param endOfHistory the time, by the server's clock, since which confirmed writes may be missing
     */
    public record Status(
            @Nullable String lossReason, boolean isVerified, boolean isJustRecovered, Instant endOfHistory) {}

    private static final String READ_STATUS =
            """
            SELECT loss_reason, %s IS NULL AS is_verified, r.last_commit_at IS NOT NULL AS is_just_recovered,
              coalesce(floor(1000 * extract(epoch FROM r.last_commit_at)), (%s)) AS end_of_history_millis
            FROM fenceq.timeline LEFT JOIN fenceq.server_starts r
              ON loss_reason IS NULL AND (1e6 * extract(epoch FROM r.verified_at))::bigint = recovered_at_micros
                AND r.verified_at = %s""".formatted(ServerStart.CHANGE, LossRecord.READ_END_OF_HISTORY_MILLIS, ServerStart.LAST_COMMIT_TIME);

    private static final String RECORD_RECOVERY = """
            UPDATE fenceq.timeline SET loss_reason = NULL,
              recovered_at_micros = greatest(recovered_at_micros + 1, (1e6 * extract(epoch FROM verified_at))::bigint)
            FROM fenceq.verified_start RETURNING set_config('synchronous_commit', 'on', true)""";

    private final DatabaseUrl url;
    private final Session session;

    /** Fails if the database holds no cluster of this release, or if two of the URL's servers are primaries. */
    public PostgresRecovery(DatabaseUrl url) throws IOException {
        this.url = url;
        try {
            session = Session.openAtOnlyPrimary(url);
        } catch (SQLException e) {
            throw PostgresStore.describeFailure(url, e);
        }
    }

    /** Changes nothing. */
    public Status readStatus() throws IOException {
        try {
            return session.queryRow(
                    READ_STATUS,
                    row -> new Status(
                            row.getString("loss_reason"),
                            row.getBoolean("is_verified"),
                            row.getBoolean("is_just_recovered"),
                            Instant.ofEpochMilli(row.getLong("end_of_history_millis"))));
        } catch (SQLException e) {
            throw PostgresStore.describeFailure(url, e);
        }
    }

    /** Makes all brokers refuse the database. Fails, and changes nothing, if the server could not commit the recovery. */
    public void beginRecovery() throws IOException {
        runInTransaction(() -> {
            if (!Standbys.hasQuorum(session)) {
                throw Schema.createRefusal(
                        "its commits wait for a synchronous standby that is not connected; start one, or clear synchronous_standby_names");
            }
            LossRecord.recordLoss(session, "its recovery has not finished");
        });
    }

    /** Connects a client that can write to the refused database. */
    public CompletableFuture<Store> connectStore(ScheduledExecutorService storeThread) {
        return PostgresStore.connectForRecovery(storeThread, url);
    }

    /** Accepts the server, and makes brokers ignore the commits that their state directories have recorded so far. */
    public void finishRecovery() throws IOException {
        runInTransaction(() -> {
            ServerStart.recordVerification(session);
            session.executeQuery(RECORD_RECOVERY, row -> {});
        });
    }

    @Override
    public void close() {
        session.close();
    }

    private void runInTransaction(Session.Action action) throws IOException {
        try {
            session.runInTransaction(() -> {
                ServerStart.lockVerification(session);
                action.run();
            });
        } catch (SQLException e) {
            throw PostgresStore.describeFailure(url, e);
        }
    }
}
