package io.fenceq.store.raft.state;

import com.google.common.collect.Iterables;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.Mutations;
import io.fenceq.store.raft.consensus.StatePosition;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.rocksdb.RocksDBException;

/**
 * The {@link MutationBuffer}s of a group, and the order in which they reach the database.
 *
 * <p>The apply thread appends to the active buffer and queues ranges of it. The writer thread writes a range after {@link
 * #WRITE_DELAY}, or earlier if its buffer is needed again, and omits each mutation that a later one has replaced by then.
 * A row that lives for less than that time therefore never reaches the database. See {@link Metadata} for what this
 * means after a restart.
 *
 * <p>The writer thread prepares up to {@link #MAX_SPARE_BUFFER_COUNT} empty buffers. When it falls behind, the last one lets the
 * apply thread continue while brokers hold back the enqueues into backlogs; see {@link #isWriterBehind}.
 */
final class WriteBehindQueue {
    private static final Duration WRITE_DELAY = Duration.ofSeconds(3);
    private static final int MAX_SPARE_BUFFER_COUNT = 2;

    // Without a spare buffer, the writer thread counts as behind below the first of these free fractions of the active
    // one. Entries are
    // delayed only below the second, which leaves room for the enqueues that were admitted before the brokers knew.
    private static final double BEHIND_FREE_FRACTION = 0.875;
    private static final double PACED_FREE_FRACTION = 0.625;

    private final StorageResources resources;
    private final BackgroundTasks tasks;
    private final Executor writerThread;
    private final ReadBarrier reads;
    private final NetEffectWriter writer;
    private final Consumer<Metadata> onMetadataWritten;
    private final Supplier<StatePosition> positionSupplier;
    private final Queue<Range> queuedRanges = new ConcurrentLinkedQueue<>();
    private final LongAdder stallNanos = new LongAdder();

    /** The newest first. It includes every buffer that is not completely written. */
    private final AtomicReference<List<MutationBuffer>> readableBuffers;

    private volatile Horizon horizon;

    /** The latest spare buffer that was late. */
    private volatile CompletableFuture<?> lateBuffer = CompletableFuture.completedFuture(true);

    // Only the writer thread uses these fields.
    private long consistentIndex;
    private int bufferCount = 2;

    // Only the apply thread uses these fields.
    private final ApplyPacer pacer = new ApplyPacer();
    /** The spare buffers after {@link #nextBuffer}. */
    private final Queue<CompletableFuture<MutationBuffer>> laterBuffers = new ArrayDeque<>();

    private CompletableFuture<MutationBuffer> nextBuffer;
    private MutationBuffer activeBuffer;
    private int queuedMutationCount;

    /** The last finished entry with mutations, and the position after them. */
    private record Horizon(long entryIndex, long endPosition) {}

    /** The mutations with {@code fromIndex <= index < limit}, which end with the entry at {@code appliedIndex}. */
    private record Range(
            MutationBuffer buffer,
            int fromIndex,
            int limit,
            long appliedIndex,
            Map<Integer, LeaseRecord> changedLeases,
            CompletableFuture<Void> written) {}

    WriteBehindQueue(
            RowDatabase database,
            StorageResources resources,
            long consistentIndex,
            Supplier<StatePosition> positionSupplier,
            BackgroundTasks tasks,
            Executor writerThread,
            ReadBarrier reads,
            Consumer<Metadata> onMetadataWritten) {
        this.tasks = tasks;
        this.writerThread = writerThread;
        this.reads = reads;
        this.positionSupplier = positionSupplier;
        this.onMetadataWritten = onMetadataWritten;
        this.resources = resources;
        writer = new NetEffectWriter(database);
        this.consistentIndex = consistentIndex;
        horizon = new Horizon(0, 0);
        activeBuffer = resources.takeBuffer();
        nextBuffer = CompletableFuture.completedFuture(resources.takeBuffer());
        readableBuffers = new AtomicReference<>(List.of(activeBuffer));
    }

