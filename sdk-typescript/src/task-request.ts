import { createHash } from "node:crypto";
import { types } from "node:util";
import { createArgumentProblem } from "./errors.js";
import type { AwaitSignal, EnqueueTaskRequest, NextStep, Predecessor, Problem } from "./protocol.js";
import { filterTraceContext, type TraceContext } from "./trace-context.js";

export interface TaskRequest {
  /** Enqueueing the same queue, ordering key and task key again creates no second task. */
  taskKey: string;
  /** A string is encoded as UTF-8. Bytes are copied. */
  payload: Uint8Array | string;
  /** Tasks with one ordering key, in all queues of an ordering group, are handled one at a time and in order. */
  orderingKey?: string;
  /** The ready tasks of a queue take turns by this key, so a batch under one key does not delay the others. */
  fairnessKey?: string;
  headers?: Readonly<Record<string, string>> | ReadonlyMap<string, string>;
  /** The task is not handed out before this delay has passed, and holds its ordering key meanwhile. */
  delayMillis?: number;
  /** Instead of `delayMillis`: the earliest hand-out, on the clock of the broker. */
  runAt?: Date;
  /** Instead of a delay: the task joins its ordering key's order, and gets its task ID, only at this time. */
  scheduleAt?: Date;
  /**
   * The enqueue is retried until this task, which has the same ordering group and ordering key, is committed. Only a task
   * that another client enqueues needs this. `queue` defaults to the task's own.
   */
  after?: { taskKey: string; queue?: string };
  traceContext?: TraceContext;
}

/** The next step of a task. Of the current step's headers, only the trace context is passed on by default. */
export type StepRequest = Pick<TaskRequest, "payload" | "headers" | "delayMillis" | "traceContext"> & {
  /** Instead of a delay: the step is handed out once the task has this signal, or at the timeout. */
  awaitSignal?: AwaitSignal;
};

export const STEP_FIELDS = ["payload", "headers", "delayMillis", "traceContext"] as const;
const TASK_FIELDS: readonly (keyof TaskRequest)[] = [
  "taskKey",
  "orderingKey",
  "fairnessKey",
  ...STEP_FIELDS,
  "runAt",
  "scheduleAt",
  "after",
];
const OTHER_API_FIELDS = ["queue", "awaitSignal", "deduplication", "useSharedDelay", "callId"];
const API_FIELD_PATTERN = new RegExp(`^(${[...TASK_FIELDS, ...OTHER_API_FIELDS].join("|")})$`, "i");
const PREDECESSOR_FIELD_PATTERN = /^(taskKey|queue|contentDigest|callId)$/i;

/** Exceeds the tags, lengths and numbers of an encoded task, or of one header. */
const FIELD_OVERHEAD_BYTES = 64;

export interface PreparedTask {
  task: EnqueueTaskRequest;
  /** An upper bound on the encoded size. */
  byteCount: number;
  refusal?: Problem;
}

/** Stands for a queue argument that is not a string. Its task may belong to any ordering group. */
export const INVALID_QUEUE = "";

export function toQueueName(queue: unknown): string {
  return typeof queue === "string" ? queue : INVALID_QUEUE;
}

/** Returns the text that a corrected call would pass for `key`, such as "7" for 7; or undefined if there is none. */
export function toKeyText(key: unknown): string | undefined {
  try {
    // eslint-disable-next-line @typescript-eslint/no-base-to-string -- The ID types of libraries define toString.
    return key === undefined || key === null ? undefined : String(key);
  } catch {
    return undefined;
  }
}

/**
 * Copies `request`. An invalid one gets a refusal instead of an exception, so that it suspends its ordering key. The
 * queue and keys of the result are strings in any case.
 */
export function prepareTask(queue: string, request: TaskRequest): PreparedTask {
  const task: EnqueueTaskRequest = {
    queue: toQueueName(queue),
    taskKey: "",
    orderingKey: undefined,
    payload: undefined,
    headers: new Map(),
    delayMillis: 0,
    runAt: 0,
    deduplication: undefined,
    useSharedDelay: false,
    after: undefined,
    callId: "0",
  };
  try {
    const { orderingKey } = request;
    task.orderingKey = toKeyText(orderingKey);
    const { taskKey, fairnessKey } = request;
    task.taskKey = toKeyText(taskKey) ?? "";
    checkFields(request, queue, TASK_FIELDS);
    if (request.runAt !== undefined) task.runAt = toEpochMillis("runAt", request.runAt);
    if (request.scheduleAt !== undefined) task.scheduleAt = toEpochMillis("scheduleAt", request.scheduleAt);
    measureText("queue", queue);
    let byteCount = copyContent(request, task) + measureText("taskKey", taskKey);
    if (orderingKey !== undefined) byteCount += measureText("orderingKey", orderingKey);
    if (fairnessKey !== undefined) {
      byteCount += measureText("fairnessKey", fairnessKey);
      task.fairnessKey = fairnessKey;
    }
    if (request.after !== undefined) {
      checkFieldNames(request.after, ["taskKey"], PREDECESSOR_FIELD_PATTERN, "after.");
      task.after = { taskKey: request.after.taskKey, queue: request.after.queue ?? "", callId: "0" };
      byteCount += measurePredecessor(task.after);
    }
    return { task, byteCount };
  } catch (error) {
    task.payload = undefined;
    return { task, byteCount: 0, refusal: createArgumentProblem(error) };
  }
}

