import { randomInt } from "node:crypto";
import { findUnblockedPositions, isSendable, selectCalls } from "./enqueue-batches.js";
import { createCallError } from "./errors.js";
import { KeySuspensions } from "./key-suspensions.js";
import { OrderingGroups } from "./ordering-groups.js";
import { PositionTable } from "./position-table.js";
import type { EnqueueTaskRequest, EnqueueTaskResponse, Predecessor, Problem, Response } from "./protocol.js";
import type { Call, CallCallback, RetryingCaller } from "./retrying-caller.js";
import type { KeyOrder, PendingEnqueue, TaskPosition } from "./task-position.js";
import { digestContent, measurePredecessor } from "./task-request.js";
import { getTimeMillis, schedule } from "./time.js";

/** A busier key costs less CPU in batches, and one refusal wastes all later tries. */
const MAX_PIPELINED_TASKS = 100;
/** The largest range of `randomInt`. */
const CALL_ID_LIMIT = 2 ** 48;

/**
 * Keeps call order per ordering group and ordering key. A task is sent in one of two ways:
 *
 * - While all earlier tasks are in flight, it is pipelined: it gets one try that names its predecessor, which the owner
 *   checks.
 * - Otherwise, or if that try fails, it waits until no earlier task is unconfirmed, and goes together with the later ones.
 *
 * Queues of unknown group are assumed to share one, which is always safe. See journal/predecessor-check.md.
 */
export class KeySequencer {
  readonly groups: OrderingGroups;
  readonly suspensions: KeySuspensions;
  private readonly table = new PositionTable();
  private changedKeys = new Set<string>();

  constructor(private readonly caller: RetryingCaller) {
    const scheduleScan = (orderingKey: string) => this.scheduleScan(orderingKey);
    this.groups = new OrderingGroups(caller, scheduleScan);
    this.suspensions = new KeySuspensions(caller, this.table, this.groups, scheduleScan);
  }

  /** Gives `call` its position; with a `refusal`, it fails there. */
  addCall(call: PendingEnqueue, refusal?: Problem): void {
    const { orderingKey, queue } = call.task;
    if (orderingKey === undefined) {
      this.sendUnordered(call, refusal);
      return;
    }
    const order = this.table.getOrCreateOrder(orderingKey);
    const { last: previous, pipelineEnd: predecessor } = order;
    order.pipelineEnd = undefined;
    this.table.addCall(call, order);
    const isFirstCall = call.position.firstCallIndex === call.callIndex;
    const mayBeSentNow = isFirstCall && !call.atomicBatch && !this.table.areAllKeysSuspended;
    if (refusal) {
      this.table.failCall(call, refusal);
      this.scheduleScan(orderingKey);
    } else if (mayBeSentNow && !previous) {
      this.sendCalls([call], call.position);
    } else if (mayBeSentNow && predecessor && this.canPipeline(call, predecessor)) {
      this.pipelineCall(call, predecessor);
    } else if (!isFirstCall || previous?.queue !== queue || previous.isFailed()) {
      // Otherwise the event that resolves the previous position scans the key. A scan per call would take quadratic time.
      this.scheduleScan(orderingKey);
    }
  }

  /** A batch that repeats a failed task may also contain confirmed ones, which no later failure must suspend. */
  addAtomicBatch(batch: PendingEnqueue[], refusal?: Problem): void {
    for (const call of batch) this.addCall(call, refusal);
    if (refusal || !batch.some(({ position }) => position.hasFailedCall || position.mayBeDuplicate)) return;
    for (const { position } of batch) position.mayBeDuplicate = true;
  }

  private sendUnordered(call: PendingEnqueue, refusal?: Problem): void {
    const callback: CallCallback = (response, mayBeApplied) => {
      if (response.problem) call.fail(createCallError(response.problem, mayBeApplied));
      else call.succeed(getResult(response, 0));
    };
    if (refusal) callback({ id: 0, problem: refusal }, false);
    else this.caller.call(createCall([call.task], call.byteCount, call.deadlineMillis), callback);
  }

  private canPipeline({ position, task }: PendingEnqueue, predecessor: PendingEnqueue): boolean {
    return (
      !position.mustBeSentAlone &&
      position.order.positionCount <= MAX_PIPELINED_TASKS &&
      this.groups.compareQueues(task.queue, predecessor.task.queue) === "SAME_GROUP" &&
      !this.caller.isThrottled(task)
    );
  }

  private pipelineCall(call: PendingEnqueue, { task: earlierTask, callId }: PendingEnqueue): void {
    const after: Predecessor = {
      taskKey: earlierTask.taskKey,
      queue: earlierTask.queue === call.task.queue ? "" : earlierTask.queue,
      contentDigest: callId === undefined ? digestContent(earlierTask) : undefined,
      callId: callId ?? "0",
    };
    const { position, byteCount, deadlineMillis } = call;
    call.state = "PIPELINED";
    position.isSent = true;
    position.order.pipelineEnd = call;
    const task = addCallId(call);
    task.after = after;
    const request = createCall([task], byteCount + measurePredecessor(after), deadlineMillis, position);
    request.pipelinedCall = call;
    this.caller.call(request, (response, mayBeApplied) => {
      if (call.state !== "PIPELINED") return; // A resume has rejected it.
      if (response.problem) position.returnCall(call, mayBeApplied);
      else this.table.confirmCall(call, getResult(response, 0));
      this.scheduleScanUnlessPipelined(position.order);
    });
  }

