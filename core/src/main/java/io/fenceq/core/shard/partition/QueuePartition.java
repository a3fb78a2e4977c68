package io.fenceq.core.shard.partition;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.fenceq.core.admission.PrepaidHandOuts;
import io.fenceq.core.common.GroupSplits;
import io.fenceq.core.common.Labels;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.format.RowValues;
import io.fenceq.core.proto.GroupRecord;
import io.fenceq.core.proto.PartitionRecord;
import io.fenceq.core.proto.PartitionStatus;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.core.ratelimit.PermitPools;
import io.fenceq.core.ratelimit.ShardLeaseLimits;
import io.fenceq.core.shard.storage.Row;
import io.fenceq.core.shard.storage.ShardStorage;
import io.fenceq.protocol.v1.Partition;
import io.fenceq.protocol.v1.QueueSettings;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.protocol.wire.FieldWriter;
import io.fenceq.store.Mutations;
import org.jspecify.annotations.Nullable;

/**
 * One partition of one queue. It stands for three rows: the descriptor, the record of its counters and ready tasks, and
 * the tombstone that replaces both and keeps a delayed request from creating them again.
 */
public final class QueuePartition extends Row {
    public enum ReloadCause {
        SELECTOR,
        OTHER
    }

    public final PartitionCounters counters = new PartitionCounters(this);
    public final ReadyTasks readyTasks;
    public final SharedDelay sharedDelay = new SharedDelay(this);
    public final PrepaidHandOuts prepaidHandOuts = new PrepaidHandOuts();

    /** Why the partition returned from an eviction. Null if it was never evicted, or has handed out a task since. */
    public @Nullable ReloadCause reloadCause;

    /** The time from the lease of the last completed attempt to its completion. */
    public long lastAttemptNanos = Long.MAX_VALUE;

    final Partitions partitions;

    private boolean hasDiscardedTaskKeys;

    // Maintained by ResidentPartitions.
    boolean isResident;
    boolean retainsIndexRow;
    /** The value of its row of the resident index. */
    final MutableTotals indexedTotals = new MutableTotals();
    /** The totals at the time of loading or release, which those of the shard include. */
    final MutableTotals unlistedTotals = new MutableTotals();
    /** The sequence of the commit that writes its row of the resident index. */
    long indexSequence;
    /** Maintained by {@link PartitionBudget}. */
    long additionNumber;

    private QueueDescriptor descriptor;
    private byte[] encodedQueueName = new byte[0];
    private long storedVersion;
    /** The descriptor differs from the stored one of the same version. */
    private boolean isDescriptorDirty;

    /** The descriptor with its labels, only until it is written. */
    private @Nullable QueueDescriptor pendingLabelCopy;

    @Nullable
    RecentFailures recentFailures;

    LongBackoffs longBackoffs = LongBackoffs.EMPTY;

    /** Creates an absent partition. */
    QueuePartition(Partitions partitions, long queueId) {
        super(partitions.storage, ByteString.EMPTY);
        this.partitions = partitions;
        readyTasks = new ReadyTasks(partitions, this);
        descriptor = QueueDescriptor.newBuilder().setQueueId(queueId).build();
    }

    public String getQueueName() {
        return descriptor.getName();
    }

    /** Returns {@link #getQueueName} of a partition that exists, in UTF-8. */
    public byte[] getEncodedQueueName() {
        return encodedQueueName;
    }

    public boolean isDeleted() {
        return getDescriptor().getStatus() == QueueDescriptor.Status.DELETED;
    }

    public boolean isEvicted() {
        return readyTasks.isClosed();
    }

    public int getShardId() {
        return storage.getShardId();
    }

    public int getStoreGroup() {
        return storage.tenure.getLocation().group();
    }

    public ShardStorage getStorage() {
        return storage;
    }

    public long getQueueId() {
        return descriptor.getQueueId();
    }

    public long countTasks(TaskState state) {
        return counters.countTasks(state);
    }

    public boolean isPaused() {
        return getSettings().getPaused();
    }

    public int getPartitionCount() {
        return descriptor.getGroup().getPartitionCount();
    }

    /** Returns the highest failure count among the tasks that recently failed and were to be retried. */
    public int getRecentFailureCount() {
        return RecentFailures.getMaxFailureCount(recentFailures, storage.context.getNanos());
    }

    /** Like {@link #getRecentFailureCount}, but a task also counts throughout a long backoff. */
    public int getReportedFailureCount() {
        return Math.max(getRecentFailureCount(), longBackoffs.getMaxFailureCount(storage.context.getNanos()));
    }

    public void recordRetriedFailure(long taskId, int failureCount, long backoffMillis) {
        long nowNanos = storage.context.getNanos();
        if (recentFailures == null) recentFailures = new RecentFailures();
        recentFailures.recordFailure(failureCount, nowNanos);
        longBackoffs = longBackoffs.withFailure(getShardId(), taskId, failureCount, backoffMillis, nowNanos);
    }