    /** Returns the buffers, the newest first. They stay valid until the caller's read ends. */
    List<MutationBuffer> getReadableBuffers() {
        return Objects.requireNonNull(readableBuffers.get());
    }

    void addStatistics(Map<String, Long> statistics) {
        statistics.put("buffered_mutations_total", horizon.endPosition());
        statistics.put("written_rows_total", writer.getPutCount());
        statistics.put("written_tombstones_total", writer.getTombstoneCount());
        statistics.put(
                "apply_stall_millis_total", Duration.ofNanos(stallNanos.sum()).toMillis());
    }

    /** No read may see {@code mutations} before {@link #indexMutations}. */
    void appendMutations(int shard, Mutations mutations) {
        MutationBuffer buffer = activeBuffer.ensureCapacity(mutations);
        if (buffer != activeBuffer) {
            activeBuffer = buffer;
            updateReadableBuffers(buffers -> prependBuffer(buffer, buffers.subList(1, buffers.size())));
        }
        buffer.appendMutations(shard, mutations);
    }

    /** Makes the appended mutations searchable, and returns the position after them. */
    long indexMutations() {
        activeBuffer.indexMutations();
        return activeBuffer.getEndPosition();
    }

    /** Call it once every new read sees the entry, which may then replace older mutations. */
    void finishEntry(long index) {
        long endPosition = activeBuffer.getEndPosition();
        if (endPosition > horizon.endPosition()) horizon = new Horizon(index, endPosition);
    }

    boolean hasSpareBuffer() {
        return nextBuffer.isDone();
    }

    /** Returns whether further writes at the present rate would have to wait for the disk. Any thread may call it. */
    boolean isWriterBehind() {
        return !lateBuffer.isDone();
    }

    boolean isActiveBufferFull() {
        return activeBuffer.getFreeFraction() <= 0;
    }

    /** Queues the mutations since the previous call, between two entries. The future completes once they are written. */
    CompletableFuture<Void> queueRange(long appliedIndex, Map<Integer, LeaseRecord> changedLeases) {
        int limit = activeBuffer.getMutationCount();
        CompletableFuture<Void> written = new CompletableFuture<>();
        queuedRanges.add(new Range(activeBuffer, queuedMutationCount, limit, appliedIndex, changedLeases, written));
        queuedMutationCount = limit;
        Executor timer = CompletableFuture.delayedExecutor(WRITE_DELAY.toNanos(), TimeUnit.NANOSECONDS, Runnable::run);
        timer.execute(() -> {
            var unused = writeRangesUpTo(appliedIndex).exceptionally(failure -> {
                written.completeExceptionally(failure);
                return null;
            });
        });
        return written;
    }

    /**
     * Writes the queued ranges up to {@code appliedIndex} without delay. If that is the last finished entry, the database
     * holds exactly its state when the writer thread starts the caller's next task.
     */
    CompletableFuture<Void> writeRangesUpTo(long appliedIndex) {
        // The horizon is read before the task is queued, so no task has a horizon beyond an entry that finishes later.
        Horizon currentHorizon = horizon;
        return tasks.runTask(writerThread, () -> {
            for (Range range = queuedRanges.peek();
                    range != null && range.appliedIndex() <= appliedIndex;
                    range = queuedRanges.peek()) {
                writeOldestRange(currentHorizon);
            }
        });
    }

    /** Call it after an entry that has not filled the active buffer. It waits only without a spare buffer. */
    void paceEntry() {
        if (hasSpareBuffer()) return;
        double freeFraction = activeBuffer.getFreeFraction();
        if (freeFraction < BEHIND_FREE_FRACTION) lateBuffer = nextBuffer;
        long startNanos = System.nanoTime();
        long delayNanos = pacer.computeDelayNanos(Math.min(1, freeFraction / PACED_FREE_FRACTION), startNanos);
        if (delayNanos == 0) return;
        nextBuffer
                .copy()
                .completeOnTimeout(activeBuffer, delayNanos, TimeUnit.NANOSECONDS)
                .join();
        stallNanos.add(System.nanoTime() - startNanos);
    }

