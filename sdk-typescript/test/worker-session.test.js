// Hand-outs that only a broker that follows a script can produce on demand.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as waitForIteration } from "node:timers/promises";
import { resolveClientOptions, resolveWorkerOptions } from "../dist/options.js";
import { ServerFrame } from "../dist/protocol.js";
import { WorkerSession } from "../dist/worker-session.js";

const LEASE = { leaseMillis: 60_000, workerDeadlineMillis: Number.MAX_SAFE_INTEGER };

/** Resolves to the listener of the session's link. */
function startSession(context, handler, onFrameSent = () => {}) {
  return new Promise((resolve) => {
    const session = new WorkerSession(
      resolveClientOptions({ addresses: ["broker:7400"], onWarning() {} }),
      (_, linkListener) => {
        resolve(linkListener);
        return { send: onFrameSent, close() {} };
      },
      ["payments"],
      resolveWorkerOptions({}),
      handler,
      { onConnected() {}, onTerminated() {} },
    );
    context.after(() => session.terminate());
  });
}

/** Pushes one task per element of `queueIds`, equal in all other IDs, and returns the task keys that ran. */
async function pushEqualTaskIds(context, queueIds) {
  const handledTaskKeys = [];
  const listener = await startSession(context, (task) => handledTaskKeys.push(task.taskKey));
  for (const queueId of queueIds) {
    const task = { queue: "payments", queueId, taskId: "1", attempt: 1, taskKey: `queue-${queueId}` };
    listener.onFrame(ServerFrame.create({ tasks: [{ ...task, ...LEASE }] }));
    await waitForIteration();
  }
  return handledTaskKeys;
}

test("runs the attempt of a re-created queue while the outcome of an equal ID is unconfirmed", async (context) => {
  assert.deepEqual(await pushEqualTaskIds(context, [7, 8, 8, 7]), ["queue-7", "queue-8"]);
});

for (const [kind, handler] of Object.entries({
  generator: function* () {},
  "async generator": async function* () {},
})) {
  test(`a handler that is a ${kind} function fails its task`, async (context) => {
    const requests = [];
    const listener = await startSession(context, handler, (frame) => requests.push(...frame.requests));
    listener.onFrame(ServerFrame.create({ tasks: [{ queue: "payments", taskId: "1", attempt: 1, ...LEASE }] }));
    while (requests.length === 0) await waitForIteration();
    assert.match(requests[0].failTask?.error, /its work has not run/);
  });
}
