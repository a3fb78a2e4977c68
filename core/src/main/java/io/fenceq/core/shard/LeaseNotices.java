package io.fenceq.core.shard;

import io.fenceq.core.proto.SessionNotice;
import io.fenceq.core.shard.partition.QueuePartition;
import io.fenceq.core.shard.row.TaskRow;
import io.fenceq.protocol.v1.LeaseNotice;

/** Tells workers of the task leases whose hand-outs they may not have received. */
public final class LeaseNotices {
    private LeaseNotices() {}

    public static void sendNotice(Shard shard, TaskRow task) {
        // A lost commit may have superseded the attempt, so its worker gets no new receipt.
        if (shard.dataLoss.countLostAttempts(task.record) > 0) return;
        if (task.pendingNoticeAttempt == task.record.attempt) return;
        task.pendingNoticeAttempt = task.record.attempt;
        QueuePartition partition = shard.getPartition(task);
        SessionNotice notice = SessionNotice.newBuilder()
                .setSessionId(task.record.sessionId)
                .setShard(shard.getId())
                .setTenureEpoch(shard.tenure.getTenureEpoch())
                .setNotice(LeaseNotice.newBuilder()
                        .setQueue(partition.getQueueName())
                        .setQueueId(partition.getQueueId())
                        .setPartition(partition.getIndex())
                        .setTaskId(task.record.taskId)
                        .setAttempt(task.record.attempt)
                        .setReceipt(task.createReceipt().format()))
                .build();
        shard.pendingNoticeCount++;
        runAfterHandOut(shard, task, () -> {
            shard.pendingNoticeCount--;
            task.pendingNoticeAttempt = 0;
            shard.listener.onLeaseNotice(partition, notice);
        });
    }

    /** A gateway releases the attempt of a notice that precedes its hand-out. */
    private static void runAfterHandOut(Shard shard, TaskRow task, Runnable action) {
        shard.tenure.afterCommit(() -> {
            if (task.isHandOutPending()) runAfterHandOut(shard, task, action);
            else action.run();
        });
    }
}
