package io.fenceq.client;

import io.fenceq.protocol.v1.EnqueueTaskRequest;
import io.fenceq.protocol.v1.EnqueueTaskResponse;
import io.fenceq.protocol.v1.Response;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One call that enqueues a task. */
final class PendingEnqueue {
    enum State {
        WAITING,
        SENT,
        FINISHED
    }

    record TaskId(String queue, String orderingKey, String taskKey) {}

    final EnqueueTaskRequest task;
    final long deadlineMillis;
    final CompletableFuture<EnqueueTaskResponse> result;

    private final TaskId taskId;

    State state = State.WAITING;

    /** The index among all keyed enqueues of the client, in call order. */
    long callIndex;

    boolean hasDeadlineTimer;

    boolean isLookupStarted;

    /** The result of looking the task up, because it precedes an earlier position in its {@link #atomicBatch}. */
    @Nullable
    Response lookupResponse;

    /** The tasks, this one included, that are sent together or not at all. They share this list. */
    @Nullable
    List<PendingEnqueue> atomicBatch;

    PendingEnqueue(EnqueueTaskRequest task, long deadlineMillis, CompletableFuture<EnqueueTaskResponse> result) {
        this.task = task;
        this.taskId = new TaskId(task.getQueue(), task.getOrderingKey(), task.getTaskKey());
        this.deadlineMillis = deadlineMillis;
        this.result = result;
    }

    TaskId getTaskId() {
        return taskId;
    }

    String getQueue() {
        return task.getQueue();
    }

    boolean isKnownDuplicate() {
        return lookupResponse != null && lookupResponse.hasGetTask();
    }

    boolean hasSamePayload(PendingEnqueue other) {
        return task.getPayload().equals(other.task.getPayload());
    }
}
