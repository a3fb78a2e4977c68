package io.fenceq.core.admission;

import static io.fenceq.core.common.Context.SECOND;

/** The highest recent throughput of enqueues. It is a lower bound of the capacity that depends on no latency. */
final class PeakThroughput {
    /** Halves an outdated peak in about 35 periods. An outage of any length is one period. */
    private static final double DECAY_FACTOR = 0.98;

    private static final long MIN_PERIOD_NANOS = SECOND;

    private double costPerNano;
    private long periodStartNanos;
    private long periodCost;

    double getCostPerNano() {
        return costPerNano;
    }

    void recordStart(int cost, long nowNanos) {
        long periodNanos = nowNanos - periodStartNanos;
        if (periodNanos >= MIN_PERIOD_NANOS) {
            costPerNano = Math.max(DECAY_FACTOR * costPerNano, (double) periodCost / (double) periodNanos);
            periodCost = 0;
        }
        if (periodCost == 0) periodStartNanos = nowNanos;
        periodCost += cost;
    }
}
