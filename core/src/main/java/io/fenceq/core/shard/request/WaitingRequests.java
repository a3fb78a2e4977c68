package io.fenceq.core.shard.request;

import static com.google.common.base.Preconditions.checkState;

import io.fenceq.core.call.ShardCall;
import io.fenceq.core.common.Context;
import io.fenceq.core.metrics.CoreMetrics;
import io.fenceq.core.proto.ShardResponse;
import io.fenceq.core.shard.Shard;
import io.fenceq.core.shard.storage.Waiters;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.ErrorCode;

/** Suspends a query until a change. The gateway has extended the query's deadline by the time for which it may wait. */
final class WaitingRequests {
    /** The gateway's estimate of the owner's clock is rounded down. */
    private static final long CLOCK_MARGIN_MILLIS = 2;

    private WaitingRequests() {}

    /**
     * Returns false if the wait of {@code call} is over. Otherwise the call is refused, or starts again as a new operation when
     * {@code key} is woken or its wait ends. It is answered earlier if its caller or its gateway disconnects.
     */
    static boolean trySuspend(Shard shard, ShardCall call, Object key) {
        checkState(call.deadlineMillis != Long.MAX_VALUE, "a request that waits has no deadline");
        long endNanos = (call.deadlineMillis - Context.CALL_TIMEOUT_MILLIS + CLOCK_MARGIN_MILLIS) * Context.MILLISECOND;
        if (shard.context.getNanos() >= endNanos) return false;
        Waiters waiters = shard.storage.waiters;
        Runnable restart = () -> {
            call.responder.setAbandonAction(call, null);
            if (shard.isOpen()) RequestOperations.startRequest(shard, call);
            else call.reject(ShardResponse.Rejection.NOT_OWNER);
        };
        Waiters.Waiter waiter = waiters.tryAdd(key, endNanos, restart);
        if (waiter != null) {
            call.responder.setAbandonAction(call, () -> {
                call.responder.setAbandonAction(call, null);
                if (waiter.cancel())
                    call.answer(ShardResponse.newBuilder()
                            .setResponse(
                                    Problems.createResponse(ErrorCode.UNAVAILABLE, "the caller has disconnected")));
            });
        } else {
            shard.context.metrics.increment(CoreMetrics.Counter.OVERLOADED_REQUESTS);
            call.answer(ShardResponse.newBuilder()
                    .setResponse(Problems.createResponse(
                            ErrorCode.OVERLOADED,
                            "the owner of shard " + shard.getId() + " has its limit of " + waiters.getMaxCount()
                                    + " waiting requests")));
        }
        return true;
    }
}
