package io.fenceq.core.shard.operation;

import static io.fenceq.core.common.Context.SECOND;

import io.fenceq.core.common.Timers;
import io.fenceq.core.environment.Preloadable;
import io.fenceq.core.shard.partition.Partitions;
import io.fenceq.core.shard.row.CombinedTasks;
import io.fenceq.core.shard.storage.ShardStorage;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Runs the operations of one shard, resumes those whose reads have ended, and times out those that wait too long. */
public final class OperationScheduler implements Preloadable {
    /** How long a request may wait for store reads before it is refused. */
    private static final long MAX_READ_WAIT_NANOS = 3 * SECOND;

    final ShardStorage storage;
    public final Partitions partitions;
    public final CombinedTasks combinedTasks;
    final OperationMemory memory;

    // The operations that wait, oldest first.
    private final Set<Operation> waitingOperations = new LinkedHashSet<>();
    private final OperationOrder order = new OperationOrder();
    private final Timers.Timer readWaitTimer;

    /** Exceeds 1 while an operation runs inside another. */
    private int runningCount;

    /** See {@link #runBetweenChanges}. */
    private @Nullable List<Runnable> deferredActions;

    public OperationScheduler(
            ShardStorage storage, Partitions partitions, CombinedTasks combinedTasks, OperationMemory memory) {
        this.storage = storage;
        this.partitions = partitions;
        this.combinedTasks = combinedTasks;
        this.memory = memory;
        readWaitTimer = storage.context.timers.create(this::expireWaitingRequests);
    }

    @Override
    public int preloadMemory() {
        return order.preloadMemory();
    }

    /** Runs {@code operation} without a timeout. */
    public void execute(Operation operation) {
        if (!runOperation(operation)) waitingOperations.add(operation);
    }

    public void startWithTimeout(TimedOperation operation) {
        execute(operation);
        scheduleTimeout(operation);
    }

    /** Operations that are started here and share an order key are decided in arrival order. Others overtake them. */
    public void startInOrder(TimedOperation operation) {
        if (!order.hasPredecessor(operation) && !operation.isWaiting() && runOperation(operation)) return;
        order.addOperation(operation);
        waitingOperations.add(operation);
        scheduleTimeout(operation);
    }

    /** Aborts the operations that wait. */
    public void close() {
        readWaitTimer.cancel();
        for (Operation operation : waitingOperations) {
            operation.end();
            operation.onAborted();
        }
        waitingOperations.clear();
        order.clear();
    }

    /** Runs {@code action} of the running operation at once, or, if that runs inside another, when the outermost has returned. */
    void runBetweenChanges(Runnable action) {
        if (runningCount <= 1) {
            action.run();
            return;
        }
        if (deferredActions == null) deferredActions = new ArrayList<>();
        deferredActions.add(action);
    }

    void resume(Operation operation) {
        resumeUnlessBlocked(operation);
        resumeSuccessors();
    }

    private void resumeUnlessBlocked(Operation operation) {
        if (operation instanceof TimedOperation timed && timed.predecessorCount > 0) return;
        if (!runOperation(operation)) return;
        waitingOperations.remove(operation);
        if (operation instanceof TimedOperation timed) order.removeOperation(timed);
    }

    private void resumeSuccessors() {
        for (TimedOperation successor; (successor = order.pollUnblocked()) != null; ) {
            if (!successor.isWaiting() && !successor.isEnded()) resumeUnlessBlocked(successor);
        }
    }

    private boolean runOperation(Operation operation) {
        if (operation instanceof TimedOperation request && request.isPastDeadline()) {
            operation.end();
            operation.onAborted();
            return true;
        }
        runningCount++;
        operation.run();
        runningCount--;
        boolean isFinished = !operation.isWaiting();
        if (isFinished) {
            operation.end();
            storage.tenure.sealBatchIfFull();
        }
        if (deferredActions != null && runningCount == 0) {
            List<Runnable> actions = deferredActions;
            deferredActions = null;
            actions.forEach(Runnable::run);
        }
        return isFinished;
    }

    /** It expires the oldest first, so no request ends before its predecessors. */
    private void expireWaitingRequests() {
        List<TimedOperation> dueRequests = new ArrayList<>();
        for (Operation operation : waitingOperations) {
            if (!(operation instanceof TimedOperation request)) continue;
            if (storage.context.getNanos() < request.startNanos + MAX_READ_WAIT_NANOS) {
                scheduleTimeout(request);
                break;
            }
            dueRequests.add(request);
        }
        for (TimedOperation request : dueRequests) {
            if (!waitingOperations.remove(request)) continue;
            request.end();
            request.onTimedOut();
            order.removeOperation(request);
        }
        resumeSuccessors();
    }

    private void scheduleTimeout(TimedOperation operation) {
        if (!operation.isEnded()) readWaitTimer.scheduleBy(operation.startNanos + MAX_READ_WAIT_NANOS);
    }
}
