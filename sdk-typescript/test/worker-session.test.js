// Hand-outs that only a broker that follows a script can produce on demand.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as waitForIteration } from "node:timers/promises";
import { resolveClientOptions, resolveWorkerOptions } from "../dist/options.js";
import { ServerFrame } from "../dist/protocol.js";
import { WorkerSession } from "../dist/worker-session.js";

/** Pushes one task per element of `queueIds`, equal in all other IDs, and returns the task keys that ran. */
async function pushEqualTaskIds(context, queueIds) {
  const handledTaskKeys = [];
  const listener = await new Promise((resolve) => {
    const session = new WorkerSession(
      resolveClientOptions({ addresses: ["broker:7400"] }),
      (_, linkListener) => {
        resolve(linkListener);
        return { send() {}, close() {} };
      },
      ["payments"],
      resolveWorkerOptions({}),
      (task) => handledTaskKeys.push(task.taskKey),
      { onConnected() {}, onTerminated() {} },
    );
    context.after(() => session.terminate());
  });
  for (const queueId of queueIds) {
    const task = { queue: "payments", queueId, taskId: "1", attempt: 1, taskKey: `queue-${queueId}` };
    const lease = { leaseMillis: 60_000, workerDeadlineMillis: Number.MAX_SAFE_INTEGER };
    listener.onFrame(ServerFrame.create({ tasks: [{ ...task, ...lease }] }));
    await waitForIteration();
  }
  return handledTaskKeys;
}

test("runs the attempt of a re-created queue while the outcome of an equal ID is unconfirmed", async (context) => {
  assert.deepEqual(await pushEqualTaskIds(context, [7, 8, 8, 7]), ["queue-7", "queue-8"]);
});
