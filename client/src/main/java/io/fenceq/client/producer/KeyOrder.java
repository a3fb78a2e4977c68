package io.fenceq.client.producer;

import static java.util.Objects.requireNonNull;

import io.fenceq.protocol.v1.EnqueueTaskRequest;
import io.fenceq.protocol.v1.EnqueueTaskResponse;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The positions of one ordering key, in all its groups, sorted by {@link TaskPosition#firstCallIndex}, and their calls. */
final class KeyOrder {
    final String orderingKey;

    /**
     * The call behind which the next one may be pipelined. Invariant: unless it is null, it is the key's latest call, and all
     * positions are of one group and in flight.
     */
    @Nullable
    PendingEnqueue pipelineEnd;

    private @Nullable TaskPosition first;
    private @Nullable TaskPosition last;
    private int positionCount;

    /** Null until the key has a second call, which most never have. */
    private @Nullable Map<TaskIdentity, TaskPosition> positionsByTask;

    KeyOrder(String orderingKey) {
        this.orderingKey = orderingKey;
    }

    int countPositions() {
        return positionCount;
    }

    @Nullable
    TaskPosition getLast() {
        return last;
    }

    @Nullable
    TaskPosition findPosition(TaskIdentity identity) {
        if (first == null) return null;
        if (positionsByTask == null) {
            positionsByTask = new HashMap<>(4);
            positionsByTask.put(first.identity, first);
        }
        return positionsByTask.get(identity);
    }

    List<TaskPosition> listPositions() {
        List<TaskPosition> positions = new ArrayList<>(positionCount);
        for (TaskPosition position = first; position != null; position = position.next) positions.add(position);
        return positions;
    }

    void insertPosition(TaskPosition position) {
        TaskPosition previous = last;
        while (previous != null && previous.firstCallIndex > position.firstCallIndex) previous = previous.previous;
        TaskPosition next = previous == null ? first : previous.next;
        linkPositions(previous, position);
        linkPositions(position, next);
        positionCount++;
        if (positionsByTask != null) positionsByTask.put(position.identity, position);
    }

    void removePosition(TaskPosition position) {
        linkPositions(position.previous, position.next);
        position.previous = null;
        position.next = null;
        positionCount--;
        if (positionsByTask != null) positionsByTask.remove(position.identity);
    }

    private void linkPositions(@Nullable TaskPosition previous, @Nullable TaskPosition next) {
        if (previous == null) first = next;
        else previous.next = next;
        if (next == null) last = previous;
        else next.previous = previous;
    }

    /** A task's position in the order of its key, shared by all calls for that task. See {@code PositionTable}. */
    static final class TaskPosition {
        final TaskIdentity identity;
        final KeyOrder order;

        // The neighbors in that order.
        @Nullable
        TaskPosition previous;

        @Nullable
        TaskPosition next;

        /** The calls without a result, in call order. */
        final ArrayDeque<PendingEnqueue> calls = new ArrayDeque<>(1);

        /** The {@link PendingEnqueue#callIndex} by which the positions of a key are sorted. */
        long firstCallIndex;

        long firstCallMillis;

        /** The history ID that a stream had at {@link #firstCallMillis}, if the task has been sent on such a stream. */
        @Nullable
        Long historyId;

        boolean isSent;
        boolean isRemoved;
        boolean mayBeApplied;

        /** Its result must be known before any later task is sent. */
        boolean mustBeSentAlone;

        /** A call for the task repeats a failed call or batch, although the task may be committed. */
        boolean mayBeDuplicate;

        boolean hasFailedCall;

        /** Whether a call has failed for another reason than an earlier task's failure. */
        boolean hasOwnFailure;

        /** The queue of the task whose failure made this one fail. Resuming that queue removes this position too. */
        String causeQueue;

        /** Identifies the content of the latest failed call. */
        long contentDigest;

        boolean isLookupPending;

        /** The task was still unresolved after the calls up to this index, so those need no further lookup. */
        long checkedCallIndex;

        /** The order of the key is no longer known, so committing this task must not end the suspension. */
        boolean requiresResume;

        /** Immutable, so that a position without any allocates no list. */
        List<PendingResume> pendingResumes = List.of();

        TaskPosition(TaskIdentity identity, KeyOrder order, long firstCallIndex, long firstCallMillis) {
            this.identity = identity;
            this.order = order;
            this.firstCallIndex = firstCallIndex;
            this.firstCallMillis = firstCallMillis;
            this.causeQueue = identity.queue();
        }

        /** Returns whether every call has failed, so that the position suspends the later ones. */
        boolean isFailed() {
            return calls.isEmpty() && !isRemoved;
        }

        boolean hasPendingResume() {
            return !pendingResumes.isEmpty();
        }

        /** Returns whether the position has outlasted the call that fixed it. */
        boolean hasEndedFirstCall() {
            return calls.isEmpty() || calls.element().callIndex != firstCallIndex;
        }

        List<PendingEnqueue> listCalls() {
            return List.copyOf(calls);
        }

        /** Makes {@code call} wait again, because its request has failed. */
        void returnCall(PendingEnqueue call, boolean mayTryBeApplied) {
            call.state = PendingEnqueue.State.WAITING;
            isSent = false;
            mayBeApplied |= mayTryBeApplied;
            order.pipelineEnd = null;
        }

        String describeSuspension() {
            return "orderingKey '" + identity.orderingKey() + "' is suspended because the enqueue of taskKey '"
                    + identity.taskKey() + "' to queue '" + identity.queue() + "' failed; "
                    + (requiresResume ? "" : "enqueue that task again or ") + "call resumeOrderingKey";
        }

        String getQueue() {
            return identity.queue();
        }
    }

    /** One call that enqueues a task. */
    static final class PendingEnqueue {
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

        /** Returns whether the success of {@code other}, a call for the same task, proves what this call's would. */
        boolean isConfirmedBy(PendingEnqueue other) {
            return hasSamePayload(other) && (!task.hasAfter() || task.getAfter().equals(other.task.getAfter()));
        }

        /** A duplicate commits nothing, so the other tasks stay atomic without it. */
        void leaveAtomicBatch() {
            if (atomicBatch != null) atomicBatch.remove(this);
        }
    }
}
