package io.fenceq.cli.store;

import io.fenceq.cli.backup.DataLossWriter;
import io.fenceq.store.postgres.DatabaseUrl;
import io.fenceq.store.postgres.PostgresRecovery;
import java.io.IOException;
import java.util.Objects;

/** The form of {@code store recover} for PostgreSQL. */
final class DatabaseRecovery {
    private static final String CONSEQUENCES = """
            The database may lack any write that was confirmed after %s:
            - Confirmed tasks may be lost, and completed tasks may run again.
            - Every queue is paused until `fenceq backup resume`.
            - Epochs and attempt numbers jump ahead, so that no task ID, receipt or fencing token is used again.
            If another server has those writes, stop this one and use that instead; then nothing is lost.
            Stop all brokers and the former primary first.""";
    private static final String NEXT_STEPS =
            "Start the brokers, enqueue all tasks since %s again in their original order, and run `fenceq backup resume --address ...`.";

    private DatabaseRecovery() {}

    static void recoverDatabase(DatabaseUrl url, boolean isLossAccepted) throws IOException, InterruptedException {
        try (var recovery = new PostgresRecovery(url)) {
            PostgresRecovery.Status status = recovery.readStatus();
            String nextSteps = NEXT_STEPS.formatted(status.endOfHistory());
            if (status.lossReason() == null && status.isVerified()) {
                if (!status.isJustRecovered()) {
                    throw new IOException("brokers have accepted this database, so nothing was changed; to recover it"
                            + " nevertheless, stop the brokers, restart its server, and run this command again");
                }
                System.out.println("The database has already recovered. " + nextSteps);
                return;
            }
            System.out.println(url + ": "
                    + Objects.requireNonNullElse(
                            status.lossReason(), "no broker has accepted it since its server's start"));
            System.out.println(CONSEQUENCES.formatted(status.endOfHistory()));
            if (!isLossAccepted) throw new IOException("nothing was changed; add --accept-data-loss to recover");

            recovery.beginRecovery();
            System.out.println("The database is recovering. If this command is interrupted, run it again.");
            DataLossWriter.restoreInPlace(recovery::connectStore, () -> {
                if (recovery.readStatus().lossReason() == null)
                    throw new IOException(StoreRecoverCommand.FINISHED_BY_OTHER_COMMAND);
            });
            recovery.finishRecovery();
            System.out.println("The database has recovered. " + nextSteps);
        }
    }
}
