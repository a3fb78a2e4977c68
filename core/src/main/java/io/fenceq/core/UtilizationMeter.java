package io.fenceq.core;

import static io.fenceq.core.common.Context.MILLISECOND;

import io.fenceq.core.environment.Clock;

/** The share of a core that one thread has used in the last period. */
final class UtilizationMeter {
    private static final long MIN_PERIOD_NANOS = 500 * MILLISECOND;

    private final Clock clock;
    private long periodStartNanos;
    private long periodStartCpuNanos;
    private volatile double utilization;

    UtilizationMeter(Clock clock) {
        this.clock = clock;
        periodStartNanos = clock.getNanos();
    }

    /** Called now and then on the measured thread. Returns whether a period has ended. */
    boolean takeSample() {
        long elapsedNanos = clock.getNanos() - periodStartNanos;
        if (elapsedNanos < MIN_PERIOD_NANOS) return false;
        long cpuNanos = clock.getCpuNanos();
        utilization = (double) (cpuNanos - periodStartCpuNanos) / (double) elapsedNanos;
        periodStartCpuNanos = cpuNanos;
        periodStartNanos += elapsedNanos;
        return true;
    }

    /** May be called on any thread. */
    double getUtilization() {
        return utilization;
    }
}
