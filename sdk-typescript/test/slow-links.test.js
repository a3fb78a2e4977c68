// Producers and workers on links that are slow, lose requests or fail, in simulated time.
import assert from "node:assert/strict";
import { test } from "node:test";
import { resolveClientOptions, resolveWorkerOptions } from "../dist/options.js";
import { Producer } from "../dist/producer.js";
import { createProblem, ServerFrame } from "../dist/protocol.js";
import { digestContent } from "../dist/task-request.js";
import { WorkerSession } from "../dist/worker-session.js";
import { createManualClock, ScriptedBrokers } from "./scripted-brokers.js";

const SETTINGS = resolveClientOptions({ addresses: ["a:1", "b:1"], onWarning() {} });
const NOTICE_FRAME = { leaseNotices: [{ queue: "q", taskId: "1", attempt: 1, receipt: "r1" }] };
const NOTICE_WITH_CREDITS_FRAME = { ...NOTICE_FRAME, returnedCredits: 16 };

function createProducer(context) {
  const brokers = new ScriptedBrokers(createManualClock(context));
  const producer = new Producer(SETTINGS, brokers.openLink);
  return { brokers, enqueueTask: (taskKey) => producer.enqueueTask("q", { taskKey, payload: "" }) };
}

function createBatchProducer(context) {
  const brokers = new ScriptedBrokers(createManualClock(context));
  const producer = new Producer({ ...SETTINGS, callTimeoutMillis: 200 }, brokers.openLink);
  const enqueueBatch = (...taskKeys) =>
    Promise.allSettled(
      producer.enqueueTasks(
        "q",
        taskKeys.map((taskKey) => ({ taskKey, orderingKey: "7", payload: "" })),
      ),
    );
  return { brokers, enqueueBatch };
}

/** Checks that the only requests are lookups of `expectedTaskKeys`, and answers that only `committedTaskKeys` exist. */
async function answerLookups(brokers, expectedTaskKeys, committedTaskKeys = []) {
  const stream = await brokers.advanceTime();
  const requests = stream.requests.splice(0);
  const contentDigest = digestContent({ orderingKey: "7", payload: Buffer.alloc(0) });
  assert.deepEqual(
    requests.map((request) => request.getTask),
    expectedTaskKeys.map((taskKey) => ({ queue: "q", taskKey, orderingKey: "7", contentDigest })),
  );
  for (const request of requests) {
    const isCommitted = committedTaskKeys.includes(request.getTask.taskKey);
    stream.respond(request, isCommitted ? { getTask: {} } : { problem: createProblem("TASK_NOT_FOUND", "scripted") });
  }
}

/** Checks that the only requests are single enqueues of `expectedTaskKeys`, and confirms them. */
async function acceptEnqueues(brokers, expectedTaskKeys) {
  const stream = await brokers.advanceTime();
  const requests = stream.requests.splice(0);
  assert.deepEqual(
    requests.map((request) => request.enqueueTask?.taskKey),
    expectedTaskKeys,
  );
  for (const request of requests) stream.respond(request, { enqueueTask: {} });
}

async function startWorker(context) {
  const brokers = new ScriptedBrokers(createManualClock(context));
  const listener = { onConnected() {}, onTerminated: context.mock.fn() };
  const settings = { ...SETTINGS, addresses: ["a:1"] };
  const session = new WorkerSession(settings, brokers.openLink, ["q"], resolveWorkerOptions({}), () => {}, listener);
  const isTerminated = () => listener.onTerminated.mock.callCount() > 0;
  return { brokers, session, isTerminated, stream: await brokers.advanceTime(200) };
}

async function waitForStream(brokers) {
  for (let count = 0; count < 300 && brokers.streams.at(-1).isClosed; count++) await brokers.advanceTime(10);
  assert.ok(!brokers.streams.at(-1).isClosed, "no stream was opened");
  return brokers.streams.at(-1);
}

test("a broker that sends heartbeats but answers no request is left after 5 s", async (context) => {
  const { brokers, enqueueTask } = createProducer(context);
  void enqueueTask("charge");
  const first = await brokers.advanceTime(5_000);
  const second = await brokers.advanceTime(500);
  assert.deepEqual([first.isClosed, second.requests.length, brokers.streams.length], [true, 1, 2]);
});

test("each frame of a producer has the time of its sending", async (context) => {
  const { brokers, enqueueTask } = createProducer(context);
  for (const taskKey of ["charge", "refund"]) {
    await brokers.advanceTime(100);
    void enqueueTask(taskKey);
  }
  const { frames } = await brokers.advanceTime();
  assert.equal(frames.map((frame) => frame.workerTimeMillis).join(), "100,200");
});

