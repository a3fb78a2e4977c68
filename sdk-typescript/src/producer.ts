import { randomUUID } from "node:crypto";
import { RequestRouter } from "./request-router.js";
import { convertArguments, createCallError, FenceqError } from "./errors.js";
import type { LinkOpener } from "./grpc-link.js";
import { KeySequencer } from "./key-sequencer.js";
import type { ClientSettings } from "./options.js";
import { createProblem, Request } from "./protocol.js";
import type { EnqueueTaskRequest, EnqueueTaskResponse, Operation, Problem, Response } from "./protocol.js";
import { RetryingCaller, type CallCallback } from "./retrying-caller.js";
import { PendingEnqueue } from "./task-position.js";
import { isIterable, prepareTask, type TaskRequest } from "./task-request.js";
import { getTimeMillis } from "./time.js";

/** The calls of a client: their buffer, and their connections. */
export class Producer {
  readonly sequencer: KeySequencer;
  private readonly router: RequestRouter;
  private readonly caller: RetryingCaller;
  private pendingCallCount = 0;
  private pendingBytes = 0;
  private onTerminated?: () => void;

  constructor(
    private readonly settings: ClientSettings,
    openLink: LinkOpener,
  ) {
    this.router = new RequestRouter(settings, openLink, () =>
      this.sequencer.suspensions.requireResumeOfSuspendedKeys(),
    );
    this.caller = new RetryingCaller(this.router);
    this.sequencer = new KeySequencer(this.caller);
  }

  enqueueTask(queue: string, request: TaskRequest): Promise<EnqueueTaskResponse> {
    return new Promise((resolve, reject) => {
      const { task, byteCount, refusal } = prepareTask(queue, request);
      const overload = this.reserveBuffer(byteCount);
      const enqueue = this.createEnqueue(task, byteCount, this.computeDeadlineMillis(), resolve, reject);
      this.sequencer.addCall(enqueue, refusal ?? overload);
    });
  }

  enqueueTasks(queue: string, requests: readonly TaskRequest[]): Promise<EnqueueTaskResponse>[] {
    const listRefusal = Array.isArray(requests)
      ? undefined
      : createProblem("INVALID_ARGUMENT", "tasks must be an array");
    const deadlineMillis = this.computeDeadlineMillis();
    const batchesByKey = new Map<string, { enqueues: PendingEnqueue[]; refusal?: Problem }>();
    const addTask = (request: TaskRequest) =>
      new Promise<EnqueueTaskResponse>((resolve, reject) => {
        const { task, byteCount, refusal: taskRefusal } = prepareTask(queue, request);
        const refusal = listRefusal ?? taskRefusal;
        const overload = this.reserveBuffer(byteCount);
        const enqueue = this.createEnqueue(task, byteCount, deadlineMillis, resolve, reject);
        const key = task.orderingKey;
        if (key === undefined) {
          this.sequencer.addCall(enqueue, refusal ?? overload);
          return;
        }
        const batch = batchesByKey.get(key) ?? { enqueues: [] };
        batchesByKey.set(key, batch);
        enqueue.atomicBatch = batch.enqueues;
        batch.enqueues.push(enqueue);
        batch.refusal ??= refusal ?? overload;
      });
    // A single task, or another collection than an array, is refused but still suspends its keys.
    const list = convertArguments((): unknown[] => (isIterable(requests) ? [...requests] : [requests]));
    if (listRefusal && list.length === 0) throw new FenceqError(listRefusal);
    const results = (list as TaskRequest[]).map(addTask);
    for (const { enqueues, refusal } of batchesByKey.values()) this.sequencer.addAtomicBatch(enqueues, refusal);
    return results;
  }

