// How a connection moves between brokers that follow a script.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as waitForIteration } from "node:timers/promises";
import { BrokerConnection } from "../dist/broker-connection.js";
import { resolveClientOptions } from "../dist/options.js";
import { ServerFrame } from "../dist/protocol.js";
import { RequestRouter } from "../dist/request-router.js";

const TICK_MILLIS = 125;
const MAX_TICKS_BEFORE_RETURN = 82;

/** Returns a connection that home:1 has accepted, and all streams that it has opened. */
function connect(context) {
  context.mock.timers.enable({ apis: ["setInterval"] });
  const streams = [];
  const settings = resolveClientOptions({ addresses: ["home:1", "other:1"], preferredAddress: "home:1", warn() {} });
  const connection = new BrokerConnection(settings, (address, listener) => {
    const stream = {
      address,
      requests: [],
      deliver: (frame = {}) => listener.onFrame(ServerFrame.create(frame)),
      disconnect: () => listener.onClosed("reset"),
    };
    streams.push(stream);
    return { send: (frame) => stream.requests.push(...frame.requests), close: () => (stream.isClosed = true) };
  });
  context.after(() => connection.close());
  connection.start();
  streams[0].deliver();
  context.mock.timers.tick(TICK_MILLIS);
  return { connection, streams };
}

async function assertServedBy(connection, stream) {
  connection.send({ request: {}, byteCount: 1, deadlineMillis: Infinity, onResponse() {} });
  await waitForIteration();
  assert.equal(stream.requests.length, 1);
  stream.deliver({ responses: [{ id: stream.requests.pop().id }] });
}

/** Keeps `current` alive until the connection opens another stream, and returns that. */
function waitForNewStream(context, streams, current) {
  const streamCount = streams.length;
  for (let tick = 0; tick < MAX_TICKS_BEFORE_RETURN && streams.length === streamCount; tick++) {
    current.deliver();
    context.mock.timers.tick(TICK_MILLIS);
  }
  return streams[streamCount];
}

test("an idle producer sends its time every five seconds", async (context) => {
  context.mock.timers.enable({ apis: ["setInterval"] });
  const frames = [];
  let deliverFrame;
  const openLink = (address, listener) => {
    deliverFrame = (frame) => listener.onFrame(ServerFrame.create(frame));
    return { send: (frame) => frames.push(frame), close() {} };
  };
  const router = new RequestRouter(resolveClientOptions({ addresses: ["home:1"] }), openLink, () => undefined);
  context.after(() => router.close());
  router.send({ request: {}, byteCount: 1, deadlineMillis: Infinity, onResponse() {} });
  deliverFrame({});
  await waitForIteration();
  deliverFrame({ responses: [{ id: frames.pop().requests[0].id }] });

  for (let millis = 0; millis < 16_000; millis += TICK_MILLIS) {
    deliverFrame({});
    context.mock.timers.tick(TICK_MILLIS);
    await waitForIteration();
  }

  assert.equal(frames.length, 3);
});

test("a stopping broker carries the requests until the next one answers", async (context) => {
  const { connection, streams } = connect(context);
  streams[0].deliver({ goAway: true });
  await assertServedBy(connection, streams[0]);

  streams[1].deliver();
  assert.ok(streams[0].isClosed);
  await assertServedBy(connection, streams[1]);
});

test("a connection returns to its first address once that accepts a stream", async (context) => {
  const { connection, streams } = connect(context);
  streams[0].disconnect();
  const other = streams[1];
  waitForNewStream(context, streams, other).deliver({ goAway: true });
  await assertServedBy(connection, other);

  const home = waitForNewStream(context, streams, other);
  home.deliver();
  assert.equal(home.address, "home:1");
  assert.ok(other.isClosed);
  await assertServedBy(connection, home);
});

test("a connection leaves a slow broker only for one that is not slow", async (context) => {
  const { connection, streams } = connect(context);
  streams[0].deliver({ slow: true });
  waitForNewStream(context, streams, streams[0]).disconnect();
  waitForNewStream(context, streams, streams[0]).deliver({ slow: true });
  await assertServedBy(connection, streams[0]);

  const other = waitForNewStream(context, streams, streams[0]);
  other.deliver();
  assert.ok(streams[0].isClosed);
  waitForNewStream(context, streams, other).deliver({ slow: true });
  await assertServedBy(connection, other);
});

for (const [winner, loser] of [
  [1, 2],
  [2, 1],
]) {
  test(`of two streams that connect in parallel, stream ${winner} is kept if it answers first`, async (context) => {
    const { connection, streams } = connect(context);
    streams[0].disconnect();
    context.mock.timers.tick(3 * TICK_MILLIS);
    assert.notEqual(streams[2].address, streams[1].address);
    context.mock.timers.tick(12 * TICK_MILLIS);
    assert.equal(streams.length, 3);

    streams[winner].deliver();
    assert.ok(streams[loser].isClosed);
    await assertServedBy(connection, streams[winner]);
  });
}
