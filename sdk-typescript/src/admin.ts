import { randomUUID } from "node:crypto";
import { convertArguments, FenceqError } from "./errors.js";
import { createProblem, type KeyHistoryEntry } from "./protocol.js";
import type {
  OperationCaller,
  DeepPartial,
  OrderingKey,
  Queue,
  QueueSettings,
  RepairAction,
  RepairResult,
} from "./protocol.js";
import type { RateLimit, RepairTasksRequest, SuccessorAction, TaskPayload, TaskState, TaskStatus } from "./protocol.js";
import type { Group, ListEventsResponse, RepairTaskRequest, UpdateGroupRequest } from "./protocol.js";
import { copyPayload, toEpochMillis } from "./task-request.js";

/**
 * Changes queues, and inspects and repairs tasks. Each method is retried and rejects like the other calls of its client.
 * A listing reads its pages as it is iterated.
 */
export class FenceqAdmin {
  readonly #client: OperationCaller;

  constructor(client: OperationCaller) {
    this.#client = client;
  }

  /** Changes the settings that are present in `settings`. */
  updateQueue(queue: string, settings: QueueSettings): Promise<Queue> {
    return this.#client.call("updateQueue", { queue, settings });
  }

  /** Stops or resumes hand-outs. Enqueues and running attempts continue. */
  setQueuePaused(queue: string, paused: boolean): Promise<Queue> {
    return this.updateQueue(queue, { paused });
  }

  /** Rejects with QUEUE_CONFLICT if the queue has unfinished or dead-lettered tasks. Its task keys are forgotten. */
  async deleteQueue(queue: string): Promise<void> {
    await this.#client.call("deleteQueue", { queue });
  }

