package io.fenceq.store.stream;

import java.util.concurrent.TimeUnit;

/**
 * Limits the share of the time in which a copy of rows uses a group, by the latency of that group's commits. The copy runs without
 * pauses while commits are about as fast as they have been, and keeps a sixteenth of its speed when they are not.
 */
public final class StreamThrottle {
    private static final long TOLERATED_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** The reader applies no commits during a pause. */
    private static final long MAX_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final double MIN_PAUSE_RATIO = 0.125;
    private static final double MAX_PAUSE_RATIO = 15;
    private static final double RECOVERY_FACTOR = 0.9;

    /** Lets the baseline follow a lasting change, such as a more distant majority. */
    private static final double BASELINE_GROWTH_FACTOR = 1.002;

    private double baselineNanos = Double.POSITIVE_INFINITY;
    private double pauseRatio;

    /** Records the duration of a small commit that ran during or right after a page. */
    public synchronized void recordCommit(long latencyNanos) {
        baselineNanos = Math.min(baselineNanos * BASELINE_GROWTH_FACTOR, (double) latencyNanos);
        pauseRatio = latencyNanos > baselineNanos + TOLERATED_DELAY_NANOS
                ? Math.min(MAX_PAUSE_RATIO, Math.max(MIN_PAUSE_RATIO, 2 * pauseRatio))
                : pauseRatio * RECOVERY_FACTOR;
    }

    /** Returns the pause after a page that took {@code pageNanos}. */
    public synchronized long computePauseNanos(long pageNanos) {
        return pauseRatio < MIN_PAUSE_RATIO ? 0 : Math.min(MAX_PAUSE_NANOS, (long) (pauseRatio * pageNanos));
    }
}
