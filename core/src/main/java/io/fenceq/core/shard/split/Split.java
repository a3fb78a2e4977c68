package io.fenceq.core.shard.split;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.fenceq.core.common.GroupSplits;
import io.fenceq.core.format.RowDigest;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.proto.GroupRecord;
import io.fenceq.core.proto.SplitRecord;
import io.fenceq.core.proto.StreamPosition;
import io.fenceq.core.shard.row.KeyRow;
import io.fenceq.core.shard.row.TaskRow;
import io.fenceq.core.shard.storage.ShardStorage;
import io.fenceq.protocol.Partitioning;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.store.Mutations;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The row of an ancestor partition's group. A key that belongs to a later partition stays here while it has a {@code KeyRow}.
 *
 * <p>Invariant: a key that {@link #isReleased} and has no row never gets one again, and none of its tasks is created here.
 */
public final class Split {
    public final GroupRecord group;

    /** The ordering keys that this tenure is looking up in the later partitions. */
    public final Set<RowDigest> probedKeys = new HashSet<>();

    private final Splits splits;
    private final ShardStorage storage;
    private final int partition;
    int reservedPartitionCount;

    /** The log has the hashes of all leaving keys before this position. Null if it is unknown. */
    @Nullable
    StreamPosition logLimit;

    Split(Splits splits, ShardStorage storage, SplitRecord record) {
        this.splits = splits;
        this.storage = storage;
        group = record.getGroup();
        partition = GroupSplits.getPartitionIndex(group, storage.getShardId(), storage.context.layout.getShardCount());
        reservedPartitionCount = record.getReservedPartitionCount();
        logLimit = record.hasLogLimit() ? record.getLogLimit() : null;
    }

    public boolean areKeysReserved() {
        return reservedPartitionCount == group.getPartitionCount();
    }

    /** The keys that an earlier split has released stay so while those of {@code laterGroup} are being reserved. */
    Split createSuccessor(GroupRecord laterGroup) {
        return new Split(
                splits,
                storage,
                SplitRecord.newBuilder()
                        .setGroup(laterGroup)
                        .setReservedPartitionCount(reservedPartitionCount)
                        .build());
    }

    /** Returns whether the key is leaving, and its row exists as long as it has an unfinished or dead-lettered task here. */
    public boolean isReleased(byte[] key) {
        return reservedPartitionCount > 0
                && Partitioning.getPartition(key, 0, key.length, reservedPartitionCount) != partition;
    }

    /** Each scheduled and dead-lettered task has been passed to {@link #updateReservation} since the split. */
    public void finishReservations() {
        reservedPartitionCount = group.getPartitionCount();
        splits.markChanged(this);
        splits.summaries.restartSchedule();
    }

    /** Returns whether the task's ordering key, or its task key if it has none, belongs to a later partition. */
    public boolean isLeaving(TaskRow task) {
        byte[] key = task.hasOrderingKey() ? task.record.orderingKey : task.record.taskKey;
        return Partitioning.getPartition(key, 0, key.length, group.getPartitionCount()) != partition;
    }

    /** Returns the shards of the partitions that follow this one in the lineage of {@code key}. It is empty if the key stays here, or never was here. */
    public List<Integer> listLaterShards(byte[] key) {
        return listLineage(Partitioning.getPartition(key, 0, key.length, group.getPartitionCount())).stream()
                .dropWhile(other -> other != partition)
                .skip(1)
                .map(this::getShard)
                .toList();
    }

    /** Returns the shards of all partitions of which this one is an ancestor. */
    public List<Integer> listDescendantShards() {
        return IntStream.range(partition + 1, group.getPartitionCount())
                .filter(later -> listLineage(later).contains(partition))
                .mapToObj(this::getShard)
                .toList();
    }

    private List<Integer> listLineage(int latestPartition) {
        return GroupSplits.listLineage(latestPartition, group.getEarlierPartitionCountsList());
    }

    private int getShard(int partitionIndex) {
        return (group.getFirstShard() + partitionIndex) % storage.context.layout.getShardCount();
    }

    /** Call after a change of the task's state. The running operation has required the task's ordering key. */
    public void updateReservation(TaskRow task) {
        boolean isOutsideOrder = task.isScheduled() || task.getState() == TaskState.DEAD_LETTERED;
        boolean needsReservation = isOutsideOrder && task.hasOrderingKey() && isLeaving(task);
        if (needsReservation == task.record.hasKeyReservation) return;
        var key = (KeyRow) storage.rows.getLoadedRow(RowKeys.KEY, requireNonNull(task.record.keyRow));
        task.record.hasKeyReservation = needsReservation;
        key.reservationCount += needsReservation ? 1 : -1;
        checkState(key.reservationCount >= 0, "the key of taskId=%s had no reservation", task.record.taskId);
        task.markChanged();
        key.markChanged();
    }

    /** The open commit may add a hash of a leaving key to the {@code RetiredKeyLog}. */
    public void recordRetiredRow() {
        if (logLimit == null) return;
        logLimit = null;
        splits.markChanged(this);
    }

    /** A request is being passed on, which a later summary might avoid. */
    public void requestSummaryIfDue() {
        splits.summaries.requestSummaryIfDue();
    }

    void encodeChanges(Mutations.Builder mutations) {
        var record = SplitRecord.newBuilder().setGroup(group).setReservedPartitionCount(reservedPartitionCount);
        if (logLimit != null) record.setLogLimit(logLimit);
        mutations.put(
                RowKeys.forGroup(RowKeys.SPLIT, group.getGroupId()),
                record.build().toByteArray(),
                Mutations.NEVER_EXPIRES);
    }
}
