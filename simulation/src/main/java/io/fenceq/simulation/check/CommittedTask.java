package io.fenceq.simulation.check;

import com.google.protobuf.ByteString;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.core.proto.TaskBody;
import io.fenceq.core.proto.TaskRecord;
import io.fenceq.protocol.v1.EnqueueTaskRequest;
import io.fenceq.protocol.v1.TaskState;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One task in the store, from its enqueue on. It keeps the fields that the row drops when the task ends. */
public final class CommittedTask {
    /** An ordering key in its scope. */
    record KeyId(long groupId, String orderingKey) {}

    final CommittedShard shard;
    final ByteString row;
    final QueueDescriptor queue;
    final EnqueueTaskRequest request;
    final String taskKey;
    final @Nullable KeyId key;

    /** The task's IDs, oldest first; a redrive adds one. */
    final List<Long> taskIds = new ArrayList<>(1);

    /** Null if the task ended in the commit that created it. */
    @Nullable
    TaskBody body;

    TaskRecord record = TaskRecord.getDefaultInstance();
    long expiresAtMillis;
    long creationSequence;

    /** Whether a broker has told a client of its enqueue. */
    boolean isConfirmed;

    /** The shard time of the commit before the one that completed or cancelled the task. */
    long retiredAfterMillis;

    CommittedTask(CommittedShard shard, ByteString row, QueueDescriptor queue, EnqueueTaskRequest request) {
        this.shard = shard;
        this.row = row;
        this.queue = queue;
        this.request = request;
        this.taskKey = request.getTaskKey();
        this.key = request.hasOrderingKey() ? new KeyId(queue.getGroup().getGroupId(), request.getOrderingKey()) : null;
    }

    public TaskRecord getRecord() {
        return record;
    }

    /** Returns the sequence of the commit that created the task. */
    public long getCreationSequence() {
        return creationSequence;
    }

    public long getFirstTaskId() {
        return taskIds.get(0);
    }

    /** Returns whether the task holds a position in its queue and its key. */
    boolean isUnfinished() {
        return !isRetired(record) && record.getState() != TaskState.DEAD_LETTERED;
    }

    boolean isExpired() {
        return expiresAtMillis <= shard.timeMillis;
    }

    static boolean isRetired(TaskRecord record) {
        return record.getState() == TaskState.COMPLETED || record.getState() == TaskState.CANCELLED;
    }

    @Override
    public String toString() {
        return "task[" + queue.getName() + "/" + taskKey + ", shard=" + shard.id + ", taskId=" + record.getTaskId()
                + ", state=" + record.getState() + ", attempt=" + record.getAttempt() + ", outcome="
                + record.getOutcome() + "]";
    }
}
