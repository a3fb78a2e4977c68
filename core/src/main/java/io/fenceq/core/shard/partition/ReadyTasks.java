package io.fenceq.core.shard.partition;

import static io.fenceq.core.common.Context.MILLISECOND;

import io.fenceq.core.format.IndexEntry;
import io.fenceq.core.format.RecordCopies;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.proto.PartitionRecord;
import io.fenceq.core.ratelimit.PartitionLimiter;
import io.fenceq.core.ratelimit.PartitionLimiter.Permit;
import io.fenceq.core.shard.partition.PartitionOperations.PendingLease;
import io.fenceq.core.shard.storage.PagedIndex;
import io.fenceq.core.shard.storage.ShardStorage;
import io.fenceq.protocol.v1.TaskState;
import java.util.Comparator;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** The ready tasks of one partition, which are leased in the order of their IDs as the queue's rate limits allow. */
public final class ReadyTasks {
    static final long NO_READY_TASK = Long.MAX_VALUE;
    static final long UNKNOWN_READY_TIME = Long.MIN_VALUE;

    private final Partitions partitions;
    private final QueuePartition partition;
    private long minTaskId;
    /** The result of {@link #getFirstReadyNanos} while no index page is in memory. */
    private long cachedFirstReadyNanos = UNKNOWN_READY_TIME;

    private boolean isClosed;
    private boolean isThrottled;
    private @Nullable PagedIndex pagedIndex;
    // Their tasks are still ready, but were taken from pagedIndex. Those that have ended are removed lazily.
    private @Nullable PriorityQueue<PendingLease> waitingLeases;
    private @Nullable BodyReadAhead bodyReadAhead;
    private @Nullable PartitionLimiter limiter;

    ReadyTasks(Partitions partitions, QueuePartition partition) {
        this.partitions = partitions;
        this.partition = partition;
    }

    /** Returns whether a task may be handed out now. If not, the shard's listener is told when that changes. */
    public boolean isDispatchable() {
        if (countTasks() == 0 || partition.isPaused() || getIndex().isEmpty()) return false;
        isThrottled = !partitions.resources.leaseBudget.admitLease(partition)
                || (partition.hasRateLimit() && !getLimiter().isAvailable());
        if (isThrottled) partitions.resources.evictedQueues.suspendQueue(partition.getQueueId());
        return !isThrottled;
    }

    /** Returns whether the partition waits for the lease budget or for a rate limit. */
    boolean isThrottled() {
        return isThrottled;
    }

    /** Returns whether {@link #leaseTask} has requested a permit for the next lease. */
    public boolean hasRequestedPermit() {
        return limiter != null && limiter.hasRequestedPermit();
    }

    public boolean isSkippedBySharedLimit() {
        return limiter != null && limiter.isSkipped();
    }

    /** Returns whether the partition has a task that needs a permit, and may stay in memory until it has one. */
    public boolean tryRetainForPermit() {
        return limiter != null && countTasks() > 0 && limiter.tryRetainPartition(partition.getQueueId());
    }

    /**
     * Leases the oldest ready task of a dispatchable partition to {@code grant}. Returns false if the task's index page
     * or a rate limit's permit must arrive first; the shard's listener is told when that wait has ended.
     */
    public boolean leaseTask(LeaseGrant grant) {
        PagedIndex index = getIndex();
        Permit permit = null;
        if (partition.hasRateLimit() && index.peekFirst() != null) {
            permit = getLimiter()
                    .tryAcquirePermit(Math.min(countTasks(), grant.getPull().getCredits()));
            if (permit == null) return false;
        }
        IndexEntry pointer = index.takeFirst();
        if (index.needsPage()) index.loadPage(this::notifyListener);
        if (pointer == null) return false;
        cachedFirstReadyNanos = UNKNOWN_READY_TIME;
        if (RecordCopies.hasCopy(pointer)) {
            if (bodyReadAhead == null) bodyReadAhead = new BodyReadAhead(partitions.storage, partition.getQueueId());
            bodyReadAhead.readAhead(pointer, index);
        }
        partition.prepaidHandOuts.recordHandOut(pointer.bodyBytes());
        grant.onReserved(pointer.bodyBytes(), (1 + pointer.recordKibibytes()) << 10);
        PendingLease lease = partitions.operations.startLease(partition, pointer, grant, permit);
        if (!lease.isEnded()) {
            if (waitingLeases == null)
                waitingLeases = new PriorityQueue<>(Comparator.comparingLong(PendingLease::getTaskId));
            waitingLeases.add(lease);
        }
        return true;
    }

