package io.fenceq.core.shard;

import static java.util.Objects.requireNonNull;

import io.fenceq.core.proto.TaskBody;
import io.fenceq.core.proto.TaskRecord;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.protocol.v1.TaskStatus;

/** Converts a task's row to the messages that clients see. */
final class TaskViews {
    private TaskViews() {}

    /** The task's body is in memory. */
    static LeasedTask createLeasedTask(TaskRow task, long leaseMillis) {
        QueuePartition partition = task.shard.getPartition(task);
        TaskRecord.Builder record = task.record;
        TaskBody body = requireNonNull(task.body);
        LeasedTask.Builder leased = LeasedTask.newBuilder()
                .setQueue(partition.getQueueName())
                .setQueueId(partition.getQueueId())
                .setPartition(partition.getIndex())
                .setTaskId(record.getTaskId())
                .setTaskKey(record.getTaskKey())
                .setPayload(body.getPayload())
                .setEnqueuedAt(record.getEnqueuedAt())
                .setAttempt(record.getAttempt())
                .setLeaseMillis(leaseMillis)
                .setReceipt(task.formatReceipt());
        if (record.hasOrderingKey()) leased.setOrderingKey(record.getOrderingKey());
        if (body.getHeadersCount() > 0) leased.putAllHeaders(body.getHeadersMap());
        if (record.getSkippedAttemptCount() > 0) leased.setSkippedAttemptCount(record.getSkippedAttemptCount());
        return leased.build();
    }

    /** Returns the status of an unfinished or dead-lettered task. */
    static TaskStatus createStatus(TaskRow task) {
        return createStatus(task, task.shard.getPartition(task), task.record.getTaskKey());
    }

    static TaskStatus createStatus(TaskRow task, QueuePartition partition, String taskKey) {
        TaskRecord.Builder record = task.record;
        TaskStatus.Builder status = TaskStatus.newBuilder()
                .setQueue(partition.getQueueName())
                .setPartition(partition.getIndex())
                .setTaskKey(taskKey)
                .setTaskId(record.getTaskId())
                .setState(record.getState())
                .setAttempt(record.getAttempt())
                .setFailureCount(record.getFailureCount())
                .addAllHistory(record.getHistoryList());
        if (record.hasOrderingKey()) status.setOrderingKey(record.getOrderingKey());
        if (!TaskRow.isRetired(record)) status.setEnqueuedAt(record.getEnqueuedAt());
        if (record.getState() == TaskState.LEASED || record.getState() == TaskState.DELAYED) {
            status.setRemainingMillis(Math.max(0, record.getDeadlineMillis() - task.shard.tenure.getShardTimeMillis()));
        }
        return status.build();
    }
}
