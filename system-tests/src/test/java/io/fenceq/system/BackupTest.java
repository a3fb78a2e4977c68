package io.fenceq.system;

import static io.fenceq.system.CommandOutcome.runCommand;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.fenceq.cli.cluster.ClusterOptions;
import io.fenceq.cli.cluster.LocalCluster;
import io.fenceq.cli.cluster.files.ClusterNode;
import io.fenceq.client.FenceqClient;
import io.fenceq.client.TaskRequest;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.store.postgres.LocalPostgres;
import io.fenceq.store.testing.BlockingStore;
import io.fenceq.store.testing.RequiresPostgres;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Backup, restore and recovery, with real processes. */
@Timeout(400)
@ExtendWith(NodeClassArchive.class)
class BackupTest {
    @TempDir
    Path directory;

    @Test
    void restoresPausedAndReusesNoIdentifier() throws Exception {
        Path file = directory.resolve("backup");
        LeasedTask leased;
        LeasedTask completedLater;
        long laterTaskId;
        try (var old = startCluster("old", null, null);
                var client = connectClient(old)) {
            var queues = new SampleQueues(client, "");
            leased = queues.createQueues();
            runCommand("backup", "create", getStoreOption(old), file.toString()).assertSuccess("3 queues");
            completedLater = queues.runTask("main", "ready");
            laterTaskId = queues.enqueueTask("main", "later", "g");

            runCommand("backup", "restore", getStoreOption(old), file.toString())
                    .assertFailure("the store is not empty");
            queues.runTask("main", "later");
        }

        // The second restore of the same file must not reuse what the first one has used.
        for (String name : List.of("first", "second")) {
            try (var restored = startCluster(name, null, file);
                    var client = connectClient(restored)) {
                var queues = new SampleQueues(client, "");
                queues.checkUnchanged();
                assertTrue(queues.isPaused("main") && queues.isPaused("dead-letter"));
                assertEquals(List.of(), queues.leaseTasks("main", 300));
                queues.checkReceiptPredatesRestore(leased.getReceipt());

                runCommand(
                                "backup",
                                "resume",
                                "--address=" + restored.getHttpAddresses().get(0),
                                file.toString())
                        .assertSuccess("Resumed 2 of the backup's 3 queues");
                assertTrue(queues.isPaused("paused"));
                LeasedTask rerun = queues.runTask("main", "ready");
                assertEquals(completedLater.getTaskId(), rerun.getTaskId());
                assertTrue(rerun.getAttempt() > completedLater.getAttempt());
                assertEquals(1, rerun.getAttempt() - rerun.getSkippedAttemptCount());
                long taskId = queues.enqueueTask("main", "later", "g");
                assertTrue(taskId > laterTaskId);
                completedLater = rerun;
                laterTaskId = taskId;
                queues.runTask("main", "later");
                new SampleQueues(client, "new-").createQueues();
            }
        }
    }

    @Test
    @RequiresPostgres
    void movesQueuesFromPostgresToStoreNodesAndBack() throws Exception {
        Path first = directory.resolve("first-backup");
        Path second = directory.resolve("second-backup");
        try (var server = new LocalPostgres()) {
            server.startAsPrimary();
            try (var cluster = startCluster("database", server.getUrl("postgres"), null);
                    var client = connectClient(cluster)) {
                new SampleQueues(client, "").createQueues();
                client.enqueueTask(
                        "dead-letter",
                        SampleQueues.createTask("scheduled", "b")
                                .withScheduleAt(Instant.now().plusSeconds(86_400)));
                runCommand("backup", "create", getStoreOption(cluster), first.toString())
                        .assertSuccess("3 queues");
            }
            try (var cluster = startCluster("nodes", null, first)) {
                runCommand("backup", "create", getStoreOption(cluster), second.toString())
                        .assertSuccess("3 queues");
            }
            try (var connection = server.openConnection("postgres");
                    var statement = connection.createStatement()) {
                statement.execute("CREATE DATABASE restored");
            }
            runCommand("backup", "restore", "--store=" + server.getUrl("restored"), second.toString())
                    .assertSuccess("will run again");
            try (var cluster = startCluster("restored", server.getUrl("restored"), null);
                    var client = connectClient(cluster)) {
                var queues = new SampleQueues(client, "");
                queues.checkUnchanged();
                runCommand(
                                "backup",
                                "resume",
                                "--address=" + cluster.getHttpAddresses().get(0),
                                first.toString())
                        .assertSuccess("Resumed 2");
                queues.runRemainingTasks();
                client.getAdmin()
                        .listTasks("dead-letter", TaskState.SCHEDULED)
                        .forEach(task -> client.getAdmin().runTaskNow(task, "sample"));
                queues.runTask("dead-letter", "scheduled");
            }

            var refusal = runCommand(
                    "broker",
                    "--name=b",
                    "--listen=127.0.0.1:0",
                    "--store=" + server.getUrl("missing") + "&password=secret");
            refusal.assertFailure("fenceq: cannot use jdbc:postgresql://127.0.0.1:" + server.getPort() + "/missing: ");
            assertFalse(refusal.output().contains("secret"), refusal.output());
        }
    }

