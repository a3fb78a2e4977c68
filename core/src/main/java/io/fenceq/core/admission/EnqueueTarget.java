package io.fenceq.core.admission;

import io.fenceq.core.call.ShardCall;

/** The shard of an enqueue. */
public interface EnqueueTarget {
    /** Calls {@code responder} once. */
    void startEnqueue(ShardCall call);

    /** Returns whether so many ready tasks precede those of {@code call} that a delay of its enqueue delays no hand-out. */
    boolean isBehindBacklog(ShardCall call);
}
