import { getTimeMillis } from "./time.js";

const INITIAL_BACKOFF_MILLIS = 10;
const MAX_BACKOFF_MILLIS = 2_000;
const MAX_TOKENS = 1_000;
const TOKENS_PER_SUCCESS = 0.2;
const TOKENS_PER_MILLI = 0.01;

/** Returns between half and all of `initialMillis * 2^retryCount`, which is limited to `maxMillis`. */
export function computeBackoffMillis(initialMillis: number, maxMillis: number, retryCount: number): number {
  return Math.ceil((Math.min(maxMillis, initialMillis * 2 ** retryCount) * (1 + Math.random())) / 2);
}

/** Returns the delay of a retry that follows `retryCount` earlier ones, without regard to the budget. */
export function drawRetryDelayMillis(retryCount: number): number {
  return computeBackoffMillis(INITIAL_BACKOFF_MILLIS, MAX_BACKOFF_MILLIS, retryCount);
}

/**
 * Jittered exponential backoff with a retry budget. A retry costs a token, and successes and time earn tokens. Without
 * a token a retry waits for the maximum backoff, so an outage of any size causes a bounded burst of retries.
 */
export class RetryPolicy {
  private tokens = MAX_TOKENS;
  private refillTimeMillis = getTimeMillis();

  recordSuccess(): void {
    this.tokens += TOKENS_PER_SUCCESS;
  }

  /** Spends a token and returns the delay of a retry that follows `retryCount` earlier ones. */
  reserveRetryDelayMillis(retryCount: number): number {
    const nowMillis = getTimeMillis();
    this.tokens = Math.min(MAX_TOKENS, this.tokens + (nowMillis - this.refillTimeMillis) * TOKENS_PER_MILLI);
    this.refillTimeMillis = nowMillis;
    const hasToken = this.tokens >= 1;
    if (hasToken) this.tokens--;
    return computeBackoffMillis(hasToken ? INITIAL_BACKOFF_MILLIS : MAX_BACKOFF_MILLIS, MAX_BACKOFF_MILLIS, retryCount);
  }
}
