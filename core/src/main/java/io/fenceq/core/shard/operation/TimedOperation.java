package io.fenceq.core.shard.operation;

/** An operation that ends without effect if it waits too long for the store. */
public abstract class TimedOperation extends Operation {
    public final long startNanos;

    /** Set by {@link OperationScheduler#startInOrder}. */
    boolean isOrdered;

    protected TimedOperation(OperationScheduler scheduler) {
        super(scheduler);
        startNanos = scheduler.storage.context.getNanos();
    }

    protected abstract void onTimedOut();

    /** Returns whether the operation must be aborted instead of being run. */
    protected abstract boolean isPastDeadline();
}
