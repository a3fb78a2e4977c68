package io.fenceq.core.shard.deadline;

import static java.util.Objects.requireNonNull;

import io.fenceq.core.common.Timers;
import io.fenceq.core.environment.Preloadable;
import io.fenceq.core.format.IndexEntry;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.shard.operation.Operation;
import io.fenceq.core.shard.operation.OperationScheduler;
import io.fenceq.core.shard.partition.LeaseBudget;
import io.fenceq.core.shard.row.KeyRow;
import io.fenceq.core.shard.row.TaskRow;
import io.fenceq.core.shard.storage.PagedIndex;
import io.fenceq.core.shard.storage.ShardStorage;
import io.fenceq.protocol.v1.TaskState;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A shard's leased and delayed tasks, and the changes that are due at their deadlines.
 *
 * <p>Invariant: a leased task is in memory with its partition, or has been passed to {@code onLeaseOmitted}.
 */
public final class TaskDeadlines implements Preloadable {
    private static final int MAX_PENDING_EXPIRATIONS = 512;

    private final ShardStorage storage;
    private final OperationScheduler operations;
    private final DeadlineHandler handler;
    private final LeaseBudget leaseBudget;
    private final Timers.Timer deadlineTimer;
    private final PagedIndex delayedTasks;
    private final WallTimers wallTimers;
    // Pinned. A task is removed before its deadline changes.
    private final LeaseIndex leases = new LeaseIndex();
    private int pendingExpirationCount;
    private @Nullable Consumer<TaskRow> onLeaseOmitted;

    /** An expiration that waits for memory. No further one starts until it has run. */
    private @Nullable Expiration blockingExpiration;

    public TaskDeadlines(
            ShardStorage storage, OperationScheduler operations, DeadlineHandler handler, LeaseBudget leaseBudget) {
        this.storage = storage;
        this.operations = operations;
        this.handler = handler;
        this.leaseBudget = leaseBudget;
        wallTimers = new WallTimers(storage, operations, handler);
        deadlineTimer = storage.context.timers.create(this::startDueOperations);
        delayedTasks = new PagedIndex(
                storage,
                storage.resources.timerBudget,
                pointer -> RowKeys.forPair(RowKeys.TIMER, pointer.dueMillis(), pointer.taskId()),
                0,
                false);
    }

    /** {@code onLeaseOmitted} receives each leased task that does not fit into memory. */
    public void start(boolean hasDelayedTasks, boolean hasScheduledTasks, Consumer<TaskRow> onLeaseOmitted) {
        this.onLeaseOmitted = onLeaseOmitted;
        if (!hasDelayedTasks) delayedTasks.markEmpty();
        wallTimers.start(!hasDelayedTasks && !hasScheduledTasks);
        startDueOperations();
    }

    public void close() {
        deadlineTimer.cancel();
        delayedTasks.discard();
        wallTimers.close();
        leases.forEach(task -> leaseBudget.removeLease(task.record.queueId, task.leaseWeight));
        leases.clear();
    }

    /** Returns false if the lease of {@code task} does not fit into memory. */
    public boolean canHoldLease(TaskRow task) {
        if (task.leaseIndex >= 0 || canHoldInheritedLeases(1)) return true;
        if (isDue(task)) return leaseBudget.canHoldExpiredLease() || leases.isEmpty() || !isDue(leases.getFirst());
        return task.gatewayId != 0 && leaseBudget.canHoldNewLease();
    }

    @Override
    public int preloadMemory() {
        return leases.preloadMemory() + (deadlineTimer.isScheduled() ? 1 : 0);
    }

    public boolean isDue(TaskRow task) {
        return task.record.deadlineMillis <= storage.tenure.getShardTimeMillis();
    }

    public void addLease(TaskRow task) {
        if (!canHoldLease(task)) {
            // Only the index of leases leads to it from now on.
            task.requireOwnRows();
            requireNonNull(onLeaseOmitted).accept(task);
            return;
        }
        holdLease(task);
    }

    /** Returns whether {@code leaseCount} further leases of an earlier tenure fit into memory. */
    public boolean canHoldInheritedLeases(int leaseCount) {
        return leaseCount == 0 || leaseBudget.canHoldInheritedLeases(leaseCount);
    }

    /** Like {@link #addLease}, after the caller has checked the memory. */
    public void holdLease(TaskRow task) {
        if (!leases.add(task)) return;
        storage.rows.pin(task);
        storage.rows.pin(operations.partitions.getPartition(task));
        KeyRow key = task.findKeyRow();
        if (key != null && key.isLoaded()) {
            task.leasedKey = key;
            key.chargeSuccessorsToIndexBudget();
            storage.rows.pin(key);
        }
        task.leaseWeight = 1 + task.getRecordKibibytes() + task.getLeasedBodyKibibytes();
        leaseBudget.addLease(task.record.queueId, task.leaseWeight);
        wakeBy(task.record.deadlineMillis);
    }

