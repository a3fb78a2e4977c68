package io.fenceq.core.owner;

import static io.fenceq.core.common.Context.MILLISECOND;
import static io.fenceq.core.common.Context.SECOND;

import io.fenceq.core.common.Context;

/**
 * The number of enqueues that an owner works on at once. It follows their latency, which includes the wait for the core
 * thread, the network and the store, and keeps the queueing part of that latency short. See journal/overload.md.
 *
 * <p>A slow disk or a long round trip raises latency too, and a lower limit would then only cost throughput. So when the
 * limit keeps enqueues waiting, a probe withholds most of them and measures the base latency. The targets are relative to
 * it, and the owner is overloaded only once a probe has shown that the excess latency is queueing.
 */
final class ConcurrencyLimit {
    /** The latency at which a limit stays constant. */
    private record Target(double baseFactor, long delayNanos) {
        double computeNanos(double baseNanos) {
            return baseFactor * baseNanos + delayNanos;
        }
    }

    private static final Target NORMAL = new Target(2.5, 20 * MILLISECOND);
    private static final Target OVERLOADED = new Target(2, 10 * MILLISECOND);
    private static final Target TIGHT = new Target(1.2, 1 * MILLISECOND);
    private static final Target ISOLATED = new Target(1.2, MILLISECOND / 4);

    // Completions per enqueued task under overload.
    private static final double MIN_RATIO_WITH_WORKERS = 0.1;
    private static final double TARGET_RATIO = 0.75;
    private static final double TARGET_RATIO_WITH_BACKLOG = 2;

    private static final int HAND_OUTS_PER_ENQUEUE = 2;
    private static final int HAND_OUTS_PER_OVERLOADED_ENQUEUE = 3;

    private static final long MIN_SAMPLE_INTERVAL = 20 * MILLISECOND;
    private static final double MIN_ADJUSTMENT = 0.25;
    private static final double MAX_ADJUSTMENT = 2;
    private static final double MAX_OVERLOADED_ADJUSTMENT = 1.25;
    private static final double MAX_ISOLATING_ADJUSTMENT = 1.02;

    /** The paced rate, as a multiple of the rate that the limit and the latency imply. */
    private static final double PACING_GAIN = 1.25;

    private static final int BURSTS_PER_LATENCY = 4;

    /** Added at each adjustment, so that owners that share a store converge on equal limits. */
    private static final int INCREMENT = 4;

    // The weights of a sample in moving averages. Between probes, the base follows the lowest recent latencies.
    private static final double BASE_FALL_WEIGHT = 0.25;
    private static final double BASE_RISE_WEIGHT = 0.01;
    private static final double ISOLATING_PROBE_WEIGHT = 0.5;
    private static final double THROUGHPUT_WEIGHT = 0.1;

    // Probes start at multiples of these wall-clock periods, so that owners that share a store relieve it together.
    private static final long CHECK_PERIOD_MILLIS = 250;
    private static final int CHECKS_PER_LATER_PROBE = 16;
    private static final int CHECKS_PER_ISOLATING_PROBE = 4;
    private static final int FIRST_PROBE_DIVISOR = 16;
    private static final int OVERLOADED_PROBE_DIVISOR = 4;
    private static final int MIN_PROBE_LIMIT = 16;

    // After a pause of the store or of this process, the owner has as long again to catch up.
    private static final long MIN_PAUSE = 500 * MILLISECOND;
    private static final long MAX_CATCH_UP = 3 * SECOND;

    /** Overload ends after this long without a waiting enqueue. */
    private static final long RECOVERY_TIME = SECOND;

    private enum ProbeState {
        NONE,
        DRAINING,
        MEASURING
    }

    private final Context context;
    private final CompletionRatio completionRatio;
    private final int maxLimit;
    private final int idleLimit;
    private double limit;
    private double backlogLimit;
    private double backlogTasksPerNano;
    private double baseNanos;
    private double latencyNanos;
    private double previousSampleNanos = MIN_SAMPLE_INTERVAL;
    private boolean isOverloaded;
    private boolean hasFlood;
    private boolean hasBacklog;
    private boolean hasHandOutWaited;
    private long lastWaitNanos;

