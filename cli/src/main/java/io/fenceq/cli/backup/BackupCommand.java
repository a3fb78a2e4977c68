package io.fenceq.cli.backup;

import static io.fenceq.core.shard.lifecycle.ReplayRecords.END_MARKER_QUEUE;
import static io.fenceq.core.shard.lifecycle.ReplayRecords.PROBE_LABEL;

import com.google.common.collect.Lists;
import io.fenceq.cli.connection.ConnectionOptions;
import io.fenceq.cli.connection.NodeTlsOptions;
import io.fenceq.cli.connection.StoreLocation;
import io.fenceq.client.FenceqClient;
import io.fenceq.client.FenceqException;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.GetQueueRequest;
import io.fenceq.protocol.v1.QueueSettings;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.UpdateQueueRequest;
import io.fenceq.store.WriteTimeouts;
import io.fenceq.transport.TransportSecurity;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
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
            BackupCommand.ResumeCommand.class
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

    @Command(name = "resume", description = "After a restore, resume the queues that were not paused in the backup.")
    static final class ResumeCommand implements Callable<Integer> {
        private static final int MAX_CONCURRENT_UPDATES = 256;

        @Mixin
        FileParameter file = new FileParameter();

        @Mixin
        ConnectionOptions connection = new ConnectionOptions();

        /** A catalog owner of 0.4.0 has answered a request whose purpose it ignores. */
        private final AtomicBoolean hasOldCatalogOwner = new AtomicBoolean();

        private final AtomicInteger keptPauseCount = new AtomicInteger();

        @Override
        public Integer call() throws IOException, InterruptedException {
            BackupSummary summary = BackupSummary.verifyFile(file.path);
            int resumedCount;
            try (FenceqClient client = FenceqClient.connect(connection.createClientOptions())) {
                if (summary.queueCount() == 0) endReplay(client);
                updateQueues(summary.pausedQueues(), queue -> confirmPause(client, queue));
                resumedCount = updateQueues(summary.runningQueues(), queue -> setPaused(client, queue, false));
            }
            if (resumedCount == 0 && !summary.runningQueues().isEmpty()) {
                throw new IOException("the cluster has none of the backup's "
                        + summary.runningQueues().size() + " running queues; check that it was restored from "
                        + file.path);
            }
            System.out.println("Resumed " + (resumedCount - keptPauseCount.get()) + " of the backup's "
                    + summary.queueCount() + " queues.");
            if (keptPauseCount.get() > 0)
                System.out.println(keptPauseCount
                        + " queues were paused after the restore, and stay paused until `fenceq queue resume`.");
            if (hasOldCatalogOwner.get()) {
                throw new IOException("a broker of 0.4.0 cannot end the replay, so newer brokers may keep deferring"
                        + " scheduled tasks; upgrade all brokers, and run the command again");
            }
            return 0;
        }

        /** Without restored queues, no resume ends the replay. */
        private void endReplay(FenceqClient client) throws IOException, InterruptedException {
            Request.Builder request = Request.newBuilder();
            request.getCreateQueueBuilder()
                    .setQueue(END_MARKER_QUEUE)
                    .setOrderingGroup(END_MARKER_QUEUE)
                    .putLabels(PROBE_LABEL, "");
            CompletableFuture<Response> creation = client.callAsync(request.build());
            if (awaitUpdate(creation) && creation.join().getCreateQueue().containsLabels(PROBE_LABEL))
                hasOldCatalogOwner.set(true);
            request.getDeleteQueueBuilder().setQueue(END_MARKER_QUEUE);
            awaitUpdate(client.callAsync(request.build()));
        }

        /** Returns the number of {@code queues} that exist. */
        private static int updateQueues(List<String> queues, Function<String, CompletableFuture<Response>> startUpdate)
                throws IOException, InterruptedException {
            int updatedCount = 0;
            for (List<String> page : Lists.partition(queues, MAX_CONCURRENT_UPDATES)) {
                for (var update : page.stream().map(startUpdate).toList()) {
                    if (awaitUpdate(update)) updatedCount++;
                }
            }
            return updatedCount;
        }

        /** Replaces the restore's pause, which defers scheduled tasks, with an ordinary one. */
        private CompletableFuture<Response> confirmPause(FenceqClient client, String queue) {
            return getQueue(client, queue)
                    .thenCompose(
                            response -> response.getGetQueue().getSettings().getPaused()
                                    ? setPaused(client, queue, true)
                                    : CompletableFuture.completedFuture(response));
        }

        /** The catalog ignores the update if `paused` has been set since the restore. */
        private CompletableFuture<Response> setPaused(FenceqClient client, String queue, boolean isPaused) {
            var update = UpdateQueueRequest.newBuilder()
                    .setQueue(queue)
                    .setSettings(QueueSettings.newBuilder().setPaused(isPaused))
                    .putLabels(PROBE_LABEL, "");
            return updateQueue(client, update).thenCompose(result -> {
                if (!isPaused && result.getUpdateQueue().getSettings().getPaused()) keptPauseCount.incrementAndGet();
                if (!result.getUpdateQueue().containsLabels(PROBE_LABEL))
                    return CompletableFuture.completedFuture(result);
                if (isPaused) hasOldCatalogOwner.set(true);
                return updateQueue(
                        client, UpdateQueueRequest.newBuilder().setQueue(queue).addRemovedLabels(PROBE_LABEL));
            });
        }

        private static CompletableFuture<Response> updateQueue(FenceqClient client, UpdateQueueRequest.Builder update) {
            String queue = update.getQueue();
            return client.callAsync(Request.newBuilder().setUpdateQueue(update).build())
                    // The outcome is unknown if a retry finds the queue deleted. A read then says QUEUE_NOT_FOUND.
                    .exceptionallyCompose(failure ->
                            getQueue(client, queue).thenCompose(response -> CompletableFuture.failedFuture(failure)));
        }

        private static CompletableFuture<Response> getQueue(FenceqClient client, String queue) {
            return client.callAsync(Request.newBuilder()
                    .setGetQueue(GetQueueRequest.newBuilder().setQueue(queue))
                    .build());
        }

        /** Returns false if the queue has been deleted since the restore. */
        private static boolean awaitUpdate(CompletableFuture<Response> update)
                throws IOException, InterruptedException {
            try {
                update.get();
                return true;
            } catch (ExecutionException e) {
                if (e.getCause() instanceof FenceqException problem && problem.getCode() == ErrorCode.QUEUE_NOT_FOUND)
                    return false;
                throw new IOException("cannot resume every queue; run the command again: " + e.getMessage(), e);
            }
        }
    }
}
