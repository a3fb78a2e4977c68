import { types } from "node:util";
import type { Exchange } from "./broker-stream.js";
import { scheduleHandler } from "./handler-scheduler.js";
import type { LeaseTable } from "./lease-table.js";
import type { WorkerSettings } from "./options.js";
import { COMPLETION, convertHandlerError, createFailure, createRelease, MAX_ERROR_LENGTH } from "./outcome.js";
import type { Outcome } from "./outcome.js";
import type { ExtendLeaseResponse, LeasedTask, Problem, Request, Response } from "./protocol.js";
import type { RetryPolicy } from "./retry-policy.js";
import { Task, type TaskHandler } from "./task.js";
import { copyAwaitSignal, copyContent, copyPayload, type StepRequest } from "./task-request.js";
import { getTimeMillis, schedule } from "./time.js";
import type { WorkerStream } from "./worker-stream.js";

/**
 * UNCLAIMED: known only from a lease notice. The worker claims the task once it has a slot that no credit promises.
 * CONFIRMING: an extension must succeed before the handler may start, because the push was lost or arrived late.
 */
export type AttemptState = "UNCLAIMED" | "CONFIRMING" | "AWAITING_SLOT" | "RUNNING" | "REPORTING" | "FINISHED";

/** After this time without a slot, the task is released to other workers. */
const MAX_SLOT_WAIT_MILLIS = 1_000;
/** The same for a lost hand-out whose slot is idle, but granted to a broker that is slow to return the credit. */
const MAX_RECALL_WAIT_MILLIS = 5_000;
/** After this many tries that may have extended the lease without starting the handler, the task is released. */
const MAX_CONFIRMATIONS = 3;
const REQUEST_OVERHEAD_BYTES = 64 + 3 * MAX_ERROR_LENGTH;

/** The worker that holds an attempt. */
export interface AttemptSession {
  readonly settings: WorkerSettings;
  readonly retryPolicy: RetryPolicy;
  readonly leaseTable: LeaseTable;
  readonly isStopping: boolean;
  readonly warn: (message: string) => void;
  hasIdleSlot(): boolean;
  scheduleTimer(timeMillis: number): void;
  startHandlers(): void;
  recordTransition(attempt: Attempt, oldState: AttemptState): void;
  addReportingCount(stream: WorkerStream, delta: number): void;
}

/** One attempt that a worker holds, from its hand-out until the broker has confirmed or rejected its outcome. */
export class Attempt {
  state: AttemptState = "UNCLAIMED";
  /** Until then the attempt keeps its slot, so that another stream is not leased a task beyond the worker's slots. */
  isOutcomeSent = false;
  private leasedTask?: LeasedTask;
  /** Present while the handler runs and is not cancelled. */
  private cancellation?: AbortController;
  private outcome = COMPLETION;
  /** The outcome of a handler that returns normally. */
  private completion = COMPLETION;
  private completionBytes = 0;
  /** The try in flight or awaiting its retry. The response to any other changes nothing. */
  private currentCall?: Exchange;
  private retryCount = 0;
  private confirmationCount = 0;
  private leaseMillis = 0;
  /** The lease lasts at least until this local time. */
  private leaseDeadlineMillis = -Infinity;
  /** When the wait for a slot, or the handler, times out. */
  private stateDeadlineMillis = 0;
  private isHandlerStarted = false;
  private isSuperseded = false;
  private isTimedOut = false;
  /** The slot in the session's lease table, while the lease thread may extend the lease. */
  private tableOffset?: number;

  constructor(
    private readonly session: AttemptSession,
    readonly stream: WorkerStream,
    /** The key in the session's map of attempts. */
    readonly key: string,
    private receipt: string,
  ) {}

  acceptPush(task: LeasedTask): void {
    this.leasedTask = task;
    this.leaseMillis = task.leaseMillis;
    this.leaseDeadlineMillis = task.workerDeadlineMillis ?? -Infinity;
    this.awaitSlot();
  }

  /** Extends the lease before the handler starts, which also fetches the task if its push was lost. */
  confirmLease(): void {
    this.setState("CONFIRMING");
    this.sendExtension();
  }

  /** Takes a free slot, unless the lease may have expired. */
  startHandler(handler: TaskHandler): void {
    const nowMillis = getTimeMillis();
    if (!this.leasedTask || nowMillis >= this.refreshLeaseDeadline()) {
      this.confirmLease();
      return;
    }
    this.setState("RUNNING");
    this.stateDeadlineMillis = Infinity;
    this.cancellation = new AbortController();
    this.session.scheduleTimer(this.getTimerMillis());
    const task = new Task(this.leasedTask, this.cancellation, this);
    scheduleHandler(() => {
      new Promise((resolve) => resolve(this.callHandler(handler, task))).then(
        () => this.finishHandler(),
        (error: unknown) => this.finishHandler({ error }),
      );
    });
  }

  setNextStep(queue: string, step: StepRequest): void {
    this.checkPlainCompletion();
    const awaitSignal = step.awaitSignal && copyAwaitSignal(step.awaitSignal);
    const nextStep = { queue, headers: new Map<string, string>(), delayMillis: 0, awaitSignal };
    this.completionBytes = copyContent(step, nextStep);
    this.completion = (receipt) => ({ id: 0, completeTask: { receipt, nextStep } });
  }

