package io.fenceq.store.postgres;

import static com.google.common.base.Preconditions.checkState;

import java.sql.SQLException;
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
 * <p>Each new session looks for the last commit of its own {@link Witness} and those in the {@link WitnessFiles}, and stores a
 * {@link LossRecord} if one is missing. After a {@link ServerStart}, no session opens unless the server's identity shows that it has every
 * confirmed commit. That refusal is not stored while a client that has kept running could still prove the identity. See journal/postgres-loss-detection.md.
 */
final class DataLossDetector implements Session.Check {
    /** After this time, a witness is assumed to have failed together with the server. */
    private static final Duration WITNESS_TIMEOUT = Duration.ofSeconds(5);

    private static final String READ_RUN = """
            SELECT recovered_at_micros, (1e6 * extract(epoch FROM verified_at))::bigint
            FROM fenceq.timeline, fenceq.verified_start""";

    private final Witness witness;
    private final @Nullable WitnessFiles files;
    private final Map<OffsetDateTime, Long> firstSeenNanosByStartTime = new ConcurrentHashMap<>();
    /** That of the last accepted session. */
    private volatile Witness.@Nullable Run acceptedRun;

    DataLossDetector(@Nullable WitnessFiles files) {
        this.files = files;
        witness = new Witness(files);
    }

    Witness getWitness() {
        return witness;
    }

    /** A server cannot lose a commit without closing its sessions, so only a new session needs this check. See also {@link Witness#bindSession}. */
    @Override
    public void checkNewSession(Session session) throws SQLException {
        // The refusal follows the commit, which keeps the evidence for other clients.
        List<SQLException> refusals = new ArrayList<>();
        Witness.Commit ownCommit = witness.getLastCommit();
        session.runInTransaction(() -> {
            ServerStart.lockVerification(session);
            SQLException refusal = verifyDatabase(session, ownCommit);
            if (refusal != null) refusals.add(refusal);
        });
        if (!refusals.isEmpty()) throw refusals.get(0);
        Witness.Run run = readRun(session);
        witness.bindSession(session, run, ownCommit);
        witness.saveLastCommit();
        acceptedRun = run;
    }

    /** Throws if any broker has recorded a loss. */
    static void checkHasNoLoss(Session session) throws SQLException {
        String lossReason = LossRecord.readReason(session);
        if (lossReason != null) throw createLossRefusal(lossReason);
    }

    /** Returns the reason for which the session must not open, if any. */
    private @Nullable SQLException verifyDatabase(Session session, Witness.Commit ownCommit) throws SQLException {
        long recoveryMicros = readRun(session).recoveryMicros();
        Witness.Run previousRun = acceptedRun;
        if (previousRun != null && previousRun.recoveryMicros() < recoveryMicros)
            return Schema.createRefusal("the database has been recovered; restart this broker");

        List<Witness.Commit> commits = new ArrayList<>(List.of(ownCommit));
        List<Witness.Commit> commitsOfRecoveredCopies = new ArrayList<>();
        for (Witness.Commit commit : files == null ? List.<Witness.Commit>of() : files.readCommits()) {
            if (commit.witnessId() == ownCommit.witnessId()) continue;
            // An operator has accepted the loss of the commits before a recovery.
            if (commit.run().recoveryMicros() == recoveryMicros) commits.add(commit);
            if (commit.run().recoveryMicros() > recoveryMicros) commitsOfRecoveredCopies.add(commit);
        }
        for (Witness.Commit commit : Witness.findMissingCommits(session, commits))
            LossRecord.recordMissingCommit(session, commit);
        String lossReason = LossRecord.readReason(session);
        if (lossReason != null) return createLossRefusal(lossReason);

        if (previousRun != null && previousRun.recoveryMicros() > recoveryMicros)
            return createLossRefusal("this broker has used a recovered copy of it");
        // Like a restored backup, a recovered copy is another cluster, which must not stop the running brokers of this
        // one.
        if (previousRun == null && !commitsOfRecoveredCopies.isEmpty()) {
            checkState(files != null);
            return createLossRefusal(
                    "a broker of this machine has used a recovered copy of it (if that was a trial, delete "
                            + commitsOfRecoveredCopies.stream()
                                    .map(files::getFile)
                                    .toList() + ")");
        }
        ServerStart start = ServerStart.recordWitnesses(session, commits, ownCommit.witnessId());
        return start == null ? null : verifyServerStart(session, start);
    }

    private @Nullable SQLException verifyServerStart(Session session, ServerStart start) throws SQLException {
        if (start.change() == ServerStart.Change.COPY) {
            String reason = "it is a copy of another database";
            LossRecord.recordLoss(session, reason);
            return createLossRefusal(reason);
        }
        int missingCount = start.missingWitnessCount();
        boolean isConfirmed = start.isConfirmedByIdentity(session);
        long firstSeenNanos = firstSeenNanosByStartTime.computeIfAbsent(start.startedAt(), unused -> System.nanoTime());
        if (System.nanoTime() - firstSeenNanos < WITNESS_TIMEOUT.toNanos()) {
            String suffix = "; waiting for at most " + WITNESS_TIMEOUT.toSeconds() + " s";
            if (missingCount > 0) {
                return new SQLException("the server has restarted or changed, and " + missingCount
                        + " of its clients have yet to check it for lost commits" + suffix);
            }
            if (!isConfirmed && start.hasOnlySynchronousStandbys())
                return new SQLException(
                        "only a broker that has kept running can confirm this promoted server" + suffix);
        }
        if (!isConfirmed) {
            // No client can prove this promotion, and pg_upgrade would hide it.
            if (start.change() == ServerStart.Change.PROMOTION && !start.hasOnlySynchronousStandbys())
                LossRecord.recordLoss(session, LossRecord.UNPROVEN_REASON);
            return createLossRefusal(LossRecord.UNPROVEN_REASON);
        }
        if (missingCount > 0 || start.mayLackUnlistedWitness()) ServerStart.raiseEpochs(session);
        ServerStart.recordVerification(session);
        return null;
    }

    private static Witness.Run readRun(Session session) throws SQLException {
        return session.queryRow(READ_RUN, row -> new Witness.Run(row.getLong(1), row.getLong(2)));
    }

    private static SQLException createLossRefusal(String reason) {
        return Schema.createRefusal("the database may have lost confirmed writes, because " + reason
                + "; if another server has them, such as the last primary or its synchronous standby, stop this server and use that one;"
                + " otherwise stop the brokers and run `fenceq store recover --store URL`");
    }
}
