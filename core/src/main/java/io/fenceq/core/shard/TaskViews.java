package io.fenceq.core.shard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.fenceq.core.common.StepKey;
import io.fenceq.core.format.CorrectionRecords;
import io.fenceq.core.format.MutableTaskRecord;
import io.fenceq.core.format.RowValues;
import io.fenceq.core.format.SignalRecords;
import io.fenceq.core.proto.ReceivedSignal;
import io.fenceq.core.proto.TaskBody;
import io.fenceq.core.shard.partition.QueuePartition;
import io.fenceq.core.shard.row.TaskRow;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.protocol.v1.TaskStatus;
import io.fenceq.protocol.wire.FieldReader;
import io.fenceq.protocol.wire.FieldWriter;
import org.jspecify.annotations.Nullable;

/** Converts a task's row to the messages that clients see. */
public final class TaskViews {
    private TaskViews() {}

    /** The task's body is in memory. */
    public static LeasedTask createLeasedTask(Shard shard, TaskRow task, long leaseMillis) {
        var output = new FieldWriter();
        writeLeasedTask(shard, task, leaseMillis, output);
        return RowValues.parseValue(LeasedTask.parser(), output.toByteArray());
    }

    /** Writes the fields of a {@link LeasedTask}. The task's body is in memory. */
    static void writeLeasedTask(Shard shard, TaskRow task, long leaseMillis, FieldWriter output) {
        QueuePartition partition = shard.getPartition(task);
        MutableTaskRecord record = task.record;
        output.writeBytes(LeasedTask.QUEUE_FIELD_NUMBER, partition.getEncodedQueueName());
        output.writeVarint(LeasedTask.TASK_ID_FIELD_NUMBER, record.taskId);
        output.writeBytes(
                LeasedTask.TASK_KEY_FIELD_NUMBER,
                record.originQueueId == 0
                        ? record.taskKey
                        : shard.partitions.formatTaskKey(task).getBytes(UTF_8));
        output.writeBytes(LeasedTask.ORDERING_KEY_FIELD_NUMBER, record.orderingKey);
        byte[] body = requireNonNull(task.body);
        for (var input = new FieldReader(body, 0, body.length); input.hasRemaining(); ) {
            boolean isPayload = input.readFieldNumber() == TaskBody.PAYLOAD_FIELD_NUMBER;
            output.copyBytes(isPayload ? LeasedTask.PAYLOAD_FIELD_NUMBER : LeasedTask.HEADERS_FIELD_NUMBER, input);
        }
        output.writeVarint(LeasedTask.ENQUEUED_AT_FIELD_NUMBER, record.enqueuedAt);
        output.writeVarint(LeasedTask.ATTEMPT_FIELD_NUMBER, record.attempt);
        output.writeVarint(LeasedTask.LEASE_MILLIS_FIELD_NUMBER, leaseMillis);
        output.writeBytes(LeasedTask.RECEIPT_FIELD_NUMBER, task.createReceipt().encodeText());
        output.writeVarint(LeasedTask.PARTITION_FIELD_NUMBER, partition.getIndex());
        output.writeVarint(LeasedTask.QUEUE_ID_FIELD_NUMBER, partition.getQueueId());
        output.writeVarint(LeasedTask.SKIPPED_ATTEMPT_COUNT_FIELD_NUMBER, record.skippedAttemptCount);
        if (record.getStep() > 1) output.writeVarint(LeasedTask.STEP_FIELD_NUMBER, record.getStep());
        output.writeVarint(LeasedTask.UNCONFIRMED_ATTEMPT_COUNT_FIELD_NUMBER, record.unconfirmedAttemptCount);
        output.writeVarint(LeasedTask.CORRECTION_ID_FIELD_NUMBER, CorrectionRecords.getId(record.corrections));
        output.writeVarint(LeasedTask.CORRECTION_COUNT_FIELD_NUMBER, record.getCorrectionCount());
        if (record.signals != null && !record.signals.getAwaitedName().isEmpty())
            output.writeMessage(LeasedTask.SIGNAL_FIELD_NUMBER, SignalRecords.createHandOut(record.signals));
        output.writeBool(LeasedTask.UNCONFIRMED_FIELD_NUMBER, record.isUnconfirmed);
    }

    /** Returns the status of an unfinished or dead-lettered task. */
    public static TaskStatus createStatus(RequestOperation operation, TaskRow task) {
        return createStatus(
                operation, task, operation.shard.partitions.getOriginPartition(task), task.record.getTaskKey(), null);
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
                .setCancellationPending(record.pendingCancellation != null)
                .addAllHistory(record.history.toList());
        if (task.hasOrderingKey()) status.setOrderingKey(record.getOrderingKey());
        if (record.fairnessKey.length > 0) status.setFairnessKey(new String(record.fairnessKey, UTF_8));
        if (record.inheritedPriority > 0) status.setInheritedPriority(record.inheritedPriority);
        if (!task.isRetired()) status.setEnqueuedAt(record.enqueuedAt);
        if (task.hasWallTimer()) {
            status.setRemainingMillis(Math.max(0, task.getWallDueMillis() - shard.context.getWallMillis()));
        } else if (record.state == TaskState.LEASED || record.state == TaskState.DELAYED) {
            status.setRemainingMillis(Math.max(0, record.deadlineMillis - shard.tenure.getShardTimeMillis()));
        }
        if (task.isScheduled()) status.setScheduleAt(task.getWallDueMillis());
        for (ReceivedSignal signal : SignalRecords.listReceived(record.signals)) status.addSignals(signal.getName());
        if (record.signals != null && SignalRecords.isAwaiting(record.signals))
            status.setAwaitedSignal(record.signals.getAwaitedName());
        if (record.getCorrectionCount() > 0) status.setCorrectionCount(record.getCorrectionCount());
        if (record.result != null) status.setResultSize(record.result.size());
        if (record.getStep() > 1) status.setStep(record.getStep());
        if (record.originQueueId != 0)
            status.setQueue(shard.getPartition(task).getQueueName()).setTaskKey(shard.partitions.formatTaskKey(task));
        return status.build();
    }
}