  setResult(value: Uint8Array | string): void {
    this.checkPlainCompletion();
    const result = copyPayload(value);
    this.completionBytes = result.length;
    this.completion = (receipt) => ({ id: 0, completeTask: { receipt, nextStep: undefined, result } });
  }

  private checkPlainCompletion(): void {
    if (this.completion !== COMPLETION) throw new Error(`${this.key} already has a next step or a result`);
  }

  /** Returns an attempt whose handler has not started. */
  release(): void {
    this.report((receipt) => ({ id: 0, releaseTask: { receipt, delayMillis: 0, undelivered: true } }));
  }

  /** Cancels the handler and reports nothing more. */
  abandon(): void {
    this.cancelHandler();
    this.setState("FINISHED");
  }

  /** Returns when `runTimer` next has work. */
  getTimerMillis(): number {
    if (this.needsSlot()) return this.stateDeadlineMillis;
    if (!this.cancellation) return Infinity;
    return Math.min(this.stateDeadlineMillis, this.leaseDeadlineMillis - (this.currentCall ? 0 : this.leaseMillis / 2));
  }

  runTimer(nowMillis: number): void {
    if (this.needsSlot() && nowMillis >= this.stateDeadlineMillis) this.release();
    if (!this.cancellation) return;
    this.isTimedOut = nowMillis >= this.stateDeadlineMillis;
    if (this.isTimedOut || nowMillis >= this.refreshLeaseDeadline()) {
      this.currentCall = undefined;
      this.cancelHandler();
    } else if (!this.currentCall && nowMillis >= this.leaseDeadlineMillis - (this.leaseMillis * 2) / 3) {
      // Earlier than getTimerMillis requires, so that one timer serves many attempts.
      this.sendExtension();
    }
  }

  acceptNotice(): void {
    const waitMillis = this.session.hasIdleSlot() ? MAX_RECALL_WAIT_MILLIS : MAX_SLOT_WAIT_MILLIS;
    this.stateDeadlineMillis = getTimeMillis() + waitMillis;
    this.session.scheduleTimer(this.stateDeadlineMillis);
  }

  private needsSlot(): boolean {
    return this.state === "UNCLAIMED" || this.state === "AWAITING_SLOT";
  }

  private awaitSlot(): void {
    this.stateDeadlineMillis = getTimeMillis() + MAX_SLOT_WAIT_MILLIS;
    this.setState("AWAITING_SLOT");
    this.publishLease();
  }

  private finishHandler(failure?: { error: unknown }): void {
    if (this.state !== "RUNNING") return;
    const wasCancelled = !this.cancellation;
    this.cancellation = undefined;
    if (this.isSuperseded) {
      this.setState("FINISHED");
    } else if (!failure) {
      // Also after a cancellation: a lease that expired can complete until the task is leased again.
      this.report(this.completion);
    } else if (this.isTimedOut) {
      const error = `the handler exceeded attemptTimeoutMillis=${this.session.settings.attemptTimeoutMillis}`;
      this.report(createFailure(error));
    } else if (!this.isHandlerStarted) {
      this.release();
    } else if (wasCancelled) {
      this.report(createRelease());
    } else {
      this.report(
        convertHandlerError(failure.error, (type) => this.session.warn(`The handler of ${this.key} threw ${type}`)),
      );
    }
    this.session.startHandlers();
  }

  private callHandler(handler: TaskHandler, task: Task): unknown {
    const nowMillis = getTimeMillis();
    if (this.session.isStopping || nowMillis >= this.refreshLeaseDeadline()) this.cancelHandler();
    if (!this.cancellation) throw new Error("the attempt was cancelled before its handler started");
    this.isHandlerStarted = true;
    this.stateDeadlineMillis = nowMillis + this.session.settings.attemptTimeoutMillis;
    this.session.scheduleTimer(this.stateDeadlineMillis);
    this.publishLease();
    const result = handler(task);
    if (types.isGeneratorObject(result))
      throw new TypeError("the handler returned a generator, so its work has not run");
    return result;
  }

  private publishLease(): void {
    const { leaseTable, settings } = this.session;
    const deadlineMillis = this.refreshLeaseDeadline();
    this.tableOffset ??= leaseTable.allocateSlot();
    if (this.tableOffset === undefined) return;
    const timeoutMillis = this.isHandlerStarted
      ? this.stateDeadlineMillis
      : getTimeMillis() + settings.attemptTimeoutMillis;
    const { receipt, leaseMillis } = this;
    const isUndelivered = !this.isHandlerStarted;
    leaseTable.writeLease(this.tableOffset, { receipt, leaseMillis, deadlineMillis, timeoutMillis, isUndelivered });
  }

  private unpublishLease(): void {
    if (this.tableOffset !== undefined) this.session.leaseTable.freeSlot(this.tableOffset);
    this.tableOffset = undefined;
  }

