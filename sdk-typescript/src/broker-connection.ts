import { randomInt } from "node:crypto";
import type { Link, LinkOpener } from "./grpc-link.js";
import type { ClientSettings } from "./options.js";
import { ClientFrame, createProblemResponse } from "./protocol.js";
import type { Problem, Request, Response, ServerFrame } from "./protocol.js";
import { computeBackoffMillis } from "./retry-policy.js";
import { getTimeMillis, schedule } from "./time.js";

/** One try of a request. It ends with exactly one call of `onResponse`, unless the connection is closed. */
export interface Exchange {
  readonly request: Request;
  /** An upper bound on the request's encoded size. */
  readonly byteCount: number;
  /** The time at which the connection stops waiting, whether or not it has sent the request. */
  deadlineMillis: number;
  /** Called before the request is written. If it returns false, the request is dropped without a response. */
  confirmSend?(nowMillis: number): boolean;
  /** With `isStreamLost`, a retry needs no backoff beyond the reconnection. */
  onResponse(response: Response, isStreamLost: boolean): void;
}

/** The events of the current stream, other than responses. */
export interface StreamObserver {
  onStreamReady(): void;
  /** The stream is no longer current: `onFrame` gets none of its later frames. */
  onStreamEnded(): void;
  onFrame(frame: ServerFrame): void;
  /** The broker refused the stream with a problem that is not retryable. */
  onStreamRefused(problem: Problem): void;
  /** Adds fields to an outgoing frame, and returns whether it must be sent even without requests. */
  fillFrame(frame: ClientFrame): boolean;
  onTick(): void;
}

interface Stream {
  readonly address: string;
  readonly link: Link;
  readonly exchangesById: Map<number, Exchange>;
  silentTickCount: number;
}

/** Silence is counted in ticks, not in time, so a pause of this process counts as one tick. */
const TICK_MILLIS = 250;
const MAX_SILENT_TICKS = 4;
const MAX_CONNECTING_TICKS = 12;
/** A broker that has answered only with retryable problems for this long may be cut off from the store. */
const MAX_FAILING_TICKS = 20;
/** The home address is tried after a random time of between one and two times this. */
const MIN_TICKS_BEFORE_RETURN = 20;
const RESPONSE_TIMEOUT_MILLIS = 15_000;
const INITIAL_RECONNECT_MILLIS = 20;
const MAX_RECONNECT_MILLIS = 1_000;
const MAX_FRAME_BYTES = 1 << 20;
const MAX_FRAME_REQUESTS = 1_000;
const MAX_REQUEST_BYTES = 4 << 20;

/**
 * Keeps one stream open to one of several brokers, and batches requests into its frames. Nothing is written before the
 * broker's first frame, so a request that waited for an unreachable broker is known not to have been applied.
 */
export class BrokerConnection {
  private unsentExchanges: Exchange[] = [];
  /** The current and the next stream, and earlier ones that received go_away and still owe responses. */
  private readonly streams = new Set<Stream>();
  private currentStream?: Stream;
  /** Opened after go_away. The current stream carries the requests until this one has a frame or has failed. */
  private nextStream?: Stream;
  /** Tries the home address while another is in use. It becomes the next stream if the broker accepts it. */
  private homeStream?: Stream;
  private tickTimer?: NodeJS.Timeout;
  private isReady = false;
  private isClosed = false;
  private isFlushScheduled = false;
  private latestFailure = "";
  private addressIndex: number;
  /** Clients return to their first address, because a restarted broker would otherwise stay without any. */
  private homeAddressIndex: number;
  private remainingTicksBeforeReturn = 0;
  private lastRequestId = 0;
  /** The number of streams opened since one last stayed ready until a tick. */
  private connectCount = 0;
  /** Ticks since the first retryable problem that no other response followed, or -1. */
  private failingTickCount = -1;

  constructor(
    private readonly settings: ClientSettings,
    private readonly openLink: LinkOpener,
    private readonly observer?: StreamObserver,
  ) {
    const { addresses, preferredAddress } = settings;
    this.addressIndex = preferredAddress ? addresses.indexOf(preferredAddress) : randomInt(addresses.length);
    this.homeAddressIndex = this.addressIndex;
  }

  /** Connects, unless already started. */
  start(): void {
    if (this.tickTimer) return;
    this.tickTimer = setInterval(() => this.runTick(), TICK_MILLIS);
    this.openStream();
  }

  /** Closes all streams and abandons their exchanges. */
  close(): void {
    this.isClosed = true;
    this.isReady = false;
    this.currentStream = this.nextStream = this.homeStream = undefined;
    clearInterval(this.tickTimer);
    for (const stream of this.streams) stream.link.close();
    this.streams.clear();
    this.unsentExchanges = [];
  }

  send(exchange: Exchange): void {
    if (this.isClosed) return;
    this.start();
    this.unsentExchanges.push(exchange);
    this.scheduleFlush();
  }

