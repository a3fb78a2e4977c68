package io.fenceq.core.owner;

import static io.fenceq.core.common.Context.SECOND;

import io.fenceq.core.shard.partition.QueuePartition;
import io.fenceq.protocol.v1.TaskState;
import java.util.function.LongSupplier;

/**
 * Decides which tasks of one selector are a standing backlog, which must not take half of the turns for as long as it lasts. Up to
 * {@link #MAX_AGE_NANOS}, those are the tasks that are older than the selector, and so have had no workers. Beyond it, they are all tasks,
 * unless the selector's whole backlog is short, like the remainder of a long stall.
 */
final class StandingBacklog {
    private static final long MAX_AGE_NANOS = 20 * SECOND;

    /** A short backlog takes at most this long at the selector's rate of leases. */
    private static final long MAX_DRAIN_NANOS = 20 * SECOND;

    /** The rate of leases and the backlog are each measured once in this period. */
    private static final long PERIOD_NANOS = 5 * SECOND;

    private static final long NOT_COUNTED = -1;

    private final long creationNanos;
    private long periodStartNanos;
    private long leaseCount;
    private long maxShortTaskCount;
    private long taskCount = NOT_COUNTED;

    StandingBacklog(long creationNanos) {
        this.creationNanos = creationNanos;
        periodStartNanos = creationNanos;
    }

    void recordLease(long nowNanos) {
        if (nowNanos - periodStartNanos >= PERIOD_NANOS) {
            maxShortTaskCount = leaseCount * MAX_DRAIN_NANOS / (nowNanos - periodStartNanos);
            periodStartNanos = nowNanos;
            leaseCount = 0;
            taskCount = NOT_COUNTED;
        }
        leaseCount++;
    }

    /** Returns whether the tasks of {@code partition}, which have been ready for {@code ageNanos}, are part of a standing backlog. */
    boolean includesTasks(QueuePartition partition, long ageNanos, long nowNanos, LongSupplier selectorBacklog) {
        if (ageNanos <= MAX_AGE_NANOS) return ageNanos > nowNanos - creationNanos;
        // The selector's count omits a partition that was waiting for a permit or a page.
        if (partition.countTasks(TaskState.READY) >= maxShortTaskCount) return true;
        if (taskCount == NOT_COUNTED) taskCount = selectorBacklog.getAsLong();
        return taskCount > maxShortTaskCount;
    }
}
