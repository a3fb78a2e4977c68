package io.fenceq.core.shard.row;

import static com.google.common.base.Preconditions.checkState;
import static io.fenceq.core.common.Context.MILLISECOND;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.fenceq.core.common.Timers;
import io.fenceq.core.environment.Preloadable;
import io.fenceq.core.format.RecordCopies;
import io.fenceq.core.format.RowDigest;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.shard.storage.Row;
import io.fenceq.core.shard.storage.ShardStorage;
import io.fenceq.protocol.v1.TaskState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The young tasks of one shard that are each stored as one {@code CombinedTask} row, instead of the rows of the task, its body and
 * its indexes. An ordering key whose tasks are all combined needs no row either. A task can be combined from its creation through
 * its first lease. The next change after that, which is nearly always its completion, splits it into the ordinary rows. So do a
 * wait of a second, a scan whose page has its index row, and the next owner before it opens the shard. A shard keeps only one page
 * of leases combined for longer than a second, which bounds the work of that owner. See journal/combined-rows.md.
 *
 * <p>Invariant: a combined task is pinned in memory with its body, its ordering key and its partition, and is in the window of each
 * of its indexes, so no read needs their rows. Whatever reads those tables without the row cache must ask this class.
 */
public final class CombinedTasks implements Preloadable {
    /** A leased task keeps a body up to this size in memory. */
    public static final int MAX_BODY_BYTES = 2_560;

    /** The time after which a task that awaits its first lease has its ordinary rows. */
    public static final long MAX_WAIT_MILLIS = 1_000;

    /** A larger body has its ordinary row from the start, so that no split and no later lease writes it again. */
    static final int MAX_INLINE_BODY_BYTES = 512;

    /** Bounds a takeover's delay. A saturated shard has leased several pages of tasks, and then needs the cheap rows most. */
    private static final int MAX_PAGE_COUNT = 8;

    private final ShardStorage storage;
    private final Predicate<TaskRow> isPartitionConsumed;
    private final Timers.Timer waitTimer;
    private final List<@Nullable TaskRow> tasksBySlot = new ArrayList<>();
    private final IntArrayList freeSlots = new IntArrayList();

    /** The tasks below this ID existed at the previous check of their waits. */
    private long checkedTaskIdLimit;

    private int unleasedCount;
    private boolean isClosed;

    /** {@code isPartitionConsumed} tells whether workers have tasks of a task's partition. If not, its tasks start a backlog. */
    public CombinedTasks(ShardStorage storage, Predicate<TaskRow> isPartitionConsumed) {
        this.storage = storage;
        this.isPartitionConsumed = isPartitionConsumed;
        waitTimer = storage.context.timers.create(this::splitOldTasks);
    }

    @Override
    public int preloadMemory() {
        return freeSlots.elements().length + (tasksBySlot.isEmpty() || tasksBySlot.get(0) == null ? 0 : 1);
    }

    public int getMaxTaskCount() {
        return MAX_PAGE_COUNT * storage.context.options.maxPageRows();
    }

    /** Call when {@code task} has been created and appended. Its state at the end of each commit decides whether it stays combined. */
    public void addTask(TaskRow task, Row partition) {
        checkState(task.combinedTasks == null, "taskId=%s is already combined", task.record.taskId);
        if (!task.isInIndexWindow
                || !task.isNewInOpenCommit()
                || task.record.bodyBytes > MAX_BODY_BYTES
                || countTasks() >= getMaxTaskCount()) return;
        if (freeSlots.isEmpty()) {
            freeSlots.add(tasksBySlot.size());
            tasksBySlot.add(null);
        }
        task.combinedSlot = freeSlots.popInt();
        tasksBySlot.set(task.combinedSlot, task);
        if (hasExcessTasks()) scheduleWaitCheck();
        task.combinedTasks = this;
        task.combinedPartition = partition;
        storage.rows.pin(task);
        storage.rows.pin(partition);
        KeyRow key = task.findKeyRow();
        if (key == null) return;
        task.combinedKey = key;
        key.combinedTaskCount++;
        storage.rows.pin(key);
    }

    /**
     * Splits the first {@code maxCount} tasks that would have an index row from {@code fromKey} to before {@code toKey}. The caller is
     * between two atomic changes.
     *
     * @return the key of the first such row whose task stays combined, or null
     */
    public byte @Nullable [] splitRange(byte[] fromKey, byte[] toKey, int maxCount) {
        boolean hasStateRows =
                fromKey[0] >= RowKeys.STATE_INDEX && fromKey[0] <= RowKeys.getStateTable(TaskState.LEASED);
        if (!hasStateRows && fromKey[0] != RowKeys.SUCCESSOR) return null;
        NavigableMap<byte[], TaskRow> tasksByKey = new TreeMap<>(Arrays::compareUnsigned);
        for (TaskRow task : tasksBySlot) {
            if (task == null) continue;
            byte[] key = hasStateRows ? task.getStateKey() : task.getSuccessorKey();
            if (key == null || Arrays.compareUnsigned(key, fromKey) < 0 || Arrays.compareUnsigned(key, toKey) >= 0)
                continue;
            tasksByKey.put(key, task);
            if (tasksByKey.size() - 1 > maxCount) tasksByKey.pollLastEntry();
        }
        byte[] unsplitKey =
                tasksByKey.size() > maxCount ? tasksByKey.pollLastEntry().getKey() : null;
        tasksByKey.values().forEach(this::splitTask);
        return unsplitKey;
    }