test("no second copy is sent while earlier requests are answered", async (context) => {
  const { brokers, enqueueTask } = createProducer(context);
  for (let index = 0; index < 25; index++) void enqueueTask(`task-${index}`);
  const stream = await brokers.advanceTime();
  for (const request of stream.requests.splice(0)) {
    await brokers.advanceTime(1_000);
    stream.respond(request, { enqueueTask: {} });
  }
  assert.deepEqual(stream.requests, []);
});

test("requests wait while the link is not writable, and the oldest is then sent first", async (context) => {
  const { brokers, enqueueTask } = createProducer(context);
  void enqueueTask("old");
  const stream = await brokers.advanceTime(100);
  stream.needsDrain = true;
  void enqueueTask("new");
  stream.respond(stream.requests.pop(), { problem: createProblem("UNAVAILABLE", "") });
  await brokers.advanceTime(100);
  assert.deepEqual(stream.requests, []);

  stream.needsDrain = false;
  stream.listener.onWritable();
  await brokers.advanceTime();
  assert.equal(stream.requests.map((request) => request.enqueueTask.taskKey).join(), "old,new");
});

test("few enqueues of a queue are sent while its broker refuses them, and all afterwards", async (context) => {
  const { brokers, enqueueTask } = createProducer(context);
  const results = [enqueueTask("first")];
  const stream = await brokers.advanceTime();
  stream.respond(stream.requests.pop(), { problem: createProblem("OVERLOADED", "") });
  for (let index = 0; index < 1_000; index++) results.push(enqueueTask(`task${index}`));
  await brokers.advanceTime();
  // These are the first task keys that brokers sample.
  assert.deepEqual(
    stream.requests.slice(0, 4).map((request) => request.enqueueTask.taskKey),
    ["task0", "task806", "task906"],
  );
  assert.ok(stream.requests.length < 100, `${stream.requests.length} requests`);

  let acceptedCount = 0;
  for (let step = 0; step < 100; step++) {
    acceptedCount += stream.requests.length;
    for (const request of stream.requests.splice(0)) stream.respond(request, { enqueueTask: {} });
    await brokers.advanceTime(50);
  }
  assert.equal(acceptedCount, results.length);
  await Promise.all(results);
});

test("an enqueue that waits for an overloaded broker until its timeout reports that broker's refusal", async (context) => {
  const { brokers, enqueueBatch } = createBatchProducer(context);
  const result = enqueueBatch("charge");
  for (let step = 0; step < 30; step++) {
    const stream = await brokers.advanceTime(10);
    for (const request of stream.requests.splice(0))
      stream.respond(request, { problem: createProblem("OVERLOADED", "scripted") });
  }
  assert.equal((await result)[0].reason.message, "OVERLOADED: scripted");
});

test("under a lasting overload, no enqueue is sent too late for its response", async (context) => {
  const brokers = new ScriptedBrokers(createManualClock(context));
  const producer = new Producer({ ...SETTINGS, callTimeoutMillis: 1_000 }, brokers.openLink);
  const responsesByStep = [];
  let acceptedCount = 0;
  let confirmedCount = 0;
  // The broker accepts a third of the load, and answers after 200 ms.
  for (let step = 0; step < 500; step++) {
    for (let count = 0; count < 30; count++) {
      producer.enqueueTask("q", { taskKey: `${step}/${count}`, payload: "" }).then(
        () => confirmedCount++,
        () => {},
      );
    }
    const stream = await brokers.advanceTime(20);
    responsesByStep.push(
      stream.requests
        .splice(0)
        .map(({ id }, index) =>
          index < 10 ? { id, enqueueTask: {} } : { id, problem: createProblem("OVERLOADED", "") },
        ),
    );
    const responses = responsesByStep[step - 10] ?? [];
    acceptedCount += responses.filter((response) => response.enqueueTask).length;
    stream.deliver({ responses });
  }
  await brokers.advanceTime();
  assert.ok(acceptedCount > 4_500, `acceptedCount=${acceptedCount}`);
  assert.ok(confirmedCount > 0.98 * acceptedCount, `confirmedCount=${confirmedCount}`);
});

