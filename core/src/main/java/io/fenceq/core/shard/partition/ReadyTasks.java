package io.fenceq.core.shard.partition;

import static com.google.common.base.Preconditions.checkState;
import static io.fenceq.core.common.Context.MILLISECOND;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import io.fenceq.core.common.Context;
import io.fenceq.core.environment.Preloadable;
import io.fenceq.core.format.IndexEntry;
import io.fenceq.core.format.RecordCopies;
import io.fenceq.core.proto.PartitionRecord;
import io.fenceq.core.ratelimit.PartitionLimiter;
import io.fenceq.core.ratelimit.PartitionLimiter.Permit;
import io.fenceq.core.shard.partition.PartitionOperations.PendingLease;
import io.fenceq.core.shard.row.TaskRow;
import io.fenceq.core.shard.storage.PagedIndex;
import io.fenceq.core.shard.storage.ShardStorage;
import io.fenceq.protocol.v1.QueueSettings;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.protocol.wire.FieldWriter;
import org.jspecify.annotations.Nullable;

/**
 * The ready tasks of one partition, which are leased as the queue's limits allow: in the order of their IDs, or as {@link
 * FairTasks} while any of them has a fairness key. {@link InheritingTasks} go first.
 *
 * <p>Invariant: {@link #allTasks} has every ready task, and a task has at most one rank, whose index has it too.
 */
public final class ReadyTasks implements Preloadable {
    /** A queue that is catching up after a stall has a shorter backlog. */
    private static final long MIN_BACKLOG_NANOS = 5 * Context.SECOND;

    /** For this long, the leases of a burst may not have begun. */
    private static final long MAX_BURST_NANOS = 500 * Context.MILLISECOND;

    static final long NO_READY_TASK = Long.MAX_VALUE;
    static final long UNKNOWN_READY_TIME = Long.MIN_VALUE;

    /** A poll fails if its pull is not answered within 5 s after its wait. */
    private static final long MAX_POLL_WAIT_NANOS = 3_000 * MILLISECOND;

    /** Older backlogs divide a limit on leased tasks by their lengths alone. */
    private static final long MAX_AGE_WEIGHT = 60;

    private static final int LEASES_PER_BACKLOG_TIME = 4;

    private final Partitions partitions;
    private final QueuePartition partition;
    private final ReadyIndex allTasks;
    /** The result of {@link #getFirstReadyNanos} while no index page is in memory. */
    private long cachedFirstReadyNanos = UNKNOWN_READY_TIME;

    /** The shard time at which the oldest tasks became ready, as recent leases show it, or {@link #UNKNOWN_READY_TIME}. */
    private long backlogReadyMillis = UNKNOWN_READY_TIME;

    /** The task that was taken last from {@link #allTasks}, and whether it turned out to have a rank. */
    private long unrankedTurnTaskId;

    private boolean hasMissedUnrankedTurn;
    private boolean isClosed;
    private boolean isThrottled;
    private @Nullable FairTasks fairTasks;
    private @Nullable InheritingTasks inheritingTasks;
    private @Nullable InheritanceUpdate inheritanceUpdate;
    private @Nullable BodyReadAhead bodyReadAhead;
    private @Nullable PartitionLimiter limiter;

    ReadyTasks(Partitions partitions, QueuePartition partition) {
        this.partitions = partitions;
        this.partition = partition;
        allTasks = new ReadyIndex(partition, ReadyIndex.STATE_TABLE);
    }

    /** Returns whether a task may be handed out now. If not, the shard's listener is told when that changes. */
    public boolean isDispatchable() {
        if (countTasks() == 0 || partition.isPaused() || findNextIndex() == null) return false;
        isThrottled = !partitions.resources.leaseBudget.admitLease(partition)
                || (partition.hasRateLimit() && !getLimiter().isAvailable());
        if (isThrottled) partitions.resources.evictedQueues.suspendQueue(partition.getQueueId());
        return !isThrottled;
    }

    /** Returns the priority of the queue, or a higher one that a ready task has inherited. */
    public int getPriority() {
        int priority = partition.getSettings().getPriority();
        return inheritingTasks == null ? priority : Math.max(priority, inheritingTasks.getPriority());
    }

