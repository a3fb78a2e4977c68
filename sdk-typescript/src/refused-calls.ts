import { countDueElements, insertByDeadline } from "./deadline-order.js";
import { schedule } from "./time.js";

/** A shorter backoff is not ended early. */
export const MIN_BACKOFF_MILLIS = 250;

interface Backoff {
  readonly deadlineMillis: number;
  /** Absent once it has run. */
  retryAction?: () => void;
}

/**
 * The enqueues that back off for long after OVERLOADED. Each accepted enqueue ends the backoff of the oldest one. After
 * a stall, they would otherwise wait for seconds while new calls pass. These retries cannot outnumber the successes.
 */
export class RefusedCalls {
  /** The earliest deadline first. Ended backoffs are removed in bulk, because each removal moves the whole array. */
  private backoffs: Backoff[] = [];
  /** All backoffs before this index have ended. */
  private firstIndex = 0;
  private endedCount = 0;

  /** Runs `retryAction` once, after at most `delayMillis`. */
  scheduleRetry(delayMillis: number, deadlineMillis: number, retryAction: () => void): void {
    const backoff = { deadlineMillis, retryAction };
    this.firstIndex = Math.min(this.firstIndex, countDueElements(this.backoffs, deadlineMillis));
    insertByDeadline(this.backoffs, backoff);
    schedule(delayMillis, () => this.endBackoff(backoff));
  }

  retryOldestCall(): void {
    while (this.firstIndex < this.backoffs.length && !this.backoffs[this.firstIndex].retryAction) this.firstIndex++;
    if (this.firstIndex < this.backoffs.length) this.endBackoff(this.backoffs[this.firstIndex]);
  }

  private endBackoff(backoff: Backoff): void {
    const { retryAction } = backoff;
    if (!retryAction) return;
    backoff.retryAction = undefined;
    if (2 * ++this.endedCount > this.backoffs.length) {
      this.backoffs = this.backoffs.filter((other) => other.retryAction);
      this.firstIndex = 0;
      this.endedCount = 0;
    }
    retryAction();
  }
}
