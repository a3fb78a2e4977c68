package io.fenceq.core.shard.partition;

import static com.google.common.base.Preconditions.checkState;
import static io.fenceq.core.common.Context.MILLISECOND;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.fenceq.core.common.Context;
import io.fenceq.core.common.Timers;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Iterator;
import java.util.List;

/**
 * Divides a broker's memory for leased tasks among queues. A lease weighs 1, and 1 more per KiB that it keeps in memory.
 *
 * <p>Any queue may use the first three quarters. Over the last quarter, the weight that one queue may hold falls
 * geometrically from a quarter of the budget to 1. A lease cannot be taken back, so a fixed reserve or a share of the
 * remainder would be used up by a few queues with stalled workers. Here, however many queues have stalled, another gets
 * about as much as the last of them, and at least one lease.
 */
public final class LeaseBudget {
    private static final long CHECK_INTERVAL_NANOS = 100 * MILLISECOND;

    /** The other owners learn of a change once it exceeds this fraction of the budget, so that few leases write shared memory. */
    private static final int UNPUBLISHED_WEIGHT_DIVISOR = 4096;

    private final BrokerLeases brokerLeases;
    private final Long2IntOpenHashMap weightByQueueId = new Long2IntOpenHashMap();
    private final SetMultimap<Long, QueuePartition> waitingPartitionsByQueueId = LinkedHashMultimap.create();
    private final Timers.Timer checkTimer;
    private final int maxWeight;
    private int ownWeight;
    private int unpublishedWeight;

    LeaseBudget(Context context, BrokerLeases brokerLeases) {
        this.brokerLeases = brokerLeases;
        maxWeight = brokerLeases.maxWeight;
        checkTimer = context.timers.create(this::resumePartitions);
    }

    /** Returns whether {@code partition} may lease a task. If not, it reports its ready tasks once it may. */
    boolean admitLease(QueuePartition partition) {
        if (hasCapacity(partition.getQueueId()) && partition.partitions.diskReserve.admitLease(partition)) return true;
        waitingPartitionsByQueueId.put(partition.getQueueId(), partition);
        checkTimer.scheduleWithin(CHECK_INTERVAL_NANOS);
        return false;
    }

    void cancelWait(QueuePartition partition) {
        if (!waitingPartitionsByQueueId.isEmpty()) waitingPartitionsByQueueId.remove(partition.getQueueId(), partition);
    }

    /** Returns whether {@code leaseCount} further leases of an earlier tenure fit into memory. These leave half of the budget to new leases. */
    public boolean canHoldInheritedLeases(int leaseCount) {
        return getBrokerWeight() + leaseCount - 1 <= maxWeight / 2;
    }

    /** New leases exceed the budget, because every queue gets one. */
    public boolean canHoldNewLease() {
        return getBrokerWeight() <= maxWeight + maxWeight / 8;
    }

    /** An expired lease stays in memory only until its task has changed its state. */
    public boolean canHoldExpiredLease() {
        return getBrokerWeight() <= maxWeight + maxWeight / 4;
    }

    /** Returns the weight of this owner's leases. */
    public int getOwnWeight() {
        return ownWeight;
    }

    public void addLease(long queueId, int weight) {
        addWeight(weight);
        weightByQueueId.addTo(queueId, weight);
    }

    public void removeLease(long queueId, int weight) {
        addWeight(-weight);
        int queueWeight = weightByQueueId.addTo(queueId, -weight) - weight;
        checkState(queueWeight >= 0, "queueId=%s has leaseWeight=%s", queueId, queueWeight);
        if (queueWeight == 0) weightByQueueId.remove(queueId);
        if (waitingPartitionsByQueueId.isEmpty() || !hasCapacity(queueId)) return;
        Iterator<QueuePartition> partitions =
                waitingPartitionsByQueueId.get(queueId).iterator();
        if (!partitions.hasNext()) return;
        QueuePartition partition = partitions.next();
        partitions.remove();
        partition.readyTasks.notifyListener();
    }

    private void addWeight(int delta) {
        ownWeight += delta;
        unpublishedWeight += delta;
        if (Math.abs(unpublishedWeight) <= maxWeight / UNPUBLISHED_WEIGHT_DIVISOR) return;
        brokerLeases.weight.addAndGet(unpublishedWeight);
        unpublishedWeight = 0;
    }

    private int getBrokerWeight() {
        return brokerLeases.weight.get() + unpublishedWeight;
    }

    private boolean hasCapacity(long queueId) {
        double reserve = maxWeight / 4.0;
        double freeWeight = maxWeight - getBrokerWeight();
        if (freeWeight > reserve) return true;
        return weightByQueueId.get(queueId) < Math.max(1, StrictMath.pow(reserve, Math.max(0, freeWeight) / reserve));
    }

    private void resumePartitions() {
        for (long queueId : List.copyOf(waitingPartitionsByQueueId.keySet())) {
            if (hasCapacity(queueId))
                waitingPartitionsByQueueId
                        .removeAll(queueId)
                        .forEach(partition -> partition.readyTasks.notifyListener());
        }
        if (!waitingPartitionsByQueueId.isEmpty()) checkTimer.scheduleWithin(CHECK_INTERVAL_NANOS);
    }
}
