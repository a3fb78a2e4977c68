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

    record TaskId(String queue, String orderingKey, String taskKey) {
        /** Not the 31 of String, with which ("a1", "b22") and ("a2", "b12") would collide. */
        private static final int HASH_FACTOR = 0x9e3779b1;

        /** See {@link AttemptId#equals}. */
        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof TaskId id
                    && taskKey.equals(id.taskKey)
                    && orderingKey.equals(id.orderingKey)
                    && queue.equals(id.queue);
        }

        @Override
        public int hashCode() {
            return (queue.hashCode() * HASH_FACTOR + orderingKey.hashCode()) * HASH_FACTOR + taskKey.hashCode();
        }
    }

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
