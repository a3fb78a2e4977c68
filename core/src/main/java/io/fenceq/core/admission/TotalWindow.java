package io.fenceq.core.admission;

import static com.google.common.primitives.Doubles.constrainToRange;
import static io.fenceq.core.common.Context.MILLISECOND;

/**
 * The cost that may be in progress: the recent throughput times a target latency. By Little's law, it exceeds the cost in
 * progress while the latency is below the target, and it holds the latency at the target once the throughput stops rising.
 */
final class TotalWindow {
    // The target is a multiple of the latency without queueing, plus a delay that buys throughput through larger
    // batches.
    private static final double BASE_FACTOR = 3;
    private static final long QUEUEING_NANOS = 30 * MILLISECOND;

    // The target if all leases are late. A lower one would limit the enqueues to an idle store with jitter.
    private static final double LATE_BASE_FACTOR = 2;
    private static final long LATE_QUEUEING_NANOS = 4 * MILLISECOND;

    private static final double MAX_GAP_FACTOR = 2;
    private static final double HIGH_LATE_SHARE = 0.25;

    private static final int MAX_SIZE_PER_MIN_SIZE = 16;

    /** Late leases lower the smallest size by up to this factor. */
    private static final double MAX_MIN_SIZE_DIVISOR = 16;

    /** Both round trips of an enqueue can wait for a stall, and the window must still grow at that latency. */
    private static final double STALL_FACTOR = 4;

    private static final long STALL_AVERAGING_NANOS = 2_000 * MILLISECOND;
    private static final double MAX_STALL_WEIGHT = 0.1;
    private static final double UNCERTAIN_STALL_DECAY = 0.1;
    private static final double MAX_CONFIRMING_STALL_WEIGHT = 0.5;

    private final LateLeases lateLeases = new LateLeases();
    private final double minSize;
    private final double maxSize;
    private double baseNanos;
    private double meanStallNanos;
    private double costPerNano;
    private double size;

    /** The recent share of the time in gaps that may have been stalls. */
    private double uncertainWeight;

    private boolean wasLastSampleFast;

    TotalWindow(int maxSize) {
        this.maxSize = maxSize;
        minSize = Math.max(1.0, (double) maxSize / MAX_SIZE_PER_MIN_SIZE);
        size = minSize;
    }

    double getSize() {
        return size;
    }

    long getTargetNanos() {
        return (long) (lowerTarget(BASE_FACTOR * baseNanos + QUEUEING_NANOS) + getStallDelayNanos());
    }

    /** Returns {@code targetNanos} with less queueing, in proportion to the share of {@link LateLeases}. */
    double lowerTarget(double targetNanos) {
        return targetNanos - lateLeases.getShare() * Math.max(0, targetNanos - getLateTargetNanos());
    }

    boolean hasManyLateLeases() {
        return lateLeases.getShare() >= HIGH_LATE_SHARE;
    }

    boolean exceedsLateTarget(double latencyNanos) {
        return latencyNanos > getLateTargetNanos() + getStallDelayNanos();
    }

    private double getLateTargetNanos() {
        return LATE_BASE_FACTOR * baseNanos + LATE_QUEUEING_NANOS;
    }

    /** Call it for every sample. */
    void measureLateLeases(Sample sample, long nowNanos, boolean hasWaitingWork) {
        lateLeases.addSample(sample, nowNanos, hasWaitingWork || sample.getMeanNanos() > getLateTargetNanos());
    }

    /** Returns the latency that recurring stalls add to the base, which is mostly measured between them. */
    double getStallDelayNanos() {
        // QUEUEING_NANOS already covers rare or short stalls.
        return Math.max(0, STALL_FACTOR * meanStallNanos - QUEUEING_NANOS);
    }

    /** Call it for every sample. In a stall, no work finishes for longer than the base plus QUEUEING_NANOS. */
    void measureStall(Sample sample, long nowNanos, boolean hasWaitingWork) {
        double elapsedNanos = (double) (nowNanos - sample.startNanos);
        double gapNanos = Math.min(elapsedNanos, 2 * sample.getMeanNanos());
        double weight = Math.min(MAX_STALL_WEIGHT, elapsedNanos / STALL_AVERAGING_NANOS);
        boolean hasLargeBatches = sample.peakCost > size / STALL_FACTOR;
        if (gapNanos <= baseNanos + QUEUEING_NANOS) {
            meanStallNanos -= weight * meanStallNanos;
            uncertainWeight -= weight * uncertainWeight;
        } else if (hasWaitingWork && hasLargeBatches) {
            // The gap may lie between large batches, which a higher target would enlarge further.
            meanStallNanos -= UNCERTAIN_STALL_DECAY * weight * meanStallNanos;
            uncertainWeight += weight * (1 - uncertainWeight);
        } else {
            if (wasLastSampleFast && !hasLargeBatches) {
                // A stall without any queueing, as in a probe, shows that the uncertain gaps were stalls too.
                weight = Math.min(MAX_CONFIRMING_STALL_WEIGHT, weight + uncertainWeight);
                uncertainWeight = 0;
            }
            // A single outage counts like a short stall.
            meanStallNanos +=
                    weight * (Math.min(gapNanos, 2 * QUEUEING_NANOS + STALL_FACTOR * meanStallNanos) - meanStallNanos);
        }
        wasLastSampleFast = sample.getMeanNanos() <= baseNanos + QUEUEING_NANOS;
    }

    double getBaseLatencyNanos() {
        return baseNanos;
    }

    /** Returns whether a full window would not grow further. */
    boolean isNearTarget(double latencyNanos) {
        return latencyNanos >= 0.65 * getTargetNanos();
    }

    void setBaseLatency(double nanos) {
        baseNanos = nanos;
    }

    void updateSize(Sample sample, long nowNanos, boolean hasRegularWork, boolean hasWaitingWork) {
        if (baseNanos == 0) baseNanos = sample.getMeanNanos();
        double elapsedNanos = (double) (nowNanos - sample.startNanos);
        // A stall is one sample, so it lowers the throughput by about half.
        double weight = elapsedNanos / (elapsedNanos + Math.max(QUEUEING_NANOS, sample.getMeanNanos()));
        double difference = sample.finishedCost / elapsedNanos - costPerNano;
        // Work finishes in bursts after a stall, or behind a read, and a gap between bursts is no loss of capacity.
        double maxGapNanos = getStallDelayNanos() + (hasWaitingWork ? 0 : MAX_GAP_FACTOR * baseNanos);
        double maxWeight = difference < 0 ? elapsedNanos / (elapsedNanos + maxGapNanos) : 1;
        costPerNano += Math.min(weight, maxWeight) * difference;
        double currentMinSize = Math.max(1, minSize * Math.max(1 - lateLeases.getShare(), 1 / MAX_MIN_SIZE_DIVISOR));
        // Between probes, the base follows lower latencies, and any latency while so little is in progress.
        // A hand-out alone takes one round trip less than an enqueue.
        boolean isComparable = sample.regularCount > 0 || !hasRegularWork;
        // Late leases and their completions load the store without being in the window.
        boolean isNearlyIdle = sample.peakCost < currentMinSize / 4
                && sample.peakBulkCost == 0
                && 2 * Math.max(sample.lateLeaseCount, (double) sample.backlogLeaseCount) <= sample.leaseCount;
        if ((isComparable && sample.getMeanNanos() < baseNanos) || isNearlyIdle)
            baseNanos += weight * (sample.getMeanNanos() - baseNanos);
        size = constrainToRange(costPerNano * getTargetNanos(), currentMinSize, maxSize);
    }
}