    /**
     * Returns whether the next task of {@code fairnessKey} would wait for a page of earlier ones of that key, or without fairness keys
     * for {@link #MIN_BACKLOG_NANOS}.
     */
    public boolean hasBacklog(String fairnessKey) {
        int pageRows = partitions.storage.context.options.maxPageRows();
        if (countFairTasks() > 0 || !fairnessKey.isEmpty())
            return fairTasks != null && fairTasks.hasBacklog(fairnessKey, pageRows);
        if (countTasks() < pageRows / 8) return false;
        long firstReadyNanos = getFirstReadyNanos();
        boolean isBurst = firstReadyNanos != UNKNOWN_READY_TIME
                && partitions.storage.context.getNanos() - firstReadyNanos < MAX_BURST_NANOS;
        // The leased tasks leave at the rate of their attempts.
        return !isBurst
                && (double) countTasks() * partition.lastAttemptNanos
                        >= (double) partition.countTasks(TaskState.LEASED) * MIN_BACKLOG_NANOS;
    }

    /** Returns whether the partition waits for the lease budget or for a rate limit. */
    public boolean isThrottled() {
        return isThrottled;
    }

    /** Returns whether {@link #leaseTask} has requested a permit for the next lease. */
    public boolean hasRequestedPermit() {
        return limiter != null && limiter.hasRequestedPermit();
    }

    public boolean needsHeldCredit() {
        return limiter != null && limiter.needsHeldCredit();
    }

    /** Returns whether the partition has a task that needs a permit, and may stay in memory until it has one. */
    public boolean tryRetainForPermit() {
        return limiter != null && countTasks() > 0 && limiter.tryRetainPartition(partition.getQueueId());
    }

    /**
     * Leases the next task of a dispatchable partition to {@code grant}. Returns false if the task's index page
     * or a rate limit's permit must arrive first; the shard's listener is told when that wait has ended.
     */
    public boolean leaseTask(LeaseGrant grant) {
        if (inheritanceUpdate != null) inheritanceUpdate.startIfPending();
        ReadyIndex readyIndex = requireNonNull(findNextIndex());
        PagedIndex index = readyIndex.getEntries();
        Permit permit = null;
        if (partition.hasRateLimit() && index.peekFirst() != null) {
            getLimiter().setReadyCount(computeWeightedCount());
            permit = getLimiter()
                    .tryAcquirePermit(
                            Math.min(countTasks(), grant.getPull().getCredits()),
                            grant.getPull().getAllowsPrefetch() ? Long.MAX_VALUE : MAX_POLL_WAIT_NANOS);
            if (permit == null) return false;
        }
        IndexEntry pointer = index.takeFirst();
        if (index.needsPage()) index.loadPage(this::notifyListener);
        if (pointer == null) return false;
        recordTurn(readyIndex, pointer);
        updateBacklogTime(readyIndex, pointer.readyMillis());
        cachedFirstReadyNanos = UNKNOWN_READY_TIME;
        if (RecordCopies.hasCopy(pointer)) {
            if (bodyReadAhead == null) bodyReadAhead = new BodyReadAhead(partitions.storage, partition.getQueueId());
            bodyReadAhead.readAhead(pointer, index);
        }
        partition.prepaidHandOuts.recordHandOut(pointer.bodyBytes());
        grant.onReserved(pointer.bodyBytes(), (1 + pointer.recordKibibytes()) << 10);
        PendingLease lease = partitions.operations.startLease(partition, pointer, grant, permit);
        if (!lease.isEnded()) readyIndex.addWaitingLease(lease);
        if (hasMissedUnrankedTurn && countUnrankedTasks() > 0)
            getFairTasks().unrankedTasks.rankNextPage();
        hasMissedUnrankedTurn = false;
        return true;
    }

    /**
     * Returns how long the task with the lowest ID has been ready, or 0 if there is none. If its index page is not
     * in memory, starts to read it and returns -1.
     */
    public long findOldestReadyMillis() {
        long firstReadyNanos = getFirstReadyNanos();
        if (firstReadyNanos != UNKNOWN_READY_TIME)
            return computeAgeMillis(firstReadyNanos, partitions.storage.context.getNanos());
        if (isClosed || !partitions.operations.isShardOpen()) return -1;
        PagedIndex index = allTasks.getEntries();
        if (index.needsPage()) index.loadPage(this::notifyListener);
        return index.isComplete() ? 0 : -1;
    }

    /**
     * Returns how long the oldest tasks have been ready, as recent leases show it, or -1 before the first lease. Unlike {@link
     * #findOldestReadyMillis}, it needs no index page.
     */
    public long estimateBacklogAgeMillis() {
        if (backlogReadyMillis == UNKNOWN_READY_TIME || !partitions.operations.isShardOpen()) return -1;
        ShardStorage storage = partitions.storage;
        return computeAgeMillis(storage.tenure.toBrokerNanos(backlogReadyMillis), storage.context.getNanos());
    }

