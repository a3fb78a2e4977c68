import type { OrderingGroups, Relation } from "./ordering-groups.js";
import type { PositionTable } from "./position-table.js";
import { createProblem, type TaskStatus } from "./protocol.js";
import type { RetryingCaller } from "./retrying-caller.js";
import type { KeyOrder, PendingEnqueue, PendingResume, TaskPosition } from "./task-position.js";
import { digestContent } from "./task-request.js";
import { getTimeMillis } from "./time.js";

/** Beyond this many rejected tasks of one key, their order is not kept, so only a resume ends the suspension. */
const MAX_REJECTED_PER_KEY = 10_000;
const LOOKUP_TIMEOUT_MILLIS = 1_000;

const UNRESOLVED_PREDECESSOR = createProblem("UNAVAILABLE", "an earlier task of its ordering key is unresolved");

/**
 * Rejects the calls behind a failed position. It first looks the failed task up, because a late try or another client may
 * have committed it. It also looks up a call that is likely to be a duplicate, which commits nothing and so overtakes
 * nothing.
 */
export class KeySuspensions {
  constructor(
    private readonly caller: RetryingCaller,
    private readonly table: PositionTable,
    private readonly groups: OrderingGroups,
    private readonly onKeyChanged: (orderingKey: string) => void,
  ) {}

  /** Rejects the calls behind the failed positions of the group of `queue`, and removes all those positions. */
  resumeKey(queue: string, orderingKey: string): void {
    const order = this.table.ordersByKey.get(orderingKey);
    if (!order) return;
    this.failStoppedCalls(order, true);
    let followsResumedPosition = false;
    for (const position of order.listPositions()) {
      if (!position.isFailed()) continue;
      const resume: PendingResume = { queue, followsResumedPosition };
      const relation = queue === position.causeQueue ? "SAME_GROUP" : this.compareQueues(resume, position);
      if (relation === "SAME_GROUP") {
        this.table.removeFailedPosition(position);
        followsResumedPosition = true;
      } else if (relation === "UNKNOWN") {
        (position.pendingResumes ??= []).push(resume);
        this.groups.startLookup(queue, orderingKey);
        this.groups.startLookup(position.queue, orderingKey);
      }
    }
    this.onKeyChanged(orderingKey);
  }

  resumeAllKeys(): void {
    for (const order of [...this.table.ordersByKey.values()]) {
      this.failStoppedCalls(order, true);
      for (const position of order.listPositions()) {
        if (position.isFailed()) this.table.removeFailedPosition(position);
      }
      this.onKeyChanged(order.orderingKey);
    }
    this.table.areAllKeysSuspended = false;
  }

  /**
   * After a restore, the replay of a confirmed task would look like a new task, and the repeat of a later, failed one
   * would overtake it. So a suspended key refuses both until it is resumed. An owner refuses such a repeat too, which
   * covers a recovery, and a client that has never reached the old cluster.
   */
  requireResumeOfSuspendedKeys(): void {
    this.table.digestsByResolvedTask.clear();
    for (const order of this.table.ordersByKey.values()) {
      order.pipelineEnd = undefined;
      for (const position of order.listPositions()) position.requiresResume ||= position.hasEndedFirstCall();
    }
  }

  /**
   * Fails the waiting calls that are behind a failed position or past their deadline, unless a lookup may still help. A
   * resume waits neither for lookups nor for pipelined tries, whose retry would no longer find the failed position.
   */
  failStoppedCalls(order: KeyOrder, isResuming = false): void {
    this.decidePendingResumes(order);
    const nowMillis = getTimeMillis();
    const firstFailuresByQueue = new Map<string, TaskPosition>();
    let rejectedCount = 0;
    for (const position of order.listPositions()) {
      const firstFailure = firstFailuresByQueue.get(position.queue);
      // A pending resume can still move the position behind a later, failed one.
      if ((position.requiresResume || position.pendingResumes) && !firstFailure)
        firstFailuresByQueue.set(position.queue, position);
      for (const call of [...position.calls]) {
        if (isResuming && call.state === "PIPELINED" && firstFailuresByQueue.size > 0) position.returnCall(call, true);
        if (call.state === "WAITING") this.failIfStopped(call, firstFailuresByQueue.values(), isResuming, nowMillis);
      }
      if (!position.isFailed()) continue;
      if (!firstFailure) firstFailuresByQueue.set(position.queue, position);
      if (position.hasOwnFailure || position.mayBeApplied) continue;
      // The first failure of the queue stands for the dropped positions, so it must stay.
      if (++rejectedCount > MAX_REJECTED_PER_KEY && firstFailure && !firstFailure.pendingResumes) {
        firstFailure.requiresResume = true;
        this.table.removeFailedPosition(position);
      }
    }
  }

