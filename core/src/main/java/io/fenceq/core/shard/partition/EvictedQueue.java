package io.fenceq.core.shard.partition;

import static com.google.common.base.Preconditions.checkState;

import io.fenceq.core.format.RowValues;
import io.fenceq.core.proto.GroupRecord;
import io.fenceq.core.proto.PartitionRecord;
import io.fenceq.core.proto.PartitionRecordOrBuilder;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.core.shard.storage.ShardStorage;
import io.fenceq.protocol.wire.FieldWriter;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What an owner keeps of one queue's evicted partitions: the queue's identity and backlog, and six bits per partition. */
public final class EvictedQueue {
    enum Flag {
        EVICTED,
        SCHEDULED,
        WAITING,
        /** The shard is open, and the partition has ready tasks and is not paused. */
        READY,
        /** The backlog lacks the partition's counts. */
        UNCOUNTED,
        /** The backlog lacks the age of the partition's first ready task, and possibly its counts. */
        UNMEASURED
    }

    public final long queueId;
    public final String name;
    public final long groupId;
    public final String groupName;
    public final int firstShard;

    // Of the latest descriptor with which a partition was evicted.
    public int partitionCount;
    public List<Integer> earlierPartitionCounts;

    private final EvictedQueues queues;
    private BitSet flags = new BitSet();
    private int nextLoadIndex;
    private EvictedBacklog backlog = new EvictedBacklog(this);
    /** The shard from which the backlog has its age, or -1. */
    private int oldestShardId = -1;

    private boolean isPaused;
    private boolean hasRateLimit;
    private @Nullable RecentFailures recentFailures;
    private LongBackoffs longBackoffs = LongBackoffs.EMPTY;

    EvictedQueue(EvictedQueues queues, QueueDescriptor descriptor) {
        this.queues = queues;
        queueId = descriptor.getQueueId();
        name = descriptor.getName();
        groupId = descriptor.getGroup().getGroupId();
        groupName = descriptor.getGroup().getName();
        partitionCount = descriptor.getGroup().getPartitionCount();
        earlierPartitionCounts = descriptor.getGroup().getEarlierPartitionCountsList();
        firstShard = descriptor.getGroup().getFirstShard();
    }

    void adoptSplits(GroupRecord group) {
        if (group.getPartitionCount() <= partitionCount) return;
        var movedFlags = new BitSet();
        flags.stream()
                .forEach(
                        bit -> movedFlags.set(bit / partitionCount * group.getPartitionCount() + bit % partitionCount));
        flags = movedFlags;
        partitionCount = group.getPartitionCount();
        earlierPartitionCounts = group.getEarlierPartitionCountsList();
    }

    /** Returns whether loading a partition would probably yield a task that can be handed out. */
    public boolean hasDispatchableTasks() {
        return findIndex(Flag.READY, 0) >= 0 && !queues.isSuspended(queueId);
    }

    /** Starts to load the next partition with ready tasks, round-robin, unless its shard has too many loads pending. */
    public void loadReadyPartition() {
        loadPartition(Flag.READY);
    }

    /** The result is at least {@link #partitionCount} if the queue has no partition in {@code shardId}. */
    public int getPartitionIndex(int shardId) {
        return Math.floorMod(shardId - firstShard, queues.shardCount);
    }

    public boolean isPaused() {
        return isPaused;
    }

    public void forEachShardWithWaitingTasks(Consumer<ShardStorage> action) {
        for (int index = findIndex(Flag.WAITING, 0); index >= 0; index = findIndex(Flag.WAITING, index + 1))
            action.accept(queues.getStorage(getShardId(index)));
    }

    public boolean hasRateLimit() {
        return hasRateLimit;
    }

    /** See {@link QueuePartition#getReportedFailureCount}. */
    public int getReportedFailureCount(long nowNanos) {
        return Math.max(getRecentFailureCount(nowNanos), longBackoffs.getMaxFailureCount(nowNanos));
    }

    private int getRecentFailureCount(long nowNanos) {
        return RecentFailures.getMaxFailureCount(recentFailures, nowNanos);
    }

    EvictedBacklog getBacklog() {
        return backlog;
    }

    void addToBacklog(QueuePartition partition) {
        isPaused = partition.isPaused();
        hasRateLimit = partition.hasRateLimit();
        long nowNanos = partition.partitions.storage.context.getNanos();
        if (partition.getRecentFailureCount() >= getRecentFailureCount(nowNanos))
            recentFailures = partition.recentFailures;
        longBackoffs = longBackoffs.mergeEntries(partition.longBackoffs, nowNanos);
        setFlag(Flag.UNCOUNTED, partition.getShardId(), true);
        recordMeasurement(partition.getShardId(), encodeCounts(partition), partition.readyTasks.getFirstReadyNanos());
    }

