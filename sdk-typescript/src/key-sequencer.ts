import assert from "node:assert";
import { findOvertakingCalls, findUnblockedPositions, isSendable, selectCalls } from "./enqueue-batches.js";
import { createCallError, OrderingKeySuspendedError, type FenceqError } from "./errors.js";
import { OrderingGroups } from "./ordering-groups.js";
import { createProblem } from "./protocol.js";
import type { EnqueueTaskResponse, Problem, Response } from "./protocol.js";
import type { CallCallback, RetryingCaller } from "./retrying-caller.js";
import { TaskPosition, type PendingEnqueue } from "./task-position.js";
import { digestContent } from "./task-request.js";
import { getTimeMillis, schedule } from "./time.js";

/** Beyond this many markers, all keys are suspended, because dropping a marker could reorder its key. */
const MAX_MARKERS = 500_000;
/** Beyond this many rejected tasks of one key, their order is not kept, so only a resume ends the suspension. */
const MAX_REJECTED_PER_KEY = 10_000;
const MAX_COMMITTED_MARKERS = 100_000;
const LOOKUP_TIMEOUT_MILLIS = 1_000;

const UNRESOLVED_PREDECESSOR = createProblem("UNAVAILABLE", "an earlier task of its ordering key is unresolved");

/** Its repeat passes the markers after `firstCallIndex`, up to `maxPassedCallIndex`. */
interface CommittedTask {
  contentDigest?: string;
  firstCallIndex: number;
  firstCallMillis: number;
  maxPassedCallIndex: number;
}

/**
 * Keeps call order per ordering group and ordering key, by one rule: a task's first call fixes its position in its key,
 * and the position stays until the task is committed or the key is resumed. Repeats, duplicates and refusals neither
 * move nor remove it. A task is sent only after, or together with, all earlier ones of its group. Queues of unknown
 * group are assumed to share one, which is always safe. See journal/producer-order.md.
 *
 * A position whose calls have all failed is a marker. A call behind a marker first looks the marker's task up, because
 * a late try or another client may have committed it with the same content, and is rejected otherwise.
 */
export class KeySequencer {
  readonly groups: OrderingGroups;
  /** A removed position stays in its list until the next scan. */
  private readonly positionsByKey = new Map<string, TaskPosition[]>();
  private readonly positionsByTask = new Map<string, TaskPosition>();
  /** The tasks that a lookup has found. They outlast the suspension, until a repeat of the failed call succeeds. */
  private readonly committedMarkersByTask = new Map<string, CommittedTask>();
  private markerCount = 0;
  private changedKeys = new Set<string>();
  private areAllKeysSuspended = false;
  private lastCallIndex = 0;

  constructor(private readonly caller: RetryingCaller) {
    this.groups = new OrderingGroups(caller, (key) => this.scheduleScan(key));
  }

  /** Adds `enqueue` to its task's position, or to a new last one; with a `refusal`, it fails there. */
  add(enqueue: PendingEnqueue, refusal?: Problem): void {
    const key = enqueue.task.orderingKey;
    if (key === undefined) {
      this.sendUnordered(enqueue, refusal);
      return;
    }
    enqueue.callIndex = ++this.lastCallIndex;
    const positions = this.positionsByKey.get(key) ?? [];
    this.positionsByKey.set(key, positions);
    const previous = positions.at(-1);
    let position = this.positionsByTask.get(enqueue.taskId);
    // The event that resolves the previous position scans the key. A scan per call would take quadratic time.
    const awaitsPrevious = !position && previous?.queue === enqueue.task.queue && previous.calls.length > 0;
    if (!position) {
      position = new TaskPosition(enqueue);
      positions.push(position);
      this.positionsByTask.set(position.taskId, position);
    } else if (position.isMarker()) {
      this.markerCount--;
    } else if (!enqueue.hasSamePayload(position.calls[0])) {
      position.mustBeSentAlone = true;
    }
    position.calls.push(enqueue);
    this.moveAheadOfLaterMarker(enqueue, position, positions);
    if (refusal) {
      this.fail(enqueue, refusal);
      this.scheduleScan(key);
    } else if (!previous && !this.areAllKeysSuspended && !enqueue.atomicBatch) {
      this.sendInOrder(key, [enqueue], position);
    } else if (!awaitsPrevious) {
      this.scheduleScan(key);
    }
  }

