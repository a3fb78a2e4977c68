package io.fenceq.core.shard.partition;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.core.shard.partition.EvictedQueue.Flag;
import io.fenceq.protocol.TaskStates;
import io.fenceq.protocol.v1.TaskState;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The partitions of one shard that are in its resident index, but that {@link PartitionBudget} has removed from memory.
 *
 * <p>Invariant: the rows of such a partition are committed, and do not change until it is loaded again. So what {@link
 * #addPartition} adds to the sums, {@link #removePartition} can subtract.
 */
public final class EvictedPartitions {
    private static final int MAX_PENDING_LOADS = 16;

    final Partitions partitions;
    private final EvictedQueues queues;
    private final int shardId;
    private final long[] taskCounts = new long[TaskState.SCHEDULED_VALUE + 1];
    private final Multiset<QueueDescriptor> replayDescriptors = LinkedHashMultiset.create();
    private final LongSet queueIdsLoadingForSelectors = new LongLinkedOpenHashSet(0);
    /** The partitions with ready tasks that were evicted before the shard opened. */
    private LongSet unpublishedQueueIds = new LongLinkedOpenHashSet(0);

    private long continuedCount;
    private long pausedReadyCount;
    private int partitionCount;
    private int pendingLoadCount;

    EvictedPartitions(Partitions partitions, EvictedQueues queues, int shardId) {
        this.partitions = partitions;
        this.queues = queues;
        this.shardId = shardId;
    }

    public boolean isEmpty() {
        return partitionCount == 0;
    }

    /** Returns 0 for completed and cancelled tasks, which {@link ResidentPartitions#computeOtherTotals} counts. */
    public long countTasks(TaskState state) {
        return taskCounts[state.getNumber()];
    }

    public long getContinuedCount() {
        return continuedCount;
    }

    public long getPausedReadyCount() {
        return pausedReadyCount;
    }

    /** Returns what decides whether scheduled tasks await the replay after a restore. Only those fields are set. */
    public Set<QueueDescriptor> getReplayDescriptors() {
        return replayDescriptors.elementSet();
    }

    public Stream<EvictedQueue> listQueues() {
        return listQueuesWithFlag(Flag.EVICTED);
    }

    public Stream<EvictedQueue> listQueuesWithScheduledTasks() {
        return countTasks(TaskState.SCHEDULED) == 0 ? Stream.empty() : listQueuesWithFlag(Flag.SCHEDULED);
    }

    /** Call when the shard opens. */
    public void publishReadyTasks() {
        for (long queueId : unpublishedQueueIds) {
            EvictedQueue queue = requireNonNull(queues.findQueue(queueId));
            queue.setFlag(Flag.READY, shardId, true);
            queues.publishQueue(queue);
        }
        unpublishedQueueIds = new LongLinkedOpenHashSet(0);
    }

    boolean containsPartition(long queueId) {
        EvictedQueue queue = queues.findQueue(queueId);
        return queue != null && queue.hasFlag(Flag.EVICTED, shardId);
    }

    void addPartition(QueuePartition partition) {
        if (isEmpty()) queues.partitionsByShardId.put(shardId, this);
        addCounts(partition, 1);
        EvictedQueue queue = queues.getOrAddQueue(partition.getDescriptor());

        queue.setFlag(Flag.EVICTED, shardId, true);
        queue.addToBacklog(partition);
        queue.setFlag(Flag.SCHEDULED, shardId, partition.countTasks(TaskState.SCHEDULED) > 0);
        queue.setFlag(Flag.WAITING, shardId, partition.countTasks(TaskState.WAITING) > 0);
        if (partition.countTasks(TaskState.READY) == 0 || partition.isPaused()) return;
        if (partitions.operations.isShardOpen()) queue.setFlag(Flag.READY, shardId, true);
        else unpublishedQueueIds.add(queue.queueId);
        if (partition.readyTasks.isThrottled()) queues.suspendQueue(queue.queueId);
        queues.publishQueue(queue);
    }

    /** {@code partition} has been read again. */
    void removePartition(QueuePartition partition) {
        addCounts(partition, -1);
        EvictedQueue queue = requireNonNull(queues.findQueue(partition.getQueueId()));

        unpublishedQueueIds.remove(queue.queueId);
        partition.reloadCause = queueIdsLoadingForSelectors.remove(queue.queueId)
                ? QueuePartition.ReloadCause.SELECTOR
                : QueuePartition.ReloadCause.OTHER;
        queue.removeReloadedPartition(partition);
        if (isEmpty()) queues.partitionsByShardId.remove(shardId);
    }

    /** Does nothing while the shard is not open, or has too many loads pending. */
    void startLoad(long queueId, boolean isForSelector) {
        if (pendingLoadCount == MAX_PENDING_LOADS
                || !partitions.operations.isShardOpen()
                || partitions.findPartition(queueId) != null) return;
        pendingLoadCount++;
        if (isForSelector) queueIdsLoadingForSelectors.add(queueId);
        partitions.operations.startLoad(queueId, () -> pendingLoadCount--);
    }

    void close() {
        listQueues().toList().forEach(queue -> queue.removeClosedPartition(shardId));
        queues.backlogReader.removeReads(partitions.storage);
        queues.partitionsByShardId.remove(shardId);
        partitionCount = 0;
    }

    private Stream<EvictedQueue> listQueuesWithFlag(Flag flag) {
        return isEmpty() ? Stream.empty() : queues.getQueues().stream().filter(queue -> queue.hasFlag(flag, shardId));
    }

    private void addCounts(QueuePartition partition, int sign) {
        partitionCount += sign;
        for (TaskState state : TaskStates.LISTABLE) taskCounts[state.getNumber()] += sign * partition.countTasks(state);
        continuedCount += sign * partition.counters.getContinuedCount();
        if (partition.isPaused()) pausedReadyCount += sign * partition.countTasks(TaskState.READY);
        QueueDescriptor queue = partition.getDescriptor();
        partitions.leaseLimits.addEvictedLeases(queue, sign * partition.countTasks(TaskState.LEASED));
        if (partition.countTasks(TaskState.SCHEDULED) == 0
                || !(queue.getAwaitsReplay() || queue.getIsCreatedDuringReplay())) return;
        var descriptor = QueueDescriptor.newBuilder()
                .setAwaitsReplay(queue.getAwaitsReplay())
                .setIsCreatedDuringReplay(queue.getIsCreatedDuringReplay());
        descriptor.getSettingsBuilder().setPaused(partition.isPaused());
        descriptor.getGroupBuilder().setGroupId(queue.getGroup().getGroupId());
        replayDescriptors.setCount(descriptor.build(), replayDescriptors.count(descriptor.build()) + sign);
    }
}
