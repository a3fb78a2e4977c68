import type { Exchange } from "./broker-stream.js";
import { countDueElements, insertByDeadline } from "./deadline-order.js";
import type { RequestRouter } from "./request-router.js";
import { createProblem, findWaitingQuery } from "./protocol.js";
import type { Operation, Problem, Request, Response } from "./protocol.js";
import { RetryPolicy } from "./retry-policy.js";
import type { TaskPosition } from "./task-position.js";
import { getTimeMillis, schedule } from "./time.js";

/** No enqueue waits longer at a broker, so a longer timeout is not sent. */
const MAX_SENT_TIMEOUT_MILLIS = 3000;
/** A call yields only to one that is older by more than the longest backoff. */
const MIN_YIELD_AGE_MILLIS = 3000;

export interface Call {
  readonly operation: Operation;
  readonly request: Request;
  readonly byteCount: number;
  /** Of the first task of an enqueue with an ordering key. */
  readonly position?: TaskPosition;
  readonly deadlineMillis: number;
}

/**
 * Receives the last response. If any task of an EnqueueTasks request was refused, it is that problem. `mayBeApplied`
 * tells whether some try was applied or may still be, although `response` is a problem.
 */
export type CallCallback = (response: Response, mayBeApplied: boolean) => void;

interface RetryingCall {
  readonly deadlineMillis: number;
  /** Present for an enqueue. */
  readonly queue?: string;
  hasYielded: boolean;
  sendRequest(): void;
}

/** The scheduled retry of a refused enqueue. Another call can take it over. */
interface Backoff {
  /** That of `call`. */
  deadlineMillis: number;
  call: RetryingCall;
}

/**
 * Repeats a request until it succeeds, fails with a problem that is not retryable, or reaches its deadline.
 *
 * Under overload, an enqueue gives every second of its turns to the oldest refused one of its queue, and takes over
 * that one's backoff. Old calls thus go first without more tries, and a refusing partition cannot starve the others.
 */
export class RetryingCaller {
  private readonly retryPolicy = new RetryPolicy();
  /** The earliest deadline first. */
  private readonly backoffsByQueue = new Map<string, Backoff[]>();

  constructor(private readonly router: RequestRouter) {}

  call(call: Call, callback: CallCallback): void {
    let retryCount = 0;
    let mayBeApplied = false;
    const onResponse = (response: Response, isStreamLost: boolean) => {
      const problem = findProblem(call, response);
      if (!problem) {
        this.retryPolicy.recordSuccess();
        callback(response, true);
        return;
      }
      mayBeApplied ||= problem.code === "OUTCOME_UNKNOWN" || isPartlyApplied(response);
      // A repair is not idempotent: its repeat could also retry or redrive the task's next failure.
      const isUnsafe = mayBeApplied && call.operation.startsWith("repair");
      if (problem.retryable && !isUnsafe) {
        const delayMillis = isStreamLost ? 0 : this.retryPolicy.reserveRetryDelayMillis(retryCount++);
        if (getTimeMillis() + delayMillis < deadlineMillis) {
          exchange.deadlineMillis = deadlineMillis;
          if (isStreamLost) send();
          else this.scheduleRetry(retryingCall, problem, delayMillis);
          return;
        }
      }
      callback({ id: 0, problem }, mayBeApplied);
    };
    const { request, byteCount } = call;
    // The wait of a query extends the deadline, and all tries share that wait.
    const query = findWaitingQuery(request);
    const waitMillis = query?.waitMillis ?? 0;
    const waitEndMillis = waitMillis > 0 ? getTimeMillis() + waitMillis : 0;
    const deadlineMillis = call.deadlineMillis + Math.max(0, waitMillis);
    const exchange: Exchange = {
      request,
      byteCount,
      deadlineMillis,
      onResponse,
      findRefusal: () => call.position?.findRefusal(),
      getCallOrder: (nowMillis, history) => call.position?.getCallOrder(nowMillis, history),
    };
    const send = () => {
      const timeoutMillis = Math.max(1, Math.ceil(deadlineMillis - getTimeMillis()));
      if (timeoutMillis < MAX_SENT_TIMEOUT_MILLIS && call.operation.startsWith("enqueue")) {
        request.timeoutMillis = timeoutMillis;
      }
      if (query && waitMillis > 0) query.waitMillis = Math.max(0, Math.ceil(waitEndMillis - getTimeMillis()));
      this.router.send(exchange);
    };
    const queue = (request.enqueueTask ?? request.enqueueTasks?.tasks.at(0))?.queue;
    const retryingCall = { deadlineMillis, queue, hasYielded: false, sendRequest: send };
    this.sendOrYield(retryingCall);
  }

  private scheduleRetry(call: RetryingCall, problem: Problem, delayMillis: number): void {
    const { queue, deadlineMillis } = call;
    if (queue === undefined || problem.code !== "OVERLOADED") {
      schedule(delayMillis, () => this.sendOrYield(call));
      return;
    }
    const backoff = { deadlineMillis, call };
    const backoffs = this.backoffsByQueue.get(queue) ?? [];
    this.backoffsByQueue.set(queue, backoffs);
    insertByDeadline(backoffs, backoff);
    schedule(delayMillis, () => {
      backoffs.splice(backoffs.lastIndexOf(backoff, countDueElements(backoffs, backoff.deadlineMillis)), 1);
      if (backoffs.length === 0) this.backoffsByQueue.delete(queue);
      this.sendOrYield(backoff.call);
    });
  }

  private sendOrYield(call: RetryingCall): void {
    const backoffs = call.queue === undefined || call.hasYielded ? undefined : this.backoffsByQueue.get(call.queue);
    let sentCall = call;
    if (backoffs && call.deadlineMillis - backoffs[0].deadlineMillis >= MIN_YIELD_AGE_MILLIS) {
      const [oldest] = backoffs.splice(0, 1);
      sentCall = oldest.call;
      insertByDeadline(backoffs, Object.assign(oldest, { call, deadlineMillis: call.deadlineMillis }));
      call.hasYielded = true;
    }
    sentCall.hasYielded = false;
    sentCall.sendRequest();
  }
}

function findProblem({ operation, request }: Call, response: Response): Problem | undefined {
  if (response.problem) return response.problem;
  const results = response.enqueueTasks?.results;
  const refused = results?.find((result) => !result.task);
  const isComplete = response[operation] !== undefined && results?.length === request.enqueueTasks?.tasks.length;
  if (isComplete && !refused) return undefined;
  return refused?.problem ?? createProblem("OUTCOME_UNKNOWN", `the response has no result for ${operation}`);
}

function isPartlyApplied(response: Response): boolean {
  return (
    response.enqueueTasks?.results.some(({ task, problem }) => task ?? problem?.code === "OUTCOME_UNKNOWN") ?? false
  );
}
