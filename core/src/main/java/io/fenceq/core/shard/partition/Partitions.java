package io.fenceq.core.shard.partition;

import static com.google.common.base.Preconditions.checkState;

import io.fenceq.core.common.StepKey;
import io.fenceq.core.environment.Preloadable;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.format.RowValues;
import io.fenceq.core.proto.PartitionTotals;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.core.ratelimit.ShardLeaseLimits;
import io.fenceq.core.shard.row.TaskRow;
import io.fenceq.core.shard.storage.ShardStorage;
import io.fenceq.protocol.v1.TaskState;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The partitions of one shard that are in memory: the {@link ResidentPartitions}, and those that operations require. */
public final class Partitions implements Preloadable {
    public interface LazyQueueSource {
        /** Returns the first version of a queue with lazy partitions, if this source has it from the catalog. */
        @Nullable
        QueueDescriptor findLazyQueue(long queueId);
    }

    public final ResidentPartitions resident;
    public final MoveTracker moveTracker = new MoveTracker();
    public final EvictedPartitions evicted;
    public final ShardLeaseLimits leaseLimits;
    public final DiskReserve diskReserve;
    final ShardStorage storage;
    final PartitionResources resources;
    final PartitionOperations operations;
    final PartitionListener listener;

    private final IdlePartitionCache idleRecords;
    private final Long2ObjectMap<QueuePartition> partitionsByQueueId = new Long2ObjectOpenHashMap<>();

    /** One transition looks its partition up about ten times. */
    private @Nullable QueuePartition lastPartition;

    private long lastQueueId;

    public Partitions(
            ShardStorage storage,
            PartitionResources resources,
            PartitionOperations operations,
            PartitionListener listener,
            Predicate<QueuePartition> hasFeed) {
        this.storage = storage;
        this.resources = resources;
        this.operations = operations;
        this.listener = listener;
        idleRecords = new IdlePartitionCache(resources);
        resident = new ResidentPartitions(storage, operations, resources.partitionBudget);
        leaseLimits = new ShardLeaseLimits(resources.permitPools, storage.tenure);
        diskReserve = new DiskReserve(storage, hasFeed);
        evicted = new EvictedPartitions(this, resources.evictedQueues, storage.getShardId());
    }

    public @Nullable QueuePartition findPartition(long queueId) {
        if (lastPartition == null || lastQueueId != queueId) {
            lastPartition = partitionsByQueueId.get(queueId);
            lastQueueId = queueId;
        }
        return lastPartition;
    }

    @Override
    public int preloadMemory() {
        return moveTracker.preloadMemory()
                + diskReserve.preloadMemory()
                + (evicted.isEmpty() ? 0 : 1)
                + partitionsByQueueId.size()
                + (operations.isShardOpen() ? 1 : 0);
    }

    /** Returns the partition of an unfinished or dead-lettered task. */
    public QueuePartition getPartition(TaskRow task) {
        return getPartition(task.record.queueId);
    }

    /** Returns the partition in which an unfinished or dead-lettered task was enqueued. */
    public QueuePartition getOriginPartition(TaskRow task) {
        return getPartition(task.record.getOriginQueueId());
    }

    /** Returns the task key of the current step of an unfinished or dead-lettered task. */
    public String formatTaskKey(TaskRow task) {
        if (task.record.originQueueId == 0) return task.record.getTaskKey();
        return new StepKey(
                        getPartition(task).getQueueName(),
                        task.record.getStep(),
                        getOriginPartition(task).getQueueName(),
                        task.record.getTaskKey())
                .format();
    }

    /** Returns the partition of a task that the running operation has required, or whose lease is in memory. */
    private QueuePartition getPartition(long queueId) {
        QueuePartition partition = findPartition(queueId);
        checkState(partition != null && partition.isLoaded(), "the partition of queueId=%s is not in memory", queueId);
        return partition;
    }

    /**
     * Returns the partition, which may not exist, pinned for the caller. Starts to read it if it is not in memory, unless
     * its record is cached and {@code source} has its descriptor.
     */
    public QueuePartition acquirePartition(long queueId, LazyQueueSource source) {
        QueuePartition partition = findPartition(queueId);
        if (partition == null) {
            partition = addPartition(queueId);
            IdlePartitionCache.IdleRecord record = idleRecords.removeRecord(queueId);
            QueueDescriptor descriptor = record == null ? null : source.findLazyQueue(queueId);
            if (record == null
                    || descriptor == null
                    || !operations.isFeedLoaded(descriptor.getGroup().getGroupId()))
                new PartitionRead(partition).start();
            else partition.restoreIdle(descriptor, record);
        }
        storage.rows.pin(partition);
        return partition;
    }

