package io.fenceq.client.connection;

import java.util.random.RandomGenerator;

/**
 * Jittered exponential backoff with a retry budget. A retry costs a token, and successes and time earn tokens. Without
 * a token a retry waits for the maximum backoff, so an outage of any size causes a bounded burst of retries.
 */
public final class RetryPolicy {
    private static final long INITIAL_BACKOFF_MILLIS = 10;
    private static final long MAX_BACKOFF_MILLIS = 2_000;
    private static final double MAX_TOKENS = 1_000;
    private static final double TOKENS_PER_SUCCESS = 0.2;
    private static final double TOKENS_PER_MILLI = 0.01;

    private final ClientEnvironment environment;
    private double tokens = MAX_TOKENS;
    private long refillTimeMillis;

    public RetryPolicy(ClientEnvironment environment) {
        this.environment = environment;
        this.refillTimeMillis = environment.getTimeMillis();
    }

    /** Returns between half and all of {@code initialMillis * 2^retryCount}, which is limited to {@code maxMillis}. */
    static long computeBackoffMillis(RandomGenerator random, long initialMillis, long maxMillis, int retryCount) {
        long limitMillis = Math.min(maxMillis, initialMillis << Math.min(retryCount, 20));
        return random.nextLong(limitMillis / 2, limitMillis + 1);
    }

    public void recordSuccess() {
        tokens += TOKENS_PER_SUCCESS;
    }

    /** Spends a token and returns the delay of a retry that follows {@code retryCount} earlier ones. */
    public long reserveRetryDelayMillis(int retryCount) {
        long nowMillis = environment.getTimeMillis();
        tokens = Math.min(MAX_TOKENS, tokens + (double) (nowMillis - refillTimeMillis) * TOKENS_PER_MILLI);
        refillTimeMillis = nowMillis;
        if (tokens < 1) return computeBackoffMillis(environment.getRandom(), MAX_BACKOFF_MILLIS, MAX_BACKOFF_MILLIS, 0);
        tokens--;
        return drawDelayMillis(retryCount);
    }

    /** Like {@link #reserveRetryDelayMillis}, without the budget. */
    public long drawDelayMillis(int retryCount) {
        return computeBackoffMillis(environment.getRandom(), INITIAL_BACKOFF_MILLIS, MAX_BACKOFF_MILLIS, retryCount);
    }
}
