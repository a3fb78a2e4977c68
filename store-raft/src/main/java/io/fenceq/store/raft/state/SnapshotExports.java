package io.fenceq.store.raft.state;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.Mutations;
import io.fenceq.store.StoreExporter;
import io.fenceq.store.raft.consensus.ConsensusProto.Position;
import io.fenceq.store.raft.rpc.ExportChunk;
import io.fenceq.store.raft.rpc.StreamChunk;
import io.fenceq.store.stream.ShardStream;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/** The snapshots that backups and the shard stream are reading. One background thread reads and releases them. Methods do not block. */
public final class SnapshotExports {
    /** A snapshot keeps deleted rows on disk, so an unused one is released. */
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(2);

    private static final Duration CLEAN_UP_INTERVAL = Duration.ofSeconds(10);
    private static final int MAX_EXPORT_COUNT = 4;

    /** A reader of rows applies no commit after its snapshot, and each new snapshot forces the buffered mutations to the database. */
    private static final Duration STREAM_SNAPSHOT_AGE = Duration.ofSeconds(2);

    private record StreamSnapshot(RowSnapshot rows, Position entry, long startNanos) {}

    private final BackgroundTasks tasks;
    private final Executor thread;
    private final Cache<Long, RowSnapshot> exportsById;
    private final AtomicReference<@Nullable CompletableFuture<Long>> requestedExport = new AtomicReference<>();
    private final AtomicReference<@Nullable CompletableFuture<Long>> requestedStreamSnapshot = new AtomicReference<>();

    /** All readers of the shard stream share it. Only {@link #thread} uses this field. */
    private @Nullable StreamSnapshot streamSnapshot;

    SnapshotExports(BackgroundTasks tasks) {
        this.tasks = tasks;
        thread = tasks.createThread("export");
        exportsById = CacheBuilder.newBuilder()
                .concurrencyLevel(1)
                .maximumSize(MAX_EXPORT_COUNT)
                .expireAfterAccess(IDLE_TIMEOUT)
                .<Long, RowSnapshot>removalListener(
                        removal -> Objects.requireNonNull(removal.getValue()).close())
                .build();
        tasks.startLoop("export-clean-up", CLEAN_UP_INTERVAL, () -> {
            var unused = tasks.runTask(thread, () -> {
                exportsById.cleanUp();
                releaseOldStreamSnapshot();
            });
            return CLEAN_UP_INTERVAL;
        });
    }

    /** Returns the ID of a snapshot that is taken after the next log entry. */
    public CompletableFuture<Long> openExport() {
        return joinRequest(requestedExport);
    }

    /** The result is empty if the snapshot has been released. */
    public CompletableFuture<Optional<ExportChunk>> readChunk(long exportId, int shard, byte[] fromKey) {
        return tasks.callTask(thread, () -> {
            RowSnapshot export = exportsById.getIfPresent(exportId);
            return export == null
                    ? Optional.empty()
                    : Optional.of(readChunk(export, shard, fromKey, StoreExporter.CHUNK_BYTES));
        });
    }

    /** Replaces the stream's snapshot with one that is taken after the next log entry, and returns that entry's index. */
    public CompletableFuture<Long> renewStreamSnapshot() {
        return joinRequest(requestedStreamSnapshot);
    }

    /** The result is empty unless the stream's snapshot is recent, and includes the entry at {@code minIndex}. */
    public CompletableFuture<Optional<StreamChunk>> readStreamChunk(int shard, byte[] fromKey, long minIndex) {
        return tasks.callTask(thread, () -> {
            releaseOldStreamSnapshot();
            StreamSnapshot snapshot = streamSnapshot;
            if (snapshot == null || snapshot.entry().getIndex() < minIndex) return Optional.empty();
            return Optional.of(new StreamChunk(
                    snapshot.entry().getTerm(),
                    snapshot.entry().getIndex(),
                    readChunk(snapshot.rows(), shard, fromKey, ShardStream.PAGE_BYTES)));
        });
    }

    /** The apply thread calls this after {@code entry}. */
    void startRequestedExport(Supplier<CompletableFuture<RowSnapshot>> takeSnapshot, Position entry) {
        if (requestedExport.get() != null) serveRequest(requestedExport, takeSnapshot, this::addExport);
        if (requestedStreamSnapshot.get() != null)
            serveRequest(requestedStreamSnapshot, takeSnapshot, rows -> setStreamSnapshot(rows, entry));
    }

    private static CompletableFuture<Long> joinRequest(AtomicReference<@Nullable CompletableFuture<Long>> request) {
        return Objects.requireNonNull(
                request.updateAndGet(requested -> requested != null ? requested : new CompletableFuture<>()));
    }

    private void serveRequest(
            AtomicReference<@Nullable CompletableFuture<Long>> request,
            Supplier<CompletableFuture<RowSnapshot>> takeSnapshot,
            ToLongFunction<RowSnapshot> register) {
        CompletableFuture<Long> requested = Objects.requireNonNull(request.getAndSet(null));
        var unused = takeSnapshot
                .get()
                .thenCompose(snapshot -> tasks.callTask(thread, () -> register.applyAsLong(snapshot)))
                .handle((id, failure) ->
                        failure == null ? requested.complete(id) : requested.completeExceptionally(failure));
    }

    private long setStreamSnapshot(RowSnapshot rows, Position entry) {
        if (streamSnapshot != null) streamSnapshot.rows().close();
        streamSnapshot = new StreamSnapshot(rows, entry, System.nanoTime());
        return entry.getIndex();
    }

    private void releaseOldStreamSnapshot() {
        if (streamSnapshot == null || System.nanoTime() - streamSnapshot.startNanos() < STREAM_SNAPSHOT_AGE.toNanos())
            return;
        streamSnapshot.rows().close();
        streamSnapshot = null;
    }

    private long addExport(RowSnapshot snapshot) {
        long exportId = ThreadLocalRandom.current().nextLong();
        exportsById.put(exportId, snapshot);
        return exportId;
    }

    private static ExportChunk readChunk(RowSnapshot export, int shard, byte[] fromKey, int maxBytes)
            throws RocksDBException, IOException {
        LeaseRecord lease = export.getLeasesByShard().getOrDefault(shard, LeaseRecord.INITIAL);
        Mutations.Builder chunk = new Mutations.Builder();
        var readBytes = new AtomicLong();
        byte[] nextKey = export.visitRows(shard, fromKey, (key, storedValue) -> {
            long rowBytes = (long) key.length + storedValue.length;
            // A large row is a chunk of its own, so that every chunk fits into one write request.
            if (readBytes.getAndAdd(rowBytes) > 0 && readBytes.get() > maxBytes) return false;
            byte[] value = RowFormat.decodeValue(storedValue, lease.shardTimeMillis());
            if (value != null) chunk.put(key, value, RowFormat.decodeExpiry(storedValue));
            return true;
        });
        return new ExportChunk(lease, nextKey == null ? new byte[0] : nextKey, chunk.build());
    }
}
