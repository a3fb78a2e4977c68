package io.fenceq.core.shard.takeover;

import static io.fenceq.core.common.Context.CATALOG_SHARD;
import static io.fenceq.core.common.Context.MILLISECOND;

import com.google.common.primitives.Longs;
import io.fenceq.core.call.ShardCall;
import io.fenceq.core.common.LabelCopies;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.format.RowValues;
import io.fenceq.core.lease.ForeignShardReader;
import io.fenceq.core.proto.GroupRecord;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.core.proto.ShardRequest;
import io.fenceq.core.proto.SyncPartition;
import io.fenceq.core.shard.ReconciliationSteps;
import io.fenceq.core.shard.Shard;
import io.fenceq.core.shard.operation.IndexPages;
import io.fenceq.core.shard.operation.Operation;
import io.fenceq.core.shard.partition.QueuePartition;
import io.fenceq.core.shard.request.SyncPartitionOperation;
import io.fenceq.core.shard.row.TaskRow;
import io.fenceq.protocol.TaskStates;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.store.DataLossMarker;
import io.fenceq.store.ReadResult;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Gives the partitions of a shard that may have lost commits the changes and deletions that the catalog has kept. It runs
 * before the shard opens, so a paused queue hands out nothing, and a deleted one accepts nothing.
 */
final class PartitionReconciler {
    private static final long CATALOG_POLL_INTERVAL_NANOS = 250 * MILLISECOND;
    private static final String CANCELLATION_REASON = "the queue has been deleted";

    private final Shard shard;
    private final ForeignShardReader reader;
    private final Runnable onEnd;

    PartitionReconciler(Shard shard, Runnable onEnd) {
        this.shard = shard;
        this.onEnd = onEnd;
        reader = new ForeignShardReader(shard.resources.pipelines, shard::isClosed);
    }

    /** Waits for the {@link CatalogReconciler}, if the catalog is another shard and has a marker too. */
    void start() {
        if (shard.getId() == CATALOG_SHARD || (shard.getPartitions().isEmpty() && shard.partitions.evicted.isEmpty())) {
            reconcilePartitions();
            return;
        }
        reader.readRows(CATALOG_SHARD, List.of(DataLossMarker.createKey()), result -> {
            if (result.values().get(0) == null) reconcilePartitions();
            else shard.context.timers.create(this::start).scheduleWithin(CATALOG_POLL_INTERVAL_NANOS);
        });
    }

    private void reconcilePartitions() {
        long[] queueIds = LongStream.concat(
                        shard.getPartitions().stream().mapToLong(QueuePartition::getQueueId),
                        shard.partitions.evicted.listQueues().mapToLong(queue -> queue.queueId))
                .toArray();
        ReconciliationSteps.runAll(shard, Longs.asList(queueIds), this::reconcileQueue, onEnd);
    }

    /** The operation keeps the partition in memory until it is reconciled. */
    private void reconcileQueue(long queueId, Runnable onReconciled) {
        shard.operations.execute(new Operation(shard.operations) {
            private boolean isStarted;

            @Override
            public void run() {
                if (!requireMemory(ShardLoader.PARTITION_LOAD_BYTES)) return;
                QueuePartition partition = requirePartition(queueId);
                if (isWaiting()) return;
                if (isStarted) {
                    onReconciled.run();
                } else {
                    isStarted = true;
                    beginWait();
                    reconcilePartition(partition, this::endWait);
                }
            }
        });
    }

    private void reconcilePartition(QueuePartition partition, Runnable onReconciled) {
        byte[] queueKey =
                RowKeys.forName(RowKeys.QUEUE_NAME, partition.getQueueName()).toByteArray();
        byte[] groupKey = RowKeys.forName(
                        RowKeys.GROUP_NAME, partition.getDescriptor().getGroup().getName())
                .toByteArray();
        reader.readRows(CATALOG_SHARD, List.of(queueKey, groupKey), result -> {
            byte[] group = result.values().get(1);
            byte[] value = result.values().get(0);
            QueueDescriptor queue = value == null ? null : RowValues.parseValue(QueueDescriptor.parser(), value);
            Runnable adoptQueue = () -> {
                if (queue != null && queue.getQueueId() == partition.getQueueId()) syncPartition(queue, onReconciled);
                else deletePartition(partition, onReconciled);
            };
            if (group == null) adoptQueue.run();
            else adoptGroup(RowValues.parseValue(GroupRecord.parser(), group), adoptQueue);
        });
    }

