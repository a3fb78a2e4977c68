package io.fenceq.client;

import static java.util.Objects.requireNonNull;

import io.fenceq.protocol.v1.EnqueueTaskRequest;
import io.fenceq.protocol.v1.EnqueueTaskResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One call that enqueues a task. */
final class PendingEnqueue {
    enum State {
        WAITING,
        /** It has one try in flight, which names an unconfirmed predecessor. */
        PIPELINED,
        /** No unconfirmed task precedes its request, which is retried until its deadline. */
        SENT,
        FINISHED
    }

    /** The lookup of the call's own task, which may show that the call is a duplicate. */
    enum Lookup {
        NOT_STARTED,
        PENDING,
        ENDED
    }

    final EnqueueTaskRequest task;
    final long deadlineMillis;
    final CompletableFuture<EnqueueTaskResponse> result;

    State state = State.WAITING;
    Lookup lookup = Lookup.NOT_STARTED;

    /** The index among all keyed enqueues of the client, in call order. */
    long callIndex;

    /** The {@code call_id} of the request in flight, or 0 if no other unconfirmed task precedes this one. */
    long callId;

    boolean hasDeadlineTimer;

    /** The tasks, this one included, that are sent together or not at all. They share this list. */
    @Nullable
    List<PendingEnqueue> atomicBatch;

    private @Nullable TaskPosition position;

    PendingEnqueue(EnqueueTaskRequest task, long deadlineMillis, CompletableFuture<EnqueueTaskResponse> result) {
        this.task = task;
        this.deadlineMillis = deadlineMillis;
        this.result = result;
    }

    /** The task has an ordering key. */
    TaskPosition getPosition() {
        return requireNonNull(position);
    }

    void setPosition(TaskPosition position) {
        this.position = position;
    }

    String getQueue() {
        return task.getQueue();
    }

    boolean hasSamePayload(PendingEnqueue other) {
        return task.getPayload().equals(other.task.getPayload());
    }

    /** A duplicate commits nothing, so the other tasks stay atomic without it. */
    void leaveAtomicBatch() {
        if (atomicBatch != null) atomicBatch.remove(this);
    }
}