test("each accepted enqueue ends the backoff of the oldest refused one", async (context) => {
  const brokers = new ScriptedBrokers(createManualClock(context));
  const producer = new Producer(SETTINGS, brokers.openLink);
  const confirmedIndexes = new Set();
  const enqueueTask = (index) =>
    producer.enqueueTask(`queue${index}`, { taskKey: "task", payload: "" }).then(() => confirmedIndexes.add(index));
  const answerRequests = async (durationMillis, response) => {
    const stream = await brokers.advanceTime(durationMillis);
    stream.deliver({ responses: stream.requests.splice(0).map(({ id }) => ({ id, ...response })) });
  };
  // These calls use up the retry budget.
  for (let index = 0; index < 3_000; index++) {
    if (index === 50) await brokers.advanceTime(1);
    enqueueTask(index);
  }
  for (let step = 0; step < 6; step++) await answerRequests(100, { problem: createProblem("OVERLOADED", "") });

  enqueueTask(-1);
  for (let step = 0; step < 100; step++) await answerRequests(1, { enqueueTask: {} });

  // The first calls have received the tokens that time has added since.
  for (let index = 10; index < 50; index++) assert.ok(confirmedIndexes.has(index), `index=${index}`);
  assert.ok(!confirmedIndexes.has(2_999));
});

test("the oldest enqueues are confirmed before their timeout after an outage", async (context) => {
  const { brokers, enqueueTask } = createProducer(context);
  let randomState = 1;
  const { random } = Math;
  Math.random = () => (randomState = (randomState * 48_271) % 0x7fffffff) / 0x7fffffff;
  context.after(() => (Math.random = random));
  const counts = { confirmed: 0, failed: 0 };
  // In each 100 ms the load is 14 tasks. The capacity is 0 for 18 s, and then 21.
  for (let step = 0; step < 900; step++) {
    for (let count = 0; count < 14; count++) {
      enqueueTask(`${step}/${count}`).then(
        () => counts.confirmed++,
        () => counts.failed++,
      );
    }
    const stream = await brokers.advanceTime(100);
    const responses = stream.requests
      .splice(0)
      .map(({ id }, index) =>
        step >= 180 && index < 21 ? { id, enqueueTask: {} } : { id, problem: createProblem("OVERLOADED", "") },
      );
    stream.deliver({ responses });
  }
  await brokers.advanceTime();
  assert.deepEqual(counts, { confirmed: 900 * 14, failed: 0 });
});

test("a worker keeps its stream and its claim while the bytes of a large frame arrive", async (context) => {
  const { brokers, stream } = await startWorker(context);
  stream.deliver(NOTICE_WITH_CREDITS_FRAME);
  stream.isSilent = true;
  for (let count = 0; count < 100; count++) {
    stream.listener.onBytesReceived();
    await brokers.advanceTime(300);
  }
  assert.deepEqual([stream.isClosed, stream.requests.length], [false, 1]);
});

test("a task whose claims never return is released", async (context) => {
  let { brokers, stream } = await startWorker(context);
  stream.deliver(NOTICE_WITH_CREDITS_FRAME);
  for (let count = 0; count < 3; count++) {
    await brokers.advanceTime();
    assert.ok(stream.requests[0].extendLease.returnTask);
    stream.disconnect();
    stream = await waitForStream(brokers);
  }
  assert.ok(stream.requests[0].releaseTask.undelivered);
});

for (const { outageMillis, noticeDelayMillis, isSecondLoss } of [
  { outageMillis: 10_000, noticeDelayMillis: 500 },
  { outageMillis: 1_000, noticeDelayMillis: 4_000 },
  { outageMillis: 9_000, noticeDelayMillis: 500, isSecondLoss: true },
]) {
  test(`a shutdown in an outage of ${outageMillis} ms releases the task of a lost push`, async (context) => {
    const { brokers, session, isTerminated, stream: firstStream } = await startWorker(context);
    let stream = firstStream;
    if (isSecondLoss) {
      // The second stream has no credit, and ends while the gateway still withholds `unsubscribed`.
      stream.isSilent = true;
      session.shutdown();
      await brokers.advanceTime(8_000);
      stream = await waitForStream(brokers);
      stream.deliver({});
    }
    stream.isSilent = brokers.isRefusingConnections = true;
    session.shutdown();
    await brokers.advanceTime(outageMillis);
    brokers.isRefusingConnections = false;
    const next = await waitForStream(brokers);
    next.deliver({ unsubscribed: true });
    await brokers.advanceTime(noticeDelayMillis);
    next.deliver(NOTICE_FRAME);
    await brokers.advanceTime();
    assert.ok(next.requests[0].releaseTask);

    next.respond(next.requests[0], { releaseTask: {} });
    await brokers.advanceTime(3_000);
    assert.ok(isTerminated());
  });
}

