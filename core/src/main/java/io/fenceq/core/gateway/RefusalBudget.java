package io.fenceq.core.gateway;

import io.fenceq.protocol.Enqueues;
import io.fenceq.protocol.v1.EnqueueResult;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;

/** A token bucket for refusals, which successes and time fill. */
final class RefusalBudget {
    /** The SDKs stay below this. */
    private static final int PERMITS_PER_SUCCESS = 2;

    private static final int PERMITS_PER_CHECK = 100;
    private static final int MAX_PERMITS = 2_000;

    /** Negative while refusals exceed the budget, until the next check. */
    private int permitCount = MAX_PERMITS;

    /** A batch succeeds if one of its tasks does. */
    static boolean isSuccess(Response response) {
        return response.hasEnqueueTasks()
                ? response.getEnqueueTasks().getResultsList().stream().anyMatch(EnqueueResult::hasTask)
                : !response.hasProblem();
    }

    /** A caller that has named a timeout is answered at once, so that it learns that nothing was applied. */
    static boolean isDelayable(Request request, Response response) {
        return !isSuccess(response) && Enqueues.countRefusedTasks(request, response) > 0 && !request.hasTimeoutMillis();
    }

    boolean hasPermits() {
        return permitCount > 0;
    }

    boolean isFull() {
        return permitCount == MAX_PERMITS;
    }

    void recordSuccesses(int count) {
        permitCount = Math.min(MAX_PERMITS, permitCount + PERMITS_PER_SUCCESS * count);
    }

    void recordRefusals(int count) {
        permitCount -= count;
    }

    boolean tryAcquirePermit() {
        if (!hasPermits()) return false;
        permitCount--;
        return true;
    }

    /** Call it every 100 ms. */
    void refillPermits() {
        permitCount = Math.min(MAX_PERMITS, Math.max(0, permitCount) + PERMITS_PER_CHECK);
    }
}
