package io.fenceq.simulation.check;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.core.proto.TaskBody;
import io.fenceq.core.proto.TaskRecord;
import io.fenceq.protocol.v1.AwaitSignal;
import io.fenceq.protocol.v1.EnqueueTaskRequest;
import io.fenceq.protocol.v1.TaskState;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One task in the store, from its enqueue on. It keeps the fields that the row drops when the task ends. */
public final class CommittedTask {
    /** An ordering key in its scope. */
    record KeyId(long groupId, String orderingKey) {}

    /** A step after the first. Its attempts are those above {@code previousAttempt}. */
    record Step(QueueDescriptor queue, String taskKey, TaskBody body, AwaitSignal awaitSignal, int previousAttempt) {}

    /** A replaced payload. It applies to the further attempts of the step of {@code previousAttempt}. */
    record Correction(ByteString payload, int previousAttempt) {}

    final List<Correction> corrections = new ArrayList<>(0);
    final List<Step> laterSteps = new ArrayList<>(0);
    final CommittedShard shard;
    final ByteString row;
    final QueueDescriptor queue;
    final EnqueueTaskRequest request;
    final String taskKey;
    final @Nullable KeyId key;

    /** The task's IDs, oldest first; a redrive adds one. */
    final List<Long> taskIds = new ArrayList<>(1);

    /** Of the first step. Null if the task ended in the commit that created it. */
    @Nullable
    TaskBody body;

    TaskRecord record = TaskRecord.getDefaultInstance();

    /** The end of the retention. The row is stored for a grace period beyond it. */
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

    /** Returns 0 until a scheduled task has joined its order. */
    public long getFirstTaskId() {
        return taskIds.isEmpty() ? 0 : taskIds.get(0);
    }

    public QueueDescriptor getCurrentQueue() {
        return laterSteps.isEmpty() ? queue : laterSteps.get(laterSteps.size() - 1).queue;
    }

    public String getCurrentTaskKey() {
        return laterSteps.isEmpty() ? taskKey : laterSteps.get(laterSteps.size() - 1).taskKey;
    }

    /** Returns null if {@code attempt} is of the first step. */
    @Nullable
    Step findStep(int attempt) {
        return laterSteps.stream()
                .filter(step -> step.previousAttempt < attempt)
                .reduce((earlier, later) -> later)
                .orElse(null);
    }

    /** Returns those that apply to {@code attempt}, oldest first. */
    List<Correction> listCorrections(int attempt) {
        Step step = findStep(attempt);
        return corrections.stream()
                .filter(correction -> correction.previousAttempt < attempt
                        && correction.previousAttempt > (step == null ? 0 : step.previousAttempt))
                .toList();
    }

    /** {@link #body} is not null. */
    TaskBody getBody(int attempt) {
        Step step = findStep(attempt);
        TaskBody.Builder stepBody = (step == null ? requireNonNull(body) : step.body).toBuilder();
        for (Correction correction : listCorrections(attempt)) stepBody.setPayload(correction.payload);
        return stepBody.build();
    }

    /** Returns whether the task holds a position in its queue and its key. */
    boolean isUnfinished() {
        return !isRetired(record)
                && record.getState() != TaskState.DEAD_LETTERED
                && record.getState() != TaskState.SCHEDULED;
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