  /** Rejects the enqueues behind the markers of the group of `queue`, and removes all those positions. */
  resumeKey(queue: string, key: string): void {
    this.removeMarkers(
      key,
      (marker) => queue === marker.causeQueue || this.groups.compareQueues(queue, marker.queue) === "SAME_GROUP",
    );
  }

  resumeAllKeys(): void {
    for (const key of [...this.positionsByKey.keys()]) this.removeMarkers(key, () => true);
    this.areAllKeysSuspended = false;
  }

  /**
   * After a restore, the replay of a confirmed task would look like a new task, and the repeat of a later, failed one
   * would overtake it. So a suspended key refuses both until it is resumed. An owner refuses such a repeat too, which
   * covers a recovery, and a client that has never reached the old cluster.
   */
  requireResumeOfMarkers(): void {
    this.committedMarkersByTask.clear();
    for (const position of this.positionsByTask.values()) position.requiresResume ||= position.hasEndedFirstCall();
  }

  /**
   * The repeat of a task that a lookup has found is not rejected for the failure of a later task. It is still sent,
   * because the cluster may no longer have the task.
   */
  private moveAheadOfLaterMarker(enqueue: PendingEnqueue, position: TaskPosition, positions: TaskPosition[]): void {
    const task = this.committedMarkersByTask.get(position.taskId);
    if (!task || digestContent(enqueue.task) !== task.contentDigest) return;
    position.mayBeApplied = true;
    const index = positions.findIndex(
      (other) =>
        other === position ||
        (other.isMarker() &&
          other.firstCallIndex > task.firstCallIndex &&
          other.firstCallIndex <= task.maxPassedCallIndex),
    );
    if (positions[index] !== position) position.firstCallMillis = task.firstCallMillis;
    position.firstCallIndex = positions[index].firstCallIndex;
    positions.splice(positions.indexOf(position), 1);
    positions.splice(index, 0, position);
    this.scheduleScan(position.orderingKey);
  }

  private removeMarkers(key: string, isResumed: (marker: TaskPosition) => boolean): void {
    const positions = this.positionsByKey.get(key) ?? [];
    this.failStoppedCalls(positions, false);
    for (const position of positions) if (position.isMarker() && isResumed(position)) this.removeMarker(position);
    this.scheduleScan(key);
  }

  /** Scans after the current callback, however many positions of the key it changes. */
  private scheduleScan(key: string): void {
    if (this.changedKeys.size === 0) queueMicrotask(() => this.scanChangedKeys());
    this.changedKeys.add(key);
  }

  private scanChangedKeys(): void {
    const keys = this.changedKeys;
    this.changedKeys = new Set();
    for (const key of keys) this.scanKey(key);
  }

  /** Rejects the calls behind a marker, and sends those that nothing earlier blocks. */
  private scanKey(key: string): void {
    const allPositions = this.positionsByKey.get(key) ?? [];
    this.failStoppedCalls(allPositions, true);
    const positions = allPositions.filter((position) => !position.isRemoved);
    if (positions.length === 0) this.positionsByKey.delete(key);
    else this.positionsByKey.set(key, positions);
    this.startLookups(key, positions);
    for (const unblocked of findUnblockedPositions(positions, this.groups)) {
      const batch = selectCalls(unblocked);
      if (isSendable(batch, unblocked)) this.sendInOrder(key, batch, unblocked[0]);
      else this.resolveUnsendableBatch(key, batch, unblocked);
    }
    this.scheduleDeadlineScan(key, positions);
  }

  /** A confirmed task has no position, so only a lookup tells its repeat from a new task that overtakes a failed one. */
  private resolveUnsendableBatch(key: string, batch: PendingEnqueue[], positions: TaskPosition[]): void {
    const calls = findOvertakingCalls(batch, positions);
    for (const call of calls) {
      if (call.isLookupStarted) continue;
      call.isLookupStarted = true;
      this.sendLookup(this.getPosition(call), digestContent(call.task), call.deadlineMillis, (response) => {
        call.lookupResponse = response;
        this.scheduleScan(key);
      });
    }
    if (calls.some((call) => !call.lookupResponse)) return;
    const hasNewTask = calls.some(({ lookupResponse }) => lookupResponse?.problem && !lookupResponse.problem.retryable);
    for (const call of batch) {
      if (hasNewTask) this.reject(call, positions[0].describeSuspension(), positions[0]);
      else if (call.state === "WAITING") this.fail(call, UNRESOLVED_PREDECESSOR);
    }
    this.scheduleScan(key);
  }

