package io.fenceq.core.shard.partition;

import io.fenceq.core.proto.PartitionRecord;
import io.fenceq.core.shard.row.TaskRow;
import io.fenceq.protocol.v1.QueueSettings;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.protocol.wire.FieldWriter;
import org.jspecify.annotations.Nullable;

/**
 * Applies a queue's {@code sharedDelayMillis} to one partition. After a change, the delayed tasks are rescheduled page by
 * page, and a new owner repeats an unfinished pass. A ready task is checked when it is about to be leased.
 */
public final class SharedDelay {
    private final QueuePartition partition;

    /** Stored in the partition's record. */
    boolean hasOutdatedDelays;

    private int passCount;

    /** Null until it is needed, because most partitions have no shared delay. */
    private @Nullable DelayedWaitingTasks waitingTasks;

    SharedDelay(QueuePartition partition) {
        this.partition = partition;
    }

    /** Returns the shard time at which the task's shared delay ends, or {@code ownDueMillis} if it has none. */
    public long getDueMillis(TaskRow task, long ownDueMillis) {
        long startMillis = task.record.sharedDelayStartMillis;
        if (startMillis == 0 || !partition.getSettings().hasSharedDelayMillis()) return ownDueMillis;
        long delayMillis = partition.getSettings().getSharedDelayMillis();
        return delayMillis == 0 ? 0 : startMillis + delayMillis;
    }

    /** Call with each change of a task's state. */
    public void moveTask(TaskRow task, TaskState from, TaskState to) {
        long startMillis = task.record.sharedDelayStartMillis;
        if (startMillis == 0) return;
        if (from == TaskState.WAITING && waitingTasks != null) waitingTasks.removeTask(startMillis);
        long delayMillis = partition.getSettings().getSharedDelayMillis();
        if (to != TaskState.WAITING || delayMillis == 0) return;
        if (waitingTasks == null) waitingTasks = new DelayedWaitingTasks();
        waitingTasks.addTask(startMillis, delayMillis, getShardTimeMillis());
    }

    long countDelayedWaitingTasks() {
        return waitingTasks == null
                ? 0
                : waitingTasks.countTasks(partition.getSettings().getSharedDelayMillis(), getShardTimeMillis());
    }

    private long getShardTimeMillis() {
        return partition.partitions.storage.tenure.getShardTimeMillis();
    }

    void decode(PartitionRecord record) {
        hasOutdatedDelays = record.getHasOutdatedDelays();
        if (record.getDelayBucketsCount() == 0) return;
        waitingTasks = new DelayedWaitingTasks();
        waitingTasks.decode(record);
    }

    void writeTo(FieldWriter record) {
        record.writeBool(PartitionRecord.HAS_OUTDATED_DELAYS_FIELD_NUMBER, hasOutdatedDelays);
        if (waitingTasks != null) waitingTasks.writeTo(record);
    }

    void onSettingsChanged(QueueSettings oldSettings) {
        QueueSettings settings = partition.getSettings();
        if (settings.hasSharedDelayMillis() != oldSettings.hasSharedDelayMillis()
                || settings.getSharedDelayMillis() != oldSettings.getSharedDelayMillis()) {
            hasOutdatedDelays = partition.countTasks(TaskState.DELAYED) > 0;
            rescheduleIfOutdated();
        }
    }

    public void rescheduleIfOutdated() {
        if (hasOutdatedDelays) partition.partitions.operations.startRescheduling(partition, ++passCount);
    }

    /** Returns false if a later change has started another pass. */
    public boolean isCurrentPass(int passNumber) {
        return passNumber == passCount;
    }

    public void finishPass() {
        hasOutdatedDelays = false;
        partition.markChanged();
    }
}
