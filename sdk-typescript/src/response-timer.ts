import { findWaitingQuery, type Request } from "./protocol.js";

/** Slightly above the 5 s after which a broker answers with a timeout. */
const UNANSWERED_TIMEOUT_MILLIS = 5_250;
const RESPONSE_TIMEOUT_MILLIS = 15_000;
/** A frame gets the time to reach the broker at this rate, which is 256 kbit/s. */
const MIN_BYTES_PER_MILLI = 32;

export interface SentRequest {
  readonly exchange: { readonly request: Request; deadlineMillis: number };
  /** The size of the requests in its frame. */
  readonly frameBytes: number;
  waitedMillis: number;
}

/**
 * Times the unanswered requests of one stream. Time counts only while the link shows no progress toward a response, so
 * a request that waits behind others on a slow link is neither sent again nor taken for a lost one.
 */
export class ResponseTimer {
  /** Request IDs increase on a stream, so the broker has received all requests up to this one. */
  private highestAnsweredId = 0;
  private highestAnsweredIdAtLastTick = 0;

  recordResponse(requestId: number): void {
    this.highestAnsweredId = Math.max(this.highestAnsweredId, requestId);
  }

  /**
   * Adds `waitedMillis` to the requests, which are in the order of their IDs, and sets the deadline of each timed-out
   * one to `nowMillis`. Returns whether the stream seems to lose them: one is overdue, and no later one was answered.
   */
  countTick(requestsById: ReadonlyMap<number, SentRequest>, waitedMillis: number, nowMillis: number): boolean {
    const hasProgress = this.highestAnsweredId > this.highestAnsweredIdAtLastTick;
    let isLosingRequests = false;
    let maxFrameBytes = 0;
    for (const [id, sent] of requestsById) {
      const { request } = sent.exchange;
      sent.waitedMillis = hasProgress && id > this.highestAnsweredIdAtLastTick ? 0 : sent.waitedMillis + waitedMillis;
      maxFrameBytes = Math.max(maxFrameBytes, sent.frameBytes);
      const transferMillis = Math.floor(maxFrameBytes / MIN_BYTES_PER_MILLI);
      const waitMillis = (request.leaseTasks ?? findWaitingQuery(request))?.waitMillis ?? 0;
      const lateMillis = sent.waitedMillis - transferMillis - Math.max(0, waitMillis);
      if (lateMillis >= RESPONSE_TIMEOUT_MILLIS) sent.exchange.deadlineMillis = nowMillis;
      isLosingRequests ||= id > this.highestAnsweredId && lateMillis >= getUnansweredTimeoutMillis(request);
    }
    this.highestAnsweredIdAtLastTick = this.highestAnsweredId;
    return isLosingRequests;
  }
}

/** Other operations than those on one task can take several steps of 5 s at the broker. */
function getUnansweredTimeoutMillis(request: Request): number {
  const { enqueueTask, enqueueTasks, getTask, extendLease, completeTask, failTask, releaseTask } = request;
  const operation = enqueueTask ?? enqueueTasks ?? getTask ?? extendLease ?? completeTask ?? failTask ?? releaseTask;
  return operation ? UNANSWERED_TIMEOUT_MILLIS : RESPONSE_TIMEOUT_MILLIS;
}
