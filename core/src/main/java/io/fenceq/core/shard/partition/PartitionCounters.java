package io.fenceq.core.shard.partition;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.CodedOutputStream;
import io.fenceq.core.environment.Preloadable;
import io.fenceq.core.proto.PartitionRecord;
import io.fenceq.protocol.v1.TaskCounts;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.protocol.wire.FieldWriter;

/** The task counts and watermarks of one partition. */
public final class PartitionCounters implements Preloadable {
    private final QueuePartition partition;
    private final long[] taskCounts = new long[TaskState.SCHEDULED_VALUE + 1];
    // Invariant: ackWatermark <= readWatermark, and equal exactly if unacknowledgedCount is 0. readWatermark is the
    // ID of the last task decided. It leaves the owner only after its commit, and IDs increase in commit order, so
    // no lower ID can become visible afterwards.
    private long readWatermark;
    private long ackWatermark;
    // The unfinished tasks that were enqueued here and have an ID, wherever their current step is.
    private long unacknowledgedCount;
    private long continuedCount;
    private int maxBodyKibibytes;

    PartitionCounters(QueuePartition partition) {
        this.partition = partition;
    }

    @Override
    public int preloadMemory() {
        return maxBodyKibibytes + (int) (readWatermark + taskCounts[0] + taskCounts[TaskState.SCHEDULED_VALUE]);
    }

    long countTasks(TaskState state) {
        return taskCounts[state.getNumber()];
    }

    /** Call after the task has joined or left the ready index. */
    public void moveTask(TaskState from, TaskState to) {
        if (from != TaskState.TASK_STATE_UNSPECIFIED) {
            long count = --taskCounts[from.getNumber()];
            checkState(count >= 0, "queueId=%s has a negative count of state=%s", partition.getQueueId(), from);
        }
        taskCounts[to.getNumber()]++;
        if ((from == TaskState.LEASED) != (to == TaskState.LEASED) && partition.hasLimitedLeases()) {
            if (to == TaskState.LEASED) partition.partitions.leaseLimits.addNewLease(partition.getDescriptor());
            else partition.readyTasks.onLimitedLeaseEnded();
        }
        if (!hasUnfinishedTasks()) maxBodyKibibytes = 0;
        partition.markChanged();
    }

    /** Call with each change of state of a task that was enqueued here. */
    public void moveOwnTask(TaskState from, TaskState to) {
        if (hasPosition(from) == hasPosition(to)) return;
        unacknowledgedCount += hasPosition(to) ? 1 : -1;
        checkState(unacknowledgedCount >= 0, "queueId=%s has a negative unacknowledgedCount", partition.getQueueId());
        if (unacknowledgedCount == 0) ackWatermark = readWatermark;
        partition.markChanged();
    }

    /** Returns the number of tasks that were enqueued here and whose current step is in another queue. */
    public long getContinuedCount() {
        return continuedCount;
    }

    public void addContinuedCount(int delta) {
        continuedCount += delta;
        checkState(continuedCount >= 0, "queueId=%s has a negative continuedCount", partition.getQueueId());
        partition.markChanged();
    }

    /** Includes scheduled tasks, and those that continue in another queue. */
    boolean hasUnfinishedTasks() {
        return countTasksWithPosition() > 0 || countTasks(TaskState.SCHEDULED) > 0 || continuedCount > 0;
    }

    /** Returns the number of tasks that hold the ackWatermark back. */
    public long getUnacknowledgedCount() {
        return unacknowledgedCount;
    }

    public long getReadWatermark() {
        return readWatermark;
    }

    public long getAckWatermark() {
        return ackWatermark;
    }

    public void advanceReadWatermark(long taskId) {
        checkState(taskId > readWatermark, "taskId=%s is not above readWatermark=%s", taskId, readWatermark);
        readWatermark = taskId;
        partition.markChanged();
    }

    public void advanceAckWatermark(long taskId) {
        checkState(taskId <= readWatermark, "ackWatermark=%s is above readWatermark=%s", taskId, readWatermark);
        if (taskId <= ackWatermark) return;
        ackWatermark = taskId;
        partition.markChanged();
    }

