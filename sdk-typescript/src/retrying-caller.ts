import type { Exchange } from "./broker-stream.js";
import { EnqueueWindow, isSampled, type WindowCall } from "./enqueue-windows.js";
import { createProblem, findWaitingQuery, type EnqueueTaskRequest, type Operation, type Problem } from "./protocol.js";
import type { Request, Response } from "./protocol.js";
import { MIN_BACKOFF_MILLIS, RefusedCalls } from "./refused-calls.js";
import { findFirstTask, type RequestRouter } from "./request-router.js";
import { drawRetryDelayMillis, RetryPolicy } from "./retry-policy.js";
import { createUnorderedCallOrder, type PendingEnqueue, type TaskPosition } from "./task-position.js";
import { getTimeMillis, schedule } from "./time.js";

/** No enqueue waits longer at a broker, so a longer timeout is not sent. */
const MAX_SENT_TIMEOUT_MILLIS = 3000;

export interface Call {
  readonly operation: Operation;
  readonly request: Request;
  readonly byteCount: number;
  /** Of the first task of an enqueue with an ordering key. */
  readonly position?: TaskPosition;
  /** The calls of the request's tasks, if they have an ordering key. */
  readonly batch?: readonly PendingEnqueue[];
  readonly deadlineMillis: number;
  /** Present if the request gets only one try, and only while this call is pipelined. */
  pipelinedCall?: PendingEnqueue;
}

/**
 * Receives the last response. If any task of an EnqueueTasks request was refused, it is that problem. `mayBeApplied`
 * tells whether some try was applied or may still be, although `response` is a problem.
 */
export type CallCallback = (response: Response, mayBeApplied: boolean) => void;

/**
 * Repeats a request until it succeeds, fails with a problem that is not retryable, or reaches its deadline. Under
 * overload, enqueues wait in an EnqueueWindow.
 */
export class RetryingCaller {
  private readonly retryPolicy = new RetryPolicy();
  private readonly refusedCalls = new RefusedCalls();
  /** By `formatDestination`. */
  private readonly windowsByDestination = new Map<string, EnqueueWindow>();

  constructor(private readonly router: RequestRouter) {}

  /** Returns whether the enqueues of the partition of `task` wait for permits. */
  isThrottled(task: EnqueueTaskRequest): boolean {
    return this.findWindow(task) !== undefined;
  }

