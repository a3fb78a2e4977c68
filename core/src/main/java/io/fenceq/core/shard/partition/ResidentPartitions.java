package io.fenceq.core.shard.partition;

import static com.google.common.base.Preconditions.checkState;
import static io.fenceq.core.common.Context.MILLISECOND;
import static io.fenceq.core.common.Context.SECOND;
import static java.util.Objects.requireNonNull;

import io.fenceq.core.common.Timers;
import io.fenceq.core.environment.Preloadable;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.proto.PartitionTotals;
import io.fenceq.core.shard.storage.ShardStorage;
import io.fenceq.store.Mutations;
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
 * <p>The shard's totals are {@link #storedTotals}, plus the change of each resident partition since it became so. A task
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

    /** Each partition's part of {@link #storedTotals}, in the order in which a sweep visits them. */
    private final Map<QueuePartition, PartitionTotals> countedTotalsByPartition = new LinkedHashMap<>();

    /** The index rows of the open batch. An empty value deletes its row. */
    private final Map<Long, Optional<PartitionTotals>> changedRowsByQueueId = new LinkedHashMap<>();

    private PartitionTotals storedTotals = PartitionTotals.getDefaultInstance();
    /** The change of the evicted partitions since they became resident. */
    private final PartitionTotals.Builder evictedChange = PartitionTotals.newBuilder();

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
        return countedTotalsByPartition.keySet();
    }

    /** Returns the totals of the stored partitions that are evicted or not resident. */
    public PartitionTotals computeOtherTotals() {
        PartitionTotals.Builder totals = storedTotals.toBuilder();
        addTotals(totals, evictedChange.build(), 1);
        for (PartitionTotals counted : countedTotalsByPartition.values()) addTotals(totals, counted, -1);
        return totals.build();
    }

    public void loadTotals(PartitionTotals totals) {
        storedTotals = totals;
    }

    /** Adds a partition whose index row has the value {@code countedTotals}. */
    public void loadPartition(QueuePartition partition, PartitionTotals countedTotals) {
        storage.rows.pin(partition);
        partition.isResident = true;
        budget.addPartition(partition);
        countedTotalsByPartition.put(partition, countedTotals);
        if (countedTotalsByPartition.size() <= getMaxIdleCount()) return;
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
        if (!countedTotalsByPartition.isEmpty()) storage.tenure.requestCommit(EXPECTED_ROW_BYTES);
    }

    /** {@code countedTotals} is what the totals include of {@code partition}. */
    public void addPartition(QueuePartition partition, PartitionTotals countedTotals) {
        checkState(!partition.isEvicted(), "changing the evicted partition of queueId=%s", partition.getQueueId());
        loadPartition(partition, countedTotals);
        changeIndexRow(partition, Optional.of(countedTotals));
    }

    /** Removes a partition from memory, but not from the index. Only its residence pins it. */
    void evictPartition(QueuePartition partition) {
        addTotals(evictedChange, partition.computeTotals(), 1);
        addTotals(evictedChange, requireNonNull(countedTotalsByPartition.remove(partition)), -1);
        budget.removePartition(partition);
        storage.rows.unpin(partition);
        // Not earlier, or IdlePartitionCache would record the partition.
        partition.isResident = false;
    }

    /** Undoes {@link #evictPartition}. */
    void reloadPartition(QueuePartition partition, PartitionTotals countedTotals) {
        addTotals(evictedChange, partition.computeTotals(), -1);
        addTotals(evictedChange, countedTotals, 1);
        loadPartition(partition, countedTotals);
    }

    /** Removes an idle or deleted partition. */
    void releasePartition(QueuePartition partition) {
        PartitionTotals.Builder totals = storedTotals.toBuilder();
        addTotals(totals, requireNonNull(countedTotalsByPartition.remove(partition)), -1);
        addTotals(totals, partition.release(), 1);
        storedTotals = totals.build();
        areTotalsChanged = true;
        changeIndexRow(partition, Optional.empty());
        budget.removePartition(partition);
        budget.cacheIfUseful(partition);
        storage.rows.unpin(partition);
    }

    @Override
    public int preloadMemory() {
        return changedRowsByQueueId.size();
    }

    public void encodeChanges(Mutations.Builder mutations) {
        if (areTotalsChanged) {
            if (isRebuilding) mutations.delete(RowKeys.forPartitionTotals());
            else storage.resources.rowEncoder.putRow(mutations, RowKeys.forPartitionTotals(), storedTotals);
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
        int maxVisitCount =
                operations.isShardOpen() ? Math.min(MAX_VISITS_PER_SWEEP, countedTotalsByPartition.size()) : 0;
        for (; visitCount < maxVisitCount && countedTotalsByPartition.size() > getMaxIdleCount(); visitCount++) {
            QueuePartition partition = getPartitions().iterator().next();
            if (partition.isIdle()) {
                releasePartition(partition);
                releasedCount++;
            } else {
                countedTotalsByPartition.put(partition, requireNonNull(countedTotalsByPartition.remove(partition)));
            }
        }
        storage.tenure.sealBatchIfFull();
        if (countedTotalsByPartition.size() > getMaxIdleCount()) {
            sweepTimer.scheduleWithin(
                    4 * releasedCount > MAX_VISITS_PER_SWEEP ? SWEEP_INTERVAL_NANOS : SLOW_SWEEP_INTERVAL_NANOS);
        }
    }

    private int getMaxIdleCount() {
        return storage.context.options.getMaxIdlePartitions();
    }

    private void changeIndexRow(QueuePartition partition, Optional<PartitionTotals> value) {
        changedRowsByQueueId.put(partition.getQueueId(), value);
        partition.indexSequence = storage.tenure.getOpenSequence();
        storage.tenure.requestCommit(EXPECTED_ROW_BYTES);
    }

    private static void addTotals(PartitionTotals.Builder sum, PartitionTotals addend, int sign) {
        sum.setPartitionCount(sum.getPartitionCount() + sign * addend.getPartitionCount())
                .setCompletedCount(sum.getCompletedCount() + sign * addend.getCompletedCount())
                .setCancelledCount(sum.getCancelledCount() + sign * addend.getCancelledCount());
    }
}
