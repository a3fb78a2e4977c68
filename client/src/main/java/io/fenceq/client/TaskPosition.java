package io.fenceq.client;

import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A task's position in the order of its key, shared by all calls for that task. See {@link PositionTable}. */
final class TaskPosition {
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

    final long firstCallMillis;

    /** The history ID that a stream had at {@link #firstCallMillis}, if the task has been sent on such a stream. */
    @Nullable
    Long historyId;

    boolean isSent;
    boolean isRemoved;
    boolean mayBeApplied;

    /** Its result must be known before any later task is sent. */
    boolean mustBeSentAlone;

    /** The task was committed after an earlier call had failed, so this is probably that call's repeat. */
    boolean isResolved;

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
