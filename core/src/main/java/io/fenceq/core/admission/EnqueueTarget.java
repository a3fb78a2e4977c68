package io.fenceq.core.admission;

import io.fenceq.core.call.ShardCall;

/** The shard of an enqueue. */
public interface EnqueueTarget {
    /** Calls {@code responder} once. */
    void startEnqueue(ShardCall call);
}
