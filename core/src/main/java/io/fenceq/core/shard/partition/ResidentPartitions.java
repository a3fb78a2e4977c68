package io.fenceq.core.shard.partition;

import static com.google.common.base.Preconditions.checkState;
import static io.fenceq.core.common.Context.MILLISECOND;
import static io.fenceq.core.common.Context.SECOND;

import io.fenceq.core.common.Timers;
import io.fenceq.core.environment.Preloadable;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.proto.PartitionTotals;
import io.fenceq.core.shard.storage.ShardStorage;
import io.fenceq.store.Mutations;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/**
 * The partitions of one shard that a takeover loads. Each has a row in the resident index, and stays in memory unless it
 * becomes one of the {@link EvictedPartitions}.
 *
 * <p>Invariant: a partition that has a task, other than a completed or cancelled one, is resident. Every change makes a
 * partition resident, and idle ones beyond a small number are released in the background.
 *
 * <p>In a shard with few partitions, a released one retains its index row while {@link PartitionBudget} caches it. A takeover scans
 * such a shard whole anyway, and the tasks of a rarely used queue then neither put nor delete that row.
 *
 * <p>The shard's totals are {@link #storedTotals}, plus the change of each partition since its index row was written. A task
 * therefore never rewrites the row of the totals.
 */
public final class ResidentPartitions implements Preloadable {
    private static final int MAX_VISITS_PER_SWEEP = 256;
    private static final long SWEEP_INTERVAL_NANOS = 10 * MILLISECOND;

    /** Follows a sweep that found most partitions busy. */
    private static final long SLOW_SWEEP_INTERVAL_NANOS = SECOND;

    private static final int EXPECTED_ROW_BYTES = 32;

    private final ShardStorage storage;
    private final PartitionOperations operations;
    private final PartitionBudget budget;
    private final Timers.Timer sweepTimer;

    /** In the order in which a sweep visits them. */
    private final ObjectLinkedOpenHashSet<QueuePartition> partitions = new ObjectLinkedOpenHashSet<>();

    /** The index rows of the open batch. An empty value deletes its row. */
    private final Map<Long, Optional<PartitionTotals>> changedRowsByQueueId = new LinkedHashMap<>();

    private final MutableTotals storedTotals = new MutableTotals();
    /** The change of the partitions that are evicted, or have retained their index rows. */
    private final MutableTotals unlistedChange = new MutableTotals();

    private boolean areTotalsChanged;
    private boolean isRebuilding;
    private int additionsSinceSweep;

    ResidentPartitions(ShardStorage storage, PartitionOperations operations, PartitionBudget budget) {
        this.budget = budget;
        this.storage = storage;
        this.operations = operations;
        sweepTimer = storage.context.timers.create(this::releaseIdlePartitions);
    }

    public Collection<QueuePartition> getPartitions() {
        return partitions;
    }

    /** Returns the totals of the stored partitions that are evicted or not resident. */
    public PartitionTotals computeOtherTotals() {
        var totals = new MutableTotals();
        totals.copyFrom(storedTotals);
        totals.addTotals(unlistedChange, 1);
        for (QueuePartition partition : partitions) totals.addTotals(partition.indexedTotals, -1);
        return totals.toMessage();
    }

    public void loadTotals(PartitionTotals totals) {
        storedTotals.copyFrom(totals);
    }

    /** Adds a partition whose index row has the value {@code indexedTotals}. */
    public void loadPartition(QueuePartition partition, PartitionTotals indexedTotals) {
        partition.indexedTotals.copyFrom(indexedTotals);
        listPartition(partition);
    }

    private void listPartition(QueuePartition partition) {
        storage.rows.pin(partition);
        partition.isResident = true;
        budget.addPartition(partition);
        partitions.add(partition);
        if (partitions.size() <= getMaxIdleCount()) return;
        // A sweep can cost a commit, so it waits for several partitions.
        boolean isSweepDue = ++additionsSinceSweep > getMaxIdleCount() / 2;
        sweepTimer.scheduleWithin(isSweepDue ? SWEEP_INTERVAL_NANOS : SLOW_SWEEP_INTERVAL_NANOS);
    }

    /** Makes the next commit delete the row of the totals. */
    public void discardStoredIndex() {
        areTotalsChanged = true;
        isRebuilding = true;
    }

    /** Every stored partition has been added. The next commit writes the totals, whose row says that the index is complete. */
    public void finishRebuild() {
        isRebuilding = false;
        areTotalsChanged = true;
        if (!partitions.isEmpty()) storage.tenure.requestCommit(EXPECTED_ROW_BYTES);
    }

    /** Adds a partition that the totals do not include, while the index is rebuilt. */
    public void addUncountedPartition(QueuePartition partition) {
        loadPartition(partition, PartitionTotals.getDefaultInstance());
        changeIndexRow(partition, Optional.of(PartitionTotals.getDefaultInstance()));
    }

