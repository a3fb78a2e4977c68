package io.fenceq.cli.backup;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Throwables;
import io.fenceq.core.common.Context;
import io.fenceq.core.shard.RestoredRows;
import io.fenceq.store.Mutations;
import io.fenceq.store.Store;
import io.fenceq.store.StoreExporter;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import io.fenceq.transport.EventLoops;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;

/**
 * Writes a backup into an empty {@link Store} of any kind, as the owner of all its shards. No broker has that owner's ID,
 * so each takes its shards over as after a crash. Until the end, each shard has a marker that stops brokers.
 */
public final class BackupRestorer implements BackupReader.Visitor {
    private static final long TIMEOUT_SECONDS = 60;
    private static final long RETRY_INTERVAL_MILLIS = 100;
    private static final String OWNER_NAME = "restore";

    public interface StoreConnector {
        /** {@code shardCount} applies if connecting creates the cluster. */
        CompletableFuture<Store> connectStore(EventLoop eventLoop, int shardCount);
    }

    private final EventLoop eventLoop;
    private final Store store;
    private final RestoredRows restoredRows = new RestoredRows(System.currentTimeMillis());
    private final long owner = new SecureRandom().nextLong(1, Long.MAX_VALUE);
    private final long[] lastSequences;
    private final Mutations.Builder rows = new Mutations.Builder();
    private final List<WriteOperation> finalCommits = new ArrayList<>();

    private BackupRestorer(EventLoop eventLoop, Store store, int shardCount) {
        this.eventLoop = eventLoop;
        this.store = store;
        lastSequences = new long[shardCount];
    }

    /** Verifies {@code file} before it writes anything. */
    public static BackupSummary restoreBackup(Path file, StoreConnector connector)
            throws IOException, InterruptedException {
        BackupSummary summary = BackupSummary.verifyFile(file);
        if (summary.createdAt().toEpochMilli() > System.currentTimeMillis()) {
            throw new IOException("the backup is of " + summary.createdAt()
                    + ", which is in the future; correct this machine's clock");
        }
        EventLoop eventLoop = EventLoops.createEventLoop("fenceq-restore");
        try {
            Store store = awaitResult(connector.connectStore(eventLoop, summary.shardCount()));
            try {
                new BackupRestorer(eventLoop, store, summary.shardCount()).restoreFile(file);
            } finally {
                eventLoop.submit(store::close).awaitUninterruptibly();
            }
        } finally {
            EventLoops.stopEventLoop(eventLoop);
        }
        return summary;
    }

    private void restoreFile(Path file) throws IOException, InterruptedException {
        if (store.getLayout().getShardCount() != lastSequences.length) {
            throw new IOException("the backup has " + lastSequences.length + " shards, but the store has "
                    + store.getLayout().getShardCount());
        }
        // An acquisition with an impossible epoch only reads the lease, so a store that is in use stays unchanged.
        List<WriteOperation> probes = new ArrayList<>();
        List<WriteOperation> acquisitions = new ArrayList<>();
        for (int shard = 0; shard < lastSequences.length; shard++) {
            probes.add(new WriteOperation.AcquireLease(shard, owner, Long.MAX_VALUE - 1, OWNER_NAME, 0));
            acquisitions.add(new WriteOperation.AcquireLease(shard, owner, 0, OWNER_NAME, 0));
            acquisitions.add(createCommit(shard, RestoredRows.createStartMarker()));
        }
        for (WriteResult result : writeOperations(probes)) {
            if (!(result instanceof WriteResult.Fenced fenced && fenced.lease().epoch() == 0)) {
                throw new IOException(
                        "the store is not empty; restore into a new store that no broker has connected to");
            }
        }
        acquisitions.add(createCommit(Context.CATALOG_SHARD, restoredRows.createEmptyCatalog()));
        applyOperations(acquisitions);
        BackupReader.readFile(file, this);
        applyOperations(finalCommits);
    }

    @Override
    public void visitRow(int shard, byte[] key, byte[] value, long expiresAtMillis)
            throws IOException, InterruptedException {
        byte[] restoredValue = restoredRows.convertValue(key, value);
        if (restoredValue != null) rows.put(key, restoredValue, expiresAtMillis);
        if (rows.getByteCount() >= StoreExporter.CHUNK_BYTES) commitRows(shard);
    }

    @Override
    public void finishShard(int shard, long epoch, long shardTimeMillis) throws IOException, InterruptedException {
        if (rows.getByteCount() > 0) commitRows(shard);
        finalCommits.add(new WriteOperation.Commit(
                shard,
                owner,
                restoredRows.raiseEpoch(epoch),
                ++lastSequences[shard],
                shardTimeMillis,
                RestoredRows.createEndMarker()));
    }

    private void commitRows(int shard) throws IOException, InterruptedException {
        applyOperations(List.of(createCommit(shard, rows.build())));
    }

    private WriteOperation createCommit(int shard, Mutations mutations) {
        return new WriteOperation.Commit(shard, owner, 1, ++lastSequences[shard], 0, mutations);
    }

    private void applyOperations(List<WriteOperation> operations) throws IOException, InterruptedException {
        for (WriteResult result : writeOperations(operations)) {
            if (!(result instanceof WriteResult.Acquired || result instanceof WriteResult.Committed)) {
                throw new IOException("a broker or another restore has used the store (" + result
                        + "); stop it, and restore into a new store");
            }
        }
    }

    /** Returns definite results, in no particular order. Repeating an operation is safe. */
    private List<WriteResult> writeOperations(List<WriteOperation> operations)
            throws IOException, InterruptedException {
        Map<Integer, List<WriteOperation>> operationsByGroup = operations.stream()
                .collect(Collectors.groupingBy(operation -> store.getLayout().getGroup(operation.shard())));
        List<WriteResult> results = new ArrayList<>();
        for (Map.Entry<Integer, List<WriteOperation>> group : operationsByGroup.entrySet()) {
            long deadlineNanos = System.nanoTime() + SECONDS.toNanos(TIMEOUT_SECONDS);
            while (true) {
                CompletableFuture<List<WriteResult>> attempt = new CompletableFuture<>();
                eventLoop.execute(() -> store.write(group.getKey(), group.getValue(), attempt::complete));
                List<WriteResult> groupResults = awaitResult(attempt);
                if (!groupResults.contains(WriteResult.UNKNOWN)) {
                    results.addAll(groupResults);
                    break;
                }
                if (System.nanoTime() - deadlineNanos > 0) throw createTimeoutError();
                Thread.sleep(RETRY_INTERVAL_MILLIS);
            }
        }
        return results;
    }

    private static <T> T awaitResult(CompletableFuture<T> future) throws IOException, InterruptedException {
        try {
            return future.get(TIMEOUT_SECONDS, SECONDS);
        } catch (ExecutionException e) {
            if (e.getCause() instanceof IOException cause) throw cause;
            throw new IOException(Throwables.getRootCause(e).getMessage(), e);
        } catch (TimeoutException e) {
            future.cancel(false);
            throw createTimeoutError();
        }
    }

    private static IOException createTimeoutError() {
        return new IOException("the store did not answer within " + TIMEOUT_SECONDS + " s");
    }
}
