import { randomBytes } from "node:crypto";
import { BrokerConnection, type StreamObserver } from "./broker-connection.js";
import type { LinkOpener } from "./grpc-link.js";
import type { ClientSettings, WorkerSettings } from "./options.js";
import type { BrokerIdentity, ClientFrame, LeasedTask, LeaseNotice, Problem } from "./protocol.js";
import type { ServerFrame, Subscription, WorkerHint } from "./protocol.js";
import { getTimeMillis } from "./time.js";

const HEARTBEAT_MILLIS = 1_000;
/** A lost stream keeps its slots this long, and the notices of lost hand-outs get this long on the next stream. */
const RECOVERY_MILLIS = 1_000;
/** A silent broker may be cut off and hold its shards for 3 s. Only their next owner can send the notices. */
const TAKEOVER_MILLIS = 6_000;

/** The worker that takes a stream's tasks. */
export interface StreamSession {
  readonly settings: WorkerSettings;
  recordConnection(): void;
  handleRefusal(problem: Problem): void;
  acceptPush(stream: WorkerStream, task: LeasedTask): void;
  acceptNotice(stream: WorkerStream, notice: LeaseNotice): void;
  startHandlers(): void;
  countFreeSlots(): number;
  hasUnclaimedAttempts(): boolean;
  terminate(): void;
}

/** All streams of a worker. */
export interface StreamGroup {
  readonly clientSettings: ClientSettings;
  readonly openLink: LinkOpener;
  readonly queues: string[];
  unusedCredits: number;
  followHint(hint: WorkerHint): void;
  distributeSlots(): void;
  addEndedSessions(stream: WorkerStream, frame: ClientFrame, reportedCount: number): number;
  removeIfFinished(stream: WorkerStream): void;
}

/**
 * One subscription of a worker, with a share of its slots and a session ID of its own, which it resumes on each new
 * stream of its connection. An attempt is reported on the connection that delivered it.
 */
export class WorkerStream implements StreamObserver {
  readonly connection: BrokerConnection;
  /** The attempts that arrived here and are not finished. */
  attemptCount = 0;
  /** Those of them whose outcome was sent and awaits its confirmation. They need no slot. */
  reportingCount = 0;
  hintedBroker?: BrokerIdentity;
  hasConnected = false;
  isStopping = false;
  readonly sessionId = String(randomBytes(8).readBigUInt64LE() | 1n);
  /** The progress of the subscription on the current stream. */
  private state: "NONE" | "ACTIVE" | "ENDING" | "ENDED" = "NONE";
  private slotCount = 0;
  /** Credits granted on the current stream, and neither used nor returned. */
  private unusedCredits = 0;
  /** The last maxCredits sent on the current stream. */
  private creditLimit = 0;
  /** How many of the worker's ended sessions the current stream has been told. */
  private reportedSessionCount = 0;
  private hasSubscribed = false;
  private recoveryEndMillis = -Infinity;
  private lastFrameMillis = 0;
  /**
   * A stream has ended before `unsubscribed`, and no later one has had the time to deliver the notices. Even a stream
   * without credits can be owed those of an earlier one.
   */
  private mayHaveLostPush = false;
  private noticeDeadlineMillis = -Infinity;

  constructor(
    private readonly session: StreamSession,
    private readonly streams: StreamGroup,
  ) {
    this.connection = new BrokerConnection(streams.clientSettings, streams.openLink, this);
  }

  followHint(broker?: BrokerIdentity): void {
    this.hintedBroker = broker;
    this.connection.followHint(broker);
  }

  /** Returns whether the stream should have slots. It keeps them over a short reconnection. */
  isAvailable(): boolean {
    return !this.isStopping && (this.connection.isReady || this.isRecovering());
  }

  setSlotCount(slotCount: number): void {
    this.slotCount = slotCount;
    if (this.isCreditLimitOutdated()) this.connection.scheduleFlush();
    this.offerCredits();
  }

  offerCredits(): void {
    if (this.countGrantableCredits() > 0) this.connection.scheduleFlush();
  }

  /** Takes no more tasks. The stream is closed once it is finished. */
  stop(): void {
    this.isStopping = true;
    this.connection.scheduleFlush();
  }

  isFinished(): boolean {
    if (this.mayHaveLostPush) return false;
    return this.isStopping && !this.mayReceivePush() && this.attemptCount === 0 && !this.isRecovering();
  }

  onStreamReady(): void {
    this.hasConnected = true;
    this.streams.distributeSlots();
    this.session.recordConnection();
  }

  onStreamSilent(): void {
    if (this.unusedCredits > 0) this.postponeNoticeDeadline(TAKEOVER_MILLIS);
  }