  /** Sends a frame at the end of this event-loop iteration. */
  scheduleFlush(): void {
    if (this.isFlushScheduled || !this.isReady) return;
    this.isFlushScheduled = true;
    setImmediate(() => this.flush());
  }

  private flush(): void {
    this.isFlushScheduled = false;
    const stream = this.currentStream;
    if (!stream || !this.isReady) return;
    const nowMillis = getTimeMillis();
    let frame = ClientFrame.create();
    let frameBytes = 0;
    for (const exchange of this.unsentExchanges.splice(0)) {
      if (exchange.confirmSend?.(nowMillis) === false) continue;
      if (exchange.byteCount > MAX_REQUEST_BYTES) {
        // The broker would close the stream, and with it the other requests.
        const detail = `the request has ${exchange.byteCount} bytes; the limit is ${MAX_REQUEST_BYTES}`;
        exchange.onResponse(createProblemResponse("PAYLOAD_TOO_LARGE", detail), false);
        continue;
      }
      if (frameBytes + exchange.byteCount > MAX_FRAME_BYTES || frame.requests.length === MAX_FRAME_REQUESTS) {
        this.sendFrame(stream, frame);
        frame = ClientFrame.create();
        frameBytes = 0;
      }
      const timeoutMillis = RESPONSE_TIMEOUT_MILLIS + Math.max(0, exchange.request.leaseTasks?.waitMillis ?? 0);
      exchange.deadlineMillis = Math.min(exchange.deadlineMillis, nowMillis + timeoutMillis);
      stream.exchangesById.set(++this.lastRequestId, exchange);
      frame.requests.push({ ...exchange.request, id: this.lastRequestId });
      frameBytes += exchange.byteCount;
    }
    this.sendFrame(stream, frame);
  }

  private sendFrame(stream: Stream, frame: ClientFrame): void {
    if (this.observer?.fillFrame(frame) || frame.requests.length > 0) stream.link.send(frame);
  }

  private handleFrame(stream: Stream, frame: ServerFrame): void {
    stream.silentTickCount = 0;
    if (stream === this.homeStream) {
      if (!this.isAwayFromHome() || frame.goAway || frame.problem) {
        this.closeStream(stream, "it is not needed");
        return;
      }
      this.addressIndex = this.homeAddressIndex;
      this.nextStream = stream;
      this.homeStream = undefined;
    }
    if (stream === this.nextStream) this.switchToNextStream();
    if (stream === this.currentStream && !this.isReady && !frame.goAway && !frame.problem) {
      this.isReady = true;
      this.latestFailure = "";
      this.observer?.onStreamReady();
      this.scheduleFlush();
    }
    for (const response of frame.responses) {
      const exchange = stream.exchangesById.get(response.id);
      if (!exchange || this.isClosed) continue; // It timed out.
      stream.exchangesById.delete(response.id);
      const code = response.problem?.code;
      if (stream === this.currentStream) this.recordHealth(code === "UNAVAILABLE" || code === "OUTCOME_UNKNOWN");
      exchange.onResponse(response, false);
    }
    if (stream === this.currentStream && this.isReady) this.observer?.onFrame(frame);
    if (frame.problem) {
      this.handleRefusal(stream, frame.problem);
      return;
    }
    if (frame.goAway && stream === this.currentStream) this.handleGoAway();
    this.closeIfUnused(stream);
  }

  private handleGoAway(): void {
    if (this.nextStream) return;
    if (this.isReady && this.connectCount < this.settings.addresses.length) {
      this.selectNextAddress();
      this.connectCount++;
      this.nextStream = this.createStream(this.addressIndex);
    } else {
      this.replaceCurrentStream();
    }
  }

  private switchToNextStream(): void {
    const previousStream = this.currentStream;
    this.currentStream = this.nextStream;
    this.nextStream = undefined;
    this.isReady = false;
    this.failingTickCount = -1;
    this.observer?.onStreamEnded();
    if (previousStream) this.closeIfUnused(previousStream);
  }

  private closeIfUnused(stream: Stream): void {
    if (stream !== this.currentStream && stream.exchangesById.size === 0) this.closeStream(stream, "it is stopping");
  }

  private recordHealth(isFailure: boolean): void {
    this.failingTickCount = isFailure ? Math.max(0, this.failingTickCount) : -1;
  }

  private handleRefusal(stream: Stream, problem: Problem): void {
    const isFinal = stream === this.currentStream && !problem.retryable;
    this.closeStream(stream, `${problem.code}: ${problem.detail}`);
    if (!isFinal) return;
    for (const exchange of this.unsentExchanges.splice(0)) exchange.onResponse({ id: 0, problem }, false);
    this.observer?.onStreamRefused(problem);
  }

