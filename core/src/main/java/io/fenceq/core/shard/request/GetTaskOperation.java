package io.fenceq.core.shard.request;

import com.google.protobuf.ByteString;
import io.fenceq.core.call.ShardCall;
import io.fenceq.core.shard.CallerChecks;
import io.fenceq.core.shard.Shard;
import io.fenceq.core.shard.TaskViews;
import io.fenceq.core.shard.partition.QueuePartition;
import io.fenceq.core.shard.row.TaskRow;
import io.fenceq.protocol.TaskStates;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.GetTaskRequest;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.TaskStatus;

/** Reports the state, history and result of one task key, at once or when the task has finished. */
final class GetTaskOperation extends TaskKeyOperation {
    GetTaskOperation(Shard shard, ShardCall call) {
        super(
                shard,
                call,
                call.request.getRequest().getGetTask().getQueue(),
                call.request.getRequest().getGetTask().getTaskKey(),
                getComparedOrderingKey(call.request.getRequest().getGetTask()));
    }

    /** A content digest covers the ordering key, and a partition replaces it. */
    private static String getComparedOrderingKey(GetTaskRequest query) {
        return query.hasContentDigest() || query.hasPartition() ? "" : query.getOrderingKey();
    }

    @Override
    void runOnTask(QueuePartition partition, TaskRow task) {
        GetTaskRequest query = request.getRequest().getGetTask();
        // The digest is that of the first step, even if the task key names a later one.
        if (query.hasContentDigest() && stepKey != null && !CallerChecks.checkFirstStep(this, partition)) return;
        if (query.hasContentDigest() && query.getContentDigest() != task.record.contentDigest) {
            failAfterCommit(ErrorCode.TASK_KEY_CONFLICT, "taskKey=" + taskKey + " has another contentDigest");
            return;
        }
        boolean isFinished = TaskStates.FINISHED.contains(task.getState());
        if (query.getWaitMillis() > 0 && !isFinished && WaitingRequests.trySuspend(shard, call, task.digest)) return;
        if (query.hasContentDigest()) {
            // The caller may lack the action "read", so it learns only what a duplicate enqueue would tell it.
            replyAfterCommit(Response.newBuilder()
                    .setGetTask(TaskStatus.newBuilder()
                            .setTaskId(task.record.getFirstTaskId())
                            .setPartition(partition.getIndex())
                            .setState(task.getState())));
        } else {
            TaskStatus.Builder status = TaskViews.createStatus(this, task, partition, taskKey, stepKey).toBuilder();
            ByteString result = task.record.result;
            if (result != null && !query.getOmitResult() && CallerChecks.coversLastStep(this, task, partition))
                status.setResult(result);
            replyAfterCommit(Response.newBuilder().setGetTask(status));
        }
    }
}
