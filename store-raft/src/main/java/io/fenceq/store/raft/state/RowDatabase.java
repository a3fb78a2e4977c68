package io.fenceq.store.raft.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.Uninterruptibles;
import io.fenceq.store.ArchivedKeys;
import io.fenceq.store.raft.state.archive.Archive;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.FlushOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Snapshot;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * The stored rows of a group. RocksDB has one column family per {@link RowFamily}, and the default one for {@link Metadata}.
 * The expiring rows of {@link ArchivedKeys} go to the {@link Archive} instead, except those that state format 1 stored.
 *
 * <p>Invariant: a row in RocksDB is newer than every version of it in the archive.
 */
final class RowDatabase implements AutoCloseable {

    private static final String UNFLUSHED_MEMTABLES_PROPERTY = "rocksdb.num-immutable-mem-table";
    private static final Duration FLUSH_POLL_INTERVAL = Duration.ofMillis(2);
    private static final Map<String, String> PROPERTIES_BY_STATISTIC = Map.of(
            "memtable_bytes",
            "rocksdb.cur-size-all-mem-tables",
            "pending_compaction_bytes",
            "rocksdb.estimate-pending-compaction-bytes",
            "estimated_rows",
            "rocksdb.estimate-num-keys");

    private final Set<Snapshot> snapshots = ConcurrentHashMap.newKeySet();
    private final DatabaseOptions options;
    private final RocksDB rocksDb;
    private final List<ColumnFamilyHandle> allHandles = new ArrayList<>();
    private final Map<RowFamily, Family> families = new EnumMap<>(RowFamily.class);

    private final ReadBarrier reads = new ReadBarrier();
    private final ExpiryBounds expiryBounds;
    private final Archive archive;
    private volatile boolean isCancelled;

    private record Family(ColumnFamilyHandle handle, int id, StoredKeyFilter keyFilter) {}

