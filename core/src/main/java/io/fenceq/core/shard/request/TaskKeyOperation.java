package io.fenceq.core.shard.request;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceq.core.call.ShardCall;
import io.fenceq.core.common.StepKey;
import io.fenceq.core.shard.RequestOperation;
import io.fenceq.core.shard.Shard;
import io.fenceq.core.shard.partition.QueuePartition;
import io.fenceq.core.shard.row.TaskRow;
import io.fenceq.protocol.v1.ErrorCode;
import org.jspecify.annotations.Nullable;

/** An operation on the task that a task key names. */
abstract class TaskKeyOperation extends RequestOperation {
    final String taskKey;

    /** Present if {@code taskKey} names a later step. The request then has the ID of the task's first queue. */
    final @Nullable StepKey stepKey;

    private final String orderingKey;
    private @Nullable OrderingKeyComparison comparison;

    /** Unless {@code orderingKey} is empty, only a task of that ordering key is found. */
    TaskKeyOperation(Shard shard, ShardCall call, String queue, String taskKey, String orderingKey) {
        super(shard, call);
        this.orderingKey = orderingKey;
        this.taskKey = taskKey;
        stepKey = request.getIsEnqueuedTaskKey() ? null : StepKey.parse(queue, taskKey);
    }

    abstract void runOnTask(QueuePartition partition, TaskRow task);

    /** Fails the operation, and returns false, if {@code taskKey} names a step that another has followed. */
    final boolean checkCurrentStep(TaskRow task) {
        if (task.isRetired() || task.record.getStep() == (stepKey == null ? 1 : stepKey.step())) return true;
        failAfterCommit(
                ErrorCode.TASK_STATE_CONFLICT,
                "taskKey=" + taskKey + " has continued as taskKey=" + shard.partitions.formatTaskKey(task)
                        + " in queue=" + shard.getPartition(task).getQueueName());
        return false;
    }

    @Override
    public final void run() {
        QueuePartition partition = requirePartitionOrReject();
        if (partition == null) return;
        TaskRow task = requireTask(shard.resources.rowKeys.forTask(
                partition.getQueueId(), stepKey == null ? taskKey : stepKey.originTaskKey()));
        if (isWaiting()) return;
        if (task.exists() && (stepKey == null || task.hasStep(stepKey))) {
            boolean hasOrderingKey = requireOrderingKey(partition, task);
            if (isWaiting()) return;
            if (hasOrderingKey) runOnTask(partition, task);
            else
                failAfterCommit(
                        ErrorCode.TASK_NOT_FOUND, "taskKey=" + taskKey + " does not have orderingKey=" + orderingKey);
        } else if (call.isInDoubt && !request.getRequest().hasGetTask()) {
            failAfterCommit(
                    ErrorCode.OUTCOME_UNKNOWN,
                    "taskKey=" + taskKey + " is not in queue=" + partition.getQueueName()
                            + ", but an earlier try of this request can still arrive after its enqueue");
        } else {
            boolean isPartitioned = partition.getDescriptor().getGroup().getPartitionCount() > 1;
            failAfterCommit(
                    ErrorCode.TASK_NOT_FOUND,
                    "taskKey=" + taskKey + " is not in queue=" + partition.getQueueName()
                            + (isPartitioned
                                    ? "; a task with an ordering key is found only with its orderingKey"
                                    : ""));
        }
    }

    /** Returns whether {@code task} has the request's ordering key. The result is valid only if the operation is not waiting. */
    private boolean requireOrderingKey(QueuePartition partition, TaskRow task) {
        if (orderingKey.isEmpty()) return true;
        if (comparison == null) {
            long groupId = partition.getDescriptor().getGroup().getGroupId();
            comparison = new OrderingKeyComparison(
                    this, task, shard.resources.rowKeys.digestKey(groupId, orderingKey.getBytes(UTF_8)));
        }
        comparison.requireHistoryEntry();
        return comparison.isMatch();
    }
}
