package io.fenceq.client;

import io.fenceq.protocol.v1.LeaseNotice;
import io.fenceq.protocol.v1.LeasedTask;

/** Identifies one attempt of one task in a cluster. */
public record AttemptId(String queue, int partition, long taskId, int attempt) {
    public static AttemptId of(LeasedTask task) {
        return new AttemptId(task.getQueue(), task.getPartition(), task.getTaskId(), task.getAttempt());
    }

    static AttemptId of(LeaseNotice notice) {
        return new AttemptId(notice.getQueue(), notice.getPartition(), notice.getTaskId(), notice.getAttempt());
    }
}
