import type { LinkOpener } from "./grpc-link.js";
import type { ClientSettings } from "./options.js";
import type { ClientFrame, WorkerHint } from "./protocol.js";
import { WorkerStream, type StreamGroup, type StreamSession } from "./worker-stream.js";

/** A hint names at most 32 brokers. The rest is for stopping streams whose handlers still run. */
const MAX_STREAMS = 64;
const MAX_ENDED_SESSIONS = 32;

/** A worker's subscriptions: one at each hinted broker, or a single one. They share its slots equally. */
export class WorkerStreams implements StreamGroup {
  /** The sum over all streams. */
  unusedCredits = 0;
  private readonly streams = new Set<WorkerStream>();
  private readonly endedSessionIds: string[] = [];
  private endedSessionCount = 0;

  constructor(
    private readonly session: StreamSession,
    readonly clientSettings: ClientSettings,
    readonly openLink: LinkOpener,
    readonly queues: string[],
  ) {
    this.addStream().connection.start();
  }

  stop(): void {
    for (const stream of this.streams) {
      stream.stop();
      this.removeIfFinished(stream);
    }
  }

  close(): void {
    for (const stream of this.streams) stream.connection.close();
  }

  /** Keeps the streams at hinted brokers, and moves, adds or stops streams so that each of those brokers has one. */
  followHint(hint: WorkerHint): void {
    const brokers = hint.brokers.every(this.clientSettings.allowsHint) ? hint.brokers : [];
    const newBrokers = new Map(brokers.map((broker) => [broker.incarnation, broker]));
    let needsUnhintedStream = brokers.length === 0;
    for (const stream of this.listActiveStreams().filter(
      ({ hintedBroker }) => !newBrokers.delete(hintedBroker?.incarnation ?? ""),
    )) {
      const candidates = [...newBrokers.values()];
      const broker = candidates.find((candidate) => stream.connection.isConnectedTo(candidate)) ?? candidates.at(0);
      if (broker) newBrokers.delete(broker.incarnation);
      if (broker ?? needsUnhintedStream) stream.followHint(broker);
      else stream.stop();
      needsUnhintedStream = false;
    }
    for (const broker of newBrokers.values()) if (this.streams.size < MAX_STREAMS) this.addStream().followHint(broker);
    // The hinted addresses may be unreachable, so one stream must also use the configured ones.
    const activeStreams = this.listActiveStreams();
    if (!activeStreams.some((stream) => stream.hasConnected)) activeStreams[0].connection.start();
    this.distributeSlots();
  }

  distributeSlots(): void {
    const availableStreams = [...this.streams].filter((stream) => stream.isAvailable());
    for (const stream of this.streams) {
      const index = availableStreams.indexOf(stream);
      stream.setSlotCount(
        index < 0 ? 0 : Math.floor((this.session.settings.concurrency + index) / availableStreams.length),
      );
    }
  }

  /**
   * The first active stream takes over the notices of the removed ones, whose hand-outs may have been lost. Returns the
   * new value of `reportedCount`.
   */
  addEndedSessions(stream: WorkerStream, frame: ClientFrame, reportedCount: number): number {
    if (reportedCount === this.endedSessionCount) return reportedCount;
    if (stream !== this.listActiveStreams().find((other) => other.hasConnected)) return reportedCount;
    frame.endedSessionIds = this.endedSessionIds.slice(reportedCount - this.endedSessionCount);
    return this.endedSessionCount;
  }

  removeIfFinished(stream: WorkerStream): void {
    if (!stream.isFinished() || !this.streams.delete(stream)) return;
    stream.connection.close();
    if (stream.hasConnected) {
      this.endedSessionIds.push(stream.sessionId);
      if (++this.endedSessionCount > MAX_ENDED_SESSIONS) this.endedSessionIds.shift();
      for (const remaining of this.streams) remaining.connection.scheduleFlush();
    }
    if (this.streams.size === 0) this.session.terminate();
  }

  private addStream(): WorkerStream {
    const stream = new WorkerStream(this.session, this);
    this.streams.add(stream);
    return stream;
  }

  private listActiveStreams(): WorkerStream[] {
    return [...this.streams].filter((stream) => !stream.isStopping);
  }
}
