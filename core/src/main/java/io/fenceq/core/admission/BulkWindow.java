package io.fenceq.core.admission;

import static com.google.common.primitives.Doubles.constrainToRange;
import static io.fenceq.core.common.Context.MILLISECOND;

import com.google.common.primitives.Doubles;
import com.google.common.primitives.Longs;

/**
 * The cost of bulk work that may be in progress. It grows while the latency of regular work is below a target, and shrinks
 * while it is above. The target is a little above the base, which is the latency without bulk work.
 */
final class BulkWindow {
    private static final double BASE_FACTOR = 1.25;

    /** Commits are confirmed in order, so with jitter more commits raise the mean latency by this much without any queueing. */
    private static final double JITTER_DEVIATIONS = 2;

    /** Limits that allowance as a share of the base, because a pause during a probe also raises the deviation. */
    private static final double MAX_JITTER_SHARE = 0.75;

    /** Less would starve bulk work on a fast, idle store, whose tail latency is several times its mean anyway. */
    private static final long MIN_TARGET_NANOS = 4 * MILLISECOND;

    /** From this many bulk enqueues per regular one, the target rises, because throughput counts for more. */
    private static final double BULK_MAJORITY = 32;

    /** The highest target is twice the idle latency plus this. A longer latency would only keep the workers' slots occupied. */
    private static final long BATCHING_NANOS = 12 * MILLISECOND;

    /** Per round trip, the size is multiplied by this power of target / latency. It doubles or halves at most. */
    private static final double EXPONENT = 0.25;

    /** A probe that differs from the base by more than this factor shows a change of the store, or a pause. */
    private static final double MAX_PROBE_FACTOR = 1.5;

    private static final long AVERAGING_NANOS = 500 * MILLISECOND;
    private static final double MAX_WEIGHT = 0.25;

    /** Also the smallest size without regular work. */
    private static final int INITIAL_SIZE = 32;

    /** The smallest size, as a share of the regular work in progress. */
    private static final double MIN_SHARE = 0.1;

    /** Work starts at an even pace of this multiple of size / latency. A burst would delay the work behind it. */
    private static final double PACING_GAIN = 1.25;

    /** Whether queues with refusals may fit at full throughput. Only the total window then limits them. */
    boolean isCatchingUp;

    /** Counts enqueues, whatever their cost. */
    private final PeakThroughput peakEnqueues = new PeakThroughput();

    private double size = INITIAL_SIZE;
    private double baseNanos;

    /** What {@link #raiseBase} has added to the base since the last probe without bulk work. */
    private double unconfirmedBaseNanos;

    private double jitterNanos;
    private double bulkLatencyNanos;
    private long nextStartNanos;
    private long lastResizeNanos;
    private boolean isYielding;

    /** Until then, the size doubles per round trip. */
    private boolean hasReachedTarget;

    // Recent tasks, with an exponential decay.
    private double bulkEnqueueCount;
    private double regularCount;

    double getSize() {
        return size;
    }

    /** Returns whether the target is below the highest one, for the sake of regular work. */
    boolean isYielding() {
        return isYielding;
    }

    double getMaxExpectedProbeNanos() {
        return BASE_FACTOR * (baseNanos - unconfirmedBaseNanos);
    }

    long getNextStartNanos() {
        return nextStartNanos;
    }

    void recordStart(int cost, long nowNanos) {
        // Unused time covers one iteration of a saturated thread.
        long earliestNanos = nowNanos - Math.max(MILLISECOND, (long) (bulkLatencyNanos / 4));
        nextStartNanos = Longs.constrainToRange(nextStartNanos, earliestNanos, nowNanos)
                + (long) (bulkLatencyNanos * Math.min(2, cost / size / PACING_GAIN));
    }

    /** {@code result} was measured while bulk work was withheld. A probe has few samples, so it is smoothed. */
    void recordProbe(Sample result) {
        double latencyNanos = result.getMeanNanos();
        double newJitterNanos = JITTER_DEVIATIONS * result.getDeviationNanos();
        jitterNanos =
                jitterNanos == 0 ? newJitterNanos : (Math.min(jitterNanos, 2 * newJitterNanos) + newJitterNanos) / 2;
        // A small size is outdated if the store has become much faster. A large one shows only that the base was high.
        if (baseNanos > MAX_PROBE_FACTOR * latencyNanos && size < INITIAL_SIZE) hasReachedTarget = false;
        // A probe of the total window leaves more work in progress, and so can have measured queueing.
        baseNanos -= constrainToRange(baseNanos - latencyNanos, 0, unconfirmedBaseNanos);
        unconfirmedBaseNanos = 0;
        baseNanos = Math.min(baseNanos, BASE_FACTOR * latencyNanos);
        baseNanos = (baseNanos + Math.min(latencyNanos, MAX_PROBE_FACTOR * baseNanos)) / 2;
        jitterNanos = Math.min(jitterNanos, MAX_JITTER_SHARE * baseNanos);
    }