    /** {@code firstReadyNanos} is as in {@link ReadyTasks#getFirstReadyNanos}. */
    void recordMeasurement(int shardId, PartitionRecordOrBuilder record, long firstReadyNanos) {
        if (hasFlag(Flag.UNCOUNTED, shardId)) backlog = backlog.withPartition(record, 1);
        boolean isAgeKnown = firstReadyNanos != ReadyTasks.UNKNOWN_READY_TIME;
        if (isAgeKnown && firstReadyNanos < backlog.firstReadyNanos) {
            backlog = backlog.withFirstReadyNanos(firstReadyNanos);
            oldestShardId = shardId;
        }
        setFlag(Flag.UNCOUNTED, shardId, false);
        setFlag(Flag.UNMEASURED, shardId, !isAgeKnown);
        queues.backlogReader.updateQueue(this);
    }

    /** {@code partition} has been read again. It takes back what its rows do not store. */
    void removeReloadedPartition(QueuePartition partition) {
        int shardId = partition.getShardId();
        queues.backlogReader.invalidateRead(shardId, this);
        if (!hasFlag(Flag.UNCOUNTED, shardId)) backlog = backlog.withPartition(encodeCounts(partition), -1);
        if (shardId == oldestShardId) partition.readyTasks.restoreFirstReadyNanos(backlog.firstReadyNanos);
        removePartition(shardId);
    }

    /** The partition's part of the backlog is unknown, so the others must be counted again. */
    void removeClosedPartition(int shardId) {
        if (!hasFlag(Flag.UNCOUNTED, shardId)) {
            backlog = new EvictedBacklog(this).withFirstReadyNanos(backlog.firstReadyNanos);
            setFlagOfEvictedPartitions(Flag.UNCOUNTED);
            setFlagOfEvictedPartitions(Flag.UNMEASURED);
        }
        removePartition(shardId);
    }

    private void removePartition(int shardId) {
        for (Flag flag : Flag.values()) setFlag(flag, shardId, false);
        longBackoffs = longBackoffs.withoutShard(shardId);
        if (shardId == oldestShardId) {
            oldestShardId = -1;
            backlog = backlog.withFirstReadyNanos(ReadyTasks.NO_READY_TASK);
            setFlagOfEvictedPartitions(Flag.UNMEASURED);
        }
        queues.backlogReader.updateQueue(this);
        queues.publishQueue(this);
    }

    private void setFlagOfEvictedPartitions(Flag flag) {
        for (int index = findIndex(Flag.EVICTED, 0); index >= 0; index = findIndex(Flag.EVICTED, index + 1))
            flags.set(getOffset(flag) + index);
    }

    private static PartitionRecordOrBuilder encodeCounts(QueuePartition partition) {
        var record = new FieldWriter();
        partition.counters.writeTo(record);
        return RowValues.parseValue(PartitionRecord.parser(), record.toByteArray());
    }

    int findUnmeasuredIndex(int fromIndex) {
        return findIndex(Flag.UNMEASURED, fromIndex);
    }

    int getShardId(int partitionIndex) {
        return (firstShard + partitionIndex) % queues.shardCount;
    }

    void loadPartition(Flag flag) {
        int index = findIndex(flag, nextLoadIndex);
        if (index < 0) index = findIndex(flag, 0);
        checkState(index >= 0, "queueId=%s has no partition with flag=%s", queueId, flag);
        nextLoadIndex = index + 1;
        queues.loadPartition(getShardId(index), queueId, flag == Flag.READY);
    }

    boolean isEmpty() {
        return flags.isEmpty();
    }

    boolean hasFlag(Flag flag, int shardId) {
        int index = getPartitionIndex(shardId);
        return index < partitionCount && flags.get(getOffset(flag) + index);
    }

    void setFlag(Flag flag, int shardId, boolean value) {
        int index = getPartitionIndex(shardId);
        checkState(index < partitionCount, "queueId=%s has no partition in shard=%s", queueId, shardId);
        flags.set(getOffset(flag) + index, value);
    }

    /** Returns the first partition index from {@code fromIndex} on that has {@code flag}, or -1. */
    private int findIndex(Flag flag, int fromIndex) {
        int index = flags.nextSetBit(getOffset(flag) + fromIndex) - getOffset(flag);
        return index >= 0 && index < partitionCount ? index : -1;
    }

    private int getOffset(Flag flag) {
        return switch (flag) {
            case EVICTED -> 0;
            case READY -> partitionCount;
            case SCHEDULED -> 2 * partitionCount;
            case UNCOUNTED -> 3 * partitionCount;
            case UNMEASURED -> 4 * partitionCount;
            case WAITING -> 5 * partitionCount;
        };
    }
}
