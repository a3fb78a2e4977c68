package io.fenceq.core.shard;

import static io.fenceq.core.common.Context.MILLISECOND;

import io.fenceq.core.format.RowKeys;
import io.fenceq.core.format.RowValues;
import io.fenceq.core.lease.Tenure;
import io.fenceq.core.metrics.CoreMetrics.Latency;
import io.fenceq.core.proto.HandOut;
import io.fenceq.core.proto.TaskBody;
import io.fenceq.core.proto.TaskPointer;
import io.fenceq.core.ratelimit.PartitionLimiter.Permit;
import io.fenceq.core.shard.operation.Operation;
import io.fenceq.core.shard.partition.LeaseGrant;
import io.fenceq.core.shard.partition.PartitionOperations.PendingLease;
import io.fenceq.core.shard.partition.QueuePartition;
import io.fenceq.core.shard.row.TaskRow;
import io.fenceq.core.shard.storage.Row;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.TaskState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Starts an attempt of a task that was taken from the ready index, and hands it out once that is committed. */
final class LeaseOperation extends Operation implements PendingLease {
    private final Shard shard;
    private final QueuePartition partition;
    private final TaskPointer pointer;
    private final LeaseGrant grant;
    private final @Nullable Permit permit;
    private @Nullable TaskBody storedBody;
    private int reservedWeight;

    LeaseOperation(
            Shard shard, QueuePartition partition, TaskPointer pointer, LeaseGrant grant, @Nullable Permit permit) {
        super(shard.operations);
        this.shard = shard;
        this.partition = requirePartition(partition.getQueueId());
        this.pointer = pointer;
        this.grant = grant;
        this.permit = permit;
    }

    @Override
    public long getTaskId() {
        return pointer.getTaskId();
    }

    @Override
    public void run() {
        TaskRow task = requireReadyTask(pointer);
        if (isWaiting()) {
            readBody();
            return;
        }
        if (task.getState() != TaskState.READY
                || task.record.taskId != pointer.getTaskId()
                || task.record.queueId != partition.getQueueId()) {
            onAborted();
        } else if (grant.isWithdrawn() || partition.getSettings().getPaused() || lacksPermit()) {
            partition.readyTasks.addTask(task.getPointer());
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
        reservedWeight = 1 + pointer.getRecordKibibytes();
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
        endPermit(false);
        grant.onCreditReturned(pointer.getBodyBytes(), false);
    }

    /** While the operation waited for its reads, its permit may have expired or the queue's limits changed. */
    private boolean lacksPermit() {
        return permit == null ? partition.hasRateLimit() : !permit.isValid();
    }

    private void endPermit(boolean isUsed) {
        if (permit != null) permit.end(isUsed);
    }

    /** Reads the body together with the task's row. The body row changes only when the body is detached. */
    private void readBody() {
        beginWait();
        byte[] bodyKey = RowKeys.forPair(RowKeys.BODY, partition.getQueueId(), pointer.getTaskId());
        shard.reader.readRow(bodyKey, pointer.getBodyBytes(), value -> {
            if (value != null) storedBody = RowValues.parseValue(TaskBody.parser(), value);
            endWait();
        });
    }

    /** Brings the rows that the completion needs into the cache while the worker runs the task. */
    private void prefetchKeyRelease(TaskRow task) {
        shard.operations.execute(new Operation(shard.operations) {
            @Override
            public void run() {
                TaskRow current = requireTask(task.key);
                if (!isWaiting() && current.getState() == TaskState.LEASED && current.hasOrderingKey()) {
                    shard.lifecycle.prefetchKeyRelease(this, current);
                }
            }
        });
    }

    private void startAttempt(TaskRow task) {
        long leaseStartNanos = shard.context.getNanos();
        task.gatewayId = grant.getGatewayId();
        shard.lifecycle.startAttempt(task, grant.getPull());
        task.isHandOutPending = true;

        shard.tenure.afterCommit(new PendingHandOut(task, leaseStartNanos));
    }

    /** If its commit has used up much of the lease, the lease starts again. */
    private final class PendingHandOut implements Tenure.CommitCallback {
        private static final int LEASE_FRACTION_FOR_COMMIT = 4;

        private final TaskRow task;
        private final LeasedTask leasedTask;
        /** A restart of the lease changes these rows. */
        private final List<Row> pinnedRows;

        private long leaseStartNanos;
        private boolean hasAwaitedRestart;

        PendingHandOut(TaskRow task, long leaseStartNanos) {
            this.task = task;
            this.leaseStartNanos = leaseStartNanos;
            pinnedRows = List.of(task, partition, shard.partitions.getOriginPartition(task));
            pinnedRows.forEach(shard.storage.rows::pin);
            leasedTask = TaskViews.createLeasedTask(shard, task, task.record.leaseMillis);
        }

        @Override
        public void onCommitted() {
            long nowNanos = shard.context.getNanos();
            boolean isLatestAttempt = task.record.attempt == leasedTask.getAttempt();
            if (nowNanos - leaseStartNanos > leasedTask.getLeaseMillis() * MILLISECOND / LEASE_FRACTION_FOR_COMMIT
                    && isLatestAttempt
                    && task.getState() == TaskState.LEASED) {
                if (shard.isClosed()) {
                    task.isHandOutPending = false;
                    onAbandoned(true);
                    return;
                }
                shard.lifecycle.extendLease(task, leasedTask.getLeaseMillis());
                shard.tenure.sealBatchIfFull();
                // Only once, because every commit of a slow store can take that long.
                if (!hasAwaitedRestart) {
                    hasAwaitedRestart = true;
                    leaseStartNanos = nowNanos;
                    shard.tenure.afterCommit(this);
                    return;
                }
            }
            if (isLatestAttempt) task.isHandOutPending = false;
            task.releaseBodyIfLeased(pointer.getTaskId(), leasedTask.getAttempt());
            pinnedRows.forEach(shard.storage.rows::unpin);
            shard.context.metrics.recordLatency(Latency.DISPATCH, partition.readyTasks.getReadyNanos(pointer));
            endPermit(true);
            grant.onHandOut(
                    HandOut.newBuilder()
                            .setPullId(grant.getPull().getPullId())
                            .setShard(shard.getId())
                            .setTenureEpoch(shard.tenure.getTenureEpoch())
                            .setWaitedNanos(leaseStartNanos - grant.getArrivalNanos())
                            .setTask(leasedTask)
                            .build(),
                    pointer.getBodyBytes());
        }

        /** The shard is closed, so its rows need no unpinning. */
        @Override
        public void onAbandoned(boolean wasSent) {
            endPermit(true);
            grant.onCreditReturned(pointer.getBodyBytes(), wasSent);
        }
    }
}