  /** Adopts an extension by the lease thread, and returns the deadline. */
  private refreshLeaseDeadline(): number {
    if (this.tableOffset !== undefined) {
      const deadlineMillis = this.session.leaseTable.getDeadlineMillis(this.tableOffset);
      this.leaseDeadlineMillis = Math.max(this.leaseDeadlineMillis, deadlineMillis);
    }
    return this.leaseDeadlineMillis;
  }

  private cancelHandler(): void {
    const cancellation = this.cancellation;
    this.cancellation = undefined;
    this.unpublishLease();
    cancellation?.abort();
  }

  private report(outcome: Outcome): void {
    this.outcome = outcome;
    this.leasedTask = undefined;
    this.retryCount = 0;
    this.setState("REPORTING");
    this.sendOutcome();
  }

  private sendOutcome(): void {
    this.send(this.outcome(this.receipt));
  }

  private sendExtension(): void {
    const returnTask = this.state === "CONFIRMING" && !this.leasedTask;
    const undelivered = this.state === "CONFIRMING" && !returnTask ? true : undefined;
    this.send({ id: 0, extendLease: { receipt: this.receipt, returnTask, undelivered } });
  }

  private send(request: Request): void {
    if (this.state === "CONFIRMING" && this.confirmationCount === MAX_CONFIRMATIONS) {
      this.release();
      return;
    }
    let sentMillis = 0;
    const call: Exchange = {
      request,
      byteCount: this.receipt.length + REQUEST_OVERHEAD_BYTES + (request.completeTask ? this.completionBytes : 0),
      deadlineMillis: Infinity,
      confirmSend: (nowMillis) => {
        sentMillis = nowMillis;
        if (this.currentCall !== call) return false;
        if (!request.extendLease && !this.isOutcomeSent) {
          this.isOutcomeSent = true;
          this.session.addReportingCount(this.stream, 1);
        }
        return true;
      },
      onResponse: (response, isStreamLost) => {
        if (this.currentCall !== call) return;
        const mayBeApplied = !response.problem || response.problem.code === "OUTCOME_UNKNOWN";
        if (this.state === "CONFIRMING" && mayBeApplied) this.confirmationCount++;
        if (isStreamLost) this.send(request);
        else this.handleResponse(call, response, sentMillis);
      },
    };
    this.currentCall = call;
    this.stream.connection.send(call);
  }

  private handleResponse(call: Exchange, response: Response, sentMillis: number): void {
    const { problem, extendLease } = response;
    if (extendLease ?? response.completeTask ?? response.failTask ?? response.releaseTask) {
      this.currentCall = undefined;
      this.session.retryPolicy.recordSuccess();
      if (extendLease) this.handleExtension(extendLease, sentMillis);
      else this.setState("FINISHED");
    } else if (problem?.code === "STALE_EPOCH" && this.retryCount === 0) {
      this.retryCount++;
      this.sendExtension();
    } else if (problem?.code === "STALE_EPOCH") {
      this.scheduleRetry(call, () => this.sendExtension());
    } else if (!problem || problem.retryable) {
      this.scheduleRetry(call, () => this.send(call.request));
    } else if (call.request.completeTask && this.completion !== COMPLETION && problem.code !== "STALE_ATTEMPT") {
      const subject = call.request.completeTask.nextStep ? "next step" : "result";
      const error = `the ${subject} was refused: ${problem.code}: ${problem.detail}`;
      this.session.warn(`${this.key} failed, because ${error}`);
      this.report(createFailure(error));
    } else {
      this.handleRejection(problem);
    }
  }

  private scheduleRetry(failedCall: Exchange, retry: () => void): void {
    schedule(this.session.retryPolicy.reserveRetryDelayMillis(this.retryCount++), () => {
      if (this.currentCall === failedCall) retry();
    });
  }

  private handleExtension(extension: ExtendLeaseResponse, sentMillis: number): void {
    this.receipt = extension.receipt;
    this.leaseMillis = extension.leaseMillis;
    this.leaseDeadlineMillis = Math.max(sentMillis + extension.leaseMillis, this.refreshLeaseDeadline());
    if (this.state === "REPORTING") {
      this.sendOutcome();
      return;
    }
    this.retryCount = 0;
    if (this.state === "RUNNING") {
      this.publishLease();
      this.session.scheduleTimer(this.getTimerMillis());
      return;
    }
    this.leasedTask ??= extension.task;
    this.awaitSlot();
    this.session.startHandlers();
  }

  private handleRejection(problem: Problem): void {
    this.currentCall = undefined;
    // The notice of a task that the worker never had may be outdated.
    if (this.state !== "CONFIRMING" && this.leaseMillis > 0) {
      this.session.warn(`The lease of ${this.key} is lost: ${problem.code}: ${problem.detail}`);
    }
    if (this.state === "RUNNING") {
      this.isSuperseded = true;
      this.cancelHandler();
    } else {
      this.setState("FINISHED");
    }
  }

  private setState(newState: AttemptState): void {
    const oldState = this.state;
    this.state = newState;
    this.currentCall = undefined;
    if (newState === "FINISHED") this.unpublishLease();
    this.session.recordTransition(this, oldState);
    this.isOutcomeSent = false;
  }
}
