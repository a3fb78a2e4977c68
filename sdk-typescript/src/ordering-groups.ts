import type { Queue, Response } from "./protocol.js";
import type { RetryingCaller } from "./retrying-caller.js";
import { INVALID_QUEUE } from "./task-request.js";
import { getTimeMillis, schedule } from "./time.js";

const MAX_CACHED_QUEUES = 200_000;
const LOOKUP_TIMEOUT_MILLIS = 5_000;
const LOOKUP_RETRY_MILLIS = 1_000;

export type Relation = "SAME_GROUP" | "OTHER_GROUP" | "UNKNOWN";

/** Caches the ordering group of each queue, and looks it up on request. */
export class OrderingGroups {
  private readonly groupsByQueue = new Map<string, string>();
  private readonly waitingKeysByQueue = new Map<string, Set<string>>();
  private readonly recentlyRefusedQueues = new Set<string>();

  /** `onLookupEnded` receives each ordering key that was passed to `startLookup`. */
  constructor(
    private readonly caller: RetryingCaller,
    private readonly onLookupEnded: (orderingKey: string) => void,
  ) {}

  findGroup(queue: string): string | undefined {
    return this.groupsByQueue.get(queue);
  }

  /** By default, a queue whose lookup was refused is assumed to share the group of every other. */
  compareQueues(queue: string, otherQueue: string, relationIfRefused: Relation = "SAME_GROUP"): Relation {
    if (queue === otherQueue || otherQueue === INVALID_QUEUE) return "SAME_GROUP";
    const group = this.findGroup(queue);
    const otherGroup = this.findGroup(otherQueue);
    if (group !== undefined && otherGroup !== undefined) return group === otherGroup ? "SAME_GROUP" : "OTHER_GROUP";
    const wasRefused = this.recentlyRefusedQueues.has(queue) || this.recentlyRefusedQueues.has(otherQueue);
    return wasRefused ? relationIfRefused : "UNKNOWN";
  }

  recordQueue({ queue, orderingGroup }: Queue): void {
    this.groupsByQueue.set(queue, orderingGroup);
    if (this.groupsByQueue.size <= MAX_CACHED_QUEUES) return;
    const [oldestQueue] = this.groupsByQueue.keys();
    this.forgetQueue(oldestQueue);
  }

  forgetQueue(queue: string): void {
    this.groupsByQueue.delete(queue);
  }

  /** Looks up the group of `queue`, unless it is known or was refused a moment ago. */
  startLookup(queue: string, orderingKey: string): void {
    if (this.groupsByQueue.has(queue) || this.recentlyRefusedQueues.has(queue)) return;
    if (this.waitingKeysByQueue.get(queue)?.add(orderingKey)) return;
    this.waitingKeysByQueue.set(queue, new Set([orderingKey]));
    this.caller.call(
      {
        operation: "getQueue",
        request: { id: 0, getQueue: { queue, omitPartitions: true } },
        byteCount: Buffer.byteLength(queue) + 32,
        deadlineMillis: getTimeMillis() + LOOKUP_TIMEOUT_MILLIS,
      },
      (response) => this.finishLookup(queue, response),
    );
  }

  private finishLookup(queue: string, response: Response): void {
    if (response.getQueue) {
      this.recordQueue(response.getQueue);
    } else if (!response.problem?.retryable) {
      this.recentlyRefusedQueues.add(queue);
      schedule(LOOKUP_RETRY_MILLIS, () => this.recentlyRefusedQueues.delete(queue));
    }
    this.waitingKeysByQueue.get(queue)?.forEach((orderingKey) => this.onLookupEnded(orderingKey));
    this.waitingKeysByQueue.delete(queue);
  }
}
