package io.fenceq.core.shard;

import static io.fenceq.core.common.Context.MILLISECOND;

import io.fenceq.core.format.IndexEntry;
import io.fenceq.core.lease.CommitOutput;
import io.fenceq.core.metrics.CoreMetrics.Latency;
import io.fenceq.core.proto.HandOut;
import io.fenceq.core.ratelimit.PartitionLimiter.Permit;
import io.fenceq.core.shard.partition.LeaseGrant;
import io.fenceq.core.shard.partition.QueuePartition;
import io.fenceq.core.shard.partition.ReadyTasks;
import io.fenceq.core.shard.row.CombinedTasks;
import io.fenceq.core.shard.row.TaskRow;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.protocol.wire.FieldWriter;
import org.jspecify.annotations.Nullable;

/** Passes an encoded attempt to its grant after the commit. If that has used up much of the lease, the lease starts again. */
final class PendingHandOut extends CommitOutput {
    private static final int LEASE_FRACTION_FOR_COMMIT = 4;

    private final Shard shard;
    private final LeaseGrant grant;
    private final @Nullable Permit permit;

    /** In memory until this hand-out's commit is released, like every row that it has changed. */
    private final TaskRow task;

    // Pinned, because a restart of the lease changes them.
    private final QueuePartition partition;
    private final QueuePartition origin;

    private final long taskId;
    private final int attempt;
    private final int bodyBytes;
    private final long leaseMillis;
    private final long readyTimeNanos;
    private long leaseStartNanos;
    private boolean hasAwaitedRestart;

    /** {@code task} has just started an attempt, after it was taken from the ready index as {@code entry}. */
    PendingHandOut(
            Shard shard,
            TaskRow task,
            QueuePartition partition,
            IndexEntry entry,
            LeaseGrant grant,
            @Nullable Permit permit) {
        this.shard = shard;
        this.task = task;
        this.partition = partition;
        this.grant = grant;
        this.permit = permit;
        origin = task.record.originQueueId == 0 ? partition : shard.partitions.getOriginPartition(task);
        taskId = entry.taskId();
        attempt = task.record.attempt;
        bodyBytes = entry.bodyBytes();
        leaseMillis = task.record.leaseMillis;
        readyTimeNanos = ReadyTasks.toReadyTimeNanos(shard.storage, entry);
        leaseStartNanos = shard.context.getNanos();
        task.handOutSequence = shard.tenure.getOpenSequence();
        shard.storage.rows.pin(partition);
        shard.storage.rows.pin(origin);
    }

    @Override
    public int preloadMemory() {
        return super.preloadMemory()
                + attempt
                + partition.getPinCount()
                + (int) grant.getPull().getPullId()
                + shard.getId();
    }

    @Override
    protected void sendMessage(byte[] bytes, int length) {
        long nowNanos = shard.context.getNanos();
        if (nowNanos - leaseStartNanos > leaseMillis * MILLISECOND / LEASE_FRACTION_FOR_COMMIT
                && task.record.attempt == attempt
                && task.getState() == TaskState.LEASED) {
            if (shard.isClosed()) {
                onAbandoned(true);
                return;
            }
            shard.lifecycle.extendLease(task, leaseMillis);
            // Only once, because every commit of a slow store can take that long.
            if (!hasAwaitedRestart) {
                hasAwaitedRestart = true;
                leaseStartNanos = nowNanos;
                shard.tenure.beginOutput().writeRawBytes(bytes, 0, length);
                task.handOutSequence = shard.tenure.getOpenSequence();
                shard.tenure.sendAfterCommit(this);
                shard.tenure.sealBatchIfFull();
                return;
            }
            shard.tenure.sealBatchIfFull();
        }
        if (bodyBytes > CombinedTasks.MAX_BODY_BYTES) task.releaseBodyIfLeased(taskId, attempt);
        shard.storage.rows.unpin(partition);
        shard.storage.rows.unpin(origin);
        shard.context.metrics.recordLatency(Latency.DISPATCH, Math.max(0, nowNanos - readyTimeNanos));
        if (permit != null) permit.end(true);
        FieldWriter output = grant.beginHandOut();
        int lengthOffset = output.beginDelimitedMessage();
        output.writeVarint(HandOut.PULL_ID_FIELD_NUMBER, grant.getPull().getPullId());
        output.writeVarint(HandOut.SHARD_FIELD_NUMBER, shard.getId());
        output.writeVarint(HandOut.TENURE_EPOCH_FIELD_NUMBER, shard.tenure.getTenureEpoch());
        output.writeVarint(HandOut.WAITED_NANOS_FIELD_NUMBER, leaseStartNanos - grant.getArrivalNanos());
        output.writePresentBytes(HandOut.TASK_FIELD_NUMBER, bytes, 0, length);
        output.endMessage(lengthOffset);
        grant.onHandOut(bodyBytes);
    }

    /** The shard is closed, so its rows need no unpinning. */
    @Override
    public void onAbandoned(boolean wasSent) {
        if (permit != null) permit.end(true);
        grant.onCreditReturned(bodyBytes, wasSent);
    }
}
