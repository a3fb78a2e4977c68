package io.fenceq.core.gateway;

import static io.fenceq.core.common.Context.MILLISECOND;
import static io.fenceq.core.common.Context.SECOND;

import io.fenceq.core.common.Context;
import java.util.function.LongSupplier;

/**
 * Makes the backlog of a short stall wait in the producers' flow control, where it keeps its order. Refusals would hit the busiest
 * queues, whose retries then succeed only once all other queues have caught up. See journal/stall-backpressure.md.
 */
final class StallBackpressure {
    /** A stall is a period in which enqueues are pending and none succeeds. */
    private static final long MIN_STALL_NANOS = 250 * MILLISECOND;

    /** After a longer stall, the buffered requests would arrive too late for their callers. */
    private static final long MAX_STALL_NANOS = 3 * SECOND;

    /** Suffices for a load of five sixths of the capacity. What remains then is an overload, and is refused by queue. */
    private static final int CATCH_UP_FACTOR = 5;

    /** An owner refuses the busiest queues from half of the limit on pending enqueues. */
    private static final int PENDING_LIMIT_DIVISOR = 4;

    /** What a stream may send at once must fit between those two limits. */
    private static final int CATCH_UP_WINDOW_BYTES = 256 << 10;

    private final Context context;
    private final LongSupplier pendingTaskCount;
    private final int maxPendingCount;
    private long progressNanos;
    private long endNanos = Long.MIN_VALUE;

    StallBackpressure(Context context, LongSupplier pendingTaskCount) {
        this.context = context;
        this.pendingTaskCount = pendingTaskCount;
        maxPendingCount = context.options.maxPendingEnqueues() / PENDING_LIMIT_DIVISOR;
    }

    void recordSuccess() {
        progressNanos = context.getNanos();
    }

    /** Returns the limit on a producer's flow-control window. Call it before each enqueue, and periodically. */
    int updateWindowBytes() {
        long nowNanos = context.getNanos();
        long pendingCount = pendingTaskCount.getAsLong();
        if (pendingCount == 0) progressNanos = nowNanos;
        long stallNanos = nowNanos - progressNanos;
        if (stallNanos > MAX_STALL_NANOS) endNanos = Long.MIN_VALUE;
        else if (stallNanos >= MIN_STALL_NANOS && pendingCount >= maxPendingCount)
            endNanos = Math.max(endNanos, nowNanos + CATCH_UP_FACTOR * stallNanos);
        if (nowNanos >= endNanos) return Integer.MAX_VALUE;
        return pendingCount >= maxPendingCount ? 0 : CATCH_UP_WINDOW_BYTES;
    }
}
