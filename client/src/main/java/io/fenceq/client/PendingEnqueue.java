package io.fenceq.client;

import io.fenceq.protocol.v1.EnqueueTaskRequest;
import io.fenceq.protocol.v1.EnqueueTaskResponse;
import java.util.concurrent.CompletableFuture;

/** An enqueue that has no result yet, or the marker that a failed one leaves to suspend its ordering key. */
final class PendingEnqueue {
    enum State {
        WAITING,
        SENT,
        /** The caller has its error. The marker stays until the task is retried or its key is resumed. */
        SUSPENDING,
        FINISHED
    }

    final long deadlineMillis;
    final CompletableFuture<EnqueueTaskResponse> result;

    EnqueueTaskRequest task;
    State state = State.WAITING;
    boolean mayBeApplied;

    /** This call repeats a failed one, so the key stays suspended unless it succeeds. */
    boolean isRetry;

    /** A batch with this task was refused, and each of its tasks needs its own result. */
    boolean mustBeSentAlone;

    PendingEnqueue(EnqueueTaskRequest task, long deadlineMillis, CompletableFuture<EnqueueTaskResponse> result) {
        this.task = task;
        this.deadlineMillis = deadlineMillis;
        this.result = result;
    }

    String getQueue() {
        return task.getQueue();
    }
}