    public void recordBodySize(int bodyBytes) {
        maxBodyKibibytes = Math.max(maxBodyKibibytes, bodyBytes >> 10);
    }

    /** Returns an upper bound on the body size of the unfinished tasks. */
    public int getMaxBodyBytes() {
        return (maxBodyKibibytes + 1) << 10;
    }

    TaskCounts.Builder createTaskCounts() {
        return TaskCounts.newBuilder()
                .setWaiting(countTasks(TaskState.WAITING))
                .setReady(countTasks(TaskState.READY))
                .setLeased(countTasks(TaskState.LEASED))
                .setDelayed(countTasks(TaskState.DELAYED))
                .setBlocked(countTasks(TaskState.BLOCKED))
                .setCompleted(countTasks(TaskState.COMPLETED))
                .setCancelled(countTasks(TaskState.CANCELLED))
                .setScheduled(countTasks(TaskState.SCHEDULED))
                .setContinued(continuedCount)
                .setDeadLettered(countTasks(TaskState.DEAD_LETTERED));
    }

    void restoreIdle(IdlePartitionCache.IdleRecord record) {
        readWatermark = record.watermark();
        ackWatermark = record.watermark();
        taskCounts[TaskState.COMPLETED_VALUE] = record.completedCount();
        taskCounts[TaskState.CANCELLED_VALUE] = record.cancelledCount();
    }

    void decode(PartitionRecord record) {
        for (int i = 0; i < record.getTaskCountsCount(); i++) taskCounts[i] = record.getTaskCounts(i);
        readWatermark = record.getReadWatermark();
        ackWatermark = record.getAckWatermark();
        unacknowledgedCount = countTasksWithPosition() + record.getUnfinishedCountOffset();
        continuedCount = record.getContinuedCount();
        maxBodyKibibytes = record.getMaxBodyKibibytes();
    }

    /** Writes fields of a {@link PartitionRecord}. */
    void writeTo(FieldWriter record) {
        int lengthOffset = record.beginMessage(PartitionRecord.TASK_COUNTS_FIELD_NUMBER);
        for (long count : taskCounts) record.writeRawVarint(count);
        record.endMessage(lengthOffset);
        record.writeVarint(PartitionRecord.READ_WATERMARK_FIELD_NUMBER, readWatermark);
        record.writeVarint(PartitionRecord.ACK_WATERMARK_FIELD_NUMBER, ackWatermark);
        record.writeVarint(
                PartitionRecord.UNFINISHED_COUNT_OFFSET_FIELD_NUMBER,
                CodedOutputStream.encodeZigZag64(unacknowledgedCount - countTasksWithPosition()));
        record.writeVarint(PartitionRecord.CONTINUED_COUNT_FIELD_NUMBER, continuedCount);
        record.writeVarint(PartitionRecord.MAX_BODY_KIBIBYTES_FIELD_NUMBER, maxBodyKibibytes);
    }

    /** Stops the broker before it commits watermarks that could skip a task. Call it between atomic changes. */
    void checkInvariants(long taskIdLimit) {
        checkState(
                readWatermark < taskIdLimit,
                "readWatermark=%s is not below taskIdLimit=%s",
                readWatermark,
                taskIdLimit);
        // Formatting is left to the failure, because a check with more arguments would box them at each commit.
        if (unacknowledgedCount > countTasksWithPosition() + continuedCount
                || (unacknowledgedCount == 0 ? ackWatermark != readWatermark : ackWatermark >= readWatermark)) {
            throw new IllegalStateException("the watermarks and counts of queueId=" + partition.getQueueId()
                    + " contradict unacknowledgedCount=" + unacknowledgedCount + ": " + partition.createStatus());
        }
    }

    private static boolean hasPosition(TaskState state) {
        return state.getNumber() >= TaskState.WAITING_VALUE && state.getNumber() <= TaskState.BLOCKED_VALUE;
    }

    private long countTasksWithPosition() {
        long count = 0;
        for (int state = TaskState.WAITING_VALUE; state <= TaskState.BLOCKED_VALUE; state++) count += taskCounts[state];
        return count;
    }
}
