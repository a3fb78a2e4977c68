package io.fenceq.core.shard.partition;

import static com.google.common.base.Preconditions.checkState;

import io.fenceq.core.environment.Preloadable;
import io.fenceq.core.format.IndexEntry;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.proto.ReadyIndexRecord;
import io.fenceq.core.shard.partition.PartitionOperations.PendingLease;
import io.fenceq.core.shard.row.TaskRow;
import io.fenceq.core.shard.storage.PagedIndex;
import io.fenceq.protocol.v1.TaskState;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One order of a partition's ready tasks: all of them by task ID, or some of them by a rank and then by task ID. */
final class ReadyIndex implements Preloadable {
    static final byte STATE_TABLE = RowKeys.getStateTable(TaskState.READY);
    private static final IndexEntry START = IndexEntry.createPosition(0, 0);

    private final QueuePartition partition;
    private final ReadyWindows windows;
    private final byte table;
    private final long maxRank;
    private long taskCount;
    private IndexEntry minPosition = START;
    private int windowSlot = ReadyWindows.NO_SLOT;
    private boolean isClosed;
    // Their tasks are still ready, but were taken from entries. Those that have ended are removed lazily.
    private @Nullable PriorityQueue<PendingLease> waitingLeases;

    ReadyIndex(QueuePartition partition, byte table) {
        this(partition, table, Long.MAX_VALUE);
    }

    /** The index ends with the entries of {@code maxRank}. */
    ReadyIndex(QueuePartition partition, byte table, long maxRank) {
        this.maxRank = maxRank;
        this.partition = partition;
        this.table = table;
        windows = partition.partitions.resources.readyWindows;
    }

    @Override
    public int preloadMemory() {
        PagedIndex entries = windows.findWindow(windowSlot);
        return entries == null ? 0 : entries.preloadMemory();
    }

    long countTasks() {
        return taskCount;
    }

    /** Returns whether every task has been taken. */
    boolean isEmpty() {
        return taskCount == 0 || getEntries().isEmpty();
    }

    /** Returns the first entry that is not taken, or null if none is in memory. */
    @Nullable
    IndexEntry peekFirst() {
        PagedIndex entries = windows.findWindow(windowSlot);
        return entries == null ? null : entries.peekFirst();
    }

    PagedIndex getEntries() {
        PagedIndex entries = windows.findWindow(windowSlot);
        if (entries == null) {
            var storage = partition.getStorage();
            entries = new PagedIndex(
                    storage,
                    storage.resources.readyBudget,
                    this::toRowKey,
                    taskCount == 0 ? PagedIndex.END : minPosition);
            if (!isClosed) windowSlot = windows.addWindow(entries);
        }
        return entries;
    }

    /** Returns whether the entry is near the front. */
    boolean addTask(IndexEntry pointer) {
        boolean isInWindow = getEntries().add(pointer);
        taskCount++;
        return isInWindow;
    }

    void removeTask(IndexEntry position) {
        checkState(taskCount > 0, "removing taskId=%s from an empty index", position.taskId());
        PagedIndex entries = getEntries();
        entries.remove(position);
        if (--taskCount > 0 || !entries.isEmpty() || entries.hasGrown()) return;
        if (IndexEntry.comparePositions(minPosition, START) != 0) minPosition = START;
        discardWindow();
    }

    void addWaitingLease(PendingLease lease) {
        if (waitingLeases == null)
            waitingLeases =
                    new PriorityQueue<>(Comparator.comparing(PendingLease::getPointer, IndexEntry::comparePositions));
        waitingLeases.add(lease);
    }

    /** Returns a lower bound on the positions of all tasks. A new owner scans from there, past the tombstones of a drain. */
    IndexEntry findMinPosition() {
        PagedIndex entries = windows.findWindow(windowSlot);
        if (entries == null || partition.isEvicted()) return minPosition;
        minPosition = taskCount == 0 ? START : entries.getMinPosition();
        if (waitingLeases == null) return minPosition;
        // A closing shard ends its operations, and their tasks stay ready.
        while (partition.partitions.operations.isShardOpen()
                && !waitingLeases.isEmpty()
                && waitingLeases.element().isEnded()) waitingLeases.remove();
        PendingLease lease = waitingLeases.peek();
        if (lease != null && IndexEntry.comparePositions(lease.getPointer(), minPosition) < 0)
            minPosition = lease.getPointer();
        return minPosition;
    }

    boolean canScan() {
        return partition.partitions.operations.isShardOpen();
    }

    /** Starts a {@link ReadyScan} at {@code position}. */
    void scanPage(
            IndexEntry position,
            Predicate<IndexEntry> filter,
            boolean includesKeys,
            BiConsumer<List<TaskRow>, IndexEntry> visitor) {
        partition.partitions.operations.startScan(
                partition, new ReadyScan(toRowKey(position), toRowKey(PagedIndex.END), filter, includesKeys, visitor));
    }

    void restore(long storedCount, long minRank, long minTaskId) {
        taskCount = storedCount;
        if (storedCount > 0) minPosition = IndexEntry.createPosition(minRank, minTaskId);
    }

    void decode(ReadyIndexRecord record) {
        restore(record.getTaskCount(), record.getMinRank(), record.getMinTaskId());
    }

    ReadyIndexRecord.Builder encode() {
        IndexEntry position = findMinPosition();
        return ReadyIndexRecord.newBuilder()
                .setTaskCount(taskCount)
                .setMinRank(position.dueMillis())
                .setMinTaskId(position.taskId());
    }

    void close() {
        // The last commit of a hand-over is encoded after the entries are discarded.
        minPosition = findMinPosition();
        isClosed = true;
        discardWindow();
    }

    private void discardWindow() {
        PagedIndex entries = windows.findWindow(windowSlot);
        if (entries == null) return;
        entries.discard();
        windows.removeWindow(windowSlot);
        windowSlot = ReadyWindows.NO_SLOT;
    }

    private byte[] toRowKey(IndexEntry position) {
        return table == STATE_TABLE
                ? RowKeys.forPair(table, partition.getQueueId(), position.taskId())
                : RowKeys.forRankedTask(
                        table, partition.getQueueId(), Math.min(position.dueMillis(), maxRank), position.taskId());
    }
}