  /** A call behind a marker that needs a lookup waits if `mayAwaitLookup`, and fails otherwise. */
  private failStoppedCalls(positions: TaskPosition[], mayAwaitLookup: boolean): void {
    const nowMillis = getTimeMillis();
    const markersByQueue = new Map<string, TaskPosition>();
    let rejectedCount = 0;
    for (const position of positions) {
      if (position.isRemoved) continue;
      const firstMarker = markersByQueue.get(position.queue);
      if (position.requiresResume && !firstMarker) markersByQueue.set(position.queue, position);
      for (const call of [...position.calls]) {
        if (call.state === "WAITING") this.failIfStopped(call, markersByQueue.values(), mayAwaitLookup, nowMillis);
      }
      if (!position.isMarker()) continue;
      if (!firstMarker) markersByQueue.set(position.queue, position);
      if (position.hasOwnFailure || position.mayBeApplied) continue;
      if (++rejectedCount > MAX_REJECTED_PER_KEY && firstMarker) {
        firstMarker.requiresResume = true;
        this.removeMarker(position);
      }
    }
  }

  /** A repeat has a later deadline than the calls that wait behind it, so its result can be too late for them. */
  private scheduleDeadlineScan(key: string, positions: TaskPosition[]): void {
    let sentDeadlineMillis = -Infinity;
    for (const { calls } of positions) {
      for (const { state, deadlineMillis } of calls) {
        if (state === "SENT") sentDeadlineMillis = Math.max(sentDeadlineMillis, deadlineMillis);
      }
      const oldestCall = calls.at(0);
      if (oldestCall?.state !== "WAITING") continue;
      if (oldestCall.hasDeadlineTimer || oldestCall.deadlineMillis >= sentDeadlineMillis) continue;
      oldestCall.hasDeadlineTimer = true;
      // A timer can fire up to 1 ms before getTimeMillis reaches its time.
      schedule(Math.max(0, oldestCall.deadlineMillis - getTimeMillis()) + 1, () => this.scheduleScan(key));
    }
  }

  private failIfStopped(
    entry: PendingEnqueue,
    earlierMarkers: Iterable<TaskPosition>,
    mayAwaitLookup: boolean,
    nowMillis: number,
  ): void {
    let mayBeSuspended = false;
    for (const marker of earlierMarkers) {
      const { queue, requiresResume } = marker;
      const relation = this.groups.compareQueues(entry.task.queue, queue);
      if (relation === "SAME_GROUP") {
        const isOutdated = marker.checkedCallIndex < entry.callIndex && nowMillis < entry.deadlineMillis;
        if (mayAwaitLookup && isOutdated && marker.contentDigest !== undefined && !requiresResume) {
          this.lookUpTask(marker, entry.deadlineMillis);
          return;
        }
        this.reject(entry, marker.describeSuspension(), marker);
        return;
      }
      mayBeSuspended ||= relation !== "OTHER_GROUP";
    }
    if (this.areAllKeysSuspended) {
      const cause = `more than ${MAX_MARKERS} failed enqueues are unresolved`;
      this.reject(entry, `all ordering keys are suspended because ${cause}; call resumeAllOrderingKeys`);
    } else if (nowMillis >= entry.deadlineMillis || (mayBeSuspended && !mayAwaitLookup)) {
      this.fail(entry, UNRESOLVED_PREDECESSOR);
    }
  }

