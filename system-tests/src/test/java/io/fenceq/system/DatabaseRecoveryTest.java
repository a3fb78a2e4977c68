package io.fenceq.system;

import static io.fenceq.system.CommandOutcome.runCommand;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.cli.cluster.ClusterOptions;
import io.fenceq.cli.cluster.LocalCluster;
import io.fenceq.client.FenceqClient;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.store.postgres.LocalPostgres;
import io.fenceq.store.testing.BlockingStore;
import io.fenceq.store.testing.RequiresPostgres;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** {@code store recover} on PostgreSQL, with real processes. */
@Timeout(400)
@RequiresPostgres
@ExtendWith(NodeClassArchive.class)
class DatabaseRecoveryTest {
    @TempDir
    Path directory;

    @Test
    void recoversPromotedStandbyOnlyOnCommandAndReusesNoIdentifier() throws Exception {
        try (var primary = new LocalPostgres();
                var standby = new LocalPostgres()) {
            primary.startAsPrimary();
            standby.startAsSynchronousStandby(primary);
            String url = primary.getUrl("postgres").replace("//", "//127.0.0.1:" + standby.getPort() + ",");
            String storeOption = "--store=" + url;
            LeasedTask leased;
            LeasedTask lostRun;
            long lostTaskId;
            try (var cluster = startCluster("before", url);
                    var client = FenceqClient.connect(cluster.getHttpAddresses().get(0))) {
                var queues = new SampleQueues(client, "");
                leased = queues.createQueues();
                runCommand("store", "recover", storeOption, "--accept-data-loss")
                        .assertFailure("brokers have accepted this database");
                standby.kill();
                BlockingStore.retryUntil(() -> getReadinessStatus(cluster), status -> status == 503);
                primary.changeSetting("synchronous_standby_names", "");
                BlockingStore.retryUntil(() -> getReadinessStatus(cluster), status -> status == 200);
                lostRun = queues.runTask("main", "ready");
                lostTaskId = queues.enqueueTask("main", "later", "g");
            }
            primary.kill();
            standby.restart();
            standby.promote();

            runCommand("store", "recover", storeOption, "--accept-data-loss")
                    .assertFailure("a synchronous standby that is not connected");
            standby.changeSetting("synchronous_standby_names", "");
            runCommand("store", "recover", storeOption).assertFailure("nothing was changed");
            runCommand("broker", "--name=b", "--listen=127.0.0.1:0", "--state-dir=" + directory, storeOption)
                    .assertFailure("may have lost confirmed writes");
            runCommand("store", "recover", storeOption, "--accept-data-loss").assertSuccess("has recovered");
            runCommand("store", "recover", storeOption, "--accept-data-loss").assertSuccess("has already recovered");

            checkRecoveredCluster(url, leased, lostRun, lostTaskId);
        }
    }

    /** The procedure of docs/continuous-backup.md. */
    @Test
    void continuesFromAPointInTimeRecoveryOfTheDatabase() throws Exception {
        try (var primary = new LocalPostgres();
                var restored = new LocalPostgres()) {
            primary.startAsPrimary();
            restored.startArchivingOf(primary);
            LeasedTask leased;
            LeasedTask lostRun;
            long lostTaskId;
            Instant until;
            try (var cluster = startCluster("before", primary.getUrl("postgres"));
                    var client = FenceqClient.connect(cluster.getHttpAddresses().get(0))) {
                var queues = new SampleQueues(client, "");
                leased = queues.createQueues();
                until = Instant.now();
                lostRun = queues.runTask("main", "ready");
                lostTaskId = queues.enqueueTask("main", "later", "g");
            }
            primary.waitUntilTrue("SELECT pg_switch_wal() IS NOT NULL");
            primary.waitUntilTrue("SELECT count(*) = 0 FROM pg_ls_archive_statusdir() WHERE name LIKE '%.ready'");
            primary.kill();

            restored.startAtTime(until);
            String url = restored.getUrl("postgres");
            runCommand("store", "recover", "--store=" + url, "--accept-data-loss")
                    .assertSuccess("has recovered");
            checkRecoveredCluster(url, leased, lostRun, lostTaskId);
        }
    }

    private void checkRecoveredCluster(String url, LeasedTask leased, LeasedTask lostRun, long lostTaskId)
            throws Exception {
        try (var cluster = startCluster("after", url);
                var client = FenceqClient.connect(cluster.getHttpAddresses().get(0))) {
            var queues = new SampleQueues(client, "");
            queues.checkUnchanged();
            assertEquals(List.of(), queues.leaseTasks("main", 300));
            queues.checkReceiptPredatesRestore(leased.getReceipt());
            assertTrue(queues.enqueueTask("main", "later", "g") > lostTaskId);

            runCommand(
                            "backup",
                            "resume",
                            "--address=" + cluster.getHttpAddresses().get(0))
                    .assertSuccess("2 queues run, and 1 stay paused");
            assertTrue(queues.isPaused("paused"));
            assertTrue(queues.runTask("main", "ready").getAttempt() > lostRun.getAttempt());
        }
    }

    private LocalCluster startCluster(String name, String url) throws Exception {
        return LocalCluster.start(new ClusterOptions(directory.resolve(name), 1, 1, 0, 0, 1000, url));
    }

    private static int getReadinessStatus(LocalCluster cluster) {
        try {
            URI uri = URI.create("http://" + cluster.getHttpAddresses().get(0) + "/readyz");
            return ((HttpURLConnection) uri.toURL().openConnection()).getResponseCode();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
