package io.fenceq.cli.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.fenceq.cli.connection.ConnectionOptions;
import io.fenceq.cli.output.ExitStatus;
import io.fenceq.cli.output.Failures;
import io.fenceq.client.FenceqClient;
import io.fenceq.client.FenceqException;
import io.fenceq.core.shard.takeover.CatalogMerge;
import io.fenceq.core.shard.takeover.CatalogMerge.QueueCopy;
import io.fenceq.protocol.v1.EndReplayRequest;
import io.fenceq.protocol.v1.EndReplayResponse;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.GetQueueRequest;
import io.fenceq.protocol.v1.ListQueuesRequest;
import io.fenceq.protocol.v1.ListQueuesResponse;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "resume", description = "After a restore, resume the queues that were not paused before it.")
final class ResumeCommand implements Callable<Integer> {
    private static final int MAX_CONCURRENT_REQUESTS = 256;

    @Parameters(
            paramLabel = "BACKUP",
            arity = "0..1",
            description = "The backup. Unless it is a file, the command visits all queues.")
    @Nullable
    Path file;

    @Mixin
    UntilOption until = new UntilOption();

    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        Backup backup = file == null ? null : Backup.locateBackup(file, until.time);
        BackupSummary summary = backup instanceof BackupFile ? BackupSummary.verifyFile(backup.getPath()) : null;
        try (FenceqClient client = FenceqClient.connect(connection.createClientOptions())) {
            if (summary == null) resumeAllQueues(client, backup);
            else resumeQueuesOfBackup(client, summary);
        } catch (IOException e) {
            if (!(e.getCause() instanceof FenceqException refusal)
                    || ExitStatus.findForFailure(refusal) != ExitStatus.ACCESS_DENIED) throw e;
            System.err.println(Failures.ERROR_PREFIX
                    + "the replay has not ended, although some queues may have been resumed. The token needs read and administer on *: "
                    + refusal.getMessage());
            return ExitStatus.ACCESS_DENIED.code;
        }
        return 0;
    }

    /** The restored catalog usually knows which queues ran, so {@code directory}, which can be large, is read only for the others. */
    private static void resumeAllQueues(FenceqClient client, @Nullable Backup directory)
            throws IOException, InterruptedException {
        List<EndReplayResponse> results = new ArrayList<>();
        List<String> undecidedNames = new ArrayList<>();
        var listing = ListQueuesRequest.newBuilder().setPageSize(MAX_CONCURRENT_REQUESTS);
        do {
            ListQueuesResponse page = awaitResponse(client.callAsync(
                            Request.newBuilder().setListQueues(listing).build()))
                    .orElseThrow()
                    .getListQueues();
            Map<String, CompletableFuture<Response>> callsByName = new LinkedHashMap<>();
            for (var queue : page.getQueuesList()) {
                var request = EndReplayRequest.newBuilder()
                        .setQueue(queue.getQueue())
                        .setSkipsUndecidedQueue(directory != null);
                callsByName.put(queue.getQueue(), sendRequest(client, request.build()));
            }
            for (Map.Entry<String, CompletableFuture<Response>> call : callsByName.entrySet()) {
                awaitResponse(call.getValue()).map(Response::getEndReplay).ifPresent(result -> {
                    if (result.getUndecided()) undecidedNames.add(call.getKey());
                    else results.add(result);
                });
            }
            listing.setPageToken(page.getNextPageToken());
        } while (!listing.getPageToken().isEmpty());
        if (directory != null && !undecidedNames.isEmpty())
            results.addAll(sendRequests(client, createRequests(undecidedNames, directory)));
        sendRequests(client, List.of(EndReplayRequest.getDefaultInstance()));
        long pausedCount = countPausedQueues(results);
        System.out.println("The replay has ended: " + (results.size() - pausedCount) + " queues run, and " + pausedCount
                + " stay paused until `fenceq queue resume`.");
    }

    /** Each request has the queue's setting in {@code backup}, if that has the queue. */
    private static List<EndReplayRequest> createRequests(List<String> names, Backup backup)
            throws IOException, InterruptedException {
        var catalog = new CatalogMerge();
        backup.readRows(new BackupReader.Visitor() {
            @Override
            public void visitRow(int shard, byte[] key, byte[] value, long expiresAtMillis) {
                catalog.addRow(shard, key, value);
            }
        });
        Map<String, QueueCopy> queuesByName = Maps.uniqueIndex(catalog.listQueues(), QueueCopy::name);
        return Lists.transform(names, name -> {
            QueueCopy queue = queuesByName.get(name);
            return queue != null
                    ? createRequest(queue)
                    : EndReplayRequest.newBuilder().setQueue(name).build();
        });
    }

    private void resumeQueuesOfBackup(FenceqClient client, BackupSummary summary)
            throws IOException, InterruptedException {
        if (summary.queueCount() == 0) sendRequests(client, List.of(EndReplayRequest.getDefaultInstance()));
        sendRequests(client, Lists.transform(summary.pausedQueues(), ResumeCommand::createRequest));
        List<EndReplayResponse> results =
                sendRequests(client, Lists.transform(summary.runningQueues(), ResumeCommand::createRequest));
        if (results.isEmpty() && !summary.runningQueues().isEmpty()) {
            throw new IOException("the cluster has none of the backup's "
                    + summary.runningQueues().size() + " running queues; check that it was restored from " + file);
        }
        long pausedCount = countPausedQueues(results);
        System.out.println(
                "Resumed " + (results.size() - pausedCount) + " of the backup's " + summary.queueCount() + " queues.");
        if (pausedCount > 0)
            System.out.println(
                    pausedCount
                            + " queues were changed after the restore or paused in the restored backup, and stay paused until `fenceq queue resume`.");
    }

    private static EndReplayRequest createRequest(QueueCopy queue) {
        var request = EndReplayRequest.newBuilder().setQueue(queue.name()).setPaused(queue.isPaused());
        // A restore abandons an unfinished deletion, with one more version.
        if (!queue.isPaused())
            request.setBackupQueueId(queue.queueId()).setBackupVersion(queue.version() + (queue.isDeleting() ? 1 : 0));
        return request.build();
    }

    private static long countPausedQueues(List<EndReplayResponse> results) {
        return results.stream().filter(EndReplayResponse::getPaused).count();
    }

    /** Returns no result for a queue that does not exist. */
    private static List<EndReplayResponse> sendRequests(FenceqClient client, List<EndReplayRequest> requests)
            throws IOException, InterruptedException {
        List<EndReplayResponse> results = new ArrayList<>();
        for (List<EndReplayRequest> page : Lists.partition(requests, MAX_CONCURRENT_REQUESTS)) {
            for (var call :
                    page.stream().map(request -> sendRequest(client, request)).toList())
                awaitResponse(call).ifPresent(response -> results.add(response.getEndReplay()));
        }
        return results;
    }

    private static CompletableFuture<Response> sendRequest(FenceqClient client, EndReplayRequest request) {
        CompletableFuture<Response> call =
                client.callAsync(Request.newBuilder().setEndReplay(request).build());
        if (!request.hasQueue()) return call;
        // The outcome is unknown if a retry finds the queue deleted. A read then says QUEUE_NOT_FOUND.
        var query = GetQueueRequest.newBuilder().setQueue(request.getQueue());
        return call.exceptionallyCompose(failure -> client.callAsync(
                        Request.newBuilder().setGetQueue(query).build())
                .thenCompose(response -> CompletableFuture.failedFuture(failure)));
    }

    /** Returns no response for QUEUE_NOT_FOUND. */
    private static Optional<Response> awaitResponse(CompletableFuture<Response> call)
            throws IOException, InterruptedException {
        try {
            return Optional.of(call.get());
        } catch (ExecutionException e) {
            Throwable cause = requireNonNull(e.getCause());
            if (cause instanceof FenceqException problem && problem.getCode() == ErrorCode.QUEUE_NOT_FOUND)
                return Optional.empty();
            throw new IOException("cannot resume every queue; run the command again: " + cause.getMessage(), cause);
        }
    }
}