  private lookUpTask(marker: TaskPosition, deadlineMillis: number): void {
    if (marker.isLookupPending) return;
    marker.isLookupPending = true;
    const callIndex = this.lastCallIndex;
    const { orderingKey, contentDigest } = marker;
    this.sendLookup(marker, contentDigest, deadlineMillis, (response) => {
      marker.isLookupPending = false;
      marker.checkedCallIndex = Math.max(marker.checkedCallIndex, callIndex);
      const isUnchanged = marker.isMarker() && marker.contentDigest === contentDigest && !marker.requiresResume;
      if (response.getTask && isUnchanged) this.recordCommittedTask(marker);
      this.scheduleScan(orderingKey);
    });
  }

  private sendLookup(
    { queue, taskKey, orderingKey }: TaskPosition,
    contentDigest: string | undefined,
    deadlineMillis: number,
    callback: CallCallback,
  ): void {
    this.caller.call(
      {
        operation: "getTask",
        request: { id: 0, getTask: { queue, taskKey, orderingKey, contentDigest } },
        byteCount: Buffer.byteLength(queue + taskKey + orderingKey) + 64,
        deadlineMillis: Math.min(deadlineMillis, getTimeMillis() + LOOKUP_TIMEOUT_MILLIS),
      },
      callback,
    );
  }

  private recordCommittedTask(marker: TaskPosition): void {
    this.removeMarker(marker);
    const { contentDigest, firstCallIndex, firstCallMillis } = marker;
    this.addCommittedTask(marker.taskId, {
      contentDigest,
      firstCallIndex,
      firstCallMillis,
      maxPassedCallIndex: Infinity,
    });
  }

  private addCommittedTask(taskId: string, task: CommittedTask): void {
    this.committedMarkersByTask.set(taskId, task);
    const [oldestTaskId] = this.committedMarkersByTask.keys();
    if (this.committedMarkersByTask.size > MAX_COMMITTED_MARKERS) this.committedMarkersByTask.delete(oldestTaskId);
  }

  /** Looks up the unknown groups if a call waits and several queues are involved. */
  private startLookups(key: string, positions: TaskPosition[]): void {
    const queues = new Set(positions.map((position) => position.queue));
    if (queues.size === 1 || positions.every((position) => position.isSent || position.isMarker())) return;
    for (const queue of queues) this.groups.startLookup(queue, key);
  }

  private sendUnordered(enqueue: PendingEnqueue, refusal?: Problem): void {
    const callback: CallCallback = (response, mayBeApplied) => {
      if (response.problem) enqueue.fail(createCallError(response.problem, mayBeApplied));
      else enqueue.succeed(getResult(response, 0));
    };
    if (refusal) callback({ id: 0, problem: refusal }, false);
    else this.sendBatch([enqueue], undefined, callback);
  }

  private sendInOrder(key: string, batch: PendingEnqueue[], firstPosition: TaskPosition): void {
    for (const call of batch) this.getPosition(call).isSent = true;
    this.sendBatch(batch, firstPosition, (response, mayBeApplied) => {
      if (response.problem) this.failBatch(key, batch, response.problem, mayBeApplied);
      else this.confirmBatch(key, batch, response);
    });
  }

  private sendBatch(batch: PendingEnqueue[], position: TaskPosition | undefined, callback: CallCallback): void {
    let deadlineMillis = Infinity;
    let byteCount = 0;
    for (const entry of batch) {
      entry.state = "SENT";
      deadlineMillis = Math.min(deadlineMillis, entry.deadlineMillis);
      byteCount += entry.byteCount;
    }
    const operation = batch.length === 1 ? "enqueueTask" : "enqueueTasks";
    const request =
      batch.length === 1
        ? { id: 0, enqueueTask: batch[0].task }
        : { id: 0, enqueueTasks: { tasks: batch.map((entry) => entry.task) } };
    this.caller.call({ operation, request, byteCount, deadlineMillis, position }, callback);
  }

