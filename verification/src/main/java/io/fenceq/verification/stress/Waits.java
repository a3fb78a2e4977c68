package io.fenceq.verification.stress;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Waits for conditions by polling. */
final class Waits {
    private static final long POLL_INTERVAL_MILLIS = 10;

    private Waits() {}

    /** Returns whether {@code condition} held within {@code timeout}. */
    @CanIgnoreReturnValue
    static boolean waitUntil(BooleanSupplier condition, Duration timeout) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadlineNanos > 0) return false;
            Thread.sleep(POLL_INTERVAL_MILLIS);
        }
        return true;
    }

    static double getSecondsSince(long startNanos) {
        return (System.nanoTime() - startNanos) / 1e9;
    }
}
