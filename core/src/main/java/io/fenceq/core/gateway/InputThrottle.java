package io.fenceq.core.gateway;

import io.fenceq.core.gateway.routing.PauseDetector;
import io.fenceq.protocol.Enqueues;
import io.fenceq.protocol.Link;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;

/**
 * Uses flow control to hold a stream's refused tasks to a multiple of its accepted ones, while the gateway is short of CPU.
 * A client that retries after its own timeout does not wait for refusals, so {@link RefusalPacer} cannot slow it.
 *
 * <p>Received requests are still read at once. If they waited in a full window, their callers would time out before any
 * of them had started.
 */
final class InputThrottle {
    static final int THROTTLED_WINDOW_BYTES = 64 << 10;

    private static final int MAX_EXCESS_TASKS = 50;
    private static final int CHECKS_BEFORE_FULL_WINDOW = 5;

    private final Link<?> link;
    private final PauseDetector pauses;
    private final RefusalBudget budget = new RefusalBudget();
    private final RetryDetector retryDetector = new RetryDetector();
    private int remainingThrottledChecks;
    private int windowBytes = Integer.MAX_VALUE;
    private boolean isDisabled;
    private boolean hasClientClock;

    /** Whether the stream has repeated a recent task, or has been throttled. Until then, its duplicates are a replay. */
    private boolean hasRetried;

    /** Of the tasks without a timeout since the last check: the refused and retried ones, less the others. */
    private int excessCount;

    InputThrottle(Link<?> link, PauseDetector pauses) {
        this.link = link;
        this.pauses = pauses;
    }

    /** For the stream of a worker, whose completions and credits must not wait behind enqueues. */
    void disableThrottling() {
        isDisabled = true;
        remainingThrottledChecks = 0;
        updateWindow();
    }

    /** The SDKs send their clock, and have a retry budget. Their duplicates are a replay, which needs the full window. */
    void recordClientClock() {
        hasClientClock = true;
    }

    void recordResponse(Request request, Response response) {
        int refusedCount = Enqueues.countRefusedTasks(request, response);
        int duplicateCount = countDuplicates(response);
        int newCount = response.hasProblem() ? 0 : Enqueues.countTasks(request) - refusedCount - duplicateCount;
        if (detectsRetries() && !request.hasTimeoutMillis() && newCount + duplicateCount > 0)
            hasRetried = retryDetector.recordConfirmation(request);
        recordTasks(newCount, duplicateCount, refusedCount, request.hasTimeoutMillis());
    }

    /** Returns whether {@link #recordResponse} must see the {@linkplain Enqueues#isSampled sampled} enqueues. */
    boolean detectsRetries() {
        return !hasClientClock && !hasRetried;
    }

    void recordTasks(int newCount, int duplicateCount, int refusedCount, boolean hasTimeout) {
        budget.recordSuccesses(newCount + duplicateCount);
        budget.recordRefusals(refusedCount);
        if (!hasTimeout)
            excessCount += refusedCount - newCount + (hasRetried && !hasClientClock ? duplicateCount : -duplicateCount);
        updateWindow();
    }

    /** Call it every 100 ms. It ends a pause. */
    void runCheck() {
        remainingThrottledChecks = Math.max(0, remainingThrottledChecks - 1);
        excessCount = 0;
        budget.refillPermits();
        retryDetector.runCheck();
        updateWindow();
    }

    private void updateWindow() {
        boolean isEnabled = !isDisabled && pauses.isLagging();
        boolean isPaused = isEnabled && !budget.hasPermits();
        if (isPaused || (isEnabled && excessCount > MAX_EXCESS_TASKS)) {
            remainingThrottledChecks = CHECKS_BEFORE_FULL_WINDOW;
            hasRetried = true;
        }
        int newWindowBytes = isPaused ? 0 : remainingThrottledChecks > 0 ? THROTTLED_WINDOW_BYTES : Integer.MAX_VALUE;
        if (newWindowBytes == windowBytes) return;
        windowBytes = newWindowBytes;
        link.limitInputWindow(windowBytes);
    }

    private static int countDuplicates(Response response) {
        if (!response.hasEnqueueTasks()) return response.getEnqueueTask().getDuplicate() ? 1 : 0;
        return (int) response.getEnqueueTasks().getResultsList().stream()
                .filter(result -> result.getTask().getDuplicate())
                .count();
    }
}
