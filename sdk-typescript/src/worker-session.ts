import { Attempt, type AttemptSession, type AttemptState } from "./attempt.js";
import { FenceqError } from "./errors.js";
import type { LinkOpener } from "./grpc-link.js";
import { LeaseTable } from "./lease-table.js";
import type { ClientSettings, WorkerSettings } from "./options.js";
import type { LeasedTask, LeaseNotice, Problem } from "./protocol.js";
import { RetryPolicy } from "./retry-policy.js";
import type { TaskHandler } from "./task.js";
import { getTimeMillis, schedule } from "./time.js";
import type { StreamSession, WorkerStream } from "./worker-stream.js";
import { WorkerStreams } from "./worker-streams.js";

/** The worker takes no new task while it holds this many attempts more than twice its slots. */
const MAX_EXTRA_ATTEMPTS = 1_000;

export interface SessionListener {
  onConnected(): void;
  /** `refusal` is present if a broker refused the worker. */
  onTerminated(refusal?: FenceqError): void;
}

function holdsTask(state: AttemptState): boolean {
  return state === "CONFIRMING" || state === "AWAITING_SLOT" || state === "RUNNING";
}

/** The logic behind a Worker: its attempts and slots. A handler must not call it directly. */
export class WorkerSession implements AttemptSession, StreamSession {
  readonly retryPolicy = new RetryPolicy();
  readonly leaseTable: LeaseTable;
  readonly warn: (message: string) => void;
  isStopping = false;
  private readonly streams: WorkerStreams;
  private readonly attemptsByKey = new Map<string, Attempt>();
  private readonly slotQueue: Attempt[] = [];
  private readonly unclaimedAttempts = new Set<Attempt>();
  /** The attempts that were pushed or claimed, and have no outcome yet. */
  private heldTaskCount = 0;
  private runningCount = 0;
  private reportingCount = 0;
  private isTerminated = false;
  private timer?: NodeJS.Timeout;
  private timerMillis = Infinity;

  constructor(
    clientSettings: ClientSettings,
    openLink: LinkOpener,
    queues: string[],
    readonly settings: WorkerSettings,
    private readonly handler: TaskHandler,
    private readonly listener: SessionListener,
  ) {
    // Claimed attempts can use up the capacity while a full set of credits is still unused.
    this.leaseTable = LeaseTable.create(this.countAttemptCapacity() + settings.concurrency);
    this.warn = clientSettings.warn;
    this.streams = new WorkerStreams(this, clientSettings, openLink, queues);
  }

  shutdown(): void {
    if (this.isStopping) return;
    this.isStopping = true;
    schedule(this.settings.shutdownTimeoutMillis, () => this.terminate());
    for (const attempt of this.attemptsByKey.values()) if (attempt.state === "CONFIRMING") attempt.release();
    this.startHandlers();
    this.streams.stop();
  }

  terminate(refusal?: FenceqError): void {
    if (this.isTerminated) return;
    this.isTerminated = true;
    this.isStopping = true;
    this.streams.close();
    clearTimeout(this.timer);
    for (const attempt of this.attemptsByKey.values()) attempt.abandon();
    this.listener.onTerminated(refusal);
  }

  recordTransition(attempt: Attempt, oldState: AttemptState): void {
    if (oldState === "RUNNING") this.runningCount--;
    if (attempt.state === "AWAITING_SLOT") this.slotQueue.push(attempt);
    if (attempt.state === "RUNNING") this.runningCount++;
    if (attempt.isOutcomeSent) this.addReportingCount(attempt.stream, -1);
    if (holdsTask(oldState)) this.heldTaskCount--;
    if (holdsTask(attempt.state)) this.heldTaskCount++;
    if (this.unclaimedAttempts.delete(attempt) && !this.hasUnclaimedAttempts()) this.streams.distributeSlots();
    if (attempt.state !== "FINISHED") return;
    this.attemptsByKey.delete(attempt.key);
    attempt.stream.attemptCount--;
    attempt.stream.offerCredits();
    this.streams.removeIfFinished(attempt.stream);
  }

