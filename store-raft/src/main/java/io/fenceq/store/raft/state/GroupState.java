package io.fenceq.store.raft.state;

import static com.google.common.base.Preconditions.checkState;

import io.fenceq.store.LeaseRecord;
import io.fenceq.store.LeaseRules;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import io.fenceq.store.Seals;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import io.fenceq.store.raft.consensus.StatePosition;
import io.fenceq.store.raft.state.archive.ArchiveMaintenance;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.locks.Lock;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;

/**
 * The leases and rows of one group, between the opening and the closing of its database.
 *
 * <p>The apply thread appends mutations to a {@link WriteBehindQueue}, and never touches RocksDB.
 */
final class GroupState implements AutoCloseable {
    /** Makes the deletes of a nearly idle group reach the disk, which frees their rows. */
    private static final Duration MAX_FLUSH_INTERVAL = Duration.ofSeconds(30);

    private static final Duration ARCHIVE_CHECK_INTERVAL = Duration.ofMillis(500);
    private static final Duration SIZE_CHECK_INTERVAL = Duration.ofMillis(500);

    private final RowDatabase database;
    private final BackgroundTasks tasks;
    private final Executor writerThread;
    private final Executor flushThread;
    private final Executor checksumThread;
    private final WriteBehindQueue queue;
    private final ShardHeads heads;
    private final long consistentIndex;
    private final SnapshotExports exports;
    private final ExpirySweeper sweeper;
    private final TombstoneCompactor compactor;

    private final ReadBarrier reads;
    private final ExecutorService lookupThreads;

    private volatile long appliedIndex;
    private volatile StatePosition position;
    private volatile long tableFileBytes;

    // Only the apply thread uses these fields.
    private CompletableFuture<?> lastFlush = CompletableFuture.completedFuture(true);
    private CompletableFuture<?> lastChecksum = CompletableFuture.completedFuture(true);
    private long lastFlushNanos = System.nanoTime();

    /** Takes ownership of {@code database} if it returns. */
    GroupState(RowDatabase database, StorageResources resources) throws RocksDBException {
        this.database = database;
        tasks = new BackgroundTasks(database.getRocksDb().getName());
        writerThread = tasks.createThread("writer");
        flushThread = tasks.createThread("flush");
        checksumThread = tasks.createThread("checksum");
        reads = database.getReads();
        lookupThreads = resources.getLookupThreads();
        Metadata metadata;
        try (ReadOptions options = new ReadOptions()) {
            metadata = Metadata.readFrom(database.getRocksDb(), options);
        }
        appliedIndex = metadata.appliedIndex();
        position = metadata.position();
        consistentIndex = metadata.consistentIndex();
        sweeper = new ExpirySweeper(database, tasks, writerThread);
        sweeper.onMetadataWritten(metadata);
        queue = new WriteBehindQueue(
                database,
                resources,
                consistentIndex,
                () -> position,
                tasks,
                writerThread,
                reads,
                sweeper::onMetadataWritten);
        heads = new ShardHeads(metadata.leasesByShard());
        compactor = new TombstoneCompactor(database, resources.getMemtableBytes() / 8, sweeper::listDroppedSlots);
        exports = new SnapshotExports(tasks);
        startArchiveMaintenance(resources);
        tasks.startLoop("sweeper", ExpirySweeper.IDLE_DELAY, sweeper::runStep);
        tasks.startLoop("compactor", TombstoneCompactor.CHECK_INTERVAL, compactor::compactTombstones);
        tasks.startLoop("write-rate", Duration.ZERO, new WriteRateController(database)::adjustRate);
        tasks.startLoop("size", Duration.ZERO, () -> {
            tableFileBytes = database.measureTableFileBytes();
            return SIZE_CHECK_INTERVAL;
        });
        for (RowFamily family : RowFamily.values()) {
            StoredKeyFilter filter = database.getKeyFilter(family);
            tasks.startLoop("key-filter", Duration.ZERO, () -> filter.rebuildIfUseful(tasks, writerThread, reads));
        }
    }