    /**
     * Returns how long the next task to be handed out has been ready, or 0 if there is none. If its index page is not
     * in memory, starts to read it and returns -1.
     */
    public long findOldestReadyMillis() {
        long firstReadyNanos = getFirstReadyNanos();
        if (firstReadyNanos != UNKNOWN_READY_TIME)
            return computeAgeMillis(firstReadyNanos, partitions.storage.context.getNanos());
        if (isClosed) return -1;
        PagedIndex index = getIndex();
        if (index.needsPage()) index.loadPage(this::notifyListener);
        return index.isComplete() ? 0 : -1;
    }

    /** Returns when the next task to be handed out became ready, {@link #NO_READY_TASK} or {@link #UNKNOWN_READY_TIME}. */
    long getFirstReadyNanos() {
        if (countTasks() == 0) return NO_READY_TASK;
        IndexEntry first = pagedIndex == null ? null : pagedIndex.peekFirst();
        return first == null ? cachedFirstReadyNanos : toReadyTimeNanos(partitions.storage, first);
    }

    void restoreFirstReadyNanos(long nanos) {
        cachedFirstReadyNanos = nanos;
    }

    /** The time at which a task became ready is stored in whole milliseconds, so this takes the middle. */
    public static long toReadyTimeNanos(ShardStorage storage, IndexEntry pointer) {
        return storage.tenure.toBrokerNanos(pointer.readyMillis()) + MILLISECOND / 2;
    }

    static long computeAgeMillis(long readyTimeNanos, long nowNanos) {
        return readyTimeNanos > nowNanos ? 0 : (nowNanos - readyTimeNanos) / MILLISECOND;
    }

    /** Returns whether the task is near the front. */
    public boolean addTask(IndexEntry pointer) {
        boolean isInWindow = getIndex().add(pointer);
        notifyListener();
        return isInWindow;
    }

    public void removeTask(IndexEntry pointer) {
        cachedFirstReadyNanos = UNKNOWN_READY_TIME;
        getIndex().remove(pointer);
    }

    public void notifyListener() {
        if (isClosed || !partitions.operations.isShardOpen()) return;
        isThrottled = false;
        partitions.resources.evictedQueues.resumeQueue(partition.getQueueId());
        partitions.listener.onTasksReady(partition);
    }

    void onSettingsChanged() {
        closeLimiter();
        notifyListener();
    }

    void decode(PartitionRecord record) {
        minTaskId = record.getMinReadyTaskId();
    }

    void encode(PartitionRecord.Builder record) {
        updateMinTaskId();
        record.setMinReadyTaskId(minTaskId);
    }

    void close() {
        // The last commit of a hand-over is encoded after the index is discarded.
        updateMinTaskId();
        cachedFirstReadyNanos = getFirstReadyNanos();
        isClosed = true;
        partitions.resources.leaseBudget.cancelWait(partition);
        closeLimiter();
        if (pagedIndex != null) pagedIndex.discard();
    }

    boolean isClosed() {
        return isClosed;
    }

    private long countTasks() {
        return partition.countTasks(TaskState.READY);
    }

    private void updateMinTaskId() {
        if (pagedIndex == null || isClosed) return;
        minTaskId = countTasks() == 0 ? 0 : pagedIndex.getMinTaskId();
        if (waitingLeases == null) return;
        // A closing shard ends its operations, and their tasks stay ready.
        while (partitions.operations.isShardOpen()
                && !waitingLeases.isEmpty()
                && waitingLeases.element().isEnded()) waitingLeases.remove();
        if (!waitingLeases.isEmpty())
            minTaskId = Math.min(minTaskId, waitingLeases.element().getTaskId());
    }

    private PartitionLimiter getLimiter() {
        if (limiter == null)
            limiter = partitions.resources.permitPools.createLimiter(partition.getDescriptor(), this::notifyListener);
        return limiter;
    }

    private void closeLimiter() {
        if (limiter != null) limiter.close();
        limiter = null;
    }

    private PagedIndex getIndex() {
        if (pagedIndex == null) {
            byte table = RowKeys.getStateTable(TaskState.READY);
            pagedIndex = new PagedIndex(
                    partitions.storage,
                    partitions.storage.resources.readyBudget,
                    pointer -> RowKeys.forPair(table, partition.getQueueId(), pointer.taskId()),
                    minTaskId,
                    countTasks() == 0);
        }
        return pagedIndex;
    }
}
