// The calls, positions and orders of KeySequencer, which refer to each other.
import assert from "node:assert";
import { isDeepStrictEqual } from "node:util";
import type { ReportedHistory } from "./broker-stream.js";
import type { FenceqError } from "./errors.js";
import type { CallOrder, EnqueueTaskRequest, EnqueueTaskResponse, Problem } from "./protocol.js";
import { getTimeMillis } from "./time.js";

/** No restore or recovery is faster, so a younger enqueue needs no CallOrder. */
const MIN_SENT_AGE_MILLIS = 100;

/** Returns the CallOrder of an enqueue without an ordering key, which a restore must not refuse. */
export function createUnorderedCallOrder(ageMillis: number): CallOrder | undefined {
  if (ageMillis < MIN_SENT_AGE_MILLIS) return undefined;
  return { ageMillis: 0, retryAgeMillis: Math.floor(ageMillis), knownHistoryIds: [], uploadMillis: 0 };
}

/** One call that enqueues a task. */
export class PendingEnqueue {
  /**
   * A PIPELINED call has one try in flight, which names an unconfirmed predecessor. No unconfirmed task precedes the
   * request of a SENT call, which is retried until its deadline.
   */
  state: "WAITING" | "PIPELINED" | "SENT" | "FINISHED" = "WAITING";
  /** The lookup of the call's own task, which may show that the call is a duplicate. */
  lookup: "NOT_STARTED" | "PENDING" | "ENDED" = "NOT_STARTED";
  /** The index among all keyed enqueues of the client, in call order. */
  callIndex = 0;
  /** The `callId` of the request in flight. Absent if no other unconfirmed task precedes this one. */
  callId?: string;
  hasDeadlineTimer = false;
  /** The tasks, this one included, that are sent together or not at all. They share this list. */
  atomicBatch?: PendingEnqueue[];
  private assignedPosition?: TaskPosition;

  constructor(
    readonly task: EnqueueTaskRequest,
    readonly byteCount: number,
    readonly deadlineMillis: number,
    readonly succeed: (response: EnqueueTaskResponse) => void,
    readonly fail: (error: FenceqError) => void,
  ) {}

  /** The task has an ordering key. */
  get position(): TaskPosition {
    assert(this.assignedPosition, "a pending call has no position");
    return this.assignedPosition;
  }

  set position(position: TaskPosition) {
    this.assignedPosition = position;
  }

  hasSamePayload(other: PendingEnqueue): boolean {
    const [payload, otherPayload] = [this.task.payload, other.task.payload];
    return payload !== undefined && otherPayload !== undefined && Buffer.compare(payload, otherPayload) === 0;
  }

  /** Returns whether the success of `other`, a call for the same task, proves what this call's would. */
  isConfirmedBy(other: PendingEnqueue): boolean {
    return this.hasSamePayload(other) && (!this.task.after || isDeepStrictEqual(this.task.after, other.task.after));
  }

  /** A duplicate commits nothing, so the other tasks stay atomic without it. */
  leaveAtomicBatch(): void {
    this.atomicBatch?.splice(this.atomicBatch.indexOf(this), 1);
  }
}

/**
 * A resume that has found a position failed, while the group of its queue or of the position's was unknown. The position
 * blocks its successors until a lookup shows whether the resume applies. See journal/resume-scope.md.
 */
export interface PendingResume {
  readonly queue: string;
  /** Whether a position to which the resume applies has preceded this one. That decides if a lookup is refused. */
  readonly followsResumedPosition: boolean;
  /** The task's first call after the resume. If the resume applies, that call fixes the position. */
  repeat?: { callIndex: number; callMillis: number };
}

/** A task's position in the order of its key, shared by all calls for that task. See PositionTable. */
export class TaskPosition {
  readonly queue: string;
  readonly taskKey: string;
  /** The calls without a result, in call order. */
  readonly calls: PendingEnqueue[] = [];
  previous?: TaskPosition;
  next?: TaskPosition;
  /** The `callIndex` by which the positions of a key are sorted. */
  firstCallIndex: number;
  firstCallMillis = getTimeMillis();
  /** The history ID that a stream had at `firstCallMillis`, if the task has been sent on such a stream. */
  historyId?: string;
  isSent = false;
  isRemoved = false;
  mayBeApplied = false;
  /** Its result must be known before any later task is sent. */
  mustBeSentAlone = false;
  /** A call for the task repeats a failed call or batch, although the task may be committed. */
  mayBeDuplicate = false;
  hasFailedCall = false;
  /** Whether a call has failed for another reason than an earlier task's failure. */
  hasOwnFailure = false;
  /** The queue of the task whose failure made this one fail. Resuming that queue removes this position too. */
  causeQueue: string;
  /** Identifies the content of the latest failed call. Absent if that call was invalid. */
  contentDigest?: string;
  isLookupPending = false;
  /** The task was still unresolved after the calls up to this index, so those need no further lookup. */
  checkedCallIndex = 0;
  /** The order of the key is no longer known, so committing this task must not end the suspension. */
  requiresResume = false;
  /** Absent if there are none. */
  pendingResumes?: PendingResume[];

