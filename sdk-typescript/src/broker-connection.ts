import { randomInt } from "node:crypto";
import { BrokerAddresses } from "./broker-addresses.js";
import { BrokerStream, type Exchange } from "./broker-stream.js";
import { countDueElements, insertByDeadline } from "./deadline-order.js";
import type { LinkOpener } from "./grpc-link.js";
import type { ClientSettings } from "./options.js";
import { PreferredBroker } from "./preferred-broker.js";
import { createProblemResponse } from "./protocol.js";
import type { BrokerIdentity, ClientFrame, Problem, ServerFrame } from "./protocol.js";
import { getTimeMillis, schedule } from "./time.js";

/** The events of the current stream, other than responses. */
export interface StreamObserver {
  onStreamReady(firstFrame: ServerFrame): void;
  /** The stream is no longer current: `onFrame` gets none of its later frames. */
  onStreamEnded?(): void;
  /** The current stream is about to be closed, because it is silent. */
  onStreamSilent?(): void;
  onFrame(frame: ServerFrame): void;
  /** The broker refused the stream with a problem that is not retryable. */
  onStreamRefused?(problem: Problem): void;
  /** Adds fields to an outgoing frame, and returns whether it must be sent even without requests. */
  fillFrame(frame: ClientFrame): boolean;
  onTick(): void;
  /** Returns whether the requests of a closed stream would continue on another connection at once. */
  hasOtherReadyConnection?(): boolean;
}

/** Silence is counted in ticks, not in time, so a pause of this process counts as one tick. */
export const TICK_MILLIS = 125;
const MAX_SILENT_TICKS = 5;
/** Applies if requests wait and another connection is ready. A broker then sends a frame every 200 ms. */
const MAX_SILENT_TICKS_WITH_ALTERNATIVE = 4;
/** For this long after a silent stream, the limit is doubled, because the cause may be a slow link or an overload. */
const SILENCE_BACKOFF_MILLIS = 30_000;
const MAX_CONNECTING_TICKS = 24;
/** A paused broker's kernel accepts connections. After these waits for a first frame, a further address is tried. */
const HEDGING_TICKS = [3, 6, 12];
/** A broker that has answered only with retryable problems for this long may be cut off from the store. */
const MAX_FAILING_TICKS = 40;
/** The tries to leave a slow broker are random, because all of its clients learn of it at once. */
const MEAN_TICKS_BETWEEN_LEAVING_TRIES = 4;

/**
 * Keeps one stream open, to its PreferredBroker or else to any configured one. Nothing is written before the broker's
 * first frame, so a request that waited for an unreachable broker is known not to have been applied.
 */
export class BrokerConnection {
  isReady = false;
  readonly preferredBroker: PreferredBroker;
  private readonly addresses: BrokerAddresses;
  /** The earliest deadline first. */
  private readonly unsentExchanges: Exchange[] = [];
  /** The four streams below, and earlier ones that received go_away and still owe responses. */
  private readonly streams = new Set<BrokerStream>();
  private currentStream?: BrokerStream;
  /** Opened after go_away. The current stream carries the requests until this one has a frame or has failed. */
  private nextStream?: BrokerStream;
  /** Tries the preferred broker, or any other than a slow one. It becomes current if that broker accepts it. */
  private preferredStream?: BrokerStream;
  /** Connects in parallel with a current stream that has no frame yet. The first to be accepted is kept. */
  private hedgingStream?: BrokerStream;
  private tickTimer?: NodeJS.Timeout;
  private isStarted = false;
  private isClosed = false;
  private isFlushScheduled = false;
  private latestFailure = "";
  private silenceBackoffEndMillis = -Infinity;

  constructor(
    private readonly settings: ClientSettings,
    private readonly openLink: LinkOpener,
    private readonly observer?: StreamObserver,
  ) {
    this.addresses = new BrokerAddresses(settings);
    this.preferredBroker = new PreferredBroker(this.addresses);
  }

  /** Connects to a configured address, unless the connection has had a current stream. */
  start(): void {
    if (this.isStarted) return;
    this.isStarted = true;
    this.startTicking();
    this.openStream();
  }

  /**
   * Moves to `broker` once it accepts a stream; without one, to the preferred address. A connection that is not started
   * tries only that broker, and starts when it has accepted.
   */
  followHint(broker?: BrokerIdentity): void {
    if (this.preferredBroker.setHint(broker)) this.tryPreferredBroker();
    this.startTicking();
  }

  isConnectedTo(broker: BrokerIdentity): boolean {
    return this.isReady && this.currentStream?.incarnation === broker.incarnation;
  }

  hasRequests(): boolean {
    return this.unsentExchanges.length > 0 || [...this.streams].some((stream) => stream.hasExchanges());
  }

