package io.fenceq.system;

import static io.fenceq.system.CommandOutcome.runCommand;
import static io.fenceq.system.ReplicaSetCluster.joinAddresses;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.client.ClientOptions;
import io.fenceq.client.FenceqClient;
import io.fenceq.system.ReplicaSetCluster.Replica;
import io.fenceq.verification.dataloss.DataLoss;
import io.fenceq.verification.dataloss.DataLossRun;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** The history of one client across the promotion of a standby, whose processes and store nodes stop at random before that. */
@Timeout(600)
@ExtendWith(NodeClassArchive.class)
class StandbyHistoryTest {
    private static final long SEED = Long.getLong("seed", 1);
    private static final int STEP_COUNT = 100;

    @TempDir
    Path directory;

    private final SplittableRandom random = new SplittableRandom(SEED);
    private ReplicaSetCluster source;
    private ReplicaSetCluster target;
    private String sourceOption;
    private String targetOption;
    private String backup;
    private FollowerProcess follower;
    private FollowerProcess standby;
    private FenceqClient client;
    private DataLossRun run;

    @BeforeEach
    void runWithFaults() throws Exception {
        source = new ReplicaSetCluster(Files.createDirectory(directory.resolve("source")));
        target = new ReplicaSetCluster(Files.createDirectory(directory.resolve("target")));
        sourceOption = "--store=" + joinAddresses(source.replicas);
        targetOption = "--store=" + joinAddresses(target.replicas);
        backup = Files.createDirectory(directory.resolve("backup")).toString();
        follower = new FollowerProcess(directory, sourceOption, backup);
        standby = FollowerProcess.createStandby(directory, targetOption, backup);
        source.startNewStore();
        source.startBroker();
        target.startNewStore();
        client = FenceqClient.connect(ClientOptions.of(List.of(source.brokerAddress, target.brokerAddress))
                .withCallTimeout(Duration.ofMinutes(2)));
        run = new DataLossRun(
                request -> DataLossHistoryTest.sendRequest(client, request),
                System::nanoTime,
                new SplittableRandom(SEED));
        standby.startProcess();
        follower.startProcess();
        run.runSteps(STEP_COUNT);
        standby.waitForCutAfter(Instant.EPOCH);
        for (int fault = 0; fault < Integer.getInteger("faultCount", 2); fault++) {
            ReplicaSetCluster cluster = random.nextBoolean() ? source : target;
            cluster.waitUntilCaughtUp();
            Replica replica = cluster.replicas.get(random.nextInt(cluster.replicas.size()));
            cluster.stopNodes(List.of(replica));
            run.runSteps(random.nextInt(STEP_COUNT));
            FollowerProcess process = random.nextBoolean() ? follower : standby;
            process.killProcess();
            run.runSteps(random.nextInt(STEP_COUNT));
            cluster.startStoppedNodes();
            process.startProcess();
            if (random.nextBoolean()) standby.waitForCutAfter(Instant.now());
        }
        standby.waitForCutAfter(Instant.now());
    }

    @AfterEach
    void stopProcesses() throws Exception {
        try (var unusedSource = source;
                var unusedTarget = target;
                var unusedFollower = follower;
                var unusedStandby = standby) {
            if (client != null) client.close();
        }
    }

    /** The client is not told of a loss, so its receipts must stay valid and no task may be missing or run again. */
    @Test
    void switchoverUnderLoadLosesNothing() throws Exception {
        runCommand("broker", "--name=b", "--listen=127.0.0.1:0", targetOption).assertFailure("is a standby");
        if (random.nextBoolean()) follower.killProcess();
        var switchover = new FutureTask<>(() -> {
            runCommand("backup", "switchover", sourceOption, backup).assertSuccess("The final cut is as of");
            runCommand("backup", "promote", targetOption, backup).assertSuccess("Nothing is lost");
            target.startBroker();
            return true;
        });
        new Thread(switchover).start();
        while (!switchover.isDone()) run.runSteps(1);
        switchover.get();
        run.runSteps(STEP_COUNT);
        run.finishRun();

        assertTrue(source.waitForBrokerExit().contains("has ended this store"));
        runCommand("broker", "--name=b", "--listen=127.0.0.1:0", sourceOption).assertFailure("has ended this store");
        runCommand("backup", "switchover", sourceOption, backup).assertSuccess("The final cut is as of");
        runCommand("backup", "verify", backup).assertSuccess("is intact");
        runCommand("backup", "restore", "--follow", targetOption, backup).assertFailure("not empty");
    }

    @Test
    void promotionAfterTheLossOfTheSourceKeepsEverythingBeforeItsCut() throws Exception {
        assertEquals(0, standby.stopProcess());
        run.runSteps(STEP_COUNT);
        follower.waitForCutAfter(Instant.now());
        follower.killProcess();
        run.runSteps(STEP_COUNT);
        source.killBroker();
        source.stopNodes(source.replicas);

        runCommand("backup", "promote", targetOption, backup).assertFailure("add --source-stopped");
        long cutNanos = runCommand("backup", "promote", targetOption, backup, "--source-stopped")
                .parseCutNanos();
        target.startBroker();
        runCommand("backup", "resume", "--address=" + target.brokerAddress, backup)
                .assertSuccess("The replay has ended");
        run.continueAfterLoss(new DataLoss(cutNanos, shard -> true));
        run.runSteps(STEP_COUNT);
        run.finishRun();
        assertTrue(run.countUndoneRequests() > 0);
    }
}
