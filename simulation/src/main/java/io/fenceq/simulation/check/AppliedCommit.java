package io.fenceq.simulation.check;

import io.fenceq.core.proto.TaskRecord;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.store.LeaseRecord;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one commit changed. States that began and ended within the commit are invisible.
 *
 * @param snapshotIds those that the commit stored for repairs by filter
 * @param previousMaxTaskId the highest task ID in the shard's earlier commits
 * @param previousPartitions the shard's partitions before the commit, by queue ID
 */
record AppliedCommit(
        CommittedShard shard,
        LeaseRecord lease,
        List<TaskChange> changes,
        List<Long> snapshotIds,
        long previousMaxTaskId,
        Map<Long, CommittedShard.QueuePartition> previousPartitions) {
    /**
     * @param before the default instance for a new task
     * @param replaced the earlier task with the same task key, if this one is new
     */
    record TaskChange(
            CommittedTask task, TaskRecord before, @Nullable CommittedTask replaced) {
        TaskRecord after() {
            return task.record;
        }

        boolean isNew() {
            return before.getState() == TaskState.TASK_STATE_UNSPECIFIED;
        }

        boolean hasNewId() {
            return before.getTaskId() != after().getTaskId();
        }

        boolean hasNewAttempt() {
            return after().getAttempt() > before.getAttempt();
        }

        boolean hasEntered(TaskState state) {
            return after().getState() == state && before.getState() != state;
        }
    }
}
