package io.fenceq.core.admission;

import io.fenceq.core.proto.ShardRequest;
import io.fenceq.core.proto.ShardResponse;
import java.util.function.Consumer;

/** One task or atomic batch from its arrival at the owner. Once it has started, it is its shard's responder. */
final class Enqueue implements Consumer<ShardResponse.Builder> {
    /** About 64 KiB. A few such tasks at once delay every other commit. */
    private static final int LARGE_TASK_COST = 32;

    final ShardRequest request;
    final Consumer<ShardResponse.Builder> responder;
    final EnqueueTarget target;
    final int cost;
    final long arrivalNanos;

    private final WorkScheduler scheduler;
    private long startNanos;
    private boolean isBulk;

    Enqueue(
            WorkScheduler scheduler,
            ShardRequest request,
            Consumer<ShardResponse.Builder> responder,
            EnqueueTarget target,
            long arrivalNanos) {
        this.scheduler = scheduler;
        this.request = request;
        this.responder = responder;
        this.target = target;
        this.arrivalNanos = arrivalNanos;
        cost = Costs.computeCost(
                request.getQueueIdsCount(), request.getRequest().getSerializedSize());
    }

    boolean hasLargeTasks() {
        return cost > LARGE_TASK_COST * request.getQueueIdsCount();
    }

    boolean isPartOfBatch() {
        return request.getRequest().hasEnqueueTasks();
    }

    void start(long nowNanos, boolean isBulkWork) {
        startNanos = nowNanos;
        isBulk = isBulkWork;
        target.startEnqueue(request, this);
    }

    @Override
    public void accept(ShardResponse.Builder response) {
        // A rejection or an error may not have reached the store.
        scheduler.finishWork(
                cost,
                isBulk,
                startNanos,
                response.hasResponse() && !response.getResponse().hasProblem());
        responder.accept(response);
    }
}
