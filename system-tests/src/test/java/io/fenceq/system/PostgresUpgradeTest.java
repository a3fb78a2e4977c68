package io.fenceq.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.fenceq.cli.cluster.ClusterOptions;
import io.fenceq.cli.cluster.LocalCluster;
import io.fenceq.client.FenceqClient;
import io.fenceq.store.postgres.LocalPostgres;
import io.fenceq.store.testing.RequiresPostgres;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Opens the PostgreSQL databases of earlier releases, and restores their backups. See docs/upgrades.md. */
@Timeout(300)
@RequiresPostgres
@ExtendWith(NodeClassArchive.class)
class PostgresUpgradeTest {
    private static final Path FIXTURE_DIRECTORY = Path.of("src/test/postgres-fixtures");
    private static final String DATABASE = "postgres";
    private static final String DUMP_FILE_NAME = "dump";
    private static final String QUEUE_PREFIX = "logged-";

    /** Records the new server's identity, so that brokers see a restart of the original database instead of a copy. */
    private static final String MARK_AS_ORIGINAL = """
            DO $$ BEGIN
              IF to_regclass('fenceq.timeline') IS NOT NULL THEN
                UPDATE fenceq.timeline SET system_id = (SELECT system_identifier FROM pg_control_system()),
                  database_oid = (SELECT oid FROM pg_database WHERE datname = current_database()),
                  table_oids = ARRAY['fenceq.cluster'::regclass::oid, 'fenceq.leases'::regclass::oid];
              END IF;
            END $$""";

    @TempDir
    Path directory;

    @AutoClose
    LocalPostgres server;

    static List<Path> listFixtures() throws IOException {
        return FormatFixture.listFiles(FIXTURE_DIRECTORY);
    }

    @BeforeEach
    void startServer() throws Exception {
        server = new LocalPostgres();
        server.startAsPrimary();
    }

    @ParameterizedTest
    @MethodSource("listFixtures")
    void opensDatabaseWhole(Path fixture) throws Exception {
        FormatFixture.extractArchive(fixture, directory);
        runClientProgram("pg_restore", directory.resolve(DUMP_FILE_NAME).toString());
        try (var connection = server.openConnection(DATABASE);
                var statement = connection.createStatement()) {
            statement.execute(MARK_AS_ORIGINAL);
        }

        try (var cluster = startCluster();
                var client = FenceqClient.connect(cluster.getHttpAddresses().get(0))) {
            FormatFixture.checkAndRunAllTasks(client, fixture, directory, QUEUE_PREFIX);
        }
    }

    @ParameterizedTest
    @MethodSource("listFixtures")
    void restoresBackup(Path fixture) throws Exception {
        FormatFixture.extractArchive(fixture, directory);
        runBackupCommand("restore").assertSuccess("Restored");

        try (var cluster = startCluster();
                var client = FenceqClient.connect(cluster.getHttpAddresses().get(0))) {
            FormatFixture.checkRestoredQueues(client, fixture, QUEUE_PREFIX);
        }
    }

    @Test
    @EnabledIfSystemProperty(named = FormatFixture.NEW_FIXTURE_PROPERTY, matches = ".+")
    void createsFixture() throws Exception {
        Path receiptFile = FormatFixture.getReceiptFile(directory, QUEUE_PREFIX);
        try (var cluster = startCluster();
                var client = FenceqClient.connect(cluster.getHttpAddresses().get(0))) {
            FormatFixture.createSamples(client, directory, QUEUE_PREFIX);
            runBackupCommand("create").assertSuccess("13 queues");
            new SampleFeatures(client, QUEUE_PREFIX).createYoungTasks();
            cluster.killAllNodes();
        }
        Path dumpFile = directory.resolve(DUMP_FILE_NAME);
        runClientProgram("pg_dump", "--file=" + dumpFile);

        Path archive = FIXTURE_DIRECTORY.resolve(System.getProperty(FormatFixture.NEW_FIXTURE_PROPERTY));
        try (var output = new ZipOutputStream(Files.newOutputStream(archive))) {
            for (Path file : List.of(dumpFile, receiptFile, directory.resolve(FormatFixture.BACKUP_FILE_NAME))) {
                output.putNextEntry(new ZipEntry(file.getFileName().toString()));
                Files.copy(file, output);
            }
        }
    }

    private LocalCluster startCluster() throws Exception {
        return LocalCluster.start(
                new ClusterOptions(directory.resolve("cluster"), 1, 1, 0, 0, 1000, server.getUrl(DATABASE)));
    }

    private CommandOutcome runBackupCommand(String action) throws Exception {
        return CommandOutcome.runCommand(
                "backup",
                action,
                "--store=" + server.getUrl(DATABASE),
                directory.resolve(FormatFixture.BACKUP_FILE_NAME).toString());
    }

    private void runClientProgram(String program, String fileArgument) throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getenv(LocalPostgres.BIN_VARIABLE), program)
                                .toString(),
                        "--dbname=postgresql://postgres@127.0.0.1:" + server.getPort() + "/" + DATABASE,
                        "--format=custom",
                        fileArgument)
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertEquals(0, process.waitFor(), output);
    }
}
