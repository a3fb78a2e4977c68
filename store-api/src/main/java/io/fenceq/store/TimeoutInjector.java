package io.fenceq.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ScheduledExecutorService;

/** Injects the faults that {@link WriteTimeouts} describes. It is used on the one thread of its executor. */
@SuppressWarnings("FutureReturnValueIgnored") // Injected delays are never cancelled.
public final class TimeoutInjector {
    /** A late write that would exceed this total is dropped instead. */
    private static final long MAX_LATE_WRITE_BYTES = 128 << 20;

    private enum Fault {
        REPLY_LOST,
        DROPPED,
        APPLIED_LATE
    }

    private static final List<Fault> FAULTS = List.of(Fault.values());

    private final WriteTimeouts timeouts;
    private final ScheduledExecutorService executor;
    private final SplittableRandom random = new SplittableRandom();
    private long lateWriteBytes;

    public TimeoutInjector(WriteTimeouts timeouts, ScheduledExecutorService executor) {
        this.timeouts = timeouts;
        this.executor = executor;
    }

    /** Returns whether the caller should pass its next write request to {@link #injectTimeout}. */
    public boolean drawTimeout() {
        return random.nextDouble() < timeouts.rate();
    }

    /** Runs {@code reportUnknown} after the timeout, and {@code applyWrite} now, never or after the timeout. */
    public void injectTimeout(int writeBytes, Runnable applyWrite, Runnable reportUnknown) {
        executor.schedule(reportUnknown, timeouts.timeoutMillis(), MILLISECONDS);
        switch (FAULTS.get(random.nextInt(FAULTS.size()))) {
            case REPLY_LOST -> applyWrite.run();
            case APPLIED_LATE -> applyLate(writeBytes, applyWrite);
            case DROPPED -> {}
        }
    }

    private void applyLate(int writeBytes, Runnable applyWrite) {
        if (lateWriteBytes + writeBytes > MAX_LATE_WRITE_BYTES) return;
        lateWriteBytes += writeBytes;
        executor.schedule(
                () -> {
                    lateWriteBytes -= writeBytes;
                    applyWrite.run();
                },
                timeouts.timeoutMillis() + 1 + random.nextLong(WriteTimeouts.MAX_LATENESS_MILLIS),
                MILLISECONDS);
    }
}
