// What the shared scenarios cannot reach: input that only JavaScript allows, and a broker that follows a script.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as waitForIteration } from "node:timers/promises";
import { inspect } from "node:util";
import { FenceqClient, OrderingKeySuspendedError } from "fenceq";
import { resolveClientOptions } from "../dist/options.js";
import { Producer } from "../dist/producer.js";
import { createProblem, LeasedTask, ServerFrame } from "../dist/protocol.js";
import { Task } from "../dist/task.js";

/** Returns a producer whose requests stay in `requests` until the test responds. */
function createScriptedProducer(context, options = {}) {
  const requests = [];
  let listener;
  let clusterId = 1;
  const receiveFrame = (frame) => listener.onFrame(ServerFrame.create(frame));
  const producer = new Producer(resolveClientOptions({ addresses: ["broker:7400"], ...options }), (_, linkListener) => {
    listener = linkListener;
    queueMicrotask(() => receiveFrame({ clusterId: String(clusterId) }));
    return { send: (frame) => requests.push(...frame.requests), close() {} };
  });
  context.after(() => producer.shutdown());
  return {
    producer,
    async restoreCluster() {
      const oldListener = listener;
      clusterId++;
      oldListener.onClosed("reset");
      while (listener === oldListener) await waitForIteration();
    },
    async takeRequest() {
      while (requests.length === 0) await waitForIteration();
      return requests.shift();
    },
    respond: (request, result) => receiveFrame({ responses: [{ id: request.id, ...result }] }),
  };
}

function createTask(taskKey, fields) {
  return { taskKey, orderingKey: "7", payload: "", ...fields };
}

const INVALID_FIELDS = [
  { payload: { cents: 1250 } },
  { payload: undefined },
  { taskKey: 81 },
  { taskKey: "\ud800" },
  { delayMillis: NaN },
  { runAt: "tomorrow" },
  { scheduleAt: 1 },
  { after: "charge" },
  { after: null },
  { after: { taskKey: "fee", contentDigest: "1" } },
  { after: { taskKey: "fee", call_id: "1" } },
  { queue: "refunds" },
  { callId: "1" },
  { headers: { retries: 3 } },
  { headers: new Map([[1, "EUR"]]) },
  { headers: new Headers({ currency: "EUR" }) },
  { headers: "EUR" },
  { taskKey: 81n },
  { delay_millis: 1000 },
  { deduplication: { id: "a" } },
  { taskKey: Symbol("charge") },
  { taskKey: Object.create(null) },
  { orderingKey: 7 },
  { orderingKey: 7n },
  { orderingKey: { toString: () => "7" } },
];
const INVALID_CALLS = [
  ...INVALID_FIELDS.flatMap((fields) => [
    ["enqueueTask", "payments", createTask("charge", fields)],
    ["enqueueTasks", "payments", [createTask("fee"), createTask("charge", fields)]],
  ]),
  ...[undefined, 7n, {}].map((queue) => ["enqueueTask", queue, createTask("charge")]),
  ["enqueueTasks", "payments", createTask("charge")],
  ["enqueueTasks", "payments", new Set([createTask("charge")])],
];
for (const [method, ...parameters] of INVALID_CALLS) {
  const description = inspect(parameters, { breakLength: Infinity, compact: true, depth: 4 });
  test(`${method} with ${description} is refused and suspends its key`, async (context) => {
    const { producer } = createScriptedProducer(context, { callTimeoutMillis: 100 });
    for (let round = 0; round < 2; round++) {
      const refusal = assert.rejects(Promise.all([producer[method](...parameters)].flat()), {
        code: "INVALID_ARGUMENT",
      });
      // In the first round, the successor is called in the same iteration of the event loop.
      if (round > 0) await refusal;
      await assert.rejects(producer.enqueueTask("payments", createTask("refund")), OrderingKeySuspendedError);
      await refusal;
    }
  });
}

test("headers can be a Map, as in a received task", async (context) => {
  const { producer, takeRequest, respond } = createScriptedProducer(context);
  const headers = new Map([["currency", "EUR"]]);
  const result = producer.enqueueTask("payments", createTask("charge", { headers }));
  const request = await takeRequest();
  respond(request, { enqueueTask: {} });
  await result;
  assert.deepEqual(request.enqueueTask.headers, headers);
});

test("a duplicate call that names another predecessor is sent", async (context) => {
  const { producer, takeRequest, respond } = createScriptedProducer(context);
  const first = producer.enqueueTask("q", createTask("refund"));
  const duplicate = producer.enqueueTask("q", createTask("refund", { after: { taskKey: "charge" } }));
  respond(await takeRequest(), { enqueueTask: {} });
  await first;
  assert.equal(await Promise.race([duplicate, waitForIteration("pending")]), "pending");
  const request = await takeRequest();
  respond(request, { enqueueTask: {} });
  await duplicate;
  assert.equal(request.enqueueTask.after.taskKey, "charge");
});