    /** The task is no longer retried in this partition, or its failure count was reset. */
    public void removeBackoff(long taskId) {
        // Every store of a reference would make the next young collection scan this object.
        if (longBackoffs != LongBackoffs.EMPTY) longBackoffs = longBackoffs.withoutTask(taskId);
    }

    public boolean hasDiscardedTaskKeys() {
        return hasDiscardedTaskKeys;
    }

    public void recordDiscardedTaskKey() {
        if (hasDiscardedTaskKeys) return;
        hasDiscardedTaskKeys = true;
        markChanged();
    }

    public QueueDescriptor getDescriptor() {
        return descriptor;
    }

    public QueueSettings getSettings() {
        return descriptor.getSettings();
    }

    public boolean hasRateLimit() {
        return PermitPools.hasLimit(getSettings());
    }

    /** Returns whether the partition's leases may count toward a limit on leased tasks. */
    public boolean hasLimitedLeases() {
        return ShardLeaseLimits.mayHaveLimit(getSettings());
    }

    public int getIndex() {
        return GroupSplits.getPartitionIndex(
                descriptor.getGroup(), storage.getShardId(), storage.context.layout.getShardCount());
    }

    public boolean isAbsent() {
        return descriptor.getVersion() == 0;
    }

    public boolean exists() {
        return !isAbsent() && !isDeleted();
    }

    public boolean isStored() {
        return storedVersion > 0;
    }

    boolean isStoredAtFirstVersion() {
        return isLoaded() && storedVersion == 1 && exists() && getPartitionCount() > 1;
    }

    void restoreIdle(QueueDescriptor storedDescriptor, IdlePartitionCache.IdleRecord record) {
        setStoredDescriptor(storedDescriptor);
        counters.restoreIdle(record);
        recordUnlistedTotals();
        markLoaded();
    }

    /** Returns whether a takeover need not load this partition. */
    boolean isIdle() {
        return !counters.hasUnfinishedTasks()
                && countTasks(TaskState.DEAD_LETTERED) == 0
                && !sharedDelay.hasOutdatedDelays;
    }

    /** Gives an absent partition its descriptor. Its rows are written with its first change. */
    public void create(QueueDescriptor firstDescriptor) {
        replaceDescriptor(firstDescriptor);
    }

    private void replaceDescriptor(QueueDescriptor newDescriptor) {
        descriptor = Labels.removeLabels(newDescriptor);
        encodedQueueName = getQueueName().getBytes(UTF_8);
    }

    void setStoredDescriptor(QueueDescriptor storedDescriptor) {
        create(storedDescriptor);
        storedVersion = descriptor.getVersion();
    }

    public void delete(QueueDescriptor tombstone) {
        checkState(!counters.hasUnfinishedTasks(), "deleting queueId=%s with unfinished tasks", getQueueId());
        setDescriptor(tombstone);
        partitions.resident.releasePartition(this);
    }

    @Override
    public void markChanged() {
        if (!isResident) partitions.resident.addPartition(this);
        super.markChanged();
    }

    public boolean acceptsTasks() {
        return !isAbsent() && descriptor.getStatus() == QueueDescriptor.Status.ACTIVE;
    }

    public void setDescriptor(QueueDescriptor newDescriptor) {
        QueueSettings oldSettings = getSettings();
        partitions.leaseLimits.removeLeases(descriptor, countTasks(TaskState.LEASED));
        partitions.leaseLimits.addExistingLeases(newDescriptor, countTasks(TaskState.LEASED));
        replaceDescriptor(newDescriptor);
        sharedDelay.onSettingsChanged(oldSettings);
        markChanged();
        readyTasks.onSettingsChanged(oldSettings);
        // From the start of a deletion on, because the name can be reused before the tombstone arrives.
        if (!acceptsTasks()) partitions.listener.onRouteOutdated(this);
    }

    /** Release 0.4.0 wrote descriptors without has_redrive_policy. */
    public void recordRedrivePolicy(QueueDescriptor queue) {
        if (queue.getVersion() != storedVersion || queue.getVersion() != descriptor.getVersion()) return;
        if (!queue.hasHasRedrivePolicy()) return;
        if (descriptor.hasHasRedrivePolicy() && descriptor.getHasRedrivePolicy() == queue.getHasRedrivePolicy()) return;
        descriptor = descriptor.toBuilder()
                .setHasRedrivePolicy(queue.getHasRedrivePolicy())
                .build();
        isDescriptorDirty = true;
        markChanged();
    }

    /** Writes the labels of {@code queue} with the change that must follow, unless the partition has a later version. */
    public void storeLabels(QueueDescriptor queue) {
        if (queue.getVersion() >= descriptor.getVersion()) pendingLabelCopy = queue;
    }

