package io.fenceq.client;

import io.fenceq.protocol.v1.LeaseNotice;
import io.fenceq.protocol.v1.LeasedTask;

/**
 * Identifies one attempt of one task in a cluster.
 *
 * @param queueId distinguishes a queue from a deleted one with the same name
 */
public record AttemptId(String queue, long queueId, int partition, long taskId, int attempt) {
    public static AttemptId of(LeasedTask task) {
        return new AttemptId(
                task.getQueue(), task.getQueueId(), task.getPartition(), task.getTaskId(), task.getAttempt());
    }

    static AttemptId of(LeaseNotice notice) {
        return new AttemptId(
                notice.getQueue(), notice.getQueueId(), notice.getPartition(), notice.getTaskId(), notice.getAttempt());
    }
}
