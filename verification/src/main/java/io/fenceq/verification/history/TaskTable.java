package io.fenceq.verification.history;

import static io.fenceq.verification.history.ViolationType.CORRUPTED_TASK;
import static io.fenceq.verification.history.ViolationType.DUPLICATED_TASK;
import static io.fenceq.verification.history.ViolationType.REORDERED_TASK;
import static io.fenceq.verification.history.ViolationType.SKIPPED_TASK;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.Collection;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The unfinished tasks and their keys, with the rules that relate tasks to each other and to watermarks. The tasks of
 * one key share one lock, which callers hold unless a method says otherwise.
 */
final class TaskTable {
    private static final int STRIPE_COUNT = 1024;

    /** The lock of its keys' tasks. It is the map itself, so that locking it also loads the map. */
    @SuppressWarnings("serial")
    private static final class Stripe extends Int2ObjectOpenHashMap<KeyHistory> {}

    private final Stripe[] stripes = new Stripe[STRIPE_COUNT];
    private final UnfinishedTasks unfinishedTasks;
    private final PartitionHistory[][] partitionsByQueue;
    private final PartitionCounts[] partitionCountsByQueue;
    private final FinishedTasks finishedTasks;
    private final ViolationLog violations;
    private final DispatchListener listener;

    /** The tasks of all queues by their partition index. */
    private @Nullable AtomicLongArray splitTaskCounts;

    TaskTable(
            int queueCount,
            int partitionCount,
            FinishedTasks finishedTasks,
            ViolationLog violations,
            DispatchListener listener) {
        this.finishedTasks = finishedTasks;
        unfinishedTasks = new UnfinishedTasks(finishedTasks.getCapacity());
        this.violations = violations;
        this.listener = listener;
        Arrays.setAll(stripes, index -> new Stripe());
        partitionCountsByQueue = new PartitionCounts[queueCount];
        Arrays.setAll(partitionCountsByQueue, index -> new PartitionCounts(partitionCount));
        partitionsByQueue = new PartitionHistory[queueCount][partitionCount];
        for (PartitionHistory[] partitions : partitionsByQueue) {
            Arrays.setAll(partitions, index -> new PartitionHistory());
        }
    }

    /** Call before the first task. */
    void allowSplits(int maxPartitionCount) {
        splitTaskCounts = new AtomicLongArray(maxPartitionCount);
        Arrays.setAll(
                partitionsByQueue,
                queue -> Stream.generate(PartitionHistory::new)
                        .limit(maxPartitionCount)
                        .toArray(PartitionHistory[]::new));
    }

    /** Returns null unless groups may be split. Needs no lock. */
    @Nullable
    AtomicLongArray getSplitTaskCounts() {
        return splitTaskCounts;
    }

    /** Needs no lock. */
    PartitionHistory[] getPartitions(int queueIndex) {
        return partitionsByQueue[queueIndex];
    }

    /** Needs no lock. */
    PartitionCounts getPartitionCounts(int queueIndex) {
        return partitionCountsByQueue[queueIndex];
    }

    /** Needs no lock. */
    Collection<TaskHistory> getUnfinishedTasks() {
        return unfinishedTasks.listTasks();
    }

    /** Needs no lock. */
    @Nullable
    TaskHistory findTask(HandOut handOut) {
        TaskHistory task = unfinishedTasks.findTask(handOut.taskIndex());
        return task != null ? task : finishedTasks.restoreTask(handOut);
    }

    /** Takes the lock itself. */
    TaskHistory addTask(TaskDescription description, long nowNanos) {
        boolean hasKey = description.keyIndex() != TaskDescription.NO_KEY;
        Stripe stripe = stripes[(int) ((hasKey ? description.keyIndex() : description.index()) % STRIPE_COUNT)];
        TaskHistory task;
        synchronized (stripe) {
            KeyHistory key = hasKey
                    ? stripe.computeIfAbsent(description.keyIndex(), index -> new KeyHistory())
                    : new KeyHistory();
            key.unfinishedTaskCount++;
            task = new TaskHistory(description, stripe, key, nowNanos);
        }
        unfinishedTasks.addTask(task);
        return task;
    }

    /** Records the identity that a response or hand-out gives to {@code task}. Returns false if it is a wrong one. */
    boolean recordTaskId(TaskHistory task, int partitionIndex, long taskId) {
        int queueIndex = task.description.queueIndex();
        if (taskId <= 0
                || partitionIndex < 0
                || partitionIndex >= getPartitionCounts(queueIndex).getMaxCount()) {
            violations.addViolation(CORRUPTED_TASK, "invalid ID " + taskId + " or partition " + partitionIndex, task);
            return false;
        }
        PartitionHistory partition = partitionsByQueue[queueIndex][partitionIndex];
        if (task.taskId != 0) {
            boolean isSame = task.taskId == taskId && (task.isRestored || task.partition == partition);
            if (!isSame) {
                violations.addViolation(
                        DUPLICATED_TASK, "second ID " + taskId + " in partition " + partitionIndex, task);
            }
            return isSame;
        }
        task.taskId = taskId;
        task.partition = partition;
        partition.recordCommittedTaskId(taskId);
        if (splitTaskCounts != null) splitTaskCounts.incrementAndGet(partitionIndex);
        PartitionHistory.Sample sample = partition.getSample();
        if (sample.receivedNanos() < task.calledNanos && taskId <= sample.readWatermark()) {
            violations.addViolation(
                    SKIPPED_TASK, "readWatermark was " + sample.readWatermark() + " before the enqueue", task);
        }
        if (!task.isFinished()) {
            task.key.insertTask(task);
            checkCommitOrder(task, partitionIndex);
        }
        return true;
    }

