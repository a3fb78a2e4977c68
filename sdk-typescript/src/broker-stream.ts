import type { Link, LinkListener, LinkOpener } from "./grpc-link.js";
import {
  type CallOrder,
  ClientFrame,
  createProblemResponse,
  type Problem,
  type Request,
  type Response,
} from "./protocol.js";
import { ResponseTimer, type SentRequest } from "./response-timer.js";
import { getTimeMillis } from "./time.js";

/** The latest `ServerFrame.historyId` of a stream, and the time of its arrival. */
export interface ReportedHistory {
  readonly id: string;
  readonly reportedMillis: number;
}

/** One try of a request. It ends with exactly one call of `onResponse`, unless the connection is closed. */
export interface Exchange {
  readonly request: Request;
  /** An upper bound on the request's encoded size. */
  readonly byteCount: number;
  /** The time at which the connection stops waiting, whether or not it has sent the request. */
  deadlineMillis: number;
  /** Called before the request is written. If it returns false, the request is dropped without a response. */
  confirmSend?(nowMillis: number): boolean;
  /** Returns the problem with which the exchange ends instead of being sent. */
  findRefusal?(): Problem | undefined;
  getCallOrder?(nowMillis: number, history: ReportedHistory | undefined): CallOrder | undefined;
  /** With `isStreamLost`, a retry needs no backoff beyond the reconnection. */
  onResponse(response: Response, isStreamLost: boolean): void;
}

const MAX_FRAME_BYTES = 1 << 20;
const MAX_FRAME_REQUESTS = 1_000;
const MAX_REQUEST_BYTES = 4 << 20;

/** One OpenStream call. It packs requests into frames, and holds them until their responses. */
export class BrokerStream {
  /** Present once the broker has identified itself. */
  incarnation?: string;
  /** Whether the broker advises its clients to use another. */
  isSlow = false;
  silentTickCount = 0;
  /** Ticks since the first retryable problem that no other response followed, or -1. */
  failingTickCount = -1;
  readonly link: Link;
  private readonly exchangesById = new Map<number, SentRequest & { exchange: Exchange }>();
  private readonly responseTimer = new ResponseTimer();
  private hasIncompleteFrame = false;
  private hasTaskSinceLastTick = false;
  private lastRequestId = 0;
  private history?: ReportedHistory;

  constructor(
    readonly address: string,
    openLink: LinkOpener,
    listener: Omit<LinkListener, "onBytesReceived">,
  ) {
    this.link = openLink(address, {
      onBytesReceived: () => {
        this.silentTickCount = 0;
        this.hasIncompleteFrame = true;
      },
      onWritable: () => listener.onWritable(),
      onFrame: (frame) => {
        this.silentTickCount = 0;
        this.hasIncompleteFrame = false;
        this.hasTaskSinceLastTick ||= frame.tasks.length > 0;
        this.incarnation ??= frame.broker?.incarnation;
        if (frame.historyId !== undefined) this.history = { id: frame.historyId, reportedMillis: getTimeMillis() };
        this.isSlow = frame.slow ?? this.isSlow;
        listener.onFrame(frame);
      },
      onClosed: (reason) => listener.onClosed(reason),
    });
  }

  hasExchanges(): boolean {
    return this.exchangesById.size > 0;
  }

  /**
   * Removes and sends the first of `exchanges` while the link is writable. `fillFrame` adds fields to each frame, and
   * returns whether it must be sent even without requests.
   */
  sendExchanges(exchanges: Exchange[], fillFrame: (frame: ClientFrame) => boolean): void {
    do {
      const frame = ClientFrame.create({ workerTimeMillis: getTimeMillis() });
      if (!this.link.needsDrain) this.addRequests(frame, exchanges);
      if (fillFrame(frame) || frame.requests.length > 0) this.link.send(frame);
    } while (exchanges.length > 0 && !this.link.needsDrain);
  }

  private addRequests(frame: ClientFrame, exchanges: Exchange[]): void {
    const nowMillis = getTimeMillis();
    let requestCount = 0;
    let frameBytes = 0;
    for (const { byteCount } of exchanges) {
      if (requestCount === MAX_FRAME_REQUESTS || (requestCount > 0 && frameBytes + byteCount > MAX_FRAME_BYTES)) break;
      requestCount++;
      frameBytes += byteCount;
    }
    for (const exchange of exchanges.splice(0, requestCount)) {
      if (exchange.confirmSend?.(nowMillis) === false) continue;
      const problem = exchange.findRefusal?.();
      if (problem) {
        exchange.onResponse({ id: 0, problem }, false);
        continue;
      }
      if (exchange.byteCount > MAX_REQUEST_BYTES) {
        // The broker would close the stream, and with it the other requests.
        const detail = `the request has ${exchange.byteCount} bytes; the limit is ${MAX_REQUEST_BYTES}`;
        exchange.onResponse(createProblemResponse("PAYLOAD_TOO_LARGE", detail), false);
        continue;
      }
      this.exchangesById.set(++this.lastRequestId, { exchange, frameBytes, waitedMillis: 0 });
      const callOrder = exchange.getCallOrder?.(nowMillis, this.history);
      frame.requests.push({ callOrder, ...exchange.request, id: this.lastRequestId });
    }
  }

  /** See `ResponseTimer.countTick`. Responses may wait behind data that is arriving. */
  countUnansweredTick(tickMillis: number, nowMillis: number): boolean {
    const isReceiving = this.hasIncompleteFrame || this.hasTaskSinceLastTick;
    this.hasTaskSinceLastTick = false;
    return this.responseTimer.countTick(this.exchangesById, isReceiving ? 0 : tickMillis, nowMillis);
  }

  deliverResponse(response: Response): void {
    this.responseTimer.recordResponse(response.id);
    this.finishExchange(response);
  }

  private finishExchange(response: Response): void {
    const exchange = this.exchangesById.get(response.id)?.exchange;
    if (!exchange) return; // It timed out.
    this.exchangesById.delete(response.id);
    const code = response.problem?.code;
    const isFailure = code === "UNAVAILABLE" || code === "OUTCOME_UNKNOWN";
    this.failingTickCount = isFailure ? Math.max(0, this.failingTickCount) : -1;
    exchange.onResponse(response, false);
  }

  expireExchanges(nowMillis: number): void {
    for (const [id, { exchange }] of this.exchangesById) {
      if (exchange.deadlineMillis > nowMillis) continue;
      const response = createProblemResponse("OUTCOME_UNKNOWN", `broker ${this.address} did not respond in time`);
      this.finishExchange({ ...response, id });
    }
  }

  failExchanges(reason: string): void {
    const response = createProblemResponse("OUTCOME_UNKNOWN", `no response from broker ${this.address}: ${reason}`);
    const exchanges = [...this.exchangesById.values()];
    this.exchangesById.clear();
    for (const { exchange } of exchanges) exchange.onResponse(response, true);
  }
}
