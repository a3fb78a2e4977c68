package io.fenceq.core.admission;

import io.fenceq.core.call.ShardCall;

/** One task or atomic batch, from its arrival at the owner until it starts or is refused. */
final class Enqueue {
    /** About 64 KiB. A few such tasks at once delay every other commit. */
    private static final int LARGE_TASK_COST = 32;

    final ShardCall call;
    final EnqueueTarget target;
    final int cost;
    final long arrivalNanos;

    Enqueue(ShardCall call, EnqueueTarget target, long arrivalNanos) {
        this.call = call;
        this.target = target;
        this.arrivalNanos = arrivalNanos;
        cost = Costs.computeCost(call.tasks.size(), (int) call.heapBytes);
    }

    boolean hasLargeTasks() {
        return cost > LARGE_TASK_COST * call.tasks.size();
    }

    boolean isPartOfBatch() {
        return call.isBatch;
    }
}
