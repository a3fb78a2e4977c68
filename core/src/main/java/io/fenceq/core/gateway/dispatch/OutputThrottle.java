package io.fenceq.core.gateway.dispatch;

import static io.fenceq.core.common.Context.MILLISECOND;

import io.fenceq.core.common.MemoryBudget;
import io.fenceq.core.common.Timers;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Response;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Stops the sources of large output while the broker's clients have not read more than its budget. A pool that then
 * receives more than a small message through one pull is paused, so the pools of small tasks continue. At one and a half
 * times the budget, every pool is paused.
 */
public final class OutputThrottle {
    /** The budget is released on all client threads, so it is polled. */
    private static final long CHECK_INTERVAL_NANOS = 5 * MILLISECOND;

    private static final String DETAIL = "the broker's clients have too much unread output";

    final MemoryBudget budget;

    private final WorkerPools pools;
    private final Set<WorkerPool> pausedPools = new LinkedHashSet<>();
    private final Timers.Timer checkTimer;

    OutputThrottle(WorkerPools pools, MemoryBudget budget) {
        this.pools = pools;
        this.budget = budget;
        checkTimer = pools.context.timers.create(this::resumePools);
    }

    void recordHandOut(OutstandingPull pull, int taskBytes) {
        pull.receivedBytes += taskBytes;
        if (pull.receivedBytes > MemoryBudget.SMALL_MESSAGE_BYTES && budget.isExceeded()) pausePool(pull.session.pool);
    }

    /** Returns whether {@code pool} may send pulls. If not, it is marked as changed once it may. */
    boolean admitPulls(WorkerPool pool) {
        if (isFarExceeded()) pausePool(pool);
        return pausedPools.isEmpty() || !pausedPools.contains(pool);
    }

    /** Returns {@code response}, or a retryable error if it does not fit and the caller can obtain it by a retry. */
    public Response limitResponse(Response response) {
        return switch (response.getResultCase()) {
            case GET_TASK,
                    LIST_TASKS,
                    LIST_EVENTS,
                    GET_ORDERING_KEY,
                    GET_QUEUE,
                    LIST_QUEUES,
                    SEARCH_TASKS,
                    GET_CLUSTER -> replaceIfTooLarge(response, ErrorCode.OVERLOADED);
            case EXTEND_LEASE, CREATE_QUEUE -> replaceIfTooLarge(response, ErrorCode.OUTCOME_UNKNOWN);
            default -> response;
        };
    }

    Response replaceIfTooLarge(Response response, ErrorCode code) {
        boolean fits = !isFarExceeded() || response.getSerializedSize() <= MemoryBudget.SMALL_MESSAGE_BYTES;
        return fits ? response : Problems.createResponse(code, DETAIL);
    }

    private boolean isFarExceeded() {
        return budget.getUsedBytes() > budget.getLimitBytes() + budget.getLimitBytes() / 2;
    }

    private void pausePool(WorkerPool pool) {
        if (!pausedPools.add(pool)) return;
        for (Session session : pool.sessions) List.copyOf(session.pulls).forEach(OutstandingPull::recall);
        checkTimer.scheduleWithin(CHECK_INTERVAL_NANOS);
    }

    private void resumePools() {
        if (budget.isExceeded()) {
            checkTimer.scheduleWithin(CHECK_INTERVAL_NANOS);
            return;
        }
        pausedPools.forEach(pools::markChanged);
        pausedPools.clear();
    }
}
