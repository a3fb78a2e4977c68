package io.fenceq.core.shard.operation;

import static com.google.common.base.Preconditions.checkState;

import io.fenceq.core.common.Context;
import io.fenceq.core.common.Timers;
import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Limits the bytes that an owner's operations read from the store and hold until their commit: payloads outside hand-outs,
 * and the records of listings and of due tasks. Operations beyond the limit wait, in arrival order.
 *
 * <p>Each store group has an instance, and can always use an equal share of the limit. So a group that is down delays no other.
 */
public final class OperationMemory {
    private final Object2LongLinkedOpenHashMap<Operation> bytesByWaitingOperation =
            new Object2LongLinkedOpenHashMap<>();
    private final Timers.Timer grantTimer;
    private final long maxBytes;
    private final Context context;
    private final AtomicLong usedBytesOfAllGroups;
    private long usedBytes;

    public OperationMemory(Context context, AtomicLong usedBytesOfAllGroups) {
        this.usedBytesOfAllGroups = usedBytesOfAllGroups;
        maxBytes = context.options.maxPendingBytes();
        this.context = context;
        grantTimer = context.timers.create(this::grantWaitingOperations);
    }

    /** If this returns false, {@link Operation#onMemoryGranted} follows. */
    boolean tryAcquire(Operation operation, long byteCount) {
        if (!hasCapacity() || !bytesByWaitingOperation.isEmpty()) {
            bytesByWaitingOperation.put(operation, byteCount);
            return false;
        }
        addUsedBytes(byteCount);
        return true;
    }

    void cancelWait(Operation operation) {
        bytesByWaitingOperation.removeLong(operation);
    }

    void releaseBytes(long byteCount) {
        addUsedBytes(-byteCount);
        checkState(usedBytes >= 0, "usedBytes=%s", usedBytes);
        if (!bytesByWaitingOperation.isEmpty()) grantTimer.scheduleWithin(0);
    }

    private boolean hasCapacity() {
        return usedBytesOfAllGroups.get() <= maxBytes || usedBytes <= maxBytes / context.layout.groupCount();
    }

    private void addUsedBytes(long byteCount) {
        usedBytes += byteCount;
        usedBytesOfAllGroups.addAndGet(byteCount);
    }

    private void grantWaitingOperations() {
        while (hasCapacity() && !bytesByWaitingOperation.isEmpty()) {
            Operation operation = bytesByWaitingOperation.firstKey();
            long byteCount = bytesByWaitingOperation.removeFirstLong();
            addUsedBytes(byteCount);
            operation.onMemoryGranted(byteCount);
        }
    }
}
