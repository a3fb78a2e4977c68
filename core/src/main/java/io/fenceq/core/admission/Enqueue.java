package io.fenceq.core.admission;

import io.fenceq.core.call.ShardCall;

/** One task or atomic batch from its arrival at the owner. Once it has started, it holds a part of the window until its answer. */
final class Enqueue implements ShardCall.Listener {
    /** About 64 KiB. A few such tasks at once delay every other commit. */
    private static final int LARGE_TASK_COST = 32;

    final ShardCall call;
    final EnqueueTarget target;
    final int cost;
    final long arrivalNanos;

    private final WorkScheduler scheduler;
    private long startNanos;
    private boolean isBulk;

    Enqueue(WorkScheduler scheduler, ShardCall call, EnqueueTarget target, long arrivalNanos) {
        this.scheduler = scheduler;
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

    void start(long nowNanos, boolean isBulkWork) {
        startNanos = nowNanos;
        isBulk = isBulkWork;
        call.addListener(this);
        target.startEnqueue(call);
    }

    @Override
    public void onAnswered(ShardCall answeredCall, boolean isSuccessful) {
        scheduler.finishWork(cost, isBulk, startNanos, isSuccessful);
    }
}
