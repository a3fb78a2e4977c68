package io.fenceq.core.shard;

import io.fenceq.core.format.IndexEntry;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.ratelimit.PartitionLimiter.Permit;
import io.fenceq.core.shard.operation.Operation;
import io.fenceq.core.shard.partition.LeaseGrant;
import io.fenceq.core.shard.partition.PartitionOperations.PendingLease;
import io.fenceq.core.shard.partition.QueuePartition;
import io.fenceq.core.shard.row.TaskRow;
import io.fenceq.protocol.v1.TaskState;
import org.jspecify.annotations.Nullable;

/** Starts an attempt of a task that was taken from the ready index, and hands it out once that is committed. */
final class LeaseOperation extends Operation implements PendingLease {
    private final Shard shard;
    private final QueuePartition partition;
    private final IndexEntry pointer;
    private final LeaseGrant grant;
    private final @Nullable Permit permit;
    private byte @Nullable [] storedBody;
    private int reservedWeight;

    LeaseOperation(
            Shard shard, QueuePartition partition, IndexEntry pointer, LeaseGrant grant, @Nullable Permit permit) {
        super(shard.operations);
        this.shard = shard;
        this.partition = requirePartition(partition.getQueueId());
        this.pointer = pointer;
        this.grant = grant;
        this.permit = permit;
    }

    @Override
    public IndexEntry getPointer() {
        return pointer;
    }

    @Override
    public void run() {
        TaskRow task = requireReadyTask(pointer);
        if (isWaiting()) {
            readBody();
            return;
        }
        if (task.getState() != TaskState.READY
                || task.record.taskId != pointer.taskId()
                || task.record.queueId != partition.getQueueId()) {
            onAborted();
        } else if (grant.isWithdrawn() || partition.getSettings().getPaused() || lacksPermit()) {
            partition.readyTasks.returnTask(task);
            onAborted();
        } else if (partition.sharedDelay.getDueMillis(task, 0) > shard.tenure.getShardTimeMillis()) {
            shard.lifecycle.endDelay(this, task);
            if (!isWaiting()) onAborted();
        } else {
            if (task.body == null && task.record.bodyId == 0) task.body = storedBody;
            task.loadBody(this);
            if (isWaiting()) return;
            startAttempt(task);
            if (task.isFromStore && task.hasOrderingKey()) prefetchKeyRelease(task);
        }
    }

    /** Counts the lease against the owner's budget while its rows are read. */
    void reserveLease() {
        reservedWeight = 1 + pointer.recordKibibytes();
        shard.resources.partitions.leaseBudget.addLease(partition.getQueueId(), reservedWeight);
    }

    @Override
    protected void onEnded() {
        if (reservedWeight > 0)
            shard.resources.partitions.leaseBudget.removeLease(partition.getQueueId(), reservedWeight);
        storedBody = null;
    }

    @Override
    protected void onAborted() {
        if (permit != null) permit.end(false);
        grant.onCreditReturned(pointer.bodyBytes(), false);
    }

    /** While the operation waited for its reads, its permit may have expired or the queue's limits changed. */
    private boolean lacksPermit() {
        return permit == null ? partition.hasRateLimit() : !permit.isValid();
    }

    /** Reads the body together with the task's row. The body row changes only when the body is detached. */
    private void readBody() {
        beginWait();
        byte[] bodyKey = RowKeys.forPair(RowKeys.BODY, partition.getQueueId(), pointer.taskId());
        shard.reader.readRow(bodyKey, pointer.bodyBytes(), value -> {
            storedBody = value;
            endWait();
        });
    }

    /** Brings the rows that the completion needs into the cache while the worker runs the task. */
    private void prefetchKeyRelease(TaskRow task) {
        shard.operations.execute(new Operation(shard.operations) {
            @Override
            public void run() {
                TaskRow current = requireTask(task.digest);
                if (!isWaiting() && current.getState() == TaskState.LEASED && current.hasOrderingKey()) {
                    shard.lifecycle.prefetchKeyRelease(this, current);
                }
            }
        });
    }

    private @Nullable TaskState findLateState(TaskRow task) {
        // The drain of an old backlog is not prepaid, and says nothing about the current enqueues.
        if (partition.prepaidHandOuts.isEmpty()) return null;
        TaskState state = task.findStoredBacklogState();
        // A prefetched credit is a spare one, so the task has not waited for a slot.
        return state == TaskState.READY && grant.getPull().getIsPrefetch() ? null : state;
    }

    private void startAttempt(TaskRow task) {
        shard.listener.onTaskLeased(partition, findLateState(task));
        task.gatewayId = grant.getGatewayId();
        shard.lifecycle.startAttempt(task, grant.getPull());
        if (permit != null) permit.recordLeaseStart();
        TaskViews.writeLeasedTask(shard, task, task.record.leaseMillis, shard.tenure.beginOutput());
        shard.tenure.sendAfterCommit(new PendingHandOut(shard, task, partition, pointer, grant, permit));
    }
}
