package io.fenceq.core.shard.request;

import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.core.ratelimit.PartitionLimiter;
import io.fenceq.core.ratelimit.PartitionLimiter.Permit;
import io.fenceq.core.shard.RequestOperation;
import io.fenceq.protocol.v1.ErrorCode;
import org.jspecify.annotations.Nullable;

/** Gets the permit with which an extension restores an expired lease under a limit on leased tasks. */
final class LeaseRestoration {
    final QueueDescriptor queue;

    private final RequestOperation operation;
    private final PartitionLimiter limiter;
    private boolean isWaiting;

    LeaseRestoration(RequestOperation operation, QueueDescriptor queue) {
        this.operation = operation;
        this.queue = queue;
        limiter = PartitionLimiter.createForRestoration(operation.shard.partitions.leaseLimits, queue, this::endWait);
    }

    /** Returns null if the operation is waiting or has been answered. */
    @Nullable
    Permit requirePermit() {
        if (limiter.isAvailable()) {
            Permit permit = limiter.tryAcquirePermit(/* demandCount= */ 1, /* maxWaitNanos= */ 0);
            if (permit == null) {
                isWaiting = true;
                operation.beginWait();
                return null;
            }
            if (permit.isValid()) return permit;
            permit.end(false);
        }
        operation.failNow(
                ErrorCode.UNAVAILABLE,
                "the lease has expired, and the maxLeased of queue=" + queue.getName()
                        + " or its shared limit allows no further one now");
        return null;
    }

    void close() {
        limiter.close();
    }

    private void endWait() {
        if (!isWaiting) return;
        isWaiting = false;
        operation.endWait();
    }
}
