package io.fenceq.verification.history;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A summary of the most recent finished tasks, against which delayed hand-outs are checked. A ring of primitives, so
 * that it costs the garbage collector nothing. Thread-safe.
 */
final class FinishedTasks {
    private static final int LOCK_COUNT = 256;
    private static final int SLOT_LENGTH = 4;
    private static final long REFUSED_FLAG = 1L << 32;
    private static final long PUSHED_FLAG = 1L << 33;

    /** Per slot: index + 1, task ID, finishedNanos, and finalAttemptLimit with the flags. */
    private final long[] slots;

    private final Object[] locks = new Object[LOCK_COUNT];
    private final int capacity;

    FinishedTasks(int capacity) {
        this.capacity = capacity;
        this.slots = new long[capacity * SLOT_LENGTH];
        Arrays.setAll(locks, index -> new Object());
    }

    int getCapacity() {
        return capacity;
    }

    void addTask(TaskHistory task) {
        long index = task.description.index();
        int slot = (int) (index % capacity);
        int offset = slot * SLOT_LENGTH;
        AttemptHistory finalAttempt = task.findAttempt(task.finalAttemptLimit);
        synchronized (locks[slot % LOCK_COUNT]) {
            if (slots[offset] <= index + 1) {
                slots[offset] = index + 1;
                slots[offset + 1] = task.taskId;
                slots[offset + 2] = task.finishedNanos;
                slots[offset + 3] = task.finalAttemptLimit
                        | (task.isRefused ? REFUSED_FLAG : 0)
                        | (finalAttempt != null && finalAttempt.isPushed ? PUSHED_FLAG : 0);
            }
        }
    }

    /** True if a later task has replaced whatever was known about task {@code index}. */
    boolean isEvicted(long index) {
        int slot = (int) (index % capacity);
        synchronized (locks[slot % LOCK_COUNT]) {
            return slots[slot * SLOT_LENGTH] > index + 1;
        }
    }

    @Nullable
    TaskHistory restoreTask(HandOut handOut) {
        int slot = (int) (handOut.taskIndex() % capacity);
        int offset = slot * SLOT_LENGTH;
        synchronized (locks[slot % LOCK_COUNT]) {
            if (slots[offset] != handOut.taskIndex() + 1) {
                return null;
            }
            long finishedNanos = slots[offset + 2];
            var description = new TaskDescription(
                    handOut.taskIndex(), handOut.queueIndex(), handOut.keyIndex(), finishedNanos, 0);
            var task = new TaskHistory(description, new Object(), new KeyHistory(), finishedNanos);
            task.isRestored = true;
            task.taskId = slots[offset + 1];
            task.finishedNanos = finishedNanos;
            task.finalAttemptLimit = (int) slots[offset + 3];
            task.isRefused = (slots[offset + 3] & REFUSED_FLAG) != 0;
            if ((slots[offset + 3] & PUSHED_FLAG) != 0) {
                var attempt = new AttemptHistory(task, task.finalAttemptLimit, handOut.workerIndex(), finishedNanos);
                attempt.isPushed = true;
                task.insertAttempt(attempt);
            }
            return task;
        }
    }
}
