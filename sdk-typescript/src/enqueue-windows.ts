import { insertByDeadline } from "./deadline-order.js";
import type { Problem } from "./protocol.js";
import { getTimeMillis, schedule } from "./time.js";

/** Also for a try that timed out, or had another retryable problem. */
const PERMITS_PER_REFUSED_TASK = 0.5;
/** A lasting overload then refuses one try in eleven, from which the broker recognizes it. */
const PERMITS_PER_ACCEPTED_TASK = 1.05;
/** Without recent refusals, or if only some partitions of the destination may be refusing. */
const FAST_PERMITS_PER_ACCEPTED_TASK = 1.5;
const RECENT_REFUSAL_MILLIS = 500;
const TICK_MILLIS = 50;
/**
 * A call stops waiting this long before its deadline, or after half of its timeout. The oldest calls go first, so under a
 * lasting overload every call would otherwise be sent too late for its response.
 */
const RESPONSE_MILLIS = 500;
const SAMPLE_INTERVAL = 64;

/** One try of an enqueue. */
export interface WindowCall {
  readonly taskCount: number;
  readonly startMillis: number;
  readonly deadlineMillis: number;
  sendPermitted(): void;
  /** The call's deadline is near, and `refusal` is the broker's last one. */
  onExpired(refusal: Problem): void;
}

/** Selects the same enqueues as brokers do. They bypass a window, so that the owner can estimate the demand. */
export function isSampled(firstTaskKey: string): boolean {
  let hash = 0;
  for (let index = 0; index < firstTaskKey.length; index++)
    hash = (Math.imul(hash, 31) + firstTaskKey.charCodeAt(index)) | 0;
  return (Math.imul(hash, 0x9e3779b9) >>> 16) % SAMPLE_INTERVAL === 0;
}

function computeWaitEndMillis({ startMillis, deadlineMillis }: WindowCall): number {
  return deadlineMillis - Math.min(RESPONSE_MILLIS, (deadlineMillis - startMillis) / 2);
}

/**
 * Limits the enqueues in flight to a partition whose broker has refused some. The others wait here, oldest first, which
 * costs neither side any CPU. Each task needs a permit, and the responses return permits, so the broker alone decides the
 * rate. See journal/enqueue-windows.md.
 */
export class EnqueueWindow {
  isOpen = true;
  /** The earliest deadline first. */
  private readonly retries: WindowCall[] = [];
  /** Those before `sentFirstTryCount` stay until the next tick, because each removal moves the whole array. */
  private readonly firstTries: WindowCall[] = [];
  private sentFirstTryCount = 0;
  /** The next tick ends them, so that no call ends while it is submitted. */
  private readonly lateCalls: WindowCall[] = [];
  private permitCount = 0;
  private lastRefusalMillis = getTimeMillis();
  /** A lower bound, because calls can be older than the window. */
  private inFlightCount = 0;

  /** Without `isOnePartition`, it covers all partitions of a queue. `onClosed` runs once the overload has ended. */
  constructor(
    private lastRefusal: Problem,
    private readonly isOnePartition: boolean,
    private readonly onClosed: () => void,
  ) {
    schedule(TICK_MILLIS, () => this.runTick());
  }

  hasWaitingCalls(): boolean {
    return this.retries.length > 0 || this.sentFirstTryCount < this.firstTries.length;
  }

  /** Sends `call` now, or at its turn. Retries go first. */
  submitCall(call: WindowCall, isRetry: boolean): void {
    if (isRetry) insertByDeadline(this.retries, call);
    else this.firstTries.push(call);
    this.sendWaitingCalls();
  }

  sendCall(call: WindowCall): void {
    this.permitCount -= call.taskCount;
    this.inFlightCount++;
    call.sendPermitted();
  }

  /** `problem` is absent if the try has succeeded. */
  recordResponse(taskCount: number, problem?: Problem): void {
    this.inFlightCount = Math.max(0, this.inFlightCount - 1);
    if (problem?.code === "OVERLOADED") {
      this.lastRefusal = problem;
      this.lastRefusalMillis = getTimeMillis();
    }
    if (problem?.retryable) {
      this.permitCount += taskCount * PERMITS_PER_REFUSED_TASK;
    } else if (this.isOnePartition && this.hasRecentRefusal()) {
      this.permitCount += taskCount * PERMITS_PER_ACCEPTED_TASK;
    } else {
      this.permitCount += taskCount * FAST_PERMITS_PER_ACCEPTED_TASK;
    }
    this.sendWaitingCalls();
  }

  private sendWaitingCalls(): void {
    while (this.permitCount > 0 && this.hasWaitingCalls()) {
      const call = this.retries.shift() ?? this.firstTries[this.sentFirstTryCount++];
      if (computeWaitEndMillis(call) <= getTimeMillis()) this.lateCalls.push(call);
      else this.sendCall(call);
    }
  }

  private hasRecentRefusal(): boolean {
    return getTimeMillis() - this.lastRefusalMillis < RECENT_REFUSAL_MILLIS;
  }

  private runTick(): void {
    // Refusals can use up all permits, and then no response would return any.
    if (this.inFlightCount === 0) this.permitCount = Math.max(this.permitCount, 1);
    this.sendWaitingCalls();
    this.firstTries.splice(0, this.sentFirstTryCount);
    this.sentFirstTryCount = 0;
    const nextTickMillis = getTimeMillis() + TICK_MILLIS;
    const expiredCalls = [this.retries, this.firstTries].flatMap((calls) => {
      const firstLiveIndex = calls.findIndex((call) => computeWaitEndMillis(call) > nextTickMillis);
      return calls.splice(0, firstLiveIndex < 0 ? calls.length : firstLiveIndex);
    });
    this.isOpen = this.hasWaitingCalls() || this.hasRecentRefusal();
    if (this.isOpen) schedule(TICK_MILLIS, () => this.runTick());
    else this.onClosed();
    for (const call of this.lateCalls.splice(0).concat(expiredCalls)) call.onExpired(this.lastRefusal);
  }
}