/** Returns an upper bound on the encoded size of a task's `after` and `callId`. */
export function measurePredecessor({ taskKey, queue }: Predecessor): number {
  return FIELD_OVERHEAD_BYTES + measureText("after.taskKey", taskKey) + measureText("after.queue", queue);
}

/** Returns GetTaskRequest.contentDigest, or undefined for a task that `prepareTask` has refused. */
export function digestContent({ payload, orderingKey = "" }: EnqueueTaskRequest): string | undefined {
  if (!payload) return undefined;
  const length = Buffer.alloc(8);
  length.writeBigUInt64BE(BigInt(payload.length));
  return String(createHash("sha256").update(length).update(payload).update(orderingKey).digest().readBigUInt64BE());
}

/** Copies the payload, headers and delay, and returns an upper bound on the encoded size of `target` so far. */
export function copyContent(request: StepRequest, target: Omit<NextStep, "awaitSignal">): number {
  const { delayMillis = 0 } = request;
  if (!Number.isSafeInteger(delayMillis)) throw new TypeError(`delayMillis must be an integer: ${delayMillis}`);
  target.delayMillis = delayMillis;
  target.payload = copyPayload(request.payload);
  let byteCount = FIELD_OVERHEAD_BYTES + target.payload.length + measureText("queue", target.queue);
  const traceHeaders = request.traceContext ? filterTraceContext(request.traceContext) : undefined;
  for (const [name, value] of [...listHeaders(request.headers), ...listHeaders(traceHeaders)]) {
    byteCount += FIELD_OVERHEAD_BYTES + measureText("a header name", name) + measureText("a header value", value);
    target.headers.set(name as string, value as string);
  }
  return byteCount;
}

export function copyAwaitSignal({ name, timeoutMillis }: AwaitSignal): AwaitSignal {
  measureText("awaitSignal.name", name);
  if (!Number.isSafeInteger(timeoutMillis))
    throw new TypeError(`awaitSignal.timeoutMillis must be an integer: ${timeoutMillis}`);
  return { name, timeoutMillis };
}

/** Refuses other collections, such as arrays and the Headers of fetch, because their entries are not properties. */
function listHeaders(headers: unknown): Iterable<[unknown, unknown]> {
  if (headers === undefined || headers === null) return [];
  if (types.isMap(headers)) return headers;
  const type = Object.prototype.toString.call(headers);
  if (type === "[object Object]" && !isIterable(headers)) return Object.entries(headers);
  throw new TypeError(`headers must be a Map or an object that is not iterable, but is ${type}`);
}

/**
 * Refuses a field of the API that is misspelled or not in `supportedNames`, because ignoring it would change what the
 * call does. The application's own properties may stay in `request`.
 */
export function checkFields(request: object, queue: string, supportedNames: readonly string[]): void {
  checkFieldNames(request, supportedNames, API_FIELD_PATTERN);
  if ("queue" in request && request.queue !== undefined && request.queue !== queue)
    throw new TypeError(`the field queue differs from the argument queue=${queue}`);
}

/** Accepts `queue`, which its callers use or compare. */
function checkFieldNames(fields: object, supportedNames: readonly string[], apiPattern: RegExp, prefix = ""): void {
  for (const [name, value] of Object.entries(fields)) {
    if (value === undefined || name === "queue" || supportedNames.includes(name)) continue;
    if (apiPattern.test(name.replaceAll("_", ""))) throw new TypeError(`unsupported field: ${prefix}${name}`);
  }
}

export function isIterable(value: unknown): boolean {
  return typeof value === "object" && value !== null && Symbol.iterator in value;
}

export function toEpochMillis(name: string, time: unknown): number {
  if (!(time instanceof Date) || Number.isNaN(time.getTime())) throw new TypeError(`${name} must be a valid Date`);
  return time.getTime();
}

export function copyPayload(payload: unknown): Buffer {
  if (typeof payload === "string") return Buffer.from(payload);
  if (ArrayBuffer.isView(payload))
    return Buffer.from(new Uint8Array(payload.buffer, payload.byteOffset, payload.byteLength));
  throw new TypeError(`payload must be a string or a Uint8Array, but has the type ${typeof payload}`);
}

export function measureText(name: string, text: unknown): number {
  if (typeof text !== "string") throw new TypeError(`${name} must be a string, but has the type ${typeof text}`);
  // UTF-8 replaces an unpaired surrogate, which would make distinct keys equal.
  if (!text.isWellFormed()) throw new TypeError(`${name} has an unpaired surrogate`);
  return Buffer.byteLength(text);
}