test("the repeat of a task that a lookup has found is confirmed, although a later task has failed", async (context) => {
  const { producer, takeRequest, respond } = createScriptedProducer(context);
  const refusal = { problem: createProblem("PERMISSION_DENIED", "") };
  const takeLookup = async (expectedTaskKey) => {
    const request = await takeRequest();
    assert.equal(request.getTask?.taskKey, expectedTaskKey);
    assert.notEqual(request.getTask.contentDigest, undefined);
    return request;
  };
  for (const [taskKey, results] of Object.entries({ charge: [refusal], refund: [{ getTask: {} }, refusal] })) {
    const failure = assert.rejects(producer.enqueueTask("q", createTask(taskKey)), { code: "PERMISSION_DENIED" });
    for (const result of results) respond(await takeRequest(), result);
    await failure;
  }
  const repeat = producer.enqueueTask("q", createTask("charge"));
  assert.equal(await Promise.race([repeat, waitForIteration("pending")]), "pending");
  for (const taskKey of ["charge", "refund"]) respond(await takeLookup(taskKey), refusal);
  await assert.rejects(repeat, { isOutcomeUnknown: true });
  const secondRepeat = producer.enqueueTask("q", createTask("charge"));
  respond(await takeLookup("charge"), { getTask: { taskId: "9" } });
  assert.equal((await secondRepeat).taskId, "9");
});

test("a suspended key refuses the replay in a restored cluster until it is resumed", async (context) => {
  const { producer, takeRequest, respond, restoreCluster } = createScriptedProducer(context, { onWarning() {} });
  const replayTasks = () => ["charge", "refund"].map((taskKey) => producer.enqueueTask("q", createTask(taskKey)));
  const failure = assert.rejects(producer.enqueueTask("q", createTask("refund")));
  respond(await takeRequest(), { problem: createProblem("PERMISSION_DENIED", "") });
  await failure;
  await restoreCluster();
  await Promise.all(replayTasks().map((result) => assert.rejects(result, OrderingKeySuspendedError)));

  producer.sequencer.suspensions.resumeAllKeys();
  const results = replayTasks();
  const requests = [await takeRequest(), await takeRequest()];
  for (const request of requests) respond(request, { enqueueTask: {} });
  await Promise.all(results);
  assert.deepEqual(
    requests.map(({ enqueueTask }) => [enqueueTask.taskKey, enqueueTask.after?.taskKey]),
    [
      ["charge", undefined],
      ["refund", "charge"],
    ],
  );
});

test("pipelined tasks name the digest of a first predecessor, and the call ID of a later one", async (context) => {
  const { producer, takeRequest, respond } = createScriptedProducer(context);
  const fields = { orderingKey: "account-7", payload: "12.50 EUR" };
  const results = ["charge", "fee", "refund"].map((taskKey) => producer.enqueueTask("q", createTask(taskKey, fields)));
  const requests = [await takeRequest(), await takeRequest(), await takeRequest()];
  for (const request of requests) respond(request, { enqueueTask: {} });
  await Promise.all(results);
  const [, fee, refund] = requests.map((request) => request.enqueueTask);
  assert.deepEqual(fee.after, { taskKey: "charge", queue: "", contentDigest: "14423620680467870928", callId: "0" });
  assert.notEqual(fee.callId, "0");
  assert.deepEqual(refund.after, { taskKey: "fee", queue: "", contentDigest: undefined, callId: fee.callId });
});

test("an enqueue is retried until the application's predecessor is committed", async (context) => {
  const { producer, takeRequest, respond } = createScriptedProducer(context);
  const result = producer.enqueueTask("q", createTask("refund", { after: { queue: "charges", taskKey: "charge" } }));
  respond(await takeRequest(), { problem: { code: "PREDECESSOR_MISSING", retryable: true } });
  const retry = await takeRequest();
  respond(retry, { enqueueTask: {} });
  await result;
  assert.deepEqual(retry.enqueueTask.after, { queue: "charges", taskKey: "charge", callId: "0" });
});

test("a retry sends the payload as it was at the call", async (context) => {
  const { producer, takeRequest, respond } = createScriptedProducer(context);
  const payload = Buffer.from("12.50");
  const result = producer.enqueueTask("payments", createTask("charge", { payload }));
  payload.fill("9");
  respond(await takeRequest(), { problem: createProblem("OVERLOADED", "") });
  const retry = await takeRequest();
  respond(retry, { enqueueTask: { taskId: "18446744073709551615" } });
  assert.equal(retry.enqueueTask.payload.toString(), "12.50");
  assert.equal((await result).taskId, "18446744073709551615");
});

test("all tries of a change have one request ID", async (context) => {
  const { producer, takeRequest, respond } = createScriptedProducer(context);
  const result = producer.call("updateQueue", { queue: "payments", settings: { paused: true } });
  const first = await takeRequest();
  const { requestId } = first.updateQueue;
  respond(first, { problem: createProblem("OUTCOME_UNKNOWN", "") });
  const retry = await takeRequest();
  respond(retry, { updateQueue: {} });
  await result;
  assert.notEqual(requestId, "");
  assert.equal(retry.updateQueue.requestId, requestId);
});

