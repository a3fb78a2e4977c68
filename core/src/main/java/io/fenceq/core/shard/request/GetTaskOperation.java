package io.fenceq.core.shard.request;

import io.fenceq.core.call.ShardCall;
import io.fenceq.core.shard.Shard;
import io.fenceq.core.shard.TaskViews;
import io.fenceq.core.shard.partition.QueuePartition;
import io.fenceq.core.shard.row.TaskRow;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.GetTaskRequest;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.TaskStatus;

/** Reports the state and history of one task key. */
final class GetTaskOperation extends TaskKeyOperation {
    GetTaskOperation(Shard shard, ShardCall call) {
        super(
                shard,
                call,
                call.request.getRequest().getGetTask().getQueue(),
                call.request.getRequest().getGetTask().getTaskKey());
    }

    @Override
    void runOnTask(QueuePartition partition, TaskRow task) {
        GetTaskRequest query = request.getRequest().getGetTask();
        if (!query.hasContentDigest()) {
            replyAfterCommit(
                    Response.newBuilder().setGetTask(TaskViews.createStatus(this, task, partition, taskKey, stepKey)));
        } else if (query.getContentDigest() == task.record.contentDigest) {
            // The caller may lack the action "read", so it learns only what a duplicate enqueue would tell it.
            replyAfterCommit(Response.newBuilder()
                    .setGetTask(TaskStatus.newBuilder()
                            .setTaskId(task.record.getFirstTaskId())
                            .setPartition(partition.getIndex())
                            .setState(task.getState())));
        } else {
            failAfterCommit(ErrorCode.TASK_KEY_CONFLICT, "taskKey=" + taskKey + " has another contentDigest");
        }
    }
}