    private void checkCommitOrder(TaskHistory task, int partitionIndex) {
        KeyHistory key = task.key;
        if (key.partition >= 0 && key.partition != partitionIndex && !isMovedBySplit(task, partitionIndex)) {
            violations.addViolation(
                    REORDERED_TASK, "its key is in partitions " + key.partition + " and " + partitionIndex, task);
        }
        key.partition = partitionIndex;
        key.partitionTaskId = task.taskId;
        if (task.taskId <= key.highestDeliveredTaskId && task.findFinalAttemptLimit() < 0) {
            violations.addViolation(
                    REORDERED_TASK, "ID " + key.highestDeliveredTaskId + " of its key was handed out first", task);
        } else if (!isInCallOrder(task.previousTask, task)
                || !isInCallOrder(task, task.nextTask)
                || (!task.hasUndefinedOrder && key.isOvertaken(task.description.index(), task.taskId))) {
            violations.addViolation(REORDERED_TASK, "committed out of call order", task);
        }
    }

    /** A split moves a key only to a descendant partition, where its tasks get higher IDs. IDs arrive in any order. */
    private boolean isMovedBySplit(TaskHistory task, int partitionIndex) {
        KeyHistory key = task.key;
        PartitionCounts counts = getPartitionCounts(task.description.queueIndex());
        return task.taskId > key.partitionTaskId
                ? counts.isDescendant(partitionIndex, key.partition)
                : task.taskId < key.partitionTaskId && counts.isDescendant(key.partition, partitionIndex);
    }

    private static boolean isInCallOrder(@Nullable TaskHistory first, @Nullable TaskHistory second) {
        if (first == null || second == null) {
            return true;
        }
        boolean isOrderDefined = !first.hasUndefinedOrder && !second.hasUndefinedOrder;
        return first.taskId < second.taskId
                && (!isOrderDefined || first.description.index() < second.description.index());
    }

    /** A hand-out of the unfinished {@code task} proves that all its predecessors are finished. */
    void finishPredecessors(TaskHistory task, long nowNanos) {
        KeyHistory key = task.key;
        for (var first = key.firstTask; first != null && first != task; first = key.firstTask) {
            if (first.findFinalAttemptLimit() < 0) {
                violations.addViolation(
                        REORDERED_TASK, "ID " + task.taskId + " was handed out before its predecessor ended", first);
            }
            finishTask(first, nowNanos);
        }
        key.highestDeliveredTaskId = Math.max(key.highestDeliveredTaskId, task.taskId);
        if (!task.hasUndefinedOrder) {
            key.recordDeliveredIndex(task.description.index(), task.taskId);
        }
    }

    /**
     * An ack watermark at or above the ID of {@code task} proves that it is finished. Called before each event that
     * could finish the task, which is equivalent to checking all tasks at each sample and needs no index by ID.
     */
    void applyAckWatermark(TaskHistory task, long nowNanos, ViolationType typeIfUnfinished) {
        PartitionHistory partition = task.partition;
        if (partition == null || task.isFinished()) {
            return;
        }
        long ackWatermark = partition.getSample().ackWatermark();
        if (task.taskId <= ackWatermark) {
            if (task.findFinalAttemptLimit() < 0) {
                violations.addViolation(
                        typeIfUnfinished, "ackWatermark " + ackWatermark + " passed an unfinished task", task);
            }
            finishTask(task, nowNanos);
        }
    }

    /** Moves {@code task} to the summary of finished tasks, unless it is finished already. */
    void finishTask(TaskHistory task, long nowNanos) {
        if (task.isFinished()) {
            return;
        }
        int finalAttemptLimit = task.findFinalAttemptLimit();
        // Without a limit, the caller has reported a violation; later attempts are not reported as further ones.
        task.finalAttemptLimit = finalAttemptLimit < 0 ? Integer.MAX_VALUE : finalAttemptLimit;
        task.finishedNanos = nowNanos;
        if (task.taskId != 0) {
            task.key.removeTask(task);
            listener.onTaskFinished(nowNanos);
            if (finalAttemptLimit == 0 && task.attemptBeforeRedrive == 0) {
                listener.onCancelledBeforeHandOut(task.description);
            }
        }
        if (--task.key.unfinishedTaskCount == 0) {
            ((Stripe) task.lock).remove(task.description.keyIndex());
        }
        // In this order, findTask always finds the task in one of the two.
        finishedTasks.addTask(task);
        unfinishedTasks.removeTask(task);
    }
}
