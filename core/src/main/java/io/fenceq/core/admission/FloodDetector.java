package io.fenceq.core.admission;

import static io.fenceq.core.common.Context.MILLISECOND;
import static io.fenceq.core.common.Context.SECOND;

import io.fenceq.protocol.Enqueues;

/**
 * Decides whether the queues that are behind are a flood: whether they would not catch up even at full throughput, so that
 * little is lost by holding them to the latency of the others. It compares the cost that they demand with the cost that they
 * start. Demand is estimated from sampled task keys, and leaves retries out, or a flood would sustain itself.
 * A demand within the {@link PeakThroughput} is no flood, however little the {@link BulkWindow} lets it start.
 */
final class FloodDetector {
    // The demanded cost per started cost at which a flood begins.
    private static final double RATIO_WITH_REFUSALS = 0.85;
    private static final double RATIO_WITHOUT_REFUSALS = 1.75;

    /** A flood gets about half of the spare capacity, so with a lower ratio it may fit, and ends. */
    private static final double RELEASE_RATIO = 2;

    /** Producers that create tasks only as fast as they are accepted always seem to fit, so RELEASE_RATIO applies once per interval. */
    private static final long MAX_RELEASE_INTERVAL_NANOS = 60 * SECOND;

    /** The interval doubles from this, because a release can also fail while the capacity or the total window still grows. */
    private static final long MIN_RELEASE_INTERVAL_NANOS = SECOND;

    // A measurement can be conclusive once it has both minimums. Otherwise, it ends at MAX_PERIOD_NANOS.
    private static final int MIN_SAMPLE_COUNT = 32;
    private static final long MIN_PERIOD_NANOS = 200 * MILLISECOND;
    private static final long MAX_PERIOD_NANOS = 2 * SECOND;

    /** Covers one whole period of the {@link PeakThroughput}. */
    private static final long TAKEOVER_NANOS = 2 * SECOND;

    private final PeakThroughput peakThroughput = new PeakThroughput();
    private boolean isFlooded;
    private boolean isBeyondPeak;
    private long takeoverEndNanos = Long.MIN_VALUE;
    private long nextReleaseNanos;
    private long releaseIntervalNanos = MIN_RELEASE_INTERVAL_NANOS;

    // The current measurement.
    private long periodStartNanos;
    private int sampleCount;
    private long demandedCost;
    private long startedCost;
    private long otherQueuesCost;

    boolean isFlooded() {
        return isFlooded;
    }

    /** Returns whether the queues that are behind demand more than the owner could serve even without its other queues. */
    boolean isBeyondPeak() {
        return isBeyondPeak;
    }

    /** Call it for the first arrival of a sampled task key. */
    void recordSample(int cost) {
        sampleCount++;
        demandedCost += (long) Enqueues.SAMPLE_INTERVAL * cost;
    }

    /** Call it for every enqueue. {@code isMeasured} says whether its queue's demand is sampled. */
    void recordStart(int cost, boolean isMeasured, long nowNanos) {
        peakThroughput.recordStart(cost, nowNanos);
        if (isMeasured) startedCost += cost;
        else otherQueuesCost += cost;
    }

    /** Enqueues have waited for a shard to open. The peak throughput does not cover that shard yet, so no flood begins until it does. */
    void recordTakeover(long nowNanos) {
        takeoverEndNanos = nowNanos + TAKEOVER_NANOS;
    }

    /** Call it periodically, with the signs that any queue is behind. */
    void updateState(long nowNanos, boolean hasRefusals, boolean hasLongWait) {
        long periodNanos = nowNanos - periodStartNanos;
        boolean hasEnded = periodNanos >= MAX_PERIOD_NANOS;
        if (!hasRefusals && !hasLongWait) {
            isFlooded = false;
            nextReleaseNanos = nowNanos;
            releaseIntervalNanos = MIN_RELEASE_INTERVAL_NANOS;
        } else if (!isFlooded && nowNanos < takeoverEndNanos) {
            hasEnded = true;
        } else if (hasEnded || (periodNanos >= MIN_PERIOD_NANOS && sampleCount >= MIN_SAMPLE_COUNT)) {
            hasEnded |= applyMeasurement(nowNanos, hasRefusals ? RATIO_WITH_REFUSALS : RATIO_WITHOUT_REFUSALS);
        }
        if (hasEnded) startPeriod(nowNanos);
    }

    /** Returns whether the measurement is conclusive. */
    private boolean applyMeasurement(long nowNanos, double floodRatio) {
        double ratio = demandedCost / Math.max(1.0, (double) startedCost);
        // Three standard deviations of the number of samples.
        double errorFactor = 1 + 3 / Math.sqrt(Math.max(1, sampleCount));
        double releaseRatio = nowNanos >= nextReleaseNanos ? RELEASE_RATIO : RATIO_WITH_REFUSALS;
        double peakCost = peakThroughput.getCostPerNano() * (double) (nowNanos - periodStartNanos);
        double availableCost = peakCost - (double) otherQueuesCost;
        isBeyondPeak = demandedCost > peakCost * (isBeyondPeak ? 1 : errorFactor);
        if (isFlooded && demandedCost <= availableCost) {
            isFlooded = false;
        } else if (!isFlooded && demandedCost <= availableCost * errorFactor) {
            return false;
        } else if (ratio > RELEASE_RATIO * errorFactor) {
            isFlooded = true;
            nextReleaseNanos = nowNanos;
        } else if (!isFlooded && ratio > floodRatio * errorFactor) {
            isFlooded = true;
        } else if (isFlooded && ratio * errorFactor < releaseRatio) {
            isFlooded = false;
            nextReleaseNanos = nowNanos + releaseIntervalNanos;
            releaseIntervalNanos = Math.min(2 * releaseIntervalNanos, MAX_RELEASE_INTERVAL_NANOS);
        } else {
            return false;
        }
        return true;
    }

    /** Leaves {@code nanos} out of the current measurement, in which neither demand nor starts were recorded. */
    void skipInterval(long nanos, long nowNanos) {
        periodStartNanos = Math.min(nowNanos, periodStartNanos + nanos);
    }

    /** Discards the current measurement. */
    void startPeriod(long nowNanos) {
        periodStartNanos = nowNanos;
        sampleCount = 0;
        demandedCost = 0;
        startedCost = 0;
        otherQueuesCost = 0;
    }
}