    private void adoptGroup(GroupRecord group, Runnable onAdopted) {
        // The name can belong to a later group than the partition's.
        if (group.hasFeed() && !shard.feeds.cache.isLoaded(group.getGroupId())) {
            shard.feeds.cache.loadFeed(group.getGroupId(), () -> adoptGroup(group, onAdopted));
            return;
        }
        shard.adoptSplit(group);
        if (group.hasFeed()) shard.feeds.applySettings(group.getGroupId(), group.getFeed());
        onAdopted.run();
    }

    /** Only an empty queue can be deleted, so the lost commits had finished its own tasks, which must release their keys. The steps of other queues' tasks may have continued. */
    private void deletePartition(QueuePartition partition, Runnable onDeleted) {
        // Successors come first, so that no task becomes current only to be cancelled.
        for (TaskState state : TaskStates.LISTABLE) {
            if (partition.countTasks(state) == 0) continue;
            byte table = RowKeys.getStateTable(state);
            cancelTasks(
                    partition.getQueueId(),
                    RowKeys.forPair(table, partition.getQueueId(), 0),
                    RowKeys.forPair(table, partition.getQueueId() + 1, 0),
                    () -> deletePartition(partition, onDeleted));
            return;
        }
        if (partition.counters.getContinuedCount() > 0) {
            // No index leads from a queue to its tasks' steps in other queues.
            cancelTasks(
                    partition.getQueueId(),
                    RowKeys.forTable(RowKeys.STATE_INDEX),
                    RowKeys.forTable(RowKeys.getStateTable(TaskState.SCHEDULED)),
                    () -> deletePartition(partition, onDeleted));
            return;
        }
        syncPartition(
                partition.getDescriptor().toBuilder()
                        .setStatus(QueueDescriptor.Status.DELETED)
                        .build(),
                onDeleted);
    }

    private void cancelTasks(long queueId, byte[] fromKey, byte[] toKey, Runnable onCancelled) {
        shard.reader.scanRows(fromKey, toKey, shard.context.options.maxPageRows(), page -> {
            List<ReadResult.Row> rows = page.rows();
            ReconciliationSteps.runAll(shard, rows, (row, onDone) -> cancelTask(queueId, row, onDone), () -> {
                if (page.hasMore())
                    cancelTasks(
                            queueId,
                            RowKeys.getNextKey(rows.get(rows.size() - 1).key()),
                            toKey,
                            onCancelled);
                else onCancelled.run();
            });
        });
    }

    private void cancelTask(long queueId, ReadResult.Row indexRow, Runnable onCancelled) {
        shard.operations.execute(new Operation(shard.operations) {
            @Override
            public void run() {
                TaskRow task = requireTask(IndexPages.parsePointer(indexRow).taskRow());
                if (isWaiting()) return;
                if (task.record.getOriginQueueId() == queueId) {
                    if (!shard.lifecycle.requireKeyRelease(this, task)) return;
                    shard.lifecycle.cancelTask(task, CANCELLATION_REASON, DataLossMarker.OWNER_NAME);
                } else if (task.record.queueId == queueId && !task.isRetired()) {
                    shard.lifecycle.blockLostStep(this, task);
                    if (isWaiting()) return;
                }
                onCancelled.run();
            }
        });
    }

    private void syncPartition(QueueDescriptor queue, Runnable onSynchronized) {
        boolean storesLabels = LabelCopies.areRequired(queue)
                && LabelCopies.listShards(queue.getGroup(), shard.context.layout)
                        .contains(shard.getId());
        ShardRequest request = ShardRequest.newBuilder()
                .setSyncPartition(SyncPartition.newBuilder().setQueue(queue).setStoresLabels(storesLabels))
                .build();
        shard.operations.execute(new SyncPartitionOperation(shard, ShardCall.createInternal(request, onSynchronized)));
    }
}