    /** Returns when the task with the lowest ID became ready, {@link #NO_READY_TASK} or {@link #UNKNOWN_READY_TIME}. */
    long getFirstReadyNanos() {
        if (countTasks() == 0) return NO_READY_TASK;
        IndexEntry first = allTasks.peekFirst();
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

    /** Ranks a task that has become ready, and returns whether it is near the front. */
    public boolean addTask(TaskRow task) {
        long unrankedCount = countUnrankedTasks();
        boolean isInWindow = allTasks.addTask(task.getPointer());
        if (task.record.inheritedPriority > 0) {
            isInWindow = getInheritingTasks().addTask(task);
        } else if (task.record.fairnessKey.length > 0 || countFairTasks() > 0) {
            // Beside tasks with fairness keys, those without one count as one key.
            isInWindow = getFairTasks().appendTask(task, unrankedCount);
        } else if (fairTasks != null) {
            fairTasks.unrankedTasks.recordNewTask();
        }
        notifyListener();
        return isInWindow;
    }

    /** Lets a ready task inherit {@code priority}, unless it has as high a one. */
    public void raisePriority(TaskRow task, int priority) {
        if (priority
                <= Math.max(
                        task.record.inheritedPriority, partition.getSettings().getPriority())) return;
        task.markChanged();
        partition.markChanged();
        removeTask(task, /* isLeased= */ false);
        task.record.inheritedPriority = priority;
        task.isInIndexWindow = addTask(task);
    }

    /** Undoes {@link #leaseTask} for a task that stays ready. */
    public void returnTask(TaskRow task) {
        allTasks.getEntries().add(task.getPointer());
        if (task.record.getRank() != 0) getRankedIndex(task).getEntries().add(task.getRankedPointer());
        notifyListener();
    }

    /** Call when the record of a ready task has changed. The task keeps its positions. */
    public void replacePointers(TaskRow task) {
        // If the partition were evicted before the commit, its next index could read the outdated copy of the record.
        partition.markChanged();
        allTasks.getEntries().remove(task.getIndexPosition());
        if (task.record.getRank() != 0) getRankedIndex(task).getEntries().remove(task.getRankedPointer());
        returnTask(task);
    }

    public void removeTask(TaskRow task, boolean isLeased) {
        cachedFirstReadyNanos = UNKNOWN_READY_TIME;
        if (isLeased && task.record.taskId == unrankedTurnTaskId) hasMissedUnrankedTurn = task.record.getRank() != 0;
        if (task.record.fairnessRound != 0) getFairTasks().removeTask(task);
        else if (task.record.inheritedPriority > 0) getInheritingTasks().removeTask(task);
        else if (!isLeased && countFairTasks() > 0) getFairTasks().removeUnrankedTask(countUnrankedTasks());
        allTasks.removeTask(task.getIndexPosition());
    }

    public void notifyListener() {
        if (isClosed || !partitions.operations.isShardOpen()) return;
        isThrottled = false;
        partitions.resources.evictedQueues.resumeQueue(partition.getQueueId());
        partitions.listener.onTasksReady(partition);
    }

    void onLimitedLeaseEnded() {
        if (limiter != null) limiter.setReadyCount(computeWeightedCount());
        partitions.leaseLimits.endLease(partition.getDescriptor());
        if (limiter != null) limiter.wakeIfStalled();
    }

    void onSettingsChanged(QueueSettings oldSettings) {
        closeLimiter();
        if (partition.getSettings().getPriority() < oldSettings.getPriority() && countTasks() > 0) {
            inheritanceUpdate = new InheritanceUpdate(partition, allTasks);
            inheritanceUpdate.startIfPending();
        }
        notifyListener();
    }

    /** Returns false if a later change has started another pass. */
    boolean isCurrentUpdate(InheritanceUpdate update) {
        return update.equals(inheritanceUpdate);
    }

    void finishUpdate() {
        inheritanceUpdate = null;
        partition.markChanged();
    }

    @Override
    public int preloadMemory() {
        return allTasks.preloadMemory() + (limiter == null ? 0 : 1);
    }

    void decode(PartitionRecord record) {
        allTasks.restore(countTasks(), 0, record.getMinReadyTaskId());
        if (record.hasInheritingTasks()) getInheritingTasks().decode(record);
        if (record.getHasOutdatedInheritance()) inheritanceUpdate = new InheritanceUpdate(partition, allTasks);
        if (record.hasFairTasks()) getFairTasks().decode(record.getFairTasks());
    }

    void writeTo(FieldWriter record) {
        checkState(allTasks.countTasks() == countTasks(), "queueId=%s has a wrong ready index", partition.getQueueId());
        record.writeVarint(
                PartitionRecord.MIN_READY_TASK_ID_FIELD_NUMBER,
                allTasks.findMinPosition().taskId());
        record.writeBool(
                PartitionRecord.HAS_OUTDATED_INHERITANCE_FIELD_NUMBER, inheritanceUpdate != null && countTasks() > 0);
        if (inheritingTasks != null) inheritingTasks.writeTo(record);
        if (fairTasks != null)
            record.writeMessage(
                    PartitionRecord.FAIR_TASKS_FIELD_NUMBER, fairTasks.encode().build());
    }

    void close() {
        cachedFirstReadyNanos = getFirstReadyNanos();
        allTasks.close();
        if (fairTasks != null) fairTasks.index.close();
        if (inheritingTasks != null) inheritingTasks.close();
        isClosed = true;
        partitions.resources.leaseBudget.cancelWait(partition);
        closeLimiter();
    }

    boolean isClosed() {
        return isClosed;
    }

    private long countTasks() {
        return partition.countTasks(TaskState.READY);
    }

    private long countFairTasks() {
        return fairTasks == null ? 0 : fairTasks.index.countTasks();
    }

    long countUnrankedTasks() {
        return allTasks.countTasks() - countFairTasks() - (inheritingTasks == null ? 0 : inheritingTasks.countTasks());
    }

    /** Returns the index that has the next turn, or null if all tasks are taken. */
    private @Nullable ReadyIndex findNextIndex() {
        return inheritingTasks == null ? findRegularIndex() : inheritingTasks.findNextIndex(findRegularIndex());
    }

    private @Nullable ReadyIndex findRegularIndex() {
        boolean hasUnrankedTask = countUnrankedTasks() > 0 && !allTasks.isEmpty();
        if (fairTasks != null && !fairTasks.index.isEmpty() && !(hasUnrankedTask && fairTasks.unrankedTasks.hasTurn()))
            return fairTasks.index;
        return hasUnrankedTask ? allTasks : null;
    }

    private void recordTurn(ReadyIndex index, IndexEntry pointer) {
        if (inheritingTasks != null) inheritingTasks.recordTurn(index, pointer);
        if (index.equals(allTasks)) unrankedTurnTaskId = pointer.taskId();
        if (fairTasks == null || countFairTasks() == 0) return;
        if (index.equals(fairTasks.index)) fairTasks.advanceRound(pointer.dueMillis());
        else if (index.equals(allTasks)) fairTasks.unrankedTasks.recordTurn();
    }

    /** Young tasks pass a backlog, and must not hide it: those of idle fairness keys, inheriting ones, and successors with low IDs. */
    private void updateBacklogTime(ReadyIndex index, long readyMillis) {
        if (fairTasks != null && index.equals(fairTasks.index))
            backlogReadyMillis = fairTasks.recordReadyTime(readyMillis);
        else if (backlogReadyMillis == UNKNOWN_READY_TIME || readyMillis < backlogReadyMillis || countTasks() == 1)
            backlogReadyMillis = readyMillis;
        else if (index.equals(allTasks) || countFairTasks() + countUnrankedTasks() == 0)
            backlogReadyMillis += (readyMillis - backlogReadyMillis) / LEASES_PER_BACKLOG_TIME;
    }

    /** Returns the number of ready tasks times their age in seconds. By the number alone, a backlog whose leases go to younger tasks would never drain. */
    private long computeWeightedCount() {
        if (countTasks() <= 1) return countTasks();
        return countTasks() * Longs.constrainToRange(estimateBacklogAgeMillis() / 1_000, 1, MAX_AGE_WEIGHT);
    }

    private ReadyIndex getRankedIndex(TaskRow task) {
        return task.record.inheritedPriority > 0 ? getInheritingTasks().getIndex(task) : getFairTasks().index;
    }

    private InheritingTasks getInheritingTasks() {
        if (inheritingTasks == null) inheritingTasks = new InheritingTasks(partition);
        return inheritingTasks;
    }

    private FairTasks getFairTasks() {
        if (fairTasks == null) fairTasks = new FairTasks(partition, allTasks);
        return fairTasks;
    }

    private PartitionLimiter getLimiter() {
        if (limiter == null)
            limiter = PartitionLimiter.createForAttempts(
                    partitions.leaseLimits, partition.getDescriptor(), this::notifyListener);
        return limiter;
    }

    private void closeLimiter() {
        if (limiter != null) limiter.close();
        limiter = null;
    }
}
