import assert from "node:assert/strict";
import { test } from "node:test";
import { FenceqAdmin } from "../dist/admin.js";
import { FenceqError } from "../dist/errors.js";

/** Returns an admin whose calls are recorded in `calls` and answered with `responses`. */
function createScriptedAdmin(responses) {
  const calls = [];
  const admin = new FenceqAdmin({
    async call(operation, request) {
      calls.push({ operation, ...request });
      const response = responses.shift();
      if (response instanceof Error) throw response;
      return response;
    },
  });
  return { admin, calls };
}

test("a listing follows page tokens past an empty page, and reads pages only as needed", async () => {
  const { admin, calls } = createScriptedAdmin([
    { tasks: ["a"], nextPageToken: "1" },
    { tasks: [], nextPageToken: "2" },
    { tasks: ["b"], nextPageToken: "" },
  ]);
  const callCountsByTask = {};
  for await (const task of admin.listTasks("payouts", "BLOCKED")) callCountsByTask[task] = calls.length;

  assert.deepEqual(callCountsByTask, { a: 1, b: 3 });
  assert.deepEqual(
    calls.map((call) => call.pageToken),
    ["", "1", "2"],
  );
});

test("a repair names the ID and state that the caller saw", async () => {
  const { admin, calls } = createScriptedAdmin([{}]);
  const task = { queue: "payouts", taskKey: "payout-81", orderingKey: "account-7", taskId: "9", state: "BLOCKED" };
  await admin.cancelTask({ ...task, attempt: 3 }, "CANCEL_SUCCESSORS", "closed");

  assert.deepEqual(calls, [
    {
      operation: "repairTask",
      queue: "payouts",
      taskKey: "payout-81",
      orderingKey: "account-7",
      action: "CANCEL",
      successors: "CANCEL_SUCCESSORS",
      reason: "closed",
      expectedTaskId: "9",
      expectedState: "BLOCKED",
      expectedAttempt: 3,
    },
  ]);
});

test("a key's history sends its period in milliseconds with every page", async () => {
  const { admin, calls } = createScriptedAdmin([
    { entries: ["b"], nextPageToken: "1" },
    { entries: ["a"], nextPageToken: "" },
  ]);
  const entries = [];
  for await (const entry of admin.listKeyHistory("payouts", "account-7", { from: new Date(5) })) entries.push(entry);

  assert.deepEqual(entries, ["b", "a"]);
  assert.deepEqual([calls[1].fromTime, calls[1].toTime, calls[1].pageToken], [5, undefined, "1"]);
});

for (const [dryRun, problem, expectedCode] of [
  [false, undefined, "OUTCOME_UNKNOWN"],
  [false, { code: "OUTCOME_UNKNOWN" }, "OUTCOME_UNKNOWN"],
  [false, { code: "TASK_STATE_CONFLICT" }, "UNAVAILABLE"],
  [true, undefined, "UNAVAILABLE"],
]) {
  test(`a repair's second page fails as ${expectedCode} with dryRun=${dryRun}, problem=${problem?.code}`, async () => {
    const { admin, calls } = createScriptedAdmin([
      { results: [{ problem }], nextPageToken: "1" },
      new FenceqError({ code: "UNAVAILABLE", retryable: true, detail: "no broker" }),
    ]);
    await assert.rejects(
      admin.repairTasks({ queue: "payouts", dryRun }, () => {}),
      { code: expectedCode },
    );
    assert.ok(calls[0].requestId);
    assert.equal(calls[1].requestId, calls[0].requestId);
  });
}
