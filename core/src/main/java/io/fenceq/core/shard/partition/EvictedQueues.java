package io.fenceq.core.shard.partition;

import static io.fenceq.core.common.Context.MILLISECOND;
import static java.util.Objects.requireNonNull;

import io.fenceq.core.common.Context;
import io.fenceq.core.common.Timers;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.core.shard.storage.ShardStorage;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The queues of which an owner has evicted partitions.
 *
 * <p>A queue that a rate limit or the lease budget holds back is suspended, because loading more of its partitions
 * would yield no task. It resumes when one of its partitions in memory is woken, or else in turn by a timer.
 */
public final class EvictedQueues {
    private static final long RESUME_INTERVAL_NANOS = 100 * MILLISECOND;
    private static final int MAX_RESUMED_QUEUES = 100;

    final int shardCount;
    final EvictedBacklogReader backlogReader = new EvictedBacklogReader(this);
    /** The shards that have evicted partitions. */
    final Map<Integer, EvictedPartitions> partitionsByShardId = new HashMap<>();

    private final Long2ObjectLinkedOpenHashMap<EvictedQueue> queuesById = new Long2ObjectLinkedOpenHashMap<>();
    private final LongLinkedOpenHashSet suspendedQueueIds = new LongLinkedOpenHashSet();
    private final Timers.Timer resumeTimer;
    private final long maxCount;
    private final Consumer<EvictedQueue> listener;

    /** {@code listener} receives each queue whose {@link EvictedQueue#hasDispatchableTasks} may have changed. */
    EvictedQueues(Context context, Consumer<EvictedQueue> listener) {
        this.listener = listener;
        maxCount = context.options.getMaxEvictedQueues();
        shardCount = context.layout.getShardCount();
        resumeTimer = context.timers.create(this::resumeOldestQueues);
    }

    public boolean isEmpty() {
        return queuesById.isEmpty();
    }

    /** Returns false if a new task would give {@code partition} a backlog whose eviction could exceed the limit. */
    public boolean hasRoomFor(QueuePartition partition) {
        return queuesById.size() < maxCount || !partition.isIdle() || queuesById.containsKey(partition.getQueueId());
    }

    public Stream<EvictedBacklog> listBacklogs() {
        return getQueues().stream().map(EvictedQueue::getBacklog);
    }

    /** Returns false while {@link #listBacklogs} lacks the counts or the age of a partition. */
    public boolean areBacklogsComplete() {
        return backlogReader.isComplete();
    }

    /** Reads what the backlogs lack now. Calls {@code onEnd} afterwards, unless a later call has replaced it. */
    public void completeBacklogs(Runnable onEnd) {
        backlogReader.startPass(onEnd);
    }

    ShardStorage getStorage(int shardId) {
        return requireNonNull(partitionsByShardId.get(shardId)).partitions.storage;
    }

    Collection<EvictedQueue> getQueues() {
        return queuesById.values();
    }

    @Nullable
    EvictedQueue findQueue(long queueId) {
        return queuesById.get(queueId);
    }

    EvictedQueue getOrAddQueue(QueueDescriptor descriptor) {
        EvictedQueue queue =
                queuesById.computeIfAbsent(descriptor.getQueueId(), queueId -> new EvictedQueue(this, descriptor));
        queue.adoptSplits(descriptor.getGroup());
        return queue;
    }

    /** Call after changing the flags of {@code queue}. */
    void publishQueue(EvictedQueue queue) {
        if (queue.isEmpty()) {
            queuesById.remove(queue.queueId);
            suspendedQueueIds.remove(queue.queueId);
        }
        listener.accept(queue);
    }

    void loadPartition(int shardId, long queueId, boolean isForSelector) {
        requireNonNull(partitionsByShardId.get(shardId)).startLoad(queueId, isForSelector);
    }

    /** Starts to load up to {@code maxCount} partitions, from the queues in turn. */
    void loadPartitions(int maxCount) {
        for (int count = 0; count < maxCount && !queuesById.isEmpty(); count++)
            queuesById.getAndMoveToLast(queuesById.firstLongKey()).loadPartition(EvictedQueue.Flag.EVICTED);
    }

    boolean isSuspended(long queueId) {
        return suspendedQueueIds.contains(queueId);
    }

    void suspendQueue(long queueId) {
        EvictedQueue queue = findQueue(queueId);
        if (queue == null || !suspendedQueueIds.add(queueId)) return;
        resumeTimer.scheduleWithin(RESUME_INTERVAL_NANOS);
        listener.accept(queue);
    }

    void resumeQueue(long queueId) {
        if (suspendedQueueIds.remove(queueId)) listener.accept(requireNonNull(findQueue(queueId)));
    }

    private void resumeOldestQueues() {
        for (int count = 0; count < MAX_RESUMED_QUEUES && !suspendedQueueIds.isEmpty(); count++)
            resumeQueue(suspendedQueueIds.firstLong());
        if (!suspendedQueueIds.isEmpty()) resumeTimer.scheduleWithin(RESUME_INTERVAL_NANOS);
    }
}