    private ProbeState probeState = ProbeState.NONE;
    private double probeNanos;
    private boolean hasDrainedInProbe;
    private long catchUpEndNanos;
    private long checkIndex;
    private long probeIndex;
    private int waitingCountAtCheck;
    private double limitAtCheck;

    // The current sample holds the enqueues that started after the last adjustment.
    private long sampleStartNanos;
    private long sampleSumNanos;
    private int sampleCount;

    ConcurrencyLimit(Context context, int maxLimit) {
        this.context = context;
        completionRatio = new CompletionRatio(context.metrics);
        this.maxLimit = Math.max(1, maxLimit);
        idleLimit = Math.max(1, maxLimit / 8);
        limit = idleLimit;
        backlogLimit = idleLimit;
    }

    /**
     * Returns the limit of the enqueues that have not waited, beside {@code backlogCount} running ones that have. Under
     * overload it is at least a quarter of the full limit, which a heavy queue would otherwise take whenever none of its
     * enqueues waits.
     */
    int getLimit(int backlogCount) {
        return (int) (isOverloaded ? Math.max(1 + limit / 4, limit - backlogCount) : limit);
    }

    /** Returns the limit of those that have. It is lower during a probe, and while a flooded queue is isolated. */
    int getBacklogLimit() {
        if (probeState == ProbeState.NONE) return (int) backlogLimit;
        // Only the flooded queue pays for a deep probe, which shows the latency that the others would have without it.
        if (hasFlood) return 1;
        double probeLimit = backlogLimit / (isOverloaded ? OVERLOADED_PROBE_DIVISOR : FIRST_PROBE_DIVISOR);
        return (int) Math.min(backlogLimit, Math.max(MIN_PROBE_LIMIT, probeLimit));
    }

    /**
     * Returns whether a backlog of {@code readyCount} tasks may add to {@code pendingCount} hand-outs. They have a multiple of the limit of the enqueues, so that
     * a backlog shrinks under overload. That limit protects the latency of enqueues, and so ends without them.
     */
    boolean admitHandOut(long readyCount, int pendingCount, boolean isBesideFlood) {
        hasDrainedInProbe = true;
        hasBacklog |= readyCount > idleLimit + 2 * limit;
        int factor = isOverloaded ? HAND_OUTS_PER_OVERLOADED_ENQUEUE : HAND_OUTS_PER_ENQUEUE;
        // The low limit of an isolated queue would turn every short backlog of the other queues into a lasting one.
        if (pendingCount < (isBesideFlood ? limit : factor * getBacklogLimit())) return true;
        hasHandOutWaited = true;
        return context.getNanos() - sampleStartNanos > RECOVERY_TIME + 2 * latencyNanos;
    }

    boolean isOverloaded() {
        return isOverloaded;
    }

    /** Call when the requests that waited for a failed broker are about to arrive. */
    void startCatchUp() {
        catchUpEndNanos = context.getNanos() + MAX_CATCH_UP;
    }

    boolean isCatchingUp() {
        return context.getNanos() < catchUpEndNanos;
    }

    boolean isIsolating() {
        return isOverloaded && hasFlood;
    }

    /**
     * Returns the time between the starts of waiting tasks. Enqueues that start together also end together, so without it
     * they would pass the thread and the store in one batch, which leaves one of them idle and delays the other queues.
     */
    double getStartIntervalNanos() {
        return isOverloaded ? latencyNanos / backlogLimit / PACING_GAIN : 0;
    }

    /** Returns the unused time that the pacing may make up for at once. It covers an iteration of a saturated thread. */
    long getMaxBurstNanos() {
        return (long) (latencyNanos / BURSTS_PER_LATENCY);
    }

    /** Returns about how many waiting enqueues start in {@code periodNanos}. */
    long estimateThroughput(long periodNanos) {
        return (long) Math.max(backlogLimit, backlogTasksPerNano * periodNanos);
    }

