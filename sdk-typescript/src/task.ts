import { createHash } from "node:crypto";
import type { LeasedTask } from "./protocol.js";
import { filterTraceContext, type TraceContext } from "./trace-context.js";

/** A normal return completes the task; an exception or a rejection schedules a retry. */
export type TaskHandler = (task: Task) => unknown;

/** One attempt of a task, as its handler sees it. */
export class Task {
  readonly queue: string;
  readonly taskKey: string;
  readonly orderingKey: string | undefined;
  readonly payload: Buffer;
  readonly headers: ReadonlyMap<string, string>;
  readonly partition: number;
  /** The pair (taskId, attempt) increases per ordering key, so downstream systems can use it as a fencing token. */
  readonly taskId: bigint;
  /** Starts at 1. */
  readonly attempt: number;
  /** Milliseconds since the Unix epoch. */
  readonly enqueuedAt: number;
  readonly #cancellation: AbortController;

  constructor(task: LeasedTask, cancellation: AbortController) {
    this.queue = task.queue;
    this.taskKey = task.taskKey;
    this.orderingKey = task.orderingKey;
    this.payload = Buffer.from(task.payload.buffer, task.payload.byteOffset, task.payload.length);
    this.headers = task.headers;
    this.partition = task.partition;
    this.taskId = BigInt(task.taskId);
    this.attempt = task.attempt;
    this.enqueuedAt = task.enqueuedAt;
    this.#cancellation = cancellation;
  }

  /** Aborted when the handler should stop: the lease is lost, the attempt timed out, or the worker was aborted. */
  get signal(): AbortSignal {
    return this.#cancellation.signal;
  }

  /** A SHA-256 digest of the queue, ordering key and task key: the same in every attempt, and in the Java SDK. */
  get idempotencyKey(): string {
    const hash = createHash("sha256");
    const length = Buffer.alloc(4);
    for (const part of [this.queue, this.orderingKey ?? "", this.taskKey]) {
      length.writeInt32LE(Buffer.byteLength(part));
      hash.update(length).update(part);
    }
    return hash.digest("hex");
  }

  /** The producer's trace context; empty if it gave no valid one. */
  get traceContext(): TraceContext {
    const { headers } = this;
    return filterTraceContext({ traceparent: headers.get("traceparent"), tracestate: headers.get("tracestate") });
  }
}