  private closeStream(stream: Stream, reason: string): void {
    if (!this.streams.delete(stream)) return;
    stream.link.close();
    if (stream === this.homeStream) this.homeStream = undefined;
    if (this.nextStream && (stream === this.nextStream || stream === this.currentStream)) this.switchToNextStream();
    if (stream === this.currentStream) {
      if (!this.latestFailure) this.settings.warn(`No connection to broker ${stream.address}: ${reason}; reconnecting`);
      this.latestFailure = `; ${stream.address}: ${reason}`;
      this.replaceCurrentStream();
    }
    const response = createProblemResponse("OUTCOME_UNKNOWN", `no response from broker ${stream.address}: ${reason}`);
    for (const exchange of removeExpired(stream.exchangesById, Infinity)) exchange.onResponse(response, true);
  }

  /** Tries each other address at once, and then backs off. */
  private replaceCurrentStream(): void {
    this.currentStream = undefined;
    this.isReady = false;
    this.failingTickCount = -1;
    this.selectNextAddress();
    const roundCount = Math.floor(this.connectCount / this.settings.addresses.length);
    if (roundCount === 0) {
      this.openStream();
    } else {
      const delayMillis = computeBackoffMillis(INITIAL_RECONNECT_MILLIS, MAX_RECONNECT_MILLIS, roundCount - 1);
      schedule(delayMillis, () => this.openStream());
    }
    this.observer?.onStreamEnded();
  }

  /** The first choice is random, so that the clients of a stopped broker spread over all others. */
  private selectNextAddress(): void {
    const addressCount = this.settings.addresses.length;
    const step = this.connectCount === 0 && addressCount > 1 ? randomInt(1, addressCount) : 1;
    this.addressIndex = (this.addressIndex + step) % addressCount;
  }

  private openStream(): void {
    if (this.isClosed) return;
    this.connectCount++;
    this.currentStream = this.createStream(this.addressIndex);
  }

  private createStream(addressIndex: number): Stream {
    const address = this.settings.addresses[addressIndex];
    const link = this.openLink(address, {
      onFrame: (frame) => this.handleFrame(stream, frame),
      onClosed: (reason) => this.closeStream(stream, reason),
    });
    const stream: Stream = { address, link, exchangesById: new Map(), silentTickCount: 0 };
    this.streams.add(stream);
    return stream;
  }

  private runTick(): void {
    if (this.isReady && !this.nextStream) this.connectCount = 0;
    const nowMillis = getTimeMillis();
    for (const stream of [...this.streams]) this.checkStream(stream, nowMillis);
    const exchanges = this.unsentExchanges;
    this.unsentExchanges = exchanges.filter((exchange) => exchange.deadlineMillis > nowMillis);
    for (const exchange of exchanges.filter((exchange) => exchange.deadlineMillis <= nowMillis)) {
      const detail = `no broker was reachable at ${this.settings.addresses.join(",")}${this.latestFailure}`;
      exchange.onResponse(createProblemResponse("UNAVAILABLE", detail), false);
    }
    if (this.isClosed) return;
    if (this.isAwayFromHome() && !this.homeStream) this.countTickBeforeReturn();
    this.observer?.onTick();
  }

  private isAwayFromHome(): boolean {
    return this.isReady && !this.nextStream && this.addressIndex !== this.homeAddressIndex;
  }

  private countTickBeforeReturn(): void {
    if (this.remainingTicksBeforeReturn === 0) {
      this.remainingTicksBeforeReturn = randomInt(MIN_TICKS_BEFORE_RETURN, 2 * MIN_TICKS_BEFORE_RETURN);
    } else if (--this.remainingTicksBeforeReturn === 0) {
      this.homeStream = this.createStream(this.homeAddressIndex);
    }
  }

  private checkStream(stream: Stream, nowMillis: number): void {
    for (const exchange of removeExpired(stream.exchangesById, nowMillis)) {
      if (stream === this.currentStream) this.recordHealth(true);
      const detail = `broker ${stream.address} did not respond in time`;
      exchange.onResponse(createProblemResponse("OUTCOME_UNKNOWN", detail), false);
    }
    const isCurrent = stream === this.currentStream;
    const isConnecting = (isCurrent && !this.isReady) || stream === this.nextStream;
    const maxSilentTicks = isConnecting ? MAX_CONNECTING_TICKS : MAX_SILENT_TICKS;
    const isFailing = isCurrent && this.settings.addresses.length > 1 && this.failingTickCount >= 0;
    if (++stream.silentTickCount > maxSilentTicks) {
      this.closeStream(stream, `it sent nothing for ${maxSilentTicks * TICK_MILLIS} ms`);
    } else if (isFailing && ++this.failingTickCount > MAX_FAILING_TICKS) {
      this.closeStream(stream, `it served no request for ${MAX_FAILING_TICKS * TICK_MILLIS} ms`);
      // This broker accepts streams, so a return to it would succeed while it still serves nothing.
      if (stream.address === this.settings.addresses[this.homeAddressIndex]) this.homeAddressIndex = this.addressIndex;
    }
  }
}

function removeExpired(exchangesById: Map<number, Exchange>, nowMillis: number): Exchange[] {
  const expired = [];
  for (const [id, exchange] of exchangesById) {
    if (exchange.deadlineMillis > nowMillis) continue;
    exchangesById.delete(id);
    expired.push(exchange);
  }
  return expired;
}