  /** `identity` is equal for all calls with one queue, ordering key and task key. */
  constructor(
    readonly identity: string,
    readonly order: KeyOrder,
    { task, callIndex }: PendingEnqueue,
  ) {
    this.queue = this.causeQueue = task.queue;
    this.taskKey = task.taskKey;
    this.firstCallIndex = callIndex;
  }

  /** Returns whether every call has failed, so that the position suspends the later ones. */
  isFailed(): boolean {
    return this.calls.length === 0 && !this.isRemoved;
  }

  /** Returns whether the position has outlasted the call that fixed it. */
  hasEndedFirstCall(): boolean {
    return this.calls.at(0)?.callIndex !== this.firstCallIndex;
  }

  /** Makes `call` wait again, because its request has failed. */
  returnCall(call: PendingEnqueue, mayTryBeApplied: boolean): void {
    call.state = "WAITING";
    this.isSent = false;
    this.mayBeApplied ||= mayTryBeApplied;
    this.order.pipelineEnd = undefined;
  }

  /** Returns why a request that begins with this task must no longer be sent. */
  findRefusal(): Problem | undefined {
    if (!this.requiresResume) return undefined;
    return { code: "UNAVAILABLE", retryable: false, precedesDataLoss: true, detail: "the cluster has been restored" };
  }

  describeSuspension(): string {
    const cause = `the enqueue of taskKey '${this.taskKey}' to queue '${this.queue}' failed`;
    const remedy = `${this.requiresResume ? "" : "enqueue that task again or "}call resumeOrderingKey`;
    return `orderingKey '${this.order.orderingKey}' is suspended because ${cause}; ${remedy}`;
  }

  /** `history` is that of the stream on which the task is about to be sent. */
  getCallOrder(nowMillis: number, history: ReportedHistory | undefined): CallOrder | undefined {
    if (history && history.reportedMillis <= this.firstCallMillis) this.historyId ??= history.id;
    const ageMillis = Math.floor(nowMillis - this.firstCallMillis);
    const isOtherHistory = this.historyId !== undefined && this.historyId !== history?.id;
    if (ageMillis < MIN_SENT_AGE_MILLIS && !isOtherHistory) return undefined;
    return { ageMillis, historyId: this.historyId, retryAgeMillis: 0, knownHistoryIds: [], uploadMillis: 0 };
  }
}

/** The positions of one ordering key, in all its groups, sorted by `firstCallIndex`. */
export class KeyOrder {
  /**
   * The call behind which the next one may be pipelined. Invariant: if present, it is the key's latest call, and all
   * positions are of one group and in flight.
   */
  pipelineEnd?: PendingEnqueue;
  last?: TaskPosition;
  positionCount = 0;
  private first?: TaskPosition;

  constructor(readonly orderingKey: string) {}

  listPositions(): TaskPosition[] {
    const positions = [];
    for (let position = this.first; position; position = position.next) positions.push(position);
    return positions;
  }

  insertPosition(position: TaskPosition): void {
    let previous = this.last;
    while (previous && previous.firstCallIndex > position.firstCallIndex) previous = previous.previous;
    const next = previous ? previous.next : this.first;
    this.linkPositions(previous, position);
    this.linkPositions(position, next);
    this.positionCount++;
  }

  removePosition(position: TaskPosition): void {
    this.linkPositions(position.previous, position.next);
    position.previous = position.next = undefined;
    this.positionCount--;
  }

  private linkPositions(previous: TaskPosition | undefined, next: TaskPosition | undefined): void {
    if (previous) previous.next = next;
    else this.first = next;
    if (next) next.previous = previous;
    else this.last = previous;
  }
}
