import assert from "node:assert";
import { createCallError, OrderingKeySuspendedError, type FenceqError } from "./errors.js";
import type { EnqueueTaskResponse, Problem } from "./protocol.js";
import { KeyOrder, TaskPosition, type PendingEnqueue, type PendingResume } from "./task-position.js";
import { digestContent } from "./task-request.js";
import { getTimeMillis } from "./time.js";

/** Beyond this many failed positions, all keys are suspended, because dropping one could reorder its key. */
const MAX_FAILED_POSITIONS = 500_000;
const MAX_RESOLVED_TASKS = 100_000;

const SUSPENSION_OF_ALL_KEYS =
  `all ordering keys are suspended because more than ${MAX_FAILED_POSITIONS} failed enqueues are unresolved; ` +
  "call resumeAllOrderingKeys";

/**
 * The positions of all unconfirmed tasks, and the results of their calls. A task's first call fixes its position, which
 * stays until the task is committed or its key is resumed. Repeats, duplicates and refusals neither move nor remove it.
 */
export class PositionTable {
  readonly ordersByKey = new Map<string, KeyOrder>();
  /**
   * The content digests of the tasks that are committed although a call for them has failed, the oldest first. That call
   * may still be repeated.
   */
  readonly digestsByResolvedTask = new Map<string, string | undefined>();
  areAllKeysSuspended = false;
  lastCallIndex = 0;
  private readonly positionsByTask = new Map<string, TaskPosition>();
  private failedPositionCount = 0;

  getOrCreateOrder(orderingKey: string): KeyOrder {
    let order = this.ordersByKey.get(orderingKey);
    if (!order) this.ordersByKey.set(orderingKey, (order = new KeyOrder(orderingKey)));
    return order;
  }

  /** Adds `call` to its task's position, or to a new last one of `order`. */
  addCall(call: PendingEnqueue, order: KeyOrder): void {
    call.callIndex = ++this.lastCallIndex;
    const { queue, taskKey, after } = call.task;
    const identity = `${queue.length},${order.orderingKey.length},${queue}${order.orderingKey}${taskKey}`;
    let position = this.positionsByTask.get(identity);
    if (!position) {
      position = new TaskPosition(identity, order, call);
      const resolvedDigest = this.digestsByResolvedTask.get(identity);
      position.mayBeDuplicate = resolvedDigest !== undefined && resolvedDigest === digestContent(call.task);
      position.mayBeApplied = position.mayBeDuplicate;
      order.insertPosition(position);
      this.positionsByTask.set(identity, position);
    } else if (position.isFailed()) {
      this.failedPositionCount--;
    } else if (!call.hasSamePayload(position.calls[0])) {
      position.mustBeSentAlone = true;
    }
    position.pendingResumes?.forEach((resume) => {
      resume.repeat ??= { callIndex: call.callIndex, callMillis: getTimeMillis() };
    });
    // The application's own predecessor can delay the task, and would then delay the earlier ones of a batch.
    position.mustBeSentAlone ||= after !== undefined;
    position.calls.push(call);
    call.position = position;
  }

  /** Confirms `call`, and as duplicates the calls of its task that wait with the same payload and predecessor. */
  confirmCall(call: PendingEnqueue, response: EnqueueTaskResponse): void {
    const { position } = call;
    finishCall(call);
    call.succeed(response);
    for (const duplicate of position.calls.filter((other) => other.state === "WAITING" && other.isConfirmedBy(call))) {
      duplicate.leaveAtomicBatch();
      finishCall(duplicate);
      duplicate.succeed({ ...response, duplicate: true });
    }
    if (position.calls.length === 0) {
      this.removePosition(position);
      if (position.hasFailedCall) this.addResolvedTask(position, digestContent(call.task));
      return;
    }
    // The remaining calls have another payload or predecessor. Their refusal suspends only later calls.
    movePosition(position, position.calls[0].callIndex);
    position.isSent = position.mayBeApplied = false;
  }

  /** Gives up the calls of `position` that preceded the resume. */
  applyResume(position: TaskPosition, { repeat }: PendingResume): void {
    if (!repeat) {
      this.removeFailedPosition(position);
    } else if (repeat.callIndex > position.firstCallIndex) {
      movePosition(position, repeat.callIndex);
      position.firstCallMillis = repeat.callMillis;
      position.historyId = undefined;
      position.requiresResume = false;
    }
  }

  failCall(call: PendingEnqueue, problem: Problem): void {
    const { position } = call;
    position.hasOwnFailure = true;
    position.causeQueue = position.queue;
    this.finishFailedCall(call, createCallError(problem, position.mayBeApplied));
  }

  /** Fails `call` because of the earlier position `cause`, or without one because all keys are suspended. */
  rejectCall(call: PendingEnqueue, cause?: TaskPosition): void {
    const { position } = call;
    if (cause && !position.hasOwnFailure) position.causeQueue = cause.causeQueue;
    const detail = cause?.describeSuspension() ?? SUSPENSION_OF_ALL_KEYS;
    this.finishFailedCall(call, new OrderingKeySuspendedError(detail, position.mayBeApplied || position.isSent));
  }

  /** A lookup has found the task of `position`. */
  resolveFailedPosition(position: TaskPosition): void {
    this.removeFailedPosition(position);
    this.addResolvedTask(position, position.contentDigest);
  }

  removeFailedPosition(position: TaskPosition): void {
    assert(position.isFailed(), "the position has not failed");
    this.failedPositionCount--;
    this.removePosition(position);
  }

  private finishFailedCall(call: PendingEnqueue, failure: FenceqError): void {
    const { position } = call;
    finishCall(call);
    position.hasFailedCall = true;
    position.order.pipelineEnd = undefined;
    call.fail(failure);
    if (!position.isFailed()) return;
    position.contentDigest = digestContent(call.task);
    position.checkedCallIndex = this.lastCallIndex;
    position.mustBeSentAlone = false;
    if (++this.failedPositionCount > MAX_FAILED_POSITIONS) {
      this.areAllKeysSuspended = true;
      this.removeFailedPosition(position);
    }
  }

  private removePosition(position: TaskPosition): void {
    const { identity, order } = position;
    position.isRemoved = true;
    this.positionsByTask.delete(identity);
    order.removePosition(position);
    if (order.positionCount === 0) this.ordersByKey.delete(order.orderingKey);
  }

  private addResolvedTask({ identity }: TaskPosition, digest: string | undefined): void {
    this.digestsByResolvedTask.set(identity, digest);
    if (this.digestsByResolvedTask.size <= MAX_RESOLVED_TASKS) return;
    const [oldestIdentity] = this.digestsByResolvedTask.keys();
    this.digestsByResolvedTask.delete(oldestIdentity);
  }
}

function movePosition(position: TaskPosition, firstCallIndex: number): void {
  position.order.removePosition(position);
  position.firstCallIndex = firstCallIndex;
  position.order.insertPosition(position);
}

function finishCall(call: PendingEnqueue): void {
  const { calls, order } = call.position;
  assert(call.state !== "FINISHED", "a call has two results");
  calls.splice(calls.indexOf(call), 1);
  call.state = "FINISHED";
  if (order.pipelineEnd === call) order.pipelineEnd = undefined;
}