    /** Like {@link #preloadMemory}, with all that an enqueue, a lease or a completion reads. */
    public int preloadWithSettings() {
        GroupRecord group = descriptor.getGroup();
        QueueSettings settings = descriptor.getSettings();
        return preloadMemory()
                + counters.preloadMemory()
                + readyTasks.preloadMemory()
                + (sharedDelay.hasOutdatedDelays ? 1 : 0)
                + (prepaidHandOuts.isEmpty() ? 0 : 1)
                + encodedQueueName.length
                + (int) (descriptor.getVersion() + storedVersion + group.getGroupId() + group.getTaskIdFloor())
                + (group.hasFeed() ? 1 : 0)
                + (int) settings.getLeaseMillis()
                + settings.getPriority()
                + settings.getRateLimit().length();
    }

    public PartitionStatus createStatus() {
        return PartitionStatus.newBuilder()
                .setVersion(descriptor.getVersion())
                .setCounts(counters.createTaskCounts())
                .setDelayedWaitingCount(sharedDelay.countDelayedWaitingTasks())
                .setPartition(Partition.newBuilder()
                        .setOwner(storage.context.nodeName)
                        .setShard(storage.getShardId())
                        .setEpoch(storage.tenure.getEpoch())
                        .setReadWatermark(counters.getReadWatermark())
                        .setAckWatermark(counters.getAckWatermark()))
                .build();
    }

    @Override
    public void decode(byte[] value) {
        PartitionRecord record = RowValues.parseValue(PartitionRecord.parser(), value);
        counters.decode(record);
        readyTasks.decode(record);
        sharedDelay.decode(record);
        recentFailures = RecentFailures.decode(record, storage.tenure);
        longBackoffs = LongBackoffs.decode(record, storage.tenure);
        hasDiscardedTaskKeys = !record.hasHasDiscardedTaskKeys() || record.getHasDiscardedTaskKeys();
        recordUnlistedTotals();
    }

    @Override
    public void encodeChanges(Mutations.Builder mutations) {
        byte[] recordKey = RowKeys.forPartition(getQueueId(), RowKeys.RECORD_SUFFIX);
        if (descriptor.getStatus() == QueueDescriptor.Status.DELETED) {
            mutations.put(RowKeys.forTombstone(getQueueId()), descriptor.toByteArray(), Mutations.NEVER_EXPIRES);
            if (storedVersion == 0) return;
            mutations.delete(RowKeys.forPartition(getQueueId(), RowKeys.DESCRIPTOR_SUFFIX));
            mutations.delete(recordKey);
            mutations.delete(RowKeys.forLabels(getQueueId()));
            return;
        }
        if (pendingLabelCopy != null) {
            mutations.put(RowKeys.forLabels(getQueueId()), pendingLabelCopy.toByteArray(), Mutations.NEVER_EXPIRES);
            pendingLabelCopy = null;
        }
        counters.checkInvariants(storage.tenure.getTaskIdLimit());
        if (storedVersion != descriptor.getVersion() || isDescriptorDirty) {
            isDescriptorDirty = false;
            byte[] descriptorKey = RowKeys.forPartition(getQueueId(), RowKeys.DESCRIPTOR_SUFFIX);
            mutations.put(descriptorKey, descriptor.toByteArray(), Mutations.NEVER_EXPIRES);
            storedVersion = descriptor.getVersion();
        }
        FieldWriter record = storage.resources.rowEncoder.beginValue();
        counters.writeTo(record);
        readyTasks.writeTo(record);
        sharedDelay.writeTo(record);
        record.writePresentVarint(PartitionRecord.HAS_DISCARDED_TASK_KEYS_FIELD_NUMBER, hasDiscardedTaskKeys ? 1 : 0);
        if (recentFailures != null) recentFailures.writeTo(record, storage.tenure, storage.context.getNanos());
        if (longBackoffs != LongBackoffs.EMPTY)
            longBackoffs.writeTo(record, storage.tenure, storage.context.getNanos());
        storage.resources.rowEncoder.putValue(mutations, recordKey, Mutations.NEVER_EXPIRES);
    }

    @Override
    public int countVariableBytes() {
        boolean isDescriptorStored = storedVersion == descriptor.getVersion() && !isDeleted() && !isDescriptorDirty;
        return (isDescriptorStored ? 0 : descriptor.getSerializedSize())
                + (pendingLabelCopy == null ? 0 : pendingLabelCopy.getSerializedSize());
    }

    @Override
    public int estimateBytes() {
        return descriptor.getSerializedSize();
    }

    /** {@link PartitionBudget} decides which partitions stay in memory. */
    @Override
    protected boolean isCacheable() {
        return false;
    }

    @Override
    protected void onEvicted() {
        readyTasks.close();
        partitions.resident.forgetPartition(this);
        partitions.removePartition(this);
    }

    void recordUnlistedTotals() {
        // The record can be read before the descriptor, so the partition may still look absent.
        if (isDeleted()) unlistedTotals.setCounts(0, 0, 0);
        else unlistedTotals.setCounts(1, countTasks(TaskState.COMPLETED), countTasks(TaskState.CANCELLED));
    }
}