test("waiting tasks of a key share a request, and get their own results if it is refused", async (context) => {
  const { producer, takeRequest, respond } = createScriptedProducer(context);
  const results = Promise.allSettled(["a", "b", "c", "d"].map((key) => producer.enqueueTask("q", createTask(key))));
  const conflict = { problem: createProblem("TASK_KEY_CONFLICT", "") };
  const first = await takeRequest();
  for (let index = 0; index < 3; index++) respond(await takeRequest(), { problem: createProblem("UNAVAILABLE", "") });
  respond(first, { enqueueTask: {} });
  const batch = await takeRequest();
  respond(batch, { enqueueTasks: { results: [conflict, conflict, conflict] } });
  respond(await takeRequest(), { enqueueTask: {} });
  respond(await takeRequest(), conflict);
  assert.equal(batch.enqueueTasks.tasks.length, 3);
  const codes = (await results).map((result) => result.reason?.code);
  assert.deepEqual(codes, [undefined, undefined, "TASK_KEY_CONFLICT", "UNAVAILABLE"]);
});

test("a call beyond maxPendingCalls fails at once", async (context) => {
  const { producer, takeRequest, respond } = createScriptedProducer(context, { maxPendingCalls: 1 });
  const first = producer.enqueueTask("payments", { taskKey: "a", payload: "" });
  const second = assert.rejects(producer.enqueueTask("payments", { taskKey: "b", payload: "" }), {
    code: "OVERLOADED",
  });
  respond(await takeRequest(), { enqueueTask: {} });
  await Promise.all([first, second]);
});

test("the repeat of a refused duplicate is confirmed ahead of its refused successor", async (context) => {
  const { producer, takeRequest, respond } = createScriptedProducer(context, { maxPendingCalls: 1 });
  const enqueueTask = (taskKey) => producer.enqueueTask("payments", createTask(taskKey));
  const results = Promise.allSettled(["charge", "charge", "refund"].map(enqueueTask));
  respond(await takeRequest(), { enqueueTask: {} });
  await results;
  for (const [taskKey, operation] of Object.entries({ charge: "getTask", refund: "enqueueTask" })) {
    const result = enqueueTask(taskKey);
    const request = await takeRequest();
    assert.equal(request[operation]?.taskKey, taskKey);
    respond(request, { [operation]: {} });
    await result;
  }
});

test("a repair is not repeated after an unknown outcome", async (context) => {
  const { producer, takeRequest, respond } = createScriptedProducer(context);
  const repair = producer.call("repairTask", { queue: "payments", taskKey: "charge", action: "RETRY" });
  respond(await takeRequest(), { problem: createProblem("OUTCOME_UNKNOWN", "") });
  await assert.rejects(repair, { isOutcomeUnknown: true });
});

test("invalid options and calls are refused before any connection", async () => {
  const addresses = ["localhost:7400"];
  assert.throws(() => FenceqClient.connect("localhost"), /host:port/);
  assert.throws(() => FenceqClient.connect({ addresses, token: "secret\nvalue" }), /^(?!.*secret).*ID\.SECRET/);
  assert.throws(() => FenceqClient.connect({ addresses, tlsCaFile: "package.json" }), /PEM/);
  const client = FenceqClient.connect({ addresses });
  assert.throws(() => client.startWorker("payments", { concurrency: 0 }, () => {}), /concurrency/);
  await assert.rejects(client.call("dropQueue", {}), /unknown operation/);
  await assert.rejects(client.call("listQueues", { pageSize: -1 }), /uint32/);
  assert.throws(() => client.startWorker(undefined, {}, () => {}), /queue must be a string/);
  await client.close();
  await assert.rejects(client.enqueueTask("payments", createTask("charge")), /^FenceqError.*closed/);
});

test("a call with an invalid or unknown field rejects with INVALID_ARGUMENT", async (context) => {
  const client = FenceqClient.connect({ addresses: ["127.0.0.1:1"], callTimeoutMillis: 1, onWarning() {} });
  context.after(() => client.close());
  for (const call of [
    () => client.enqueueTask("q", null),
    () => client.enqueueTasks("q", [null]),
    () => client.enqueueTasks("q", undefined),
    () => client.admin.updateQueue("q", { leaseMillis: 1500.5 }),
    () => client.admin.updateQueue("q", { max_attempts: 1 }),
    () => client.admin.repairTasks({ queue: "q", ordering_key: "a" }, () => {}),
    () => client.call("enqueueTasks", { tasks: [{ ordering_key: "a" }] }),
    () => client.admin.rescheduleTask({}, new Date(NaN), ""),
    () => client.admin.retryTask(undefined, ""),
    () => client.admin.getTaskPayload(undefined, ""),
    () => client.admin.listKeyHistory("q", "a", { from: 5 }).next(),
  ]) {
    await assert.rejects(call(), { name: "FenceqError", code: "INVALID_ARGUMENT" }, String(call));
  }
});

test("a step with a field of a first task is refused", () => {
  const task = new Task(LeasedTask.create(), new AbortController(), { setNextStep() {} });
  assert.throws(() => task.continueWith("q", { payload: "", runAt: new Date() }), /unsupported field: runAt/);
  assert.throws(() => task.continueWith("q", { payload: "", queue: "other" }), /queue differs/);
});