    /** Call with the first change of a partition since it was read or released. */
    void addPartition(QueuePartition partition) {
        checkState(!partition.isEvicted(), "changing the evicted partition of queueId=%s", partition.getQueueId());
        if (partition.retainsIndexRow) {
            partition.retainsIndexRow = false;
            addChange(unlistedChange, partition, -1);
        } else {
            partition.indexedTotals.copyFrom(partition.unlistedTotals);
            changeIndexRow(partition, Optional.of(partition.indexedTotals.toMessage()));
        }
        listPartition(partition);
    }

    /** Removes a partition from memory, but not from the index. Only its residence pins it. */
    void evictPartition(QueuePartition partition) {
        unlistPartition(partition);
        addChange(unlistedChange, partition, 1);
        storage.rows.unpin(partition);
        // Not earlier, or IdlePartitionCache would record the partition.
        partition.isResident = false;
    }

    /** Undoes {@link #evictPartition}, for a partition that has just been read. */
    void reloadPartition(QueuePartition partition, PartitionTotals indexedTotals) {
        partition.recordUnlistedTotals();
        loadPartition(partition, indexedTotals);
        addChange(unlistedChange, partition, -1);
    }

    /** Removes an idle or deleted partition. */
    void releasePartition(QueuePartition partition) {
        unlistPartition(partition);
        partition.isResident = false;
        partition.retainsIndexRow = budget.cacheIfUseful(partition) && hasFewPartitions();
        if (partition.retainsIndexRow) addChange(unlistedChange, partition, 1);
        else deleteIndexRow(partition);
        storage.rows.unpin(partition);
    }

    /** Call when {@code partition} leaves memory. */
    void forgetPartition(QueuePartition partition) {
        if (!partition.retainsIndexRow || !operations.isShardOpen()) return;
        partition.retainsIndexRow = false;
        addChange(unlistedChange, partition, -1);
        deleteIndexRow(partition);
    }

    @Override
    public int preloadMemory() {
        return changedRowsByQueueId.size();
    }

    public void encodeChanges(Mutations.Builder mutations) {
        if (areTotalsChanged) {
            if (isRebuilding) mutations.delete(RowKeys.forPartitionTotals());
            else storage.resources.rowEncoder.putRow(mutations, RowKeys.forPartitionTotals(), storedTotals.toMessage());
            areTotalsChanged = false;
        }
        if (changedRowsByQueueId.isEmpty()) return;
        changedRowsByQueueId.forEach((queueId, value) -> {
            byte[] key = RowKeys.forResidentPartition(queueId);
            if (value.isEmpty()) mutations.delete(key);
            else storage.resources.rowEncoder.putRow(mutations, key, value.get());
        });
        changedRowsByQueueId.clear();
    }

    public void close() {
        sweepTimer.cancel();
        getPartitions().forEach(budget::removePartition);
    }

    private void releaseIdlePartitions() {
        additionsSinceSweep = 0;
        int visitCount = 0;
        int releasedCount = 0;
        int maxVisitCount = operations.isShardOpen() ? Math.min(MAX_VISITS_PER_SWEEP, partitions.size()) : 0;
        for (; visitCount < maxVisitCount && partitions.size() > getMaxIdleCount(); visitCount++) {
            QueuePartition partition = partitions.first();
            if (partition.isIdle()) {
                releasePartition(partition);
                releasedCount++;
            } else {
                partitions.addAndMoveToLast(partition);
            }
        }
        storage.tenure.sealBatchIfFull();
        if (partitions.size() > getMaxIdleCount()) {
            sweepTimer.scheduleWithin(
                    4 * releasedCount > MAX_VISITS_PER_SWEEP ? SWEEP_INTERVAL_NANOS : SLOW_SWEEP_INTERVAL_NANOS);
        }
    }

    private void unlistPartition(QueuePartition partition) {
        checkState(partitions.remove(partition), "queueId=%s is not resident", partition.getQueueId());
        budget.removePartition(partition);
        partition.recordUnlistedTotals();
    }

    /** Leaves room in the first page of a takeover for the other rows that precede the partitions. */
    private boolean hasFewPartitions() {
        long maxPartitionCount = storedTotals.partitionCount + unlistedChange.partitionCount + partitions.size();
        return maxPartitionCount < storage.context.options.maxPageRows() - getMaxIdleCount();
    }

    private void deleteIndexRow(QueuePartition partition) {
        addChange(storedTotals, partition, 1);
        areTotalsChanged = true;
        changeIndexRow(partition, Optional.empty());
    }

    private int getMaxIdleCount() {
        return storage.context.options.getMaxIdlePartitions();
    }

    private void changeIndexRow(QueuePartition partition, Optional<PartitionTotals> value) {
        changedRowsByQueueId.put(partition.getQueueId(), value);
        partition.indexSequence = storage.tenure.getOpenSequence();
        storage.tenure.requestCommit(EXPECTED_ROW_BYTES);
    }

    /** Adds the change of {@code partition} from its index row to the time at which it left {@link #partitions}. */
    private static void addChange(MutableTotals sum, QueuePartition partition, int sign) {
        sum.addTotals(partition.unlistedTotals, sign);
        sum.addTotals(partition.indexedTotals, -sign);
    }
}