  private confirmBatch(key: string, batch: PendingEnqueue[], response: Response): void {
    const positions = this.positionsByKey.get(key) ?? [];
    let removedCount = 0;
    for (const [index, call] of batch.entries()) {
      const position = this.getPosition(call);
      const result = getResult(response, index);
      call.state = "FINISHED";
      call.succeed(result);
      for (const other of position.calls) {
        if (other.state === "WAITING" && other.hasSamePayload(call)) confirmDuplicate(other, result);
      }
      position.calls = position.calls.filter((other) => other.state !== "FINISHED");
      if (position.calls.length === 0) {
        const { firstCallIndex, firstCallMillis } = this.committedMarkersByTask.get(position.taskId) ?? position;
        this.removePosition(position);
        // Another failed call with this task may still be repeated.
        if (firstCallIndex !== call.callIndex || position.hasOwnFailure)
          this.addCommittedTask(position.taskId, {
            contentDigest: digestContent(call.task),
            firstCallIndex,
            firstCallMillis,
            maxPassedCallIndex: this.lastCallIndex,
          });
        removedCount++;
      } else {
        // The remaining calls reuse the task key for another payload. Their conflict suspends only later calls.
        position.firstCallIndex = position.calls[0].callIndex;
        position.isSent = position.mayBeApplied = false;
      }
    }
    if (removedCount < batch.length) positions.sort((first, second) => first.firstCallIndex - second.firstCallIndex);
    if (removedCount === positions.length) this.positionsByKey.delete(key);
    else this.scheduleScan(key);
  }

  /** A retryable `problem` is final only for the oldest call, whose deadline the request had. */
  private failBatch(key: string, batch: PendingEnqueue[], problem: Problem, mayBeApplied: boolean): void {
    const oldestCall = batch.reduce((oldest, call) => (call.deadlineMillis < oldest.deadlineMillis ? call : oldest));
    for (const call of batch) {
      const position = this.getPosition(call);
      position.isSent = false;
      position.mayBeApplied ||= mayBeApplied;
      if (problem.precedesDataLoss) {
        call.state = "WAITING";
        position.requiresResume = true;
      } else if (batch.length === 1 || call.atomicBatch || (call === oldestCall && problem.retryable)) {
        if (problem.code === "QUEUE_NOT_FOUND") this.groups.forgetQueue(position.queue);
        this.fail(call, problem);
      } else {
        call.state = "WAITING";
        position.mustBeSentAlone ||= !problem.retryable;
      }
    }
    this.scheduleScan(key);
  }

  private fail(entry: PendingEnqueue, problem: Problem): void {
    const position = this.getPosition(entry);
    position.hasOwnFailure = true;
    position.causeQueue = position.queue;
    this.finishFailedCall(entry, position, createCallError(problem, position.mayBeApplied));
  }

  private reject(entry: PendingEnqueue, detail: string, marker?: TaskPosition): void {
    const position = this.getPosition(entry);
    if (marker && !position.hasOwnFailure) position.causeQueue = marker.causeQueue;
    this.finishFailedCall(entry, position, new OrderingKeySuspendedError(detail, position.mayBeApplied));
  }

  private finishFailedCall(call: PendingEnqueue, position: TaskPosition, failure: FenceqError): void {
    call.state = "FINISHED";
    position.calls.splice(position.calls.indexOf(call), 1);
    call.fail(failure);
    if (!position.isMarker()) return;
    position.contentDigest = digestContent(call.task);
    position.checkedCallIndex = this.lastCallIndex;
    position.mustBeSentAlone = false;
    if (++this.markerCount > MAX_MARKERS) {
      this.areAllKeysSuspended = true;
      this.removeMarker(position);
    }
  }

  private getPosition(call: PendingEnqueue): TaskPosition {
    const position = this.positionsByTask.get(call.taskId);
    assert(position, "a pending call has no position");
    return position;
  }

  private removeMarker(marker: TaskPosition): void {
    this.markerCount--;
    this.removePosition(marker);
  }

  private removePosition(position: TaskPosition): void {
    position.isRemoved = true;
    this.positionsByTask.delete(position.taskId);
    this.committedMarkersByTask.delete(position.taskId);
  }
}

function confirmDuplicate(call: PendingEnqueue, { taskId, partition, state }: EnqueueTaskResponse): void {
  call.atomicBatch?.splice(call.atomicBatch.indexOf(call), 1);
  call.state = "FINISHED";
  call.succeed({ taskId, partition, state, duplicate: true, original: undefined });
}

/** RetryingCaller has checked that a successful response has a result for every task. */
function getResult(response: Response, index: number): EnqueueTaskResponse {
  return (response.enqueueTask ?? response.enqueueTasks?.results[index].task) as EnqueueTaskResponse;
}
