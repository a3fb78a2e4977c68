package io.fenceq.core.gateway;

import static io.fenceq.core.common.Context.MILLISECOND;

import io.fenceq.protocol.Enqueues;
import io.fenceq.protocol.Link;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;

/**
 * Uses flow control to hold a stream's refused tasks to a multiple of its accepted ones, while the gateway is short of CPU.
 * A client that retries after its own timeout does not wait for refusals, so {@link RefusalPacer} cannot slow it.
 *
 * <p>Received requests are still read at once. If they waited in a full window, their callers would time out before any
 * of them had started. If many streams retry, the {@link InputScheduler} also suspends them.
 * It also applies the limit of {@link StallBackpressure}.
 */
final class InputThrottle {
    static final int THROTTLED_WINDOW_BYTES = 64 << 10;

    private static final int MAX_EXCESS_TASKS = 50;
    private static final int CHECKS_BEFORE_FULL_WINDOW = 5;

    /** A stream is retrying if it has this many more wasted tasks than successes, halved for each 100 ms of their age. */
    private static final int MIN_RETRYING_SCORE = 3;

    private static final long SCORE_HALF_LIFE_NANOS = 100 * MILLISECOND;

    /** What a client has buffered during a suspension arrives first. Its callers have probably timed out and retried. */
    private static final long DISCARDING_NANOS = 50 * MILLISECOND;

    private static final long MAX_BUFFER_ARRIVAL_NANOS = 1_000 * MILLISECOND;

    /** A stream has recovered this long after its last refusal. */
    private static final long RECOVERY_NANOS = 500 * MILLISECOND;

    /** 5 s. The time of a suspension does not count, because the retries then wait in the client. */
    private static final int CHECKS_AFTER_RETRY = 50;

    /** A refusal without parsing costs this much less than one by an owner. */
    private static final int UNREAD_REFUSALS_PER_WASTED_TASK = 10;

    private enum State {
        OPEN,
        SUSPENDED,
        /** No enqueue has arrived since the suspension ended. */
        RESUMED,
        DISCARDING,
        /** Its enqueues are admitted only while the gateway answers them promptly. */
        RECOVERING
    }

    private final Link<?> link;
    private final InputScheduler scheduler;
    private final RefusalBudget budget = new RefusalBudget();
    private final RetryDetector retryDetector = new RetryDetector();
    private int remainingThrottledChecks;
    private int windowBytes = Integer.MAX_VALUE;
    private boolean isDisabled;
    private boolean hasClientClock;
    private boolean isRoutingClient;
    private boolean hasTimedOutInHold;

    // The latest period with a limited window, including the arrival of what the client has buffered meanwhile.
    private long holdStartNanos;
    private long holdEndNanos = Long.MIN_VALUE;

    /** Whether the stream has repeated a recent task, or has been throttled. Otherwise its duplicates are a replay. */
    private boolean hasRetried;

    /** Until {@link #hasRetried} ends. Throttling does not renew it, because a replay would then keep itself throttled. */
    private int remainingRetryChecks;

    /** Of the tasks without a timeout since the last check: the refused and retried ones, less the others. */
    private int excessCount;

    private State state = State.OPEN;
    private long stateEndNanos;
    private int unreadRefusalCount;
    private int retryingScore;
    private long scorePeriod;
    private long countedPeriod = Long.MIN_VALUE;

    InputThrottle(Link<?> link, InputScheduler scheduler) {
        this.link = link;
        this.scheduler = scheduler;
    }

    /** For the stream of a worker, whose completions and credits must not wait behind enqueues, or one that is closed. */
    void disableThrottling() {
        if (isDisabled) return;
        isDisabled = true;
        scheduler.resumeStream(this);
        state = State.OPEN;
        remainingThrottledChecks = 0;
        updateWindow();
    }

    /** The SDKs send their clock, and have a retry budget. Their duplicates are a replay, which needs the full window. */
    void recordClientClock() {
        hasClientClock = true;
    }

    /**
     * An SDK that routes its enqueues also limits them by its own windows, and sends the oldest first. Flow control would hide the
     * refusals by which those windows shrink, and delay the calls in them beyond their deadlines.
     */
    void recordRoutingClient() {
        isRoutingClient = true;
    }

    void recordResponse(Request request, Response response) {
        int refusedCount = Enqueues.countRefusedTasks(request, response);
        int duplicateCount = countDuplicates(response);
        int newCount = response.hasProblem() ? 0 : Enqueues.countTasks(request) - refusedCount - duplicateCount;
        boolean isConfirmed = newCount + duplicateCount > 0;
        if (detectsRetries()
                && !request.hasTimeoutMillis()
                && isConfirmed
                && retryDetector.recordConfirmation(request)) {
            hasRetried = true;
            remainingRetryChecks = CHECKS_AFTER_RETRY;
        }
        recordTasks(newCount, duplicateCount, refusedCount, request.hasTimeoutMillis());
    }

    /** Returns whether {@link #recordResponse} must see the {@linkplain Enqueues#isSampled sampled} enqueues. */
    boolean detectsRetries() {
        return !hasClientClock;
    }

    void recordTasks(int newCount, int duplicateCount, int refusedCount, boolean hasTimeout) {
        budget.recordSuccesses(newCount + duplicateCount);
        budget.recordRefusals(refusedCount);
        if (refusedCount > 0) remainingRetryChecks = CHECKS_AFTER_RETRY;
        if (!hasTimeout)
            excessCount += refusedCount - newCount + (hasRetried && !hasClientClock ? duplicateCount : -duplicateCount);
        int retriedCount = hasRetried && !hasClientClock ? duplicateCount : 0;
        recordWaste(newCount + duplicateCount - retriedCount, refusedCount + retriedCount, retriedCount);
        updateWindow();
    }

