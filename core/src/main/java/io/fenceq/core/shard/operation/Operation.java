package io.fenceq.core.shard.operation;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.fenceq.core.common.Paging;
import io.fenceq.core.format.IndexEntry;
import io.fenceq.core.format.RecordCopies;
import io.fenceq.core.format.RowDigest;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.lease.Tenure;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.core.shard.partition.Partitions;
import io.fenceq.core.shard.partition.QueuePartition;
import io.fenceq.core.shard.row.ChangeRow;
import io.fenceq.core.shard.row.DeduplicationRow;
import io.fenceq.core.shard.row.KeyRow;
import io.fenceq.core.shard.row.MessageRow;
import io.fenceq.core.shard.row.TaskRow;
import io.fenceq.core.shard.storage.ReadWaiter;
import io.fenceq.core.shard.storage.Row;
import io.fenceq.core.shard.storage.ShardStorage;
import io.fenceq.store.ReadResult;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * One atomic change or query of a shard.
 *
 * <p>{@link #run} first requires the rows that it needs. If one must be read, it returns without having changed
 * anything, and runs again from the start when the reads have ended. So it always decides on current state, and
 * operations that wait do not delay the others.
 */
public abstract class Operation implements ReadWaiter, Partitions.LazyQueueSource {

    /** Of a task with the longest history, or a queue with the most labels. */
    private static final int MAX_RECORD_BYTES = 40 << 10;

    private final OperationScheduler scheduler;
    private final List<Row> pinnedRows = new ArrayList<>(4);
    private int waitCount;
    private long reservedBytes;
    private boolean isWaitingForMemory;
    private boolean isEnded;
    private ReadResult.@Nullable Rows scanResult;

    protected Operation(OperationScheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** The operation is finished if it is not waiting when this returns. */
    public abstract void run();

    /** The shard closed before the operation changed anything. */
    protected void onAborted() {}

    /** The operation has finished, timed out or been aborted. */
    protected void onEnded() {}

    public final boolean isWaiting() {
        return waitCount > 0;
    }

    public final boolean isEnded() {
        return isEnded;
    }

    @Override
    public final void beginWait() {
        waitCount++;
    }

    @Override
    public final void endWait() {
        if (--waitCount == 0 && !isEnded) scheduler.resume(this);
    }

    final void end() {
        if (isEnded) return;
        isEnded = true;
        for (Row row : pinnedRows) {
            if (isWaiting()) row.removeWaiter(this);
            scheduler.storage.rows.unpin(row);
        }
        pinnedRows.clear();
        if (isWaitingForMemory) scheduler.memory.cancelWait(this);
        if (reservedBytes > 0) releaseMemoryAfterCommit(scheduler.memory, reservedBytes);
        onEnded();
    }

    /**
     * Reserves memory until the operation's commit, or makes it wait and returns false. Only the first reservation counts,
     * because operations that hold memory while they wait for more could block each other.
     */
    public final boolean requireMemory(long byteCount) {
        if (reservedBytes > 0 || byteCount == 0) return true;
        if (isWaitingForMemory) return false;
        if (scheduler.memory.tryAcquire(this, byteCount)) {
            reservedBytes = byteCount;
            return true;
        }
        isWaitingForMemory = true;
        beginWait();
        return false;
    }

    /** Ends the reservation of an operation that leaves nothing for a commit, and so saves that commit. */
    protected final void releaseMemory() {
        scheduler.memory.releaseBytes(reservedBytes);
        reservedBytes = 0;
    }

    public final boolean isWaitingForMemory() {
        return isWaitingForMemory;
    }

    final void onMemoryGranted(long byteCount) {
        reservedBytes = byteCount;
        isWaitingForMemory = false;
        endWait();
    }

    public final TaskRow requireTask(ByteString key) {
        return requireTask(RowDigest.fromRowKey(key));
    }

    public final TaskRow requireTask(RowDigest digest) {
        return requireTask(digest, 0);
    }

    public final TaskRow requireTask(IndexEntry pointer) {
        return requireTask(pointer.taskRow(), pointer.recordKibibytes());
    }

    private TaskRow requireTask(RowDigest digest, int expectedKibibytes) {
        return requirePartitionsOf(
                holdRow(scheduler.storage.rows.acquireRow(RowKeys.TASK, digest, expectedKibibytes, TaskRow::new)));
    }

    /** Like {@link #requireTask(RowDigest)}, for a task key of {@code partition} that is probably new. */
    public final TaskRow requireNewTask(QueuePartition partition, RowDigest digest) {
        if (!partition.getDescriptor().getGroup().getHasFilteredKeys()) return requireTask(digest);
        return requirePartitionsOf(
                holdRow(scheduler.storage.rows.acquireFilteredRow(RowKeys.TASK, digest, TaskRow::new)));
    }

    /** Like {@link #requireKey(RowDigest)}, for an ordering key of {@code partition}'s group that is probably idle. */
    public final KeyRow requireIdleKey(QueuePartition partition, RowDigest digest) {
        if (!partition.getDescriptor().getGroup().getHasFilteredKeys()) return requireKey(digest);
        return holdRow(scheduler.storage.rows.acquireFilteredRow(RowKeys.KEY, digest, KeyRow::new));
    }

    /** The partitions of an unfinished or dead-lettered task are in memory unless they were evicted. */
    private TaskRow requirePartitionsOf(TaskRow task) {
        if (!scheduler.partitions.evicted.isEmpty() && task.exists() && !task.isRetired()) {
            requirePartition(task.record.queueId);
            if (task.record.originQueueId != 0) requirePartition(task.record.originQueueId);
        }
        return task;
    }

    /** Requires a task of the ready index, from a pointer that is current or whose row is in memory. */
    public final TaskRow requireReadyTask(IndexEntry pointer) {
        if (TaskRow.canRestore(scheduler.storage, pointer))
            TaskRow.restoreRow(scheduler.storage, pointer.taskRow(), RecordCopies.restoreReadyRecord(pointer));
        return requireTask(pointer);
    }

    /** Requires a task of the successor index of {@code predecessor}'s ordering key. */
    public final void requireSuccessor(IndexEntry pointer, TaskRow predecessor) {
        if (TaskRow.canRestore(scheduler.storage, pointer))
            TaskRow.restoreRow(
                    scheduler.storage,
                    pointer.taskRow(),
                    RecordCopies.restoreSuccessorRecord(
                            pointer, predecessor.record.getOrderingKey(), predecessor.record.getKeyRow()));
        requireTask(pointer);
    }

    /** Waits until the body of {@code task}, which is loaded, is in memory or no longer exists. */
    public final void requireBody(TaskRow task) {
        if (requireMemory(task.estimateBodyReadBytes())) task.loadBody(this);
    }

    public final KeyRow requireKey(ByteString key) {
        return requireKey(RowDigest.fromRowKey(key));
    }

    public final KeyRow requireKey(RowDigest digest) {
        return holdRow(scheduler.storage.rows.acquireRow(RowKeys.KEY, digest, 0, KeyRow::new));
    }

    /** {@code task} is loaded, and has an ordering key. */
    @CanIgnoreReturnValue
    public final KeyRow requireKeyOf(TaskRow task) {
        if (task.leasedKey == null) return requireKey(requireNonNull(task.record.keyRow));
        scheduler.storage.rows.pin(task.leasedKey);
        return holdRow(task.leasedKey);
    }

    /** Requires the ordering keys of {@code tasks}, which are loaded. Returns whether all are in memory. */
    public final boolean requireKeys(List<TaskRow> tasks) {
        for (TaskRow task : tasks) {
            if (task.hasOrderingKey()) requireKeyOf(task);
        }
        return !isWaiting();
    }

    public final DeduplicationRow requireDeduplication(ByteString key) {
        return requireRow(key, DeduplicationRow::new);
    }

    /** Returns null if {@code changeId} is empty: the request is no change. */
    public final @Nullable ChangeRow requireChange(ByteString changeId) {
        return changeId.isEmpty() ? null : requireRow(RowKeys.forChange(changeId), ChangeRow::new);
    }

    public final <M extends Message> MessageRow<M> requireMessage(ByteString key, Parser<M> parser) {
        return requireRow(key, (storage, rowKey) -> new MessageRow<>(storage, rowKey, parser));
    }

    /** Requires the task of each row of an index page. */
    public final List<TaskRow> requireTasks(ReadResult.Rows page) {
        return page.rows().stream()
                .map(row -> requireTask(IndexPages.parsePointer(row)))
                .toList();
    }

    /**
     * Returns a page that includes everything decided before the first call, or null while waiting for it. Later calls
     * return the same page, until {@link #forgetScan}. It reserves the memory for the page and its tasks.
     */
    public final ReadResult.@Nullable Rows requireScan(byte[] fromKey, byte[] toKey, int maxRows) {
        return requireScan(fromKey, toKey, maxRows, 0);
    }

    /** {@code valueBytes} is the size that the values may have beyond that of index rows. */
    public final ReadResult.@Nullable Rows requireScan(byte[] fromKey, byte[] toKey, int maxRows, int valueBytes) {
        if (scanResult == null
                && requireMemory(valueBytes + Math.min(IndexPages.MAX_PAGE_BYTES, (long) maxRows * MAX_RECORD_BYTES))) {
            beginWait();
            // The scan splits combined tasks, which can seal the batch.
            scheduler.runBetweenChanges(() -> {
                if (!isEnded) startScan(fromKey, toKey, maxRows, valueBytes);
            });
        }
        return scanResult;
    }

    /** The scan ends before the first index row that the store lacks because its task stays combined. */
    private void startScan(byte[] fromKey, byte[] toKey, int maxRows, int valueBytes) {
        byte[] unsplitKey = scheduler.combinedTasks.splitRange(fromKey, toKey, maxRows);
        byte[] endKey = unsplitKey == null ? toKey : unsplitKey;
        scheduler.storage.tenure.afterCommit(() ->
                scheduler.storage.reader.scanRows(fromKey, endKey, maxRows, valueBytes, page -> {
                    if (unsplitKey == null) finishScan(page);
                    else if (!page.rows().isEmpty())
                        finishScan(new ReadResult.Rows(page.sequence(), page.rows(), /* hasMore= */ true));
                    else if (!isEnded) startScan(fromKey, toKey, maxRows, valueBytes);
                }));
    }

    /** Like {@link #requireScan}, but it reserves no memory, and the page may lack uncommitted changes. */
    protected final ReadResult.@Nullable Rows requireCommittedRows(byte[] fromKey, byte[] toKey, int maxRows) {
        if (scanResult == null) {
            beginWait();
            scheduler.storage.reader.scanRows(fromKey, toKey, maxRows, this::finishScan);
        }
        return scanResult;
    }

    private void finishScan(ReadResult.Rows page) {
        scanResult = page;
        endWait();
    }

    /** Like {@link #requireScan}, for a page of a catalog table. {@code pageToken} is the previous page's last name. */
    public final ReadResult.@Nullable Rows requireNames(byte table, String namePrefix, String pageToken, int pageSize) {
        byte[] prefix = RowKeys.forNamePrefix(table, namePrefix);
        byte[] fromKey = pageToken.isEmpty()
                ? prefix
                : RowKeys.getNextKey(RowKeys.forName(table, pageToken).toByteArray());
        return requireScan(fromKey, RowKeys.getPrefixEnd(prefix), Paging.getPageSize(pageSize));
    }

    public final void forgetScan() {
        scanResult = null;
    }

    private void releaseMemoryAfterCommit(OperationMemory memory, long byteCount) {
        scheduler.storage.tenure.afterCommit(new Tenure.CommitCallback() {
            @Override
            public void onCommitted() {
                memory.releaseBytes(byteCount);
            }

            @Override
            public void onAbandoned(boolean wasSent) {
                memory.releaseBytes(byteCount);
            }
        });
    }

    public final <R extends Row> R requireRow(ByteString key, BiFunction<ShardStorage, ByteString, R> factory) {
        return holdRow(scheduler.storage.rows.acquireRow(key, factory));
    }

    /** The partition may not exist. */
    @CanIgnoreReturnValue
    public QueuePartition requirePartition(long queueId) {
        return holdRow(scheduler.partitions.acquirePartition(queueId, this));
    }

    @Override
    public @Nullable QueueDescriptor findLazyQueue(long queueId) {
        return null;
    }

    /** Keeps the pin of {@code row} until the operation ends, and waits for its read. */
    private <R extends Row> R holdRow(R row) {
        pinnedRows.add(row);
        row.awaitLoad(this);
        return row;
    }
}
