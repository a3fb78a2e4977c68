package io.fenceq.store.raft.state;

import java.util.concurrent.TimeUnit;

/**
 * Spreads the free space of the active {@link MutationBuffer} over the expected wait for the next one. When the disk falls
 * behind, commits then slow down instead of stopping, and admission control can shed the bulk work. For the apply thread.
 */
final class ApplyPacer {
    /** A shorter wait is no stall, and a burst of this length is not delayed. */
    private static final long TOLERANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** RocksDB accepts several buffers at once after each flush, so one short wait must not reset the estimate. */
    private static final double WAIT_DECAY_FACTOR = 0.9;

    private long waitStartNanos;
    private long expectedWaitNanos;
    private long observedWaitNanos;
    private long dueNanos;
    private double previousFreeFraction = 1;

    /** Call it when an empty buffer becomes active, and the preparation of the next one starts. */
    void startBuffer(long nowNanos) {
        expectedWaitNanos = Math.max(observedWaitNanos, (long) (WAIT_DECAY_FACTOR * expectedWaitNanos));
        observedWaitNanos = 0;
        previousFreeFraction = 1;
        waitStartNanos = nowNanos;
        dueNanos = nowNanos - TOLERANCE_NANOS;
    }

    /** Returns the delay after an entry that leaves {@code freeFraction} of the buffer, while the next one is not ready. */
    long computeDelayNanos(double freeFraction, long nowNanos) {
        observedWaitNanos = nowNanos - waitStartNanos;
        // The estimate can be too low, so some space always remains for a wait as long again.
        long remainingWaitNanos = Math.max(expectedWaitNanos - observedWaitNanos, observedWaitNanos);
        double usedShare = 1 - freeFraction / previousFreeFraction;
        previousFreeFraction = freeFraction;
        long delayNanos = Math.max(dueNanos - nowNanos, -TOLERANCE_NANOS) + (long) (usedShare * remainingWaitNanos);
        dueNanos = nowNanos + delayNanos;
        return Math.max(0, delayNanos);
    }
}