  /** Closes all streams and abandons their exchanges. */
  close(): void {
    this.isClosed = true;
    this.isReady = false;
    this.currentStream = this.nextStream = this.preferredStream = this.hedgingStream = undefined;
    clearInterval(this.tickTimer);
    for (const stream of this.streams) stream.link.close();
    this.streams.clear();
    this.unsentExchanges.length = 0;
  }

  send(exchange: Exchange): void {
    if (this.isClosed) return;
    this.start();
    insertByDeadline(this.unsentExchanges, exchange);
    this.scheduleFlush();
  }

  moveUnsentRequests(target: BrokerConnection): void {
    for (const exchange of this.unsentExchanges.splice(0)) target.send(exchange);
  }

  /** Sends a frame at the end of this event-loop iteration. */
  scheduleFlush(): void {
    if (this.isFlushScheduled || !this.isReady) return;
    this.isFlushScheduled = true;
    setImmediate(() => this.flush());
  }

  private flush(): void {
    this.isFlushScheduled = false;
    if (!this.isReady) return;
    this.currentStream?.sendExchanges(this.unsentExchanges, (frame) => this.observer?.fillFrame(frame) ?? false);
  }

  private handleFrame(stream: BrokerStream, frame: ServerFrame): void {
    const isAccepted = !frame.goAway && !frame.problem;
    if (frame.broker) this.preferredBroker.recordIdentity(stream.address, frame.broker);
    if (stream === this.preferredStream) {
      const isBetter =
        (this.isUsingSlowBroker() && this.addresses.all.includes(stream.address)) ||
        (this.isUsingFallback() && this.preferredBroker.isReachedBy(stream));
      // A slow broker is reachable, so the next try needs no backoff.
      if (stream.isSlow) this.preferredBroker.recordSuccess();
      if (!isAccepted || !isBetter || stream.isSlow) {
        this.closeStream(stream, "it is not needed");
        return;
      }
      this.isStarted = true;
      this.nextStream = stream;
      this.preferredStream = undefined;
      this.preferredBroker.recordSuccess();
    }
    if (stream === this.hedgingStream && isAccepted) {
      this.nextStream = stream;
      this.hedgingStream = undefined;
    }
    if (stream === this.nextStream) this.switchToNextStream();
    if (stream === this.currentStream && !this.isReady && isAccepted) {
      this.isReady = true;
      this.closeHedgingStream();
      this.latestFailure = "";
      this.observer?.onStreamReady(frame);
      this.scheduleFlush();
    }
    for (const response of frame.responses) if (!this.isClosed) stream.deliverResponse(response);
    if (stream === this.currentStream && this.isReady) this.observer?.onFrame(frame);
    if (frame.problem) {
      this.handleRefusal(stream, frame.problem);
      return;
    }
    if (frame.goAway && stream === this.currentStream) this.handleGoAway(stream);
    this.closeIfUnused(stream);
  }

  private handleGoAway({ address }: BrokerStream): void {
    if (this.nextStream) return;
    if (this.isReady && this.addresses.hasUntriedAddress()) {
      this.nextStream = this.createStream(this.addresses.takeNextAddress(address));
    } else {
      this.replaceCurrentStream(address);
    }
  }

  private switchToNextStream(): void {
    const previousStream = this.currentStream;
    this.currentStream = this.nextStream;
    this.nextStream = undefined;
    this.isReady = false;
    this.observer?.onStreamEnded?.();
    if (previousStream) this.closeIfUnused(previousStream);
  }

  private closeIfUnused(stream: BrokerStream): void {
    if (stream !== this.currentStream && !stream.hasExchanges()) this.closeStream(stream, "it is stopping");
  }

  private handleRefusal(stream: BrokerStream, problem: Problem): void {
    const isFinal = stream === this.currentStream && !problem.retryable;
    this.closeStream(stream, `${problem.code}: ${problem.detail}`);
    if (!isFinal) return;
    for (const exchange of this.unsentExchanges.splice(0)) exchange.onResponse({ id: 0, problem }, false);
    this.observer?.onStreamRefused?.(problem);
  }

  private closeStream(stream: BrokerStream, reason: string): void {
    if (!this.streams.delete(stream)) return;
    stream.link.close();
    if (stream === this.preferredStream) this.preferredStream = undefined;
    if (stream === this.hedgingStream) this.hedgingStream = undefined;
    if (this.nextStream && (stream === this.nextStream || stream === this.currentStream)) this.switchToNextStream();
    if (stream === this.currentStream) {
      if (!this.latestFailure) this.settings.warn(`No connection to broker ${stream.address}: ${reason}; reconnecting`);
      this.latestFailure = `; ${stream.address}: ${reason}`;
      this.replaceCurrentStream(stream.address);
    }
    stream.failExchanges(reason);
  }

  /** Tries each other address at once, and then backs off. */
  private replaceCurrentStream(failedAddress: string): void {
    this.currentStream = undefined;
    this.isReady = false;
    if (this.addresses.hasUntriedAddress()) this.openStream(failedAddress);
    else schedule(this.addresses.drawReconnectDelayMillis(), () => this.openStream(failedAddress));
    this.observer?.onStreamEnded?.();
  }

