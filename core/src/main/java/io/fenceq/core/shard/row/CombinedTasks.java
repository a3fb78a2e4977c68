package io.fenceq.core.shard.row;

import static com.google.common.base.Preconditions.checkState;
import static io.fenceq.core.common.Context.MILLISECOND;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.fenceq.core.common.Timers;
import io.fenceq.core.environment.Preloadable;
import io.fenceq.core.format.MutableTaskRecord;
import io.fenceq.core.format.RecordCopies;
import io.fenceq.core.format.RowDigest;
import io.fenceq.core.proto.CombinedTask;
import io.fenceq.core.proto.TaskRecord;
import io.fenceq.core.shard.storage.PagedIndex;
import io.fenceq.core.shard.storage.Row;
import io.fenceq.core.shard.storage.ShardStorage;
import io.fenceq.protocol.v1.TaskState;
import java.util.List;
import java.util.NavigableMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The tasks of one shard that are each stored as one {@code CombinedTask} row, instead of the rows of the task, its body and its
 * indexes. An ordering key whose tasks are all combined needs no row either. A task can be combined from its creation to the end of
 * its first lease. That change, which is nearly always its completion, splits it into the ordinary rows. So do a long wait, a
 * shortage of memory, and a scan whose page has its index row. The next owner reads all combined rows before it opens the shard. See
 * journal/combined-rows.md and journal/waiting-tasks.md.
 *
 * <p>Invariant: a combined task is pinned in memory with its ordering key and its partition, and each of its indexes has its entry
 * in memory, so no read needs their rows. Whatever reads those tables without the row cache must ask this class.
 */
public final class CombinedTasks implements Preloadable {
    /** A leased task keeps a body up to this size in memory. */
    public static final int MAX_BODY_BYTES = 2_560;

    /** The time after which a task that awaits its first lease from one owner gets its ordinary rows. */
    public static final long MAX_WAIT_MILLIS = 10_000;

    /** A larger body has its ordinary row from the start, so that no split and no later lease writes it again. */
    static final int MAX_INLINE_BODY_BYTES = 512;

    /** Bounds a takeover's delay. */
    private static final int MAX_PAGE_COUNT = 64;

    /** The heap size of a waiting task with its ordering key and its index entry, without its texts and its body. */
    private static final int WAITING_TASK_BYTES = 1_000;

    /** That of an ordering key's minimal page of successors, without record copies. */
    private static final int SUCCESSOR_PAGE_BYTES = 1_200;

    /** The deadline of a task until its first commit decides whether it waits, and until the shard opens. */
    private static final long PENDING_DEADLINE = TaskSlots.NO_DEADLINE - 1;

    private static final long MAX_WAIT_NANOS = MAX_WAIT_MILLIS * MILLISECOND;
    private static final long BUDGET_CHECK_INTERVAL_NANOS = 1_000 * MILLISECOND;
    private static final long SPLIT_INTERVAL_NANOS = 20 * MILLISECOND;

    private final ShardStorage storage;
    private final WaitingTaskBudget budget;
    private final Predicate<TaskRow> expectsLease;
    private final Timers.Timer waitTimer;
    private final TaskSlots slots = new TaskSlots();

    /** A lower bound on the deadlines of the waiting tasks. */
    private long minDeadlineNanos = TaskSlots.NO_DEADLINE;

    private int unleasedCount;
    private boolean isClosed;

    /** {@code expectsLease} is false for a task that would probably take memory only to be split later. */
    public CombinedTasks(ShardStorage storage, WaitingTaskBudget budget, Predicate<TaskRow> expectsLease) {
        this.expectsLease = expectsLease;
        this.storage = storage;
        this.budget = budget;
        waitTimer = storage.context.timers.create(this::splitOldTasks);
    }

    @Override
    public int preloadMemory() {
        return slots.preloadMemory();
    }

    public int getMaxTaskCount() {
        return MAX_PAGE_COUNT * storage.context.options.maxPageRows();
    }

    /** Call when the new {@code task} has its ID, before it joins an index. Its state at the end of each commit decides whether it stays combined. */
    public void addTask(TaskRow task, Row partition) {
        if (task.isNewInOpenCommit()
                && task.record.bodyBytes <= MAX_BODY_BYTES
                && slots.countTasks() < getMaxTaskCount()) pinTask(task, partition);
    }

    /** Returns whether the budget has memory for the tasks of {@code rows} that are not leased. */
    public boolean canAdoptTasks(List<CombinedTask> rows) {
        long byteCount = 0;
        for (CombinedTask row : rows) {
            TaskRecord record = row.getRecord();
            if (record.getState() != TaskState.LEASED)
                byteCount += WAITING_TASK_BYTES + record.getSerializedSize() + record.getBodyBytes();
        }
        return budget.hasCapacity(byteCount);
    }

