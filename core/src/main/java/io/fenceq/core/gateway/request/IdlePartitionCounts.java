package io.fenceq.core.gateway.request;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import io.fenceq.core.access.Principal;
import io.fenceq.core.gateway.routing.Call;
import io.fenceq.core.gateway.routing.Router;
import io.fenceq.core.gateway.routing.Subrequests;
import io.fenceq.core.proto.ScanTasks;
import io.fenceq.core.proto.ShardRequest;
import io.fenceq.protocol.v1.Backlog;
import io.fenceq.protocol.v1.PartitionCoverage;
import io.fenceq.protocol.v1.QueueBacklog;
import io.fenceq.protocol.v1.TaskCounts;
import java.util.List;
import java.util.function.Consumer;

/** Recounts the finished tasks of one backlog's ranked queues, if their owners hold only some partitions in memory. */
final class IdlePartitionCounts {
    private final Router router;
    private final Backlog.Builder backlog;
    private final ListMultimap<Integer, Long> queueIdsByShard =
            MultimapBuilder.treeKeys().arrayListValues().build();
    private final ListMultimap<Long, TaskCounts> countsByQueueId =
            MultimapBuilder.treeKeys().arrayListValues().build();

    IdlePartitionCounts(Router router, Backlog surveyedBacklog) {
        this.router = router;
        backlog = surveyedBacklog.toBuilder();
        for (QueueBacklog.Builder queue : backlog.getTopQueuesBuilderList()) {
            PartitionCoverage coverage = queue.getCoverage();
            if (coverage.getCountedPartitionCount() == coverage.getPartitionCount()) {
                queue.clearCoverage();
                continue;
            }
            for (int index = 0; index < coverage.getPartitionCount(); index++) {
                int shard = (coverage.getFirstShard() + index) % router.context.layout.getShardCount();
                queueIdsByShard.put(shard, coverage.getQueueId());
            }
        }
    }

    /** Calls {@code onBacklog} once. Unless {@code areShardsAvailable}, it waits for no shard. */
    void completeBacklog(boolean areShardsAvailable, Consumer<Backlog> onBacklog) {
        Subrequests.<Integer, Boolean>runAll(
                areShardsAvailable ? List.copyOf(queueIdsByShard.keySet()) : List.of(),
                (shard, onResult) -> countPartitions(shard, () -> onResult.accept(true)),
                results -> onBacklog.accept(createBacklog()));
    }

    private void countPartitions(int shard, Runnable onEnd) {
        List<Long> queueIds = queueIdsByShard.get(shard);
        var scan = ScanTasks.newBuilder().setIsCountOnly(true);
        router.send(
                new Call(router.context, Principal.ANONYMOUS, failure -> onEnd.run()),
                ShardRequest.newBuilder()
                        .setShard(shard)
                        .addAllQueueIds(queueIds)
                        .setScanTasks(scan),
                response -> {
                    for (int index = 0; index < response.getPartitionCountsCount(); index++)
                        countsByQueueId.put(queueIds.get(index), response.getPartitionCounts(index));
                    onEnd.run();
                });
    }

    private Backlog createBacklog() {
        for (QueueBacklog.Builder queue : backlog.getTopQueuesBuilderList()) {
            if (!queue.hasCoverage()) continue;
            List<TaskCounts> counts = countsByQueueId.get(queue.getCoverage().getQueueId());
            if (counts.size() < queue.getCoverage().getPartitionCount()) {
                backlog.setPartial(true);
                continue;
            }
            queue.clearCoverage()
                    .getCountsBuilder()
                    .setCompleted(
                            counts.stream().mapToLong(TaskCounts::getCompleted).sum())
                    .setCancelled(
                            counts.stream().mapToLong(TaskCounts::getCancelled).sum());
        }
        return backlog.build();
    }
}
