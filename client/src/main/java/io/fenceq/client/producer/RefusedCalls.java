package io.fenceq.client.producer;

import io.fenceq.client.connection.ClientEnvironment;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * The enqueues that back off for long after OVERLOADED. Each accepted enqueue ends the backoff of the oldest one. After a stall,
 * they would otherwise wait for seconds while new calls pass. These retries cannot outnumber the successes.
 */
final class RefusedCalls {
    /** A shorter backoff is not ended early. */
    static final long MIN_BACKOFF_MILLIS = 250;

    private record Backoff(long deadlineMillis, long sequence, Runnable retryAction) {}

    private final ClientEnvironment environment;
    private final NavigableSet<Backoff> backoffs =
            new TreeSet<>(Comparator.comparingLong(Backoff::deadlineMillis).thenComparingLong(Backoff::sequence));
    private long nextSequence;

    RefusedCalls(ClientEnvironment environment) {
        this.environment = environment;
    }

    /** Runs {@code retryAction} once, after at most {@code delayMillis}. */
    void scheduleRetry(long delayMillis, long deadlineMillis, Runnable retryAction) {
        var backoff = new Backoff(deadlineMillis, nextSequence++, retryAction);
        backoffs.add(backoff);
        environment.schedule(delayMillis, () -> {
            if (backoffs.remove(backoff)) retryAction.run();
        });
    }

    void retryOldestCall() {
        Backoff oldest = backoffs.pollFirst();
        if (oldest != null) oldest.retryAction.run();
    }
}