    /** Call it after {@link #queueRange}. It waits only if all buffers are full. */
    void switchBuffers() {
        long endPosition = activeBuffer.getEndPosition();
        long startNanos = System.nanoTime();
        lateBuffer = nextBuffer;
        MutationBuffer buffer = nextBuffer.join();
        stallNanos.add(System.nanoTime() - startNanos);
        pacer.startBuffer(System.nanoTime());
        buffer.setFirstPosition(endPosition);
        activeBuffer = buffer;
        queuedMutationCount = 0;
        updateReadableBuffers(buffers -> prependBuffer(buffer, buffers));
        Horizon currentHorizon = horizon;
        // Beside the active buffer, at least one stays unwritten, so that its short-lived rows are omitted.
        int spareCount = Math.min(MAX_SPARE_BUFFER_COUNT, resources.getMaxBufferCount() - 2);
        while (laterBuffers.size() < spareCount)
            laterBuffers.add(tasks.callTask(writerThread, () -> prepareSpareBuffer(currentHorizon)));
        nextBuffer = laterBuffers.remove();
    }

    /** Lets the group's next state use the buffers. No thread may use this queue during or after the call. */
    void returnBuffers() {
        // After a failed switch, the spare buffer is also the active one.
        Set<MutationBuffer> buffers = new HashSet<>(getReadableBuffers());
        for (CompletableFuture<MutationBuffer> spare : Iterables.concat(List.of(nextBuffer), laterBuffers)) {
            if (spare.isDone() && !spare.isCompletedExceptionally()) buffers.add(spare.join());
        }
        buffers.forEach(resources::returnBuffer);
    }

    /** Reuses the oldest buffer if it is written or no more are allowed, and otherwise takes another. */
    private MutationBuffer prepareSpareBuffer(Horizon currentHorizon) throws RocksDBException, IOException {
        List<MutationBuffer> current = getReadableBuffers();
        MutationBuffer oldest = current.get(current.size() - 1);
        while (current.size() == 1 || hasQueuedRange(oldest)) {
            if (bufferCount < resources.getMaxBufferCount()) {
                bufferCount++;
                return resources.takeBuffer();
            }
            writeOldestRange(currentHorizon);
        }
        updateReadableBuffers(buffers -> buffers.subList(0, buffers.size() - 1));
        reads.waitForRunningReads();
        return oldest.recycle(resources.getBufferBytes());
    }

    /** Compares positions, because a range may refer to a buffer that a larger copy has replaced. */
    private boolean hasQueuedRange(MutationBuffer oldest) {
        Range range = queuedRanges.peek();
        return range != null && range.buffer().getFirstPosition() <= oldest.getFirstPosition();
    }

    private void writeOldestRange(Horizon currentHorizon) throws RocksDBException, IOException {
        Range range = queuedRanges.remove();
        // Two threads submit tasks, so their horizons can arrive out of order.
        consistentIndex = Math.max(consistentIndex, currentHorizon.entryIndex());
        // Later reads see every mutation before the horizon in the buffers, so they miss none that the write omits, and
        // the database is never newer than their view.
        reads.waitForRunningReads();
        Metadata metadata =
                new Metadata(range.appliedIndex(), consistentIndex, positionSupplier.get(), range.changedLeases());
        writer.writeRange(
                range.buffer(),
                range.fromIndex(),
                range.limit(),
                getReadableBuffers(),
                currentHorizon.endPosition(),
                metadata);
        onMetadataWritten.accept(metadata);
        range.written().complete(null);
    }

    private void updateReadableBuffers(UnaryOperator<List<MutationBuffer>> update) {
        readableBuffers.updateAndGet(buffers -> List.copyOf(update.apply(buffers)));
    }

    private static List<MutationBuffer> prependBuffer(MutationBuffer first, List<MutationBuffer> others) {
        List<MutationBuffer> buffers = new ArrayList<>(others);
        buffers.add(0, first);
        return buffers;
    }
}