  call(operation: Operation, fields: object): Promise<Response> {
    return new Promise((resolve, reject) => {
      const { request, byteCount } = convertArguments(() => copyRequest(operation, fields));
      const queueChange = request.createQueue ?? request.updateQueue ?? request.deleteQueue;
      const limitChange = request.setRateLimit ?? request.deleteRateLimit;
      const change = queueChange ?? request.updateGroup ?? request.updateOrderingKey ?? limitChange;
      const shortening = request.extendLease?.allowShortening ? request.extendLease : undefined;
      const identified = change ?? request.leaseTasks ?? shortening;
      if (identified) identified.requestId ||= randomUUID();
      const refusal = this.reserveBuffer(byteCount);
      const callback: CallCallback = (response, mayBeApplied) => {
        const queue = response.createQueue ?? response.getQueue;
        if (queue) this.sequencer.groups.recordQueue(queue);
        const isReadOnly = /^(get|list|search)/.test(operation);
        if (response.problem) reject(createCallError(response.problem, mayBeApplied && !isReadOnly));
        else resolve(response);
        this.releaseBuffer(byteCount);
      };
      const call = { operation, request, byteCount, deadlineMillis: this.computeDeadlineMillis() };
      if (refusal) callback({ id: 0, problem: refusal }, false);
      else this.caller.call(call, callback);
    });
  }

  /** Closes the connections once every call has its result. */
  shutdown(): Promise<void> {
    return new Promise((resolve) => {
      this.onTerminated = resolve;
      this.terminateIfIdle();
    });
  }

  private createEnqueue(
    task: EnqueueTaskRequest,
    byteCount: number,
    deadlineMillis: number,
    resolve: PendingEnqueue["succeed"],
    reject: PendingEnqueue["fail"],
  ): PendingEnqueue {
    return new PendingEnqueue(
      task,
      byteCount,
      deadlineMillis,
      (response) => {
        resolve(response);
        this.releaseBuffer(byteCount);
      },
      (error) => {
        reject(error);
        this.releaseBuffer(byteCount);
      },
    );
  }

  private computeDeadlineMillis(): number {
    return getTimeMillis() + this.settings.callTimeoutMillis;
  }

  /** Counts a call until `releaseBuffer`, and returns a problem if it exceeds a limit. */
  private reserveBuffer(byteCount: number): Problem | undefined {
    if (this.onTerminated)
      throw new FenceqError({ code: "UNAVAILABLE", retryable: false, detail: "the client is closed" });
    this.pendingCallCount++;
    this.pendingBytes += byteCount;
    const { maxPendingCalls, maxPendingBytes } = this.settings;
    const isFull = this.pendingCallCount > maxPendingCalls || this.pendingBytes > maxPendingBytes;
    if (!isFull || this.pendingCallCount === 1) return undefined;
    const limits = `maxPendingCalls=${maxPendingCalls}, maxPendingBytes=${maxPendingBytes}`;
    return createProblem("OVERLOADED", `the client's buffer is full: ${limits}`);
  }

  private releaseBuffer(byteCount: number): void {
    this.pendingCallCount--;
    this.pendingBytes -= byteCount;
    this.terminateIfIdle();
  }

  private terminateIfIdle(): void {
    if (!this.onTerminated || this.pendingCallCount > 0) return;
    this.router.close();
    this.onTerminated();
  }
}

/** The round trip throws for a value that would otherwise fail its whole frame. */
function copyRequest(operation: Operation, fields: object): { request: Request; byteCount: number } {
  const message = Request.create({ [operation]: fields });
  if (message[operation] === undefined) throw new RangeError(`unknown operation, or no request: ${operation}`);
  checkNestedFieldNames(fields, message[operation]);
  const bytes = Request.encode(message).finish();
  return { request: Request.decode(bytes), byteCount: bytes.length };
}

/** `message` was created from `fields`. It has a property for each known field, and shares the scalars and bytes. */
function checkNestedFieldNames(fields: unknown, message: unknown): void {
  if (fields === message || !fields || !message || typeof message !== "object") return;
  for (const [name, value] of Object.entries(fields)) {
    if (value !== undefined && !(name in message)) throw new TypeError(`unknown field: ${name}`);
    checkNestedFieldNames(value, Reflect.get(message, name));
  }
}
