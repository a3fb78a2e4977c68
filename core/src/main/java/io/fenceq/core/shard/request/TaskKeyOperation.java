package io.fenceq.core.shard.request;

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

    TaskKeyOperation(Shard shard, ShardCall call, String queue, String taskKey) {
        super(shard, call);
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
            runOnTask(partition, task);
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
}