    private void startArchiveMaintenance(StorageResources resources) {
        var archiveTasks = new ArchiveMaintenance.Tasks() {
            @Override
            public void runOnWriterThread(ArchiveMaintenance.Job task) {
                tasks.runTask(writerThread, task::run).join();
            }

            @Override
            public void checkRunning() {
                tasks.checkRunning();
            }
        };
        var maintenance = new ArchiveMaintenance(
                database.getArchive(), archiveTasks, sweeper::getStoredTimeMillis, resources.getArchiveMemoryBytes());
        for (int i = 0; i < ArchiveMaintenance.THREAD_COUNT; i++) {
            tasks.startLoop(
                    "archive", Duration.ZERO, () -> maintenance.runNextJob() ? Duration.ZERO : ARCHIVE_CHECK_INTERVAL);
        }
    }

    long getAppliedIndex() {
        return appliedIndex;
    }

    StatePosition getPosition() {
        return position;
    }

    void setPosition(StatePosition newPosition) {
        position = newPosition;
    }

    long getTableFileBytes() {
        return tableFileBytes;
    }

    long getConsistentIndex() {
        return Math.max(appliedIndex, consistentIndex);
    }

    boolean isWriterBehind() {
        return queue.isWriterBehind();
    }

    boolean canApplyWithoutWaiting() {
        return queue.hasSpareBuffer();
    }

    /** Reads see the effects after {@link #finishEntry}. */
    List<WriteResult> applyOperations(List<WriteOperation> operations) {
        heads.prefetchLeases(operations);
        List<WriteResult> results = new ArrayList<>(operations.size());
        for (WriteOperation operation : operations) {
            int shard = operation.shard();
            LeaseRules.Decision decision = LeaseRules.decideWrite(heads.getLease(shard), operation);
            if (decision.appliesMutations())
                queue.appendMutations(shard, ((WriteOperation.Commit) operation).mutations());
            if (!decision.lease().equals(heads.getLease(shard))) heads.setLease(shard, decision.lease());
            results.add(decision.result());
        }
        return results;
    }

    void finishEntry(long index) {
        tasks.checkRunning();
        if (index <= appliedIndex) {
            throw new IllegalStateException(
                    "log entry out of order: index=" + index + ", appliedIndex=" + appliedIndex);
        }
        heads.publishLeases(queue.indexMutations());
        appliedIndex = index;
        queue.finishEntry(index);
        exports.startRequestedExport(this::takeSnapshot, position.lastEntry());
        if (queue.isActiveBufferFull()) {
            var unused = queueRange(); // A failure is recorded in tasks.
            queue.switchBuffers();
        } else {
            queue.paceEntry();
        }
        if (System.nanoTime() - lastFlushNanos > MAX_FLUSH_INTERVAL.toNanos() && lastFlush.isDone()) {
            var unused = flushStateLazily(); // A failure is recorded in tasks.
        }
    }

    CompletableFuture<Void> flushState() {
        return flushAfter(writeAllMutations());
    }

    CompletableFuture<Void> flushStateLazily() {
        return flushAfter(queueRange());
    }

    SnapshotExports getExports() {
        return exports;
    }

    /** Returns a snapshot of exactly the applied entries. */
    private CompletableFuture<RowSnapshot> takeSnapshot() {
        // A replay never passes a checksum entry that early: no write before it omits a mutation for a later entry.
        // An export is opened on a leader, which has finished its replay.
        checkState(
                appliedIndex >= consistentIndex,
                "snapshot of incomplete rows: appliedIndex=%s, consistentIndex=%s",
                appliedIndex,
                consistentIndex);
        var unused = writeAllMutations(); // If it fails, the next task of the writer thread fails too.
        return tasks.callTask(writerThread, () -> new RowSnapshot(database));
    }

