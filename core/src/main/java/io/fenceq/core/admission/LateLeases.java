package io.fenceq.core.admission;

import static io.fenceq.core.common.Context.MILLISECOND;

import io.fenceq.protocol.v1.TaskState;

/**
 * Measures the tasks that a saturated owner could not lease in the commit that created them. Such a task costs more, and
 * the ordering key or the worker's slot that it waits for is free again only after a commit. So more queueing would admit
 * more enqueues, and complete fewer tasks. See journal/late-leases.md.
 */
final class LateLeases {
    private static final double AVERAGING_NANOS = 100 * MILLISECOND;

    /** A lower latency would hardly speed up a worker whose attempts last longer than this many commits. */
    private static final int MAX_COMMITS_PER_ATTEMPT = 4;

    /** A few late leases must not slow the fill of another queue's backlog. */
    private static final double MAX_ENQUEUES_PER_LEASE = 16;

    /** A ready task can also be behind the backlog of a burst while slots are free, which a lower latency does not shorten. */
    private static final double READY_WEIGHT = 0.5;

    // Tasks, with an exponential decay.
    private double enqueueCount;
    private double leaseCount;
    private double lateCount;

    /** Returns what the lease of a task that was stored in {@code state} counts for. */
    static double computeWeight(TaskState state, long attemptNanos, long latencyNanos) {
        if (attemptNanos > MAX_COMMITS_PER_ATTEMPT * latencyNanos) return 0;
        return state == TaskState.READY ? READY_WEIGHT : 1;
    }

    /** Returns the recent share of late leases, from 0 to 1. */
    double getShare() {
        return lateCount / Math.max(1, Math.max(leaseCount, enqueueCount / MAX_ENQUEUES_PER_LEASE));
    }

    void addSample(Sample sample, long nowNanos, boolean isSaturated) {
        double factor = AVERAGING_NANOS / (AVERAGING_NANOS + (double) (nowNanos - sample.startNanos));
        enqueueCount = factor * (enqueueCount + sample.enqueuedTaskCount);
        leaseCount = factor * (leaseCount + sample.leaseCount);
        lateCount = factor * (lateCount + (isSaturated ? sample.lateLeaseCount : 0));
    }
}