    /** Makes {@code latencyNanos}, which bulk work has not caused, meet the target. The store may have become slower. */
    void raiseBase(double latencyNanos) {
        double increaseNanos = Math.max(0, latencyNanos / BASE_FACTOR - baseNanos);
        baseNanos += increaseNanos;
        unconfirmedBaseNanos += increaseNanos;
    }

    void updateSize(
            Sample sample, long nowNanos, boolean hasRegularWork, boolean isTotalWindowFull, TotalWindow total) {
        double weight = Math.min(MAX_WEIGHT, (double) (nowNanos - sample.startNanos) / AVERAGING_NANOS);
        bulkEnqueueCount += sample.bulkEnqueueCount - weight * bulkEnqueueCount;
        regularCount += sample.regularCount - weight * regularCount;
        peakEnqueues.recordStart(sample.bulkEnqueueCount + sample.regularCount, nowNanos);
        double latencyNanos = sample.getMeanNanos();
        if (baseNanos == 0) baseNanos = latencyNanos;

        if (sample.peakBulkCost == 0 && nextStartNanos < sample.startNanos) {
            if (!isTotalWindowFull) moveBase(latencyNanos, weight);
            size = INITIAL_SIZE;
            hasReachedTarget = false;
            return;
        }
        // After a pause, the pacing would otherwise add one of the same length.
        if (sample.bulkCount > 0)
            bulkLatencyNanos =
                    Math.min((double) sample.bulkNanos / sample.bulkCount, 2 * bulkLatencyNanos + MILLISECOND);
        if (hasRegularWork && sample.regularCount == 0) return;

        double minSize = hasRegularWork ? 1 + MIN_SHARE * (sample.peakCost - sample.peakBulkCost) : INITIAL_SIZE;
        // At its minimum, bulk work is not the cause of the latency.
        if (sample.peakBulkCost <= 2 * minSize && !isTotalWindowFull) moveBase(latencyNanos, weight / 2);

        double targetNanos = computeTargetNanos(hasRegularWork, total);
        // One slow sample within the jitter does not end the doubling.
        hasReachedTarget |= latencyNanos > targetNanos + jitterNanos;
        double factor = hasReachedTarget ? StrictMath.pow(targetNanos / latencyNanos, EXPONENT) : 2;
        double roundTripCount = Math.min(1, (nowNanos - lastResizeNanos) / latencyNanos);
        lastResizeNanos = nowNanos;
        // A window that is hardly used does not grow.
        double maxSize = Math.max(size, INITIAL_SIZE + 2.0 * sample.peakBulkCost);
        size *= StrictMath.pow(constrainToRange(factor, 0.5, 2), roundTripCount);
        size = Math.min(size, maxSize);
        size = Math.max(size, minSize);
    }

    /** A pause or the onset of a flood raises the base only a little. */
    private void moveBase(double latencyNanos, double weight) {
        baseNanos += weight * (Math.min(latencyNanos, 2 * baseNanos) - baseNanos);
    }

    /** Returns {@link #bulkEnqueueCount} at full throughput. By the actual count, a low target would prevent the majority that raises it. */
    private double estimateUnlimitedBulkCount() {
        if (bulkEnqueueCount <= regularCount) return bulkEnqueueCount;
        return Math.max(bulkEnqueueCount, peakEnqueues.getCostPerNano() * AVERAGING_NANOS - regularCount);
    }

    private double computeTargetNanos(boolean hasRegularWork, TotalWindow total) {
        double minNanos = Doubles.max(BASE_FACTOR * baseNanos, baseNanos + jitterNanos, MIN_TARGET_NANOS);
        double maxNanos = Math.max(minNanos, total.lowerTarget(2 * total.getBaseLatencyNanos() + BATCHING_NANOS));
        double majority = Math.max(1, estimateUnlimitedBulkCount() / (BULK_MAJORITY * Math.max(1, regularCount)));
        double targetNanos = majority * majority * minNanos;
        isYielding = hasRegularWork && !isCatchingUp && targetNanos <= maxNanos;
        // Stalls delay regular work whatever the size is.
        return (isYielding ? targetNanos : maxNanos) + total.getStallDelayNanos();
    }
}
