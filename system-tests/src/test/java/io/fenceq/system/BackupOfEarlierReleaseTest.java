package io.fenceq.system;

import static io.fenceq.system.CommandOutcome.runCommand;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.fenceq.cli.cluster.ClusterOptions;
import io.fenceq.cli.cluster.LocalCluster;
import io.fenceq.client.FenceqClient;
import io.fenceq.protocol.IdempotencyKeys;
import io.fenceq.protocol.v1.LeasedTask;
import java.nio.file.Path;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Release 0.5.0 has written these backups. The file has a task that was corrected twice. The directory is that of a follower which ran
 * through the restore of that file.
 */
@Timeout(300)
@ExtendWith(NodeClassArchive.class)
class BackupOfEarlierReleaseTest {
    private static final Path FIXTURE_DIRECTORY =
            Path.of("src/test/backups/0.5.0").toAbsolutePath();

    /** The key with which 0.5.0 has handed the task out. */
    private static final String IDEMPOTENCY_KEY = "1174c1cf0c4f35501f2c18b55502cd6e7012c9874c01a95d592f7f1e3f8fb1bb";

    @ParameterizedTest
    @ValueSource(strings = {"file", "directory"})
    void restoresTheCorrectedTaskWithItsIdempotencyKey(String name, @TempDir Path directory) throws Exception {
        Path backup = FIXTURE_DIRECTORY.resolve(name);
        runCommand("backup", "verify", backup.toString()).assertSuccess("is intact");
        try (var cluster = LocalCluster.start(
                        new ClusterOptions(directory, 1, 1, 0, 0, 1000), UnaryOperator.identity(), backup);
                var client = FenceqClient.connect(cluster.getHttpAddresses().get(0))) {
            runCommand(
                            "backup",
                            "resume",
                            "--address=" + cluster.getHttpAddresses().get(0))
                    .assertSuccess("1 queues run");

            LeasedTask task =
                    new SampleQueues(client, "").leaseTasks("payouts", 30_000).get(0);
            assertEquals("valid IBAN", task.getPayload().toStringUtf8());
            assertEquals(IDEMPOTENCY_KEY, task.getIdempotencyKey());
            assertEquals(IDEMPOTENCY_KEY, IdempotencyKeys.computeKey(task));
        }
    }
}