    /** Keeps a task of an earlier tenure combined. Its ordering key is in memory. The caller adds it to its indexes next. */
    public void adoptTask(TaskRow task, Row partition) {
        pinTask(task, partition);
        if (task.writeSequence != storage.tenure.getOpenSequence()) slots.copyState(task);
        if (task.getState() == TaskState.LEASED) slots.setDeadlineNanos(task.combinedSlot, TaskSlots.NO_DEADLINE);
        else reserveMemory(task);
    }

    /** Call when the shard opens. The deadlines of the adopted tasks differ, so that their splits are no burst. */
    public void open() {
        for (int slot = 0; slot < slots.getSlotLimit(); slot++) {
            if (slots.getDeadlineNanos(slot) == PENDING_DEADLINE && slots.getTask(slot).reservedBytes > 0)
                startWait(slot, MAX_WAIT_NANOS - storage.context.random.nextLong(MAX_WAIT_NANOS / 2));
        }
    }

    /**
     * Splits the first {@code maxCount} tasks that would have an index row from {@code fromKey} to before {@code toKey}. The caller is
     * between two atomic changes.
     *
     * @return the key of the first such row whose task stays combined, or null
     */
    public byte @Nullable [] splitRange(byte[] fromKey, byte[] toKey, int maxCount) {
        NavigableMap<byte[], TaskRow> tasksByKey =
                CombinedTaskScan.findFirstTasks(slots, fromKey, toKey, maxCount + 1L);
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
        for (int slot = 0; slot < slots.getSlotLimit(); slot++) {
            if (slots.getQueueId(slot) == queueId) minTaskId = Math.min(minTaskId, slots.getTaskId(slot));
        }
        return minTaskId;
    }

    /** Returns the number of combined tasks that were enqueued in the queue, and are waiting, ready or leased. */
    public int countUnfinishedTasks(long queueId) {
        int taskCount = 0;
        for (int slot = 0; slot < slots.getSlotLimit(); slot++) {
            if (slots.getQueueId(slot) != queueId) continue;
            // A task that has changed in the open commit keeps its slot until that is encoded.
            MutableTaskRecord record = slots.getTask(slot).record;
            boolean isUnfinished = record.state == TaskState.WAITING
                    || record.state == TaskState.READY
                    || record.state == TaskState.LEASED;
            if (isUnfinished && record.taskId == slots.getTaskId(slot)) taskCount++;
        }
        return taskCount;
    }

    /** Returns the queue's combined task with the lowest ID among those in the state WAITING, or null. */
    public @Nullable TaskRow findFirstWaitingTask(long queueId) {
        TaskRow first = null;
        for (int slot = 0; slot < slots.getSlotLimit(); slot++) {
            if (slots.getQueueId(slot) == queueId
                    && slots.getDeadlineNanos(slot) != TaskSlots.NO_DEADLINE
                    && (first == null || slots.getTaskId(slot) < first.record.taskId)
                    && slots.getTask(slot).getState() == TaskState.WAITING) first = slots.getTask(slot);
        }
        return first;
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
        for (int slot = 0; slot < slots.getSlotLimit(); slot++) {
            if (slots.getDeadlineNanos(slot) != TaskSlots.NO_DEADLINE) releaseMemory(slots.getTask(slot));
        }
    }

    /**
     * Call with the first change of a stored combined task in a commit. That commit may split it, so its key and its partition stay
     * in memory until the store has the task's index rows.
     */
    void recordChange(TaskRow task) {
        slots.invalidateState(task.combinedSlot);
        storage.tenure.requestCommit(task.hasBodyRow() ? 0 : task.record.bodyBytes);
        requireNonNull(task.combinedPartition).markChanged();
        if (task.combinedKey != null) task.combinedKey.markChanged();
    }

    /** Call when the changed {@code task} is encoded. Returns false, and removes it, if it needs the ordinary rows. */
    boolean retainTask(TaskRow task) {
        boolean isRetained = !isClosed
                && task.record.bodyId == 0
                && (task.getState() == TaskState.LEASED ? tryRetainLease(task) : tryRetainUnleasedTask(task));
        if (isRetained) slots.copyState(task);
        else removeTask(task);
        return isRetained;
    }

