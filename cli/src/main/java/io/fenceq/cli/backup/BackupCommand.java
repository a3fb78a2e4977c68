package io.fenceq.cli.backup;

import io.fenceq.cli.connection.NodeTlsOptions;
import io.fenceq.cli.connection.StoreLocation;
import io.fenceq.store.WriteTimeouts;
import io.fenceq.transport.TransportSecurity;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "backup",
        description = "Create, verify and restore backups of either kind of store.",
        subcommands = {
            BackupCommand.CreateCommand.class,
            FollowCommand.class,
            BackupCommand.VerifyCommand.class,
            RestoreCommand.class,
            SwitchoverCommand.class,
            PromoteCommand.class,
            ResumeCommand.class
        })
public final class BackupCommand {
    static final class BackupParameters {
        @Parameters(paramLabel = "BACKUP", description = "A backup file, or the directory of a continuous backup.")
        Path path = Path.of("");

        @Mixin
        UntilOption until = new UntilOption();

        Backup locateBackup() {
            return Backup.locateBackup(path, until.time);
        }
    }

    static final class StoreOptions {
        @Option(
                names = "--store",
                required = true,
                paramLabel = StoreLocation.PARAMETER_LABEL,
                description = StoreLocation.DESCRIPTION)
        String store = "";

        @Mixin
        NodeTlsOptions tls = new NodeTlsOptions();

        StoreLocation parseLocation() {
            return StoreLocation.parse(store, WriteTimeouts.NONE);
        }
    }

    public static void restoreBackup(Backup backup, StoreLocation location, TransportSecurity security)
            throws IOException, InterruptedException {
        String description = BackupRestorer.restoreBackup(
                backup, (eventLoop, shardCount) -> location.connectForRestore(eventLoop, security, shardCount));
        printRestoreAdvice("Restored " + description, backup.getPath());
    }

    /** {@code summary} ends with the time as of which the store has its data. */
    static void printRestoreAdvice(String summary, Path backupPath) {
        System.out.printf("""
                %s.
                - Tasks that were completed after that time will run again.
                - Tasks that were enqueued after that time may be missing. Enqueue them again with the same task keys.
                - Queue changes, cancellations and repairs after that time may be undone.
                - Old receipts are invalid. New task IDs and attempt numbers are above those of the old cluster.
                - Every queue is paused. Stop the old cluster permanently, enqueue the missing tasks, and then run:
                  fenceq backup resume %s
                """, summary, backupPath);
    }

    @Command(name = "create", description = "Copy the store to a new file while it serves, as of one instant.")
    static final class CreateCommand implements Callable<Integer> {
        @Parameters(paramLabel = "FILE", description = "The backup file.")
        Path file = Path.of("");

        @Mixin
        StoreOptions store = new StoreOptions();

        @Override
        public Integer call() throws IOException, InterruptedException {
            StoreLocation location = store.parseLocation();
            TransportSecurity security = store.tls.loadSecurity();
            BackupSummary summary = BackupWriter.createBackup(() -> location.openExporter(security), file);
            System.out.println("Wrote " + file + ": " + summary.formatContent() + ".");
            return 0;
        }
    }

    @Command(name = "verify", description = "Check a backup's checksum, and that this release can restore it.")
    static final class VerifyCommand implements Callable<Integer> {
        @Mixin
        BackupParameters parameters = new BackupParameters();

        @Override
        public Integer call() throws IOException, InterruptedException {
            Backup backup = parameters.locateBackup();
            if (backup instanceof ContinuousBackup continuous && parameters.until.time == null) {
                List<ContinuousBackup.CutRange> ranges = continuous.verifyAllSegments();
                System.out.println(parameters.path + " is intact. Its last cut is as of "
                        + ranges.get(ranges.size() - 1).last().start() + ".");
                for (ContinuousBackup.CutRange range : ranges) {
                    System.out.println("It has cuts for --until from "
                            + range.first().end() + " to " + range.last().end() + ".");
                }
            } else {
                System.out.println(parameters.path + " is intact: "
                        + backup.verifyContent().text() + ".");
            }
            return 0;
        }
    }
}
