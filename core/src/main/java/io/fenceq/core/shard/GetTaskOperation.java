package io.fenceq.core.shard;

import io.fenceq.core.proto.ShardRequest;
import io.fenceq.core.proto.ShardResponse;
import io.fenceq.protocol.v1.Response;
import java.util.function.Consumer;

/** Reports the state and history of one task key. */
final class GetTaskOperation extends TaskKeyOperation {
    GetTaskOperation(Shard shard, ShardRequest request, Consumer<ShardResponse.Builder> responder) {
        super(shard, request, responder, request.getRequest().getGetTask().getTaskKey());
    }

    @Override
    void runOnTask(QueuePartition partition, TaskRow task) {
        replyAfterCommit(Response.newBuilder().setGetTask(TaskViews.createStatus(task, partition, taskKey)));
    }
}