  private openStream(failedAddress?: string): void {
    if (this.isClosed || this.currentStream) return;
    this.currentStream = this.createStream(this.addresses.takeNextAddress(failedAddress));
  }

  private createStream(address: string): BrokerStream {
    const stream: BrokerStream = new BrokerStream(address, this.openLink, {
      onFrame: (frame) => this.handleFrame(stream, frame),
      onWritable: () => this.scheduleFlush(),
      onClosed: (reason) => this.closeStream(stream, reason),
    });
    this.streams.add(stream);
    return stream;
  }

  private startTicking(): void {
    this.tickTimer ??= setInterval(() => this.runTick(), TICK_MILLIS);
  }

  private runTick(): void {
    if (this.isReady && !this.nextStream) this.addresses.recordStableStream();
    const nowMillis = getTimeMillis();
    for (const stream of [...this.streams]) this.checkStream(stream, nowMillis);
    for (const exchange of this.unsentExchanges.splice(0, countDueElements(this.unsentExchanges, nowMillis))) {
      const detail = this.isReady
        ? "the connection was busy with earlier requests until the deadline"
        : `no broker was reachable at ${this.addresses.all.join(",")}${this.latestFailure}`;
      exchange.onResponse(createProblemResponse("UNAVAILABLE", detail), false);
    }
    if (this.isClosed) return;
    this.hedgeConnectingStream();
    this.tryLeavingSlowBroker();
    this.tryPreferredBroker();
    this.observer?.onTick();
  }

  private hedgeConnectingStream(): void {
    const stream = this.currentStream;
    if (!stream || this.isReady || !HEDGING_TICKS.includes(stream.silentTickCount)) return;
    if (!this.addresses.hasUntriedAddress()) return;
    this.closeHedgingStream();
    this.hedgingStream = this.createStream(this.addresses.takeNextAddress(stream.address));
  }

  private closeHedgingStream(): void {
    if (this.hedgingStream) this.closeStream(this.hedgingStream, "it is not needed");
  }

  private tryPreferredBroker(): void {
    if (!this.preferredStream && this.isUsingFallback() && this.preferredBroker.countTickUntilTry()) {
      this.preferredStream = this.createStream(this.preferredBroker.getAddress());
    }
  }

  private tryLeavingSlowBroker(): void {
    if (this.preferredStream || !this.isUsingSlowBroker() || randomInt(MEAN_TICKS_BETWEEN_LEAVING_TRIES) > 0) return;
    const address = this.addresses.drawOtherAddress(this.currentStream?.address);
    if (address) this.preferredStream = this.createStream(address);
  }

  private isUsingSlowBroker(): boolean {
    return this.isReady && !this.nextStream && this.currentStream?.isSlow === true;
  }

  private isUsingFallback(): boolean {
    if (!this.isReady || !this.currentStream) return !this.isStarted || this.preferredBroker.hasHint();
    return !this.nextStream && !this.preferredBroker.isReachedBy(this.currentStream);
  }

  private getMaxSilentTicks(stream: BrokerStream, nowMillis: number): number {
    if (nowMillis < this.silenceBackoffEndMillis) return 2 * MAX_SILENT_TICKS;
    const hasAlternative = stream.hasExchanges() && this.observer?.hasOtherReadyConnection?.();
    return hasAlternative ? MAX_SILENT_TICKS_WITH_ALTERNATIVE : MAX_SILENT_TICKS;
  }

  private checkStream(stream: BrokerStream, nowMillis: number): void {
    const isLosingRequests = stream.countUnansweredTick(TICK_MILLIS, nowMillis);
    stream.expireExchanges(nowMillis);
    const isCurrent = stream === this.currentStream;
    const isConnecting =
      (isCurrent && !this.isReady) || [this.nextStream, this.preferredStream, this.hedgingStream].includes(stream);
    const maxSilentTicks = isConnecting ? MAX_CONNECTING_TICKS : this.getMaxSilentTicks(stream, nowMillis);
    const hasAlternative = this.addresses.all.some((address) => address !== stream.address);
    const isFailing = isCurrent && hasAlternative && stream.failingTickCount >= 0;
    if (++stream.silentTickCount > maxSilentTicks) {
      this.silenceBackoffEndMillis = nowMillis + SILENCE_BACKOFF_MILLIS;
      if (isCurrent) this.observer?.onStreamSilent?.();
      this.closeStream(stream, `it sent nothing for ${maxSilentTicks * TICK_MILLIS} ms`);
    } else if (isLosingRequests || (isFailing && ++stream.failingTickCount > MAX_FAILING_TICKS)) {
      this.closeStream(stream, `it served no request for ${MAX_FAILING_TICKS * TICK_MILLIS} ms`);
      // This broker accepts streams, so a return to it would succeed while it still serves nothing.
      this.addresses.stopPreferring(stream.address);
    }
  }
}