  addReportingCount(stream: WorkerStream, delta: number): void {
    this.reportingCount += delta;
    stream.reportingCount += delta;
  }

  /** Gives free slots to waiting attempts. A stopping worker releases them instead. */
  startHandlers(): void {
    this.claimTasks();
    let removedCount = 0;
    for (const attempt of this.slotQueue) {
      const isWaiting = attempt.state === "AWAITING_SLOT";
      if (isWaiting && !this.isStopping && this.runningCount === this.settings.concurrency) {
        this.scheduleTimer(attempt.getTimerMillis());
        break;
      }
      removedCount++;
      if (isWaiting && this.isStopping) attempt.release();
      else if (isWaiting) attempt.startHandler(this.handler);
    }
    if (removedCount > 0) this.slotQueue.splice(0, removedCount);
  }

  private claimTasks(): void {
    for (const attempt of this.unclaimedAttempts) {
      const usedSlotCount = this.heldTaskCount + this.streams.unusedCredits;
      if (this.isStopping) attempt.release();
      else if (usedSlotCount < this.settings.concurrency) attempt.confirmLease();
      else return;
    }
  }

  hasIdleSlot(): boolean {
    return this.heldTaskCount + this.unclaimedAttempts.size < this.settings.concurrency;
  }

  /** Meanwhile the streams recall their credits, so that a claim and a push cannot take the same slot. */
  hasUnclaimedAttempts(): boolean {
    return this.unclaimedAttempts.size > 0;
  }

  /** Makes the worker's one timer fire no later than `timeMillis`. */
  scheduleTimer(timeMillis: number): void {
    if (timeMillis >= this.timerMillis) return;
    this.timerMillis = timeMillis;
    clearTimeout(this.timer);
    this.timer = schedule(Math.max(0, timeMillis - getTimeMillis()), () => this.runTimer());
  }

  recordConnection(): void {
    this.listener.onConnected();
  }

  handleRefusal(problem: Problem): void {
    this.warn(`Worker ${this.settings.workerId} stops: ${problem.code}: ${problem.detail}`);
    this.terminate(new FenceqError(problem));
  }

  private runTimer(): void {
    this.timerMillis = Infinity;
    const nowMillis = getTimeMillis();
    let nextMillis = Infinity;
    for (const attempt of this.attemptsByKey.values()) {
      attempt.runTimer(nowMillis);
      nextMillis = Math.min(nextMillis, attempt.getTimerMillis());
    }
    this.scheduleTimer(Math.max(nextMillis, nowMillis + 1));
  }

  private countAttemptCapacity(): number {
    return 2 * this.settings.concurrency + MAX_EXTRA_ATTEMPTS - this.attemptsByKey.size;
  }

  countFreeSlots(): number {
    const freeSlotCount = this.settings.concurrency - (this.attemptsByKey.size - this.reportingCount);
    return Math.min(freeSlotCount, this.countAttemptCapacity());
  }

  /** Returns undefined if the worker holds the attempt already. A queue that is created again can repeat task IDs. */
  private addAttempt(stream: WorkerStream, lease: LeaseNotice): Attempt | undefined {
    const key = `${lease.queue}/${lease.queueId}/${lease.partition}/${lease.taskId}/${lease.attempt}`;
    if (this.attemptsByKey.has(key)) return undefined;
    const attempt = new Attempt(this, stream, key, lease.receipt);
    this.attemptsByKey.set(key, attempt);
    stream.attemptCount++;
    return attempt;
  }

  acceptPush(stream: WorkerStream, task: LeasedTask): void {
    const attempt = this.addAttempt(stream, task);
    if (attempt) attempt.acceptPush(task);
    else stream.offerCredits(); // A claim overtook the push. Return the credit.
  }

  acceptNotice(stream: WorkerStream, notice: LeaseNotice): void {
    if (this.countAttemptCapacity() <= 0) return;
    const attempt = this.addAttempt(stream, notice);
    if (!attempt) return;
    attempt.acceptNotice();
    this.unclaimedAttempts.add(attempt);
    if (this.unclaimedAttempts.size === 1) this.streams.distributeSlots();
  }
}
