import type { FenceqError } from "./errors.js";
import type { CallOrder, EnqueueTaskRequest, EnqueueTaskResponse, Problem, Response } from "./protocol.js";
import { getTimeMillis } from "./time.js";

/** No restore or recovery is faster, so a younger enqueue needs no CallOrder. */
const MIN_SENT_AGE_MILLIS = 100;

/** The latest `ServerFrame.historyId` of a stream, and the time of its arrival. */
export interface ReportedHistory {
  readonly id: string;
  readonly reportedMillis: number;
}

/** One call that enqueues a task. */
export class PendingEnqueue {
  state: "WAITING" | "SENT" | "FINISHED" = "WAITING";
  /** Equal for all calls with one queue, ordering key and task key. */
  readonly taskId: string;
  /** The index among all keyed enqueues of the client, in call order. */
  callIndex = 0;
  hasDeadlineTimer = false;
  isLookupStarted = false;
  /** The result of looking the task up, because it precedes an earlier position in its `atomicBatch`. */
  lookupResponse?: Response;
  /** The tasks, this one included, that are sent together or not at all. They share this list. */
  atomicBatch?: PendingEnqueue[];

  constructor(
    readonly task: EnqueueTaskRequest,
    readonly byteCount: number,
    readonly deadlineMillis: number,
    readonly succeed: (response: EnqueueTaskResponse) => void,
    readonly fail: (error: FenceqError) => void,
  ) {
    const { queue, orderingKey = "", taskKey } = task;
    this.taskId = `${queue.length},${orderingKey.length},${queue}${orderingKey}${taskKey}`;
  }

  hasSamePayload(other: PendingEnqueue): boolean {
    const [payload, otherPayload] = [this.task.payload, other.task.payload];
    return payload !== undefined && otherPayload !== undefined && Buffer.compare(payload, otherPayload) === 0;
  }
}

/** A task's position in the order of its key, shared by all calls for that task. See KeySequencer. */
export class TaskPosition {
  readonly taskId: string;
  readonly queue: string;
  readonly orderingKey: string;
  readonly taskKey: string;
  /** The calls without a result, in call order. */
  calls: PendingEnqueue[] = [];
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

  constructor({ taskId, task, callIndex }: PendingEnqueue) {
    this.taskId = taskId;
    this.queue = this.causeQueue = task.queue;
    this.orderingKey = task.orderingKey ?? "";
    this.taskKey = task.taskKey;
    this.firstCallIndex = callIndex;
  }

  /** Returns whether the position has outlasted the call that fixed it. */
  hasEndedFirstCall(): boolean {
    return this.calls.at(0)?.callIndex !== this.firstCallIndex;
  }

  /** Returns why a request that begins with this task must no longer be sent. */
  findRefusal(): Problem | undefined {
    if (!this.requiresResume) return undefined;
    return { code: "UNAVAILABLE", retryable: false, precedesDataLoss: true, detail: "the cluster has been restored" };
  }

  describeSuspension(): string {
    const cause = `the enqueue of taskKey '${this.taskKey}' to queue '${this.queue}' failed`;
    const remedy = `${this.requiresResume ? "" : "enqueue that task again or "}call resumeOrderingKey`;
    return `orderingKey '${this.orderingKey}' is suspended because ${cause}; ${remedy}`;
  }

  /** `history` is that of the stream on which the task is about to be sent. */
  getCallOrder(nowMillis: number, history: ReportedHistory | undefined): CallOrder | undefined {
    if (history && history.reportedMillis <= this.firstCallMillis) this.historyId ??= history.id;
    const ageMillis = Math.floor(nowMillis - this.firstCallMillis);
    const isOtherHistory = this.historyId !== undefined && this.historyId !== history?.id;
    return ageMillis < MIN_SENT_AGE_MILLIS && !isOtherHistory ? undefined : { ageMillis, historyId: this.historyId };
  }

  /** Returns whether every call has failed, so that the position suspends the later ones. */
  isMarker(): boolean {
    return this.calls.length === 0 && !this.isRemoved;
  }
}
