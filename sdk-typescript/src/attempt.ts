import type { Exchange } from "./broker-connection.js";
import { TaskFailedError } from "./errors.js";
import type { ExtendLeaseResponse, FailTaskRequest, LeasedTask, Problem, Request, Response } from "./protocol.js";
import { Task, type TaskHandler } from "./task.js";
import { getTimeMillis, schedule } from "./time.js";
import type { WorkerSession } from "./worker-session.js";

/** CONFIRMING: an extension must succeed before the handler may start, because the push was lost or arrived late. */
export type AttemptState = "CONFIRMING" | "AWAITING_SLOT" | "RUNNING" | "REPORTING" | "FINISHED";

type Outcome = "COMPLETE" | "RELEASE" | Omit<FailTaskRequest, "receipt">;

/** After this time without a slot, the task is released to other workers. */
const MAX_SLOT_WAIT_MILLIS = 1_000;
const MAX_ERROR_LENGTH = 256;
const REQUEST_OVERHEAD_BYTES = 64 + 3 * MAX_ERROR_LENGTH;

/** One attempt that a worker holds, from its hand-out until the broker has confirmed or rejected its outcome. */
export class Attempt {
  state: AttemptState = "CONFIRMING";
  private leasedTask?: LeasedTask;
  /** Present while the handler runs and is not cancelled. */
  private cancellation?: AbortController;
  private outcome: Outcome = "RELEASE";
  /** The try in flight or awaiting its retry. The response to any other changes nothing. */
  private currentCall?: Exchange;
  private retryCount = 0;
  private leaseMillis = 0;
  /** The lease lasts at least until this local time. */
  private leaseDeadlineMillis = -Infinity;
  /** When the wait for a slot, or the handler, times out. */
  private stateDeadlineMillis = 0;
  private isSuperseded = false;
  private isTimedOut = false;

  constructor(
    private readonly session: WorkerSession,
    /** The key in the session's map of attempts. */
    public key: string,
    readonly queueId: number,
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
    if (!this.leasedTask || nowMillis >= this.leaseDeadlineMillis) {
      this.confirmLease();
      return;
    }
    this.setState("RUNNING");
    this.stateDeadlineMillis = nowMillis + this.session.settings.attemptTimeoutMillis;
    this.cancellation = new AbortController();
    this.session.scheduleTimer(this.getTimerMillis());
    const task = new Task(this.leasedTask, this.cancellation);
    new Promise((resolve) => resolve(handler(task))).then(
      () => this.finishHandler(),
      (error: unknown) => this.finishHandler({ error }),
    );
  }

  release(): void {
    this.report("RELEASE");
  }

  /** Cancels the handler and reports nothing more. */
  abandon(): void {
    this.cancelHandler();
    this.setState("FINISHED");
  }

  /** Returns when `runTimer` next has work. */
  getTimerMillis(): number {
    if (this.state === "AWAITING_SLOT") return this.stateDeadlineMillis;
    if (!this.cancellation) return Infinity;
    return Math.min(this.stateDeadlineMillis, this.leaseDeadlineMillis - (this.currentCall ? 0 : this.leaseMillis / 2));
  }

  runTimer(nowMillis: number): void {
    if (this.state === "AWAITING_SLOT" && nowMillis >= this.stateDeadlineMillis) this.release();
    if (!this.cancellation) return;
    this.isTimedOut = nowMillis >= this.stateDeadlineMillis;
    if (this.isTimedOut || nowMillis >= this.leaseDeadlineMillis) {
      this.currentCall = undefined;
      this.cancelHandler();
    } else if (!this.currentCall && nowMillis >= this.leaseDeadlineMillis - (this.leaseMillis * 2) / 3) {
      // Earlier than getTimerMillis requires, so that one timer serves many attempts.
      this.sendExtension();
    }
  }

  private awaitSlot(): void {
    this.stateDeadlineMillis = getTimeMillis() + MAX_SLOT_WAIT_MILLIS;
    this.setState("AWAITING_SLOT");
  }

  private finishHandler(failure?: { error: unknown }): void {
    if (this.state !== "RUNNING") return;
    const wasCancelled = !this.cancellation;
    this.cancellation = undefined;
    if (this.isSuperseded) {
      this.setState("FINISHED");
    } else if (!failure) {
      // Also after a cancellation: a lease that expired can complete until the task is leased again.
      this.report("COMPLETE");
    } else if (this.isTimedOut) {
      const error = `the handler exceeded attemptTimeoutMillis=${this.session.settings.attemptTimeoutMillis}`;
      this.report({ error, permanent: false });
    } else {
      this.report(wasCancelled ? "RELEASE" : this.describeFailure(failure.error));
    }
    this.session.startHandlers();
  }

  private describeFailure(cause: unknown): Outcome {
    if (cause instanceof TaskFailedError) {
      const { message, isPermanent, retryDelayMillis } = cause;
      return { error: message.slice(0, MAX_ERROR_LENGTH), permanent: isPermanent, retryDelayMillis };
    }
    // The message may quote the payload, so it goes only to the task's history.
    const type = cause instanceof Error ? cause.name : typeof cause;
    this.session.warn(`The handler of ${this.key} threw ${type}`);
    const message = cause instanceof Error ? cause.message : typeof cause === "string" ? cause : "not an Error";
    return { error: `${type}: ${message}`.slice(0, MAX_ERROR_LENGTH), permanent: false };
  }

  private cancelHandler(): void {
    const cancellation = this.cancellation;
    this.cancellation = undefined;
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
    const { outcome, receipt } = this;
    if (outcome === "COMPLETE") this.send({ id: 0, completeTask: { receipt } });
    else if (outcome === "RELEASE") this.send({ id: 0, releaseTask: { receipt, delayMillis: 0 } });
    else this.send({ id: 0, failTask: { ...outcome, receipt } });
  }

  private sendExtension(): void {
    const returnTask = this.state === "CONFIRMING" && !this.leasedTask;
    this.send({ id: 0, extendLease: { receipt: this.receipt, returnTask } });
  }

  private send(request: Request): void {
    let sentMillis = 0;
    const call: Exchange = {
      request,
      byteCount: this.receipt.length + REQUEST_OVERHEAD_BYTES,
      deadlineMillis: Infinity,
      confirmSend: (nowMillis) => {
        sentMillis = nowMillis;
        return this.currentCall === call;
      },
      onResponse: (response, isStreamLost) => {
        if (this.currentCall !== call) return;
        if (isStreamLost) this.send(request);
        else this.handleResponse(call, response, sentMillis);
      },
    };
    this.currentCall = call;
    this.session.connection.send(call);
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
    this.leaseDeadlineMillis = sentMillis + extension.leaseMillis;
    if (this.state === "REPORTING") {
      this.sendOutcome();
      return;
    }
    this.retryCount = 0;
    if (this.state === "RUNNING") {
      this.session.scheduleTimer(this.getTimerMillis());
      return;
    }
    this.leasedTask ??= extension.task;
    this.awaitSlot();
    this.session.startHandlers();
  }

  private handleRejection(problem: Problem): void {
    this.currentCall = undefined;
    if (this.state !== "CONFIRMING") {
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
    this.session.recordTransition(this, oldState);
  }
}
