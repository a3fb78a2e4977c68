// A manual clock, and brokers that answer only as the test says. They send heartbeats unless they are silenced.
import { setImmediate as waitForIteration } from "node:timers/promises";
import { TICK_MILLIS } from "../dist/broker-connection.js";
import { ServerFrame } from "../dist/protocol.js";

/** Replaces the timers and the monotonic clock until the test of `context` ends. */
export function createManualClock(context) {
  let nowMillis = 0;
  context.mock.timers.enable({ apis: ["setInterval", "setTimeout"] });
  // A mock of the test runner would record every call.
  performance.now = () => nowMillis;
  context.after(() => delete performance.now);
  return {
    advanceTime(durationMillis) {
      nowMillis += durationMillis;
      context.mock.timers.tick(durationMillis);
    },
  };
}

class ScriptedStream {
  frames = [];
  requests = [];
  isClosed = false;
  isSilent = false;

  constructor(address, listener) {
    this.address = address;
    this.listener = listener;
  }

  send(frame) {
    this.frames.push(frame);
    this.requests.push(...frame.requests);
  }

  close() {
    this.isClosed = true;
  }

  deliver(frame = {}) {
    this.listener.onFrame(ServerFrame.create(frame));
  }

  respond(request, result) {
    this.deliver({ responses: [{ id: request.id, ...result }] });
  }

  sendHeartbeat() {
    if (!this.isClosed && !this.isSilent) this.deliver();
  }

  disconnect() {
    this.isClosed = true;
    this.listener.onClosed("reset");
  }
}

export class ScriptedBrokers {
  streams = [];
  isRefusingConnections = false;

  constructor(clock) {
    this.clock = clock;
  }

  openLink = (address, listener) => {
    const stream = new ScriptedStream(address, listener);
    this.streams.push(stream);
    queueMicrotask(() => (this.isRefusingConnections ? stream.disconnect() : stream.sendHeartbeat()));
    return stream;
  };

  /** Runs what is due within `durationMillis`, and returns the newest stream. */
  async advanceTime(durationMillis = 0) {
    for (let remainingMillis = durationMillis; ; remainingMillis -= TICK_MILLIS) {
      // Twice, because a microtask can schedule a flush after the first wait has begun.
      await waitForIteration();
      await waitForIteration();
      if (remainingMillis <= 0) return this.streams.at(-1);
      for (const stream of this.streams) stream.sendHeartbeat();
      this.clock.advanceTime(Math.min(remainingMillis, TICK_MILLIS));
    }
  }
}
