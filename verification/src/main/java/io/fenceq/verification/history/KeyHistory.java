package io.fenceq.verification.history;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One ordering key, while it has unfinished tasks. Guarded by the lock of its tasks. */
final class KeyHistory {
    /** The unfinished tasks whose IDs are known, in ID order, which is commit order. */
    @Nullable
    TaskHistory firstTask;

    @Nullable
    TaskHistory lastTask;

    /** Includes the tasks whose IDs are unknown. */
    int unfinishedTaskCount;

    int partition = -1;
    /** The ID of a task in {@link #partition}. */
    long partitionTaskId;

    long highestDeliveredTaskId;

    /** Ignores the tasks whose order is undefined. */
    long highestDeliveredIndex = -1;

    /** When the latest request that could release the key was first sent. */
    long releaseSentNanos = Long.MIN_VALUE;

    int pendingSuccessorCancellationCount;

    /** A task that was enqueued before this time may have been cancelled with a predecessor. */
    long successorsCancelledNanos = Long.MIN_VALUE;

    /**
     * The IDs of the hand-outs that have raised {@link #highestDeliveredIndex} since the first cancellation of successors. A cancelled
     * task's ID can become known after them. One entry with the ID 0 stands for all earlier hand-outs.
     */
    private @Nullable NavigableMap<Long, Long> deliveredIdsByIndex;

    /** The order of the task is defined. */
    void recordDeliveredIndex(long index, long taskId) {
        if (index <= highestDeliveredIndex) return;
        if (deliveredIdsByIndex == null
                && (pendingSuccessorCancellationCount > 0 || successorsCancelledNanos != Long.MIN_VALUE))
            deliveredIdsByIndex = new TreeMap<>(Map.of(highestDeliveredIndex, 0L));
        if (deliveredIdsByIndex != null) deliveredIdsByIndex.put(index, taskId);
        highestDeliveredIndex = index;
    }

    /** Returns whether a later call than that of {@code index} has been handed out, and may have been committed before {@code taskId}. */
    boolean isOvertaken(long index, long taskId) {
        if (index >= highestDeliveredIndex) return false;
        return deliveredIdsByIndex == null
                || deliveredIdsByIndex.higherEntry(index).getValue() <= taskId;
    }

    void insertTask(TaskHistory task) {
        TaskHistory previous = lastTask;
        while (previous != null && previous.taskId > task.taskId) {
            previous = previous.previousTask;
        }
        linkTasks(task, previous == null ? firstTask : previous.nextTask);
        linkTasks(previous, task);
    }

    void removeTask(TaskHistory task) {
        linkTasks(task.previousTask, task.nextTask);
        task.previousTask = null;
        task.nextTask = null;
    }

    private void linkTasks(@Nullable TaskHistory previous, @Nullable TaskHistory next) {
        if (previous == null) {
            firstTask = next;
        } else {
            previous.nextTask = next;
        }
        if (next == null) {
            lastTask = previous;
        } else {
            next.previousTask = previous;
        }
    }
}