  onStreamEnded(): void {
    this.mayHaveLostPush ||= this.mayReceivePush();
    if (this.mayReceivePush()) this.recoveryEndMillis = getTimeMillis() + RECOVERY_MILLIS;
    this.state = "NONE";
    this.creditLimit = 0;
    this.reportedSessionCount = 0;
    this.addUnusedCredits(-this.unusedCredits);
  }

  onFrame(frame: ServerFrame): void {
    this.mayHaveLostPush &&= this.state === "NONE" || getTimeMillis() < this.noticeDeadlineMillis;
    this.addUnusedCredits(-frame.tasks.length - frame.returnedCredits);
    for (const task of frame.tasks) this.session.acceptPush(this, task);
    for (const notice of frame.leaseNotices) this.session.acceptNotice(this, notice);
    this.session.startHandlers();
    if (frame.unsubscribed) {
      this.state = "ENDED";
      this.addUnusedCredits(-this.unusedCredits);
    }
    if (frame.workerHint && !this.isStopping) this.streams.followHint(frame.workerHint);
    if (frame.unsubscribed || frame.returnedCredits > 0) this.streams.distributeSlots();
    this.streams.removeIfFinished(this);
  }

  onStreamRefused(problem: Problem): void {
    this.session.handleRefusal(problem);
  }

  fillFrame(frame: ClientFrame): boolean {
    if (this.state === "NONE") {
      this.state = "ACTIVE";
      frame.subscription = this.createSubscription();
      this.hasSubscribed = true;
      this.postponeNoticeDeadline(RECOVERY_MILLIS);
    }
    if (this.state === "ACTIVE" && this.isStopping) {
      this.state = "ENDING";
      frame.unsubscribe = true;
    }
    if (this.isCreditLimitOutdated()) frame.maxCredits = this.creditLimit = this.computeCreditLimit();
    this.reportedSessionCount = this.streams.addEndedSessions(this, frame, this.reportedSessionCount);
    frame.credits = Math.max(0, this.countGrantableCredits());
    this.addUnusedCredits(frame.credits);
    const isNeeded =
      frame.requests.length > 0 ||
      frame.credits > 0 ||
      (frame.maxCredits ?? frame.subscription) !== undefined ||
      frame.endedSessionIds.length > 0 ||
      frame.unsubscribe ||
      this.isHeartbeatDue();
    if (isNeeded) this.lastFrameMillis = frame.workerTimeMillis;
    return isNeeded;
  }

  onTick(): void {
    if (this.isHeartbeatDue()) this.connection.scheduleFlush();
    if (this.slotCount > 0 && !this.isAvailable()) this.streams.distributeSlots();
    this.offerCredits(); // Another stream may have freed slots beyond its share.
    this.streams.removeIfFinished(this);
  }

  private createSubscription(): Subscription {
    const { workerId, leaseMillis, concurrency } = this.session.settings;
    const routing = { slotCount: concurrency, preferredBroker: this.connection.preferredBroker.configuredName };
    return {
      queues: this.streams.queues,
      sessionId: this.sessionId,
      resumed: this.hasSubscribed,
      workerId,
      leaseMillis,
      heartbeatMillis: HEARTBEAT_MILLIS,
      defersCompletionResponses: true,
      omitIdempotencyKey: true,
      routing: this.streams.clientSettings.directRouting ? routing : undefined,
    };
  }

  /** A claimed attempt used no credit but counts against the slots, so it is repaid by a credit withheld. */
  private countGrantableCredits(): number {
    const freeSlotCount = this.computeCreditLimit() - (this.attemptCount - this.reportingCount) - this.unusedCredits;
    return this.isStopping ? 0 : Math.min(freeSlotCount, this.session.countFreeSlots() - this.streams.unusedCredits);
  }

  private addUnusedCredits(delta: number): void {
    this.unusedCredits += delta;
    this.streams.unusedCredits += delta;
  }

  private isCreditLimitOutdated(): boolean {
    return !this.isStopping && this.creditLimit !== this.computeCreditLimit();
  }

  private computeCreditLimit(): number {
    return this.session.hasUnclaimedAttempts() ? 0 : this.slotCount;
  }

  private isHeartbeatDue(): boolean {
    return getTimeMillis() - this.lastFrameMillis >= HEARTBEAT_MILLIS;
  }

  private mayReceivePush(): boolean {
    return this.state === "ACTIVE" || this.state === "ENDING";
  }

  private postponeNoticeDeadline(delayMillis: number): void {
    this.noticeDeadlineMillis = Math.max(this.noticeDeadlineMillis, getTimeMillis() + delayMillis);
  }

  private isRecovering(): boolean {
    return getTimeMillis() < this.recoveryEndMillis;
  }
}
