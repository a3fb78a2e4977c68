package io.fenceq.store.raft.state;

import io.fenceq.store.LeaseRecord;
import io.fenceq.store.LeaseRules;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import io.fenceq.store.raft.codec.WriteCodec;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.Lock;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.Snapshot;

/**
 * The leases and rows of one group, between the opening and the closing of its database.
 *
 * <p>The apply thread appends mutations to the active one of two {@link MutationBuffer}s, and never touches RocksDB. When
 * that buffer is full, the writer thread writes its net effect while the apply thread fills the other one. The apply
 * thread waits only if both are full. A flush or a checksum writes the active buffer up to its current end.
 */
final class GroupState implements AutoCloseable {
    /** Makes the deletes of a nearly idle group reach the disk, which frees their rows. */
    private static final Duration MAX_FLUSH_INTERVAL = Duration.ofSeconds(30);

    private static final ShardHead INITIAL_HEAD = new ShardHead(LeaseRecord.INITIAL, 0);

    private final int bufferBytes;
    private final RowDatabase database;
    private final BackgroundTasks tasks = new BackgroundTasks();
    private final Executor writerThread = tasks.createThread("writer");
    private final Executor flushThread = tasks.createThread("flush");
    private final Executor checksumThread = tasks.createThread("checksum");
    private final NetEffectWriter writer;
    private final ExpirySweeper sweeper;
    private final TombstoneCompactor compactor;
    private final LongAdder stallNanos = new LongAdder();

    private final AtomicReferenceArray<@Nullable ShardHead> heads =
            new AtomicReferenceArray<>(WriteCodec.MAX_SHARD_COUNT);
    /** The active buffer, followed by the previous one until it is written. */
    private final AtomicReference<List<MutationBuffer>> readableBuffers;
    /**
     * The writer thread waits for running reads before each write. Later reads see every mutation of that write in the
     * buffers, so the database is never newer than a read's view. It also waits before it reuses memory.
     */
    private final ReadBarrier reads = new ReadBarrier();

    private volatile long appliedIndex;

    // Only the apply thread uses these fields.
    private final LeaseRecord[] leases = new LeaseRecord[WriteCodec.MAX_SHARD_COUNT];
    private final IntList shardsOfEntry = new IntList();
    private final BitSet changedShards = new BitSet();
    private MutationBuffer activeBuffer;
    private int submittedMutationCount;
    private CompletableFuture<MutationBuffer> spareBuffer;
    private CompletableFuture<?> lastFlush = CompletableFuture.completedFuture(true);
    private CompletableFuture<?> lastChecksum = CompletableFuture.completedFuture(true);
    private long lastFlushNanos = System.nanoTime();

    /** A shard's lease, and the position after the mutations that the lease reflects. */
    private record ShardHead(LeaseRecord lease, long endPosition) {}

    /** Takes ownership of {@code database} if it returns. */
    GroupState(RowDatabase database, StorageResources resources) throws RocksDBException {
        this.database = database;
        Metadata metadata;
        try (ReadOptions options = new ReadOptions()) {
            metadata = Metadata.readFrom(database.getRocksDb(), options);
        }
        appliedIndex = metadata.appliedIndex();
        Arrays.fill(leases, LeaseRecord.INITIAL);
        metadata.leasesByShard().forEach((shard, lease) -> {
            leases[shard] = lease;
            heads.set(shard, new ShardHead(lease, 0));
        });

        bufferBytes = resources.getBufferBytes();
        activeBuffer = new MutationBuffer(bufferBytes);
        spareBuffer = CompletableFuture.completedFuture(new MutationBuffer(bufferBytes));
        readableBuffers = new AtomicReference<>(List.of(activeBuffer));

        writer = new NetEffectWriter(database);
        sweeper = new ExpirySweeper(database, tasks, writerThread);
        sweeper.onMetadataWritten(metadata);
        compactor = new TombstoneCompactor(database, bufferBytes / 4);
        tasks.startLoop("sweeper", ExpirySweeper.IDLE_DELAY, sweeper::runStep);
        tasks.startLoop("compactor", TombstoneCompactor.CHECK_INTERVAL, compactor::compactTombstones);
        for (RowFamily family : RowFamily.values()) {
            StoredKeyFilter filter = database.getKeyFilter(family);
            tasks.startLoop("key-filter", Duration.ZERO, () -> filter.rebuildIfUseful(tasks, writerThread, reads));
        }
    }

    long getAppliedIndex() {
        return appliedIndex;
    }

    WriteResult applyOperation(WriteOperation operation) {
        int shard = operation.shard();
        LeaseRecord lease = leases[shard];
        LeaseRules.Decision decision = LeaseRules.decideWrite(lease, operation);
        if (decision.appliesMutations())
            appendMutations(
                    shard, ((WriteOperation.Commit) operation).mutations().getEncoded());
        if (!decision.lease().equals(lease)) {
            leases[shard] = decision.lease();
            shardsOfEntry.add(shard);
        }
        return decision.result();
    }

    void finishEntry(long index) {
        tasks.checkRunning();
        if (index <= appliedIndex) {
            throw new IllegalStateException(
                    "log entry out of order: index=" + index + ", appliedIndex=" + appliedIndex);
        }
        activeBuffer.indexNewMutations();
        for (int shard : shardsOfEntry.removeAll()) {
            heads.setRelease(shard, new ShardHead(leases[shard], activeBuffer.getEndPosition()));
            changedShards.set(shard);
        }
        appliedIndex = index;
        if (activeBuffer.isNearlyFull()) switchBuffers();
        if (System.nanoTime() - lastFlushNanos > MAX_FLUSH_INTERVAL.toNanos() && lastFlush.isDone()) {
            var unused = flushState(); // A failure is recorded in tasks.
        }
    }

