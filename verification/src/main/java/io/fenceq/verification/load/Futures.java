package io.fenceq.verification.load;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntFunction;

/** Runs many asynchronous operations with limited concurrency. */
public final class Futures {
    private Futures() {}

    /**
     * Starts {@code operation} for each index below {@code count} on this thread, and waits for all of them.
     *
     * @throws IOException if one fails, or if none ends within {@code progressTimeout}
     */
    public static void runAll(
            int count,
            int maxConcurrency,
            Duration progressTimeout,
            String purpose,
            IntFunction<CompletionStage<?>> operation)
            throws IOException, InterruptedException {
        var permits = new Semaphore(maxConcurrency);
        var firstError = new AtomicReference<Throwable>();
        // The last maxConcurrency iterations only collect the permits of the operations in flight.
        for (int index = 0; index < count + maxConcurrency; index++) {
            if (!permits.tryAcquire(progressTimeout.toNanos(), TimeUnit.NANOSECONDS)) {
                throw new IOException("cannot " + purpose + ": no progress for " + progressTimeout.toSeconds() + " s");
            }
            Throwable error = firstError.get();
            if (error != null) {
                throw new IOException("cannot " + purpose + ": " + error.getMessage(), error);
            }
            if (index < count) {
                operation.apply(index).whenComplete((result, failure) -> {
                    if (failure != null) {
                        firstError.compareAndSet(null, RunContext.unwrapError(failure));
                    }
                    permits.release();
                });
            }
        }
    }
}
