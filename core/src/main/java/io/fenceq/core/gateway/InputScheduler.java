package io.fenceq.core.gateway;

import static io.fenceq.core.common.Context.MILLISECOND;

import io.fenceq.core.common.Context;
import io.fenceq.core.common.Timers;
import io.fenceq.core.gateway.routing.PauseDetector;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Limits the wasted enqueues, which are refusals and retried duplicates, of all streams of a gateway together. In a retry storm
 * the retrying streams are suspended, so that their tries wait in the clients. They resume in turn, as fast as their tasks are
 * confirmed promptly. If all streams shared the capacity, no try would be answered within its caller's timeout.
 * See journal/retry-storms.md.
 */
final class InputScheduler {
    /** The budgets of fewer streams suffice, unless their callers time out, which shows as retried duplicates. */
    static final int MIN_RETRYING_STREAMS = 16;

    private static final long ROUND_NANOS = 20 * MILLISECOND;

    /** With this factor per round, a count stands for the last 100 ms. */
    private static final double DECAY_FACTOR = 0.8;

    private static final int FREE_WASTED_TASKS = 100;
    private static final double MAX_WASTED_TASKS_PER_SUCCESS = 0.5;
    private static final double MIN_RESUMPTIONS_PER_ROUND = 0.02;
    private static final double MIN_RESUMED_FRACTION_PER_ROUND = 1.0 / 4_000;
    private static final double GROWTH_FACTOR = 1.05;
    private static final double GROWTH_PER_ROUND = 0.04;

    /** A latency that stays above the target for this long without duplicates raises the target. It may be the store's. */
    private static final int ROUNDS_BEFORE_HIGHER_TARGET = 50;

    private static final double TARGET_GROWTH_FACTOR = 1.25;
    private static final int MIN_PENDING_LIMIT = 256;

    final StallBackpressure stallBackpressure;

    private final Context context;
    private final PauseDetector pauses;
    private final LongSupplier pendingTaskCount;
    private final Timers.Timer roundTimer;
    private final Set<InputThrottle> suspendedStreams = new LinkedHashSet<>();
    private double successCount;
    private double wastedCount;
    private double duplicateCount;
    private double retryingStreamCount;
    private double resumptionsPerRound;
    private double dueResumptionCount;
    private int slowRoundCount;

    /** The target for the latency of enqueues, in units of 100 ms. */
    private double latencyTarget = 1;

    /** Rounds run only while there is recent waste or a suspended stream. */
    private boolean isActive;

    InputScheduler(Context context, PauseDetector pauses, LongSupplier pendingTaskCount) {
        this.context = context;
        this.pauses = pauses;
        this.pendingTaskCount = pendingTaskCount;
        stallBackpressure = new StallBackpressure(context, pendingTaskCount);
        roundTimer = context.timers.create(this::runRound);
    }

    long getNanos() {
        return context.getNanos();
    }

    boolean isLagging() {
        return pauses.isLagging();
    }

    /** {@code wastedTasks} includes {@code retriedDuplicates}. */
    void recordTasks(int successes, int wastedTasks, int retriedDuplicates) {
        if (successes > 0) stallBackpressure.recordSuccess();
        if (!isActive && wastedTasks == 0) return;
        if (!isActive) roundTimer.scheduleWithin(ROUND_NANOS);
        isActive = true;
        successCount += successes;
        wastedCount += wastedTasks;
        duplicateCount += retriedDuplicates;
    }

    /** Returns whether a resumed stream's enqueue would be answered within the target. One stream can have thousands. */
    boolean hasCapacity() {
        return pendingTaskCount.getAsLong() < Math.max(MIN_PENDING_LIMIT, latencyTarget * successCount);
    }

    /** Call it at most every 100 ms for each stream whose tasks are mostly wasted. */
    void countRetryingStream() {
        retryingStreamCount++;
    }

    /** Returns whether {@code stream}, whose tasks are mostly wasted, must wait for {@link InputThrottle#resumeInput}. */
    boolean trySuspend(InputThrottle stream) {
        boolean isStorm = pauses.isLagging()
                && (retryingStreamCount + suspendedStreams.size() >= MIN_RETRYING_STREAMS || hasManyDuplicates())
                && exceedsBudget();
        if (isStorm) suspendedStreams.add(stream);
        return isStorm;
    }

    void resumeStream(InputThrottle stream) {
        if (suspendedStreams.remove(stream)) stream.resumeInput();
    }

    private boolean exceedsBudget() {
        return wastedCount > FREE_WASTED_TASKS + MAX_WASTED_TASKS_PER_SUCCESS * successCount;
    }

    private boolean hasManyDuplicates() {
        return duplicateCount > FREE_WASTED_TASKS + MAX_WASTED_TASKS_PER_SUCCESS * successCount;
    }

    private void runRound() {
        // By Little's law, enqueues then take longer than the target.
        boolean isSlow = pendingTaskCount.getAsLong() > latencyTarget * successCount;
        updateLatencyTarget(isSlow);
        resumptionsPerRound = !isSlow && !exceedsBudget() && !suspendedStreams.isEmpty()
                ? GROWTH_FACTOR * resumptionsPerRound + GROWTH_PER_ROUND
                : DECAY_FACTOR * resumptionsPerRound;
        resumptionsPerRound = Math.max(
                resumptionsPerRound,
                Math.max(MIN_RESUMPTIONS_PER_ROUND, MIN_RESUMED_FRACTION_PER_ROUND * suspendedStreams.size()));
        dueResumptionCount += resumptionsPerRound;
        for (; dueResumptionCount >= 1 && !suspendedStreams.isEmpty(); dueResumptionCount--)
            resumeStream(suspendedStreams.iterator().next());
        if (suspendedStreams.isEmpty()) dueResumptionCount = 0;

        successCount *= DECAY_FACTOR;
        wastedCount *= DECAY_FACTOR;
        duplicateCount *= DECAY_FACTOR;
        retryingStreamCount *= DECAY_FACTOR;
        isActive = wastedCount >= 1 || !suspendedStreams.isEmpty();
        if (isActive) roundTimer.scheduleWithin(ROUND_NANOS);
        else latencyTarget = 1;
    }

    private void updateLatencyTarget(boolean isSlow) {
        slowRoundCount = isSlow && successCount >= 1 ? slowRoundCount + 1 : 0;
        if (duplicateCount > MAX_WASTED_TASKS_PER_SUCCESS * successCount) {
            latencyTarget = Math.max(1, DECAY_FACTOR * latencyTarget);
            slowRoundCount = 0;
        } else if (slowRoundCount == ROUNDS_BEFORE_HIGHER_TARGET) {
            latencyTarget *= TARGET_GROWTH_FACTOR;
            slowRoundCount = 0;
        }
    }
}