    CompletableFuture<Void> flushState() {
        // A separate thread waits for the flush, so that the writer thread can continue with the next buffer.
        CompletableFuture<Void> flush =
                submitWrite().thenCompose(unused -> tasks.runTask(flushThread, database::flushMemtables));
        lastFlush = flush;
        lastFlushNanos = System.nanoTime();
        return flush;
    }

    CompletableFuture<Long> computeChecksum() {
        var unused = submitWrite(); // If it fails, the next task of the writer thread fails too.
        CompletableFuture<Long> checksum = tasks.callTask(writerThread, database::takeSnapshot)
                .thenCompose(snapshot -> tasks.callTask(checksumThread, () -> computeChecksum(snapshot)));
        lastChecksum = checksum;
        return checksum;
    }

    /** Waits for the futures that this state has returned, which closing would fail. */
    void waitForPendingResults() {
        CompletableFuture.allOf(lastFlush, lastChecksum).join();
    }

    /** Returns null if the shard has not reached the operation's {@code minSequence}. Any thread may call it. */
    @Nullable
    ReadResult read(ReadOperation operation) {
        Lock read = reads.startRead();
        try {
            tasks.checkRunning();
            // The head is read first, so the buffers or the database hold every mutation before its position.
            ShardHead head = getHead(operation.shard());
            BufferedView view = new BufferedView(
                    operation.shard(),
                    head.lease(),
                    head.endPosition(),
                    Objects.requireNonNull(readableBuffers.get()),
                    database);
            return switch (LeaseRules.decideRead(head.lease(), operation)) {
                case FENCED -> ReadResult.FENCED;
                case NOT_APPLIED -> null;
                case SERVE ->
                    operation instanceof ReadOperation.Scan scan
                            ? view.scanRows(scan, compactor)
                            : view.getValues(((ReadOperation.Get) operation).keys());
            };
        } catch (RocksDBException e) {
            tasks.recordFailure(e);
            throw new IllegalStateException("cannot read shard " + operation.shard() + ": " + e.getMessage(), e);
        } finally {
            read.unlock();
        }
    }

    void saveCheckpoint(Path directory) throws IOException {
        database.saveCheckpoint(directory);
    }

    Map<String, Long> getStatistics() {
        Map<String, Long> statistics = database.getStatistics();
        statistics.put("written_rows_total", writer.getPutCount());
        statistics.put("written_tombstones_total", writer.getTombstoneCount());
        statistics.put("swept_rows_total", sweeper.getDeletedCount());
        statistics.put("tombstone_compactions_total", compactor.getCompactionCount());
        statistics.put(
                "apply_stall_millis_total", Duration.ofNanos(stallNanos.sum()).toMillis());
        return statistics;
    }

    /** Discards what is not flushed. No other method may be running. */
    @Override
    public void close() {
        tasks.stopTasks(() -> {
            compactor.cancelCompactions();
            database.getRocksDb().cancelAllBackgroundWork(/* wait= */ false);
        });
        compactor.close();
        database.close();
    }

    private ShardHead getHead(int shard) {
        ShardHead head = heads.getAcquire(shard);
        return head != null ? head : INITIAL_HEAD;
    }

    private void appendMutations(int shard, byte[] encoded) {
        MutationBuffer buffer = activeBuffer.ensureCapacity(encoded);
        if (buffer != activeBuffer) {
            activeBuffer = buffer;
            readableBuffers.updateAndGet(
                    buffers -> buffers.size() == 1 ? List.of(buffer) : List.of(buffer, buffers.get(1)));
        }
        buffer.appendMutations(shard, encoded);
    }

    private void switchBuffers() {
        MutationBuffer fullBuffer = activeBuffer;
        var unused = submitWrite(); // If it fails, the next task of the writer thread fails too.
        long startNanos = System.nanoTime();
        activeBuffer = spareBuffer.join();
        stallNanos.add(System.nanoTime() - startNanos);
        activeBuffer.setFirstPosition(fullBuffer.getEndPosition());
        submittedMutationCount = 0;
        readableBuffers.set(List.of(activeBuffer, fullBuffer));
        spareBuffer = tasks.callTask(writerThread, () -> {
            readableBuffers.updateAndGet(buffers -> List.of(buffers.get(0)));
            reads.waitForRunningReads();
            return fullBuffer.recycle(bufferBytes);
        });
    }

    /** Has the writer thread bring the database to the applied index. Call it only between entries. */
    private CompletableFuture<Void> submitWrite() {
        Map<Integer, LeaseRecord> changedLeases = new HashMap<>();
        changedShards.stream().forEach(shard -> changedLeases.put(shard, leases[shard]));
        changedShards.clear();
        Metadata metadata = new Metadata(appliedIndex, changedLeases);
        MutationBuffer buffer = activeBuffer;
        int fromIndex = submittedMutationCount;
        int limit = buffer.getMutationCount();
        submittedMutationCount = limit;
        return tasks.runTask(writerThread, () -> {
            reads.waitForRunningReads();
            writer.writeRange(buffer, fromIndex, limit, metadata);
            sweeper.onMetadataWritten(metadata);
        });
    }

    private long computeChecksum(Snapshot snapshot) throws RocksDBException {
        try {
            return StateChecksum.computeChecksum(database, snapshot, tasks);
        } finally {
            database.releaseSnapshot(snapshot);
        }
    }
}
