package io.fenceq.core.gateway.routing;

import static io.fenceq.core.common.Context.MILLISECOND;
import static io.fenceq.core.common.Context.SECOND;

import io.fenceq.core.common.Context;

/** Notices that a gateway has not run. The requests that it reads next may have waited in their sockets since then. */
public final class PauseDetector {
    private static final long MIN_PAUSE_NANOS = 2 * SECOND;

    /** In checks of 100 ms: the time in which the gateway reads what its sockets have buffered. */
    private static final int CHECKS_AFTER_PAUSE = 10;

    /** Checks are this far apart, instead of 100 ms, if the thread waits for a CPU, or has much input per iteration. */
    private static final long MIN_LATE_INTERVAL_NANOS = 103 * MILLISECOND;

    private static final int CHECKS_AFTER_LAG = 20;

    private final Context context;
    private long lastCheckNanos;
    private long pauseNanos;
    private int remainingCheckCount;
    private int remainingLagCheckCount;

    PauseDetector(Context context) {
        this.context = context;
        lastCheckNanos = context.getNanos();
    }

    void recordCheck() {
        long intervalNanos = context.getNanos() - lastCheckNanos;
        lastCheckNanos += intervalNanos;
        if (intervalNanos >= MIN_LATE_INTERVAL_NANOS) remainingLagCheckCount = CHECKS_AFTER_LAG;
        else if (remainingLagCheckCount > 0) remainingLagCheckCount--;
        if (intervalNanos >= MIN_PAUSE_NANOS) {
            pauseNanos += intervalNanos;
            remainingCheckCount = CHECKS_AFTER_PAUSE;
        } else if (remainingCheckCount > 0 && --remainingCheckCount == 0) {
            pauseNanos = 0;
        }
    }

    /** Returns whether a check of the last 2 s was late, as on a thread that is short of CPU. */
    public boolean isLagging() {
        return remainingLagCheckCount > 0;
    }

    /** Returns how long a pause may have delayed a request that is read now. */
    public long getPauseMillis() {
        long intervalNanos = context.getNanos() - lastCheckNanos;
        return (pauseNanos + (intervalNanos >= MIN_PAUSE_NANOS ? intervalNanos : 0)) / MILLISECOND;
    }
}