    CompletableFuture<Long> computeChecksum() {
        CompletableFuture<Long> checksum =
                takeSnapshot().thenCompose(snapshot -> tasks.callTask(checksumThread, () -> computeChecksum(snapshot)));
        lastChecksum = checksum;
        return checksum;
    }

    /** Waits for the futures that this state has returned, which closing would fail. */
    void waitForPendingResults() {
        if (!lastFlush.isDone()) writeAllMutations().join();
        CompletableFuture.allOf(lastFlush, lastChecksum).join();
    }

    /** Returns null before the consistent index and before the operation's {@code minSequence}. Any thread may call it. */
    @Nullable
    ReadResult read(ReadOperation operation, boolean mayReadFiles) {
        Lock read = reads.startRead();
        try {
            tasks.checkRunning();
            if (appliedIndex < consistentIndex) return null;
            // The head is read first, so the buffers or the database hold every mutation before its position.
            ShardHeads.Head head = heads.getPublishedHead(operation.shard());
            BufferedView view = new BufferedView(
                    operation.shard(),
                    head.lease(),
                    head.endPosition(),
                    queue.getReadableBuffers(),
                    database,
                    mayReadFiles);
            ReadResult result = switch (LeaseRules.decideRead(head.lease(), operation)) {
                case FENCED -> ReadResult.FENCED;
                case NOT_APPLIED -> null;
                case SERVE ->
                    operation instanceof ReadOperation.Scan scan
                            ? view.scanRows(scan, compactor, lookupThreads)
                            : view.getValues(((ReadOperation.Get) operation).keys(), lookupThreads);
            };
            // The rows of a slot that has been dropped meanwhile may be deleted already.
            return Seals.isDropped(getLease(operation.shard())) ? ReadResult.FENCED : result;
        } catch (RocksDBException | IOException e) {
            tasks.recordFailure(e);
            throw new IllegalStateException(
                    "cannot read shard " + operation.shard() + " in "
                            + database.getRocksDb().getName() + ": " + e.getMessage(),
                    e);
        } finally {
            read.unlock();
        }
    }

    void saveCheckpoint(Path directory) throws IOException {
        database.saveCheckpoint(directory);
    }

    Map<String, Long> getStatistics() {
        Map<String, Long> statistics = database.getStatistics();
        queue.addStatistics(statistics);
        statistics.put("swept_rows_total", sweeper.getDeletedCount());
        statistics.put("tombstone_compactions_total", compactor.getCompactionCount());
        return statistics;
    }

    /** Discards what is not flushed. No other method may be running. */
    @Override
    public void close() {
        tasks.stopTasks(() -> {
            compactor.cancelCompactions();
            database.cancelBackgroundWork();
        });
        queue.returnBuffers();
        compactor.close();
        database.close();
    }

    LeaseRecord getLease(int shard) {
        return heads.getPublishedHead(shard).lease();
    }

    private CompletableFuture<Void> flushAfter(CompletableFuture<Void> write) {
        // A separate thread waits for the flush, so that the writer thread can continue with the next buffer.
        CompletableFuture<Void> flush =
                write.thenCompose(unused -> tasks.runTask(flushThread, database::flushMemtables));
        lastFlush = CompletableFuture.allOf(lastFlush, flush);
        lastFlushNanos = System.nanoTime();
        return flush;
    }

    /** Has the writer thread bring the database to exactly the applied index. */
    private CompletableFuture<Void> writeAllMutations() {
        var unused = queueRange(); // Its delayed write will find nothing left.
        return queue.writeRangesUpTo(appliedIndex);
    }

    private CompletableFuture<Void> queueRange() {
        return queue.queueRange(appliedIndex, heads.takeChangedLeases());
    }

    private long computeChecksum(RowSnapshot snapshot) throws RocksDBException, IOException {
        try (snapshot) {
            return StateChecksum.computeChecksum(snapshot, tasks);
        }
    }
}
