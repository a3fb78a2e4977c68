package io.fenceq.system;

import static io.fenceq.system.CommandOutcome.runCommand;
import static io.fenceq.system.ReplicaSetCluster.joinAddresses;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.cli.backup.BackupSummary;
import io.fenceq.client.ClientOptions;
import io.fenceq.client.FenceqClient;
import io.fenceq.client.FenceqException;
import io.fenceq.client.OrderingKeySuspendedException;
import io.fenceq.client.TaskRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A producer whose enqueue has failed before the promotion of a standby. */
@Timeout(300)
@ExtendWith(NodeClassArchive.class)
class SwitchoverTest {
    private static final TaskRequest REFUND = SampleQueues.createTask("refund", "account");

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void repeatsTheEnqueueWithoutAResumeOnlyIfNothingIsLost(boolean isLossless, @TempDir Path directory)
            throws Exception {
        String backup = Files.createDirectory(directory.resolve("backup")).toString();
        try (var source = new ReplicaSetCluster(Files.createDirectory(directory.resolve("source")));
                var target = new ReplicaSetCluster(Files.createDirectory(directory.resolve("target")))) {
            String sourceOption = "--store=" + joinAddresses(source.replicas);
            String targetOption = "--store=" + joinAddresses(target.replicas);
            source.startNewStore();
            source.startBroker();
            target.startNewStore();
            try (var follower = new FollowerProcess(directory, sourceOption, backup);
                    var standby = FollowerProcess.createStandby(directory, targetOption, backup);
                    var client =
                            FenceqClient.connect(ClientOptions.of(List.of(source.brokerAddress, target.brokerAddress))
                                    .withCallTimeout(Duration.ofSeconds(10)))) {
                follower.startProcess();
                standby.startProcess();
                createQueue(source);
                client.enqueueTask("payments", SampleQueues.createTask("charge", "account"));
                standby.waitForCutAfter(Instant.now());
                if (isLossless) {
                    runCommand("backup", "switchover", sourceOption, backup).assertSuccess("The final cut");
                    assertTrue(source.waitForBrokerExit().contains("has ended this store"));
                    Instant endTime = Instant.now();
                    Path file = directory.resolve("file");
                    runCommand("backup", "create", sourceOption, file.toString())
                            .assertSuccess("1 queues");
                    assertTrue(BackupSummary.verifyFile(file).createdAt().isBefore(endTime));
                } else {
                    source.killBroker();
                }
                assertThrows(FenceqException.class, () -> client.enqueueTask("payments", REFUND));
                runCommand("backup", "promote", targetOption, backup, "--source-stopped=" + !isLossless)
                        .assertSuccess(isLossless ? "Nothing is lost" : "whose last cut");
                target.startBroker();
                createQueue(target);

                if (!isLossless) {
                    assertThrows(OrderingKeySuspendedException.class, () -> client.enqueueTask("payments", REFUND));
                    client.resumeAllOrderingKeys();
                }
                assertFalse(client.enqueueTask("payments", REFUND).getDuplicate());
                client.enqueueTask("payments", SampleQueues.createTask("later", "account"));
            }
        }
    }

    /** Waits for the broker's start, with a longer timeout than that of the producer. */
    private static void createQueue(ReplicaSetCluster cluster) {
        try (var client = FenceqClient.connect(
                ClientOptions.of(List.of(cluster.brokerAddress)).withCallTimeout(Duration.ofMinutes(2)))) {
            client.createQueue("payments", "accounts");
        }
    }
}
