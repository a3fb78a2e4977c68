package io.fenceq.core.shard.operation;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An operation that ends without effect if it waits too long for the store. */
public abstract class TimedOperation extends Operation {
    public final long startNanos;

    // Maintained by OperationOrder. The list is null unless this operation is in it.
    @Nullable
    List<TimedOperation> successors;

    int predecessorCount;

    protected TimedOperation(OperationScheduler scheduler) {
        super(scheduler);
        startNanos = scheduler.storage.context.getNanos();
    }

    /** Visits the same keys at each call. See {@link OperationScheduler#startInOrder}. */
    protected void forEachOrderKey(Consumer<Object> action) {}

    protected abstract void onTimedOut();

    /** Returns whether the operation must be aborted instead of being run. */
    protected abstract boolean isPastDeadline();
}