    private void recordWaste(int successCount, int wastedCount, int retriedCount) {
        boolean isSuspendable = !hasClientClock && !isDisabled;
        scheduler.recordTasks(successCount, isSuspendable ? wastedCount : 0, isSuspendable ? retriedCount : 0);
        if (!isSuspendable || (retryingScore == 0 && wastedCount == 0)) return;
        long period = scheduler.getNanos() / SCORE_HALF_LIFE_NANOS;
        retryingScore >>= (int) Math.min(period - scorePeriod, Integer.SIZE - 1);
        scorePeriod = period;
        retryingScore = Math.max(0, retryingScore + wastedCount - successCount);
        if (retryingScore < MIN_RETRYING_SCORE || wastedCount == 0 || isSuspended()) return;
        if (countedPeriod != period) scheduler.countRetryingStream();
        countedPeriod = period;
        if (!scheduler.trySuspend(this)) return;
        state = State.SUSPENDED;
        hasRetried = true;
        link.setInputSuspended(true);
    }

    boolean isSuspended() {
        return state == State.SUSPENDED;
    }

    void resumeInput() {
        setState(State.RESUMED, MAX_BUFFER_ARRIVAL_NANOS);
        retryingScore = 0;
        link.setInputSuspended(false);
        updateWindow();
    }

    /** Returns false if an enqueue that arrives now must be refused unread. The caller does not record that refusal. */
    boolean admitEnqueue() {
        updateWindow();
        if (state == State.OPEN || isSuspended()) return state == State.OPEN;
        if (scheduler.getNanos() < stateEndNanos) {
            if (state == State.RESUMED) setState(State.DISCARDING, DISCARDING_NANOS);
        } else if (state == State.DISCARDING) {
            setState(State.RECOVERING, RECOVERY_NANOS);
        } else {
            state = State.OPEN;
        }
        if (state != State.RECOVERING) return state == State.OPEN;
        if (scheduler.hasCapacity()) return true;
        setState(State.RECOVERING, RECOVERY_NANOS);
        budget.recordRefusals(1);
        if (++unreadRefusalCount % UNREAD_REFUSALS_PER_WASTED_TASK == 0) recordWaste(0, 1, 0);
        updateWindow();
        return false;
    }

    private void setState(State newState, long durationNanos) {
        state = newState;
        stateEndNanos = scheduler.getNanos() + durationNanos;
    }

    /** Call it every 100 ms. It ends a pause. */
    void runCheck() {
        remainingThrottledChecks = Math.max(0, remainingThrottledChecks - 1);
        if (!isSuspended()) {
            if (remainingRetryChecks > 0) remainingRetryChecks--;
            else hasRetried = false;
        }
        excessCount = 0;
        budget.refillPermits();
        retryDetector.runCheck();
        updateWindow();
    }

    private void updateWindow() {
        boolean isEnabled = !isDisabled && !isRoutingClient && (state == State.RECOVERING || scheduler.isLagging());
        boolean isPaused = isEnabled && !budget.hasPermits();
        if (isPaused || (isEnabled && excessCount > MAX_EXCESS_TASKS)) {
            remainingThrottledChecks = CHECKS_BEFORE_FULL_WINDOW;
            hasRetried = true;
        }
        int newWindowBytes = isPaused || isSuspended()
                ? 0
                : remainingThrottledChecks > 0 ? THROTTLED_WINDOW_BYTES : Integer.MAX_VALUE;
        // The buffer of a client that retries after its own timeout would fill with tries that nobody awaits.
        boolean hasBackpressure =
                !isDisabled && !isRoutingClient && (hasClientClock || !(hasRetried || hasTimedOutInHold));
        int stallWindowBytes = hasBackpressure ? scheduler.stallBackpressure.updateWindowBytes() : Integer.MAX_VALUE;
        newWindowBytes = Math.min(newWindowBytes, stallWindowBytes);
        if ((hasClientClock ? newWindowBytes : stallWindowBytes) < Integer.MAX_VALUE) extendHold();
        if (newWindowBytes == windowBytes) return;
        windowBytes = newWindowBytes;
        link.limitInputWindow(windowBytes);
    }

    private void extendHold() {
        long nowNanos = scheduler.getNanos();
        if (nowNanos >= holdEndNanos) holdStartNanos = nowNanos;
        holdEndNanos = nowNanos + MAX_BUFFER_ARRIVAL_NANOS;
    }

    /**
     * Returns an upper bound of the time for which a limited window has delayed a request that arrives now. {@code frameDelayMillis}
     * alone is none to act on: it stays too high after the client's clock has stood still.
     */
    long getHeldMillis(long frameDelayMillis) {
        long nowNanos = scheduler.getNanos();
        if (nowNanos >= holdEndNanos) return 0;
        long holdMillis = (nowNanos - holdStartNanos) / MILLISECOND;
        return hasClientClock ? Math.min(holdMillis, frameDelayMillis) : holdMillis;
    }

    /** Without the client's clock, new requests count as held too, so the backpressure must end. */
    void recordTimeoutInHold() {
        hasTimedOutInHold = true;
    }

    private static int countDuplicates(Response response) {
        if (!response.hasEnqueueTasks()) return response.getEnqueueTask().getDuplicate() ? 1 : 0;
        return (int) response.getEnqueueTasks().getResultsList().stream()
                .filter(result -> result.getTask().getDuplicate())
                .count();
    }
}