test("a shutdown releases the tasks whose handlers wait for a blocked event loop", async (context) => {
  const clock = createManualClock(context);
  const brokers = new ScriptedBrokers(clock);
  const handler = context.mock.fn(() => clock.advanceTime(20));
  const listener = { onConnected() {}, onTerminated() {} };
  const session = new WorkerSession(SETTINGS, brokers.openLink, ["q"], resolveWorkerOptions({}), handler, listener);
  const stream = await brokers.advanceTime();
  stream.deliver({
    tasks: ["1", "2", "3"].map((taskId) => ({ taskId, leaseMillis: 9_000, workerDeadlineMillis: 9_000 })),
  });
  session.shutdown();
  await brokers.advanceTime(500);
  assert.deepEqual([handler.mock.callCount(), stream.requests.filter((request) => request.releaseTask).length], [1, 2]);
  assert.equal(stream.requests.filter((request) => request.releaseTask?.undelivered).length, 2);
});

test("the lease of a late push is extended as undelivered", async (context) => {
  const { brokers, stream } = await startWorker(context);
  stream.deliver({ tasks: [{ taskId: "1", leaseMillis: 9_000, workerDeadlineMillis: 0 }] });
  await brokers.advanceTime();
  assert.ok(stream.requests[0].extendLease.undelivered);
});

for (const isCommitted of [true, false]) {
  test(`a batch has a task before a failed one, with isCommitted=${isCommitted}`, async (context) => {
    const { brokers, enqueueBatch } = createBatchProducer(context);
    void enqueueBatch("fee");
    const stream = await brokers.advanceTime(1_000);

    stream.requests.length = 0;
    const results = enqueueBatch("charge", "fee");
    await answerLookups(brokers, ["charge", "fee"], isCommitted ? ["charge"] : []);
    await acceptEnqueues(brokers, isCommitted ? ["fee"] : []);
    for (const { reason } of await results)
      assert.equal(reason?.name, isCommitted ? undefined : "OrderingKeySuspendedError");
  });
}

for (const [operation, fields] of [
  ["leaseTasks", { queues: ["q"] }],
  ["extendLease", { receipt: "r1", allowShortening: true }],
]) {
  test(`${operation} is retried with its requestId`, async (context) => {
    const brokers = new ScriptedBrokers(createManualClock(context));
    void new Producer(SETTINGS, brokers.openLink).call(operation, fields);
    const stream = await brokers.advanceTime(100);
    stream.respond(stream.requests[0], { problem: createProblem("OUTCOME_UNKNOWN", "scripted") });
    await brokers.advanceTime(500);

    const [firstId, secondId] = stream.requests.map((request) => request[operation].requestId);
    assert.ok(firstId);
    assert.equal(secondId, firstId);
  });
}

test("failed batches that share a task can be repeated in their original order", async (context) => {
  const { brokers, enqueueBatch } = createBatchProducer(context);
  const failures = [enqueueBatch("charge"), enqueueBatch("charge", "refund")];
  const stream = await brokers.advanceTime(1_000);
  await Promise.all(failures);

  stream.requests.length = 0;
  void enqueueBatch("charge");
  await acceptEnqueues(brokers, ["charge"]);
  const results = enqueueBatch("charge", "refund");
  await answerLookups(brokers, ["charge", "refund"], ["charge"]);
  await acceptEnqueues(brokers, ["refund"]);
  assert.deepEqual(
    (await results).map(({ value }) => value.duplicate),
    [true, false],
  );

  // A reuse of the expired task key is a new call, which does not pass a later failure.
  void enqueueBatch("fee");
  await brokers.advanceTime(1_000);
  stream.requests.length = 0;
  const reuse = enqueueBatch("charge");
  await answerLookups(brokers, ["charge"]);
  await answerLookups(brokers, ["fee"]);
  await acceptEnqueues(brokers, []);
  assert.equal((await reuse)[0].reason.name, "OrderingKeySuspendedError");
});

test("a shutdown awaits the notices of a slow takeover", async (context) => {
  const { brokers, session, stream } = await startWorker(context);
  stream.isSilent = true;
  session.shutdown();
  await brokers.advanceTime(1_000);
  const next = await waitForStream(brokers);
  assert.notEqual(next, stream);
  await brokers.advanceTime(10_000);

  assert.ok(!next.isClosed, "the stream closed before `unsubscribed`");
});

test("a resumed worker claims no lost hand-out beyond its slots", async (context) => {
  const brokers = new ScriptedBrokers(createManualClock(context));
  const handler = context.mock.fn(() => new Promise(() => {}));
  const listener = { onConnected() {}, onTerminated() {} };
  new WorkerSession(SETTINGS, brokers.openLink, ["q"], resolveWorkerOptions({ concurrency: 1 }), handler, listener);
  (await brokers.advanceTime(200)).isSilent = true;
  const next = await brokers.advanceTime(1_000);
  assert.ok(next.frames.some((frame) => frame.subscription?.resumed));
  if (next.frames.some((frame) => frame.credits > 0))
    next.deliver({ tasks: [{ taskId: "2", leaseMillis: 9_000, workerDeadlineMillis: 9_000 }] });
  next.deliver(NOTICE_FRAME);
  await brokers.advanceTime();

  const heldCount = handler.mock.callCount() + next.requests.filter((request) => request.extendLease).length;
  assert.equal(heldCount, 1);
});

