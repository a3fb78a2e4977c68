package io.fenceq.core.shard.partition;

import static com.google.common.base.Preconditions.checkState;

import io.fenceq.core.proto.QueueDescriptor;
import java.util.BitSet;

/** What an owner keeps of one queue's evicted partitions: the queue's identity, and three bits per partition. */
public final class EvictedQueue {
    enum Flag {
        EVICTED,
        SCHEDULED,
        /** The shard is open, and the partition has ready tasks and is not paused. */
        READY
    }

    public final long queueId;
    public final String name;
    public final long groupId;
    public final String groupName;
    public final int partitionCount;
    private final EvictedQueues queues;
    private final int firstShard;
    private final BitSet flags = new BitSet();
    private int nextLoadIndex;

    EvictedQueue(EvictedQueues queues, QueueDescriptor descriptor) {
        this.queues = queues;
        queueId = descriptor.getQueueId();
        name = descriptor.getName();
        groupId = descriptor.getGroup().getGroupId();
        groupName = descriptor.getGroup().getName();
        partitionCount = descriptor.getGroup().getPartitionCount();
        firstShard = descriptor.getGroup().getFirstShard();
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

    void loadPartition(Flag flag) {
        int index = findIndex(flag, nextLoadIndex);
        if (index < 0) index = findIndex(flag, 0);
        checkState(index >= 0, "queueId=%s has no partition with flag=%s", queueId, flag);
        nextLoadIndex = index + 1;
        queues.loadPartition((firstShard + index) % queues.shardCount, queueId);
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

    /** Returns the first partition index from {@code fromIndex} on that has {@code flag}, or a negative number. */
    private int findIndex(Flag flag, int fromIndex) {
        int index = flags.nextSetBit(getOffset(flag) + fromIndex) - getOffset(flag);
        return index < partitionCount ? index : -1;
    }

    private int getOffset(Flag flag) {
        return switch (flag) {
            case EVICTED -> 0;
            case READY -> partitionCount;
            case SCHEDULED -> 2 * partitionCount;
        };
    }
}
