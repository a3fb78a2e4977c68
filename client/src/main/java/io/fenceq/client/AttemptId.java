package io.fenceq.client;

import io.fenceq.protocol.v1.LeaseNotice;
import io.fenceq.protocol.v1.LeasedTask;
import org.jspecify.annotations.Nullable;

/**
 * Identifies one attempt of one task in a cluster.
 *
 * @param queueId distinguishes a queue from a deleted one with the same name
 */
public record AttemptId(String queue, long queueId, int partition, long taskId, int attempt) {
    private static final long HASH_FACTOR = 0x9e3779b97f4a7c15L;

    public static AttemptId of(LeasedTask task) {
        return new AttemptId(
                task.getQueue(), task.getQueueId(), task.getPartition(), task.getTaskId(), task.getAttempt());
    }

    /** The generated methods share the type profile of Objects with all records, so the compiler cannot inline them. */
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof AttemptId id
                && taskId == id.taskId
                && attempt == id.attempt
                && partition == id.partition
                && queueId == id.queueId
                && queue.equals(id.queue);
    }

    /** Omits {@code queue}, which is a new string in each hand-out and follows from {@code queueId}. */
    @Override
    public int hashCode() {
        return Long.hashCode(((queueId * HASH_FACTOR + partition) * HASH_FACTOR + attempt) * HASH_FACTOR + taskId);
    }

    static AttemptId of(LeaseNotice notice) {
        return new AttemptId(
                notice.getQueue(), notice.getQueueId(), notice.getPartition(), notice.getTaskId(), notice.getAttempt());
    }
}