    /** {@code task} has changed in the open commit. */
    void removeTask(TaskRow task) {
        slots.removeTask(task);
        releaseMemory(task);
        task.combinedTasks = null;
        if (task.unstoredEntriesByIndex != null) task.unstoredEntriesByIndex.forEach(PagedIndex::recordStoredEntry);
        task.unstoredEntriesByIndex = null;
        storage.rows.unpin(task);
        storage.rows.unpin(requireNonNull(task.combinedPartition));
        task.combinedPartition = null;
        KeyRow key = task.combinedKey;
        if (key == null) return;
        task.combinedKey = null;
        key.combinedTaskCount--;
        storage.rows.unpin(key);
    }

    private void pinTask(TaskRow task, Row partition) {
        checkState(task.combinedTasks == null, "taskId=%s is already combined", task.record.taskId);
        slots.addTask(task, PENDING_DEADLINE);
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

    private boolean tryRetainLease(TaskRow task) {
        if (task.leaseIndex < 0) return false;
        releaseMemory(task);
        slots.setDeadlineNanos(task.combinedSlot, TaskSlots.NO_DEADLINE);
        task.unstoredEntriesByIndex = null;
        return true;
    }

    private boolean tryRetainUnleasedTask(TaskRow task) {
        boolean awaitsLease = switch (task.getState()) {
            case READY -> true;
            case WAITING -> task.record.isSuccessor;
            case DELAYED ->
                task.record.runAt == 0
                        && task.record.deadlineMillis < storage.tenure.getShardTimeMillis() + MAX_WAIT_MILLIS;
            default -> false;
        };
        if (!awaitsLease || !RecordCopies.isCopyable(task.record)) return false;
        if (task.reservedBytes > 0) return true;
        if (!expectsLease.test(task) || !budget.hasCapacity(estimateBytes(task))) return false;
        reserveMemory(task);
        startWait(task.combinedSlot, MAX_WAIT_NANOS);
        return true;
    }

    /** A body that is not in memory yet can be read ahead. */
    private static int estimateBytes(TaskRow task) {
        boolean pinsStoredSuccessors =
                task.combinedKey != null && task.combinedKey.combinedTaskCount == 1 && task.record.isSuccessor;
        return WAITING_TASK_BYTES
                + (pinsStoredSuccessors ? SUCCESSOR_PAGE_BYTES : 0)
                + task.countVariableBytes()
                + task.record.bodyBytes;
    }

    private void reserveMemory(TaskRow task) {
        task.reservedBytes = estimateBytes(task);
        budget.addBytes(task.reservedBytes);
        unleasedCount++;
    }

    private void releaseMemory(TaskRow task) {
        if (task.reservedBytes == 0) return;
        budget.addBytes(-task.reservedBytes);
        task.reservedBytes = 0;
        unleasedCount--;
    }

    private void startWait(int slot, long waitNanos) {
        long deadlineNanos = storage.context.getNanos() + waitNanos;
        slots.setDeadlineNanos(slot, deadlineNanos);
        if (minDeadlineNanos == TaskSlots.NO_DEADLINE) waitTimer.scheduleWithin(BUDGET_CHECK_INTERVAL_NANOS);
        minDeadlineNanos = Math.min(minDeadlineNanos, deadlineNanos);
    }

    /** Splits up to a page of tasks that have reached their deadline, or whose memory leases need. */
    private void splitOldTasks() {
        long nowNanos = storage.context.getNanos();
        if (unleasedCount > 0 && (minDeadlineNanos <= nowNanos || budget.isExceeded())) {
            int remainingCount = storage.context.options.maxPageRows();
            minDeadlineNanos = nowNanos + MAX_WAIT_NANOS;
            for (int slot = 0; slot < slots.getSlotLimit(); slot++) {
                long deadlineNanos = slots.getDeadlineNanos(slot);
                if (deadlineNanos >= PENDING_DEADLINE) continue;
                if ((deadlineNanos <= nowNanos || budget.isExceeded()) && remainingCount-- > 0)
                    splitTask(slots.getTask(slot));
                else minDeadlineNanos = Math.min(minDeadlineNanos, deadlineNanos);
            }
        }
        if (unleasedCount == 0) {
            minDeadlineNanos = TaskSlots.NO_DEADLINE;
        } else {
            long delayNanos = budget.isExceeded() ? 0 : minDeadlineNanos - nowNanos;
            waitTimer.scheduleWithin(
                    Longs.constrainToRange(delayNanos, SPLIT_INTERVAL_NANOS, BUDGET_CHECK_INTERVAL_NANOS));
        }
    }

    private void splitTask(TaskRow task) {
        task.requireOwnRows();
        storage.tenure.sealBatchIfFull();
    }
}