  /** Sends `batch`, which no unconfirmed task of its group precedes. */
  private sendCalls(batch: PendingEnqueue[], firstPosition: TaskPosition): void {
    const { order } = firstPosition;
    const lastCall = batch[batch.length - 1];
    let mayBeFollowed = batch.length === order.positionCount && lastCall.position === order.last;
    let oldestCall = batch[0];
    let byteCount = 0;
    for (const call of batch) {
      const { position } = call;
      mayBeFollowed &&= !position.isSent && !position.mustBeSentAlone;
      call.state = "SENT";
      call.callId = undefined;
      position.isSent = true;
      byteCount += call.byteCount;
      if (call.deadlineMillis < oldestCall.deadlineMillis) oldestCall = call;
    }
    if (mayBeFollowed) order.pipelineEnd = lastCall;
    const tasks = batch.map((call) => (call === lastCall && batch.length > 1 ? addCallId(call) : call.task));
    this.caller.call(
      { ...createCall(tasks, byteCount, oldestCall.deadlineMillis, firstPosition), batch },
      (response, mayBeApplied) => {
        if (response.problem) this.failBatch(batch, oldestCall, response.problem, mayBeApplied);
        else batch.forEach((call, index) => this.table.confirmCall(call, getResult(response, index)));
        this.scheduleScanUnlessPipelined(order);
      },
    );
  }

  /** A retryable `problem` is final only for `oldestCall`, whose deadline the request had. */
  private failBatch(
    batch: PendingEnqueue[],
    oldestCall: PendingEnqueue,
    problem: Problem,
    mayBeApplied: boolean,
  ): void {
    for (const call of batch) {
      const { position } = call;
      position.returnCall(call, mayBeApplied);
      if (problem.precedesDataLoss) {
        position.requiresResume = true;
      } else if (batch.length === 1 || call.atomicBatch || (call === oldestCall && problem.retryable)) {
        if (problem.code === "QUEUE_NOT_FOUND") this.groups.forgetQueue(position.queue);
        this.table.failCall(call, problem);
      } else {
        position.mustBeSentAlone ||= !problem.retryable;
      }
    }
  }

  private scheduleScanUnlessPipelined(order: KeyOrder): void {
    if (!order.pipelineEnd && order.positionCount > 0) this.scheduleScan(order.orderingKey);
  }

  /** Scans after the current callback, however many positions of the key it changes. */
  private scheduleScan(orderingKey: string): void {
    if (this.changedKeys.size === 0) queueMicrotask(() => this.scanChangedKeys());
    this.changedKeys.add(orderingKey);
  }

  private scanChangedKeys(): void {
    const orderingKeys = this.changedKeys;
    this.changedKeys = new Set();
    for (const orderingKey of orderingKeys) {
      const order = this.table.ordersByKey.get(orderingKey);
      if (order) this.scanKey(order);
    }
  }

  /** Rejects the calls behind a failed position, and sends those that nothing earlier blocks. */
  private scanKey(order: KeyOrder): void {
    this.suspensions.failStoppedCalls(order);
    const positions = order.listPositions();
    this.startGroupLookups(order, positions);
    for (const unblocked of findUnblockedPositions(positions, this.groups)) {
      const batch = selectCalls(unblocked);
      if (isSendable(batch, unblocked)) this.sendCalls(batch, unblocked[0]);
      else this.suspensions.resolveUnsendableBatch(batch, unblocked[0]);
    }
    this.scheduleDeadlineScan(order, positions);
  }

  /** Looks up the unknown groups if a call waits and several queues are involved. */
  private startGroupLookups({ orderingKey }: KeyOrder, positions: TaskPosition[]): void {
    const queues = new Set<string>();
    for (const { queue, pendingResumes } of positions) {
      queues.add(queue);
      pendingResumes?.forEach((resume) => queues.add(resume.queue));
    }
    if (queues.size === 1 || positions.every((position) => position.isSent || position.isFailed())) return;
    for (const queue of queues) this.groups.startLookup(queue, orderingKey);
  }

  /** A repeat has a later deadline than the calls that wait behind it, so its result can be too late for them. */
  private scheduleDeadlineScan({ orderingKey }: KeyOrder, positions: TaskPosition[]): void {
    let sentDeadlineMillis = -Infinity;
    for (const { calls } of positions) {
      for (const { state, deadlineMillis } of calls) {
        if (state !== "WAITING") sentDeadlineMillis = Math.max(sentDeadlineMillis, deadlineMillis);
      }
      const oldestCall = calls.at(0);
      if (oldestCall?.state !== "WAITING") continue;
      if (oldestCall.hasDeadlineTimer || oldestCall.deadlineMillis >= sentDeadlineMillis) continue;
      oldestCall.hasDeadlineTimer = true;
      // A timer can fire up to 1 ms before getTimeMillis reaches its time.
      schedule(Math.max(0, oldestCall.deadlineMillis - getTimeMillis()) + 1, () => this.scheduleScan(orderingKey));
    }
  }
}

/** A successor must not take an old copy of the task for proof that the tasks before it are committed. */
function addCallId(call: PendingEnqueue): EnqueueTaskRequest {
  call.callId = String(randomInt(1, CALL_ID_LIMIT));
  return { ...call.task, callId: call.callId };
}

function createCall(
  tasks: EnqueueTaskRequest[],
  byteCount: number,
  deadlineMillis: number,
  position?: TaskPosition,
): Call {
  const operation = tasks.length === 1 ? "enqueueTask" : "enqueueTasks";
  const request = tasks.length === 1 ? { id: 0, enqueueTask: tasks[0] } : { id: 0, enqueueTasks: { tasks } };
  return { operation, request, byteCount, deadlineMillis, position };
}

/** RetryingCaller has checked that a successful response has a result for every task. */
function getResult(response: Response, index: number): EnqueueTaskResponse {
  return (response.enqueueTask ?? response.enqueueTasks?.results[index].task) as EnqueueTaskResponse;
}
