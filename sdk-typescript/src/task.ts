import { createHash } from "node:crypto";
import type { LeasedTask } from "./protocol.js";
import { checkFields, STEP_FIELDS, type StepRequest } from "./task-request.js";
import { filterTraceContext, type TraceContext } from "./trace-context.js";

/** A normal return completes the task; an exception or a rejection schedules a retry. */
export type TaskHandler = (task: Task) => unknown;

interface CompletionReceiver {
  setNextStep(queue: string, step: StepRequest): void;
  setResult(result: Uint8Array | string): void;
}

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
  /** The attempt numbers that restores have skipped. `attempt` minus this is the number of hand-outs. */
  readonly skippedAttemptCount: number;
  /** Milliseconds since the Unix epoch. */
  readonly enqueuedAt: number;
  /** Starts at 1. See `continueWith`. */
  readonly step: number;
  /** Present if the step has `awaitSignal`. It has a payload unless it has timed out. */
  readonly receivedSignal: { name: string; payload: Buffer | undefined; timedOut: boolean } | undefined;
  readonly #correctionId: number | undefined;
  readonly #cancellation: AbortController;
  readonly #attempt: CompletionReceiver;

  constructor(task: LeasedTask, cancellation: AbortController, attempt: CompletionReceiver) {
    this.queue = task.queue;
    this.taskKey = task.taskKey;
    this.orderingKey = task.orderingKey;
    this.payload = Buffer.from(task.payload.buffer, task.payload.byteOffset, task.payload.length);
    this.headers = task.headers;
    this.partition = task.partition;
    this.taskId = BigInt(task.taskId);
    this.attempt = task.attempt;
    this.skippedAttemptCount = task.skippedAttemptCount ?? 0;
    this.enqueuedAt = task.enqueuedAt;
    this.step = task.step ?? 1;
    const { signal } = task;
    this.receivedSignal = signal && {
      name: signal.name,
      payload: signal.payload && Buffer.from(signal.payload),
      timedOut: signal.timedOut === true,
    };
    this.#correctionId = task.correctionId;
    this.#cancellation = cancellation;
    this.#attempt = attempt;
  }

  /**
   * If the handler then returns normally, the task continues with `step` in `queue`, which is in the same ordering
   * group, before any later task of its ordering key. If the broker refuses the step, the attempt fails.
   */
  continueWith(queue: string, step: StepRequest): void {
    checkFields(step, queue, [...STEP_FIELDS, "awaitSignal"]);
    this.#attempt.setNextStep(queue, { traceContext: this.traceContext, ...step });
  }

  /**
   * If the handler then returns normally, the task is completed with `result`, which `waitForTask` returns. An attempt
   * has one result or one next step. It fails if the result exceeds 4 KiB.
   */
  setResult(result: Uint8Array | string): void {
    this.#attempt.setResult(result);
  }

  /** Aborted when the handler should stop: the lease is lost, the attempt timed out, or the worker was aborted. */
  get signal(): AbortSignal {
    return this.#cancellation.signal;
  }

  /** A SHA-256 digest that is the same in every attempt of a step, until an operator corrects its payload. */
  get idempotencyKey(): string {
    const hash = createHash("sha256");
    const length = Buffer.alloc(4);
    for (const part of [this.queue, this.orderingKey ?? "", this.taskKey]) {
      length.writeInt32LE(Buffer.byteLength(part));
      hash.update(length).update(part);
    }
    if (this.#correctionId !== undefined) {
      length.writeInt32LE(this.#correctionId);
      hash.update(length);
    }
    return hash.digest("hex");
  }

  /** The producer's trace context; empty if it gave no valid one. */
  get traceContext(): TraceContext {
    const { headers } = this;
    return filterTraceContext({ traceparent: headers.get("traceparent"), tracestate: headers.get("tracestate") });
  }
}
