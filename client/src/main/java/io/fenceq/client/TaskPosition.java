package io.fenceq.client;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** A task's position in the order of its key, shared by all calls for that task. See {@link KeySequencer}. */
final class TaskPosition {
    final PendingEnqueue.TaskId taskId;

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

    TaskPosition(PendingEnqueue.TaskId taskId, long firstCallIndex, long firstCallMillis) {
        this.taskId = taskId;
        this.firstCallIndex = firstCallIndex;
        this.firstCallMillis = firstCallMillis;
        this.causeQueue = taskId.queue();
    }

    /** Returns whether every call has failed, so that the position suspends the later ones. */
    boolean isMarker() {
        return calls.isEmpty() && !isRemoved;
    }

    /** Returns whether the position has outlasted the call that fixed it. */
    boolean hasEndedFirstCall() {
        return calls.isEmpty() || calls.element().callIndex != firstCallIndex;
    }

    String getQueue() {
        return taskId.queue();
    }
}