    @Test
    @RequiresPostgres
    void continuousBackupOutlastsAFullDiskAndMovesToPostgres() throws Exception {
        String backup = directory.resolve("continuous").toString();
        try (var server = new LocalPostgres();
                var cluster = startCluster("nodes", null, null);
                var client = connectClient(cluster);
                var follower = new FollowerProcess(directory, getStoreOption(cluster), backup)) {
            server.startAsPrimary();
            try (var connection = server.openConnection("postgres");
                    var statement = connection.createStatement()) {
                statement.execute("CREATE DATABASE standby");
            }
            follower.startProcess();
            follower.waitForCutAfter(Instant.EPOCH);
            follower.killProcess();
            client.createQueue("large", "large");
            for (int index = 0; index < 4; index++)
                client.enqueueTask("large", TaskRequest.of("task-" + index, "x".repeat(1_000_000)));
            follower.runWithFileLimit(2_048).assertFailure("cannot write");
            runCommand("backup", "verify", backup).assertSuccess("is intact");

            String standbyOption = "--store=" + server.getUrl("standby");
            LeasedTask leased;
            try (var standby = FollowerProcess.createStandby(directory, standbyOption, backup)) {
                standby.startProcess();
                follower.startProcess();
                leased = new SampleQueues(client, "sample-").createQueues();
                standby.waitForCutAfter(Instant.now());
                runCommand("backup", "switchover", getStoreOption(cluster), backup)
                        .assertSuccess("final cut");
                runCommand("backup", "promote", standbyOption, backup).assertSuccess("Nothing is lost");
            }
            runCommand("backup", "restore", "--store=" + server.getUrl("postgres"), backup)
                    .assertSuccess("will run again");
            for (String database : List.of("standby", "postgres")) {
                try (var moved = startCluster(database, server.getUrl(database), null);
                        var movedClient = connectClient(moved)) {
                    var queues = new SampleQueues(movedClient, "sample-");
                    queues.checkUnchanged();
                    assertEquals(4, movedClient.getQueue("large").getCounts().getReady());
                    assertEquals(database.equals("postgres"), queues.isPaused("main"));
                    if (database.equals("standby")) queues.finishLeasedTask(leased.getReceipt());
                    else queues.checkReceiptPredatesRestore(leased.getReceipt());
                }
            }
        }
    }

    @Test
    void resumesWithTheDirectoryFromBeforeAnInterruptedReplay() throws Exception {
        Path before = directory.resolve("before");
        Path during = directory.resolve("during");
        try (var cluster = startCluster("first", null, null);
                var client = connectClient(cluster);
                var follower = new FollowerProcess(directory, getStoreOption(cluster), before.toString())) {
            follower.startProcess();
            new SampleQueues(client, "").createQueues();
            follower.waitForCutAfter(Instant.now());
        }
        try (var cluster = startCluster("second", null, before)) {
            runCommand("backup", "create", getStoreOption(cluster), during.toString())
                    .assertSuccess("3 queues");
        }
        try (var cluster = startCluster("third", null, during);
                var client = connectClient(cluster)) {
            String addressOption = "--address=" + cluster.getHttpAddresses().get(0);
            Path empty = Files.createDirectory(directory.resolve("empty"));
            runCommand("backup", "resume", addressOption, empty.toString()).assertFailure("has no file");
            runCommand("backup", "resume", addressOption, before.toString())
                    .assertSuccess("2 queues run, and 1 stay paused");
            assertTrue(new SampleQueues(client, "").isPaused("paused"));
        }
    }

