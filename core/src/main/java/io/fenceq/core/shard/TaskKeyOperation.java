package io.fenceq.core.shard;

import io.fenceq.core.proto.ShardRequest;
import io.fenceq.core.proto.ShardResponse;
import io.fenceq.protocol.v1.ErrorCode;
import java.util.function.Consumer;

/** An operation on the task that a task key names. */
abstract class TaskKeyOperation extends RequestOperation {
    final String taskKey;

    TaskKeyOperation(Shard shard, ShardRequest request, Consumer<ShardResponse.Builder> responder, String taskKey) {
        super(shard, request, responder);
        this.taskKey = taskKey;
    }

    abstract void runOnTask(QueuePartition partition, TaskRow task);

    @Override
    final void run() {
        QueuePartition partition = findPartitionOrReject();
        if (partition == null) return;
        TaskRow task = requireTask(shard.resources.rowKeys.forTask(partition.getQueueId(), taskKey));
        if (isWaiting()) return;
        if (task.exists()) {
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
