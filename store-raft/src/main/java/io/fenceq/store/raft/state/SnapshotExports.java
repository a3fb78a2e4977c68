package io.fenceq.store.raft.state;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.Mutations;
import io.fenceq.store.StoreExporter;
import io.fenceq.store.raft.rpc.ExportChunk;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;

/** The snapshots that backups are reading. One background thread reads and releases them. Methods do not block. */
public final class SnapshotExports {
    /** A snapshot keeps deleted rows on disk, so an unused one is released. */
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(2);

    private static final Duration CLEAN_UP_INTERVAL = Duration.ofSeconds(10);
    private static final int MAX_EXPORT_COUNT = 4;

    private record Export(Snapshot snapshot, Map<Integer, LeaseRecord> leasesByShard) {}

    private final RowDatabase database;
    private final BackgroundTasks tasks;
    private final Executor thread;
    private final Cache<Long, Export> exportsById;
    private final AtomicReference<@Nullable CompletableFuture<Long>> requestedExport = new AtomicReference<>();

    SnapshotExports(RowDatabase database, BackgroundTasks tasks) {
        this.database = database;
        this.tasks = tasks;
        thread = tasks.createThread("export");
        exportsById = CacheBuilder.newBuilder()
                .concurrencyLevel(1)
                .maximumSize(MAX_EXPORT_COUNT)
                .expireAfterAccess(IDLE_TIMEOUT)
                .<Long, Export>removalListener(removal -> database.releaseSnapshot(
                        Objects.requireNonNull(removal.getValue()).snapshot()))
                .build();
        tasks.startLoop("export-clean-up", CLEAN_UP_INTERVAL, () -> {
            var unused = tasks.runTask(thread, exportsById::cleanUp);
            return CLEAN_UP_INTERVAL;
        });
    }

    /** Returns the ID of a snapshot that is taken after the next log entry. */
    public CompletableFuture<Long> openExport() {
        return Objects.requireNonNull(
                requestedExport.updateAndGet(requested -> requested != null ? requested : new CompletableFuture<>()));
    }

    /** The result is empty if the snapshot has been released. */
    public CompletableFuture<Optional<ExportChunk>> readChunk(long exportId, int shard, byte[] fromKey) {
        return tasks.callTask(thread, () -> {
            Export export = exportsById.getIfPresent(exportId);
            return export == null ? Optional.empty() : Optional.of(readChunk(export, shard, fromKey));
        });
    }

    /** The apply thread calls this between entries. */
    void startRequestedExport(Supplier<CompletableFuture<Snapshot>> takeSnapshot) {
        if (requestedExport.get() == null) return;
        CompletableFuture<Long> requested = Objects.requireNonNull(requestedExport.getAndSet(null));
        var unused = takeSnapshot
                .get()
                .thenCompose(snapshot -> tasks.callTask(thread, () -> addExport(snapshot)))
                .handle((id, failure) ->
                        failure == null ? requested.complete(id) : requested.completeExceptionally(failure));
    }

    private long addExport(Snapshot snapshot) throws RocksDBException {
        long exportId = ThreadLocalRandom.current().nextLong();
        try (ReadOptions options = new ReadOptions().setSnapshot(snapshot)) {
            exportsById.put(
                    exportId,
                    new Export(
                            snapshot,
                            Metadata.readFrom(database.getRocksDb(), options).leasesByShard()));
        }
        return exportId;
    }

    private ExportChunk readChunk(Export export, int shard, byte[] fromKey) throws RocksDBException {
        LeaseRecord lease = export.leasesByShard().getOrDefault(shard, LeaseRecord.INITIAL);
        Mutations.Builder chunk = new Mutations.Builder();
        long readBytes = 0;
        try (Slice upperBound = new Slice(RowFormat.encodeUpperBound(shard));
                ReadOptions options = new ReadOptions()
                        .setSnapshot(export.snapshot())
                        .setIterateUpperBound(upperBound)
                        .setFillCache(false)) {
            // The families are in the order of their keys.
            for (RowFamily family : RowFamily.values()) {
                try (RocksIterator rows = database.getRocksDb().newIterator(database.getHandle(family), options)) {
                    for (rows.seek(RowFormat.encodeKey(shard, fromKey)); rows.isValid(); rows.next()) {
                        byte[] key = RowFormat.decodeKey(rows.key());
                        if (readBytes >= StoreExporter.CHUNK_BYTES) return new ExportChunk(lease, key, chunk.build());
                        byte[] storedValue = rows.value();
                        readBytes += (long) key.length + storedValue.length;
                        byte[] value = RowFormat.decodeValue(storedValue, lease.shardTimeMillis());
                        if (value != null) chunk.put(key, value, RowFormat.decodeExpiry(storedValue));
                    }
                    rows.status();
                }
            }
        }
        return new ExportChunk(lease, new byte[0], chunk.build());
    }
}