    /**
     * Returns the lowest ID of the queue's combined tasks, or {@link Long#MAX_VALUE}. Every other task that exists by now has a
     * body row from the next commit on.
     */
    public long findMinTaskId(long queueId) {
        long minTaskId = Long.MAX_VALUE;
        for (TaskRow task : tasksBySlot) {
            if (task != null && task.record.queueId == queueId) minTaskId = Math.min(minTaskId, task.record.taskId);
        }
        return minTaskId;
    }

    /** Reports whether the store has the row of a task or an ordering key, or one that stands for it, without loading it. */
    public void probeRow(ByteString key, Consumer<Boolean> onResult) {
        Row row = storage.rows.findRow(key.byteAt(0), RowDigest.fromRowKey(key));
        Runnable readRow =
                () -> storage.reader.readRow(key.toByteArray(), key.size(), value -> onResult.accept(value != null));
        if ((row instanceof TaskRow task && task.combinedTasks != null)
                || (row instanceof KeyRow keyRow && keyRow.combinedTaskCount > 0)) {
            storage.tenure.afterCommit(() -> onResult.accept(true));
        } else if (row != null && row.writeSequence > storage.tenure.getConfirmedSequence()) {
            // That commit may be a split.
            storage.tenure.afterCommit(readRow::run);
        } else {
            readRow.run();
        }
    }

    /** Releases the memory of the tasks that await a lease. Decided changes are still encoded. */
    public void close() {
        isClosed = true;
        waitTimer.cancel();
        for (TaskRow task : tasksBySlot) {
            if (task != null) releaseMemory(task);
        }
    }

    /**
     * Call with the first change of a stored combined task in a commit. That commit may split it, so its key and its partition stay
     * in memory until the store has the task's index rows.
     */
    void recordChange(TaskRow task) {
        storage.tenure.requestCommit(task.hasInlineBody() ? task.record.bodyBytes : 0);
        requireNonNull(task.combinedPartition).markChanged();
        if (task.combinedKey != null) task.combinedKey.markChanged();
    }

    /** Call when the changed {@code task} is encoded. Returns false, and removes it, if it needs the ordinary rows. */
    boolean retainTask(TaskRow task) {
        releaseMemory(task);
        boolean isRetained = !isClosed
                && task.record.bodyId == 0
                && (task.getState() == TaskState.LEASED ? task.leaseIndex >= 0 : tryRetainUnleasedTask(task));
        if (!isRetained) removeTask(task);
        return isRetained;
    }

    /** {@code task} has changed in the open commit. */
    void removeTask(TaskRow task) {
        checkState(
                task.equals(tasksBySlot.set(task.combinedSlot, null)),
                "taskId=%s has a wrong slot",
                task.record.taskId);
        freeSlots.add(task.combinedSlot);
        releaseMemory(task);
        task.combinedTasks = null;
        storage.rows.unpin(task);
        storage.rows.unpin(requireNonNull(task.combinedPartition));
        task.combinedPartition = null;
        KeyRow key = task.combinedKey;
        if (key == null) return;
        task.combinedKey = null;
        key.combinedTaskCount--;
        storage.rows.unpin(key);
    }

    private boolean tryRetainUnleasedTask(TaskRow task) {
        boolean isInOneIndex =
                task.getState() == TaskState.READY ? task.record.getRank() == 0 : task.record.isSuccessor;
        if (!isInOneIndex
                || !task.hasInlineBody()
                || !RecordCopies.isCopyable(task.record)
                || !isPartitionConsumed.test(task)) return false;
        int byteCount = task.estimateBytes();
        if (!storage.rows.tryReserveBytes(byteCount)) return false;
        task.reservedCacheBytes = byteCount;
        if (unleasedCount++ == 0) scheduleWaitCheck();
        return true;
    }

    private void releaseMemory(TaskRow task) {
        if (task.reservedCacheBytes == 0) return;
        storage.rows.releaseBytes(task.reservedCacheBytes);
        task.reservedCacheBytes = 0;
        unleasedCount--;
    }

    private void scheduleWaitCheck() {
        waitTimer.scheduleWithin(MAX_WAIT_MILLIS * MILLISECOND / 2);
    }

    private int countTasks() {
        return tasksBySlot.size() - freeSlots.size();
    }

    private boolean hasExcessTasks() {
        return countTasks() > storage.context.options.maxPageRows();
    }

    private void splitOldTasks() {
        for (int slot = 0; slot < tasksBySlot.size(); slot++) {
            TaskRow task = tasksBySlot.get(slot);
            if (task == null) continue;
            boolean isOld = task.getState() == TaskState.LEASED
                    ? hasExcessTasks()
                            && storage.context.getNanos() - task.attemptStartNanos >= MAX_WAIT_MILLIS * MILLISECOND
                    : task.record.taskId < checkedTaskIdLimit;
            if (isOld) splitTask(task);
        }
        checkedTaskIdLimit = storage.tenure.getTaskIdLimit();
        if (unleasedCount > 0 || hasExcessTasks()) scheduleWaitCheck();
    }

    private void splitTask(TaskRow task) {
        task.requireOwnRows();
        storage.tenure.sealBatchIfFull();
    }
}