    RowDatabase(Path directory, StorageResources resources, boolean isNew) throws RocksDBException, IOException {
        options = new DatabaseOptions(resources);
        List<ColumnFamilyDescriptor> descriptors = new ArrayList<>();
        descriptors.add(new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, options.createMetadataOptions()));
        for (RowFamily family : RowFamily.values()) {
            descriptors.add(new ColumnFamilyDescriptor(getFamilyName(family), options.createRowOptions(family)));
        }
        try {
            rocksDb = RocksDB.open(options.createDatabaseOptions(isNew), directory.toString(), descriptors, allHandles);
        } catch (RocksDBException e) {
            options.close();
            throw e;
        }
        try {
            byte[] manifest = Objects.requireNonNullElse(rocksDb.get(Metadata.ARCHIVE_MANIFEST_KEY), new byte[0]);
            expiryBounds = new ExpiryBounds(hasRows());
            archive = new Archive(directory, manifest, new ArchiveHost());
        } catch (IOException | RocksDBException e) {
            closeRocksDb();
            throw e;
        }
        for (RowFamily family : RowFamily.values()) {
            ColumnFamilyHandle handle = allHandles.get(families.size() + 1);
            families.put(
                    family,
                    new Family(
                            handle,
                            handle.getID(),
                            new StoredKeyFilter(this, family, resources.getKeyFilterBytes(family))));
        }
    }

    static byte[] getFamilyName(RowFamily family) {
        return family.name().toLowerCase(Locale.ROOT).getBytes(UTF_8);
    }

    RocksDB getRocksDb() {
        return rocksDb;
    }

    Archive getArchive() {
        return archive;
    }

    ExpiryBounds getExpiryBounds() {
        return expiryBounds;
    }

    ReadBarrier getReads() {
        return reads;
    }

    void setWriteRate(long bytesPerSecond) {
        options.setWriteRate(bytesPerSecond);
    }

    ColumnFamilyHandle getHandle(RowFamily family) {
        return Objects.requireNonNull(families.get(family)).handle();
    }

    int getFamilyId(RowFamily family) {
        return Objects.requireNonNull(families.get(family)).id();
    }

    StoredKeyFilter getKeyFilter(RowFamily family) {
        return Objects.requireNonNull(families.get(family)).keyFilter();
    }

    byte @Nullable [] getStoredValue(byte[] storedKey) throws RocksDBException {
        // Not multiGetAsList, which reports a row in a corrupt or unreadable block as absent.
        return rocksDb.get(getHandle(RowFormat.getFamily(storedKey)), storedKey);
    }

    /** Applies {@code batch} atomically. It is durable after the next flush. */
    void writeBatch(WriteBatch batch) throws RocksDBException {
        try (WriteOptions writeOptions = new WriteOptions().setDisableWAL(true)) {
            rocksDb.write(writeOptions, batch);
        }
    }

    /** Returns when every batch written before the call is durable. */
    void flushMemtables() throws IOException {
        archive.flushManifest(() -> {
            try (FlushOptions flushOptions = new FlushOptions().setWaitForFlush(true)) {
                rocksDb.flush(flushOptions, allHandles);
                waitForMetadataMemtables();
            } catch (RocksDBException e) {
                throw new IOException("cannot flush the memtables: " + e.getMessage(), e);
            }
        });
    }

    /**
     * RocksDB 11.8 can return from an atomic flush when only an earlier one has finished; see journal/retention.md. Flushes
     * finish in order, and metadata follows the rows that it describes, so it suffices to wait for its current memtables.
     */
    private void waitForMetadataMemtables() throws RocksDBException {
        long memtableCount = rocksDb.getLongProperty(UNFLUSHED_MEMTABLES_PROPERTY);
        for (long remainingCount = memtableCount; remainingCount > 0; ) {
            if (isCancelled || rocksDb.getLongProperty("rocksdb.background-errors") > 0) {
                throw new RocksDBException("the flush failed or was cancelled");
            }
            Uninterruptibles.sleepUninterruptibly(FLUSH_POLL_INTERVAL);
            long previousCount = memtableCount;
            memtableCount = rocksDb.getLongProperty(UNFLUSHED_MEMTABLES_PROPERTY);
            remainingCount -= Math.max(0, previousCount - memtableCount);
        }
    }

    /** Makes running flushes and compactions fail soon. */
    void cancelBackgroundWork() {
        isCancelled = true;
        rocksDb.cancelAllBackgroundWork(/* wait= */ false);
    }

    /** Throws if the checkpoint cannot be opened. RocksDB does not read its manifest while it runs, so damage shows only here. */
    void saveCheckpoint(Path directory) throws IOException {
        long appliedIndex;
        try (ReadOptions readOptions = new ReadOptions()) {
            appliedIndex = Metadata.readFrom(rocksDb, readOptions).appliedIndex();
        } catch (RocksDBException e) {
            throw new IOException("cannot read the applied index: " + e.getMessage(), e);
        }
        archive.saveCheckpoint(directory, () -> {
            flushMemtables();
            try (Checkpoint checkpoint = Checkpoint.create(rocksDb)) {
                checkpoint.createCheckpoint(directory.toString());
            } catch (RocksDBException e) {
                throw new IOException("cannot save a checkpoint in " + directory + ": " + e.getMessage(), e);
            }
        });
        CheckpointFiles.verifyDatabase(directory, appliedIndex);
    }

    Snapshot takeSnapshot() {
        Snapshot snapshot = rocksDb.getSnapshot();
        snapshots.add(snapshot);
        return snapshot;
    }

    void releaseSnapshot(Snapshot snapshot) {
        snapshots.remove(snapshot);
        rocksDb.releaseSnapshot(snapshot);
    }

    long measureTableFileBytes() throws RocksDBException {
        return rocksDb.getAggregatedLongProperty("rocksdb.live-sst-files-size")
                + measureBlobFileBytes(RowFamily.SCANNED)
                + archive.getSizeBytes();
    }

    long measureBlobFileBytes(RowFamily family) throws RocksDBException {
        return rocksDb.getLongProperty(getHandle(family), "rocksdb.live-blob-file-size");
    }

    Map<String, Long> getStatistics() {
        Map<String, Long> statistics = new TreeMap<>(archive.getStatistics());
        try {
            statistics.put("table_file_bytes", measureTableFileBytes());
            for (Map.Entry<String, String> property : PROPERTIES_BY_STATISTIC.entrySet()) {
                statistics.put(property.getKey(), rocksDb.getAggregatedLongProperty(property.getValue()));
            }
        } catch (RocksDBException e) {
            throw new IllegalStateException("cannot read RocksDB's properties", e);
        }
        for (Family family : families.values()) {
            statistics.merge("key_filter_bytes", family.keyFilter().getSizeBytes(), Long::sum);
            statistics.merge("key_filter_builds_total", family.keyFilter().getBuildCount(), Long::sum);
        }
        return statistics;
    }

    @Override
    public void close() {
        families.values().forEach(family -> family.keyFilter().releaseMemory());
        snapshots.forEach(rocksDb::releaseSnapshot);
        closeRocksDb();
        try {
            archive.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The log is not replayed into memtables before the database is open, so every row is in a file. */
    private boolean hasRows() throws RocksDBException {
        return rocksDb.getAggregatedLongProperty("rocksdb.live-sst-files-size") > 0;
    }

    private void closeRocksDb() {
        allHandles.forEach(ColumnFamilyHandle::close);
        rocksDb.close();
        options.close();
    }

    private final class ArchiveHost implements Archive.Host {
        @Override
        public void writeManifest(byte[] manifest) throws IOException {
            try (WriteBatch batch = new WriteBatch()) {
                batch.put(Metadata.ARCHIVE_MANIFEST_KEY, manifest);
                writeBatch(batch);
            } catch (RocksDBException e) {
                throw new IOException("cannot write the archive's manifest: " + e.getMessage(), e);
            }
        }

        @Override
        public void waitForRunningReads() {
            reads.waitForRunningReads();
        }
    }
}