    @Test
    void recoversFromLossOfMajorityOnlyOnCommandAndReusesNoIdentifier() throws Exception {
        try (var cluster = LocalCluster.start(new ClusterOptions(directory.resolve("data"), 1, 3, 0, 0, 1000));
                var client = connectClient(cluster)) {
            var queues = new SampleQueues(client, "");
            queues.createQueues();
            String addresses = getStoreOption(cluster).replace("--store", "--address");
            runCommand("store", "recover", addresses, "--accept-data-loss").assertFailure("no replica is waiting");
            // Every replica answers this only after it has applied all confirmed writes.
            runCommand("store", "verify", addresses).assertSuccess("agree");
            for (ClusterNode store : cluster.getStores()) {
                runCommand("store", "verify", "--address=" + store.address(), "--timeout-seconds=60")
                        .assertSuccess("agree");
            }

            String staleName = cluster.getStores().get(2).name();
            cluster.killNode(staleName);
            // A restart raises the epochs in the writes that will be lost.
            cluster.killNode("broker-0");
            cluster.restartNode("broker-0");
            LeasedTask lostAttempt = queues.runTask("main", "ready");
            long lostTaskId = queues.enqueueTask("main", "later", "g");
            cluster.killNode("broker-0");
            List<ClusterNode> lost = cluster.getStores().subList(0, 2);
            for (ClusterNode store : lost) cluster.killNode(store.name());
            cluster.restartNode(staleName);
            for (ClusterNode store : lost) {
                MoreFiles.deleteRecursively(Path.of(store.dataDirectory()), RecursiveDeleteOption.ALLOW_INSECURE);
                cluster.restartNode(store.name());
            }
            BlockingStore.retryUntil(
                            () -> previewRecovery(addresses),
                            preview -> lost.stream()
                                    .allMatch(store -> preview.output().contains(store.address() + ": a majority")))
                    .assertFailure("Confirmed tasks may be lost");

            runCommand(
                            "store",
                            "recover",
                            "--address=" + lost.get(0).address() + ","
                                    + cluster.getStores().get(2).address(),
                            "--accept-data-loss")
                    .assertFailure("must list every replica");
            runCommand("store", "recover", addresses, "--accept-data-loss").assertSuccess("has recovered");
            runCommand("store", "recover", addresses, "--accept-data-loss").assertSuccess("has already recovered");
            cluster.restartNode("broker-0");
            cluster.waitUntilSettled(Duration.ofMinutes(2));
            queues.checkUnchanged();
            assertTrue(queues.isPaused("main"));
            runCommand(
                            "backup",
                            "resume",
                            "--address=" + cluster.getHttpAddresses().get(0))
                    .assertSuccess("The replay has ended");

            LeasedTask rerun = queues.runTask("main", "ready");
            assertEquals(lostAttempt.getTaskId(), rerun.getTaskId());
            assertTrue(rerun.getAttempt() > lostAttempt.getAttempt());
            assertTrue(queues.enqueueTask("main", "later", "g") > Math.max(lostTaskId, 1L << 53));
            queues.runTask("main", "later");
            new SampleQueues(client, "new-").createQueues();
        }
    }

    private static CommandOutcome previewRecovery(String addresses) {
        try {
            return runCommand("store", "recover", addresses);
        } catch (IOException | InterruptedException e) {
            throw new AssertionError(e);
        }
    }

    private LocalCluster startCluster(String name, String databaseUrl, Path backupFile) throws Exception {
        var options = new ClusterOptions(directory.resolve(name), 1, 1, 0, 0, 1000, databaseUrl);
        return LocalCluster.start(options, UnaryOperator.identity(), backupFile);
    }

    private static FenceqClient connectClient(LocalCluster cluster) {
        return FenceqClient.connect(cluster.getHttpAddresses().get(0));
    }

    private static String getStoreOption(LocalCluster cluster) {
        return "--store=" + cluster.getBrokers().get(0).findOption("--store");
    }
}
