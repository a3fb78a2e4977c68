// How producers and workers follow hints. Broker 1 is behind the only configured address.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as waitForIteration } from "node:timers/promises";
import { fingerprint64 } from "farmhash-modern";
import { BrokerConnection } from "../dist/broker-connection.js";
import { resolveClientOptions, resolveWorkerOptions } from "../dist/options.js";
import { ServerFrame } from "../dist/protocol.js";
import { RequestRouter } from "../dist/request-router.js";
import { WorkerSession } from "../dist/worker-session.js";

const createIdentity = (number) => ({
  name: `broker-${number}`,
  incarnation: `${number}`,
  address: `broker-${number}:1`,
});

function createNetwork(options) {
  const streams = [];
  function openLink(address, listener) {
    const frames = [];
    const deliver = (frame) => waitForIteration(listener.onFrame(ServerFrame.create(frame)));
    streams.push({ address, frames, deliver });
    return { send: (frame) => frames.push(frame), close() {} };
  }
  return { streams, openLink, settings: resolveClientOptions({ addresses: ["balancer:1"], ...options }) };
}

/** Returns a function that sends an enqueue, and the streams after a hint that broker 2 owns its queue. */
async function startRouter(context, options) {
  const { streams, openLink, settings } = createNetwork(options);
  const router = new RequestRouter(settings, openLink);
  context.after(() => router.close());
  const exchange = {
    request: { enqueueTask: { queue: "q", taskKey: "charge" } },
    byteCount: 1,
    deadlineMillis: Infinity,
  };
  const sendEnqueue = () => waitForIteration(router.send({ ...exchange, onResponse() {} }));
  await sendEnqueue();
  const shardOwners = { brokers: [createIdentity(2)], brokerNumbers: [0, 1] };
  await streams[0].deliver({
    broker: createIdentity(1),
    shardOwners,
    queueShards: [{ queue: "q", firstShard: 1, partitionCount: 1 }],
  });
  await sendEnqueue();
  return { streams, sendEnqueue };
}

test.beforeEach((context) => context.mock.timers.enable({ apis: ["setInterval"] }));

test("keys of each length class hash as in the Java SDK's test", () => {
  assert.deepEqual(
    [1, 2, 5, 10, 20, 100].map((count) => Number(fingerprint64("€".repeat(count)) % 1000n)),
    [113, 714, 120, 373, 594, 747],
  );
});

for (const [brokerNumber, expectedFrameCounts] of [
  // A stream that becomes ready sends its time at once, and then the enqueue.
  [2, [2, 2]],
  [7, [3, 0]],
]) {
  test(`a stream to hinted broker 2 is used only if that broker answers: broker ${brokerNumber}`, async (context) => {
    const { streams, sendEnqueue } = await startRouter(context);
    await streams[1].deliver({ broker: createIdentity(brokerNumber) });
    await sendEnqueue();
    assert.deepEqual(
      streams.map(({ frames }) => frames.length),
      expectedFrameCounts,
    );
  });
}

test("a connection leaves a slow broker for a hinted address only if that broker answers", async (context) => {
  const { streams, openLink, settings } = createNetwork();
  const connection = new BrokerConnection(settings, openLink);
  context.after(() => connection.close());
  connection.start();
  await streams[0].deliver({ broker: createIdentity(1), slow: true });
  connection.followHint(createIdentity(2));
  await streams[1].deliver({ broker: createIdentity(7) });
  assert.ok(connection.isConnectedTo(createIdentity(1)));
});

test("a silent owner is left within 625 ms if another connection is ready", async (context) => {
  const { streams, sendEnqueue } = await startRouter(context);
  await streams[1].deliver({ broker: createIdentity(2) });
  await sendEnqueue();
  context.mock.timers.tick(500);
  await streams[0].deliver({});
  assert.equal(streams.length, 2);
  context.mock.timers.tick(125);
  assert.equal(streams.length, 3);
});

test("a token without TLS goes only to configured addresses", async (context) => {
  const { streams } = await startRouter(context, { token: "ID.secret" });
  assert.equal(streams.length, 1);
});

async function startWorker(context) {
  const { streams, openLink, settings } = createNetwork();
  const listener = { onConnected() {}, onTerminated() {} };
  const session = new WorkerSession(settings, openLink, ["q"], resolveWorkerOptions({}), () => {}, listener);
  context.after(() => session.terminate());
  await streams[0].deliver({ broker: createIdentity(1) });
  return streams;
}

test("a worker grants slots to a second stream only after the first has returned them", async (context) => {
  const streams = await startWorker(context);
  await streams[0].deliver({ workerHint: { brokers: [createIdentity(1), createIdentity(2)] } });
  await streams[1].deliver({ broker: createIdentity(2) });
  assert.deepEqual([streams[0].frames.at(-1).maxCredits, streams[1].frames.at(-1).credits], [8, 0]);

  await streams[0].deliver({ returnedCredits: 8 });
  assert.equal(streams[1].frames.at(-1).credits, 8);
});

test("a worker claims a lost hand-out only with a returned credit", async (context) => {
  const streams = await startWorker(context);
  const { frames, deliver } = streams[0];
  await deliver({ leaseNotices: [{ queue: "q", taskId: "1", attempt: 1, receipt: "lost" }] });
  assert.deepEqual([frames.at(-1).maxCredits, frames.at(-1).requests], [0, []]);

  await deliver({ returnedCredits: 16 });
  const { maxCredits, credits, requests } = frames.at(-1);
  assert.deepEqual([maxCredits, credits, requests[0].extendLease.receipt], [16, 15, "lost"]);
});
