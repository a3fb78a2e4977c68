package io.fenceq.core.admission;

import io.fenceq.core.call.ShardCall;
import io.fenceq.protocol.v1.EnqueueTaskRequest;

/** One task or atomic batch, from its arrival at the owner until it starts or is refused. */
final class Enqueue {
    /** About 64 KiB. A few such tasks at once delay every other commit. */
    private static final int LARGE_TASK_COST = 32;

    /** Exceeds the time for which an enqueue can wait for its admission. */
    private static final long MIN_DEFERRAL_MILLIS = 5_000;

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

    /** Returns whether the first task is delayed or scheduled for a time at least {@link #MIN_DEFERRAL_MILLIS} from now. */
    boolean isDeferred(long wallMillis) {
        EnqueueTaskRequest options = call.tasks.get(0).options;
        return options.getDelayMillis() >= MIN_DEFERRAL_MILLIS
                || Math.max(options.getRunAt(), options.getScheduleAt()) >= wallMillis + MIN_DEFERRAL_MILLIS;
    }

    boolean isPartOfBatch() {
        return call.isBatch;
    }
}
