package io.fenceq.system;

import static io.fenceq.system.CommandOutcome.runCommand;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.cli.backup.BackupWriter;
import io.fenceq.cli.cluster.ClusterOptions;
import io.fenceq.cli.cluster.LocalCluster;
import io.fenceq.cli.cluster.files.ClusterNode;
import io.fenceq.cli.cluster.files.LocalSecurity;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.StoreExporter;
import io.fenceq.store.postgres.LocalPostgres;
import io.fenceq.store.testing.RequiresPostgres;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** What a restore leaves behind if it fails or is refused, with real processes. */
@Timeout(400)
@ExtendWith(NodeClassArchive.class)
class FailedRestoreTest {
    @TempDir
    Path directory;

    @Test
    void startsLocalClusterOnlyAfterSuccessfulRestore() throws Exception {
        assertStartFails("missing", null, directory.resolve("missing"));
        assertStartFails("did not finish", null, null);
        checkRestoreCanBeRepeated(null);
    }

    @Test
    void requiresSecureStartAfterRefusedRestore() throws Exception {
        var options = new ClusterOptions(directory.resolve("data"), 1, 1, 0, 0, 1000);
        UnaryOperator<ClusterNode> secureNode = node -> LocalSecurity.configureNode(options.dataDirectory(), node);
        LocalCluster.start(options, secureNode).close();
        Path backupFile = createBackup("backup");
        assertThrows(
                IOException.class,
                () -> LocalCluster.start(options, secureNode, backupFile).close());

        var failure = assertThrows(
                IllegalArgumentException.class,
                () -> LocalCluster.start(options).close());

        assertTrue(failure.getMessage().contains("requires --secure"), failure.getMessage());
    }

    @Test
    @RequiresPostgres
    void startsBrokerOnDatabaseOnlyAfterSuccessfulRestore() throws Exception {
        try (var server = new LocalPostgres()) {
            server.startAsPrimary();
            checkRestoreCanBeRepeated(server.getUrl("postgres"));
        }
    }

    @Test
    @RequiresPostgres
    void restoresAnyShardCountAfterMistypedFileName() throws Exception {
        try (var server = new LocalPostgres()) {
            server.startAsPrimary();
            String storeOption = "--store=" + server.getUrl("postgres");
            String file = createBackup("backup").toString();
            runCommand("backup", "restore", storeOption, file + "-mistyped").assertFailure("mistyped");

            runCommand("backup", "restore", storeOption, file).assertSuccess("in 8 shards");
        }
    }

    @Test
    @RequiresPostgres
    void refusedPromotionLeavesAnEmptyDatabaseEmpty() throws Exception {
        try (var server = new LocalPostgres()) {
            server.startAsPrimary();
            runCommand(
                            "backup",
                            "promote",
                            "--store=" + server.getUrl("postgres"),
                            "--source-stopped",
                            directory.toString())
                    .assertFailure("holds no cluster");

            try (var connection = server.openConnection("postgres");
                    var statement = connection.createStatement()) {
                assertFalse(statement
                        .executeQuery("SELECT 1 FROM pg_namespace WHERE nspname = 'fenceq'")
                        .next());
            }
        }
    }

    @Test
    @RequiresPostgres
    void stopsBrokerBeforeItJoinsOrTakesShardsFromRestore() throws Exception {
        try (var server = new LocalPostgres()) {
            server.startAsPrimary();
            assertStartFails("missing", server.getUrl("postgres"), directory.resolve("missing"));

            assertStartFails("did not finish", server.getUrl("postgres"), null);

            try (var connection = server.openConnection("postgres");
                    var statement = connection.createStatement()) {
                assertFalse(statement
                        .executeQuery(
                                "SELECT name FROM fenceq.members UNION SELECT owner_name FROM fenceq.leases WHERE owner_name <> 'restore'")
                        .next());
            }
        }
    }

    @Test
    @RequiresPostgres
    void doesNotMigrateRefusedDatabase() throws Exception {
        try (var server = new LocalPostgres()) {
            server.startAsPrimary();
            String[] restore = {
                "backup",
                "restore",
                "--store=" + server.getUrl("postgres"),
                createBackup("backup").toString()
            };
            runCommand(restore).assertSuccess("Restored");
            try (var connection = server.openConnection("postgres");
                    var statement = connection.createStatement()) {
                statement.execute("DELETE FROM fenceq.migrations WHERE version > 2");

                runCommand(restore).assertFailure("the store is not empty");

                var version = statement.executeQuery("SELECT max(version) FROM fenceq.migrations");
                version.next();
                assertEquals(2, version.getInt(1));
            }
        }
    }

    private void checkRestoreCanBeRepeated(String databaseUrl) throws Exception {
        Path intact = createBackup("intact");
        Path damaged = Files.write(createBackup("damaged"), new byte[1], StandardOpenOption.APPEND);
        assertStartFails("damaged or truncated", databaseUrl, damaged);
        assertStartFails("did not finish", databaseUrl, null);

        startCluster(databaseUrl, intact).close();
        assertStartFails("the store is not empty", databaseUrl, intact);

        try (var cluster = startCluster(databaseUrl, null)) {
            runCommand(
                            "backup",
                            "create",
                            "--store=" + cluster.getBrokers().get(0).findOption("--store"),
                            directory.resolve("copy").toString())
                    .assertSuccess("in 8 shards");
        }
    }

    /** Returns a backup without queues, and with another shard count than the default. */
    private Path createBackup(String name) throws Exception {
        Path file = directory.resolve(name);
        BackupWriter.createBackup(
                () -> new StoreExporter() {
                    @Override
                    public int getShardCount() {
                        return 8;
                    }

                    @Override
                    public LeaseRecord exportShard(int shard, ChunkConsumer consumer) {
                        return LeaseRecord.INITIAL;
                    }

                    @Override
                    public void close() {}
                },
                file);
        return file;
    }

    private LocalCluster startCluster(String databaseUrl, Path backupFile) throws Exception {
        var options = new ClusterOptions(directory.resolve("data"), 1, 1, 0, 0, 1000, databaseUrl);
        return LocalCluster.start(options, UnaryOperator.identity(), backupFile);
    }

    private void assertStartFails(String expectedText, String databaseUrl, Path backupFile) {
        var failure = assertThrows(
                IOException.class, () -> startCluster(databaseUrl, backupFile).close());
        assertTrue(failure.getMessage().contains(expectedText), failure.getMessage());
    }
}
