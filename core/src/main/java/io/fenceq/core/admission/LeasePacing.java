package io.fenceq.core.admission;

import static io.fenceq.core.common.Context.MILLISECOND;
import static io.fenceq.core.common.Context.SECOND;

/**
 * Admits enqueues no faster than tasks are leased, once the owner's own queueing has made the workers fall behind. A slot or an
 * ordering key serves one task per commit, so with few of them the enqueues would take the store, and their backlog would outlast
 * the overload. Workers that would be far behind without any queueing limit nothing. See journal/lease-pacing.md.
 */
final class LeasePacing {
    /** A partition has a backlog if this many more of its tasks are ready or waiting than are leased. */
    static final int MIN_BACKLOG = 8;

    private static final long MIN_PERIOD_NANOS = 100 * MILLISECOND;

    /** The store has a standing queue if no sample of a period is faster than this multiple of the base latency. */
    private static final double QUEUEING_FACTOR = 2;

    /** Without that queue, the workers must be able to lease this share of the enqueues that the owner starts with it. */
    private static final double MIN_LEASABLE_SHARE = 0.4;

    /** Per period. A probe at the onset of an overload still measures queueing. */
    private static final double MAX_BASE_GROWTH_FACTOR = 1.02;

    /** Pacing hides its own cause, so it ends after this time, and begins again if the cause has remained. */
    private static final long DURATION_NANOS = 4 * SECOND;

    /** Pacing ends early below this share of leases with a backlog, because it would also hold back bursts. */
    private static final double MIN_BACKLOG_SHARE = 0.125;

    /** Below 1, so that a backlog shrinks. */
    private static final double ENQUEUES_PER_BACKLOG_LEASE = 0.8;

    /** Applies to the share of the leases whose partition has no backlog. */
    private static final double GROWTH_FACTOR = 1.25;

    private static final double AVERAGING_NANOS = 50 * MILLISECOND;
    private static final double MIN_SIZE = 4;

    /** Sums of samples. */
    private static final class Totals {
        double enqueueCount;
        double leaseCount;
        double backlogLeaseCount;
        double finishedCost;
        double elapsedNanos;

        /** Multiplies all sums by {@code decayFactor} afterwards. */
        void addSample(Sample sample, long sampleNanos, double decayFactor) {
            enqueueCount = decayFactor * (enqueueCount + (double) sample.enqueuedTaskCount);
            leaseCount = decayFactor * (leaseCount + (double) sample.leaseCount);
            backlogLeaseCount = decayFactor * (backlogLeaseCount + (double) sample.backlogLeaseCount);
            finishedCost = decayFactor * (finishedCost + (double) sample.finishedCost);
            elapsedNanos = decayFactor * (elapsedNanos + (double) sampleNanos);
        }
    }

    /** The samples from which the need for pacing is decided. It is long enough for the work in progress at its start to finish. */
    private static final class Period {
        private final Totals totals = new Totals();
        private double minLatencyNanos = Double.MAX_VALUE;
        private double maxLatencyNanos;
        private double backlogAttemptNanos;
        private long maxSampleNanos;
        private boolean isSaturated = true;

        void addSample(Sample sample, long sampleNanos, boolean isSampleSaturated) {
            totals.addSample(sample, sampleNanos, /* decayFactor= */ 1);
            minLatencyNanos = Math.min(minLatencyNanos, sample.getMeanNanos());
            maxLatencyNanos = Math.max(maxLatencyNanos, sample.getMeanNanos());
            backlogAttemptNanos += (double) sample.backlogAttemptNanos;
            maxSampleNanos = Math.max(maxSampleNanos, sampleNanos);
            isSaturated &= isSampleSaturated;
        }

        boolean isComplete() {
            return totals.elapsedNanos >= Math.max(MIN_PERIOD_NANOS, minLatencyNanos);
        }

        boolean hasLittleBacklog() {
            return totals.backlogLeaseCount <= MIN_BACKLOG_SHARE * totals.leaseCount;
        }

        boolean needsPacing(double baseNanos) {
            boolean hasStall = 2.0 * (double) maxSampleNanos > totals.elapsedNanos;
            if (hasStall || !isSaturated || minLatencyNanos <= QUEUEING_FACTOR * baseNanos) return false;
            if (totals.enqueueCount <= totals.leaseCount || 2 * totals.backlogLeaseCount <= totals.leaseCount)
                return false;
            double handlerNanos = Math.max(0, backlogAttemptNanos / totals.backlogLeaseCount - maxLatencyNanos);
            double leasableCount =
                    totals.backlogLeaseCount * (handlerNanos + minLatencyNanos) / (handlerNanos + baseNanos);
            return leasableCount > MIN_LEASABLE_SHARE * totals.enqueueCount;
        }
    }

    /** With an exponential decay. */
    private final Totals recentTotals = new Totals();

    private Period period = new Period();
    private double minBaseNanos = Double.MAX_VALUE;
    private long endNanos = Long.MIN_VALUE;
    private double maxSize = Double.MAX_VALUE;

    /** Returns the cost that may be in progress. */
    double getMaxSize() {
        return maxSize;
    }

    void addSample(Sample sample, long nowNanos, boolean isSaturated, double baseNanos) {
        long sampleNanos = nowNanos - sample.startNanos;
        recentTotals.addSample(sample, sampleNanos, AVERAGING_NANOS / (AVERAGING_NANOS + (double) sampleNanos));
        period.addSample(sample, sampleNanos, isSaturated && sample.startNanos >= endNanos);
        if (period.isComplete() && baseNanos > 0) {
            minBaseNanos = Math.min(baseNanos, MAX_BASE_GROWTH_FACTOR * minBaseNanos);
            if (period.needsPacing(minBaseNanos)) endNanos = nowNanos + DURATION_NANOS;
            else if (period.hasLittleBacklog()) endNanos = Long.MIN_VALUE;
            period = new Period();
        } else if (sample.startNanos < endNanos && nowNanos >= endNanos) {
            period = new Period();
        }
        maxSize = nowNanos < endNanos ? computeMaxSize(sample.getMeanNanos()) : Double.MAX_VALUE;
    }

    private double computeMaxSize(double latencyNanos) {
        Totals totals = recentTotals;
        double factor = ENQUEUES_PER_BACKLOG_LEASE * totals.backlogLeaseCount / Math.max(1, totals.enqueueCount)
                + GROWTH_FACTOR * (1 - totals.backlogLeaseCount / Math.max(1, totals.leaseCount));
        // By Little's law.
        return Math.max(MIN_SIZE, factor * totals.finishedCost / totals.elapsedNanos * latencyNanos);
    }
}
