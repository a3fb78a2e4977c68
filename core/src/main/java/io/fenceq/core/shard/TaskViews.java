package io.fenceq.core.shard;

import static java.util.Objects.requireNonNull;

import io.fenceq.core.common.StepKey;
import io.fenceq.core.format.MutableTaskRecord;
import io.fenceq.core.proto.TaskBody;
import io.fenceq.core.shard.partition.QueuePartition;
import io.fenceq.core.shard.row.TaskRow;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.protocol.v1.TaskStatus;
import org.jspecify.annotations.Nullable;

/** Converts a task's row to the messages that clients see. */
public final class TaskViews {
    private TaskViews() {}

    /** The task's body is in memory. */
    public static LeasedTask createLeasedTask(Shard shard, TaskRow task, long leaseMillis) {
        QueuePartition partition = shard.getPartition(task);
        MutableTaskRecord record = task.record;
        TaskBody body = requireNonNull(task.body);
        LeasedTask.Builder leased = LeasedTask.newBuilder()
                .setQueue(partition.getQueueName())
                .setQueueId(partition.getQueueId())
                .setPartition(partition.getIndex())
                .setTaskId(record.taskId)
                .setTaskKey(formatTaskKey(shard, task))
                .setPayload(body.getPayload())
                .setEnqueuedAt(record.enqueuedAt)
                .setAttempt(record.attempt)
                .setLeaseMillis(leaseMillis)
                .setReceipt(task.formatReceipt());
        if (task.hasOrderingKey()) leased.setOrderingKey(record.orderingKey);
        if (body.getHeadersCount() > 0) leased.putAllHeaders(body.getHeadersMap());
        if (record.skippedAttemptCount > 0) leased.setSkippedAttemptCount(record.skippedAttemptCount);
        if (record.unconfirmedAttemptCount > 0) leased.setUnconfirmedAttemptCount(record.unconfirmedAttemptCount);
        if (record.isUnconfirmed) leased.setUnconfirmed(true);
        if (record.getStep() > 1) leased.setStep(record.getStep());
        return leased.build();
    }

    /** Returns the status of an unfinished or dead-lettered task. */
    public static TaskStatus createStatus(RequestOperation operation, TaskRow task) {
        return createStatus(
                operation, task, operation.shard.partitions.getOriginPartition(task), task.record.taskKey, null);
    }

    /** Returns the task key of the current step of an unfinished or dead-lettered task. */
    public static String formatTaskKey(Shard shard, TaskRow task) {
        if (task.record.originQueueId == 0) return task.record.taskKey;
        return new StepKey(
                        shard.getPartition(task).getQueueName(),
                        task.record.getStep(),
                        shard.partitions.getOriginPartition(task).getQueueName(),
                        task.record.taskKey)
                .format();
    }

    /** {@code stepKey} is the key by which the task was found, unless that is the key of its enqueue. */
    public static TaskStatus createStatus(
            RequestOperation operation,
            TaskRow task,
            QueuePartition origin,
            String taskKey,
            @Nullable StepKey stepKey) {
        TaskStatus status = CallerChecks.hideForeignSteps(
                operation, task, origin, createStatus(operation.shard, task, origin, taskKey));
        return stepKey == null || !task.isRetired()
                ? status
                : status.toBuilder().setQueue(stepKey.queue()).build();
    }

    private static TaskStatus createStatus(Shard shard, TaskRow task, QueuePartition partition, String taskKey) {
        MutableTaskRecord record = task.record;
        TaskStatus.Builder status = TaskStatus.newBuilder()
                .setQueue(partition.getQueueName())
                .setPartition(partition.getIndex())
                .setTaskKey(taskKey)
                .setTaskId(record.taskId)
                .setState(record.state)
                .setAttempt(record.attempt)
                .setFailureCount(record.failureCount)
                .setAwaitsRetry(task.awaitsRetry())
                .addAllHistory(record.history);
        if (task.hasOrderingKey()) status.setOrderingKey(record.orderingKey);
        if (!task.isRetired()) status.setEnqueuedAt(record.enqueuedAt);
        if (task.hasWallTimer()) {
            status.setRemainingMillis(Math.max(0, task.getWallDueMillis() - shard.context.getWallMillis()));
        } else if (record.state == TaskState.LEASED || record.state == TaskState.DELAYED) {
            status.setRemainingMillis(Math.max(0, record.deadlineMillis - shard.tenure.getShardTimeMillis()));
        }
        if (task.isScheduled()) status.setScheduleAt(task.getWallDueMillis());
        if (record.getStep() > 1) status.setStep(record.getStep());
        if (record.originQueueId != 0)
            status.setQueue(shard.getPartition(task).getQueueName()).setTaskKey(formatTaskKey(shard, task));
        return status.build();
    }
}
