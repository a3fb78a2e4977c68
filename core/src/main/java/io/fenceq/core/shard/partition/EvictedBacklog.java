package io.fenceq.core.shard.partition;

import io.fenceq.core.proto.PartitionRecordOrBuilder;
import io.fenceq.protocol.v1.TaskState;

/** The sum over the evicted partitions of one queue. It is immutable, so a survey can keep it while partitions move. */
public final class EvictedBacklog {
    private static final long[] NO_TASKS = new long[TaskState.SCHEDULED_VALUE + 1];

    public final EvictedQueue queue;
    public final int partitionCount;
    public final long continuedCount;
    /** The earliest {@link ReadyTasks#getFirstReadyNanos} of the measured partitions. */
    final long firstReadyNanos;

    private final long[] taskCounts;

    EvictedBacklog(EvictedQueue queue) {
        this(queue, 0, NO_TASKS, 0, ReadyTasks.NO_READY_TASK);
    }

    private EvictedBacklog(
            EvictedQueue queue, int partitionCount, long[] taskCounts, long continuedCount, long firstReadyNanos) {
        this.queue = queue;
        this.partitionCount = partitionCount;
        this.taskCounts = taskCounts;
        this.continuedCount = continuedCount;
        this.firstReadyNanos = firstReadyNanos;
    }

    public long countTasks(TaskState state) {
        return taskCounts[state.getNumber()];
    }

    public long getOldestReadyMillis(long nowNanos) {
        return ReadyTasks.computeAgeMillis(firstReadyNanos, nowNanos);
    }

    /** {@code sign} is 1 to add the partition, and -1 to subtract it. */
    EvictedBacklog withPartition(PartitionRecordOrBuilder record, int sign) {
        long[] counts = taskCounts.clone();
        for (int state = 0; state < record.getTaskCountsCount(); state++)
            counts[state] += sign * record.getTaskCounts(state);
        return new EvictedBacklog(
                queue,
                partitionCount + sign,
                counts,
                continuedCount + sign * record.getContinuedCount(),
                firstReadyNanos);
    }

    EvictedBacklog withFirstReadyNanos(long nanos) {
        return new EvictedBacklog(queue, partitionCount, taskCounts, continuedCount, nanos);
    }
}
