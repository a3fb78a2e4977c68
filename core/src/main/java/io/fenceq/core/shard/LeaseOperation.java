package io.fenceq.core.shard;

import io.fenceq.core.lease.Tenure;
import io.fenceq.core.proto.HandOut;
import io.fenceq.core.proto.TaskPointer;
import io.fenceq.protocol.v1.TaskState;

/** Starts an attempt of a task that was taken from the ready index, and hands it out once that is committed. */
final class LeaseOperation extends Operation {
    private final QueuePartition partition;
    private final TaskPointer pointer;
    private final LeaseGrant grant;

    LeaseOperation(QueuePartition partition, TaskPointer pointer, LeaseGrant grant) {
        super(partition.shard);
        this.partition = partition;
        this.pointer = pointer;
        this.grant = grant;
    }

    @Override
    void run() {
        TaskRow task = requireTask(pointer.getTaskRow());
        if (isWaiting()) return;
        if (task.getState() != TaskState.READY || task.record.getTaskId() != pointer.getTaskId()) {
            onAborted();
        } else if (grant.isWithdrawn() || partition.getSettings().getPaused()) {
            partition.addReadyTask(pointer);
            onAborted();
        } else {
            task.requireBody(this);
            if (!isWaiting()) startAttempt(task);
        }
    }

    @Override
    void onAborted() {
        grant.onRefund(pointer.getBodyBytes(), false);
    }

    private void startAttempt(TaskRow task) {
        long waitedNanos = shard.context.getNanos() - grant.getArrivalNanos();
        shard.lifecycle.startAttempt(task, grant.getPull());
        task.gatewayIncarnation = grant.getGatewayIncarnation();
        HandOut handOut = HandOut.newBuilder()
                .setPullId(grant.getPull().getPullId())
                .setShard(shard.getId())
                .setTenureEpoch(shard.tenure.getTenureEpoch())
                .setWaitedNanos(waitedNanos)
                .setTask(TaskViews.createLeasedTask(task, task.record.getLeaseMillis()))
                .build();
        shard.tenure.afterCommit(new Tenure.CommitCallback() {
            @Override
            public void onCommitted() {
                // The body row is confirmed, and most attempts never need it again.
                boolean isSameTask = task.record.getTaskId() == pointer.getTaskId();
                if (isSameTask && task.getState() == TaskState.LEASED) task.body = null;
                grant.onHandOut(handOut, pointer.getBodyBytes());
            }

            @Override
            public void onAbandoned(boolean wasSent) {
                grant.onRefund(pointer.getBodyBytes(), wasSent);
            }
        });
    }
}
