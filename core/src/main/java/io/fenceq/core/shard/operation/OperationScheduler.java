package io.fenceq.core.shard.operation;

import static io.fenceq.core.common.Context.SECOND;

import io.fenceq.core.common.Timers;
import io.fenceq.core.shard.partition.Partitions;
import io.fenceq.core.shard.storage.ShardStorage;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;

/** Runs the operations of one shard, resumes those whose reads have ended, and times out those that wait too long. */
public final class OperationScheduler {
    /** How long a request may wait for store reads before it is refused. */
    private static final long MAX_READ_WAIT_NANOS = 3 * SECOND;

    final ShardStorage storage;
    public final Partitions partitions;
    final OperationMemory memory;

    // The operations that wait, oldest first.
    private final Set<Operation> waitingOperations = new LinkedHashSet<>();
    private final ArrayDeque<TimedOperation> orderedOperations = new ArrayDeque<>();
    private final Timers.Timer readWaitTimer;

    public OperationScheduler(ShardStorage storage, Partitions partitions, OperationMemory memory) {
        this.storage = storage;
        this.partitions = partitions;
        this.memory = memory;
        readWaitTimer = storage.context.timers.create(this::expireWaitingRequests);
    }

    /** Runs {@code operation} without a timeout. */
    public void execute(Operation operation) {
        if (!runOperation(operation)) waitingOperations.add(operation);
    }

    public void startWithTimeout(TimedOperation operation) {
        execute(operation);
        scheduleTimeout(operation);
    }

    /** Operations that are started here are decided in arrival order, so they wait for each other's reads. */
    public void startInOrder(TimedOperation operation) {
        operation.isOrdered = true;
        orderedOperations.add(operation);
        runOrderedOperations();
        scheduleTimeout(operation);
    }

    /** Aborts the operations that wait. */
    public void close() {
        readWaitTimer.cancel();
        waitingOperations.addAll(orderedOperations);
        for (Operation operation : waitingOperations) {
            operation.end();
            operation.onAborted();
        }
        waitingOperations.clear();
        orderedOperations.clear();
    }

    void resume(Operation operation) {
        if (operation instanceof TimedOperation timed && timed.isOrdered) runOrderedOperations();
        else if (runOperation(operation)) waitingOperations.remove(operation);
    }

    private boolean runOperation(Operation operation) {
        if (operation instanceof TimedOperation request && request.isPastDeadline()) {
            operation.end();
            operation.onAborted();
            return true;
        }
        operation.run();
        if (operation.isWaiting()) return false;
        operation.end();
        storage.tenure.sealBatchIfFull();
        return true;
    }

    private void runOrderedOperations() {
        while (!orderedOperations.isEmpty() && !orderedOperations.element().isWaiting()) {
            if (runOperation(orderedOperations.element())) orderedOperations.remove();
        }
    }

    private void expireWaitingRequests() {
        for (Iterator<Operation> operations = waitingOperations.iterator(); operations.hasNext(); ) {
            if (!(operations.next() instanceof TimedOperation request)) continue;
            if (!expireIfDue(request)) break;
            operations.remove();
        }
        while (!orderedOperations.isEmpty() && expireIfDue(orderedOperations.element())) orderedOperations.remove();
        runOrderedOperations();
    }

    private boolean expireIfDue(TimedOperation operation) {
        long deadlineNanos = operation.startNanos + MAX_READ_WAIT_NANOS;
        if (storage.context.getNanos() < deadlineNanos) {
            readWaitTimer.scheduleBy(deadlineNanos);
            return false;
        }
        operation.end();
        operation.onTimedOut();
        return true;
    }

    private void scheduleTimeout(TimedOperation operation) {
        if (!operation.isEnded()) readWaitTimer.scheduleBy(operation.startNanos + MAX_READ_WAIT_NANOS);
    }
}