  call(call: Call, callback: CallCallback): void {
    const { request, byteCount, position, pipelinedCall } = call;
    // The wait of a query extends the deadline, and all tries share that wait.
    const query = findWaitingQuery(request);
    const waitMillis = query?.waitMillis ?? 0;
    const waitEndMillis = waitMillis > 0 ? getTimeMillis() + waitMillis : 0;
    const deadlineMillis = call.deadlineMillis + Math.max(0, waitMillis);
    const task = findFirstTask(request);
    const taskCount = request.enqueueTasks?.tasks.length ?? 1;
    const startMillis = getTimeMillis();
    let retryCount = 0;
    let mayBeApplied = false;
    /** The window whose permits the current try has used. A hint can change the task's destination meanwhile. */
    let window: EnqueueWindow | undefined;
    const fail = (problem: Problem) => callback({ id: 0, problem }, mayBeApplied);
    const sendPermitted = () => {
      const timeoutMillis = Math.max(1, Math.ceil(deadlineMillis - getTimeMillis()));
      if (task && timeoutMillis < MAX_SENT_TIMEOUT_MILLIS) request.timeoutMillis = timeoutMillis;
      if (query && waitMillis > 0) query.waitMillis = Math.max(0, Math.ceil(waitEndMillis - getTimeMillis()));
      this.router.send(exchange);
    };
    const send = () => {
      window = task && this.findWindow(task);
      if (!task || !window) {
        sendPermitted();
        return;
      }
      const windowCall: WindowCall = { taskCount, startMillis, deadlineMillis, sendPermitted, onExpired: fail };
      // The repeat of a try in doubt is likely to be a cheap duplicate.
      if (mayBeApplied || (retryCount === 0 && isSampled(task.taskKey))) window.sendCall(windowCall);
      else window.submitCall(windowCall, retryCount > 0);
    };
    const scheduleRetry = (problem: Problem, isStreamLost: boolean) => {
      let delayMillis = 0;
      // While other calls wait for the window, a retry only takes the turn of one of them, so it needs no budget.
      if (!isStreamLost && window?.hasWaitingCalls()) delayMillis = drawRetryDelayMillis(retryCount++);
      else if (!isStreamLost) delayMillis = this.retryPolicy.reserveRetryDelayMillis(retryCount++);
      if (getTimeMillis() + delayMillis >= deadlineMillis) return false;
      exchange.deadlineMillis = deadlineMillis;
      if (isStreamLost) sendPermitted();
      else if (task && problem.code === "OVERLOADED" && delayMillis >= MIN_BACKOFF_MILLIS)
        this.refusedCalls.scheduleRetry(delayMillis, deadlineMillis, send);
      else schedule(delayMillis, send);
      return true;
    };
    const onResponse = (response: Response, isStreamLost: boolean) => {
      const problem = findProblem(call, response);
      // A missing predecessor says nothing about the broker's capacity.
      if (task && !(pipelinedCall && problem?.code === "PREDECESSOR_MISSING")) {
        const refusal = problem?.code === "OVERLOADED" ? problem : undefined;
        if (!window?.isOpen) window = this.findWindow(task) ?? (refusal && this.openWindow(task, refusal));
        window?.recordResponse(taskCount, problem);
      }
      if (!problem) {
        this.retryPolicy.recordSuccess();
        if (task) this.refusedCalls.retryOldestCall();
        callback(response, true);
        return;
      }
      mayBeApplied ||= problem.code === "OUTCOME_UNKNOWN" || isPartlyApplied(response);
      // A repair is not idempotent: its repeat could also retry or redrive the task's next failure.
      const isUnsafe = mayBeApplied && call.operation.startsWith("repair");
      if (!problem.retryable || isUnsafe || pipelinedCall || !scheduleRetry(problem, isStreamLost)) fail(problem);
    };
    const exchange: Exchange = {
      request,
      byteCount,
      deadlineMillis,
      onResponse,
      confirmSend: pipelinedCall && (() => pipelinedCall.state === "PIPELINED"),
      findRefusal: () => position?.findRefusal(),
      getCallOrder: (nowMillis, history) => {
        if (!position) return task && createUnorderedCallOrder(nowMillis - startMillis);
        const callOrder = position.getCallOrder(nowMillis, history);
        if (callOrder) setTaskAges(call, nowMillis);
        return callOrder;
      },
    };
    send();
  }

  private findWindow(task: EnqueueTaskRequest): EnqueueWindow | undefined {
    if (this.windowsByDestination.size === 0) return undefined;
    return this.windowsByDestination.get(formatDestination(task, this.router.findPartition(task)));
  }

  private openWindow(task: EnqueueTaskRequest, refusal: Problem): EnqueueWindow {
    const partition = this.router.findPartition(task);
    const destination = formatDestination(task, partition);
    const window = new EnqueueWindow(refusal, partition !== undefined, () =>
      this.windowsByDestination.delete(destination),
    );
    this.windowsByDestination.set(destination, window);
    return window;
  }
}

/** The CallOrder of a batch has only the age of its first task. */
function setTaskAges({ request, batch }: Call, nowMillis: number): void {
  if (!request.enqueueTasks || !batch) return;
  const tasks = request.enqueueTasks.tasks.map((task, index) => ({
    ...task,
    ageMillis: Math.floor(nowMillis - batch[index].position.firstCallMillis),
  }));
  request.enqueueTasks = { ...request.enqueueTasks, tasks };
}

/** Without a hint, all partitions of a queue are one destination. */
function formatDestination({ queue }: EnqueueTaskRequest, partition: number | undefined): string {
  return `${partition ?? ""} ${queue}`;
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
