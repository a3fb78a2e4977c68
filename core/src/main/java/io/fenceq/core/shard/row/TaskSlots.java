package io.fenceq.core.shard.row;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.fenceq.core.environment.Preloadable;
import io.fenceq.core.format.RowDigest;
import io.fenceq.core.format.RowKeys;
import io.fenceq.protocol.v1.TaskState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A set of tasks, with a copy of the fields by which they are searched. A search thus has no cache miss per task. */
final class TaskSlots implements Preloadable {
    /** The deadline of a free slot and of a leased task. */
    static final long NO_DEADLINE = Long.MAX_VALUE;

    /** The state table of a task that has changed in the open commit, and so may be in any index. */
    static final byte UNKNOWN_TABLE = 0;

    private static final int MIN_CAPACITY = 8;
    private static final int MAX_SPARSE_CAPACITY = 256;

    private static final int QUEUE_ID_OFFSET = 0;
    private static final int TASK_ID_OFFSET = 1;
    private static final int DEADLINE_OFFSET = 2;
    private static final int STATE_AND_KEY_OFFSET = 3;
    private static final int FIELD_COUNT = 4;

    private @Nullable TaskRow[] tasks = new TaskRow[0];
    private long[] fields = new long[0];
    private IntArrayList freeSlots = new IntArrayList();
    private int slotLimit;

    /** Reads the slot that the next task gets. */
    @Override
    public int preloadMemory() {
        if (freeSlots.isEmpty()) return tasks.length;
        int slot = freeSlots.topInt();
        return (int) getTaskId(slot) + (tasks[slot] == null ? 0 : 1);
    }

    int countTasks() {
        return slotLimit - freeSlots.size();
    }

    /** Returns the slot after the last one that may be in use. Only {@link #addTask} changes the slot of another task. */
    int getSlotLimit() {
        return slotLimit;
    }

    void addTask(TaskRow task, long deadlineNanos) {
        if (slotLimit > MAX_SPARSE_CAPACITY && countTasks() < slotLimit / 8) compactSlots();
        if (freeSlots.isEmpty() && slotLimit == tasks.length) resizeArrays();
        int slot = freeSlots.isEmpty() ? slotLimit++ : freeSlots.popInt();
        task.combinedSlot = slot;
        tasks[slot] = task;
        fields[FIELD_COUNT * slot + QUEUE_ID_OFFSET] = task.record.queueId;
        fields[FIELD_COUNT * slot + TASK_ID_OFFSET] = task.record.taskId;
        invalidateState(slot);
        setDeadlineNanos(slot, deadlineNanos);
    }

    void removeTask(TaskRow task) {
        int slot = task.combinedSlot;
        checkState(task.equals(tasks[slot]), "taskId=%s has a wrong slot", task.record.taskId);
        tasks[slot] = null;
        fields[FIELD_COUNT * slot + QUEUE_ID_OFFSET] = 0;
        setDeadlineNanos(slot, NO_DEADLINE);
        freeSlots.add(slot);
    }

    TaskRow getTask(int slot) {
        return requireNonNull(tasks[slot]);
    }

    /** Returns 0 for a free slot. */
    long getQueueId(int slot) {
        return fields[FIELD_COUNT * slot + QUEUE_ID_OFFSET];
    }

    long getTaskId(int slot) {
        return fields[FIELD_COUNT * slot + TASK_ID_OFFSET];
    }

    long getDeadlineNanos(int slot) {
        return fields[FIELD_COUNT * slot + DEADLINE_OFFSET];
    }

    void setDeadlineNanos(int slot, long deadlineNanos) {
        fields[FIELD_COUNT * slot + DEADLINE_OFFSET] = deadlineNanos;
    }

    /** Copies the state of {@code task}, which stays valid until {@link #invalidateState}. */
    void copyState(TaskRow task) {
        checkState(
                (task.getState() == TaskState.WAITING || !task.record.isSuccessor)
                        && (task.getState() == TaskState.READY || task.record.getRank() == 0),
                "taskId=%s is in an index of another state",
                task.record.taskId);
        long keyBits = task.record.keyRow == null ? 0 : task.record.keyRow.low() << Byte.SIZE;
        fields[FIELD_COUNT * task.combinedSlot + STATE_AND_KEY_OFFSET] =
                keyBits | RowKeys.getStateTable(task.getState());
    }

    void invalidateState(int slot) {
        fields[FIELD_COUNT * slot + STATE_AND_KEY_OFFSET] = UNKNOWN_TABLE;
    }

    byte getStateTable(int slot) {
        return (byte) fields[FIELD_COUNT * slot + STATE_AND_KEY_OFFSET];
    }

    /** The slot's state is known. False positives are possible. */
    boolean mayHaveKey(int slot, RowDigest key) {
        return (fields[FIELD_COUNT * slot + STATE_AND_KEY_OFFSET] & ~0xffL) == key.low() << Byte.SIZE;
    }

    private void compactSlots() {
        int usedCount = 0;
        for (int slot = 0; slot < slotLimit; slot++) {
            TaskRow task = tasks[slot];
            if (task == null) continue;
            tasks[slot] = null;
            task.combinedSlot = usedCount++;
            tasks[task.combinedSlot] = task;
            System.arraycopy(fields, FIELD_COUNT * slot, fields, FIELD_COUNT * task.combinedSlot, FIELD_COUNT);
        }
        slotLimit = usedCount;
        freeSlots = new IntArrayList();
        resizeArrays();
    }

    private void resizeArrays() {
        tasks = Arrays.copyOf(tasks, Math.max(MIN_CAPACITY, 2 * slotLimit));
        fields = Arrays.copyOf(fields, FIELD_COUNT * tasks.length);
    }
}
