package io.fenceq.core.shard.request;

import io.fenceq.core.call.ShardCall;
import io.fenceq.core.proto.ShardResponse;
import io.fenceq.core.shard.RequestOperation;
import io.fenceq.core.shard.Shard;
import io.fenceq.core.shard.partition.QueuePartition;
import io.fenceq.protocol.v1.TaskCounts;
import java.util.List;

/** Reports the task counts of several queues' partitions, which may be idle or absent. */
final class CountPartitionsOperation extends RequestOperation {
    CountPartitionsOperation(Shard shard, ShardCall call) {
        super(shard, call);
    }

    @Override
    public void run() {
        List<QueuePartition> partitions =
                request.getQueueIdsList().stream().map(this::requirePartition).toList();
        if (isWaiting()) return;
        ShardResponse.Builder response = ShardResponse.newBuilder();
        for (QueuePartition partition : partitions) {
            response.addPartitionCounts(
                    partition.exists() ? partition.createStatus().getCounts() : TaskCounts.getDefaultInstance());
        }
        replyAfterCommit(response);
    }
}
