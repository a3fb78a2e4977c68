package io.fenceq.core.shard.request;

import static java.util.Objects.requireNonNull;

import io.fenceq.core.call.ShardCall;
import io.fenceq.core.format.RowValues;
import io.fenceq.core.proto.TaskBody;
import io.fenceq.core.shard.CallerChecks;
import io.fenceq.core.shard.Shard;
import io.fenceq.core.shard.partition.QueuePartition;
import io.fenceq.core.shard.row.TaskRow;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.TaskPayload;

/** Returns the payload and headers of a task without leasing it. */
final class GetPayloadOperation extends TaskKeyOperation {
    GetPayloadOperation(Shard shard, ShardCall call) {
        super(
                shard,
                call,
                call.request.getRequest().getGetTaskPayload().getQueue(),
                call.request.getRequest().getGetTaskPayload().getTaskKey(),
                call.request.getRequest().getGetTaskPayload().getOrderingKey());
    }

    @Override
    void runOnTask(QueuePartition partition, TaskRow task) {
        if (task.isRetired()) {
            failAfterCommit(
                    ErrorCode.TASK_STATE_CONFLICT,
                    "taskKey=" + taskKey + " is " + task.getState() + ", so its payload has been deleted");
            return;
        }
        if (!checkCurrentStep(task) || !CallerChecks.checkTask(this, task)) return;
        requireBody(task);
        if (isWaiting()) return;
        TaskBody body = RowValues.parseValue(TaskBody.parser(), requireNonNull(task.body));
        replyAfterCommit(Response.newBuilder()
                .setGetTaskPayload(TaskPayload.newBuilder()
                        .setTaskId(task.record.taskId)
                        .setPayload(body.getPayload())
                        .putAllHeaders(body.getHeadersMap())));
    }
}
