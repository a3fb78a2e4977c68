package io.fenceq.core.shard.operation;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.fenceq.core.environment.Preloadable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The ordered operations that wait. Each follows the latest earlier one of each of its order keys. */
final class OperationOrder implements Preloadable {
    private final Map<Object, TimedOperation> lastOperationsByKey = new HashMap<>();
    /** A queue instead of recursion, because one ordering key can have thousands of waiting operations. */
    private final ArrayDeque<TimedOperation> unblockedOperations = new ArrayDeque<>();

    private boolean hasFoundKey;

    @Override
    public int preloadMemory() {
        return lastOperationsByKey.size();
    }

    boolean hasPredecessor(TimedOperation operation) {
        if (lastOperationsByKey.isEmpty()) return false;
        hasFoundKey = false;
        operation.forEachOrderKey(key -> hasFoundKey |= lastOperationsByKey.containsKey(key));
        return hasFoundKey;
    }

    void addOperation(TimedOperation operation) {
        operation.successors = new ArrayList<>();
        operation.forEachOrderKey(key -> {
            TimedOperation predecessor = lastOperationsByKey.put(key, operation);
            if (predecessor == null || predecessor.equals(operation)) return;
            requireNonNull(predecessor.successors).add(operation);
            operation.predecessorCount++;
        });
    }

    /** Call when {@code operation} has ended. It does nothing unless the operation was added. */
    void removeOperation(TimedOperation operation) {
        List<TimedOperation> successors = operation.successors;
        if (successors == null) return;
        checkState(
                operation.predecessorCount == 0,
                "an operation ended with predecessorCount=%s",
                operation.predecessorCount);
        operation.successors = null;
        operation.forEachOrderKey(key -> lastOperationsByKey.remove(key, operation));
        for (TimedOperation successor : successors) {
            if (--successor.predecessorCount == 0) unblockedOperations.add(successor);
        }
    }

    /** Returns the next operation whose last predecessor has ended, or null. */
    @Nullable
    TimedOperation pollUnblocked() {
        return unblockedOperations.poll();
    }

    void clear() {
        lastOperationsByKey.clear();
        unblockedOperations.clear();
    }
}