    /** Returns whether the sample is complete, so that {@link #adjustLimits} is due. */
    boolean recordLatency(long startNanos, long nowNanos, int taskCount) {
        long taskNanos = nowNanos - startNanos;
        if (taskNanos > Math.max(MIN_PAUSE, 8 * latencyNanos))
            catchUpEndNanos = nowNanos + Math.min(taskNanos, MAX_CATCH_UP);
        if (startNanos < sampleStartNanos) return false;
        sampleSumNanos += taskCount * taskNanos;
        sampleCount += taskCount;
        return nowNanos - sampleStartNanos >= MIN_SAMPLE_INTERVAL + 1.25 * sampleSumNanos / sampleCount;
    }

    /** Call when the number of running enqueues that had waited has fallen. */
    void recordBacklogCount(int count) {
        if (probeState != ProbeState.DRAINING || count > getBacklogLimit()) return;
        probeState = ProbeState.MEASURING;
        probeNanos = Double.MAX_VALUE;
        hasDrainedInProbe = false;
        startSample();
    }

    /** {@code isOneQueueFlooded} says that one queue is flooded while other queues are served. */
    void adjustLimits(int waitingCount, boolean isOneQueueFlooded) {
        long nowNanos = context.getNanos();
        double sampleNanos = Math.max(1.0, (double) sampleSumNanos / sampleCount);
        double meanConcurrency = sampleSumNanos / Math.max(sampleNanos, nowNanos - sampleStartNanos - sampleNanos);
        startSample();
        if (waitingCount > 0) lastWaitNanos = nowNanos;
        boolean wasIsolating = isIsolating();
        hasFlood = isOneQueueFlooded;
        if (probeState == ProbeState.MEASURING) continueProbe(sampleNanos);
        else if (probeState == ProbeState.NONE) {
            // One slow sample is more likely a pause, such as a garbage collection, than a queue.
            latencyNanos = Math.min(sampleNanos, previousSampleNanos);
            previousSampleNanos = sampleNanos;
            if (nowNanos - lastWaitNanos > RECOVERY_TIME) isOverloaded = false;

            if (sampleNanos < baseNanos && !isIsolating()) baseNanos += BASE_FALL_WEIGHT * (sampleNanos - baseNanos);
            else if (waitingCount == 0 && !hasHandOutWaited && !isOverloaded)
                baseNanos += BASE_RISE_WEIGHT * (sampleNanos - baseNanos);
            backlogTasksPerNano += THROUGHPUT_WEIGHT * (backlogLimit / sampleNanos - backlogTasksPerNano);

            // An unused limit falls, so that a sudden flood finds it near a concurrency that is known to work.
            double ceiling = Math.min(maxLimit, Math.max(0.9 * limit, idleLimit + 2 * meanConcurrency));
            if (hasHandOutWaited && !isOverloaded) ceiling = maxLimit;
            double ratio = completionRatio.updateRatio();
            double adjustment =
                    isOverloaded && !isIsolating() ? computeOverloadedAdjustment(ratio) : computeAdjustment(NORMAL);
            limit = Math.min(ceiling, limit * adjustment + INCREMENT);
            if (isIsolating()) adjustment = computeIsolatingAdjustment(sampleNanos);
            backlogLimit = Math.min(limit, backlogLimit * adjustment + INCREMENT);
            // A flood delays the other queues until a probe has confirmed it.
            if (hasFlood && !isOverloaded && nowNanos >= catchUpEndNanos) probeState = ProbeState.DRAINING;
            else startProbeIfDue(waitingCount);
            hasBacklog = false;
            hasHandOutWaited = false;
        }
        // The limit has often grown during the onset, and would take seconds to fall.
        if (isIsolating() && !wasIsolating)
            backlogLimit = Math.max(MIN_PROBE_LIMIT, backlogLimit / FIRST_PROBE_DIVISOR);
    }

    /** Latency is at most proportional to the limit, and the root damps the delay of the feedback. */
    private double computeAdjustment(Target target) {
        double adjustment = Math.sqrt(target.computeNanos(baseNanos) / latencyNanos);
        double maxAdjustment = isOverloaded ? MAX_OVERLOADED_ADJUSTMENT : MAX_ADJUSTMENT;
        return Math.max(MIN_ADJUSTMENT, Math.min(adjustment, maxAdjustment));
    }