  /**
   * Fails an atomic `batch` that cannot be sent at `firstPosition`, unless lookups show that the tasks which are out of
   * order, or the failed ones between them, are committed.
   */
  resolveUnsendableBatch(batch: PendingEnqueue[], firstPosition: TaskPosition): void {
    const hasFailedPart = batch.some((call) => call.state !== "WAITING");
    if (!hasFailedPart && this.awaitBatchLookups(batch, firstPosition.order)) return;
    for (const call of batch) {
      if (!hasFailedPart) this.table.rejectCall(call, firstPosition);
      else if (call.state === "WAITING") this.table.failCall(call, UNRESOLVED_PREDECESSOR);
    }
    this.onKeyChanged(firstPosition.order.orderingKey);
  }

  /** Applies or drops each pending resume whose groups are no longer unknown. */
  private decidePendingResumes(order: KeyOrder): void {
    for (const position of order.listPositions()) {
      if (!position.pendingResumes) continue;
      const undecided = [];
      for (const resume of position.pendingResumes) {
        const relation = this.compareQueues(resume, position);
        if (relation === "UNKNOWN") undecided.push(resume);
        if (relation === "SAME_GROUP" && !position.isRemoved) this.table.applyResume(position, resume);
      }
      position.pendingResumes = undecided.length > 0 ? undecided : undefined;
    }
  }

  private compareQueues({ queue, followsResumedPosition }: PendingResume, position: TaskPosition): Relation {
    return this.groups.compareQueues(queue, position.queue, followsResumedPosition ? "SAME_GROUP" : "OTHER_GROUP");
  }

  private failIfStopped(
    call: PendingEnqueue,
    earlierFailures: Iterable<TaskPosition>,
    isResuming: boolean,
    nowMillis: number,
  ): void {
    const isPastDeadline = nowMillis >= call.deadlineMillis;
    let mayBeSuspended = false;
    for (const failure of earlierFailures) {
      const relation = this.groups.compareQueues(call.task.queue, failure.queue);
      if (relation === "SAME_GROUP" && !failure.pendingResumes) {
        if (isResuming || isPastDeadline || !this.awaitLookups(call, failure)) this.table.rejectCall(call, failure);
        return;
      }
      mayBeSuspended ||= relation !== "OTHER_GROUP";
    }
    if (this.table.areAllKeysSuspended) this.table.rejectCall(call);
    else if (isPastDeadline || (mayBeSuspended && isResuming)) this.table.failCall(call, UNRESOLVED_PREDECESSOR);
  }

  /** Starts the next lookup that can spare `call` its rejection, and returns whether one is pending. */
  private awaitLookups(call: PendingEnqueue, failure: TaskPosition): boolean {
    if (failure.requiresResume) return false;
    if (call.position.mayBeDuplicate && this.awaitOwnLookup(call)) return true;
    if (failure.checkedCallIndex >= call.callIndex || failure.contentDigest === undefined) return false;
    if (!failure.isLookupPending) this.lookUpFailedTask(failure, call.deadlineMillis);
    return true;
  }

  private awaitBatchLookups(batch: PendingEnqueue[], order: KeyOrder): boolean {
    const isOwnLookupPending = batch.map((call) => this.awaitOwnLookup(call)).includes(true);
    return isOwnLookupPending || order.listPositions().some((position) => position.isLookupPending);
  }

  private lookUpFailedTask(failure: TaskPosition, deadlineMillis: number): void {
    failure.isLookupPending = true;
    const callIndex = this.table.lastCallIndex;
    const { contentDigest } = failure;
    this.sendLookup(failure, contentDigest, deadlineMillis, (task) => {
      failure.isLookupPending = false;
      failure.checkedCallIndex = Math.max(failure.checkedCallIndex, callIndex);
      const isUnchanged = failure.isFailed() && failure.contentDigest === contentDigest && !failure.requiresResume;
      if (task && isUnchanged) this.table.resolveFailedPosition(failure);
    });
  }

  /** Looks the task of `call` up once, and returns whether that is pending. A lookup cannot check a predecessor. */
  private awaitOwnLookup(call: PendingEnqueue): boolean {
    if (call.lookup === "NOT_STARTED" && !call.task.after) {
      call.lookup = "PENDING";
      const { position } = call;
      this.sendLookup(position, digestContent(call.task), call.deadlineMillis, (task) => {
        call.lookup = "ENDED";
        if (!task || call.state !== "WAITING" || position.isSent || position.requiresResume) return;
        const { taskId, partition, state } = task;
        call.leaveAtomicBatch();
        this.table.confirmCall(call, { taskId, partition, state, duplicate: true, original: undefined });
      });
    }
    return call.lookup === "PENDING";
  }

  private sendLookup(
    { queue, taskKey, order: { orderingKey } }: TaskPosition,
    contentDigest: string | undefined,
    deadlineMillis: number,
    onEnded: (task?: TaskStatus) => void,
  ): void {
    this.caller.call(
      {
        operation: "getTask",
        request: { id: 0, getTask: { queue, taskKey, orderingKey, contentDigest } },
        byteCount: Buffer.byteLength(queue + taskKey + orderingKey) + 64,
        deadlineMillis: Math.min(deadlineMillis, getTimeMillis() + LOOKUP_TIMEOUT_MILLIS),
      },
      (response) => {
        onEnded(response.getTask);
        this.onKeyChanged(orderingKey);
      },
    );
  }
}