  /** Lists the queues whose names start with `prefix`, in name order and without their partitions. */
  async *listQueues(prefix = ""): AsyncGenerator<Queue> {
    const pages = readPages((pageToken) => this.#client.call("listQueues", { prefix, pageToken }));
    for await (const page of pages) yield* page.queues;
  }

  getGroup(group: string): Promise<Group> {
    return this.#client.call("getGroup", { group });
  }

  /** Changes the settings of an ordering group that are present in `settings`. */
  updateGroup(group: string, settings: Omit<UpdateGroupRequest, "group" | "requestId">): Promise<Group> {
    return this.#client.call("updateGroup", { ...settings, group });
  }

  /**
   * Reads the next page of a group's change feed, and waits up to `waitMillis`, at most 60,000, for its first event.
   * Pass the previous page's cursor, or none to start at the oldest retained event.
   */
  listEvents(group: string, cursor = "", waitMillis = 0): Promise<ListEventsResponse> {
    return this.#client.call("listEvents", { group, cursor, waitMillis });
  }

  /** Creates a rate limit or changes its rate; 0 is no limit. It holds for all queues together whose `rateLimit` names it. */
  setRateLimit(rateLimit: string, maxDispatchPerSecond: number): Promise<RateLimit> {
    return this.#client.call("setRateLimit", { rateLimit, maxDispatchPerSecond });
  }

  /** Like `setRateLimit`, for the number of tasks that are leased at a time; 0 is no limit. The rate is unchanged. */
  setSharedMaxLeased(rateLimit: string, maxLeased: number): Promise<RateLimit> {
    return this.#client.call("setRateLimit", { rateLimit, maxLeased });
  }

  getRateLimit(rateLimit: string): Promise<RateLimit> {
    return this.#client.call("getRateLimit", { rateLimit });
  }

  /** Rejects with RATE_LIMIT_IN_USE while a queue names the limit. */
  async deleteRateLimit(rateLimit: string): Promise<void> {
    await this.#client.call("deleteRateLimit", { rateLimit });
  }

  /** Lists the rate limits whose names start with `prefix`, in name order. */
  async *listRateLimits(prefix = ""): AsyncGenerator<RateLimit> {
    const pages = readPages((pageToken) => this.#client.call("listRateLimits", { prefix, pageToken }));
    for await (const page of pages) yield* page.rateLimits;
  }

  /** Lists tasks by partition, then in commit order. The BLOCKED tasks name the blocked ordering keys. */
  async *listTasks(queue: string, state: TaskState): AsyncGenerator<TaskStatus> {
    const pages = readPages((pageToken) => this.#client.call("listTasks", { queue, state, pageToken }));
    for await (const page of pages) yield* page.tasks;
  }

  /** Reads an unfinished or dead-lettered task's payload. It needs the action read-payload, and is audited. */
  async getTaskPayload(task: TaskStatus, reason: string): Promise<TaskPayload> {
    const { queue, taskKey, orderingKey } = identifyTask(task);
    return this.#client.call("getTaskPayload", { queue, taskKey, orderingKey, reason });
  }

  /** Returns the key's current task, why it waits, and the first page of its successors. */
  getOrderingKey(queue: string, orderingKey: string): Promise<OrderingKey> {
    return this.#client.call("getOrderingKey", { queue, orderingKey });
  }

  /** Lists the tasks behind the key's current task, in all queues of the ordering group. */
  async *listSuccessors(queue: string, orderingKey: string): AsyncGenerator<TaskStatus> {
    const pages = readPages((pageToken) => this.#client.call("getOrderingKey", { queue, orderingKey, pageToken }));
    for await (const page of pages) yield* page.successors;
  }

  /**
   * Lists the key's completed, cancelled and dead-lettered tasks in all queues of the ordering group, the newest first.
   * `period` selects the entries with `from <= time < to`.
   */
  async *listKeyHistory(
    queue: string,
    orderingKey: string,
    period: { from?: Date; to?: Date } = {},
  ): AsyncGenerator<KeyHistoryEntry> {
    const query = convertArguments(() => ({
      queue,
      orderingKey,
      fromTime: period.from?.getTime(),
      toTime: period.to?.getTime(),
    }));
    const pages = readPages((pageToken) => this.#client.call("listKeyHistory", { ...query, pageToken }));
    for await (const page of pages) yield* page.entries;
  }

  /** Stops or resumes the key's hand-outs, in all queues of the ordering group. A running attempt continues. */
  async setOrderingKeyPaused(queue: string, orderingKey: string, paused: boolean): Promise<void> {
    await this.#client.call("updateOrderingKey", { queue, orderingKey, paused });
  }

  /**
   * Makes a blocked task, or one that awaits a retry, ready. Like the next methods, it rejects with
   * TASK_STATE_CONFLICT if the task's ID, state or attempt has changed since `task` was read, and is not repeated after
   * an unknown outcome.
   */
  retryTask(task: TaskStatus, reason: string): Promise<TaskStatus> {
    return this.#repairTask(task, "RETRY", reason);
  }

  /**
   * Retries a blocked task with another payload, and so with a new idempotency key. Call it only if you have confirmed
   * that no earlier attempt took effect.
   */
  async correctTask(task: TaskStatus, payload: Uint8Array | string, reason: string): Promise<TaskStatus> {
    return this.#repairTask(task, "RETRY", reason, { payload: convertArguments(() => copyPayload(payload)) });
  }

  /** Finishes a task that is not leased, without running it. */
  cancelTask(task: TaskStatus, successors: SuccessorAction, reason: string): Promise<TaskStatus> {
    return this.#repairTask(task, "CANCEL", reason, { successors });
  }

  /** Appends a dead-lettered task to its key's order. */
  redriveTask(task: TaskStatus, reason: string): Promise<TaskStatus> {
    return this.#repairTask(task, "REDRIVE", reason);
  }

  /** Changes when a scheduled task joins its key's order. */
  async rescheduleTask(task: TaskStatus, scheduleAt: Date, reason: string): Promise<TaskStatus> {
    return this.#repairTask(task, "RESCHEDULE", reason, {
      scheduleAt: convertArguments(() => toEpochMillis("scheduleAt", scheduleAt)),
    });
  }

  /** Appends a scheduled task to its key's order at once. */
  runTaskNow(task: TaskStatus, reason: string): Promise<TaskStatus> {
    return this.#repairTask(task, "RUN_NOW", reason);
  }

  /**
   * Repairs every task that matches the filter, each on its own, and passes each result to `onResult`. A result has a
   * problem if its task was not repaired, or not certainly. A dry run only reports the matching tasks.
   *
   * Once a task may have been repaired, any failure is OUTCOME_UNKNOWN and names the request ID. A repeat with that ID
   * repairs the rest of the same selection.
   */
  async repairTasks(repair: DeepPartial<RepairTasksRequest>, onResult: (result: RepairResult) => void): Promise<void> {
    const requestId = convertArguments(() => ((repair.requestId ?? "") === "" ? randomUUID() : repair.requestId));
    let mayBeApplied = false;
    const pages = readPages((pageToken) =>
      this.#client.call("repairTasks", { ...repair, requestId, pageToken }).catch((failure: unknown) => {
        if (!(failure instanceof FenceqError && (mayBeApplied || failure.isOutcomeUnknown))) throw failure;
        const advice = `the repair may be partly applied; repeat it with requestId=${requestId}`;
        throw new FenceqError(createProblem("OUTCOME_UNKNOWN", `${advice}. A page failed with ${failure.message}`));
      }),
    );
    for await (const page of pages) {
      for (const result of page.results) {
        mayBeApplied ||= repair.dryRun !== true && [undefined, "OUTCOME_UNKNOWN"].includes(result.problem?.code);
        onResult(result);
      }
    }
  }

  async #repairTask(task: TaskStatus, action: RepairAction, reason: string, fields?: Partial<RepairTaskRequest>) {
    return this.#client.call("repairTask", { ...identifyTask(task), action, reason, ...fields });
  }
}

function identifyTask(task: TaskStatus) {
  return convertArguments(() => {
    const { queue, taskKey, orderingKey, taskId, state, attempt } = task;
    return { queue, taskKey, orderingKey, expectedTaskId: taskId, expectedState: state, expectedAttempt: attempt };
  });
}

async function* readPages<Page extends { nextPageToken: string }>(
  readPage: (pageToken: string) => Promise<Page>,
): AsyncGenerator<Page> {
  let pageToken = "";
  do {
    const page = await readPage(pageToken);
    yield page;
    pageToken = page.nextPageToken;
  } while (pageToken !== "");
}