/** Returns a producer whose enqueue of "refund" has failed. New streams announce `cluster.clusterId`. */
async function failRefund(context, cluster) {
  const brokers = new ScriptedBrokers(createManualClock(context));
  const producer = new Producer(SETTINGS, (address, listener) => {
    queueMicrotask(() => listener.onFrame(ServerFrame.create(cluster)));
    return brokers.openLink(address, listener);
  });
  const enqueueTask = (taskKey) =>
    producer.enqueueTask("q", { taskKey, orderingKey: "k", payload: "" }).catch((error) => error.message);
  void enqueueTask("refund");
  const stream = await brokers.advanceTime(200);
  stream.respond(stream.requests[0], { problem: createProblem("PERMISSION_DENIED", "") });
  await brokers.advanceTime();
  return { brokers, producer, stream, enqueueTask };
}

test("a replay that starts before the connection to a restored cluster keeps its order", async (context) => {
  const cluster = { clusterId: "1" };
  const { brokers, stream, enqueueTask } = await failRefund(context, cluster);
  stream.isSilent = true;
  cluster.clusterId = "2";
  const results = ["charge", "refund"].map(enqueueTask);
  const next = await brokers.advanceTime(1_500);
  assert.notEqual(next, stream);

  assert.deepEqual(next.requests, []);
  for (const result of results) assert.match(await result, /failed; call resumeOrderingKey/);
});

test("an enqueue names the history of its first call to a broker with another", async (context) => {
  const { brokers, producer, stream } = await failRefund(context, { clusterId: "1" });
  stream.deliver({ historyId: "7" });
  const enqueueFee = () =>
    void producer.enqueueTask("q", { taskKey: "fee", orderingKey: "other", payload: "" }).catch(() => {});
  enqueueFee();
  await brokers.advanceTime();
  assert.equal(stream.requests[1].callOrder, undefined);
  stream.respond(stream.requests[1], { problem: createProblem("PERMISSION_DENIED", "") });
  stream.deliver({ historyId: "8" });
  enqueueFee();
  await brokers.advanceTime();

  assert.equal(stream.requests[2].callOrder.historyId, "7");
});

test("the retry of a task without an ordering key states its age", async (context) => {
  const { brokers, producer, stream } = await failRefund(context, { clusterId: "1" });
  void producer.enqueueTask("q", { taskKey: "mail", payload: "" }).catch(() => {});
  await brokers.advanceTime(200);
  stream.respond(stream.requests[1], { problem: createProblem("OUTCOME_UNKNOWN", "") });
  await brokers.advanceTime(200);

  const { ageMillis, retryAgeMillis } = stream.requests[2].callOrder;
  assert.ok(ageMillis === 0 && retryAgeMillis >= 200);
});

test("each task of a repeated batch states its own age", async (context) => {
  const { brokers, producer, stream } = await failRefund(context, { clusterId: "1" });
  const requests = ["refund", "fee"].map((taskKey) => ({ taskKey, orderingKey: "k", payload: "" }));
  void Promise.allSettled(producer.enqueueTasks("q", requests));
  await brokers.advanceTime();

  const [refund, fee] = stream.requests[1].enqueueTasks.tasks;
  assert.ok(refund.ageMillis >= 200 && fee.ageMillis <= refund.ageMillis - 200);
});

test("a key whose repeat precedes a data loss requires a resume", async (context) => {
  const { brokers, producer, stream, enqueueTask } = await failRefund(context, { clusterId: "1" });
  const result = enqueueTask("refund");
  await brokers.advanceTime();
  const { ageMillis, historyId } = stream.requests[1].callOrder;
  assert.ok(historyId === undefined && ageMillis >= 200);
  stream.respond(stream.requests[1], { problem: { code: "UNAVAILABLE", retryable: false, precedesDataLoss: true } });

  assert.match(await result, /failed; call resumeOrderingKey/);
  assert.match(await enqueueTask("refund"), /failed; call resumeOrderingKey/);
  producer.sequencer.suspensions.resumeAllKeys();
  void enqueueTask("refund");
  await brokers.advanceTime();
  assert.equal(stream.requests[2].callOrder, undefined);
});