    /** Reads the memory that {@link #removeLease} changes. */
    public int preloadLease(TaskRow task) {
        return leases.preloadSlot(task);
    }

    public void removeLease(TaskRow task) {
        if (!leases.remove(task)) return;
        if (task.leasedKey != null) storage.rows.unpin(task.leasedKey);
        task.leasedKey = null;
        storage.rows.unpin(task);
        storage.rows.unpin(operations.partitions.getPartition(task));
        leaseBudget.removeLease(task.record.queueId, task.leaseWeight);
    }

    /** Returns whether the task is among the next to become due. */
    public boolean addDelayedTask(TaskRow task) {
        if (task.hasWallTimer()) return wallTimers.addTask(task);
        boolean isInWindow = delayedTasks.add(task.getTimerPointer());
        wakeBy(task.record.deadlineMillis);
        return isInWindow;
    }

    public void removeDelayedTask(TaskRow task) {
        if (task.hasWallTimer()) wallTimers.removeTask(task);
        else delayedTasks.remove(task.getTimerPointer());
    }

    /** Call after a change of a queue, which may have ended its replay. */
    public void checkDeferredTasks() {
        wallTimers.checkDeferredTasks();
    }

    public void forEachLease(Consumer<TaskRow> action) {
        leases.forEach(action);
    }

    private void wakeBy(long shardTimeMillis) {
        deadlineTimer.scheduleBy(storage.tenure.toBrokerNanos(shardTimeMillis));
    }

    private void startDueOperations() {
        // Until the shard opens, an ordering key may lack some of its tasks.
        if (onLeaseOmitted == null) return;
        long nowMillis = storage.tenure.getShardTimeMillis();
        int remainingCount = MAX_PENDING_EXPIRATIONS - pendingExpirationCount;
        for (; remainingCount > 0 && !isBlocked() && !leases.isEmpty(); remainingCount--) {
            TaskRow task = leases.getFirst();
            if (task.record.deadlineMillis > nowMillis) break;
            startExpiration(task.getPointer(), 0);
            // An expiration that waits for a read has pinned the task; it must not be started twice.
            if (task.getState() == TaskState.LEASED) removeLease(task);
        }
        for (; remainingCount > 0 && !isBlocked(); remainingCount--) {
            IndexEntry first = delayedTasks.peekFirst();
            if (first == null || first.dueMillis() > nowMillis) break;
            delayedTasks.takeFirst();
            startExpiration(first, TaskRow.estimateBytes(first));
        }
        if (delayedTasks.needsPage()) delayedTasks.loadPage(() -> deadlineTimer.scheduleWithin(0));
        if (pendingExpirationCount == MAX_PENDING_EXPIRATIONS || isBlocked()) return;
        if (!leases.isEmpty()) wakeBy(leases.getFirst().record.deadlineMillis);
        IndexEntry next = delayedTasks.peekFirst();
        if (next != null) wakeBy(next.dueMillis());
    }

    private boolean isBlocked() {
        return blockingExpiration != null;
    }

    private void startExpiration(IndexEntry pointer, int rowBytes) {
        var expiration = new Expiration(pointer, rowBytes);
        operations.execute(expiration);
        if (expiration.isWaitingForMemory()) blockingExpiration = expiration;
    }

    /** Ends a task's lease or delay, unless the task has changed meanwhile. */
    private final class Expiration extends Operation {
        private final IndexEntry pointer;
        /** The memory to reserve for the task's row. It is 0 for a leased task, whose row is in memory. */
        private final int rowBytes;

        Expiration(IndexEntry pointer, int rowBytes) {
            super(operations);
            this.pointer = pointer;
            this.rowBytes = rowBytes;
            pendingExpirationCount++;
        }

        @Override
        public void run() {
            if (!requireMemory(rowBytes)) return;
            if (equals(blockingExpiration)) {
                blockingExpiration = null;
                deadlineTimer.scheduleWithin(0);
            }
            TaskRow task = requireTask(pointer);
            if (!isWaiting() && task.record.deadlineMillis <= storage.tenure.getShardTimeMillis()) {
                if (task.getState() == TaskState.LEASED && !task.isHandOutPending()) handler.expireLease(this, task);
                else if (task.getState() == TaskState.DELAYED) handler.endDelay(this, task);
            }
            if (!isWaiting() && pendingExpirationCount-- == MAX_PENDING_EXPIRATIONS) deadlineTimer.scheduleWithin(0);
        }
    }
}