    /**
     * The other queues' tail is the time that the owner needs to catch up after a short pause, and a thread that the flood
     * keeps saturated needs long. So the limit rises slowly, and follows every slow sample.
     */
    private double computeIsolatingAdjustment(double sampleNanos) {
        double adjustment = Math.sqrt(ISOLATED.computeNanos(baseNanos) / sampleNanos);
        return Math.max(MIN_ADJUSTMENT, Math.min(adjustment, MAX_ISOLATING_ADJUSTMENT));
    }

    /**
     * Workers have a fixed number of slots, so latency limits their rate, and a task that waits for one costs more. While
     * completions are behind, the limit therefore falls, but not below the tight target: beyond it, the workers themselves
     * are slow.
     */
    private double computeOverloadedAdjustment(double ratio) {
        double adjustment = computeAdjustment(OVERLOADED);
        double targetRatio = hasBacklog ? TARGET_RATIO_WITH_BACKLOG : TARGET_RATIO;
        if (ratio < MIN_RATIO_WITH_WORKERS || ratio >= targetRatio) return adjustment;
        return Math.min(adjustment, Math.max(computeAdjustment(TIGHT), Math.sqrt(ratio / targetRatio)));
    }

    /** An owner that is catching up after a pause, or whose limit is still rising, needs no probe. */
    private void startProbeIfDue(int waitingCount) {
        long index = context.getWallMillis() / CHECK_PERIOD_MILLIS;
        if (index == checkIndex) return;
        int periodCheckCount = isIsolating() ? CHECKS_PER_ISOLATING_PROBE : CHECKS_PER_LATER_PROBE;
        boolean isPeriodOver = index / periodCheckCount != checkIndex / periodCheckCount;
        boolean isDue;
        if (waitingCount == 0)
            isDue = hasHandOutWaited && limit < idleLimit && Math.abs(index - probeIndex) >= CHECKS_PER_LATER_PROBE;
        else if (isOverloaded) isDue = isPeriodOver;
        else isDue = waitingCountAtCheck > 0 && waitingCount >= 0.9 * waitingCountAtCheck && limit < 1.1 * limitAtCheck;
        if (isDue && !isCatchingUp()) {
            probeState = ProbeState.DRAINING;
            probeIndex = index;
        }
        checkIndex = index;
        waitingCountAtCheck = waitingCount;
        limitAtCheck = limit;
    }

    /** The hand-outs and completions of earlier enqueues take a while to end, so a probe lasts while latency falls. */
    private void continueProbe(double sampleNanos) {
        boolean isFalling = sampleNanos < 0.75 * probeNanos && sampleNanos > 1.5 * baseNanos;
        probeNanos = sampleNanos;
        if (isFalling) return;
        probeState = ProbeState.NONE;
        waitingCountAtCheck = 0;
        // The first probe of a flood still meets the work of its onset.
        boolean wasBaseTooLow = sampleNanos > NORMAL.computeNanos(baseNanos) / (hasFlood ? 1 : 2);
        if (hasFlood && (isOverloaded || !wasBaseTooLow)) {
            // These probes are frequent, so some meet a pause.
            baseNanos += ISOLATING_PROBE_WEIGHT * (Math.min(sampleNanos, 2 * baseNanos) - baseNanos);
        } else if (!isOverloaded || !hasDrainedInProbe || sampleNanos < baseNanos || sampleNanos > 4 * baseNanos) {
            // A later probe leaves some of a backlog's queueing, which would raise the targets each time.
            baseNanos = sampleNanos;
        }
        if (!isOverloaded && wasBaseTooLow) {
            // A longer latency needs more concurrency for the same rate, and samples are now rare.
            limit = Math.max(limit, 1.5 * idleLimit);
            backlogLimit = limit;
            catchUpEndNanos = context.getNanos() + Math.min((long) (20 * sampleNanos), MAX_CATCH_UP);
        } else {
            isOverloaded = context.getNanos() - lastWaitNanos <= RECOVERY_TIME;
        }
    }

    private void startSample() {
        sampleStartNanos = context.getNanos();
        sampleSumNanos = 0;
        sampleCount = 0;
    }
}