    /** Returns the groups of the partitions in memory that have their descriptor. */
    public LongSet listGroupIds() {
        var groupIds = new LongOpenHashSet();
        for (QueuePartition partition : partitionsByQueueId.values()) {
            if (!partition.isAbsent())
                groupIds.add(partition.getDescriptor().getGroup().getGroupId());
        }
        return groupIds;
    }

    /** Adds a partition from the values of its two rows. The caller pins it at once. */
    public QueuePartition addStoredPartition(byte[] descriptorValue, byte[] recordValue) {
        QueueDescriptor descriptor = RowValues.parseValue(QueueDescriptor.parser(), descriptorValue);
        QueuePartition partition = addPartition(descriptor.getQueueId());
        partition.setStoredDescriptor(descriptor);
        partition.decode(recordValue);
        partition.markLoaded();
        return partition;
    }

    /** Removes a resident partition from memory, unless it is in use or has uncommitted changes. */
    void evictIfUnused(QueuePartition partition) {
        if (partition.isIdle() && operations.isShardOpen()) {
            resident.releasePartition(partition);
            storage.tenure.sealBatchIfFull();
        } else if (partition.getPinCount() == 1
                && partition.indexSequence <= storage.tenure.getConfirmedSequence()
                && !partition.sharedDelay.hasOutdatedDelays
                && !listener.isPartitionInDemand(partition)) {
            evicted.addPartition(partition);
            resident.evictPartition(partition);
        }
    }

    void removePartition(QueuePartition partition) {
        partitionsByQueueId.remove(partition.getQueueId());
        lastPartition = null;
        resources.partitionBudget.forgetPartition(partition);
        if (partition.isStoredAtFirstVersion() && !partition.isResident && !partition.hasDiscardedTaskKeys())
            idleRecords.addRecord(partition);
        listener.onPartitionRemoved(partition);
    }

    /** Call when the shard opens, before any lease ends. */
    public void countLimitedLeases() {
        leaseLimits.open();
        for (QueuePartition partition : resident.getPartitions())
            leaseLimits.addExistingLeases(partition.getDescriptor(), partition.countTasks(TaskState.LEASED));
    }

    public void close() {
        leaseLimits.close();
        List.copyOf(partitionsByQueueId.values()).forEach(storage.rows::evict);
        idleRecords.clear();
        evicted.close();
    }

    private QueuePartition addPartition(long queueId) {
        var partition = new QueuePartition(this, queueId);
        partitionsByQueueId.put(queueId, partition);
        return partition;
    }

    /** Reads a partition's rows together. Nothing changes them meanwhile, because the partition is not loaded. */
    private final class PartitionRead {
        private final QueuePartition partition;
        private int pendingRowCount;
        /** The row of the resident index, which is read only for an evicted partition. */
        private @Nullable PartitionTotals countedTotals;

        PartitionRead(QueuePartition partition) {
            this.partition = partition;
        }

        void start() {
            storage.rows.pin(partition);
            long queueId = partition.getQueueId();
            List<Runnable> cancellations = List.of(
                    readRow(RowKeys.forPartition(queueId, RowKeys.DESCRIPTOR_SUFFIX), this::decodeDescriptor),
                    readRow(RowKeys.forPartition(queueId, RowKeys.RECORD_SUFFIX), partition::decode),
                    // An evicted partition has no tombstone.
                    evicted.containsPartition(queueId)
                            ? readRow(
                                    RowKeys.forResidentPartition(queueId),
                                    value -> countedTotals = RowValues.parseValue(PartitionTotals.parser(), value))
                            : readRow(RowKeys.forTombstone(queueId), this::decodeDescriptor));
            partition.cancelLoad = () -> cancellations.forEach(Runnable::run);
        }

        private void decodeDescriptor(byte[] value) {
            partition.setStoredDescriptor(RowValues.parseValue(QueueDescriptor.parser(), value));
        }

        private Runnable readRow(byte[] key, Consumer<byte[]> decoder) {
            pendingRowCount++;
            return storage.reader.readRow(key, key.length, value -> {
                if (value != null) decoder.accept(value);
                if (--pendingRowCount == 0) loadFeed();
            });
        }

        private void loadFeed() {
            long groupId = partition.getDescriptor().getGroup().getGroupId();
            if (partition.isAbsent() || operations.isFeedLoaded(groupId)) finish();
            else partition.cancelLoad = operations.loadFeed(groupId, this::finishUnlessCancelled);
        }

        private void finishUnlessCancelled() {
            if (!partition.isEvicted()) finish();
        }

        private void finish() {
            if (evicted.containsPartition(partition.getQueueId())) {
                checkState(countedTotals != null, "queueId=%s is not in the resident index", partition.getQueueId());
                evicted.removePartition(partition);
                resident.reloadPartition(partition, countedTotals);
                if (partition.countTasks(TaskState.READY) > 0) partition.readyTasks.notifyListener();
            }
            storage.rows.finishLoad(partition);
        }
    }
}
