package io.fenceq.cli.backup;

import io.fenceq.cli.connection.NodeTlsOptions;
import io.fenceq.cli.connection.StoreLocation;
import io.fenceq.store.WriteTimeouts;
import io.fenceq.transport.TransportSecurity;
import java.io.IOException;
import java.nio.file.Path;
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
            BackupCommand.VerifyCommand.class,
            BackupCommand.RestoreCommand.class,
            ResumeCommand.class
        })
public final class BackupCommand {
    static final class FileParameter {
        @Parameters(paramLabel = "FILE", description = "The backup file.")
        Path path = Path.of("");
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

    /** Reads only the header of {@code file}. */
    public static int readShardCount(Path file) throws IOException {
        return BackupReader.readHeader(file).shardCount();
    }

    public static void restoreBackup(Path file, StoreLocation location, TransportSecurity security)
            throws IOException, InterruptedException {
        BackupSummary summary = BackupRestorer.restoreBackup(
                file, (eventLoop, shardCount) -> location.connectForRestore(eventLoop, security, shardCount));
        System.out.printf("""
                Restored %s.
                - Tasks that were completed after that time will run again.
                - Tasks that were enqueued after that time may be missing. Enqueue them again with the same task keys.
                - Queue changes, cancellations and repairs after that time may be undone.
                - Old receipts are invalid. New task IDs and attempt numbers are above those of the old cluster.
                - Every queue is paused. Stop the old cluster permanently, enqueue the missing tasks, and then run:
                  fenceq backup resume %s
                """, summary.formatContent(), file);
    }

    @Command(name = "create", description = "Copy the store to a new file while it serves, as of one instant.")
    static final class CreateCommand implements Callable<Integer> {
        @Mixin
        FileParameter file = new FileParameter();

        @Mixin
        StoreOptions store = new StoreOptions();

        @Override
        public Integer call() throws IOException, InterruptedException {
            StoreLocation location = store.parseLocation();
            TransportSecurity security = store.tls.loadSecurity();
            BackupSummary summary = BackupWriter.createBackup(() -> location.openExporter(security), file.path);
            System.out.println("Wrote " + file.path + ": " + summary.formatContent() + ".");
            return 0;
        }
    }

    @Command(name = "verify", description = "Check a backup's checksum, and that this release can restore it.")
    static final class VerifyCommand implements Callable<Integer> {
        @Mixin
        FileParameter file = new FileParameter();

        @Override
        public Integer call() throws IOException, InterruptedException {
            System.out.println(file.path + " is intact: "
                    + BackupSummary.verifyFile(file.path).formatContent() + ".");
            return 0;
        }
    }

    @Command(
            name = "restore",
            description =
                    "Write a backup into a new store, before any broker has connected to it. Every queue starts paused.")
    static final class RestoreCommand implements Callable<Integer> {
        @Mixin
        FileParameter file = new FileParameter();

        @Mixin
        StoreOptions store = new StoreOptions();

        @Override
        public Integer call() throws IOException, InterruptedException {
            restoreBackup(file.path, store.parseLocation(), store.tls.loadSecurity());
            return 0;
        }
    }
}
